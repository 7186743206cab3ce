package capacity

import (
	"math"
	"slices"
)

const (
	// outsideTime is the seconds that a request spends before the scheduler's clock has it and after
	// its result is stored: being parsed, fetched and verified.
	outsideTime = 0.3
	// makespanMargin allows for tasks' times varying, and for their sharing provers with other batches.
	makespanMargin = 1.3
	// MaxFixedShare is the fraction of the provers' time that fixed costs and padding may take for the sake of the target
	// latency. Sealing and storing may take MaxStoringShare of the time, since they crowd out no other work.
	MaxFixedShare, MaxStoringShare = 0.5, 0.7
	// NoticeableLoad is the least fraction of the cluster's time for which other work makes room for live work.
	NoticeableLoad = 0.001
	// maxUtilization is the fraction of the cluster's time that a class must keep up within.
	maxUtilization = 0.85
	// A batch may stay open for minOpen of its requests' wait, even if the margins then don't fit. One that closed sooner
	// would cost far more, to save a time that nobody notices.
	minOpen = 0.3
	// One of under smallBatch requests may for smallOpen. Its room in a stack delays more requests than it holds.
	smallBatch, smallOpen = 16, 0.5
	// lateness is the power by which passing the wait counts against a class: a tenth more time must save a quarter of the cost.
	lateness = 3.0
	// A batch is dear if it takes over dearLead seconds to be ready for its stack.
	dearLead = 0.4
	// Batches that may wait for over shortWait seconds are large already, and keep their wider margins.
	shortWait = 30.0
	// No dearer cut is chosen to save unnoticed seconds.
	unnoticed = 0.1
	// paddingPenalty is how much cheaper a padded batch must be than a full one, whose requests wait less.
	paddingPenalty = 1.1
)

// A Queue is one version's requests that are in no batch yet.
type Queue struct {
	Length int
	// Filler counts the less urgent requests that would take the place of padding.
	Filler int
	// Flow is the requests that are expected to join in a second.
	Flow float64
	// Wait is the seconds in which the first request is due, and Remaining what is left of them
	// once the batches in flight have had their time.
	Wait, Remaining float64
	// Age is the seconds that it has waited.
	Age float64
	// Due is the same for the time by which admission counted on its being done.
	Due float64
	// LatencyWeight is how much a second of this batch's own latency counts beside a second of the
	// cluster's time: from 1 on an idle cluster to 0 on a crowded one.
	LatencyWeight float64
	// OnTime says that it is live, and that the version's last live batch was proved before it was due.
	OnTime bool
}

// Choose returns the class of a queue's next batch, and whether it should wait for more requests.
//
// That is the class with the least cost for each request, once each has had the time to fill that its margins leave. If no more
// requests are coming, nothing is gained by waiting. If the cluster could not keep up with that class, the margins for stalls
// and slow tasks go to filling the batch, but only while the provers have a batch's worth of other work. A forecast goes by the
// throughput that the provers have shown, and provers that wait for work would never show more.
func (m *Menu) Choose(q Queue) (_ *Forecast, wait bool) {
	mayStay, power := minOpen*q.Wait-q.Age, lateness
	if q.Flow > 0 {
		mayStay = max(mayStay, min(smallOpen*q.Wait-q.Age, float64(smallBatch-q.Length)/q.Flow))
	}
	if !slices.ContainsFunc(m.all, func(f *Forecast) bool { return m.canBeOnTime(f, q) }) {
		// No class can be on time, so a tenth more time need save only a tenth of the cost.
		mayStay, power = 2*minOpen*q.Wait-q.Age, 1
	}
	if q.Flow == 0 || mayStay <= 0 && q.Remaining <= outsideTime+m.Quickest.Makespan {
		return m.Now(q), false
	}
	// Filler would make a larger class seem worth waiting for, and live waits must not grow with other work.
	filler := q.Filler
	if q.LatencyWeight > 0 {
		filler = 0
	}
	var best *Forecast
	var bestFill, bestScore float64
	for _, f := range m.all {
		if 2*f.Rows <= q.Length && f.Rows < m.Bulk.Rows {
			continue
		}
		patience := f.Patience(q)
		open := max(0, min(max(min(patience, f.medianPatience(q)), mayStay), float64(f.Rows-q.Length)/q.Flow))
		fill := min(float64(f.Rows), math.Round(float64(q.Length)+q.Flow*open))
		if score := m.perRequest(f, fill, filler) * math.Pow(1+max(0, open-patience)/q.Wait, power); best == nil || score < bestScore {
			best, bestFill, bestScore, wait = f, fill, score, open > 0
		}
	}
	mustGrow := q.Length < m.Steady.Rows && !best.keepsUp(bestFill, q)
	proversHaveWork, hasMargins := q.Wait-q.Age-q.Remaining >= best.Busy, q.Remaining > outsideTime+best.Makespan
	return best, wait || mustGrow && proversHaveWork && hasMargins
}

// Patience is how many more seconds a batch of the class may stay open.
func (f *Forecast) Patience(q Queue) float64 {
	if q.OnTime {
		stall := f.Stall
		if q.Wait <= shortWait {
			stall = f.redo
		}
		// Too few batches are then both slow and stalled to show in p99.
		return q.Remaining - outsideTime - max(makespanMargin*f.Makespan, f.Makespan+stall)
	}
	return q.Remaining - outsideTime - makespanMargin*f.Makespan - f.Stall
}

// medianPatience is the same if half of its requests are to have their results in half of their wait. A dear batch has no
// such aim: over half of its cost is fixed, so closing it early would cost a tenth or more of all that its results cost.
func (f *Forecast) medianPatience(q Queue) float64 {
	if q.LatencyWeight == 0 || f.lead > dearLead && q.Wait <= shortWait {
		return math.Inf(1)
	}
	return q.Wait - q.Age - 2*(outsideTime+f.Makespan)
}

// canBeOnTime reports whether a class holds most of what comes in the shortest time that a batch stays open, and is done in time unless a task stalls.
func (m *Menu) canBeOnTime(f *Forecast, q Queue) bool {
	open := minOpen * q.Wait
	return float64(f.Rows) >= min(q.Flow*open/2, float64(m.Bulk.Rows)) && open+outsideTime+f.Makespan <= q.Wait
}

// keepsUp reports whether the cluster could go on proving a batch of the class for every fill requests of a flow.
func (f *Forecast) keepsUp(fill float64, q Queue) bool {
	interval := fill / q.Flow
	return f.Busy <= maxUtilization*interval && f.Overhead(int(fill)+q.Filler) <= MaxFixedShare*interval && f.Storing <= MaxStoringShare*interval
}

// perRequest is the cost of each request when fill requests share a batch. Each filler row saves what it would have cost
// in the cheapest class, and a batch that is not full even so is charged a penalty.
func (m *Menu) perRequest(f *Forecast, fill float64, filler int) float64 {
	padding := float64(f.Rows) - fill
	cost := f.spent() - min(padding, float64(filler))*min(m.Bulk.spent()/float64(m.Bulk.Rows), f.rowShare*f.spent()/float64(f.Rows))/paddingPenalty
	if padding > float64(filler) {
		cost *= paddingPenalty
	}
	return cost / fill
}

// Now returns the class of a batch that can't wait.
func (m *Menu) Now(q Queue) *Forecast {
	best := m.split(q.Length)
	if q.Flow > 0 {
		// What doesn't fit will share the next batch with those yet to come.
		best = least(m.sizes, func(f *Forecast) float64 { return f.cost() / float64(min(f.Rows, q.Length)) })
	}
	// Of the cuts of that size, a coarse one is cheaper but has a longer tail, which the deadline may not allow.
	score := func(f *Forecast) float64 { return f.cost() + q.LatencyWeight*f.Drain + max(0, f.Latency()-q.Due) }
	for _, f := range m.all {
		if f.Rows == best.Rows && score(f)+q.LatencyWeight*unnoticed < score(best) {
			best = f
		}
	}
	return best
}
