package scheduler_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/ml/importer/synth"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// A distantStore never answers the first call for a piece, and notes how long its caller was willing to wait.
type distantStore struct {
	store.Store
	patience *atomic.Pointer[time.Duration]
}

func (s distantStore) Piece(ctx context.Context, tenant string, hash store.Digest) ([]byte, error) {
	if deadline, _ := ctx.Deadline(); s.patience.CompareAndSwap(nil, new(time.Until(deadline))) {
		<-ctx.Done()
		return nil, store.Unavailable(ctx.Err())
	}
	return s.Store.Piece(ctx, tenant, hash)
}

func TestAnInLineRequestDoesNotWaitForTheLinesOfAnEarlierTermsBatches(t *testing.T) {
	t.Parallel()
	r := newRig(t, roomy)
	r.stop("scheduler-1")
	job := must(r.store.Job(t.Context(), r.acceptJob(2)))
	r.check(r.store.RecordBatch(t.Context(), store.Batch{ID: "batch", Model: job.Model, Members: []store.Key{job.Key}, Pieces: []store.Digest{job.Pieces[0].Hash}}))
	r.within = time.Second
	requests := r.accept(1)
	var patience atomic.Pointer[time.Duration]
	r.wrap = func(s store.Store) store.Store { return distantStore{s, &patience} }
	r.startCandidate("scheduler-2")
	r.startProver("prover-1", "")
	r.results(requests)
	r.jobEnds(job.Key)
	if waited := *patience.Load(); waited > r.within/2 {
		t.Errorf("the new term would wait %v for a job's lines", waited)
	}
}

// BenchmarkTakeOver is the work of a new term that finds a peak's open requests, with the 60M model's inputs. It has no round trips.
func BenchmarkTakeOver(b *testing.B) {
	r := newRigWithNoScheduler(b, deploy.Plan{Gateways: 2, Deadline: roomy})
	r.publish("wide", compiled(synth.Spec{Inputs: 1000, Width: 8, Layers: 1, Outputs: 1}, 1)())
	for range 22 {
		r.acceptFor("wide", 1000, time.Now())
	}
	for terms := 1; b.Loop(); terms++ {
		r.startCandidate("scheduler-1")
		r.eventually("it has taken over", func() bool { return r.log.count("took over") == terms })
		r.stop("scheduler-1")
	}
	for line := range strings.Lines(r.log.String()) {
		if _, times, found := strings.Cut(line, `msg="took over"`); found {
			b.Log(times)
		}
	}
}
