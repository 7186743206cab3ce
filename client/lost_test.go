package client_test

import (
	"encoding/json"
	"errors"
	"net/http"
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/internal/api"
)

func sayLost(w http.ResponseWriter, lines int) {
	w.WriteHeader(http.StatusGone)
	json.NewEncoder(w).Encode(api.Problem{Detail: "it is lost", Code: api.OutcomeLost, LostLines: lines})
}

func TestALostOutcomeIsItsClaimsEnd(t *testing.T) {
	f := proved()
	for _, lost := range []string{"/v1/requests/0", "/receipt", "/proof"} {
		c := connect((&gateway{before: func(w http.ResponseWriter, r *http.Request) bool {
			if strings.HasSuffix(r.URL.Path, lost) {
				sayLost(w, 0)
			}
			return strings.HasSuffix(r.URL.Path, lost)
		}}).start(t))
		if _, err := c.Score(t.Context(), f.requests[0]); !errors.Is(err, client.ErrLost) || errors.Is(err, client.ErrUnverified) {
			t.Errorf("if %s is lost: %v", lost, err)
		}
		if lost == "/v1/requests/0" && !must(c.Known(t.Context(), "0")) {
			t.Error("its ID seems free")
		}
	}
}

func TestALostOutcomeIsNoFailureThatTheLogHas(t *testing.T) {
	j := smallJob()
	c := j.connect((&gateway{before: func(w http.ResponseWriter, r *http.Request) bool {
		if strings.HasSuffix(r.URL.Path, "/card") {
			w.Write(j.card.Bytes())
		} else {
			sayLost(w, 0)
		}
		return true
	}}).start(t))
	_, err := c.Wait(t.Context(), client.Submission{ID: "0", ModelName: j.Model, Model: j.card.Commitment()})
	if !errors.Is(err, client.ErrLost) || errors.Is(err, client.ErrFailed) || errors.Is(err, client.ErrUnverified) {
		t.Errorf("with the log's key: %v", err)
	}
}

func TestLostLinesHideNoOthers(t *testing.T) {
	j := smallJob()
	endings, err := j.run(t, j.connect((&jobGateway{lost: map[int]int{2: 2}}).start(t, j)), false)
	if endings != " night/0 night/1! night/2! night/3! night/4 night/5" || !errors.Is(err, client.ErrLost) || errors.Is(err, client.ErrUnverified) {
		t.Errorf("the lines end as%s, and then with %v", endings, err)
	}
}
