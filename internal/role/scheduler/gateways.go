package scheduler

// This file answers the calls of package remote.

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/node/pki"
	"github.com/sliceproof/sliceproof/internal/role/proverapi"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/admission"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/capacity"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/command"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/queue"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/report"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/remote"
	"github.com/sliceproof/sliceproof/internal/role/sealerapi"
)

func (t *term) grant(_ context.Context, from pki.Identity, request *remote.GrantRequest) (*remote.GrantReply, error) {
	var reply remote.GrantReply
	t.bill.hearTotal(from.Name, request.CoreSeconds)
	t.bill.hearServing(from.Name, request.ServingSeconds)
	t.step(func(p *plan.Planner, now time.Time) {
		for _, asked := range request.Models {
			t.library.version(asked.Model)
			queue := service.QueueOf(asked.Model, asked.Length)
			if p.Want(now, queue); asked.Refused > 0 {
				p.Refused(now, queue, asked.Refused)
			}
		}
		t.gateways[from.Name] = now
		maps.DeleteFunc(t.gateways, func(_ string, heard time.Time) bool { return now.Sub(heard) > 2*time.Second })
		first := slices.Min(slices.Collect(maps.Keys(t.gateways)))
		reply.Status = remote.Status{Scheduler: t.Node.Name, FirstGateway: first, Sealers: t.seals.Live(), Summary: p.Summary()}
		// A gateway goes on counting the requests of which the scheduler can't have heard, but not across its own restart.
		if behind := now.Sub(t.followed); p.Warm() && behind < admission.Lifetime {
			reply.Grant = new(p.Grant(len(t.gateways)))
			reply.Grant.Behind = behind
		}
	})
	return &reply, nil
}

func (t *term) admitJob(ctx context.Context, _ pki.Identity, ask *service.Ask) (*remote.JobReply, error) {
	var reply remote.JobReply
	t.step(func(p *plan.Planner, now time.Time) {
		if t.library.version(ask.Model); ctx.Err() == nil && now.Sub(t.followed) < admission.Lifetime {
			reply.Verdict = p.AdmitJob(now, *ask)
		}
	})
	return &reply, nil
}

func (t *term) releaseJob(_ context.Context, _ pki.Identity, ask *service.Ask) (*proverapi.None, error) {
	t.step(func(p *plan.Planner, _ time.Time) { p.ReleaseJob(queue.Key{Tenant: ask.Tenant, ID: ask.Job}) })
	return &proverapi.None{}, nil
}

func (t *term) room(ctx context.Context, _ pki.Identity, request *remote.RoomRequest) (why *string, _ error) {
	var versions []*version
	t.step(func(*plan.Planner, time.Time) {
		for _, model := range slices.Concat(request.Before, request.After) {
			versions = append(versions, t.library.version(model))
		}
	})
	for _, v := range versions {
		v.wait(ctx) // one that can't be read takes no memory
	}
	t.step(func(p *plan.Planner, _ time.Time) { why = new(p.WhyNoRoom(request.Before, request.After)) })
	return why, nil
}

func (t *term) trial(ctx context.Context, _ pki.Identity, model *[32]byte) (*proverapi.None, error) {
	var v *version
	t.step(func(*plan.Planner, time.Time) { v = t.library.version(*model) })
	if err := v.wait(ctx); errors.Is(err, errUnreadable) {
		return nil, fmt.Errorf("%w: %v", remote.ErrTrial, err)
	} else if err != nil {
		return nil, err
	}
	if err := whyUncheckable(v.manifest, sealerapi.MaxCommitted); err != nil {
		return nil, fmt.Errorf("%w: %v", remote.ErrTrial, err)
	}
	tried := make(chan command.Tried, 1)
	t.step(func(p *plan.Planner, now time.Time) {
		v.trials = append(v.trials, tried)
		p.Try(now, *model)
	})
	select {
	case end := <-tried:
		if end.Failure != "" {
			return nil, fmt.Errorf("%w: %s", remote.ErrTrial, end.Failure)
		}
		var speeds capacity.Record
		t.step(func(p *plan.Planner, _ time.Time) { speeds = p.Record() })
		return &proverapi.None{}, t.measurements.saveTrial(ctx, end, speeds)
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

func (t *term) snapshot(context.Context, pki.Identity, *proverapi.None) (s *report.Snapshot, _ error) {
	t.step(func(p *plan.Planner, _ time.Time) { s = new(t.describe(p)) })
	return s, nil
}

func (t *term) describe(p *plan.Planner) report.Snapshot {
	s := p.Snapshot()
	s.OpenJobs = len(t.feeder.jobs)
	return s
}
