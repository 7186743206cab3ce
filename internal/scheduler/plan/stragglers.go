package plan

import (
	"math"
	"slices"
)

const (
	// An attempt is late once it has taken lateFactor times as long as its like have
	// lately, and lateSlack seconds more.
	lateFactor = 2
	lateSlack  = 0.25
	// maxCopies bounds the attempts at one task that are under way at once.
	maxCopies = 3
)

// markStragglers goes by time alone, since a stalled prover may go on sending
// heartbeats. An attempt must be late both by the clock and by its service: the
// first alone would condemn all that share a newly crowded machine, and the second
// all that have one to themselves and can't use every core.
func (m *Machine) markStragglers() {
	for _, b := range m.batches {
		for _, t := range b.tasks {
			if len(t.attempts) == 0 {
				continue
			}
			// The allowance doubles with each copy after the first, in case it is the
			// expectation that is at fault.
			grown := math.Exp2(float64(max(0, t.copies-1)))
			allowed, pace := grown*lateFactor*t.cost.CoreSeconds, t.pace()
			for _, a := range t.attempts {
				if a.late || !a.delivered.IsZero() || m.age(a.started) < allowed*pace.wall+grown*lateSlack {
					continue
				}
				if a.prover.host.serve(m.now); a.service >= allowed*pace.service {
					a.late = true
					m.emit(Incident{a.prover.name, Straggled, t.String()})
				}
			}
		}
	}
}

// unclog takes one attempt from each prover whose attempts are all late, and so many that
// it could be given no copy. Otherwise they would end only when it chose to answer. The
// newest goes, since if the prover is merely slow the others are nearer to being done.
// A check of a forward pass goes sooner, as there may be nobody to give its copy to.
func (m *Machine) unclog() {
	for _, p := range m.live {
		if len(p.attempts) < 2*p.slots || loadOf(p).tasks > 0 {
			continue
		}
		a := p.attempts[len(p.attempts)-1]
		if check := slices.IndexFunc(p.attempts, func(a *Attempt) bool { return a.task.answer != nil }); check >= 0 {
			a = p.attempts[check]
		} else if len(p.attempts) == 2*p.slots {
			continue
		}
		a.task.shun(p)
		if m.cancel(a); len(a.task.attempts) == 0 {
			a.task.copies++ // the next is one in all but name
		}
	}
}

// stalled reports whether every attempt at a task is late.
func (t *task) stalled() bool {
	return !slices.ContainsFunc(t.attempts, func(a *Attempt) bool { return !a.late || !a.delivered.IsZero() })
}

// spareCopies is how many more second copies may start. If everything is late,
// copying everything would only make it later.
func (m *Machine) spareCopies() int {
	copies := 0
	for _, b := range m.batches {
		for _, t := range b.tasks {
			if len(t.attempts) > 1 && !t.stalled() {
				copies++
			}
		}
	}
	return 2 + len(m.attempts)/8 - copies
}

// noteCopy makes way for one more attempt at a stalled task.
func (m *Machine) noteCopy(t *task) {
	if t.copies++; len(t.attempts) >= maxCopies {
		oldest := t.attempts[0]
		m.miss(oldest.prover)
		m.cancel(oldest)
	}
}
