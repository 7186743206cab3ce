package plan

import (
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/capacity"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/command"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/queue"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/shape"
)

// Tick lets time pass.
func (p *Planner) Tick(now time.Time) {
	p.clock.Advance(now)
	excused := now.Before(p.excusedUntil)
	if !excused {
		for _, prover := range p.fleet.Silent(now) {
			p.lose(prover, "it fell silent")
		}
		p.fleet.FindAbsent(now)
	}
	refresh := p.catalog.Stale()
	if refresh {
		p.requests.ForgetJobs(now)
		p.work.Refresh()
		p.requests.FindLight(now)
		p.batcher.Postpone()
		p.batcher.RescueStranded()
		p.expire()
		p.forgetReplicas()
		p.requests.Share(p.batcher.Waits())
		p.requests.Reprice(now)
		p.demand.Revise()
		p.headroom.FindUrgent()
		p.batcher.SetFrugal(p.headroom.BulkIsShort())
	}
	if p.cancelled {
		p.expire()
	}
	p.countTime()
	p.work.FindStuck()
	p.work.Hurry()
	if !excused {
		p.dispatcher.FindStragglers()
	}
	p.trials.Tick()
	p.judge.ReferUncheckable()
	p.dispatchOwed = false
	p.dispatcher.Dispatch()
	if p.feed(); refresh {
		p.makeRoom()
	}
	p.batcher.CloseBatches()
}

// SetBurst says whether more events are waiting their turn. Looking for tasks to start takes longer than any other part of an
// event, so the planner does that once, at the end of the burst or at the next tick.
func (p *Planner) SetBurst(more bool) {
	if p.burst = more; p.dispatchOwed {
		p.dispatch()
	}
}

// dispatchIn follows an event that concerns one lane. In-line tasks wait for no burst to end.
func (p *Planner) dispatchIn(lane service.Lane) {
	if lane == service.InLine {
		p.dispatcher.DispatchInLine()
	} else {
		p.dispatch()
	}
}

func (p *Planner) dispatch() {
	if p.dispatchOwed = p.burst; !p.burst {
		p.dispatcher.Dispatch()
	}
}

// Accept queues requests. Those that are open already are ignored.
func (p *Planner) Accept(now time.Time, requests ...queue.Request) {
	p.clock.Advance(now)
	for _, r := range requests {
		wait := p.catalog.Wait(p.catalog.Version(r.Model), r.Due.Sub(r.Accepted))
		if r.Accepted.After(now) {
			r.Accepted = now
		}
		r.Expires = p.expiry(r.Class, r.Expires)
		p.requests.Add(now, r, wait)
		p.demand.Accepted(r)
	}
}

// Decide says that requests have their outcomes, by this scheduler's doing or another's.
func (p *Planner) Decide(now time.Time, keys ...queue.Key) {
	p.clock.Advance(now)
	p.reporter.Decided(p.requests.Decide(keys))
	p.work.DropUnneeded()
}

// Recover goes on with a batch that an earlier scheduler recorded, so that the proofs made for it
// are not wasted. It needs the record's ID, queue as its Model, class and members. It returns nil, and leaves
// the members to new batches, unless all of them are still queued.
func (p *Planner) Recover(now time.Time, record command.Batch) *command.Batch {
	p.clock.Advance(now)
	return p.work.Recover(record, p.requests)
}

// SetSealers says how many seals can be made at once. At first one is taken to.
func (p *Planner) SetSealers(slots float64) { p.meter.SetSealers(slots) }

// Shares returns the fraction of the unbilled work that each batch of a stack has. It must come before Sealed.
func (p *Planner) Shares(s *command.Stack) []float64 { return p.work.Shares(s) }

// Sealed answers the command Finish: a sealer has sealed the stack, in so much time. The driver must now store it.
func (p *Planner) Sealed(now time.Time, s *command.Stack, took time.Duration) {
	p.clock.Advance(now)
	p.work.Sealed(s, took.Seconds())
}

// Unsealed answers it instead if no seal could be made. The stack's requests are queued again.
func (p *Planner) Unsealed(now time.Time, s *command.Stack) {
	p.clock.Advance(now)
	p.work.Unsealed(s)
	p.startAging(s)
}

// startAging gives a stack's bulk lines a time at which they fail, or they could be proved again for ever.
func (p *Planner) startAging(s *command.Stack) {
	for _, b := range s.Batches {
		p.requests.ExpireBy(b.Batch.Members, p.served+p.lifespan())
	}
}

// Stored follows Sealed: the stack is in the stores, where it takes so many bytes, or else it holds only trials.
func (p *Planner) Stored(now time.Time, s *command.Stack, bytes int) {
	p.clock.Advance(now)
	p.work.Stored(s)
	p.reporter.Stored(bytes)
}

// Unstored follows Sealed instead if the stores refuse the stack. Its open requests are queued again.
func (p *Planner) Unstored(now time.Time, s *command.Stack) {
	p.clock.Advance(now)
	p.work.Unstored(s)
	p.startAging(s)
}

// Describe makes a version known, with its costs if they are on record.
func (p *Planner) Describe(now time.Time, model shape.Digest, shape *shape.Model, costs capacity.Costs) {
	p.clock.Advance(now)
	p.catalog.Describe(model, shape, costs)
}

// DescribeShorter is Describe for the next shorter class of length of a version that has been described. Its queue has a name of its own.
func (p *Planner) DescribeShorter(now time.Time, queue, model shape.Digest, shape *shape.Model, costs capacity.Costs) {
	p.Describe(now, queue, shape, costs)
	p.catalog.Join(queue, model)
}

// Want says that a client has asked for a version, whether or not it got in.
func (p *Planner) Want(now time.Time, model shape.Digest) {
	p.clock.Advance(now)
	p.catalog.Want(model)
}

// Refused says that a gateway had no room for so many lone requests for a version.
func (p *Planner) Refused(now time.Time, model shape.Digest, requests int) {
	p.clock.Advance(now)
	p.demand.Refused(p.catalog.Version(model), requests)
}

// Try starts a trial of a version that has been described, unless one is under
// way. It ends with the command Tried.
func (p *Planner) Try(now time.Time, model shape.Digest) {
	p.clock.Advance(now)
	v := p.catalog.Version(model)
	v.ForgetLoadFailures()
	p.trials.Start(v)
}

// CancelTrial ends a version's trial, if it has one.
func (p *Planner) CancelTrial(now time.Time, model shape.Digest) {
	p.clock.Advance(now)
	p.trials.Cancel(p.catalog.Version(model))
}

// WhyNoRoom says why the provers could not hold the versions that would be active after a switch, or returns "".
func (p *Planner) WhyNoRoom(before, after []shape.Digest) string {
	return p.catalog.WhyNoRoom(before, after)
}
