package plan

import (
	"math"
	"time"

	"github.com/sliceproof/sliceproof/internal/scheduler/admission"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan/command"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan/queue"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan/shape"
	"github.com/sliceproof/sliceproof/internal/service"
)

// AdmitJob says whether a job could be finished in time, and if so keeps its room for as long as the stores may
// take to tell of it. It returns nil while the job's version is being loaded or measured.
func (p *Planner) AdmitJob(now time.Time, ask service.Ask) *admission.Verdict {
	p.Want(now, ask.Model)
	key := queue.Key{Tenant: ask.Tenant, ID: ask.Job}
	p.requests.Release(key)
	p.batcher.Measure()
	if verdict := p.headroom.AdmitJob(ask); verdict == nil || !verdict.Admitted {
		return verdict
	}
	p.requests.Reserve(queue.Job{
		Key: key, Model: ask.Model, Class: ask.Class, Accepted: now, Due: now.Add(ask.Within), Expires: math.MaxInt64, Unloaded: ask.Count,
	}, now.Add(admission.Lifetime))
	return &admission.Verdict{Admitted: true, Expires: p.served + p.lifespan()}
}

// SetJob tells of a job, or of a change to it. The planner asks for its lines by the command Feed.
func (p *Planner) SetJob(now time.Time, job queue.Job) {
	p.clock.Advance(now)
	p.catalog.Version(job.Model)
	job.Expires = p.expiry(job.Class, job.Expires)
	p.requests.SetJob(job)
}

// Fed answers the command Feed. The lines that could be loaded have just been given to Accept.
func (p *Planner) Fed(now time.Time, job queue.Job) {
	p.requests.Fed(job)
	p.SetJob(now, job)
}

func (p *Planner) feed() {
	if len(p.requests.Jobs()) == 0 {
		return
	}
	for _, feed := range p.requests.Feeds(func(model shape.Digest) int {
		if v := p.catalog.Version(model); v.Menu != nil {
			return v.Menu.Short().Bulk.Rows
		}
		return 0
	}) {
		p.out.Emit(command.Feed(feed))
	}
}
