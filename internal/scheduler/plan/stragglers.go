package plan

import (
	"math"
	"slices"

	"github.com/sliceproof/sliceproof/internal/scheduler/plan/capacity"
)

// maxCopies bounds the attempts at one task that are under way at once.
const maxCopies = 3

// markStragglers goes by time alone, since a stalled prover may go on sending heartbeats.
func (d *dispatcher) markStragglers() {
	for _, prover := range d.fleet.Live() {
		for _, job := range prover.Jobs() {
			if a := d.work.attempts[job.ID]; !job.Late && d.straggles(a) {
				job.Late = true
				d.emit(Incident{prover.Name, Straggled, a.task.String()})
			}
		}
	}
}

// straggles reports whether an attempt is slower than its prover should be, or its prover than its batch can afford.
func (d *dispatcher) straggles(a *Attempt) bool {
	t, left := a.task, d.patience(a)-a.job.Service(d.now)
	speed := d.meter.Speed(a.prover.Name)
	// A copy is left to finish, or copies would go on displacing each other.
	if left <= 0 || t.copies > 0 || speed*capacity.SlowBias >= t.batch.version.fastest {
		return left <= 0
	}
	fastest := 0.0
	for _, other := range t.batch.version.eligible {
		if other.Responsive(d.now) && t.suits(d.now, other) {
			fastest = max(fastest, d.meter.Speed(other.Name))
		}
	}
	return t.heldUp(speed, fastest, float64(len(a.prover.Jobs()))*left)
}

// heldUp reports whether a slow prover, taking so many seconds over the task, would delay the task's batch. Less
// urgent batches can afford more, so slow provers end up working on those.
func (t *task) heldUp(speed, fastest, seconds float64) bool {
	meanwhile := t.batch.before
	if t.Kind.IsLeaf() {
		meanwhile += t.batch.work / t.batch.version.fast
	}
	return speed*capacity.SlowBias < fastest && seconds > meanwhile+capacity.SlowBias*capacity.LateFactor*t.work()/fastest
}

// patience is the service after which an attempt is late. It doubles with each copy after the
// first, in case it is the expectation that is at fault.
func (d *dispatcher) patience(a *Attempt) float64 {
	t := a.task
	expected := d.work.expected(a) * t.batch.version.costs.Uncertainty(t.Kind)
	return math.Ldexp(capacity.LateFactor*expected+capacity.LateSlack, max(0, t.copies-1))
}

// unclog cancels one attempt of each prover that is too full of late attempts to be given a copy of any task.
// Otherwise they would end only when the prover chose to answer. It cancels the newest, since if the prover is
// merely slow the others are nearer to being done. A check of a forward pass is cancelled sooner, as no other
// prover may be able to take its copy.
func (d *dispatcher) unclog() {
	for _, prover := range d.fleet.Live() {
		if !prover.Clogged() {
			continue
		}
		attempts := d.work.ordered(prover)
		i := slices.IndexFunc(attempts, func(a *Attempt) bool { return a.task.answer() != nil })
		if i < 0 && prover.HasSlot(1) {
			continue
		}
		if i < 0 {
			i = len(attempts) - 1
		}
		t := attempts[i].task
		t.batch.ledger.Exclude(t.Task, prover.Name)
		d.work.cancel(attempts[i])
		if len(t.attempts) == 0 {
			t.copies++ // the next is one in all but name
		}
	}
}

// stalled reports whether every attempt at a task is late.
func (t *task) stalled() bool {
	return !slices.ContainsFunc(t.attempts, func(a *Attempt) bool { return !a.job.Late || !a.delivered.IsZero() })
}

// spareCopies is how many more second copies may start. If everything is late,
// copying everything would only make it later.
func (d *dispatcher) spareCopies() int {
	copies := 0
	for _, a := range d.work.attempts {
		if t := a.task; len(t.attempts) > 1 && t.attempts[0] == a && !t.stalled() {
			copies++
		}
	}
	return 2 + len(d.work.attempts)/8 - copies
}

// noteCopy makes way for one more attempt at a stalled task.
func (d *dispatcher) noteCopy(t *task) {
	t.copies++
	if len(t.attempts) >= maxCopies {
		oldest := t.attempts[0]
		d.judge.overtake(oldest)
		d.work.cancel(oldest)
	}
}
