package demand

import (
	"math"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/capacity"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/catalog"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/clock"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/queue"
)

// BulkShare is the most of the cluster's time that is promised to bulk jobs. The rest is a reserve, since live work may yet come.
const BulkShare = 0.5

// A cost is seconds of one typical prover, and of the sealers or the stores. No autoscaler of provers buys more of those.
type cost struct{ provers, storing float64 }

func (d *Demand) lineCost(v *catalog.Version) cost {
	c := cost{provers: d.price(v).row, storing: d.meter.Storing(1) - d.meter.Storing(0)}
	if v.Menu != nil {
		bulk := v.Menu.Short().Bulk
		c.storing = bulk.Storing / float64(bulk.Rows)
	}
	return c
}

// eachBulk goes through the bulk jobs by due time, and gives f the cost of the lines up to the end of each.
// Lines that are only promised count if asked to: those that can't be read now, and those of jobs that the stores may never record.
func (d *Demand) eachBulk(promised bool, f func(j *queue.OpenJob, upTo cost)) {
	var sum cost
	costs := map[*catalog.Version]cost{}
	for _, j := range d.requests.Jobs() {
		unloaded, loaded := j.Left()
		if promised {
			unloaded += j.Awaited(d.clock.Now)
		}
		v, lines := d.catalog.Version(j.Model), float64(unloaded+loaded)
		if j.Class != service.Bulk || lines == 0 || !promised && (j.Reserved() || !d.curable(v)) {
			continue
		}
		if _, known := costs[v]; !known {
			costs[v] = d.lineCost(v)
		}
		sum = cost{sum.provers + lines*costs[v].provers, sum.storing + lines*costs[v].storing}
		f(j, sum)
	}
}

// bulkPace is the provers that would finish every bulk job with slack, and a Lead before it is due. No more can be bought after that.
func (d *Demand) bulkPace() (provers float64) {
	d.eachBulk(false, func(j *queue.OpenJob, upTo cost) {
		left := j.Due.Sub(d.clock.Now)
		provers = max(provers, upTo.provers/(clock.DueMark*max(left-Lead, left/2, window).Seconds()))
	})
	return provers
}

// declared is the provers that the operator has declared, or 0 if they can't be counted on.
func (d *Demand) declared() int {
	if d.limits.Cores == 0 || d.record.Overdue || d.record.Cores == 0 || d.record.Speed == 0 {
		return 0
	}
	return d.most()
}

// Coming is the time that the declared provers could add to a pool's by a due time, if they lost a zone. It is in seconds of that pool,
// which has none for a prover that has come and has not been timed yet.
func (d *Demand) Coming(pool *capacity.Pool, due time.Time) float64 {
	return max(0, float64(d.afterLoss(d.declared()))*d.record.Speed/pool.Capacity-pool.Spare) * d.afterLead(due)
}

func (d *Demand) afterLead(due time.Time) float64 {
	return max(0, (due.Sub(d.clock.Now) - Lead).Seconds())
}

// BulkRoom is how many lines of a version the declared provers could prove in a fraction of the time until they are due, and leave
// the other bulk jobs on time. It counts only on those that would outlast a zone, beside the live and standard work.
func (d *Demand) BulkRoom(v *catalog.Version, due time.Time, mark float64) int {
	declared := d.declared()
	if declared == 0 || !v.Costs.Proved {
		return 0
	}
	// Batches grow when work is backed up, so some time is always left.
	kept := float64(max(1, d.afterLoss(declared)))
	provers := min(max(kept-d.urgent.takes, (1-standardShare)*kept), BulkShare/clock.DueMark*float64(declared))
	line, first := d.lineCost(v), d.price(v).least
	room := func(mark float64, due time.Time, before cost) float64 {
		seconds := mark * d.afterLead(due)
		return min((seconds*provers-before.provers-first)/line.provers, (seconds*capacity.MaxStoringShare-before.storing)/line.storing)
	}
	var ahead cost
	behind := math.Inf(1)
	d.eachBulk(true, func(j *queue.OpenJob, upTo cost) {
		if j.Due.After(due) {
			behind = min(behind, room(clock.DueMark, j.Due, upTo))
		} else {
			ahead = upTo
		}
	})
	return int(max(0, min(room(mark, due, ahead), behind, math.MaxInt32)))
}
