package plan

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/shape"
)

// stacked is a model at about its true costs on a Zen 5.
// Its last join takes more units in a finer cut or a larger batch.
func stacked(id byte, fixed, row, units float64, cuts ...int) *simModel {
	var classes [][]*shape.Class
	for _, n := range cuts {
		c := costs{slice: fixed * (0.05 + 0.9/float64(n)), sliceRow: 0.85 * row / float64(n), endsRow: 0.05 * row, runRow: 0.1 * row}
		cut := flat(n, c, func(rows int) int {
			return int(math.Round(units * math.Sqrt(float64(n)/2) * (1 + math.Log2(float64(rows))/10)))
		}, slices.Sorted(slices.Values(append([]int{32, 128}, allSizes...)))...)
		for _, class := range cut {
			class.Nodes[0].CoreSeconds = 0.04 + c.endsRow*float64(class.Rows)
		}
		classes = append(classes, cut)
	}
	return newSimModel(id, classes...)
}

func sixtyMillion(id byte) *simModel { return stacked(id, 1.9, 0.006, 6, 2, 4, 8) }

func smallModel(id byte) *simModel {
	m := stacked(id, 0.1, 0.0004, 2.5, 2, 4)
	m.Resident = 2 << 20
	return m
}

// newExchange has the 60M model and some small ones, on provers in three zones. One task in 200 stalls.
func newExchange(tb testing.TB, small, provers int, cores float64) *sim {
	fleet := with(faults{stall: 0.005}, separate(provers, cores))
	for i, p := range fleet {
		p.zone = fmt.Sprint(i % 3)
	}
	s := newCluster(tb, 1, prompt, fleet)
	s.sealTime, s.sealers, s.commitTime, s.wiring = 170*time.Millisecond, make([]time.Time, 3), 20*time.Millisecond, 0.12
	s.elect()
	s.mustPublish(sixtyMillion(0))
	for i := range small {
		s.startPublishing(smallModel(byte(1 + i)))
		for !s.models[1+i].published {
			s.advance()
		}
	}
	s.mustPublish()
	return s
}

// version draws the 60M model half of the time, and those after the twelfth once in 74.
func (s *sim) version() *simModel {
	const busy = 12
	switch x := s.rand.Float64(); {
	case x < 0.0135 && len(s.models) > busy:
		return s.models[busy+s.rand.IntN(len(s.models)-busy)]
	case x < 0.5 && len(s.models) > 1:
		return s.models[1+s.rand.IntN(min(busy, len(s.models))-1)]
	}
	return s.models[0]
}

// trade offers live and standard requests from all the tenants but the first two. Half of the standard ones are in files of 5,000.
func (s *sim) trade(d time.Duration, live, standard float64) {
	const file = 5000
	tenant := func() int { return 1 + int(math.Pow(tenants-1, s.rand.Float64())) }
	for end := s.now.Add(d); s.now.Before(end); s.advance() {
		for range s.arrivals(live) {
			s.submit(tenant(), s.version())
		}
		for range s.arrivals(standard / 2) {
			s.submitAs(tenant(), s.version(), service.Standard, deadline)
		}
		for range s.arrivals(standard / 2 / file) {
			if from := tenant(); s.submitJob(from, s.version(), service.Standard, file, deadline) == nil && s.planner != nil {
				s.refused[from] += file
			}
		}
	}
}

// waits summarizes the results that pass a test.
type waits struct {
	n                 int
	p50, p99, slowest float64
}

func (w waits) String() string {
	return fmt.Sprintf("%d results, p50 %.1f s, p99 %.1f s, worst %.1f s", w.n, w.p50, w.p99, w.slowest)
}

func (s *sim) waits(test func(kind) bool) waits {
	var some tally
	for k, latencies := range s.byKind {
		if test(k) {
			some.latencies = append(some.latencies, latencies...)
		}
	}
	return waits{len(some.latencies), some.quantile(0.5), some.quantile(0.99), some.quantile(1)}
}

func (s *sim) waitsOf(class service.Class) waits {
	return s.waits(func(r kind) bool { return r.class == class })
}

// BenchmarkExchange is a simulation of 200 versions, which reports each class's waits and the provers' core-seconds for a result.
func BenchmarkExchange(b *testing.B) {
	for _, c := range []struct {
		name                  string
		small, provers, night int
		cores, live, standard float64
	}{
		{"the 60M model alone", 0, 8, 0, 4, 400, 0},
		{"that at half the speed", 0, 8, 0, 2, 400, 0},
		{"the average hour on 28 cores", 199, 7, 0, 4, 200, 300},
		{"the average hour", 199, 21, 0, 8, 200, 300},
		{"the peak", 199, 21, 40, 8, 2000, 3000},
	} {
		b.Run(c.name, func(b *testing.B) {
			for b.Loop() {
				s := newExchange(b, c.small, c.provers, c.cores)
				s.config.Target = 4 * time.Second
				s.elect()
				s.trade(20*time.Second, c.live, c.standard)
				for i := range c.night {
					s.submitJob(i%2, s.version(), service.Bulk, 100_000, 24*time.Hour)
				}
				s.trade(30*time.Second, c.live, c.standard)
				s.reset()
				s.trade(time.Minute, c.live, c.standard)
				live := func(quiet bool) waits {
					return s.waits(func(r kind) bool { return r.class == service.Live && quiet == (r.model >= 12) })
				}
				b.Logf("%v\nlive: %v\nquiet: %v\nstandard: %v\nbulk: %d a second", s, live(false), live(true), s.waitsOf(service.Standard), s.waitsOf(service.Bulk).n/60)
				b.ReportMetric(s.cost(), "core-s/result")
				b.ReportMetric(s.thinking.Seconds()/60, "planner-cores")
			}
		})
	}
}
