package plan

import (
	"math"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/scheduler/plan/capacity"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan/fleet"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan/shape"
)

const (
	// homeBias is how much worse than the best a task's home may look and still get it.
	homeBias = 1.5
	// turnBits is the power of two by which each turn at a task sets a prover back.
	turnBits = 4
	// A task is long if it should take longMark of the deadline.
	longMark = 0.04
)

// A dispatcher decides which prover does which task, and when a late one gets a copy.
type dispatcher struct {
	*frame
	fleet *fleet.Fleet
	meter *capacity.Meter
	work  *workload
	judge *judge

	// backedUp says that a task is waiting for a prover, and piling that the backlog is more than comes and goes.
	backedUp, piling bool
}

// noteBacklog takes the seconds that the open requests' work would take.
func (d *dispatcher) noteBacklog(seconds float64) {
	d.piling = seconds > min(d.config.Target.Seconds(), d.mark(growthMark))/2
}

// A round is one pass over the tasks that could start, the most urgent first.
type round struct {
	*dispatcher
	// eligible are the responsive provers of the batch in hand, and free those of them that had a slot
	// when last looked at. full says that none has one, but for the tasks that get an extra slot.
	eligible []candidate
	free     []candidate
	full     bool
	copies   int // how many more may start
	// draining are the hosts that are being left to make room for a large task,
	// which smaller ones would otherwise overtake for ever.
	draining map[string]bool
}

type candidate struct {
	*fleet.Prover
	speed float64
}

// dispatch starts every task that is ready and has somewhere to run.
func (d *dispatcher) dispatch() {
	r := round{dispatcher: d, copies: d.spareCopies(), draining: map[string]bool{}}
	d.backedUp = false
	var last *version
	for _, b := range d.work.underWay() {
		ready := d.ready(b)
		if len(ready) == 0 || b.recovered && !d.Warm() {
			continue
		}
		if b.version != last {
			last = b.version
			r.turnTo(b.version)
		}
		var fresh []*task
		for _, t := range ready {
			switch keeper := slices.IndexFunc(t.keepers, r.isEligible); {
			case keeper >= 0:
				d.work.assign(t, t.keepers[keeper])
			case t.Kind == shape.Slice && len(t.attempts) == 0:
				fresh = append(fresh, t)
			default:
				r.place(t, false)
			}
		}
		r.placeSlices(fresh)
		for _, t := range ready {
			d.backedUp = d.backedUp || len(t.attempts) == 0 && t.answer() == nil && len(r.eligible) > 0
		}
	}
}

// ready lists a batch's tasks that want another attempt.
func (d *dispatcher) ready(b *batch) (tasks []*task) {
	due := func(t *task) bool { return t.stalled() && !d.now.Before(t.retry) }
	for _, t := range b.runs {
		if (t.answer() == nil || d.judge.wantsCheck(t)) && due(t) {
			tasks = append(tasks, t)
		}
	}
	for _, i := range b.class.Cut.Order {
		if t := b.nodes[i]; b.ledger.Provable(i) && due(t) {
			tasks = append(tasks, t)
		}
	}
	return tasks
}

func (r *round) turnTo(v *version) {
	r.eligible, r.free = r.eligible[:0], r.free[:0]
	for _, prover := range v.eligible {
		if !prover.Responsive(r.now) {
			continue
		}
		c := candidate{prover, r.meter.Speed(prover.Name)}
		r.eligible = append(r.eligible, c)
		if prover.HasSlot(1) {
			r.free = append(r.free, c)
		}
	}
	r.noteFull()
}

func (r *round) isEligible(prover *fleet.Prover) bool {
	return slices.ContainsFunc(r.eligible, func(c candidate) bool { return c.Prover == prover })
}

func (r *round) noteFull() {
	r.full = !slices.ContainsFunc(r.free, func(c candidate) bool { return c.HasSlot(0) })
}

// place starts a task on the prover that should finish it first, or at a home
// if that is nearly as good, and reports whether it did.
func (r *round) place(t *task, onlyHome bool) bool {
	isCopy := len(t.attempts) > 0
	// A copy, or the end of a batch, must not wait for the slices of the next to make way. But a stream of them
	// must not keep an older batch's tasks from ever finding a slot.
	extra := 0
	if !r.backedUp && (isCopy || t.Kind == shape.Join || t.Kind == shape.Root) {
		extra = 1
	}
	if len(r.free) == 0 || isCopy && r.copies <= 0 || extra == 0 && r.full {
		return false
	}
	homes := r.homes(t)
	if onlyHome && !slices.ContainsFunc(homes, func(p *fleet.Prover) bool { return p.Alive() && p.HasSlot(extra) }) {
		return false
	}
	best, cramped := r.choose(t, extra, homes)
	if best == nil && cramped != nil && !onlyHome {
		r.draining[cramped.Host] = true
	}
	if best == nil || onlyHome && !slices.Contains(homes, best) {
		return false
	}
	if isCopy {
		r.copies--
		r.noteCopy(t)
	}
	r.work.assign(t, best)
	r.noteFull()
	return true
}

// choose returns the best prover for a task, if any may take it now, and one that could but for its other tasks' memory.
func (r *round) choose(t *task, extra int, homes []*fleet.Prover) (best, cramped *fleet.Prover) {
	// A replica can take any number of names, and sit on a task under each. So only a task's first attempt is
	// risked on a newcomer, unless no other prover suits.
	wary := t.turns != nil && slices.ContainsFunc(r.eligible, func(c candidate) bool { return c.Known && t.suits(r.now, c.Prover) })
	suits := func(c candidate) bool { return (!wary || c.Known) && t.suits(r.now, c.Prover) }
	fastest := 0.0
	for _, c := range r.eligible {
		if c.speed > fastest && suits(c) {
			fastest = c.speed
		}
	}
	// If nobody suits, all take turns. Otherwise the same liar could always look best.
	choosy, work := fastest > 0, t.work()
	var bestWait float64
	for _, c := range r.free {
		wait := float64(len(c.Jobs())+1) / c.speed
		if !choosy {
			wait = math.Ldexp(wait, turnBits*t.turns[c.Prover])
		}
		if slices.Contains(homes, c.Prover) {
			wait /= homeBias
		}
		switch {
		case best != nil && wait >= bestWait:
		case t.memory > c.Memory || !c.HasSlot(extra) || r.draining[c.Host]:
		case !suits(c) && (choosy || t.answer() != nil):
		case extra == 0 && r.wouldDelayOthers(t, c.Prover):
		case t.heldUp(c.speed, fastest, float64(len(c.Jobs())+1)*capacity.LateFactor*work/c.speed):
		case !c.HasMemory(t.memory):
			if cramped == nil {
				cramped = c.Prover
			}
		default:
			best, bestWait = c.Prover, wait
		}
	}
	return best, cramped
}

// wouldDelayOthers reports whether a task should wait, rather than share a prover that is already working. A
// second task uses the cores that the first leaves idle, but that gain matters only once work is piling up. A long
// task leaves few cores idle, and slowing it would also delay noticing a stall.
func (r *round) wouldDelayOthers(t *task, prover *fleet.Prover) bool {
	others := 0
	for _, job := range prover.Jobs() {
		if a := r.work.attempts[job.ID]; !job.Late && (!r.piling && t.Kind != shape.Run && a.task.batch != t.batch || r.work.expected(a) > r.mark(longMark)) {
			others++
		}
	}
	return others > 0 && 2*others >= prover.AllottedSlots()
}

// suits reports whether there is no reason to prefer that another prover do the task.
func (t *task) suits(now time.Time, prover *fleet.Prover) bool {
	// Joins and retries are on the batch's critical path. Only the first attempts at its leaves run side by side.
	critical := !t.Kind.IsLeaf() || t.turns != nil
	return t.memory <= prover.Memory && t.batch.ledger.Suits(t.Task, prover.Name) &&
		!(t.Kind == shape.Run && prover.Withholds(now)) && !(critical && prover.Doubtful()) &&
		!slices.ContainsFunc(t.attempts, func(a *Attempt) bool { return a.prover == prover })
}
