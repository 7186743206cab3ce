package client_test

import (
	"bytes"
	"errors"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/internal/storage/translog/logtest"
)

// scoreTogether scores some requests at once, and returns their errors.
func scoreTogether(t *testing.T, c *client.Client, requests ...int) []error {
	errs := make([]error, len(requests))
	var wg sync.WaitGroup
	for i, request := range requests {
		wg.Go(func() { _, errs[i] = c.Score(t.Context(), proved().requests[request]) })
	}
	wg.Wait()
	return errs
}

// If they were compared in turn, a client would fall behind a log that grows more often than a round trip takes.
func TestCheckpointsAreComparedSideBySide(t *testing.T) {
	t.Parallel()
	h := decide(logtest.New(), 0, 1, 2, 3, 4, 5, 6, 7)
	var open, overlaps atomic.Int32
	c := watching(logging(t, h, func(_ http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path == "/v1/consistency" {
			if open.Add(1) > 1 {
				overlaps.Add(1)
			}
			time.Sleep(time.Second)
			open.Add(-1)
		}
		return false
	}), must(h.Log().Checkpoint(t.Context(), 1)))
	if err := errors.Join(scoreTogether(t, c, 1, 2, 3, 4, 5, 6, 7)...); err != nil || overlaps.Load() == 0 {
		t.Errorf("%d calls overlapped: %v", overlaps.Load(), err)
	}
	if want := must(h.Log().Checkpoint(t.Context(), 8)); !bytes.Equal(c.Checkpoint(), want) {
		t.Errorf("the checkpoint is %s", c.Checkpoint())
	}
}

func TestTwoForksThatArriveTogetherAreNotBothAccepted(t *testing.T) {
	t.Parallel()
	trunk := decide(logtest.New(), 0, 1)
	shorter, longer := logged(decide(trunk.Fork(2), 2), nil), logged(decide(trunk.Fork(2), 3, 4), nil)
	url := (&gateway{before: func(w http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path == "/v1/consistency" {
			time.Sleep(time.Second / 2) // so that the other fork comes meanwhile
		}
		if strings.HasPrefix(r.URL.Path, "/v1/requests/2") || r.URL.Query().Get("to") == "3" {
			return shorter.before(w, r)
		}
		return longer.before(w, r)
	}}).start(t)
	errs := scoreTogether(t, watching(url, must(trunk.Log().Checkpoint(t.Context(), 2))), 2, 4)
	if onlyOne := (errs[0] == nil) != (errs[1] == nil); !onlyOne || !errors.Is(errors.Join(errs...), client.ErrFork) {
		t.Errorf("the two forks gave %v", errs)
	}
}
