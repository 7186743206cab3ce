package scheduler

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/proof"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/command"
	"github.com/sliceproof/sliceproof/internal/storage/body"
	"github.com/sliceproof/sliceproof/receipt"
)

// finish seals a stack, and stores its batches' results as one segment. It is the only way that a result is released.
func (t *term) finish(s *command.Stack, seal *sealing) {
	provedAt := time.Now()
	sealed, took, err := seal.wait(s)
	sealedAt := time.Now()
	if err != nil {
		if t.ctx.Err() == nil {
			t.Log.Error("no sealer has sealed a stack, so its batches are given up", "batches", len(s.Batches), "error", err)
			t.stepIn(s.Lane, func(p *plan.Planner, now time.Time) { p.Unsealed(now, s) })
		}
		return
	}
	var costs []time.Duration
	results := make([]int, len(s.Batches))
	for i, proved := range s.Batches {
		results[i] = len(proved.Batch.Members) // a trial has none
	}
	t.billOwnTime()
	t.stepIn(s.Lane, func(p *plan.Planner, now time.Time) {
		costs = t.bill.charge(p.Shares(s), results) // a trial's cost is nobody's
		p.Sealed(now, s, took)
	})
	draft := body.Draft{Verified: sealed.verified}
	var recorded []string
	for i, proved := range s.Batches {
		b := contents(proved.Batch)
		t.Log.Info("batch proved", "batch", b.ID, "model", receipt.Digest(b.Model), "requests", b.Requests, "rows", b.Rows, "slices", b.Slices, "length", b.length,
			"trial", b.Trial(), "took", proved.Took.Round(time.Millisecond), "forecast", proved.Forecast.Round(time.Millisecond), "stack_units", s.Units,
			"live", proved.Live, "open", proved.Open.Round(time.Millisecond), "stacking", proved.Stacking.Round(time.Millisecond), "sealing", sealedAt.Sub(provedAt).Round(time.Millisecond))
		if !b.Trial() {
			draft.Members = append(draft.Members, body.Member{Card: b.version.manifest.Card(), Batch: sealed.batches[i], Requests: b.members(), Cost: costs[i]})
			recorded = append(recorded, b.ID)
		}
	}
	stored, ok := 0, true
	if len(recorded) > 0 {
		if stored, ok = t.recorder.decide(s.Lane, draft, recorded...); ok {
			t.metrics.finished(s)
			recordTraces(s, provedAt, sealedAt)
		}
	}
	t.stepIn(s.Lane, func(p *plan.Planner, now time.Time) {
		if ok {
			p.Stored(now, s, stored)
		} else if t.ctx.Err() == nil {
			p.Unstored(now, s)
		}
	})
}

// A sealedStack is a stack's batches as they are to be stored.
type sealedStack struct {
	batches  []*receipt.Batch
	verified body.VerifiedSeal
}

// checkSeal takes what came of a call to a sealer.
func (t *term) checkSeal(ctx context.Context, sealer cluster.Peer, s *command.Stack, sealed *proof.Sealed, err error) (*sealedStack, error) {
	if err != nil {
		return nil, t.sealerFailed(ctx, sealer, err)
	}
	stack, err := underSeal(s, sealed)
	if err != nil {
		t.metrics.badSeals.Inc()
		return nil, t.sealerFailed(ctx, sealer, fmt.Errorf("its seal does not verify: %w", err))
	}
	return stack, nil
}

// sealerFailed logs an attempt's error, unless the attempt was no longer wanted, and returns it.
func (t *tenure) sealerFailed(ctx context.Context, sealer cluster.Peer, err error) error {
	if ctx.Err() != context.Canceled && t.logLimiter.Allow() {
		t.Log.Warn("a sealer failed", "sealer", sealer.Name, "error", err)
	}
	return err
}

var errOtherPlaces = errors.New("its places are not those of the stack's members")

// underSeal gives each of a stack's batches its place and the seal, and checks them as a client will check its receipt.
// The stack has been verified once already, but this way the promise doesn't rest on the scheduler's bookkeeping.
func underSeal(s *command.Stack, sealed *proof.Sealed) (_ *sealedStack, err error) {
	stack := new(sealedStack)
	var shared receipt.Statement
	for i, proved := range s.Batches {
		if proved.Place >= len(sealed.Places) {
			return nil, errOtherPlaces
		}
		b := contents(proved.Batch)
		results := b.withOutputs(proved.Pass).Batch
		results.Place, results.Proof = sealed.Places[proved.Place], sealed.Seal
		statement, err := results.Tree(b.version.manifest.Card()).Statement()
		if err != nil {
			return nil, err
		}
		if i > 0 && statement != shared {
			return nil, errOtherPlaces
		}
		shared, stack.batches = statement, append(stack.batches, &results)
	}
	stack.verified, err = body.VerifySeal(shared, sealed.Seal)
	return stack, err
}
