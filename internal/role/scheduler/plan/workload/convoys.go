package workload

import (
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/catalog"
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
