package plan

import (
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/proverapi/duty"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan/capacity"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan/dispute"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan/fleet"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan/shape"
)

// An Attempt is one task as assigned to one prover. Its exported fields never change.
type Attempt struct {
	ID    uint64
	Batch *Batch
	shape.Task
	Memory int64
	// Resume says that the prover may answer with what it kept.
	Resume bool
	// Pass is nil for a run. Holders, for a slice, says who has each chunk's
	// boundaries. Children are the proofs to be joined.
	Pass     *dispute.Pass
	Holders  [][]Holder
	Children [][]byte

	task               *task
	prover             *fleet.Prover
	job                fleet.Job
	started, delivered time.Time
	// atypical says that its duration must not be used as a measurement.
	atypical bool
}

// A Holder is a prover that should have some boundaries.
type Holder = duty.Holder

// maxHolders bounds the provers that a slice is told to try for each chunk.
const maxHolders = 3

func (w *workload) assign(t *task, prover *fleet.Prover) {
	w.serial++
	b, kept := t.batch, slices.Contains(t.keepers, prover)
	a := &Attempt{
		ID: w.serial, Batch: b.Batch, Task: t.Task, Memory: t.memory, Resume: kept,
		task: t, prover: prover, job: fleet.Job{ID: w.serial, Memory: t.memory}, started: w.now, atypical: kept,
	}
	if t.Kind != shape.Run {
		a.Pass = b.ledger.Pass()
		for _, child := range b.class.Cut.Nodes[t.Index].Children {
			a.Children = append(a.Children, b.nodes[child].answer().Data)
		}
	}
	if t.Kind == shape.Slice {
		for chunk := range b.runs {
			a.Holders = append(a.Holders, w.holders(b.ledger.Holders(chunk)))
		}
	}
	if t.turns == nil {
		t.turns = map[*fleet.Prover]int{}
	}
	t.turns[prover]++
	t.attempts, w.attempts[a.ID], t.keepers = append(t.attempts, a), a, remove(t.keepers, prover)
	if !kept {
		t.keepers = nil
	}
	prover.Start(w.now, &a.job)
	w.wake(prover)
}

// holders picks the live provers that last had a chunk's boundaries, and the first that did. The first is listed
// first, unless others have failed to fetch from it. Otherwise any prover could claim to have recomputed every
// chunk, and then serve them all slowly.
func (w *workload) holders(names []string) (picked []Holder) {
	for i, name := range slices.Backward(names) {
		switch prover := w.fleet.Prover(name); {
		case !prover.Alive():
		case i == 0 && !prover.Withholds(w.now):
			picked = slices.Insert(picked, 0, Holder{Name: name, Addr: prover.Addr})
		case i == 0 || len(picked) < maxHolders-1:
			picked = append(picked, Holder{Name: name, Addr: prover.Addr})
		}
	}
	return picked
}

// release takes an attempt off its prover's orders.
func (w *workload) release(a *Attempt) {
	if a.job.Stop(w.now) {
		w.wake(a.prover)
	}
}

// cancel forgets an attempt. Its answer will be dropped unread.
func (w *workload) cancel(a *Attempt) {
	w.release(a)
	delete(w.attempts, a.ID)
	t := a.task
	t.attempts = remove(t.attempts, a)
	if t.abandoned == a {
		t.abandoned = nil
	}
}

func (w *workload) cancelAll(t *task) {
	for len(t.attempts) > 0 {
		w.cancel(t.attempts[0])
	}
	if t.abandoned != nil {
		w.cancel(t.abandoned)
	}
}

// ordered lists the attempts that a prover has been given and has not answered, oldest first.
func (w *workload) ordered(prover *fleet.Prover) (attempts []*Attempt) {
	for _, job := range prover.Jobs() {
		attempts = append(attempts, w.attempts[job.ID])
	}
	return attempts
}

// abandon gives an attempt's task to others, but will still take its answer if that comes first.
// No lease is needed: any proof that verifies will do.
func (w *workload) abandon(a *Attempt) {
	t := a.task
	if t.abandoned != nil {
		w.cancel(t.abandoned)
	}
	w.release(a)
	t.attempts, t.abandoned, a.atypical = remove(t.attempts, a), a, true
}

// Attempt returns one of a prover's attempts, or nil if its answer is not wanted.
func (p *Planner) Attempt(name string, id uint64) *Attempt {
	if a := p.work.attempts[id]; a != nil && a.prover.Name == name && a.delivered.IsZero() {
		return a
	}
	return nil
}

// expected is the seconds that an attempt should take with its prover to itself.
func (w *workload) expected(a *Attempt) float64 {
	return a.task.work() / w.meter.Speed(a.prover.Name)
}

func (a *Attempt) timing(ended time.Time) capacity.Timing {
	return capacity.Timing{
		Prover: a.prover.Name, Kind: a.Kind, Load: a.task.load, Started: a.started, Ended: ended, Service: a.job.Service(ended),
		Trial: a.Batch.Trial() && a.task.batch.version.trial.ofCosts,
	}
}
