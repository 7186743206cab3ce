package headroom

import (
	"math"

	"github.com/sliceproof/sliceproof/internal/role/scheduler/admission"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/capacity"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/catalog"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/clock"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/queue"
)

// limits are the deepest backlogs behind which a request is admitted. heavy is the limit for the heaviest tenant, and light for a
// tenant that holds nothing, so the reserve lies between those two. lightest is for such a tenant's live request beside a single flood.
func (h *Headroom) limits(v *catalog.Version, t admission.Terms, used usage) (heavy, light, lightest float64) {
	steady := v.Menu.Steady
	// The heaviest tenant has the same limit on every version. If a version with a short tail had a higher limit,
	// a flood of that version would keep the cluster too full for any other version.
	heavy = h.clock.Mark(clock.AdmitMark) - h.catalog.Allowance
	// A batch is not opened unless there is time for its rows to be worth its fixed cost.
	light = h.clock.Mark(clock.DueMark) - max(min(2*t.Opening, steady.Busy), t.Price) - steady.Tail
	// The tail is the least certain part of a forecast. So a backlog deeper than the provers need must leave time for two tails.
	light = min(light, max(light+h.clock.Mark(clock.CloseMark-clock.DueMark)-steady.Tail, steady.Latency()))
	// The two rules above must not let a flood shut other tenants out, so lightest keeps neither rule.
	lightest = h.clock.Mark(clock.DueMark) - max(t.Opening, t.Price) - steady.Tail
	// Under a short deadline, the limits above could be too low for one batch to fill during the tail of the last batch. The
	// provers would then idle while requests were refused, so the limits rise as far as the deadline allows.
	if batchCanBeOnTime := steady.Latency() <= h.clock.Mark(clock.LateMark); batchCanBeOnTime {
		if oneBatchFillsTheLimit := steady.Latency() > heavy; oneBatchFillsTheLimit {
			lightest += h.clock.Mark(clock.LateMark - clock.DueMark)
		}
		least := v.Menu.Depth - t.Price
		if t.Opening > 0 {
			least -= steady.Busy - t.Price
		}
		heavy, light = max(heavy, least), max(light, least)
	}
	// The open batch is about to close, so a request may have to pay for opening the next batch.
	if t.Opening == 0 && h.batcher.Closing(v) {
		next := v.Menu.Share(1)
		heavy, light, lightest = heavy-next, light-next, lightest-next
	}
	// The reserve is a share of what the overhead leaves. Otherwise a few dozen versions would count as a flood, and
	// nobody could add a row to a batch that has been paid for.
	if hasReserve := light > heavy && heavy > 0; hasReserve {
		heavy += min(used.overhead, light) * (1 - heavy/light)
	}
	heavy = min(heavy-max(used.doubt, min(v.ColdStart(), heavy/2)), h.survivable(v, clock.AdmitMark, used))
	// Several heavy tenants would fill much of the reserve between them, and leave no slack for a lost zone. So the reserve is cut
	// short for them. Beside a single heavy tenant, the other tenants need the whole reserve.
	if used.contested {
		light = min(light, h.survivable(v, clock.LateMark, used)+used.heaviest)
		lightest = light
	}
	return heavy, light, max(light, lightest)
}

// standardLimits derives the limits for standard work from the limits for live work. Standard work leaves half of the reserve to live work.
func (h *Headroom) standardLimits(v *catalog.Version, heavy, light float64, used usage, forJob bool) (_, _ float64) {
	live := max(h.batcher.Load(queue.Overflow), used.inLine)
	safe := min(h.beforeDue(v, live, used), h.passed(v, h.survivable(v, clock.DueMark, used)))
	needed := h.batcher.Backlog(v).Ahead + h.lightLoad(v, used)
	light = (min(heavy, light) + light) / 2
	heavy = min(heavy, max(needed, min(h.passed(v, heavy), safe*clock.AdmitMark/clock.DueMark)))
	// Light tenants take little of the reserve beside one flood. But many tenants may fill the reserve together, and so may one large job.
	most := h.passed(v, light)
	if used.contested {
		most = min(most, safe)
	} else if forJob {
		most = min(most, max(safe, h.batcher.Backlog(v).Total+needed/2))
	}
	return heavy, min(light, max(most, heavy+needed/2))
}

// passed is the backlog that the provers get through in so many seconds. That is less than the seconds, because new live work
// passes the last waiting request until that request is due, and new in-line work passes it all the time.
func (h *Headroom) passed(v *catalog.Version, seconds float64) float64 {
	yielding := min(max(0, seconds-h.batcher.Backlog(v).Ahead), h.yields())
	inLine := h.batcher.InLineLoad()
	return min(seconds, seconds*(1-inLine)) - (h.batcher.PassingLoad()-inLine)*yielding
}

// beforeDue is the backlog that the provers finish, beside so much live load, before its last request is due. Work that still
// waited at its due time would go before new live requests, and make those miss the target.
func (h *Headroom) beforeDue(v *catalog.Version, load float64, used usage) float64 {
	if load < capacity.NoticeableLoad {
		return math.Inf(1)
	}
	return h.batcher.Backlog(v).Ahead + max(h.yields()*(1-load), h.lightLoad(v, used), v.Menu.Steady.Latency())
}

// yields is the seconds for which work at the end of the line lets live work pass.
func (h *Headroom) yields() float64 { return (h.requests.Longest() - h.clock.Target).Seconds() }

// survivable is the backlog that the other provers could finish by a mark, if the largest zone or prover were lost.
//
// Suppose that one prover has nine tenths of the capacity. The other provers could then finish less than even a light load keeps
// waiting, so a healthy fleet would refuse that load. The bound is therefore never below what the quickest batches need.
// A target of over half of the deadline has no bound at all, since such a target has spent the slack on larger batches.
func (h *Headroom) survivable(v *catalog.Version, mark float64, used usage) float64 {
	steady := v.Menu.Steady
	onlyProver, slackIsSpent := steady.Pool.Spare == 1, h.clock.Target.Seconds() > h.clock.Mark(clock.StandardMark)
	if onlyProver || slackIsSpent {
		return math.Inf(1)
	}
	// Very slow provers are timed mostly on short tasks, whose messages hide much of their slowness. So such provers count for half.
	// The discount fades only gradually, since the same error can make a prover seem just too fast to be very slow.
	spare := steady.Pool.Spare * min(max(steady.Pool.Spare*capacity.VerySlow/2, 0.5), 1)
	spare -= h.batcher.InLineLoad() * (1 - spare) // since in-line work would take a larger part of the provers that are left
	return max(spare*h.clock.Mark(mark)-steady.Tail, leastLoad(v, used)*mark/clock.AdmitMark)
}

// lightLoad is the backlog that a light load needs: a batch of each version being proved while the next fills.
func (h *Headroom) lightLoad(v *catalog.Version, used usage) float64 {
	return max(2*(h.clock.Target.Seconds()+used.overhead), leastLoad(v, used)) * (1 - used.inLine)
}

// leastLoad is the backlog that a light load needs if its batches don't wait to fill.
func leastLoad(v *catalog.Version, used usage) float64 {
	return 2 * (2*max(v.Menu.Quickest.Latency(), used.dearest) + used.overhead)
}
