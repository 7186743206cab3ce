package workload

import (
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/dispute"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/fleet"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/shape"
)

// A Task is a chunk of a batch's forward pass, or a node of its tree.
type Task struct {
	shape.Task
	Batch  *Batch
	Memory int64
	load   shape.Load
	progress
}

// An Assignment is what one attempt is to do: a task, or else the last joins of a stack's members.
type Assignment struct {
	// Task stands for all of Tasks in choosing a prover.
	*Task
	Tasks  []*Task
	Memory int64
	// Size is zero but for a stack.
	Size shape.StackSize
}

// Alone returns the assignment of one task.
func (w *Workload) Alone(t *Task) Assignment {
	if t.Kind == shape.Stack {
		return w.Stack([]*Task{t}, w.meter.StackSizes().For(t.Batch.Class.Units))
	}
	return Assignment{Task: t, Tasks: []*Task{t}, Memory: t.Memory}
}

// progress is the attempts at a task under the current forward pass.
type progress struct {
	// Attempts are those under way, oldest first, and Copies counts all that were started because others were late.
	Attempts []*Attempt
	Copies   int
	// ResumeOn are the provers that report a result from the previous term, and have yet to be asked for it.
	// Such reports are ignored once the task has been assigned, or a prover could get to check its own work.
	ResumeOn []*fleet.Prover
	// Assignments counts how often each prover has been given the task.
	Assignments map[*fleet.Prover]int
	Failures    int
	// Begun is when the first attempt since its last good answer started, or zero.
	Begun time.Time

	// abandoned is the last attempt whose prover vanished. It may yet answer.
	abandoned *Attempt
	// given is when each prover was last given the task.
	given map[*fleet.Prover]time.Time
	// dropped are the provers that went away with an attempt at it, and have not been given a spare copy since.
	dropped []*fleet.Prover
	// No attempt starts before retry.
	retry time.Time
}

func (t *Task) String() string { return t.Batch.TaskName(t.Task) }

// Answer returns the answer that is in use, or nil.
func (t *Task) Answer() *dispute.Answer {
	answer, _ := t.Batch.Ledger.Answer(t.Task)
	return answer
}

// Work is what the task should take a prover of unit speed, in seconds. A last join's is its share of a stack.
func (t *Task) Work() float64 {
	if t.Kind == shape.Stack {
		return t.Batch.stacking
	}
	return t.Batch.Version.Rates.Work(t.Kind, t.load)
}

// children returns the proofs from which a node is proved.
func (t *Task) children() (proofs [][]byte) {
	for _, child := range t.Batch.Class.Cut.Nodes[t.Index].Children {
		proofs = append(proofs, t.Batch.Nodes[child].Answer().Data)
	}
	return proofs
}

// Assigned reports whether any prover has been given the task.
func (t *Task) Assigned() bool { return t.Assignments != nil }

// Stalled reports whether every attempt at the task is late.
func (t *Task) Stalled() bool {
	return !slices.ContainsFunc(t.Attempts, func(a *Attempt) bool { return !a.Job.Late || !a.Delivered.IsZero() })
}

// Due reports whether another attempt may start.
func (t *Task) Due(now time.Time) bool {
	return t.Stalled() && !now.Before(t.retry) && !(t.Repeat() && now.Before(t.Batch.retry))
}

// Postpone lets no attempt start before the given time.
func (t *Task) Postpone(until time.Time) { t.retry = until }

// Fail counts a prover's failure at the task, so that another is preferred for it.
func (t *Task) Fail(prover *fleet.Prover) {
	t.Batch.Ledger.Exclude(t.Task, prover.Name)
	t.Failures++
}

// Drop records that a prover has gone away with an attempt at the task.
func (t *Task) Drop(prover *fleet.Prover) { t.dropped = append(remove(t.dropped, prover), prover) }

// TakeDropped reports whether a prover has dropped the task since the last call.
func (t *Task) TakeDropped(prover *fleet.Prover) bool {
	dropped := slices.Contains(t.dropped, prover)
	t.dropped = remove(t.dropped, prover)
	return dropped
}

// KeptFrom is for how long a task that has begun has not been given to a prover.
func (t *Task) KeptFrom(now time.Time, prover *fleet.Prover) time.Duration {
	return min(now.Sub(t.Begun), now.Sub(t.given[prover]))
}

// CountCopy says that the next attempt starts because the others are late.
func (t *Task) CountCopy() { t.Copies++ }

// Suits reports whether there is no reason to prefer that another prover do the task.
func (t *Task) Suits(now time.Time, prover *fleet.Prover) bool {
	// Joins and retries are on the batch's critical path. Only the first attempts at its leaves run side by side.
	critical := !t.Kind.IsLeaf() || t.Assigned()
	return t.Memory <= prover.Memory && t.Batch.Ledger.Suits(t.Task, prover.Name) &&
		!(t.Kind == shape.Run && prover.Withholds(now)) && !(critical && prover.Doubtful()) &&
		!slices.ContainsFunc(t.Attempts, func(a *Attempt) bool { return a.Prover == prover })
}
