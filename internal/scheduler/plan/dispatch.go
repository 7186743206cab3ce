package plan

import (
	"math"
	"slices"
)

const (
	// homeBias is how much worse than the best a task's home may look and still get it.
	homeBias = 1.5
	// laggardBias puts an idle laggard behind any other prover that has a slot.
	laggardBias = 8
	// turnBits is the power of two by which each turn at a task sets a prover back.
	turnBits = 4
)

// A round is one pass over the tasks that could start, the most urgent first.
type round struct {
	*Machine
	crew   []*prover // of the batch in hand
	free   []*prover // those of them that had a slot when last looked at
	copies int       // how many more may start
	// full says that none of the crew has a slot, but for the tasks that get an extra one.
	full bool
	// draining are the hosts that are being left to make room for a large task,
	// which smaller ones would otherwise overtake for ever.
	draining map[*host]bool
}

// dispatch starts every task that is ready and has somewhere to run.
func (m *Machine) dispatch() {
	r := round{Machine: m, copies: m.spareCopies(), draining: map[*host]bool{}}
	var last *version
	for _, b := range m.batches {
		ready := m.ready(b)
		if len(ready) == 0 || b.recovered && !m.Warm() {
			continue
		}
		if b.version != last {
			last, r.crew = b.version, m.crew(b.version)
			r.free, r.full = slices.Clone(r.crew), false
		}
		if !r.full {
			r.free = slices.DeleteFunc(r.free, func(p *prover) bool { return !p.hasSlot(1) })
			r.noteFull()
		}
		var rest []*task
		for _, t := range ready {
			switch {
			case t.keeper != nil && slices.Contains(r.crew, t.keeper):
				m.assign(t, t.keeper)
			case t.kind == Slice && len(t.attempts) == 0:
				rest = append(rest, t)
			default:
				r.place(t, false)
			}
		}
		r.placeSlices(rest)
	}
}

// ready lists a batch's tasks that want another attempt.
func (m *Machine) ready(b *batch) (tasks []*task) {
	due := func(t *task) bool { return t.stalled() && !m.now.Before(t.retry) }
	for _, t := range b.runs {
		if (t.answer == nil || m.wantsCheck(t)) && due(t) {
			tasks = append(tasks, t)
		}
	}
	if b.pass == nil {
		return tasks
	}
	for _, i := range b.version.layout.order {
		if t := b.nodes[i]; t.answer == nil && due(t) && b.childrenMeet(t) {
			tasks = append(tasks, t)
		}
	}
	return tasks
}

// place starts a task on the prover that should finish it first, or at a home
// if that is nearly as good, and reports whether it did.
func (r *round) place(t *task, onlyHome bool) bool {
	isCopy := len(t.attempts) > 0
	if len(r.free) == 0 || isCopy && r.copies <= 0 {
		return false
	}
	// The end of a batch must not wait for the slices of the next to make way.
	extra := 0
	if isCopy || t.kind == Join || t.kind == Root {
		extra = 1
	} else if r.full {
		return false
	}
	homes := r.homes(t)
	if onlyHome && !slices.ContainsFunc(homes, func(p *prover) bool { return p.host != nil && p.hasSlot(extra) }) {
		return false
	}
	choosy := slices.ContainsFunc(r.crew, func(p *prover) bool { return r.suits(t, p) })
	var best, cramped *prover
	var bestWait float64
	for _, p := range r.free {
		wait := float64(len(p.attempts)+1) * p.slowness
		if !choosy {
			// If nobody suits, all take turns. Otherwise the same liar could always look best.
			wait = math.Ldexp(wait, turnBits*t.turns[p])
		}
		if slices.Contains(homes, p) {
			wait /= homeBias
		}
		if p == t.batch.version.laggards[t.kind] {
			wait *= laggardBias
		}
		switch {
		case best != nil && wait >= bestWait:
		case t.cost.Memory > p.Memory || !p.hasSlot(extra) || r.draining[p.host]:
		case !r.suits(t, p) && (choosy || t.answer != nil):
		case !p.hasMemory(t.cost.Memory):
			if cramped == nil {
				cramped = p
			}
		default:
			best, bestWait = p, wait
		}
	}
	if best == nil && cramped != nil && !onlyHome {
		r.draining[cramped.host] = true
	}
	if best == nil || onlyHome && !slices.Contains(homes, best) {
		return false
	}
	if isCopy {
		r.copies--
		r.noteCopy(t)
	}
	r.assign(t, best)
	r.noteFull()
	return true
}

func (r *round) noteFull() {
	r.full = !slices.ContainsFunc(r.free, func(p *prover) bool { return p.hasSlot(0) })
}

// suits reports whether there is no reason to prefer that another prover do a task.
func (m *Machine) suits(t *task, p *prover) bool {
	return t.cost.Memory <= p.Memory && p != t.author && !slices.Contains(t.shunned, p) && t.batch.doubted[p] < 2 &&
		!(t.kind == Run && m.now.Before(p.stingyUntil)) &&
		!slices.ContainsFunc(t.attempts, func(a *Attempt) bool { return a.prover == p })
}
