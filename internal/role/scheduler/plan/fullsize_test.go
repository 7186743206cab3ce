package plan

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
)

// A fullSize is 24 provers of 8 cores in three regions, which have only had the trials of six small models and the 60M model.
type fullSize struct {
	*sim
	large *simModel
	// owed are the lines of each class that have not made up a job yet.
	owed [service.Classes]float64
	// busy counts the refused requests of each class, and ordinary the live ones that were not in line.
	busy     [service.Classes]int
	ordinary int
	// perFive has the results in each five seconds.
	perFive []int
}

// A mix is requests a second. The calls go to the small models, and all others to the 60M model.
type mix struct{ calls, live, standard, files, bulk float64 }

var (
	peak       = mix{2400, 600, 1000, 2000, 4000}
	twiceAPeak = mix{3600, 900, 1500, 4000, 10_000}
	farPastIt  = mix{4800, 1500, 2500, 6000, 12_000}
)

func newFullSize(tb testing.TB, seed uint64) *fullSize {
	provers := with(faults{stall: 0.005, reports: true}, separate(24, 8))
	for i, p := range provers {
		p.taskCores, p.zone, p.distance = 4, fmt.Sprint(i%3), []time.Duration{0, 50 * time.Millisecond, 70 * time.Millisecond}[i%3]
	}
	s := &fullSize{sim: newCluster(tb, seed, Config{Deadline: deadline, Target: prompt.Target, Memory: 3, StoringOverlap: 8}, provers)}
	s.sealTime, s.sealers, s.commitTime, s.rowTime = 60*time.Millisecond, make([]time.Time, 6), 70*time.Millisecond, 5*time.Microsecond
	s.piecesAtOnce, s.recordTime = 4, 80*time.Millisecond
	for id := range byte(inLineModels) {
		m := stacked(id, 0.05, 0.0002, 0.75, 1)
		m.Resident = 2 << 20
		s.mustPublish(m)
	}
	s.large = sixtyMillion(inLineModels)
	s.large.bias = 1.4 // on threads, and not whole cores
	s.mustPublish(s.large)
	return s
}

// offer plays a mix from 2,000 tenants. The calls ask for some wait.
func (s *fullSize) offer(d time.Duration, m mix, within time.Duration) {
	const allTenants, jobLines = 2000, 2000
	lone := func(rate float64, model func() *simModel, class service.Class, within time.Duration) {
		for range s.arrivals(rate) {
			if r := s.submitAs(s.anyOf(allTenants), model(), class, within); r == nil {
				s.busy[class]++
			} else if class == service.Live && r.Lane != service.InLine {
				s.ordinary++
			}
		}
	}
	jobs := func(rate float64, class service.Class, within time.Duration) {
		for s.owed[class] += rate * step.Seconds(); s.owed[class] >= jobLines; s.owed[class] -= jobLines {
			if s.submitJob(s.anyOf(allTenants), s.large, class, jobLines, within) == nil {
				s.busy[class] += jobLines
			}
		}
	}
	large := func() *simModel { return s.large }
	for start, counted := s.now, len(s.latencies); s.now.Sub(start) < d; {
		lone(m.calls, func() *simModel { return s.models[s.anyOf(inLineModels)] }, service.Live, within)
		lone(m.live, large, service.Live, 2*time.Second)
		lone(m.standard, large, service.Standard, deadline)
		jobs(m.files, service.Standard, deadline)
		jobs(m.bulk, service.Bulk, 24*time.Hour)
		if s.advance(); s.now.Sub(start)%(5*time.Second) == 0 {
			s.perFive, counted = append(s.perFive, (len(s.latencies)-counted)/5), len(s.latencies)
		}
	}
}

func (s *fullSize) calls() waits { return s.waits(func(k kind) bool { return k.model < inLineModels }) }

func (s *fullSize) largeLive() waits {
	return s.waits(func(k kind) bool { return k.model == inLineModels && k.class == service.Live })
}

func (s *fullSize) String() string {
	seconds := s.now.Sub(s.since).Seconds()
	calls, large := s.calls(), s.largeLive()
	return strings.Join([]string{
		fmt.Sprintf("calls %.2f, %.2f s; the 60M model %.2f, %.2f s; standard %v", calls.p50, calls.p99, large.p50, large.p99, s.waitsOf(service.Standard)),
		fmt.Sprintf("refused %v, %d calls not in line", s.busy, s.ordinary),
		fmt.Sprintf("%.0f%% busy, %.1f stacks a second, %.5f core-s each", 100*s.coreSeconds/seconds/192, float64(s.stacks)/seconds, s.cost()),
		fmt.Sprint("results a second ", s.perFive),
	}, "; ")
}

// BenchmarkFullSize is a simulation. Run it with -benchtime 1x -v.
func BenchmarkFullSize(b *testing.B) {
	for _, c := range []struct {
		name string
		mix
		within time.Duration
	}{
		{"calls", mix{calls: 2400}, time.Second}, {"many calls", mix{calls: 10_000}, time.Second},
		{"half a second", mix{calls: 2400}, time.Second / 2}, {"a quarter", mix{calls: 2400}, time.Second / 4},
		{"the peak", peak, time.Second}, {"twice", twiceAPeak, time.Second}, {"2.7 times", farPastIt, time.Second},
	} {
		b.Run(c.name, func(b *testing.B) {
			for b.Loop() {
				s := newFullSize(b, 1)
				s.offer(100*time.Second, c.mix, c.within)
				b.Log(s)
			}
		})
	}
}

// The provers have shown little when the load comes, and in-line tasks then end by the hundred in each second.
func TestAColdClusterTakesOverTwiceThePeak(t *testing.T) {
	t.Parallel()
	eachSeed(t, func(t *testing.T, seed uint64) {
		s := newFullSize(t, seed)
		s.offer(45*time.Second, farPastIt, time.Second)
		if s.busy != [service.Classes]int{} || s.ordinary > 0 || s.calls().p99 > 1 {
			t.Error(s)
		}
	})
}

func TestAColdClusterHasRoomInLineForTenThousandCallsASecond(t *testing.T) {
	t.Parallel()
	everySeed(t, func(t *testing.T, seed uint64) {
		s := newFullSize(t, seed)
		if s.offer(8*time.Second, mix{calls: 10_000}, time.Second); s.busy[service.Live]+s.ordinary > 0 || s.calls().p99 > 1 {
			t.Error(s)
		}
	})
}

// The 60M model's rows take a sixth of the provers' time. If some left the lane, they would have small batches of their own.
func TestTheLaneGrowsToHoldASteadyLoad(t *testing.T) {
	t.Parallel()
	eachSeed(t, func(t *testing.T, seed uint64) {
		s, load := newFullSize(t, seed), mix{calls: 500, live: 3600}
		s.offer(20*time.Second, load, time.Second)
		s.ordinary = 0
		if s.offer(5*time.Second, load, time.Second); s.ordinary > 0 {
			t.Error(s)
		}
	})
}
