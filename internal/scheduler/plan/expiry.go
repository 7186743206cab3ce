package plan

import (
	"maps"
	"math"
	"time"

	"github.com/sliceproof/sliceproof/internal/scheduler/plan/catalog"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan/clock"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan/command"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan/queue"
)

// A failure spends a request's ID for good, so an outage must not bring one about. Only the time in which a request
// could have been proved and stored counts towards clock.FailMark. And whatever it had before an outage of the stores,
// it gets a whole deadline after that, short of clock.FarMark.

// maxTick is the most that one tick counts for. A longer gap means that the scheduler itself was paused.
const maxTick = time.Second

// SavesPerDeadline is how often in a deadline the driver should save the late requests' times for the next scheduler.
const SavesPerDeadline = 8

// maxElection is the longest time with no scheduler that is taken for an election, and not for an outage of the stores.
const maxElection = 5 * time.Second

// SetQuorum says whether the stores could record a result now. At first they are taken to.
func (p *Planner) SetQuorum(quorum bool) { p.noQuorum = !quorum }

// Times returns what has been counted for the open requests, for a later planner to go on from.
func (p *Planner) Times() map[queue.Key]queue.Time {
	return p.times(0, math.MaxInt)
}

// LateTimes is Times for at most so many of the oldest requests that have missed their deadline.
func (p *Planner) LateTimes(most int) map[queue.Key]queue.Time {
	return p.times(p.clock.Deadline, most)
}

func (p *Planner) times(minAge time.Duration, most int) map[queue.Key]queue.Time {
	p.countProgress()
	return p.requests.Times(p.clock.Now, p.counted, minAge, most)
}

// Counted is when the times were last counted. That may be long ago, if the scheduler has been paused.
func (p *Planner) Counted() time.Time { return p.counted }

// resume is what a request keeps of the times that an earlier planner counted. Nobody has watched the stores since then.
func (p *Planner) resume(had queue.Time) queue.Time {
	if p.clock.Since(had.Counted) > maxElection+p.clock.Deadline/SavesPerDeadline {
		had.Unbroken = 0
	}
	return had
}

// A Roster names the provers that are there or may come back, and says for how many more deadlines each would be awaited.
type Roster map[string]int

// Roster is for the next scheduler to Await.
func (p *Planner) Roster() Roster {
	roster := Roster{}
	for name, until := range p.away {
		roster[name] = int(math.Ceil(until.Sub(p.clock.Now).Seconds() / p.clock.Deadline.Seconds()))
	}
	for _, prover := range p.fleet.Live() {
		roster[prover.Name] = clock.LastMark
	}
	return roster
}

// Await takes an earlier scheduler's provers to be away until they are heard. It must come before any is.
func (p *Planner) Await(now time.Time, roster Roster) {
	for name, deadlines := range roster {
		p.away[name] = now.Add(time.Duration(min(deadlines, clock.LastMark)) * p.clock.Deadline)
	}
}

func (p *Planner) countTime() {
	passed := p.clock.Since(p.counted)
	p.counted = p.clock.Now
	for _, v := range p.catalog.Versions {
		if !p.noQuorum {
			v.Queue.Count(min(passed, maxTick), v.Queue.Open() > 0 && v.Menu != nil && p.allCanTake(v))
		}
		if p.noQuorum || passed > maxTick {
			v.Queue.Break()
		}
	}
}

// countProgress must come before the served times are read. It may visit every request, and so is not done at each tick.
func (p *Planner) countProgress() {
	if from, advanced := p.work.TakeProgress(); advanced {
		p.requests.ResetServed(from)
	}
}

// allCanTake reports whether every prover that might be honest could be given a version's tasks, and there is one.
// Those that are there may all be stalling or cheating, in ways that can't be told from a request that can't be
// proved. So their time says nothing of the request while another is away, is loading, or has a long rest ahead.
func (p *Planner) allCanTake(v *catalog.Version) (all bool) {
	least := v.Shape.LeastMemory()
	for _, prover := range p.fleet.Live() {
		ban, rest := prover.Suspension(p.clock.Now)
		if ban > 0 || prover.Memory < least {
			continue
		}
		// If all are suspended, all are used.
		if !prover.Responsive(p.clock.Now) || !v.LoadableBy(prover) || !prover.Has(v.Model) || rest > p.clock.Deadline && !v.Suspended {
			return false
		}
		all = true
	}
	return all && len(p.away) == 0
}

func (p *Planner) expire() {
	now, deadline := p.clock.Now, p.clock.Deadline
	maps.DeleteFunc(p.away, func(_ string, until time.Time) bool { return !now.Before(until) })
	p.countProgress()
	if p.noQuorum {
		return
	}
	served := p.requests.Expire(now.Add(-clock.FailMark*deadline), func(had queue.Time) bool {
		return had.Unbroken >= deadline && had.Served >= clock.FailMark*deadline
	})
	unserved := p.requests.Expire(now.Add(-clock.LastMark*deadline), func(had queue.Time) bool {
		return had.Unbroken >= deadline || had.Quorum >= clock.FarMark*deadline
	})
	for _, c := range []command.Expire{{Keys: served}, {Keys: unserved, Unserved: true}} {
		if len(c.Keys) > 0 {
			p.out.Emit(c)
			p.work.DropUnneeded()
		}
	}
}
