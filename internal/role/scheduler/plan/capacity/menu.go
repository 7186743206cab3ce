package capacity

import (
	"math"
	"slices"

	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/convoy"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/shape"
)

// A Menu is the classes in which one version's batches may be proved.
type Menu struct {
	all []*Forecast
	// sizes has the cheapest of each size, by ascending rows.
	sizes []*Forecast
	// Quickest has the least latency, and Bulk the most throughput. Steady has the most that can be sustained.
	Quickest, Bulk, Steady *Forecast
	// Depth is the seconds of work that must be outstanding for steady batches to follow one another, or as much
	// of that as is safe. There must be time for a batch to fill, and for twice its tail, which is the least certain
	// part of a forecast.
	Depth float64

	forecasts  []Forecast
	limits     Limits
	short      *Menu
	forConvoys []convoy.Class
}

// Limits are the seconds that bound a menu's classes. Aim and Latency give way for classes that take little longer than the quickest.
type Limits struct {
	// Latency is the most that a class may take. The steady one is chosen among those whose batches can follow one
	// another within Aim: a request may wait for one batch while its own fills, and then for its own.
	Aim, Latency float64
	// Stall is the most that one stalled task should add, and ShortStall the same for the Short menu.
	Stall, ShortStall float64
}

// NewMenu returns nil if there are no forecasts.
func NewMenu(forecasts []Forecast, limits Limits) *Menu {
	if len(forecasts) == 0 {
		return nil
	}
	m := &Menu{forecasts: forecasts, limits: limits}
	measured := slices.ContainsFunc(forecasts, func(f Forecast) bool { return f.Pool.Measured })
	for i := range forecasts {
		if f := &forecasts[i]; f.Pool.Measured || !measured {
			m.all = append(m.all, f)
		}
	}
	m.Quickest = least(m.all, (*Forecast).Latency)
	aim := max(limits.Aim, 1.25*(m.Quickest.Busy+m.Quickest.Latency()))
	limit := max(limits.Latency, 1.15*m.Quickest.Latency())
	m.all = slices.DeleteFunc(m.all, func(f *Forecast) bool { return f.Latency() > limit })
	m.dropLongTasks(limits.Stall)
	for _, f := range m.all {
		i, found := slices.BinarySearchFunc(m.sizes, f.Rows, func(f *Forecast, rows int) int { return f.Rows - rows })
		if !found {
			m.sizes = slices.Insert(m.sizes, i, f)
		} else if f.cost() < m.sizes[i].cost() {
			m.sizes[i] = f
		}
	}
	// A size that fits only some provers may be dearer than a larger one in another cut.
	for i := len(m.sizes) - 2; i >= 0; i-- {
		if m.sizes[i].cost() > m.sizes[i+1].cost() {
			m.sizes = slices.Delete(m.sizes, i, i+1)
		}
	}
	m.Bulk = least(m.sizes, perRow)
	safe := func(f *Forecast) float64 { return limits.Latency - (f.Busy - m.Share(1)) - 2*f.Tail }
	// A class that is not safe at its full depth leaves the provers idle for a part of the time.
	sustained := func(f *Forecast) float64 { return perRow(f) * max(1, (f.Busy+f.Drain)/max(safe(f), limits.Latency/4)) }
	m.Steady = least(slices.DeleteFunc(slices.Clone(m.all), func(f *Forecast) bool { return f.Busy+f.Latency() > aim }), sustained)
	m.Depth = min(m.Steady.Latency(), safe(m.Steady))
	return m
}

// roomPrice is how many times dearer a row may become, so that a stack fits in memory beside its tasks.
const roomPrice = 1.25

// Short is the menu of work that is in no hurry. It leaves out the classes whose tasks would keep live work from a prover for long.
func (m *Menu) Short() *Menu {
	if m.short == nil {
		limits := m.limits
		limits.Stall = min(limits.Stall, limits.ShortStall)
		m.short = NewMenu(m.forecasts, limits)
		// A paused task keeps its memory. If that left no room for a stack, live batches would wait for the whole task.
		roomy := slices.DeleteFunc(slices.Clone(m.forecasts), func(f Forecast) bool { return f.FillsMemory })
		if 0 < len(roomy) && len(roomy) < len(m.forecasts) {
			if smaller := NewMenu(roomy, limits); smaller.Bulk.Pool.Measured == m.short.Bulk.Pool.Measured && perRow(smaller.Bulk) <= roomPrice*perRow(m.short.Bulk) {
				m.short = smaller
			}
		}
	}
	return m.short
}

// Cheap reports whether so many requests cost little more in a batch of the class than they could in any.
func (m *Menu) Cheap(f *Forecast, requests int) bool {
	return f.cost()/float64(min(requests, f.Rows)) <= 1.5*perRow(m.Bulk)
}

// Price is the seconds that each request takes in the steady class.
func (m *Menu) Price() float64 { return m.Steady.Busy / float64(m.Steady.Rows) }

func perRow(f *Forecast) float64 { return f.cost() / float64(f.Rows) }

// dropLongTasks leaves out the classes in which one stalled task would take more than the slack. A prover's first
// task in a class can cost as much as a stall, since it hashes a key and touches new memory. The slack gives way
// for a class that is much cheaper: one whose tasks are four times too long must have twice the throughput.
func (m *Menu) dropLongTasks(slack float64) {
	best := least(m.all, func(f *Forecast) float64 { return perRow(f) * math.Sqrt(max(1, f.Stall/slack)) })
	longest := max(slack, m.Quickest.Stall, best.Stall)
	m.all = slices.DeleteFunc(m.all, func(f *Forecast) bool { return f.Stall > longest })
}

// least returns the first of the forecasts with the lowest score.
func least(forecasts []*Forecast, score func(*Forecast) float64) *Forecast {
	best, lowest := forecasts[0], score(forecasts[0])
	for _, f := range forecasts[1:] {
		if s := score(f); s < lowest {
			best, lowest = f, s
		}
	}
	return best
}

// Cover returns the smallest size that holds so many requests, or else the largest.
func (m *Menu) Cover(requests int) *Forecast {
	for _, f := range m.sizes {
		if f.Rows >= requests {
			return f
		}
	}
	return m.sizes[len(m.sizes)-1]
}

// Share is the seconds that up to a bulk batch of requests take if the batch's padding is filled by
// those yet to come. It grows evenly, and so headroom shrinks evenly.
func (m *Menu) Share(requests int) float64 {
	f := m.sizes[0]
	for _, next := range m.sizes[1:] {
		if requests > f.Rows && requests < next.Rows {
			return f.Busy + (next.Busy-f.Busy)*float64(requests-f.Rows)/float64(next.Rows-f.Rows)
		}
		f = next
	}
	return m.Cover(requests).Busy
}

// split returns the first of the batches in which so many requests are proved most cheaply.
// Padding costs as much as requests do, so that may be a full batch which leaves some over.
func (m *Menu) split(requests int) *Forecast {
	if requests >= m.Bulk.Rows {
		return m.Bulk
	}
	return least(m.sizes, func(f *Forecast) float64 { return m.inBatches(f, requests, (*Forecast).cost) })
}

// inBatches adds up a measure of as many full batches of one size as the requests make, and of one for the rest.
func (m *Menu) inBatches(f *Forecast, requests int, measure func(*Forecast) float64) float64 {
	if requests < f.Rows {
		return measure(f)
	}
	total := float64(requests/f.Rows) * measure(f)
	if rest := requests % f.Rows; rest > 0 {
		total += measure(m.Cover(rest))
	}
	return total
}

// Closed is the seconds that so many requests take if no more come, padding included.
func (m *Menu) Closed(requests int) float64 {
	return m.inBatches(m.split(requests), requests, func(f *Forecast) float64 { return f.Busy })
}

// ForMeasuringRows returns the class of a trial that measures what rows cost: in the finest cut, which
// keeps most provers busy, the smallest that is mostly rows, or else the largest that takes under
// so many seconds. It returns nil if only the smallest does. A brief trial needs only slices that are mostly rows. A small
// model's batch is then still mostly its stack, and too short to show what the provers can deliver together.
func (m *Menu) ForMeasuringRows(seconds float64, brief bool) (class *shape.Class) {
	finest := m.all[0].Cut
	for i, f := range m.all[1:] {
		if before := m.all[i]; before.Cut == f.Cut && before.Rows == m.all[0].Rows { // a cut may have only the least size, or only large ones
			finest = f.Cut
		}
	}
	slicesOfRows := func(s shape.Stage) bool { return s.Kind == shape.Slice && s.Total.Rows >= 3*s.Total.Fixed }
	for _, f := range m.all {
		if f.Cut != finest || f.rowShare < 0.01 || f.Makespan > seconds {
			continue
		}
		class = f.Class
		if f.rowShare >= 0.5 || brief && slices.ContainsFunc(f.Stages, slicesOfRows) {
			break
		}
	}
	return class
}
