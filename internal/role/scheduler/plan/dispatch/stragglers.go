package dispatch

import (
	"slices"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/capacity"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/command"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/fleet"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/workload"
)

const (
	// maxCopies bounds the attempts at one task that are under way at once, unless it is spread.
	maxCopies = 3
	// A task is spread once it has had spreadAfter copies, and its batch's oldest request has had spreadMark of the deadline.
	spreadAfter = 2
	spreadMark  = 1.0 / 3
)

// FindStragglers finds the attempts that are late, and makes room for their copies. It goes by time alone, since a
// prover may go on sending heartbeats and not report a stall.
func (d *Dispatcher) FindStragglers() {
	for _, prover := range d.fleet.Live() {
		for _, job := range prover.Jobs() {
			if a := d.work.Attempts[job.ID]; !job.Late && d.straggles(a) {
				job.SetLate()
				d.out.Emit(command.Incident{Prover: prover.Name, What: command.Straggled, Detail: a.Task.String()})
			}
		}
	}
	d.freeSlots()
}

// SetStalled makes late those of a prover's attempts that the prover has reported, and says whether any was not late before.
func (d *Dispatcher) SetStalled(prover *fleet.Prover, attempts []uint64) (news bool) {
	for _, job := range prover.Jobs() {
		if !job.Late && slices.Contains(attempts, job.ID) {
			job.SetStalled()
			d.out.Emit(command.Incident{Prover: prover.Name, What: command.Straggled, Detail: d.work.Attempts[job.ID].Task.String() + " has stopped making progress"})
			news = true
		}
	}
	return news
}

// straggles reports whether an attempt is slower than its prover should be, or its prover than its batch can afford.
func (d *Dispatcher) straggles(a *workload.Attempt) bool {
	t, left := a.Task, d.work.LateAfter(a)-a.Job.Service(d.clock.Now)
	speed := d.meter.Speed(a.Prover.Name)
	// A copy is left to finish, or copies would go on displacing each other.
	isCopied := t.Copies > 0
	// Beside one very fast prover all the others are slow, and most of a backlog's tasks would be copied.
	canAfford := t.Batch.Service == service.Bulk && d.hasTime(t.Batch)
	isFast := speed*capacity.SlowBias >= t.Batch.Version.Fastest
	if left <= 0 || isCopied || canAfford || isFast {
		return left <= 0
	}
	fastest := 0.0
	for _, other := range d.work.Eligible(t) {
		if other.Responsive(d.clock.Now) && t.Suits(d.clock.Now, other) {
			fastest = max(fastest, d.meter.Speed(other.Name))
		}
	}
	// This is the test by which it was given the task. A stricter one would take many back at once.
	left = capacity.LateFactor*d.work.Expected(a) - a.Job.Service(d.clock.Now)
	return wouldDelayBatch(t, d.work.Expected(a)*speed, speed, fastest, float64(len(a.Prover.Jobs()))*left)
}

// wouldDelayBatch reports whether a slow prover, taking so many seconds over the task, would delay the task's batch. Less
// urgent batches can afford more, so slow provers end up working on those.
func wouldDelayBatch(t *workload.Task, work, speed, fastest, seconds float64) bool {
	meanwhile := t.Batch.Before
	if t.Kind.IsLeaf() {
		meanwhile += t.Batch.Work / t.Batch.Version.Fast
	}
	return speed*capacity.SlowBias < fastest && seconds > meanwhile+capacity.SlowBias*capacity.LateFactor*work/fastest
}

// freeSlots cancels one attempt of each prover that is too full of late attempts to be given a copy of any task.
// Otherwise they would end only when the prover chose to answer. It cancels the newest, since if the prover is
// merely slow the others are nearer to being done. A check of a forward pass is cancelled sooner, as no other
// prover may be able to take its copy.
func (d *Dispatcher) freeSlots() {
	for _, prover := range d.fleet.Live() {
		if d.limitStuck(prover); !prover.FullOfLateJobs() {
			continue
		}
		attempts := d.work.Ordered(prover)
		i := slices.IndexFunc(attempts, func(a *workload.Attempt) bool { return a.Task.Answer() != nil })
		if i < 0 && prover.HasSlot(1) {
			continue
		}
		if i < 0 {
			i = len(attempts) - 1
		}
		d.takeBack(attempts[i])
	}
}

// spareCopies is how many more second copies may start. If everything is late,
// copying everything would only make it later.
func (d *Dispatcher) spareCopies() int {
	copies := 0
	for _, a := range d.work.Attempts {
		if t := a.Task; len(t.Attempts) > 1 && t.Attempts[0] == a && !t.Stalled() && !a.Prover.Suspected() {
			copies++
		}
	}
	return 2 + len(d.work.Attempts)/8 - copies
}

// makeWayForCopy makes way for one more attempt at a task, if it has any.
func (d *Dispatcher) makeWayForCopy(t *workload.Task) {
	if len(t.Attempts) == 0 {
		return
	}
	t.CountCopy()
	if len(t.Attempts) >= maxCopies {
		// The oldest is left to finish, in case the task is only slow.
		next := t.Attempts[1]
		if len(next.Tasks) == 1 {
			d.judge.Overtake(next)
		}
		d.work.Withdraw(t, next)
	}
}

// spread gives each task that holds an old batch up to every idle prover that has not had it, or is back from an outage, and in time to all. The wait for
// a copy doubles each time, so provers in league could otherwise pass a task among themselves until it failed.
func (d *Dispatcher) spread(b *workload.Batch) {
	now := d.clock.Now
	if b.Trial() || now.Sub(b.Oldest).Seconds() < d.clock.Mark(spreadMark) {
		return
	}
	for _, t := range slices.Concat(b.Runs, b.Nodes) {
		if t.Copies < spreadAfter || len(t.Attempts) == 0 || t.Answer() != nil {
			continue
		}
		for _, prover := range d.work.Eligible(t) {
			if len(prover.Jobs()) > 0 || !prover.Responsive(now) || t.Memory > prover.Memory || !prover.HasMemory(t.Memory) {
				continue
			}
			if t.TakeDropped(prover) || t.Assignments[prover] == 0 && t.Suits(now, prover) || t.KeptFrom(now, prover).Seconds() > d.clock.Mark(workload.RetryMark) {
				d.work.Assign(d.work.Alone(t), prover)
			}
		}
	}
}
