package headroom

import (
	"math"
	"time"

	"github.com/sliceproof/sliceproof/internal/scheduler/admission"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan/catalog"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan/clock"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan/queue"
	"github.com/sliceproof/sliceproof/internal/service"
)

// AdmitJob applies the test to a whole job, which may be larger than any gateway's share of the headroom. It returns
// nil while the job's version is being loaded or measured.
func (h *Headroom) AdmitJob(ask service.Ask) *admission.Verdict {
	v, grant := h.catalog.Version(ask.Model), h.grant(1, true)
	terms, known := grant.Terms[ask.Model]
	if !known || !h.clock.Warm() {
		return nil
	}
	if ask.Class == service.Bulk && terms.Price > 0 && !h.shut(v) {
		return h.admitBulk(v, ask)
	}
	var all admission.Controller
	all.Renew(h.clock.Now, grant)
	permit, busy := all.Admit(h.clock.Now, ask)
	return &admission.Verdict{Admitted: permit != nil, Busy: busy}
}

// leastSpare is the smallest part of the fleet that admission expects to be left with.
const leastSpare = 1.0 / 9

// admitBulk counts only on the provers that would outlast the largest zone or prover.
// It leaves the last of the room to the tenants that have no bulk work yet.
func (h *Headroom) admitBulk(v *catalog.Version, ask service.Ask) *admission.Verdict {
	mark, due := clock.DueMark, h.clock.Now.Add(ask.Within)
	for _, j := range h.requests.Jobs() {
		if j.Class == service.Bulk && j.Key.Tenant == ask.Tenant {
			mark = clock.AdmitMark
		}
	}
	menu := v.Menu.Short()
	ahead, behind, kept := h.batcher.Backlog(v).Total, math.Inf(1), max(menu.Bulk.Pool.Spare, leastSpare)
	h.eachBulk(v.Team, func(j *queue.OpenJob, work float64) {
		if j.Due.After(due) {
			behind = min(behind, h.spare(clock.DueMark, j.Due, kept)-work)
		} else {
			ahead = work
		}
	})
	room := min(h.spare(mark, due, kept)-ahead-menu.Cover(ask.Count).Tail, behind)
	if work := menu.Closed(ask.Count); work > room {
		wait := min(max(clock.Duration(work-room), time.Second), time.Minute)
		return &admission.Verdict{Busy: service.Busy{Fit: int(float64(ask.Count) * max(0, room) / work), RetryAfter: wait}}
	}
	return &admission.Verdict{Admitted: true}
}

// spare is the seconds that the other classes should leave for bulk work, in a fraction of the time until it is due, if a
// fraction of the fleet is kept.
func (h *Headroom) spare(mark float64, due time.Time, kept float64) float64 {
	return mark * due.Sub(h.clock.Now).Seconds() * h.batcher.LeftForBulk(kept)
}

// bulkSlack is how much more work could pass the bulk jobs, besides the live load, and leave them all on time.
// Nothing is refused for the sake of a job that the whole cluster could no longer finish in time.
func (h *Headroom) bulkSlack() float64 {
	slack, share := math.Inf(1), clock.LateMark*(1-h.batcher.PeakLiveLoad())
	h.eachBulk(h.catalog.Fleet(), func(j *queue.OpenJob, work float64) {
		if left, menu := j.Due.Sub(h.clock.Now).Seconds(), h.catalog.Version(j.Model).Menu; work < left && menu != nil {
			slack = min(slack, share*left-work-menu.Short().Steady.Tail)
		}
	})
	return slack
}

// eachBulk goes through the bulk jobs by due time, and gives f the seconds of a team's work up to the end of each.
func (h *Headroom) eachBulk(team *catalog.Team, f func(j *queue.OpenJob, work float64)) {
	work := h.batcher.Outstanding().Total
	for _, j := range h.requests.Jobs() {
		unloaded, loaded := j.Left()
		switch v := h.catalog.Version(j.Model); {
		case j.Class != service.Bulk || unloaded+loaded == 0:
		case v.Menu != nil:
			work += v.Menu.Short().Closed(unloaded+loaded) * team.Overlap(v.Team)
			f(j, work)
		case v.Displaced:
			work += v.BulkPrice * float64(unloaded+loaded)
			f(j, work)
		}
	}
}

// FindUrgent finds the bulk jobs that could be late if the tenants took equal turns.
func (h *Headroom) FindUrgent() {
	own, all, loaded := map[string]float64{}, 0.0, 0.0
	upTo := map[*queue.OpenJob]float64{} // its tenant's work up to its end
	h.eachBulk(h.catalog.Fleet(), func(j *queue.OpenJob, work float64) {
		_, lines := j.Left()
		loaded += float64(lines) * h.catalog.Version(j.Model).BulkPrice // which have their places already
		own[j.Key.Tenant] += work - all
		upTo[j], all = own[j.Key.Tenant], work
	})
	// Those that are due before an urgent one must not wait for it.
	var last time.Time
	for j, work := range upTo {
		work = min(loaded+work*float64(len(own)), all)
		if menu := h.catalog.Version(j.Model).Menu; menu != nil {
			work += menu.Short().Bulk.Latency()
		}
		if j.Due.After(last) && work > h.spare(clock.LateMark, j.Due, 1) {
			last = j.Due
		}
	}
	h.requests.SetUrgent(func(j *queue.OpenJob) bool { return !j.Due.After(last) })
}
