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
	bulkNearlyDue := p.tier == queue.Bulk && p.waiting().JobDueBy(r.clock.Now.Add(r.clock.Deadline))
	b.full = b.queue.Length >= p.menu().Bulk.Rows || bulkNearlyDue
	b.proversAfford, b.storesAfford = r.pacer.allows(r.clock.Now, r.clock.Target)
	b.finishing = len(r.work.Sealing)+len(r.work.Storing) > 0
	idle := r.work.Idle() || r.idle && b.proversAfford && b.storesAfford
	b.alone = b.queue.Flow == 0 && idle && !b.finishing
	return b
}

// consider returns the class in which a batch should close now, or else what the batch waits for. An overdue batch is one that
// would miss a deadline, or make a batch behind it miss one, if it grew any more.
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
	f, fillsMore = r.reviseFilling(b, f, fillsMore)
	if why, waits := r.waitsWhateverTheProvers(b, f, overdue, fillsMore); waits {
		return nil, why
	}
	if overdue {
		f = p.menu().Now(b.queue)
	}
	// The pacer makes batches grow. An overdue batch must not grow, and a full batch can't.
	if overdue || b.full {
		b.proversAfford, b.storesAfford = true, true
	}
	// A flood's full batches can keep the pacer in debt while the sealers and the stores are idle.
	isLate := r.isLateBesideIdleProver(b, f)
	if b.alone || b.storesAfford && (isLate || r.isNeeded(b, f)) || isLate && !b.finishing {
		return f, Filling
	}
	return nil, r.bottleneck(b, f)
}

// reviseFilling takes the menu's choice of a class, and whether the menu would have the batch wait for more requests. The menu knows
// only the batch's own flow and target, so three kinds of batch overrule it.
func (r *round) reviseFilling(b prospect, f *capacity.Forecast, fillsMore bool) (*capacity.Forecast, bool) {
	switch {
	case r.holdsHeadroom(b):
		return b.menu().Now(b.queue), false
	case b.tier == queue.Bulk:
		return f, r.awaitsNextJob(b)
	case r.hasTimeForCompany(b):
		return f, f.Patience(b.queue) > 0 && !b.menu().Cheap(f, b.queue.Length)
	}
	return f, fillsMore
}

// waitsWhateverTheProvers reports whether a batch stays open even if the provers need work, and why.
func (r *round) waitsWhateverTheProvers(b prospect, f *capacity.Forecast, overdue, fillsMore bool) (_ Reason, waits bool) {
	switch {
	case overdue && r.wouldOnlyWaitForItsSeal(b, f):
		return BusyStores, true
	case r.awaitsLines(b.pending):
		return Filling, true
	case overdue:
		return Filling, false
	case fillsMore:
		return Filling, true
	case r.wouldDelayLiveSeals(b, f):
		return BusyStores, true
	}
	return Flooded, !b.full && r.awaitsTurnToPass(b, f)
}

// wouldOnlyWaitForItsSeal reports whether a batch would be proved long before the sealers and the stores could take it. Closing
// that batch would gain no time, and would add the next batch's seal to their backlog.
func (r *round) wouldOnlyWaitForItsSeal(b prospect, f *capacity.Forecast) bool {
	return !b.storesAfford && r.work.StoringBacklog() > b.ahead+f.Makespan+f.Storing
}

// bottleneck says what a batch waits for, if the batch is ready to close and the cluster is not ready for it.
func (r *round) bottleneck(b prospect, f *capacity.Forecast) Reason {
	switch {
	case b.ahead > f.Drain:
		r.awaited = r.awaited || b.tier != queue.Bulk
	case !b.storesAfford:
		return BusyStores
	case !b.proversAfford:
		return FixedCosts
	}
	return BusyProvers
}

// isGathering reports whether a batch's first request is still waiting to see whether it is alone.
func (r *round) isGathering(p pending, ahead float64) bool {
	return p.tier != queue.Bulk && r.clock.Since(p.accepted) < min(max(clock.Duration(ahead/2), gather), busyGather)
}

// takesSpareTime reports whether a quiet version's batch, which is past the target, can have a prover that nothing else needs.
func (r *round) takesSpareTime(b prospect, f *capacity.Forecast) bool {
	return r.givesWay(b.pending) && b.waited >= r.clock.Target && b.storesAfford && r.hasIdleProver(b.version, f, false)
}

// holdsHeadroom reports whether a standard batch is cheap already, while much work waits. Work that waits takes headroom,
// and a little more saving is not worth refusing any.
func (r *round) holdsHeadroom(b prospect) bool {
	if b.tier != queue.Standard {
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
	hasTime := b.tier != queue.Live && b.due.Sub(r.clock.Now) > r.clock.Target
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
	mayOvertake := b.full && b.tier != queue.Live
	return b.proversAfford && (!r.holding || mayOvertake) && b.ahead <= f.Drain
}

// isLateBesideIdleProver reports whether a batch has no more reason to wait, and a prover has nothing to do.
func (r *round) isLateBesideIdleProver(b prospect, f *capacity.Forecast) bool {
	ripe := b.full && (b.tier == queue.Standard || b.tier == queue.Bulk && r.dispatcher.TakesPatient())
	affordable := b.proversAfford || r.pacer.nearlyAllows(r.clock.Now, r.clock.Target)
	// A live batch with a long target of its own has grown enough by the cluster's, and must leave itself the time to be proved.
	lastMoment := max(r.clock.Target, r.wait(b.pending)-clock.Duration(f.Makespan))
	late := b.waited >= r.wait(b.pending) || b.tier == queue.Live && b.waited >= lastMoment
	return (late || ripe) && r.hasIdleProver(b.version, f, affordable)
}
