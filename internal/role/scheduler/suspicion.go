package scheduler

import (
	"maps"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/pulse"
	"github.com/sliceproof/sliceproof/internal/role/proverapi"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/command"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/fleet"
)

// busyPollTime is the longest that the poll of a prover with tasks is held. A frozen prover can't be noticed while its poll is held.
const busyPollTime = 2 * pulse.Every

// pollers applies the failure detector to provers, which the scheduler can't call. A prover polls again as soon as it is
// answered, so each answer serves as a probe. It belongs to the term's lock.
type pollers map[string]*poller

type poller struct {
	pulse.Pulse
	open      int // polls
	ended     time.Time
	suspected bool
	// ordered is the last attempt that has been in an answer.
	ordered uint64
}

// begin returns the prover's round trip if the prover is far, and otherwise zero. atOnce is the poll's.
func (ps pollers) begin(name string, now time.Time, atOnce bool) (distance time.Duration) {
	if ps[name] == nil {
		ps[name] = &poller{}
	}
	p := ps[name]
	if !atOnce { // the prover has cut its last poll short, so no answer has travelled
		p.Withdraw()
	}
	p.Answer(now)
	p.open, p.suspected = p.open+1, false
	return p.Distance()
}

// ordered notes that some attempts are being sent to a prover, and returns the last that had been before.
func (ps pollers) ordered(name string, attempts []*command.Attempt) (before uint64) {
	p := ps[name]
	before = p.ordered
	for _, a := range attempts {
		p.ordered = max(p.ordered, a.ID)
	}
	return before
}

func (ps pollers) end(name string, now time.Time) {
	p := ps[name]
	if p.open, p.ended = p.open-1, now; p.open == 0 {
		p.Ask(now)
	}
}

// beat returns the provers that have just come under suspicion. It forgets the provers that the planner has given up.
func (ps pollers) beat(now time.Time) (fresh []string) {
	maps.DeleteFunc(ps, func(_ string, p *poller) bool { return p.open == 0 && now.Sub(p.ended) > fleet.Silence })
	names, pulses := make([]string, 0, len(ps)), make([]*pulse.Pulse, 0, len(ps))
	for name, p := range ps {
		p.Beat(now)
		names, pulses = append(names, name), append(pulses, &p.Pulse)
	}
	for i, suspect := range pulse.Suspects(pulses) {
		if p := ps[names[i]]; suspect && !p.suspected {
			p.suspected, fresh = true, append(fresh, names[i])
		}
	}
	return fresh
}

// suspects lists the provers that are under suspicion, for proverapi.Orders.
func (ps pollers) suspects() (names []string) {
	for name, p := range ps {
		if p.suspected && len(names) < proverapi.MaxSuspects {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}
