package plan

import (
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/role/proverapi/duty"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/command"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/dispute"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/fleet"
)

// Hear is a prover's heartbeat, and its first is how it joins. kept are the tasks that it has done, or is
// doing, for an earlier scheduler. Hear reports false, and ignores the offer, while another process is
// sending heartbeats under the same name.
func (p *Planner) Hear(now time.Time, name string, offer fleet.Offer, kept ...duty.TaskID) bool {
	p.clock.Advance(now)
	switch p.fleet.Identify(now, name, offer) {
	case fleet.Departed:
		return true
	case fleet.Duplicate:
		return false
	case fleet.Restarted:
		p.lose(p.fleet.Prover(name), "it restarted")
	}
	if prover := p.fleet.Prover(name); prover == nil || !prover.Alive() || len(prover.Loaded) != len(offer.Loaded) {
		p.catalog.Invalidate()
	}
	offer.MayStay = offer.MayStay && p.demand.AwaitsReplacement(name)
	prover, joined := p.fleet.Hear(now, name, offer)
	// A prover finds a new scheduler soon, or counts as dead. So a later report of kept tasks is ignored: it could
	// only serve to hold them up.
	early := p.clock.Since(p.clock.Started) < fleet.Silence
	if early {
		p.work.AddKept(prover, kept)
	}
	// Any number of one replica's names can be there early. So that counts only if no scheduler has said whom it knew.
	if joined && (slices.Contains(p.known, name) || early && len(p.known) == 0) {
		prover.SetKnown()
	}
	if len(p.fleet.Live()) == p.expected {
		p.clock.EndWarmup()
	}
	if joined {
		p.out.Wake(name)
		p.out.Emit(command.Incident{Prover: name, What: command.Joined})
	}
	return true
}

// HearStacks follows a prover's first Hear with the stacks that the prover has made, or is making, for an earlier scheduler.
// Each stack lists its members' batches.
func (p *Planner) HearStacks(name string, stacks [][]string) {
	if prover := p.fleet.Prover(name); prover != nil {
		p.dispatcher.AddKeptStacks(prover, stacks)
	}
}

// HearStalled takes the attempts that their own prover says have stopped making progress. They get copies at once.
func (p *Planner) HearStalled(now time.Time, name string, attempts []uint64) {
	p.clock.Advance(now)
	prover := p.fleet.Prover(name)
	if prover == nil || len(attempts) == 0 {
		return
	}
	if p.dispatcher.SetStalled(prover, attempts) {
		p.dispatcher.DispatchInLine()
		p.dispatch()
	}
}

// EndWarmup says that the provers which still run have had time to find this scheduler.
func (p *Planner) EndWarmup() { p.clock.EndWarmup() }

// SetDistance takes a prover's round trip to the scheduler, which is zero if the prover is in the scheduler's region.
func (p *Planner) SetDistance(name string, roundTrip time.Duration) {
	if prover := p.fleet.Prover(name); prover != nil {
		prover.SetDistance(roundTrip)
	}
}

// Suspect says that a prover has probably stopped. Until its next heartbeat the prover gets no task, and its tasks get copies.
func (p *Planner) Suspect(now time.Time, name string) {
	if prover := p.fleet.Prover(name); prover != nil && prover.Alive() && !now.Before(p.excusedUntil) {
		prover.Suspect()
		p.out.Emit(command.Incident{Prover: name, What: command.Straggled, Detail: "it has stopped polling"})
	}
}

// excuseLasts outlasts the longest pause between a prover's calls.
const excuseLasts = 2 * time.Second

// Excuse says that the scheduler may be turning the provers away, as it does in a long outage of the stores. The provers keep
// their answers meanwhile. So no prover is lost, no task is late, and no attempt under way counts as a measurement.
func (p *Planner) Excuse(now time.Time) {
	p.excusedUntil = now.Add(excuseLasts)
	p.work.SetAllAtypical()
}

// Cores is the most that a prover is believed to use: what it says, up to four times what the typical prover does.
func (p *Planner) Cores(name string) int {
	if prover := p.fleet.Prover(name); prover != nil {
		return max(0, min(prover.Cores, 4*p.demand.Record().Cores))
	}
	return 0
}

// Leave says that a prover is stopping, and which session that ends, unless it is 0.
func (p *Planner) Leave(now time.Time, name string, session uint64) {
	p.clock.Advance(now)
	if prover := p.fleet.EndSession(name, session); prover != nil {
		p.lose(prover, "it stopped")
		p.dispatch()
	}
}

func (p *Planner) lose(prover *fleet.Prover, why string) {
	p.judge.Lost(prover)
	p.fleet.Remove(prover)
	p.catalog.ForgetProver(prover)
	p.out.Emit(command.Incident{Prover: prover.Name, What: command.Left, Detail: why})
}

// forgetReplicas drops all that is kept of the replicas that are long gone, since their names have no bound. It
// spares any that a batch's ledger may name.
func (p *Planner) forgetReplicas() {
	before := p.clock.Now.Add(-fleet.ForgetAfter)
	for _, b := range p.work.Batches {
		if b.Began().Before(before) {
			before = b.Began()
		}
	}
	for _, name := range p.fleet.ForgetReplicas(before.Add(-fleet.Silence)) {
		p.meter.Forget(name)
		p.out.Forget(name)
	}
}

// Deliver says that an attempt's answer has come. It returns nil for all but the attempt's first answer. Otherwise
// the driver must check the answer, or only read it if it is trusted, and call Conclude.
func (p *Planner) Deliver(now time.Time, name string, id uint64) (_ *command.Attempt, trusted bool) {
	p.clock.Advance(now)
	a := p.work.Awaited(name, id)
	if a == nil {
		return nil, false
	}
	p.work.Deliver(a)
	p.dispatchIn(a.Job.Lane)
	return a.Order, p.judge.Trusts(a)
}

// Conclude ends a delivered attempt. A task's first good answer wins.
func (p *Planner) Conclude(now time.Time, a *command.Attempt, result command.Result) {
	p.clock.Advance(now)
	if p.judge.Conclude(a, result) {
		p.dispatchIn(a.Batch.Lane)
	}
}

// Refereed answers the command Referee with the chunk's true answer.
func (p *Planner) Refereed(now time.Time, c command.Referee, truth *dispute.Answer) {
	p.clock.Advance(now)
	if b := p.work.InFlight(c.Batch); b != nil {
		p.judge.Refereed(b, c.Chunk, truth)
		p.dispatch()
	}
}

// Arbitrated answers the command Arbitrate.
func (p *Planner) Arbitrated(now time.Time, c command.Arbitrate, v dispute.Verdict) {
	p.clock.Advance(now)
	p.judge.Arbitrated(c, v)
	p.dispatch()
}

// Checked answers the command Check. The proof has verified if why is empty.
func (p *Planner) Checked(now time.Time, c command.Check, why string) {
	p.clock.Advance(now)
	if b := p.work.InFlight(c.Batch); b != nil {
		p.judge.Checked(b, c, why)
		p.dispatch()
	}
}
