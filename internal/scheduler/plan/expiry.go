package plan

import (
	"maps"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/scheduler/plan/clock"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan/command"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan/fleet"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan/queue"
)

// A failure spends a request's ID for good, so an outage must not bring one about. Only the time in which a request
// could have been proved and stored counts towards clock.FailMark.

// maxTick is the most that one tick counts for. A longer gap means that the scheduler itself was paused.
const maxTick = time.Second

// SetQuorum says whether the stores could record a result now. At first they are taken to.
func (p *Planner) SetQuorum(quorum bool) { p.noQuorum = !quorum }

// Times returns what has been counted for the open requests, for a later planner to go on from.
func (p *Planner) Times() map[queue.Key]queue.Time { return p.requests.Times() }

func (p *Planner) countTime() {
	passed := min(p.clock.Since(p.counted), maxTick)
	p.counted = p.clock.Now
	if p.noQuorum {
		return
	}
	for _, v := range p.catalog.Versions {
		able := func(prover *fleet.Prover) bool {
			ban, _ := prover.Suspension(p.clock.Now)
			useless := ban > 0 || len(p.away) > 0 && (prover.Doubtful() || slices.ContainsFunc(prover.Jobs(), func(j *fleet.Job) bool { return j.Late }))
			return !useless && prover.Responsive(p.clock.Now) && prover.Memory >= v.Shape.LeastMemory()
		}
		v.Queue.Count(passed, v.Queue.Open() > 0 && v.Menu != nil && slices.ContainsFunc(v.Eligible, able))
	}
}

func (p *Planner) expire() {
	now, deadline := p.clock.Now, p.clock.Deadline
	maps.DeleteFunc(p.away, func(prover *fleet.Prover, went time.Time) bool {
		return prover.Alive() || now.Sub(went) > clock.LastMark*deadline
	})
	var served []queue.Key
	// Provers that are working through late batches, as after the loss of a larger one, will come to these requests.
	if now.Sub(p.work.LateProgress) > deadline {
		served = p.requests.Expire(now.Add(-clock.FailMark*deadline), func(had queue.Time) bool { return had.Served >= clock.FailMark*deadline })
	}
	unserved := p.requests.Expire(now.Add(-clock.LastMark*deadline), func(had queue.Time) bool { return had.Quorum >= deadline })
	for _, c := range []command.Expire{{Keys: served}, {Keys: unserved, Unserved: true}} {
		if len(c.Keys) > 0 {
			p.out.Emit(c)
			p.work.DropUnneeded()
		}
	}
}
