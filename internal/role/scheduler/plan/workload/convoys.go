package workload

import (
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/catalog"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/command"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/shape"
)

// A Convoy is batches that closed together in order to share a stack. Package convoy has the reasons.
type Convoy struct {
	// LeaveBy is when the stack leaves without the members that are not ready.
	LeaveBy time.Time
}

// Join makes a batch that has just closed a member of a convoy. lead is the forecast seconds until it is ready for the stack.
func (w *Workload) Join(b *Batch, c *Convoy, lead float64, narrow bool) {
	b.Convoy, b.lead, b.narrow = c, lead, narrow
	ZZ(w.clock.Now, "C", b.ID)
	b.InLine = w.goesFirst(b)
	w.sort()
}

// A member is brief if its lead is at most briefLead of its wait.
const briefLead = 1.0 / 3

// goesFirst reports whether a batch is in line. A brief member of a convoy is, even if its version is not light. It has closed at the last moment, so
// any pause would make it late, and the rest of its convoy too. A version that is not light joins convoys only while other work has time.
func (w *Workload) goesFirst(b *Batch) bool {
	if b.members == nil {
		return false
	}
	wait := b.Due.Sub(b.Oldest)
	brief := b.Convoy != nil && !b.Recovered && b.lead <= briefLead*wait.Seconds()
	return b.members.InLine() || brief && wait < w.clock.Target
}

// Narrow reports whether a task needs only half the cores of a usual one.
func (t *Task) Narrow() bool { return t.Batch.narrow && t.Kind != shape.Stack }

// HasConvoy reports whether any member of a convoy is being proved, sealed or stored.
func (w *Workload) HasConvoy() bool {
	isMember := func(b *Batch) bool { return b.Convoy != nil }
	holdsMember := func(s *Stack) bool { return slices.ContainsFunc(s.Batches, isMember) }
	return slices.ContainsFunc(w.Batches, isMember) || slices.ContainsFunc(w.Sealing, holdsMember) || slices.ContainsFunc(w.Storing, holdsMember)
}

// Unproved counts a version's members of convoys that are still being proved.
func (w *Workload) Unproved(v *catalog.Version) (n int) {
	for _, b := range w.Batches {
		if b.Version == v && b.Convoy != nil {
			n++
		}
	}
	return n
}

// timeConvoy learns the leads of a proved stack's members, and starts to time the rest of the stack's way, if it is a convoy's.
func (w *Workload) timeConvoy(s *Stack) {
	for _, b := range s.Batches {
		if b.Convoy == nil {
			return
		}
	}
	for _, b := range s.Batches {
		b.Version.TimeLead(b.Advanced.Sub(b.closed).Seconds(), b.lead)
		if b.Advanced.After(s.ready) {
			s.ready = b.Advanced
		}
	}
	s.forecast = w.meter.StackTime(s.size)
}

// A convoy of recovered batches has at most recoveredUnits, and waits recoveredPatience for them. That covers a new term's warm-up.
const recoveredUnits, recoveredPatience = 6, time.Second

// Rejoin puts a recovered batch into a convoy with those that were recovered just before. Otherwise the convoys of later requests
// would overtake the batch, though its callers have waited longest.
func (w *Workload) Rejoin(recovered *command.Batch, within time.Duration) {
	b := w.Batches[slices.IndexFunc(w.Batches, func(b *Batch) bool { return b.Batch == recovered })]
	if b.Service != service.Live || b.Due.Sub(b.Oldest) > within {
		return
	}
	units := map[*Convoy]int{}
	for _, other := range w.Batches {
		units[other.Convoy] += other.Class.Units
	}
	for _, other := range w.Batches {
		if other.Recovered && other.Convoy != nil && units[other.Convoy]+b.Class.Units <= recoveredUnits {
			w.Join(b, other.Convoy, 0, false)
			return
		}
	}
	w.Join(b, &Convoy{LeaveBy: w.clock.Now.Add(recoveredPatience)}, 0, false)
}
