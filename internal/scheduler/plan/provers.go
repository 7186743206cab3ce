package plan

import (
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/scheduler/plan/fleet"
)

// Orders are all that a prover should be doing. They are sent whole every time,
// so a lost message needs no repair.
type Orders struct {
	// Revision grows when there is news.
	Revision uint64
	Load     []Digest
	// Batches are those that have closed and are not proved. What is kept for any other may go.
	Batches  []string
	Attempts []*Attempt
}

// Orders returns a prover's orders.
func (p *Planner) Orders(name string) Orders {
	o := Orders{Revision: p.revisions[name]}
	for _, b := range p.work.batches {
		o.Batches = append(o.Batches, b.ID)
	}
	prover := p.fleet.Prover(name)
	if prover == nil {
		return o
	}
	for _, v := range p.catalog.loads {
		if v.heldBy(prover) {
			o.Load = append(o.Load, v.model)
		}
	}
	o.Attempts = p.work.ordered(prover)
	return o
}

// Hear is a prover's heartbeat, and its first is how it joins. kept are the tasks that it has done, or is
// doing, for an earlier scheduler. Hear reports false, and ignores the offer, while another process is
// sending heartbeats under the same name.
func (p *Planner) Hear(now time.Time, name string, offer fleet.Offer, kept ...Part) bool {
	p.now = now
	switch p.fleet.Identify(now, name, offer) {
	case fleet.Departed:
		return true
	case fleet.Duplicate:
		return false
	case fleet.Restarted:
		p.lose(p.fleet.Prover(name), "it restarted")
	}
	if prover := p.fleet.Prover(name); prover == nil || !prover.Alive() || len(prover.Loaded) != len(offer.Loaded) {
		p.catalog.outdate()
	}
	prover, joined := p.fleet.Hear(now, name, offer)
	// A prover finds a new scheduler soon, or counts as dead. So a later report of kept tasks is ignored: it could
	// only serve to hold them up.
	if now.Sub(p.started) < fleet.Silence {
		prover.Known = true
		for _, b := range p.work.batches {
			b.noteKept(prover, kept)
		}
	}
	if joined {
		p.wake(prover)
		p.emit(Incident{name, Joined, ""})
	}
	return true
}

// Leave says that a prover is stopping, and which session that ends, unless it is 0.
func (p *Planner) Leave(now time.Time, name string, session uint64) {
	p.now = now
	if prover := p.fleet.Farewell(name, session); prover != nil {
		p.lose(prover, "it stopped")
		p.dispatcher.dispatch()
	}
}

func (p *Planner) lose(prover *fleet.Prover, why string) {
	attempts := p.work.ordered(prover)
	// Of two attempts at one task, the older is the one that may yet answer.
	for _, a := range slices.Backward(attempts) {
		p.work.abandon(a)
	}
	if len(attempts) > 0 {
		p.judge.miss(prover)
	}
	for _, a := range attempts {
		if b := a.task.batch; b.Trial() && !b.ended {
			p.judge.setBack(a, "its prover died, perhaps for want of memory")
		}
	}
	p.fleet.Remove(prover)
	p.catalog.forgetProver(prover)
	p.emit(Incident{prover.Name, Left, why})
}

// Provers counts those that are live.
func (p *Planner) Provers() int { return len(p.fleet.Live()) }

// Deserted reports whether clients are waiting and no prover has called for so long
// that the fault may be this scheduler's. One that has never had a prover waits
// longer, or a cluster without any would do nothing but hold elections.
func (p *Planner) Deserted() bool {
	since, limit := p.fleet.LastHeard(), 2*fleet.Silence
	if since.IsZero() {
		since, limit = p.started, trialPatience+2*fleet.Silence
	}
	asked := slices.ContainsFunc(p.catalog.versions, func(v *version) bool { return p.now.Sub(v.wanted) < fleet.Silence })
	return p.now.Sub(since) > limit && (asked || p.requests.Len() > 0)
}
