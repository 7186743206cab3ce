package headroom

import (
	"cmp"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/admission"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/capacity"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/catalog"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/clock"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/queue"
)

// rowShare is the part of the provers' time that the lane's rows may take. Work that admission has planned to end by
// clock.LateMark is still on time if it loses that part.
const rowShare = 1 - clock.LateMark

// rowPrice is the seconds of all the provers' time that one in-line request takes. It goes by the provers' speeds alone. The throughput
// that they have shown, and the stores' time for a row, both start from the worst case, so a cold cluster would have little room.
func (h *Headroom) rowPrice(v *catalog.Version) float64 {
	f := v.Menu.Steady
	return f.Work / float64(f.Rows) / f.Pool.Capacity * f.Pool.Shown() * h.catalog.Fleet().Overlap(v.Team)
}

// inLineRows is the part of the provers' time that a version's rows have lately taken in line.
func (h *Headroom) inLineRows(v *catalog.Version) float64 {
	return v.Queue.InLineRate(h.clock.Now) * h.rowPrice(v)
}

// inLineTerms has the terms of each version that can take a request, but for their Headroom. The versions share the lane by max-min fairness.
// Admission has allowed for the rows that have been coming for half a minute, so as many again may come, up to twice rowShare.
func (h *Headroom) inLineTerms() map[*catalog.Version]admission.InLine {
	versions := slices.DeleteFunc(slices.Clone(h.catalog.Versions), func(v *catalog.Version) bool { return h.price(v) == 0 })
	rows, settled := []float64(nil), 0.0
	for _, v := range versions {
		rows = append(rows, h.inLineRows(v))
		settled += min(h.inLineRows(v), v.Queue.PunctualRate(h.clock.Now)*h.rowPrice(v))
	}
	level, terms := queue.FairLevel(rows, rowShare+min(settled, rowShare)), map[*catalog.Version]admission.InLine{}
	for v, wait := range h.inLineWaits(versions) {
		terms[v] = admission.InLine{Wait: wait, Price: h.rowPrice(v), Rows: (level - h.inLineRows(v)) * queue.InLinePeriod.Seconds()}
	}
	return terms
}

// If the cluster can't afford small batches for all its versions, the cheapest may have cheapestShare of its time.
const cheapestShare = 0.1

// inLineWaits has, for each version, the longest wait that a request may ask for and be in line.
//
// In-line work has small batches and stacks of its own. An admin who gives one name a short target has chosen to pay for those. But
// suppose that the whole cluster has a target of 1 s, and serves forty versions on a few cores. Their fixed costs would take all the
// provers' time, and no call would be the quicker for it. So the cluster's own target puts only the versions in line that it affords.
//
// Suppose also that a zone is lost beside a flood. The provers that are left come to the flood only after it is due, and live
// requests, which are due later, would wait for all of it. So while a flood is behind, any target of the cluster counts as short.
func (h *Headroom) inLineWaits(versions []*catalog.Version) map[*catalog.Version]time.Duration {
	named, afforded := min(service.InLineWait, h.clock.Target-time.Nanosecond), service.InLineWait
	if h.batcher.FloodIsBehind() {
		afforded = max(afforded, h.clock.Target)
	}
	slices.SortStableFunc(versions, func(a, b *catalog.Version) int { return cmp.Compare(a.Menu.Cover(1).Fixed, b.Menu.Cover(1).Fixed) })
	waits, all, left := map[*catalog.Version]time.Duration{}, 0.0, cheapestShare
	for _, v := range versions {
		all += h.liveLoad(v)
	}
	for _, v := range versions {
		waits[v] = named
		left -= h.liveLoad(v)
		fits, givesWay := left >= 0 || all < capacity.MaxFixedShare, h.catalog.Wait(v, h.clock.Target) > h.clock.Target
		if fits && !givesWay {
			waits[v] = afforded
		}
	}
	return waits
}

// liveLoad is the part of the provers' time that a version's live work would take, if it closed a batch twice in each target.
// Its rows weigh so much that they fit rowShare if the load fits MaxFixedShare. A version that was split between the lanes would pay for two batches.
func (h *Headroom) liveLoad(v *catalog.Version) float64 {
	f, rate := v.Menu.Cover(1), v.Queue.PunctualRate(h.clock.Now)
	return max(0, f.Fixed-f.Shared())*f.Pool.Shown()/(h.clock.Target.Seconds()/2+1/rate) + rate*h.rowPrice(v)*capacity.MaxFixedShare/rowShare
}
