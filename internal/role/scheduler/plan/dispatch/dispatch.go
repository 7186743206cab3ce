// Package dispatch decides which prover does which task, and when a late task gets a copy.
//
// It promises that batches get provers in the order of their places, and that no prover is given a new task
// for which it lacks the memory. It may import judge, workload and the packages below those.
package dispatch

import (
	"cmp"
	"math"
	"slices"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/capacity"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/catalog"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/clock"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/command"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/fleet"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/judge"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/shape"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/timetable"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/workload"
)

const (
	// localityBias is how much worse than the best a task's preferred prover may look and still get it.
	localityBias = 1.5
	// backoffBits is the power of two by which each earlier attempt at a task sets a prover back.
	backoffBits = 4
	// turnBias is how much sooner than any other fast one the last stack's prover must finish the next, to get that too. One that did
	// all of them could make their expected time grow without end, by always answering just before it is late.
	turnBias = 3
)

// A Dispatcher starts a workload's tasks.
type Dispatcher struct {
	// BackedUp says that an ordinary task is waiting for a prover.
	BackedUp bool

	clock     *clock.Clock
	out       *command.Outbox
	fleet     *fleet.Fleet
	meter     *capacity.Meter
	catalog   *catalog.Catalog
	work      *workload.Workload
	judge     *judge.Judge
	timetable *timetable.Timetable

	// congested says that the backlog is more than comes and goes.
	congested  bool
	maxPatient int // see SetLiveLoad
	// lastStack is who was last given an ordinary stack.
	lastStack    *fleet.Prover
	kept         []keptStack
	convoyQueues map[*catalog.Version]bool // see SetConvoyQueues
}

// New returns the dispatcher of a workload.
func New(clock *clock.Clock, out *command.Outbox, fleet *fleet.Fleet, meter *capacity.Meter, versions *catalog.Catalog, work *workload.Workload, judge *judge.Judge) *Dispatcher {
	return &Dispatcher{
		clock: clock, out: out, fleet: fleet, meter: meter, catalog: versions, work: work, judge: judge,
		timetable: timetable.New(meter.StackSizes()),
	}
}

// SetBacklog takes the seconds that the open requests' work would take.
func (d *Dispatcher) SetBacklog(seconds float64) {
	d.congested = seconds > min(d.clock.Target.Seconds(), d.clock.Mark(clock.GrowthMark))/2
}

// A round is one pass over one lane's tasks that could start, the most urgent first.
type round struct {
	*Dispatcher
	lane service.Lane
	// batches are the lane's that are under way.
	batches []*workload.Batch
	// backedUp says that one of their tasks is waiting for a prover.
	backedUp bool
	// listed are the provers of the task in hand, eligible the responsive ones, and free those of them that had a slot
	// when last looked at. full says that none has one, but for the tasks that get an extra slot.
	listed   []*fleet.Prover
	eligible []candidate
	free     []candidate
	full     bool
	// least is the urgency of the least urgent of them.
	least   urgency
	patient int // how many more tasks that have time may start
	// draining are the hosts that are being left to make room for a large task,
	// which smaller ordinary tasks would otherwise overtake for ever. In-line tasks have memory of their own.
	draining map[string]bool
	// owing are the keepers for which some slice has been left waiting.
	owing map[*fleet.Prover]bool
}

type candidate struct {
	*fleet.Prover
	speed float64
}

// Dispatch starts every task that is ready and has somewhere to run.
func (d *Dispatcher) Dispatch() {
	inLine, ordinary := d.newRound(service.InLine), d.newRound(service.Ordinary)
	inLine.dispatch()
	ordinary.draining, ordinary.patient = inLine.draining, d.sparePatient()
	ordinary.dispatch()
	d.BackedUp = ordinary.backedUp
}

// DispatchInLine does the same for the in-line lane alone. It looks at no ordinary task, so a backlog does not slow it.
func (d *Dispatcher) DispatchInLine() { d.newRound(service.InLine).dispatch() }

func (d *Dispatcher) newRound(lane service.Lane) *round {
	r := &round{Dispatcher: d, lane: lane, least: live, draining: map[string]bool{}, owing: map[*fleet.Prover]bool{}}
	for _, b := range d.work.UnderWay() {
		if b.Lane == lane {
			r.batches, r.least = append(r.batches, b), min(r.least, d.urgency(b))
		}
	}
	return r
}

func (r *round) dispatch() {
	stacks := r.leaving()
	for _, b := range r.batches {
		r.spread(b)
		if s, ok := stacks[b]; ok {
			r.startStack(s)
		}
		ready := r.ready(b)
		if len(ready) == 0 || !r.mayStart(b) {
			continue
		}
		r.listCandidates(ready[0])
		var fresh []*workload.Task
		for _, t := range ready {
			switch i := slices.IndexFunc(t.ResumeOn, r.isEligible); {
			case i >= 0:
				r.work.Assign(r.work.Alone(t), t.ResumeOn[i])
			case b.Whole && r.keeper(t) != nil:
				r.startKept(t)
			case t.Kind == shape.Slice && len(t.Attempts) == 0 && r.lane == service.Ordinary:
				fresh = append(fresh, t)
			default:
				r.start(r.work.Alone(t), false)
			}
		}
		r.startSlices(fresh)
		for _, t := range ready {
			r.noteWaiting(t)
		}
	}
}

func (d *Dispatcher) mayStart(b *workload.Batch) bool {
	return (!b.Recovered || d.clock.Warm()) && !d.work.Defers(b)
}

// noteWaiting sets backedUp if a task that is ready has found no prover.
func (r *round) noteWaiting(t *workload.Task) {
	r.backedUp = r.backedUp || len(t.Attempts) == 0 && !t.Repeat() && t.Answer() == nil && len(r.eligible) > 0 &&
		(r.patient > 0 || !r.hasTime(t.Batch)) && r.keeper(t) == nil
}

// ready lists a batch's tasks that want another attempt, but for its last join.
func (d *Dispatcher) ready(b *workload.Batch) (tasks []*workload.Task) {
	d.judge.ReviewPipeline(b)
	if leg := b.NextLeg(); leg != nil && leg.Assigned() {
		return nil
	} else if leg != nil {
		return []*workload.Task{leg}
	}
	for _, t := range b.Runs {
		if (t.Answer() == nil || d.judge.WantsCheck(t)) && t.Due(d.clock.Now) {
			tasks = append(tasks, t)
		}
	}
	for _, i := range b.Class.Cut.Order[1:] {
		if t := b.Nodes[i]; b.Ledger.Provable(i) && t.Due(d.clock.Now) {
			tasks = append(tasks, t)
		}
	}
	return tasks
}

func (r *round) listCandidates(t *workload.Task) {
	provers := r.work.Eligible(t)
	if slices.Equal(provers, r.listed) {
		return
	}
	r.listed, r.eligible, r.free = provers, r.eligible[:0], r.free[:0]
	for _, prover := range provers {
		if !prover.Responsive(r.clock.Now) {
			continue
		}
		c := candidate{prover, r.meter.Measured(prover.Name)}
		r.eligible = append(r.eligible, c)
		if prover.HasSlot(r.lane, 1) {
			r.free = append(r.free, c)
		}
	}
	r.updateFull()
}

func (r *round) isEligible(prover *fleet.Prover) bool {
	return slices.ContainsFunc(r.eligible, func(c candidate) bool { return c.Prover == prover })
}

func (r *round) updateFull() {
	r.full = !slices.ContainsFunc(r.free, func(c candidate) bool { return c.HasSlot(r.lane, 0) })
}

// start assigns a task to the prover that should finish it first, or to a preferred one
// if that is nearly as good, and reports whether it did.
func (r *round) start(t workload.Assignment, onlyPreferred bool) bool {
	isCopy := len(t.Attempts) > 0
	// A copy, or the end of a batch, must not wait for the slices of the next to make way. But a stream of them
	// must not keep an older batch's tasks from ever finding a slot.
	extra := 0
	if !r.backedUp && (isCopy || t.Kind == shape.Join || t.Kind == shape.Stack) {
		extra = 1
	}
	// Younger batches fill the provers while a pipeline goes round, so its legs and their slices would always find them full.
	if _, isLeg := t.Leg(); isLeg || !t.Batch.Whole && r.keeper(t.Task) != nil {
		extra = 1
	}
	if r.hasTime(t.Batch) && r.patient <= 0 {
		return false
	}
	if len(r.free) == 0 || isCopy && r.spareCopies() <= 0 || extra == 0 && r.full && !r.outranksSome(t.Batch) {
		return false
	}
	preferred := r.preferred(t.Task)
	hasRoom := func(p *fleet.Prover) bool {
		return p.Alive() && p.HasSlot(r.lane, extra) && p.HasMemory(r.lane, t.Memory)
	}
	if onlyPreferred && !slices.ContainsFunc(preferred, hasRoom) {
		return false
	}
	best, shortOfMemory := r.choose(t, extra, preferred)
	if best == nil && shortOfMemory != nil && !onlyPreferred {
		r.draining[shortOfMemory.Host] = true
	}
	if best == nil || onlyPreferred && !slices.Contains(preferred, best) {
		return false
	}
	if r.hasTime(t.Batch) {
		r.patient--
	}
	for _, t := range t.Tasks {
		r.makeWayForCopy(t)
	}
	if yields, _ := r.roomForRepeat(t.Task, best); t.Repeat() && yields != nil {
		r.takeBack(yields)
	}
	if r.work.Assign(t, best); t.Kind == shape.Stack && r.lane == service.Ordinary {
		r.lastStack = best
	}
	r.updateFull()
	return true
}

// suitable returns the test of who should do a task. One replica can take many names, and sit on the task under
// each. So only its first attempt is risked on a newcomer, and only two on replicas, unless no other prover suits.
func (r *round) suitable(t *workload.Task) func(candidate) bool {
	suits := func(c candidate) bool { return t.Suits(r.clock.Now, c.Prover) }
	if keeper := r.keeper(t); keeper != nil {
		return func(c candidate) bool { return c.Prover == keeper }
	}
	if !t.Assigned() {
		return suits
	}
	byReplicas := 0
	for prover, n := range t.Assignments {
		if prover.Replica {
			byReplicas += n
		}
	}
	if certified := func(c candidate) bool { return !c.Replica && suits(c) }; byReplicas >= 2 && slices.ContainsFunc(r.eligible, certified) {
		return certified
	}
	if known := func(c candidate) bool { return c.Known && suits(c) }; slices.ContainsFunc(r.eligible, known) {
		return known
	}
	return suits
}

// fastest is the highest speed of the eligible provers that pass a test, or 0.
func (r *round) fastest(passes func(candidate) bool) (speed float64) {
	for _, c := range r.eligible {
		if c.speed > speed && passes(c) {
			speed = c.speed
		}
	}
	return speed
}

// choose returns the best prover for a task, if any may take it now, and one that could but for its other tasks' memory.
func (r *round) choose(t workload.Assignment, extra int, preferred []*fleet.Prover) (best, shortOfMemory *fleet.Prover) {
	suits := r.suitable(t.Task)
	fastest := r.fastest(suits)
	// A stalled task's first copy stays with its prover if all that could have it are far slower. It waits for that prover
	// only as long as the stall took to notice, since a prover can claim to have no room for it.
	if len(t.Attempts) == 1 && t.Copies == 0 && t.Attempts[0].Job.Service(r.clock.Now) < 2*r.work.LateAfter(t.Attempts[0]) {
		own := t.Attempts[0].Prover
		rival := cmp.Or(fastest, r.fastest(func(c candidate) bool { return c.Prover != own }))
		if speed := r.meter.Measured(own.Name); rival > 0 && speed > 2*capacity.SlowBias*rival && r.isEligible(own) {
			fastest, suits = speed, func(c candidate) bool { return c.Prover == own }
		}
	}
	// If nobody suits, all take turns. Otherwise the same liar could always look best.
	anySuits := fastest > 0
	var bestWait float64
	for _, c := range r.free {
		if t.Memory > c.Memory || !c.HasSlot(r.lane, max(extra, r.extraSlots(t.Task, c.Prover))) || r.lane == service.Ordinary && r.draining[c.Host] {
			continue
		}
		if !t.Assigned() { // A slow prover that is due for a retry may still be slow, and a copy has no time to find out.
			c.speed = r.meter.Speed(c.Name)
		}
		work := r.work.Work(t, c.Prover)
		wait := r.finish(t.Task, c, work/c.speed) + t.Awaiting(c.Prover)/c.speed
		if !anySuits {
			wait = math.Ldexp(wait, backoffBits*t.Assignments[c.Prover])
		}
		if slices.Contains(preferred, c.Prover) {
			wait /= localityBias
		}
		if t.Kind == shape.Stack && r.lane == service.Ordinary && (c.Prover == r.lastStack || c.speed*capacity.SlowBias < min(fastest, t.Batch.Version.FastSpeed)) {
			wait *= turnBias
		}
		wait = r.byDistance(t.Task, c.Prover, wait)
		switch {
		case best != nil && wait >= bestWait:
		case r.owing[c.Prover] && t.Kind == shape.Run && t.Batch.Whole:
		case t.NextIsRepeat() && !r.hasRoomForRepeat(t.Task, c.Prover):
		case !suits(c) && (anySuits || t.Answer() != nil):
		case extra == 0 && r.wouldDelayOthers(t.Task, c.Prover):
		case r.wouldDelayBatch(t.Task, work, c.speed, fastest, float64(len(c.Jobs())+1)*capacity.LateFactor*work/c.speed):
		case !c.HasMemory(r.lane, t.Memory):
			if shortOfMemory == nil {
				shortOfMemory = c.Prover
			}
		default:
			best, bestWait = c.Prover, wait
		}
	}
	return best, shortOfMemory
}
