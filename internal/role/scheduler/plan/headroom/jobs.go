package headroom

import (
	"math"
	"sort"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/admission"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/capacity"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/catalog"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/clock"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/demand"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/queue"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/timetable"
)

// AdmitJob applies the test to a whole job, which may be larger than any gateway's share of the headroom. It returns
// nil while the job's version is being loaded or measured.
func (h *Headroom) AdmitJob(ask service.Ask) *admission.Verdict {
	if !h.hasRoomForJob(ask.Tenant) {
		return &admission.Verdict{Busy: service.Busy{RetryAfter: 10 * time.Second}}
	}
	v, longest := h.catalog.Version(ask.Queue()), h.catalog.Version(service.QueueOf(ask.Model, ask.Longest))
	if !h.hasTerms(v) || !h.hasTerms(longest) || !h.clock.Warm() {
		return nil
	}
	// A job is priced by its mean line, but its longest line must be provable too.
	longestHasNoProver := h.price(v) > 0 && h.price(longest) == 0
	longestIsTooSlow := h.tooSlow(longest) && !h.tooSlow(v) && ask.Class != service.Bulk
	if longestHasNoProver || longestIsTooSlow {
		return &admission.Verdict{Busy: service.Busy{RetryAfter: 5 * time.Second, TooSlow: h.tooSlow(longest)}}
	}
	served := h.price(v) > 0 && !h.shut(v)
	lacksOnlyProvers := len(h.fleet.Live()) == 0 && h.meter.Sealers() > 0
	if ask.Class == service.Bulk && (served || lacksOnlyProvers) {
		return h.admitBulk(v, ask)
	}
	var all admission.Controller
	all.Renew(h.clock.Now, h.grant(1, true))
	permit, busy := all.Admit(h.clock.Now, ask)
	return &admission.Verdict{Admitted: permit != nil, Busy: busy}
}

// However fast the provers are, every tick goes through the open jobs, and one message lists all of their pieces.
const maxJobs, maxJobBytes = 25_000, 512 << 30

// hasRoomForJob reports whether a tenant holds under a quarter of what is left of those bounds. So some is always left for others.
func (h *Headroom) hasRoomForJob(tenant string) bool {
	all, own := h.requests.JobsHeld(tenant)
	return all.Jobs+4*own.Jobs < maxJobs && all.Bytes+4*own.Bytes < maxJobBytes
}

// kept is the part of the fleet that would outlast the largest zone or prover, or the least that admission expects to.
func kept(menu *capacity.Menu) float64 { return max(menu.Bulk.Pool.Spare, 1.0/9) }

// admitBulk admits a job if either the present provers, or the provers that the operator has declared, have room for the job.
// It leaves the last of the room to the tenants that have no bulk work yet.
func (h *Headroom) admitBulk(v *catalog.Version, ask service.Ask) *admission.Verdict {
	mark, due := clock.DueMark, h.clock.Now.Add(ask.Within)
	if _, own := h.requests.JobsHeld(ask.Tenant); own.Bulk > 0 {
		mark = clock.AdmitMark
	}
	busy := service.Busy{Fit: h.demand.BulkRoom(v, due, mark), RetryAfter: 5 * time.Second}
	if busy.Fit >= ask.Count {
		return &admission.Verdict{Admitted: true}
	}
	if h.price(v) > 0 {
		work, room := v.Menu.Short().Closed(ask.Count), h.presentRoom(v, ask.Count, due, mark)
		if work <= room {
			return &admission.Verdict{Admitted: true}
		}
		// The work is not in proportion to the lines, since the last batch has padding.
		busy.Fit = max(busy.Fit, sort.Search(ask.Count, func(fewer int) bool { return v.Menu.Short().Closed(fewer+1) > room }))
		busy.RetryAfter = min(max(clock.Duration(work-room), time.Second), time.Minute)
	}
	return &admission.Verdict{Busy: busy}
}

// presentRoom is the seconds that the present provers have for a bulk job of so many lines. It counts only on the provers
// that would outlast the largest zone or prover, and on no more than demand.BulkShare of the cluster's time.
func (h *Headroom) presentRoom(v *catalog.Version, lines int, due time.Time, mark float64) float64 {
	menu := v.Menu.Short()
	ahead, behind, share := h.batcher.Backlog(v).Total, math.Inf(1), min(h.batcher.LeftForBulk(kept(menu)), demand.BulkShare/clock.DueMark)
	h.eachBulk(v.Team, true, func(j *queue.OpenJob, work float64) {
		if j.Due.After(due) {
			behind = min(behind, h.spare(clock.DueMark, j.Due, share)-work)
		} else {
			ahead = work
		}
	})
	// Its last batch may stall, and then wait for others to share a stack. The mark leaves no time for that before a near deadline.
	last := menu.Cover(lines)
	return min(h.spare(mark, due.Add(-timetable.MaxWait-clock.Duration(last.Stall)), share)-ahead-last.Tail, behind)
}

// spare is the seconds that bulk work has in a fraction of the time until it is due, with a share of the cluster.
func (h *Headroom) spare(mark float64, due time.Time, share float64) float64 {
	return mark * due.Sub(h.clock.Now).Seconds() * share
}

// A bulkSlack is how many more seconds of work could pass the bulk jobs, and leave them all on time.
type bulkSlack struct {
	// besideLive allows for live work to go on as it has, and afterLoss for the loss of the largest zone or prover too.
	besideLive, afterLoss float64
	// alone is the slack if the bulk jobs had the whole cluster from now on. The heavier tenants must stop sooner, at aloneHeavy.
	alone, aloneHeavy float64
	// short says that a job has no slack beside live work, and needs most of the cluster's time.
	short bool
}

// BulkIsShort reports whether live work will soon be refused for the sake of a bulk job, unless it takes less time.
func (h *Headroom) BulkIsShort() bool { return h.bulkSlack(false).short }

// bulkSlack leaves out the jobs that the whole cluster could no longer finish in time, so nothing is refused for their sake.
// It counts on the declared provers, or a job that was admitted against those would shut out other work until they came.
func (h *Headroom) bulkSlack(forJob bool) bulkSlack {
	slack, notLive := bulkSlack{besideLive: math.Inf(1), afterLoss: math.Inf(1), alone: math.Inf(1), aloneHeavy: math.Inf(1)}, 1-h.batcher.PeakLiveLoad()
	h.eachBulk(h.catalog.Fleet(), false, func(j *queue.OpenJob, work float64) {
		left, v := j.Due.Sub(h.clock.Now).Seconds(), h.catalog.Version(j.Model)
		if h.work.Halted(v) {
			return
		}
		menu := v.Menu.Short()
		unloaded, loaded := j.Left()
		coming := h.demand.Coming(menu.Bulk.Pool, j.Due)
		if work-menu.Price()*float64(loaded) >= left+coming || left <= 0 { // its loaded lines may be nearly done
			return
		}
		// A mark's slack shrinks with the time that is left. So a job also keeps, to its end, as much as a request is admitted with.
		cushion := (1 - clock.LateMark) * min(j.Due.Sub(j.Accepted), h.clock.Deadline).Seconds()
		needs := work + menu.Cover(unloaded+loaded).Tail + cushion
		with := func(share float64) float64 { return clock.LateMark*(share*left+coming) - needs }
		slack.besideLive = min(slack.besideLive, with(notLive))
		slack.afterLoss = min(slack.afterLoss, with(min(notLive, kept(menu))))
		if forJob || j.Guarded {
			slack.alone, slack.aloneHeavy = min(slack.alone, with(1)+cushion/2), min(slack.aloneHeavy, with(1)+cushion/4)
			slack.short = slack.short || with(max(notLive, clock.AdmitMark)) < 0
		}
	})
	return slack
}

// eachBulk goes through the bulk jobs by due time, and gives f the seconds of a team's work up to the end of each.
// Lines that can't be read count only if awaited is set.
func (h *Headroom) eachBulk(team *catalog.Team, awaited bool, f func(j *queue.OpenJob, work float64)) {
	work := h.batcher.Outstanding().Total
	for _, j := range h.requests.Jobs() {
		unloaded, loaded := j.Left()
		if awaited {
			unloaded += j.Awaited(h.clock.Now)
		}
		switch v := h.catalog.Version(j.Model); {
		case j.Class != service.Bulk || unloaded+loaded == 0:
		case v.Menu != nil:
			work += v.Menu.Short().Closed(unloaded+loaded) * team.Overlap(v.Team)
			f(j, work)
		case v.Displaced || v.Refusal == "": // it waits for memory, or is being loaded
			work += v.BulkPrice * float64(unloaded+loaded)
			f(j, work)
		}
	}
}

// FindUrgent finds the bulk jobs that could be late if the tenants took equal turns, and those that live work could make late.
func (h *Headroom) FindUrgent() {
	own, all, loaded := map[string]float64{}, 0.0, 0.0
	upTo := map[*queue.OpenJob]float64{} // its tenant's work up to its end
	h.eachBulk(h.catalog.Fleet(), false, func(j *queue.OpenJob, work float64) {
		if work > h.clock.Target.Seconds() {
			j.Guard()
		}
		_, lines := j.Left()
		loaded += float64(lines) * h.catalog.Version(j.Model).BulkPrice // which have their places already
		own[j.Key.Tenant] += work - all
		upTo[j], all = own[j.Key.Tenant], work
	})
	// A job that is due before an urgent job must not wait for the urgent job, so it becomes urgent too.
	var last time.Time
	for j, work := range upTo {
		work = min(loaded+work*float64(len(own)), all)
		if menu := h.catalog.Version(j.Model).Menu; menu != nil {
			work += menu.Short().Bulk.Latency()
		}
		if j.Due.After(last) && work > h.spare(clock.LateMark, j.Due, h.batcher.LeftForBulk(1)) {
			last = j.Due
		}
	}
	h.requests.SetUrgent(func(j *queue.OpenJob) bool { return !j.Due.After(last) })
}
