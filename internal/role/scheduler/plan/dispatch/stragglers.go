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
	for _, prover := range d.fleet.Live() {
		d.limitStuck(prover)
		d.freeSlot(prover, service.InLine)
		d.freeSlot(prover, service.Ordinary)
	}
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
	isFast := speed*capacity.SlowBias >= t.Batch.Version.FastSpeed
	if left <= 0 || isCopied || isFast {
		return left <= 0
	}
	fastest := 0.0
	for _, other := range d.work.Eligible(t) {
		if other.Responsive(d.clock.Now) && t.Suits(d.clock.Now, other) {
			fastest = max(fastest, d.meter.Speed(other.Name))
		}
	}
	// A prover's first timings are rough, so the test is more lenient than the one by which the prover was given the task.
	left = capacity.LateFactor*d.work.Expected(a) - a.Job.Service(d.clock.Now)
	return d.wouldDelayBatch(t, d.work.Expected(a)*speed, speed, fastest, float64(len(a.Prover.Jobs()))*left-d.clock.Target.Seconds())
}

// spareMark is the most, as a fraction of the deadline, that a batch which has time waits for a slow prover.
const spareMark = 0.25

// wouldDelayBatch reports whether a slow prover, taking so many seconds over the task, would delay the task's batch. Less
// urgent batches can afford more, so slow provers end up working on those, and go on being timed.
func (d *Dispatcher) wouldDelayBatch(t *workload.Task, work, speed, fastest, seconds float64) bool {
	meanwhile := t.Batch.Before
	if t.Kind.IsLeaf() {
		meanwhile += t.Batch.Work / t.Batch.Version.Fast
	}
	if d.hasTime(t.Batch) {
		meanwhile += min(t.Batch.Due.Sub(d.clock.Now).Seconds()/4, d.clock.Mark(spareMark))
	}
	isSlow := speed*capacity.SlowBias < min(fastest, t.Batch.Version.FastSpeed)
	return isSlow && seconds > meanwhile+capacity.SlowBias*capacity.LateFactor*work/fastest
}

// freeSlot cancels one of a lane's attempts if a prover is too full of late attempts to be given a copy of any task.
// Otherwise they would end only when the prover chose to answer. It cancels the newest, since if the prover is
// merely slow the others are nearer to being done. A check of a forward pass is cancelled sooner, as no other
// prover may be able to take its copy.
func (d *Dispatcher) freeSlot(prover *fleet.Prover, lane service.Lane) {
	if !prover.FullOfLateJobs(lane) {
		return
	}
	attempts := slices.DeleteFunc(d.work.Ordered(prover), func(a *workload.Attempt) bool { return a.Job.Lane != lane })
	if i := slices.IndexFunc(attempts, func(a *workload.Attempt) bool { return a.Task.Answer() != nil }); i >= 0 {
		d.takeBack(attempts[i])
	} else if !prover.HasSlot(lane, 1) {
		d.takeBack(attempts[len(attempts)-1])
	}
}

// spareCopies is how many more second copies may start in the round's lane. If everything is late,
// copying everything would only make it later.
func (r *round) spareCopies() int {
	attempts, copies := 0, 0
	for _, a := range r.work.Attempts {
		if a.Job.Lane != r.lane {
			continue
		}
		attempts++
		if t := a.Task; len(t.Attempts) > 1 && t.Attempts[0] == a && !t.Stalled() && !a.Prover.Suspected() {
			copies++
		}
	}
	return 2 + attempts/8 - copies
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
			if len(prover.JobsIn(b.Lane)) > 0 || !prover.Responsive(now) || t.Memory > prover.Memory || !prover.HasMemory(b.Lane, t.Memory) {
				continue
			}
			if t.TakeDropped(prover) || t.Assignments[prover] == 0 && t.Suits(now, prover) || t.KeptFrom(now, prover).Seconds() > d.clock.Mark(workload.RetryMark) {
				d.work.Assign(d.work.Alone(t), prover)
			}
		}
	}
}
