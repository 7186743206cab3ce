package scheduler

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/pki"
	"github.com/sliceproof/sliceproof/internal/process"
	"github.com/sliceproof/sliceproof/internal/proverapi"
	"github.com/sliceproof/sliceproof/internal/rpc"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan/command"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan/report"
)

// ErrTrial means that the provers could not prove a version.
var ErrTrial = &rpc.Error{Code: "trial", Message: "the trial batch could not be proved"}

var (
	trialCall = rpc.Method[[32]byte, proverapi.None]{
		Path: "/scheduler/trial", Callers: []cluster.Role{cluster.Gateway},
	}
	snapshotCall = rpc.Method[proverapi.None, report.Snapshot]{
		Path: "/scheduler/snapshot", Callers: []cluster.Role{cluster.Gateway}, MaxReply: 16 << 20,
	}
)

// Trial has the provers prove a batch of made-up claims against a version whose
// files are in the stores. It returns nil once the root proof has verified and
// the version's costs are on record, and ErrTrial if the version can't be proved.
// Any other error means that no scheduler answered before ctx ended.
func (c *Candidate) Trial(ctx context.Context, model [32]byte) error {
	_, err := ask(ctx, c, trialCall, &model)
	return err
}

// Snapshot asks the scheduler what it is doing.
func (c *Candidate) Snapshot(ctx context.Context) (*report.Snapshot, error) {
	return ask(ctx, c, snapshotCall, &proverapi.None{})
}

// ask calls the scheduler, and its successor if it dies first.
func ask[Request, Reply any](ctx context.Context, c *Candidate, m rpc.Method[Request, Reply], request *Request) (*Reply, error) {
	for {
		scheduler, err := proverapi.Find(ctx, c.Credentials, c.Node.Gateways)
		if err != nil {
			return nil, fmt.Errorf("no scheduler answered: %w", err)
		}
		reply, err := m.Call(ctx, c.Credentials, scheduler, request)
		if err == nil || errors.Is(err, ErrTrial) {
			return reply, err
		}
		process.Sleep(ctx, 200*time.Millisecond)
	}
}

// trial is the scheduler's end of trialCall.
func (t *term) trial(ctx context.Context, _ pki.Identity, model *[32]byte) (*proverapi.None, error) {
	var v *version
	t.step(func(*plan.Planner, time.Time) { v = t.version(*model) })
	if err := v.wait(ctx); errors.Is(err, errUnreadable) {
		return nil, fmt.Errorf("%w: %v", ErrTrial, err)
	} else if err != nil {
		return nil, err
	}
	if err := whyUncheckable(v.manifest, maxCommitted); err != nil {
		return nil, fmt.Errorf("%w: %v", ErrTrial, err)
	}
	tried := make(chan command.Tried, 1)
	t.step(func(p *plan.Planner, now time.Time) {
		v.trials = append(v.trials, tried)
		p.Try(now, *model)
	})
	select {
	case end := <-tried:
		if end.Failure != "" {
			return nil, fmt.Errorf("%w: %s", ErrTrial, end.Failure)
		}
		return &proverapi.None{}, t.saveTrial(ctx, end)
	case <-ctx.Done():
		t.step(func(p *plan.Planner, now time.Time) {
			v.trials = slices.DeleteFunc(v.trials, func(waiter chan<- command.Tried) bool { return waiter == tried })
			if len(v.trials) == 0 {
				p.CancelTrial(now, *model)
			}
		})
		return nil, ctx.Err()
	}
}

// snapshot is the scheduler's end of snapshotCall.
func (t *term) snapshot(context.Context, pki.Identity, *proverapi.None) (s *report.Snapshot, _ error) {
	t.step(func(p *plan.Planner, _ time.Time) { s = new(p.Snapshot()) })
	return s, nil
}
