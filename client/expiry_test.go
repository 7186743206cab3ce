package client_test

import (
	"encoding/json"
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/receipt/logproof"
)

func TestA404IsAnAlarmUnlessOutcomesAsNewHaveExpired(t *testing.T) {
	f, signer, accepted := proved(), smallJob().signer, time.Now()
	model, input := f.card.Commitment(), f.batch.Entries[0].InputCommitment
	lone := must(logproof.Acceptance{Origin: "log", Time: accepted, Tenant: "alice", ID: "0", Model: model, InputCommitment: input}.Sign(signer))
	job := must(logproof.JobAcceptance{Origin: "log", Time: accepted, Tenant: "alice", Job: "night", Model: model, Lines: 1}.Sign(signer))
	for until, want := range map[time.Time]error{
		{}: client.ErrUnverified, accepted.Add(-time.Minute): client.ErrUnverified, accepted.Add(time.Second): client.ErrExpired,
	} {
		for _, gone := range []string{"/receipt", "/proof", "/results"} {
			c := connect((&gateway{before: func(w http.ResponseWriter, r *http.Request) bool {
				switch {
				case r.Method == http.MethodPut:
					w.WriteHeader(http.StatusAccepted)
					json.NewEncoder(w).Encode(api.Outcome{ModelCommitment: model, InputCommitment: input, Acceptance: string(lone)})
				case strings.HasSuffix(r.URL.Path, gone):
					w.WriteHeader(http.StatusNotFound)
					json.NewEncoder(w).Encode(api.Problem{Detail: "there is none", ExpiredUntil: until})
				default:
					return false
				}
				return true
			}}).start(t))
			_, err := c.Score(t.Context(), f.requests[0])
			if gone == "/results" {
				for _, err = range c.Outcomes(t.Context(), &client.JobSubmission{ID: "night", ModelName: "fraud", Model: model, Lines: 1, Acceptance: string(job)}) {
				}
			}
			if !errors.Is(err, want) || errors.Is(err, client.ErrExpired) == errors.Is(err, client.ErrUnverified) || errors.Is(err, client.ErrNotFound) {
				t.Errorf("with no %s, and an expiry up to %v: %v", gone, until, err)
			}
		}
	}
}
