package scheduler_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/storage/body"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/receipt"
)

// A laggingStore lists what is open, tells nothing until behind is closed, and then lists it again.
type laggingStore struct {
	store.Store
	first  *sync.Once
	behind chan struct{}
}

func (s laggingStore) Follow(ctx context.Context, f func(store.Change)) error {
	s.first.Do(func() { f(*must(store.Listing(ctx, s.Store))) })
	select {
	case <-s.behind:
	case <-ctx.Done():
	}
	return s.Store.Follow(ctx, f)
}

// expireUnseen starts a scheduler, and then has some requests fail and expire behind its back. It hears no more until catchUp.
func (r *rig) expireUnseen(requests ...store.Request) (catchUp func()) {
	ctx, behind := r.Context(), make(chan struct{})
	r.wrap = func(s store.Store) store.Store { return laggingStore{s, new(sync.Once), behind} }
	r.startCandidate("scheduler-2")
	r.eventually("it has taken over", func() bool { return r.log.count("took over", "node=scheduler-2") > 0 })
	var failed body.Draft
	for _, q := range requests {
		failed.Failures = append(failed.Failures, body.Failure{Request: &q, Reason: "another scheduler gave it up"})
	}
	must(r.store.Decide(ctx, failed, nil, time.Now()))
	last := must(r.store.Segment(ctx, must(r.store.Head(ctx))))
	must(r.store.Finish(ctx, store.Finish{Notices: [][]byte{{1}}, Expiry: store.PositionAt(last.Time, last.Number)}))
	return func() {
		head := must(r.store.Head(ctx))
		close(behind)
		r.startProver("prover-1", "")
		r.eventually("a segment is stored", func() bool {
			if r.log.count("can't store outcomes") > 1 {
				r.Fatal("the scheduler goes on working for what has expired")
			}
			return must(r.store.Head(ctx)) > head
		})
	}
}

func TestAnIDThatIsUsedAgainUnseenGetsItsOwnResult(t *testing.T) {
	t.Parallel()
	r := newRig(t, roomy)
	r.stop("scheduler-1")
	q := r.accept(1)[0]
	catchUp := r.expireUnseen(q)
	q.Codes, q.Accepted = make([]byte, len(q.Codes)), time.Now()
	q.Header.InputCommitment = receipt.Claim{Codes: q.Codes, Raw: q.Raw}.Commitment()
	must(r.store.Accept(t.Context(), q, must(r.store.Catalog(t.Context())).Active["fraud"]))
	catchUp()
	r.results([]store.Request{q})
}

func TestAJobDoesNotGetTheVersionOfAnExpiredOneOfItsName(t *testing.T) {
	t.Parallel()
	r := newRig(t, roomy)
	r.stop("scheduler-1")
	old := must(r.store.Job(t.Context(), r.acceptJob(3)))
	piece := old.Pieces[0]
	catchUp := r.expireUnseen(must(old.Requests(piece, must(r.store.Piece(t.Context(), old.Key.Tenant, piece.Hash))))...)
	r.publish("fraud", rival())
	r.acceptJobAs(old.Key, 5)
	catchUp()
	r.jobEnds(old.Key)
}
