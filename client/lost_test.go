package client_test

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/note"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/receipt/logproof"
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

func sendNotice(w http.ResponseWriter, r *http.Request, notice []byte) {
	if notice == nil {
		answering(http.StatusNotFound)(w, r)
	} else {
		w.Write(notice)
	}
}

// losing returns a client with the log's key, whose gateway says that every outcome is lost.
func (j *provedJob) losing(t *testing.T, notice []byte) *client.Client {
	return j.connect((&gateway{before: func(w http.ResponseWriter, r *http.Request) bool {
		switch {
		case strings.HasSuffix(r.URL.Path, "/card"):
			w.Write(j.card.Bytes())
		case r.URL.Path == "/v1/loss":
			sendNotice(w, r, notice)
		default:
			sayLost(w, 0)
		}
		return true
	}}).start(t))
}

func (j *provedJob) acceptedAt(at time.Time) client.Submission {
	return client.Submission{ID: "0", ModelName: j.Model, Model: j.card.Commitment(), Time: at}
}

func TestALostOutcomeIsNoFailureThatTheLogHas(t *testing.T) {
	j := smallJob()
	_, err := j.losing(t, j.loss).Wait(t.Context(), j.acceptedAt(time.Unix(1e9, 0)))
	if !errors.Is(err, client.ErrLost) || errors.Is(err, client.ErrFailed) || errors.Is(err, client.ErrUnverified) {
		t.Errorf("with the log's key: %v", err)
	}
}

func TestALossThatTheLogLacksIsADenial(t *testing.T) {
	j, other := smallJob(), *smallJob()
	secret, _, _ := note.GenerateKey(rand.Reader, "log")
	other.signer = must(note.NewSigner(secret))
	record := [][]byte{logproof.Loss{First: 1, Last: 1}.Record(logproof.Nonce{})}
	denied := func(what string, err error) {
		if !errors.Is(err, client.ErrUnverified) || errors.Is(err, client.ErrLost) {
			t.Errorf("%s: %v", what, err)
		}
	}
	for name, notice := range map[string][]byte{
		"no notice":              nil,
		"a result's leaf":        []byte(j.lines[0].Inclusion),
		"another key's notice":   other.inclusions(record, receipt.Digest{}, time.Now())[0].Bytes(),
		"the notice of long ago": j.inclusions(record, receipt.Digest{}, time.Now().Add(-time.Hour))[0].Bytes(),
	} {
		_, err := j.losing(t, notice).Wait(t.Context(), j.acceptedAt(time.Now()))
		denied("a wait with "+name, err)
		accepted := func(a *logproof.JobAcceptance, _ []api.Line) { a.Time = time.Now().UTC() }
		endings, err := j.run(t, j.connect((&jobGateway{lost: map[int]int{0: 6}, notice: notice, lie: accepted}).start(t, j)), false)
		if denied("a job with "+name, err); endings != "" {
			t.Errorf("with %s the lines end as%s", name, endings)
		}
	}
	_, err := j.losing(t, nil).Submit(t.Context(), &receipt.Request{ID: "0", Model: j.Model})
	denied("a submission", err)
}

func TestLostLinesHideNoOthers(t *testing.T) {
	j := smallJob()
	endings, err := j.run(t, j.connect((&jobGateway{lost: map[int]int{2: 2}, notice: j.loss}).start(t, j)), false)
	if endings != " night/0 night/1! night/2! night/3! night/4 night/5" || !errors.Is(err, client.ErrLost) || errors.Is(err, client.ErrUnverified) {
		t.Errorf("the lines end as%s, and then with %v", endings, err)
	}
}
