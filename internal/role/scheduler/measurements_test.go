package scheduler_test

import (
	"context"
	"errors"
	"testing"

	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// An unmeasuredStore never answers for the provers' speeds, and saves no measurement.
type unmeasuredStore struct{ store.Store }

func (s unmeasuredStore) Cached(ctx context.Context, model store.Digest, name string) ([]byte, error) {
	if name != "speeds" {
		return s.Store.Cached(ctx, model, name)
	}
	<-ctx.Done()
	return nil, store.Unavailable(ctx.Err())
}

func (unmeasuredStore) PutCached(context.Context, store.Digest, string, []byte) error {
	return errors.New("no room for measurements")
}

func TestATermDoesWithoutMeasurementsThatCannotBeReadOrSaved(t *testing.T) {
	t.Parallel()
	r := newRig(t, roomy)
	r.stop("scheduler-1")
	r.wrap = func(s store.Store) store.Store { return unmeasuredStore{s} }
	r.startCandidate("scheduler-2")
	r.startProver("prover-1", "")
	r.results(r.accept(1))
	r.eventually("the failure to save is logged", func() bool { return r.log.count("no room for measurements") > 0 })
}
