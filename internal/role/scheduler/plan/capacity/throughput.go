package capacity

import (
	"math"
	"slices"
	"time"
)

// The provers' speeds add up to more than the fleet can deliver if they share cores without saying
// so, and that would not show until all were busy, by when too much would have been admitted. So a
// prover counts for no more than its share of a throughput that the fleet has been seen to deliver.
//
// Even that is too much if provers idle for want of memory, or work is done twice. So while work is
// backed up, the forecast is also scaled down to the rate at which the work really gets done.

const (
	// A throughput is believed if it is shown by at least minTasks tasks.
	minTasks = 3
	// Tasks show a throughput over at most shownOver.
	shownOver = 20 * time.Second
	// A shortfall is averaged over shortfallOver while work is backed up, and otherwise fades over shortfallFades.
	shortfallOver  = 15 * time.Second
	shortfallFades = time.Minute
	// A fleet that delivers nothing is stalled, and a forecast of for ever would choose no class.
	maxShortfall = 0.9
)

type throughput struct {
	// done are the latest tasks to finish, in the order in which they started.
	done []doneTask
	// shortfall is the fraction of the forecast throughput that is not delivered, as of ticked.
	shortfall float64
	ticked    time.Time
}

type doneTask struct {
	at   time.Time
	work float64
}

// recordDone looks for a throughput above the fleet's capacity. The tasks that both started and
// finished within any period show that the fleet can do at least their work in that time.
func (m *Meter) recordDone(started, ended time.Time, work float64) {
	i, _ := slices.BinarySearchFunc(m.done, started, func(d doneTask, t time.Time) int { return d.at.Compare(t) })
	m.done = slices.Insert(m.done, i, doneTask{started, work})
	m.thinDone(ended)
	var sum, shown float64
	for i, d := range slices.Backward(m.done) {
		sum += d.work
		if seconds := ended.Sub(d.at).Seconds(); len(m.done)-i >= minTasks && seconds > 0 {
			shown = max(shown, sum/seconds)
		}
	}
	var capacity, speeds float64
	for _, p := range m.live {
		if s, ok := m.record.Provers[p.Name]; ok {
			speed := m.speed(s) / p.Crowding
			capacity, speeds = capacity+min(speed, s.Shown), speeds+speed
		}
	}
	if shown <= capacity {
		return
	}
	for _, p := range m.live {
		if s, ok := m.record.Provers[p.Name]; ok {
			s.Shown = shown * m.speed(s) / p.Crowding / speeds
			m.record.Provers[p.Name] = s
		}
	}
}

// thinDone keeps the list short. Suppose that it dropped the oldest tasks. In-line tasks end by the hundred in each second, so no
// long task would then lie within the list's period, and a busy fleet would seem to deliver little. So the older tasks are joined
// in pairs, each of which counts as started with its first.
func (m *Meter) thinDone(now time.Time) {
	most := max(128, 4*len(m.live))
	if len(m.done) <= most {
		return
	}
	thinned := m.done[:0]
	for pair := range slices.Chunk(m.done[:most/2], 2) {
		if first, last := pair[0], pair[len(pair)-1]; now.Sub(first.at) < shownOver {
			thinned = append(thinned, doneTask{first.at, first.work + last.work})
		}
	}
	m.done = append(thinned, m.done[most/2:]...)
}

// Tick says whether work has been backed up since the last tick, and how many seconds' worth of it
// was done, by the pools' capacities.
func (m *Meter) Tick(now time.Time, backedUp bool, done float64) {
	elapsed := min(now.Sub(m.ticked), time.Second).Seconds()
	m.ticked = now
	if backedUp {
		m.shortfall += (elapsed*(1-m.shortfall) - done*m.delivered()) / shortfallOver.Seconds()
	} else {
		m.shortfall -= m.shortfall * elapsed / shortfallFades.Seconds()
	}
	m.shortfall = min(max(m.shortfall, -0.1), maxShortfall)
}

func (m *Meter) delivered() float64 { return 1 - max(m.shortfall, 0) }

// A Pool is some provers that can all do the same tasks.
type Pool struct {
	// Measured says that the provers have been seen to deliver. If not, the rest is a guess.
	Measured bool
	// Untried says that much of the provers' speed is left out of Capacity, because they have never been seen to deliver it together.
	Untried bool
	// Capacity is the work that the pool can be counted on to do in a second.
	Capacity float64
	// Spare is the fraction of that which would be left without the zone that adds most. If there is one zone
	// or none, it is without the prover that does, or 1 if there is no other.
	Spare float64
	// speeds are the provers' when alone, up to their FastSpeed and in descending order, and total their sum when all are busy.
	speeds []float64
	total  float64
	// slowdown is how many times longer a task takes on whichever prover is free than on the fastest.
	slowdown float64
	// wide says that most of the provers have the cores for two narrow tasks.
	wide bool
	// finish[n-1] is when the last of n tasks of unit work would finish, and next when each prover's next would.
	finish, next []float64
}

// Pool returns the pool of one or more provers. One that has not been timed is taken to be
// typical, but adds no capacity.
func (m *Meter) Pool(provers []Prover) *Pool {
	pool, one, most := &Pool{Spare: 1}, 0.0, 0.0
	zones, wide := map[string]float64{}, 0
	for _, p := range provers {
		if p.Cores >= 2*narrowCores {
			wide++
		}
		s, timed := m.record.Provers[p.Name]
		if !timed {
			s.Log = m.typical
		}
		speed := m.speed(s)
		pool.speeds = append(pool.speeds, slices.Repeat([]float64{speed}, max(1, int(math.Round(1/p.Crowding))))...)
		pool.total += speed / p.Crowding
		adds := min(s.sustained/p.Crowding, s.Shown)
		pool.Capacity += adds
		one, most = max(one, s.sustained/p.Crowding), max(most, adds)
		zones[p.Zone] += adds
	}
	for zone, adds := range zones {
		if zone != "" && adds < pool.Capacity {
			most = max(most, adds)
		}
	}
	if pool.Capacity > most {
		pool.Spare = 1 - most/pool.Capacity
	}
	// A share is shown only when the whole fleet outdoes itself, which a few added provers can't make it do. But
	// whatever they share, they can deliver as much as the fastest of them has alone.
	if pool.Capacity == 0 && slices.ContainsFunc(m.live, func(p Prover) bool { return m.record.Provers[p.Name].Shown > 0 }) {
		pool.Capacity = one
	}
	pool.Measured, pool.Untried = pool.Capacity > 0, pool.Capacity < 0.75*pool.total
	if !pool.Measured {
		pool.Capacity = pool.total
	}
	pool.wide = 2*wide > len(provers)
	// A batch can't count on the few fastest provers, since they take turns with the others.
	fast := FastSpeed(pool.speeds)
	for i, speed := range pool.speeds {
		pool.speeds[i] = min(speed, fast)
	}
	slices.Reverse(pool.speeds)
	pool.slowdown = pool.speeds[0] / meanOfFast(pool.speeds)
	pool.Capacity *= m.delivered()
	return pool
}

// meanOfFast takes speeds in descending order.
func meanOfFast(speeds []float64) float64 {
	var sum, n float64
	for _, speed := range speeds {
		if speed*SlowBias >= speeds[0] {
			sum, n = sum+speed, n+1
		}
	}
	return sum / n
}

// seconds is how long n tasks of the same work take, if each goes where it will finish first.
func (p *Pool) seconds(n int, work float64) float64 {
	for len(p.finish) < n {
		if len(p.next) < len(p.speeds) {
			p.next = append(p.next, 1/p.speeds[len(p.next)])
		}
		first := slices.Index(p.next, slices.Min(p.next))
		p.finish = append(p.finish, p.next[first])
		p.next[first] += 1 / p.speeds[first]
	}
	return work * p.finish[n-1]
}
