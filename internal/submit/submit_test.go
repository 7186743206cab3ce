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
