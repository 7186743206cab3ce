package plan

import (
	"math"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/admission"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/command"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/queue"
)

// AdmitJob says whether a job could be finished in time, and if so keeps its room for as long as the stores may
// take to tell of it. It returns nil while the job's version is being loaded or measured.
func (p *Planner) AdmitJob(now time.Time, ask service.Ask) *admission.Verdict {
	p.Want(now, ask.Queue())
	key := queue.Key{Tenant: ask.Tenant, ID: ask.Job}
	p.requests.Release(key)
	p.batcher.Measure()
	if verdict := p.headroom.AdmitJob(ask); verdict == nil {
		return nil
	} else if !verdict.Admitted {
		p.catalog.RefuseJob(ask.Queue())
		p.demand.RefusedJob(ask)
		return verdict
	}
	p.requests.Reserve(queue.Job{
		Key: key, Model: ask.Queue(), Class: ask.Class, Accepted: now, Due: now.Add(ask.Within), Expires: math.MaxInt64, Unloaded: ask.Count,
	}, now.Add(admission.Lifetime))
	return &admission.Verdict{Admitted: true, Expires: p.served + p.lifespan()}
}

// ReleaseJob gives back the room of a job that was admitted, and will not be recorded.
func (p *Planner) ReleaseJob(key queue.Key) { p.requests.Release(key) }

// SetJob tells of a job, or of a change to it. The planner asks for its lines by the command Feed.
func (p *Planner) SetJob(now time.Time, job queue.Job) {
	p.clock.Advance(now)
	p.catalog.Version(job.Model)
	job.Expires, p.cancelled = p.expiry(job.Class, job.Expires), p.cancelled || job.Cancelled
	if isNew := p.requests.SetJob(job); isNew {
		p.demand.AcceptedJob(job)
	}
}

// Fed answers the command Feed. The lines that could be loaded have just been given to Accept.
func (p *Planner) Fed(now time.Time, job queue.Job) {
	p.requests.Fed(now, job)
	p.SetJob(now, job)
}

// A version has one batch of lines loaded ahead. A fleet that proves batches faster than the lines can be read would wait for
// them, so it has up to mostAhead more. A read from another region may take readTime seconds.
const mostAhead, readTime = 2, 0.5

func (p *Planner) feed() {
	if len(p.requests.Jobs()) == 0 {
		return
	}
	cores := 0
	for _, prover := range p.fleet.Live() {
		cores += p.Cores(prover.Name)
	}
	p.requests.LendToBulk(cores)
	rows := map[*queue.Queue]int{}
	for _, v := range p.catalog.Versions {
		if v.Queue.Open() > 0 && !p.work.Halted(v) {
			f := v.Menu.Short().Bulk
			rows[v.Queue] = f.Rows * (1 + int(min(readTime/f.Busy, mostAhead)))
		}
	}
	for _, feed := range p.requests.Feeds(p.clock.Now, rows) {
		p.out.Emit(command.Feed(feed))
	}
}

// makeRoom takes the memory for lines back from the versions that can't use it, if another job needs it.
func (p *Planner) makeRoom() {
	if len(p.requests.Jobs()) == 0 || !p.requests.Starved() {
		return
	}
	for _, v := range p.catalog.Versions {
		if !p.work.Halted(v) {
			continue
		}
		p.work.Shed(v)
		if keys := p.requests.Unload(v.Queue); len(keys) > 0 {
			p.out.Emit(command.Unload{Keys: keys})
		}
	}
}
