package headroom

import (
	"math"

	"github.com/sliceproof/sliceproof/internal/role/scheduler/admission"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/capacity"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/catalog"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/clock"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/queue"
)

// limits are the deepest backlogs behind which a request is admitted: the heaviest tenant's, a light one's, and that
// of a live one beside a single heavy tenant.
func (h *Headroom) limits(v *catalog.Version, t admission.Terms, used usage) (heavy, light, lightest float64) {
	steady := v.Menu.Steady
	// The heaviest tenant has the same limit on every version. If one with a short tail had a higher limit,
	// a flood of it would keep the cluster too full for any other.
	heavy = h.clock.Mark(clock.AdmitMark) - h.catalog.Allowance
	// A batch is not opened unless there is time for its rows to be worth its fixed cost.
	light = h.clock.Mark(clock.DueMark) - max(min(2*t.Opening, steady.Busy), t.Price) - steady.Tail
	// The tail is the least certain part of a forecast. So a backlog deeper than the provers need must leave time for two.
	light = min(light, max(light+h.clock.Mark(clock.CloseMark-clock.DueMark)-steady.Tail, steady.Latency()))
	// Those two rules must not let a flood shut others out.
	lightest = h.clock.Mark(clock.DueMark) - max(t.Opening, t.Price) - steady.Tail
	// Slack gives way if it would leave no time to fill one batch during the tail of the last.
	if steady.Latency() <= h.clock.Mark(clock.LateMark) {
		if steady.Latency() > heavy {
			lightest += h.clock.Mark(clock.LateMark - clock.DueMark)
		}
		least := v.Menu.Depth - t.Price
		if t.Opening > 0 {
			least -= steady.Busy - t.Price
		}
		heavy, light = max(heavy, least), max(light, least)
	}
	// A request may be the one that opens the next batch.
	if t.Opening == 0 && h.batcher.Closing(v) {
		next := v.Menu.Share(1)
		heavy, light, lightest = heavy-next, light-next, lightest-next
	}
	// The reserve is a share of what the overhead leaves. Otherwise a few dozen versions would count as a flood, and
	// nobody could add a row to a batch that has been paid for.
	if light > heavy && heavy > 0 {
		heavy += min(used.overhead, light) * (1 - heavy/light)
	}
	heavy = min(heavy-max(used.doubt, min(v.ColdStart(), heavy/2)), h.survivable(v, clock.AdmitMark, used))
	// Several heavy tenants fill a part of the reserve between them. Beside a single one, it is all needed for the rest.
	if used.contested {
		light = min(light, h.survivable(v, clock.LateMark, used)+used.heaviest)
		lightest = light
	}
	return heavy, light, max(light, lightest)
}

// standardLimits lowers the limits of live work to those of standard work, which leaves it half of the reserve.
func (h *Headroom) standardLimits(v *catalog.Version, heavy, light float64, used usage, forJob bool) (_, _ float64) {
	live := max(h.batcher.Load(queue.Overflow), used.inLine)
	safe := min(h.beforeDue(v, live, used), h.passed(v, h.survivable(v, clock.DueMark, used)))
	needed := h.batcher.Backlog(v).Ahead + h.lightLoad(v, used)
	light = (min(heavy, light) + light) / 2
	heavy = min(heavy, max(needed, min(h.passed(v, heavy), safe*clock.AdmitMark/clock.DueMark)))
	// Light tenants take little of the reserve beside one flood. But many may fill it together, and so may one large job.
	most := h.passed(v, light)
	if used.contested {
		most = min(most, safe)
	} else if forJob {
		most = min(most, max(safe, h.batcher.Backlog(v).Total+needed/2))
	}
	return heavy, min(light, max(most, heavy+needed/2))
}

// passed is the backlog that takes so many seconds, since live work passes the end of the line until that is due.
// In-line work passes for the rest of the time too.
func (h *Headroom) passed(v *catalog.Version, seconds float64) float64 {
	yielding := min(max(0, seconds-h.batcher.Backlog(v).Ahead), h.yields())
	inLine := h.batcher.InLineLoad()
	return min(seconds, seconds*(1-inLine)) - (h.batcher.PassingLoad()-inLine)*yielding
}

// beforeDue is the backlog that is done before the end of the line is due, beside so much live load. Any more would
// still be waiting then, and so would make live work late.
func (h *Headroom) beforeDue(v *catalog.Version, load float64, used usage) float64 {
	if load < capacity.NoticeableLoad {
		return math.Inf(1)
	}
	return h.batcher.Backlog(v).Ahead + max(h.yields()*(1-load), h.lightLoad(v, used), v.Menu.Steady.Latency())
}

// yields is the seconds for which work at the end of the line lets live work pass.
func (h *Headroom) yields() float64 { return (h.requests.Longest() - h.clock.Target).Seconds() }

// survivable is the backlog that the other provers could finish by a mark, if the largest zone or prover were lost. In an uneven fleet
// that may be less than even the quickest batches need. The bound then gives way, since the fleet is healthy now.
// And a target of over half of the deadline has spent that slack on larger batches.
func (h *Headroom) survivable(v *catalog.Version, mark float64, used usage) float64 {
	steady := v.Menu.Steady
	if steady.Pool.Spare == 1 || h.clock.Target.Seconds() > h.clock.Mark(clock.StandardMark) {
		return math.Inf(1)
	}
	// Very slow provers are timed mostly on short tasks, whose messages hide much of their slowness. So they count for half. That
	// fades only gradually, since the same error can make them seem just too fast to be very slow.
	spare := steady.Pool.Spare * min(max(steady.Pool.Spare*capacity.VerySlow/2, 0.5), 1)
	spare -= h.batcher.InLineLoad() * (1 - spare) // since in-line work would take a larger part of the provers that are left
	return max(spare*h.clock.Mark(mark)-steady.Tail, leastLoad(v, used)*mark/clock.AdmitMark)
}

// lightLoad is the backlog that a light load needs: a batch of each version being proved while the next fills.
func (h *Headroom) lightLoad(v *catalog.Version, used usage) float64 {
	return max(2*(h.clock.Target.Seconds()+used.overhead), leastLoad(v, used)) * (1 - used.inLine)
}

// leastLoad is the same if the batches don't wait to fill.
func leastLoad(v *catalog.Version, used usage) float64 {
	return 2 * (2*max(v.Menu.Quickest.Latency(), used.dearest) + used.overhead)
}
