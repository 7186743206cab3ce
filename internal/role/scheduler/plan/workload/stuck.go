package workload

import (
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/catalog"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/clock"
)

// A batch that can't be proved stays open for forty deadlines, and nothing tells it from one whose provers are slow. So
// it is never given up, but is kept from harming the others, in three steps:
//
//  1. A task that has been late or has failed twice is a repeat, and its batch is stuck. Package dispatch gives stuck
//     batches at most half of the room on each prover.
//  2. Once a younger batch has been proved, the stuck one is passed: it goes last, and is no part of the backlog, until
//     one of its tasks is done.
//  3. Until that has been one of its own version, the fault may be the version's or the provers'. So if none is proved for
//     stallMark the version is stalled, and admits nothing. A trial finds out meanwhile.

const (
	repeatAfter = 2
	stallMark   = 0.25
	// However long a task has been stuck, it is tried again after RetryMark if there is room, since the fault may have passed.
	RetryMark = 0.5
)

// Repeat reports whether the task has had so many attempts that the next may be no use either.
func (t *Task) Repeat() bool { return t.Copies+t.Failures >= repeatAfter }

// NextIsRepeat is Repeat once the next attempt has been counted.
func (t *Task) NextIsRepeat() bool { return t.setbacks() >= repeatAfter }

// setbacks counts the attempts that have been late or have failed, at a task that wants another.
func (t *Task) setbacks() int { return t.Copies + t.Failures + min(len(t.Attempts), 1) }

// Stuck reports whether any task that the batch waits for is a repeat, as of the last tick.
func (b *Batch) Stuck() bool { return !b.stuckSince.IsZero() }

// FindStuck revises which batches are stuck. It is called at every tick.
func (w *Workload) FindStuck() {
	for _, b := range w.Batches {
		switch stuck := slices.ContainsFunc(b.Tasks, func(t *Task) bool { return t.Repeat() && t.Answer() == nil }); {
		case !stuck:
			b.stuckSince, b.suspectSince = time.Time{}, time.Time{}
		case !b.Stuck():
			b.stuckSince, b.suspectSince = w.clock.Now, w.clock.Now
		}
	}
}

// advanced notes that one of a batch's tasks has been done.
func (w *Workload) advanced(b *Batch) {
	b.setbacks, b.Advanced = 0, w.clock.Now
	if b.Stuck() {
		b.stuckSince, b.suspectSince = w.clock.Now, w.clock.Now
	}
	if b.Passed {
		b.Passed = false
		w.sort()
	}
}

// pass takes a proved batch as evidence about the stuck ones.
func (w *Workload) pass(proved *Batch) {
	for _, b := range w.Batches {
		younger := b.Stuck() && b.stuckSince.Before(proved.closed)
		b.Passed = b.Passed || younger
		switch {
		case b.Version != proved.Version || b.suspectSince.IsZero():
		case younger:
			b.suspectSince = time.Time{}
		default:
			b.suspectSince = w.clock.Now
		}
	}
	w.sort()
}

// Stalled reports whether a version's batches seem unable to finish.
func (w *Workload) Stalled(v *catalog.Version) bool { return w.suspectFor(v, stallMark) }

// Stalling reports whether a version is half way to being Stalled, or further.
func (w *Workload) Stalling(v *catalog.Version) bool { return w.suspectFor(v, stallMark/2) }

func (w *Workload) suspectFor(v *catalog.Version, mark float64) bool {
	return slices.ContainsFunc(w.Batches, func(b *Batch) bool { return b.Version == v && w.isSuspect(b, mark) })
}

func (w *Workload) isSuspect(b *Batch, mark float64) bool {
	return !b.suspectSince.IsZero() && !b.Trial() && w.clock.Since(b.suspectSince).Seconds() > w.clock.Mark(mark)
}

// Idle reports whether every batch has been passed.
func (w *Workload) Idle() bool {
	return !slices.ContainsFunc(w.Batches, func(b *Batch) bool { return !b.Passed })
}

// Pending counts a version's open requests, but for those of passed batches.
func (w *Workload) Pending(v *catalog.Version) int {
	n := v.Queue.Open()
	for _, b := range w.Batches {
		if b.Passed && b.Version == v {
			n -= len(b.Members)
		}
	}
	return n
}

// SetBack says that an attempt at a repeat has failed, or has been lost with its prover. Its batch's repeats then wait,
// longer each time, so that tasks which fail everywhere, or kill their provers, take little of the provers' time.
func (w *Workload) SetBack(t *Task) {
	b := t.Batch
	if b.setbacks++; b.Stuck() {
		wait := clock.Duration(0.025 * float64(uint64(1)<<min(b.setbacks, 30)))
		b.retry = w.clock.Now.Add(min(wait, w.clock.Since(b.stuckSince)/4, w.clock.Deadline))
	}
}
