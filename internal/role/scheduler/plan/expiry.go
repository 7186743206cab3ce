package plan

import (
	"math"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/clock"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/command"
)

// A failure spends a request's ID for good, so only age brings one about, and a request ages only while workers that could
// finish it are trying to. Age is measured in served time: one counter for the whole cluster, which passes from each scheduler
// to the next. A request is stamped with the reading at which it fails.
//
//  1. The counter stands still unless a scheduler could store a result.
//  2. It is also held while any request that has had its first deadline is merely waiting (see Workload.Waits).
//  3. While it is held, the stamps of the requests that are being tried move back, so a batch that can't be proved still fails.
//
// A new scheduler has the counter and the first stamps. So an election never hastens a failure, and undoes only step 3.

// maxTick is the longest gap between ticks that is not a pause of the scheduler.
const maxTick = time.Second

// SetQuorum says whether the stores could record a result now. At first they are taken to.
func (p *Planner) SetQuorum(quorum bool) { p.noQuorum = !quorum }

// Served is the served time, as of the last tick. The driver must save it for the next scheduler's Config.
func (p *Planner) Served() time.Duration { return p.served }

// AnyLate reports whether an open request has missed its deadline.
func (p *Planner) AnyLate() bool { return p.requests.Oldest(p.clock.Now) > p.clock.Deadline }

func (p *Planner) lifespan() time.Duration { return clock.FailMark * p.clock.Deadline }

// resumeCounter is for the first scheduler after a restore, since a backup has the stamps and not the counter. It leaves every request
// its whole lifespan. No later scheduler may do this, for gateways could be stamping requests by the lower reading.
func (p *Planner) resumeCounter(firstStamp time.Duration) {
	if p.served == 0 {
		p.served = max(0, firstStamp-p.lifespan())
	}
}

// expiry returns the served time at which a request with the given stamp fails. One with no stamp never does: release 0.1.0
// accepted it, and only that can prove it. One whose stamp is too far ahead comes from a backup, whose counter has been lost.
// A bulk request never fails for having waited: its time begins only when its batch is stuck.
func (p *Planner) expiry(class service.Class, stamp time.Duration) time.Duration {
	if stamp == 0 || class == service.Bulk {
		return math.MaxInt64
	}
	return min(stamp, p.served+p.lifespan())
}

func (p *Planner) countTime() {
	switch passed := p.clock.Since(p.counted); {
	case p.noQuorum || passed > maxTick:
	case p.holding:
		p.held += passed
	default:
		p.served += passed
	}
	p.counted = p.clock.Now
}

func (p *Planner) expire() {
	p.cancelled = false
	for _, b := range p.work.Batches {
		if b.Stuck() {
			p.requests.ExpireBy(b.Members, p.served+p.lifespan())
		}
	}
	p.holding, p.held = p.requests.Age(p.held, p.served+p.lifespan()-p.clock.Deadline, p.work.Waits()), 0
	expired, cancelled := p.requests.Expire(p.served)
	for _, c := range []command.Expire{{Keys: expired}, {Keys: cancelled, Cancelled: true}} {
		if len(c.Keys) > 0 {
			p.out.Emit(c)
			p.work.DropUnneeded()
		}
	}
}
