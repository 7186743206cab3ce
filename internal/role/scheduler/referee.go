package scheduler

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/proof"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/command"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/dispute"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/sealers"
	"github.com/sliceproof/sliceproof/internal/role/sealerapi"
	"github.com/sliceproof/sliceproof/receipt"
)

// checkable reports whether the referee can commit to each link of a class in so many bytes. No other class is used,
// since nobody could be blamed for a false commitment in it.
func checkable(m *proof.Manifest, rows, cut int, bytes int64) bool {
	return !slices.ContainsFunc(slices.Collect(maps.Values(m.LinkMemory(rows, cut))), func(need int64) bool { return need > bytes })
}

// whyUncheckable returns an error if a version has no checkable class for some length.
func whyUncheckable(m *proof.Manifest, bytes int64) error {
	isUncheckable := func(length int) bool {
		return !slices.ContainsFunc(m.Card().Classes, func(c receipt.Class) bool { return c.Length == length && checkable(m, c.Rows, c.Cut(), bytes) })
	}
	if !slices.ContainsFunc(m.Lengths(), isUncheckable) {
		return nil
	}
	return fmt.Errorf("a boundary of even its smallest batch is too large for a sealer to check in %d MiB; "+
		"cut it into fewer slices, or make its widest layers narrower", bytes>>20)
}

// A referee has a sealer compute what provers disagree on. It asks for one thing at a time, since each carries a batch's claims.
type referee struct {
	*tenure
	step     stepper
	inFlight func(*batch) bool
	// turn holds a token while a sealer is being asked.
	turn    chan struct{}
	waiting atomic.Int32
}

// disputeLimit bounds one round of attempts. The next is made if the batch is still in flight.
const disputeLimit = 5 * time.Minute

// runChunk settles a chunk on which provers disagree.
func (r *referee) runChunk(b *batch, c command.Referee) {
	ask := func(d *sealerapi.Dispute) { d.Chunks = [][][]byte{b.codes(c.Chunk)} }
	if v, ok := r.settle(b, false, ask); ok {
		r.step(func(p *plan.Planner, now time.Time) { p.Refereed(now, c, v.Chunks[0]) })
	}
}

// arbitrate has a batch run whose leaves disagree, and the tensors in dispute committed to.
func (r *referee) arbitrate(b *batch, c command.Arbitrate) {
	ask := func(d *sealerapi.Dispute) {
		for chunk := range b.Chunks {
			d.Chunks = append(d.Chunks, b.codes(chunk))
		}
		d.Tensors, d.Order = c.Tensors, b.passOrder()
	}
	if v, ok := r.settle(b, true, ask); ok {
		r.step(func(p *plan.Planner, now time.Time) { p.Arbitrated(now, c, v) })
	}
}

// settle asks until there is an answer or the batch has ended. A dispute that outlasts its batch is tried
// once even then, unless others are waiting.
func (r *referee) settle(b *batch, outlasts bool, ask func(*sealerapi.Dispute)) (_ dispute.Verdict, ok bool) {
	for ; ; outlasts = false {
		r.waiting.Add(1)
		r.turn <- struct{}{}
		alone := r.waiting.Add(-1) == 0
		if r.ctx.Err() != nil || !r.inFlight(b) && !(outlasts && alone) {
			<-r.turn
			return dispute.Verdict{}, false
		}
		d := &sealerapi.Dispute{Model: b.Model, Rows: b.Rows, Slices: b.Cut}
		ask(d)
		v, err := r.verdict(d)
		if <-r.turn; err == nil {
			return v, true
		}
	}
}

func (r *referee) verdict(d *sealerapi.Dispute) (v dispute.Verdict, _ error) {
	ctx, cancel := context.WithTimeout(r.ctx, disputeLimit)
	defer cancel()
	call := sealerapi.RefereeCall.Prepare(d)
	truth, _, err := sealers.Do(ctx, &r.disputes, time.Now(), func(ctx context.Context, to cluster.Peer) (*sealerapi.Truth, error) {
		truth, err := call(ctx, r.Credentials, to)
		if err == nil && len(truth.Chunks) != len(d.Chunks) {
			err = errors.New("it has answered for other chunks")
		}
		if err != nil {
			return nil, r.sealerFailed(ctx, to, err)
		}
		return truth, nil
	})
	if err != nil {
		return v, err
	}
	r.metrics.refereed.Add(float64(len(truth.Chunks)))
	v.Links = truth.Links
	for _, run := range truth.Chunks {
		v.Chunks = append(v.Chunks, &dispute.Answer{Data: run.Outputs, Links: run.Hashes})
	}
	return v, nil
}
