package scheduler

import (
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan"
)

// An in-line request needs the planner about ten times on its way. If it waited each time for a bulk batch's 8,192 lines to be queued,
// or for twenty jobs to be admitted, those waits would exceed its proofs. Two rules prevent that:
//
//  1. Ordinary steps queue for a lock of their own first. So an in-line step finds at most one ordinary step ahead of it.
//  2. Work on many requests or jobs is cut into steps of under a millisecond.

// One step takes at most so many requests, or jobs.
const requestsPerStep, jobsPerStep = 256, 32

// A stepper is a term's step, by which its parts reach the planner.
type stepper func(func(p *plan.Planner, now time.Time))

// step is stepIn for the ordinary lane.
func (t *term) step(f func(p *plan.Planner, now time.Time)) { t.stepIn(service.Ordinary, f) }

// stepInLine is for the events that in-line requests may be waiting for: ticks, polls and the news of lone requests.
func (t *term) stepInLine(f func(p *plan.Planner, now time.Time)) { t.stepIn(service.InLine, f) }

// stepIn gives f the planner, and then carries out the planner's commands.
func (t *term) stepIn(lane service.Lane, f func(p *plan.Planner, now time.Time)) {
	t.queued.Add(1)
	if lane == service.Ordinary {
		t.ordinary.Lock()
		defer t.ordinary.Unlock()
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.planner.SetBurst(t.queued.Add(-1) > 0)
	f(t.planner, time.Now())
	t.planner.SetBurst(t.queued.Load() > 0)
	for _, c := range t.planner.Commands() {
		if t.office.Err() == nil {
			t.execute(c)
		}
	}
}

// inSteps gives f some items, so many in each step.
func inSteps[T any](step stepper, items []T, perStep int, f func(p *plan.Planner, now time.Time, some []T)) {
	for some := range slices.Chunk(items, perStep) {
		step(func(p *plan.Planner, now time.Time) { f(p, now, some) })
	}
}
