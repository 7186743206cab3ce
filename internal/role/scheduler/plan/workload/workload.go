// Package workload holds the batches from their closing until they are stored, with their tasks and the attempts at
// those. It knows how much is left to do, and decides nothing but the batches' order.
//
// It promises that the attempts and the provers' jobs agree: an attempt takes room on its prover exactly while it is
// in that prover's orders, and the prover is woken whenever those change. It may import catalog and the packages below that.
package workload

import (
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/capacity"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/catalog"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/clock"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/command"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/fleet"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/queue"
)

// A Workload is one term's closed batches.
type Workload struct {
	// Batches are those that are not yet proved, the most urgent first.
	Batches []*Batch
	// Sealing are the stacks that have verified and have no seal yet, and Storing those between that and their commits.
	Sealing, Storing []*Stack
	// Attempts are those whose answers are wanted, by ID.
	Attempts map[uint64]*Attempt

	clock   *clock.Clock
	out     *command.Outbox
	fleet   *fleet.Fleet
	meter   *capacity.Meter
	catalog *catalog.Catalog

	hashed keysByProver
	// postponed is what Postpone last said.
	postponed time.Duration
	// No batch that closes before pipelinesFrom is pipelined.
	pipelinesFrom time.Time
	// The batches that have lately closed had so many predicted core-seconds, with and without the bulk ones. The live ones had so many requests.
	closed, notBulk, live queue.Rate
	// serial numbers the batches and the attempts.
	serial uint64
	// storingSince is when work could begin on the first of Storing.
	storingSince time.Time
	// sealingSince is when a seal was last made, or one of Sealing began to wait for the first.
	sealingSince time.Time
}

// New returns a workload with no batches.
func New(clock *clock.Clock, out *command.Outbox, fleet *fleet.Fleet, meter *capacity.Meter, catalog *catalog.Catalog) *Workload {
	return &Workload{
		Attempts: map[uint64]*Attempt{}, hashed: keysByProver{},
		closed: queue.Rate{Period: busyPeriod}, notBulk: queue.Rate{Period: busyPeriod}, live: queue.Rate{Period: busyPeriod},
		clock: clock, out: out, fleet: fleet, meter: meter, catalog: catalog,
	}
}

// Refresh has the catalog make its forecasts again, and applies them to the batches.
func (w *Workload) Refresh() {
	w.limitStacks()
	w.catalog.Refresh()
	for _, b := range w.Batches {
		// A bulk batch moves when its job becomes urgent, and a recovered batch when it turns out to be a flood's.
		if w.revise(b); b.Service == service.Bulk || b.Recovered {
			b.Due, b.Service = b.members.Due, b.members.Class
		}
	}
	w.sort()
}

// UnderWay lists the most urgent batches, as many as may be proved at once.
func (w *Workload) UnderWay() []*Batch {
	proofs := 0
	for i, b := range w.Batches {
		if proofs >= w.catalog.MaxProofs() {
			return w.Batches[:i]
		}
		proofs += len(b.Nodes)
	}
	return w.Batches
}

// revise takes the latest forecast of the batch's class. If no prover is left for it, the last one stands.
func (w *Workload) revise(b *Batch) {
	b.stacking = w.meter.MemberWork(b.Class.Units)
	for _, f := range b.Version.Forecasts {
		if f.Class == b.Class {
			b.capacity, b.storing, b.Tail = f.Pool.Capacity, f.Storing, f.Tail
		}
	}
}

// workLeft is what a batch's tasks still need, less what their attempts should have done by now,
// and what they needed at first.
func (w *Workload) workLeft(b *Batch) (total, whole float64) {
	for _, t := range b.Tasks {
		whole += t.Work()
		if t.Answer() != nil || len(t.ResumeOn) > 0 {
			continue
		}
		left := t.Work()
		for _, a := range t.Attempts {
			switch {
			case a.Job.Late:
			case a.Order.Resume:
				left = 0 // what a prover has kept is as good as done, until it is late
			default:
				left = min(left, t.Work()-a.Job.Service(w.clock.Now)*w.meter.Speed(a.Prover.Name))
			}
		}
		total += max(left, 0)
	}
	return total, whole
}

// MeasureBacklog returns how many seconds the provers need for the closed batches, and how many seconds'
// worth they have done since the last call.
func (w *Workload) MeasureBacklog() (seconds, done float64) {
	for _, b := range w.Batches {
		work, whole := w.workLeft(b)
		b.Before, b.Left = seconds, 0
		if b.capacity > 0 && !b.Passed {
			// Progress goes by the fraction that is left, which a new estimate of the whole does not change.
			b.Left, done = work/b.capacity, done+max(0, whole*b.fraction-work)/b.capacity
		}
		b.Work, b.fraction, seconds = work, work/whole, seconds+b.Left
	}
	return seconds, done
}

// BacklogBefore is the seconds that the provers need for the closed batches that stand no later than the given place.
func (w *Workload) BacklogBefore(place Place) (seconds float64) {
	for _, b := range w.Batches {
		if w.PlaceOf(b).Compare(place) <= 0 {
			seconds += b.Left
		}
	}
	return seconds
}

func remove[T comparable](s []T, x T) []T {
	return slices.DeleteFunc(s, func(y T) bool { return y == x })
}
