package plan

import (
	"time"

	"github.com/sliceproof/sliceproof/internal/scheduler/plan/fleet"
)

// A frame is what all of a planner's parts share: the settings, the time of the event in hand, and the
// commands that the driver has yet to take.
type frame struct {
	config       Config
	started, now time.Time
	commands     []Command
	// revisions count the changes to each prover's orders.
	revisions map[string]uint64
}

func (f *frame) emit(c Command) { f.commands = append(f.commands, c) }

// Warm reports whether the provers have had time to find this scheduler.
func (f *frame) Warm() bool { return f.now.Sub(f.started) >= Warmup }

// mark is a fraction of the deadline, and age the time since t, both in seconds.
func (f *frame) mark(fraction float64) float64 { return fraction * f.config.Deadline.Seconds() }

func (f *frame) age(t time.Time) float64 { return f.now.Sub(t).Seconds() }

func (f *frame) wake(prover *fleet.Prover) {
	f.revisions[prover.Name]++
	f.emit(Wake{prover.Name})
}
