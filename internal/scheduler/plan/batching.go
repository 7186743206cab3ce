package plan

import (
	"cmp"
	"math"
	"slices"
	"sort"
)

const (
	// gather is how long, in seconds, a first request waits to see whether it is alone.
	gather = 0.03
	// thrift is the saving for which it is worth waiting for a larger class.
	thrift = 0.05
	// lead is how many seconds before the provers run out of work a batch closes.
	lead = 2
)

// closeBatches takes batches off the front of a version's queue for as long as
// waiting would gain nothing.
func (m *Machine) closeBatches(v *version) {
	if len(v.queue) == 0 || m.age(v.closed) < m.hold() {
		return
	}
	for len(v.queue) > 0 && len(v.forecasts) > 0 && len(m.live) > 0 && len(m.batches) < m.maxBatches() && m.Warm() {
		flow := m.flow(v)
		best := m.bestClass(v, flow)
		idle := !slices.ContainsFunc(m.batches, func(b *batch) bool { return b.version == v })
		stopped := flow == 0 && idle && m.age(v.queue[0].Accepted) >= gather
		// While the provers have other work, a small batch may as well stay open.
		full := len(v.queue) >= best.Rows && (best.Rows >= m.steadyClass(v).Rows || m.backlog() <= lead)
		if !full && best.patience > 0 && !stopped {
			return
		}
		n := min(len(v.queue), best.Rows)
		members := slices.Clone(v.queue[:n])
		v.queue, v.closed = slices.Delete(v.queue, 0, n), m.now
		m.emit(Open{m.openBatch(v, v.cover(n).Class, members).Batch})
	}
}

// aim is the age by which a request that waits for a larger batch should be done.
// If even the smallest batch takes most of the deadline, slack gives way: without
// time to fill a batch there would be next to no capacity.
func (m *Machine) aim(v *version) float64 {
	smallest := v.forecasts[0]
	return max(min(m.mark(aimMark), m.mark(1)-aimSlack), min(2*(smallest.work+smallest.span), m.mark(admitMark)), m.mark(0.5))
}

// flow is the rate at which requests are joining a queue, or 0 if there is no
// reason to expect more: they are too few to show a rate, or they have stopped,
// as a client's do when it has sent all that it had and waits for the results.
func (m *Machine) flow(v *version) float64 {
	queue, n := v.queue, len(v.queue)
	if n < 4 {
		return 0
	}
	first, last := m.age(queue[0].Accepted), m.age(queue[n-1].Accepted)
	// Twelve mean gaps pass by chance once in 160,000 arrivals. The longer a flow has
	// lasted, the likelier it is that a pause is only a hiccup. And the stores take
	// requests in groups, up to a fifth of a second apart.
	if pause := min(10, max(12*(first-last)/float64(n-1), 0.4, min(first/10, 2))); m.age(v.joined) > pause {
		return 0
	}
	window := min(max(first, 0.1), 15)
	recent := n - sort.Search(n, func(i int) bool { return m.age(queue[i].Accepted) <= window })
	return float64(recent) / window
}

// An option is one class in which the front of a queue could be proved.
type option struct {
	*forecast
	// patience is how much longer, in seconds, it could wait to fill.
	patience float64
	// lateness is by how much any queued request would then pass lateMark, and cost
	// the provers' time for each request.
	lateness, cost float64
}

// bestClass returns the cheapest of the options that are least late. Every batch
// pays the same fixed cost and padding costs as much as requests do, so that is
// usually the largest class that will be full in time.
func (m *Machine) bestClass(v *version, flow float64) option {
	n, backlog, others := len(v.queue), m.backlog(), m.otherQueues(v)
	// Whoever joins before the provers are free has to be finished in time too.
	// Otherwise the few who are here would always seem best served by a batch of
	// their own, and one late batch would breed a stream of small ones.
	steady := m.steadyClass(v)
	admitted := min(flow, float64(steady.Rows)/steady.work)
	total := n + int(admitted*backlog)
	age := func(place int) float64 {
		if place < n {
			return m.age(v.queue[place].Accepted)
		}
		return -float64(place-n) / admitted
	}

	options := make([]option, len(v.forecasts))
	leastLate := math.Inf(1)
	for i := range options {
		o := &options[i]
		o.forecast = &v.forecasts[i]
		o.patience = max(m.aim(v)-age(0)-o.span-others, backlog-lead)

		// The rest of the queue is to follow in batches that keep up with admission.
		// If it could follow in small ones, putting off a large one would always seem best.
		work := 0.0
		for front, f := 0, o.forecast; front < total; f = v.cover(min(max(o.Rows, steady.Rows), total-front)) {
			o.lateness = max(o.lateness, age(front)+backlog+work+f.span-m.mark(lateMark))
			front, work = front+f.Rows, work+f.work
		}
		if flow == 0 {
			o.cost = work / float64(n)
		} else {
			// What doesn't fit will share a later batch with those yet to come.
			o.cost = o.work / min(float64(o.Rows), float64(n)+flow*max(0, o.patience))
		}
		o.cost /= o.paces[Slice].margin // or a larger class would never get its chance
		leastLate = min(leastLate, o.lateness)
	}
	// Half of what is left of the deadline is not worth a fixed cost.
	options = slices.DeleteFunc(options, func(o option) bool { return o.lateness > leastLate+m.mark(1-lateMark)/2 })
	cheapest := slices.MinFunc(options, func(a, b option) int { return cmp.Compare(a.cost, b.cost) })
	// With nobody to wait for, a smaller class saves no time. And the cost is then the whole
	// queue's, of which one more tiny batch is always a small part, however many there have been.
	if flow == 0 {
		return cheapest
	}
	return options[slices.IndexFunc(options, func(o option) bool { return o.cost <= cheapest.cost*(1+thrift) })]
}
