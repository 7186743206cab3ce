package submit_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/receipt/logproof"
)

// Each answer repeats the card, which may have megabytes.
func TestOutcomesThatExistAreFetchedAFewAtATime(t *testing.T) {
	const most = 64
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var held atomic.Int32
	url := operator(t, history(0), signers, func(w http.ResponseWriter, r *http.Request) bool {
		switch {
		case r.Method == http.MethodPut:
			json.NewEncoder(w).Encode(api.Outcome{Status: api.Done, ModelCommitment: headerOf(0).Model, InputCommitment: headerOf(0).InputCommitment})
		case strings.HasSuffix(r.URL.Path, "/receipt"):
			if held.Add(1) == most {
				time.AfterFunc(time.Second, stop)
			}
			<-r.Context().Done()
		default:
			return false
		}
		return true
	})
	var input bytes.Buffer
	for i := range 4 * most {
		r := *proved().requests[0]
		r.ID = fmt.Sprint("again-", i)
		input.Write(must(r.MarshalJSON()))
	}
	j := job(t, url, "", t.TempDir())
	j.Input = &input
	j.Run(ctx)
	if held.Load() != most {
		t.Errorf("%d were fetched at once", held.Load())
	}
}

func TestARunDoesNotWaitForEver(t *testing.T) {
	out := t.TempDir()
	j := job(t, operator(t, history(0), signers, answering(http.MethodGet, "/receipt", http.StatusAccepted)), key, out, 1)
	j.WaitLimit = 100 * time.Millisecond
	if _, err := j.Run(t.Context()); !errors.Is(err, client.ErrUnreachable) || !dropped(t, out) {
		t.Errorf("got %v, or the acceptance was not kept", err)
	}
}

// The first job of a long input may expire, and its name go to a short input, while the second is still there.
func TestFetchDoesNotJoinTheJobsOfTwoInputs(t *testing.T) {
	ages, model := map[string]time.Duration{"night.0": 0, "night.1": 24 * time.Hour}, proved().card.Commitment()
	j := job(t, operator(t, history(0), signers, func(w http.ResponseWriter, r *http.Request) bool {
		id := strings.TrimPrefix(r.URL.Path, "/v1/jobs/")
		age, known := ages[id]
		if known {
			accepted := logproof.JobAcceptance{Origin: "log", Time: time.Now().Add(-age), Tenant: "alice", Job: id, Model: model, Lines: 1}
			json.NewEncoder(w).Encode(api.Job{ID: id, Model: "fraud", Acceptance: string(must(accepted.Sign(signers...)))})
		}
		return known
	}), "", t.TempDir())
	j.Input, j.Name = nil, "night"
	if _, err := j.Run(t.Context()); err == nil || !strings.Contains(err.Error(), "night.1 is older") {
		t.Errorf("got %v", err)
	}
}
