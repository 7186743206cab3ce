package batcher

import (
	"time"

	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/capacity"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/clock"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/queue"
)

// A prospect is a pending batch, with the facts that decide whether it closes in this round.
type prospect struct {
	pending
	queue capacity.Queue
	// waited is the age of the batch's first request.
	waited time.Duration
	// ahead is the seconds of the closed batches that the provers would do first.
	ahead float64
	// full says that more requests would not make the batch cheaper.
	full bool
	// proversAfford and storesAfford say that the pacer allows the provers, and the sealers and stores, another batch's fixed cost.
	proversAfford, storesAfford bool
	// finishing says that some stack is being sealed or stored.
	finishing bool
	// alone says that no more requests are coming, and that the cluster has nothing else to do.
	alone bool
}

func (r *round) prospect(p pending, ahead float64) prospect {
	b := prospect{pending: p, queue: r.describe(p), waited: r.clock.Since(p.accepted), ahead: ahead}
	// A bulk job's last lines count as a full batch once the job is nearly due, or live batches could keep the pacer in debt for ever.
	bulkNearlyDue := p.lane == queue.Bulk && p.waiting().JobDueBy(r.clock.Now.Add(r.clock.Deadline))
	b.full = b.queue.Length >= p.menu().Bulk.Rows || bulkNearlyDue
	b.proversAfford, b.storesAfford = r.pacerOf(p).allows(r.clock.Now, r.clock.Target)
	b.finishing = len(r.work.Sealing)+len(r.work.Storing) > 0
	idle := r.work.Idle() || r.idle && b.proversAfford && b.storesAfford
	b.alone = b.queue.Flow == 0 && idle && !b.finishing
	return b
}

// consider returns the class in which a batch should close now, or else what the batch waits for.
func (r *round) consider(p pending, overdue bool) (*capacity.Forecast, Reason) {
	ahead := r.closedBefore(p)
	if r.isGathering(p, ahead) {
		return nil, Filling
	}
	b := r.prospect(p, ahead)
	f, fillsMore := p.menu().Choose(b.queue)
	if r.takesSpareTime(b, f) {
		return p.menu().Now(b.queue), Filling
	}
	switch {
	case r.holdsHeadroom(b):
		f, fillsMore = p.menu().Now(b.queue), false
	case p.lane == queue.Bulk:
		fillsMore = r.awaitsNextJob(b)
	case r.hasTimeForCompany(b):
		fillsMore = f.Patience(b.queue) > 0 && !p.menu().Cheap(f, b.queue.Length)
	}
	switch {
	case overdue && !b.storesAfford && r.work.StoringBacklog() > b.ahead+f.Makespan+f.Storing:
		// Closing a batch that would only wait for its seal adds the next batch's seal to the backlog, for nothing.
		return nil, BusyStores
	case r.awaitsLines(p):
		return nil, Filling
	case overdue:
		f, b.proversAfford, b.storesAfford = p.menu().Now(b.queue), true, true
	case fillsMore:
		return nil, Filling
	case r.wouldDelayLiveSeals(b, f):
		return nil, BusyStores
	case b.full: // the batch would gain nothing by waiting
		b.proversAfford, b.storesAfford = true, true
	case r.awaitsTurnToPass(b, f):
		return nil, Flooded
	}
	if b.alone || b.storesAfford && (r.isNeeded(b, f) || r.isLateBesideIdleProver(b, f)) {
		return f, Filling
	}
	switch {
	case b.ahead > f.Drain:
		r.awaited = r.awaited || p.lane != queue.Bulk
	case !b.storesAfford:
		return nil, BusyStores
	case !b.proversAfford:
		return nil, FixedCosts
	}
	return nil, BusyProvers
}

// isGathering reports whether a batch's first request is still waiting to see whether it is alone.
func (r *round) isGathering(p pending, ahead float64) bool {
	return p.lane != queue.Bulk && r.clock.Since(p.accepted) < min(max(clock.Duration(ahead/2), gather), busyGather)
}

// takesSpareTime reports whether a quiet version's batch, which is past the target, can have a prover that nothing else needs.
func (r *round) takesSpareTime(b prospect, f *capacity.Forecast) bool {
	return r.givesWay(b.pending) && b.waited >= r.clock.Target && b.storesAfford && r.hasIdleProver(b.version, f, false)
}

// holdsHeadroom reports whether a standard batch is cheap already, while much work waits. Work that waits takes headroom,
// and a little more saving is not worth refusing any.
func (r *round) holdsHeadroom(b prospect) bool {
	if b.lane != queue.Standard {
		return false
	}
	muchWaits := r.Backlog(b.version).Total-b.ahead > r.clock.Target.Seconds()
	return muchWaits && b.menu().Cheap(b.menu().Now(b.queue), b.queue.Length)
}

// awaitsNextJob reports whether a bulk job's last lines should wait to share their batch with another job's.
func (r *round) awaitsNextJob(b prospect) bool {
	return !b.full && !b.alone && b.waited.Seconds() < r.clock.Mark(restMark) && r.isThrifty(b.pending)
}

// hasTimeForCompany reports whether a batch may wait for more requests though none seem to be coming.
func (r *round) hasTimeForCompany(b prospect) bool {
	unhurried := r.wait(b.pending) > r.clock.Target
	return b.queue.Flow == 0 && unhurried && (!b.alone || r.expectsCompany(b.pending))
}

// wouldDelayLiveSeals reports whether a batch that has time would join a queue at the sealers or the stores. Live batches would wait behind it there.
func (r *round) wouldDelayLiveSeals(b prospect, f *capacity.Forecast) bool {
	hasTime := b.lane != queue.Live && b.due.Sub(r.clock.Now) > r.clock.Target
	return hasTime && b.finishing && r.work.StoringBacklog() > b.ahead+f.Makespan
}

// awaitsTurnToPass reports whether a batch would pass a flood, though such batches have had their share of the time.
func (r *round) awaitsTurnToPass(b prospect, f *capacity.Forecast) bool {
	if !r.passesFlood(b.pending) || r.pacer.allowsPassing(r.clock.Now, r.clock.Target) {
		return false
	}
	lateBesideIdleProver := b.waited >= r.wait(b.pending) && r.hasIdleProver(b.version, f, false)
	return !lateBesideIdleProver
}

// isNeeded reports whether the provers are about to need a batch, and may have it.
func (r *round) isNeeded(b prospect, f *capacity.Forecast) bool {
	mayOvertake := b.full && b.lane != queue.Live
	return b.proversAfford && (!r.holding || mayOvertake) && b.ahead <= f.Drain
}

// isLateBesideIdleProver reports whether a batch has no more reason to wait, and a prover has nothing to do.
func (r *round) isLateBesideIdleProver(b prospect, f *capacity.Forecast) bool {
	ripe := b.full && (b.lane == queue.Standard || b.lane == queue.Bulk && r.dispatcher.TakesPatient())
	affordable := b.proversAfford || r.pacerOf(b.pending).nearlyAllows(r.clock.Now, r.clock.Target)
	return (b.waited >= r.wait(b.pending) || ripe) && r.hasIdleProver(b.version, f, affordable)
}
