package plan

import (
	"fmt"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/command"
)

// A backlog is bulk jobs of the 60M model on provers of 8 cores in three regions, beside calls to six small models that are due in a second.
type backlog struct {
	provers int
	// target is the cluster's, and memory is as in a Config.
	target time.Duration
	memory float64
	calls  float64
	// firstSpeed is that of one prover, where the others have 1.
	firstSpeed float64
}

// play returns the bulk lines a second, and the calls' waits.
func (c backlog) play(tb testing.TB, length time.Duration) (s *sim, rate float64, calls waits) {
	const first = 9 // Trials on the whole fleet would take most of the test's time.
	provers := with(faults{stall: 0.005, reports: true}, separate(c.provers, 8))
	for i, p := range provers {
		p.taskCores, p.zone, p.distance = 4, fmt.Sprint(i%3), []time.Duration{0, 50 * time.Millisecond, 70 * time.Millisecond}[i%3]
	}
	provers[0].host.speed = c.firstSpeed
	s = newCluster(tb, 1, prompt, provers[:first])
	s.sealTime, s.sealers, s.commitTime, s.rowTime = 100*time.Millisecond, make([]time.Time, 6), 90*time.Millisecond, 5*time.Microsecond
	for id := range byte(inLineModels) {
		m := stacked(id, 0.05, 0.0004, 1, 1)
		m.Resident = 2 << 20
		s.mustPublish(m)
	}
	large := sixtyMillion(inLineModels)
	s.mustPublish(large)
	s.join(provers[first:]...)
	s.config.Target, s.config.Memory, s.config.StoringOverlap = c.target, c.memory, 8
	s.piecesAtOnce = 4
	s.handOver()
	serve := func(d time.Duration) {
		for end := s.now.Add(d); s.now.Before(end); s.advance() {
			for range s.arrivals(c.calls) {
				s.submitAs(2+s.anyOf(tenants-2), s.models[s.anyOf(inLineModels)], service.Live, time.Second)
			}
		}
	}
	serve(5 * time.Second)
	for i := range 2 * c.provers {
		s.submitJob(i%2, large, service.Bulk, 100_000, 24*time.Hour)
	}
	serve(30 * time.Second)
	s.reset()
	serve(length)
	return s, float64(s.waitsOf(service.Bulk).n) / length.Seconds(), s.waitsOf(service.Live)
}

func TestABacklogPassesFiftyThousandASecondBesideCallsDueInASecond(t *testing.T) {
	t.Parallel()
	s, rate, calls := backlog{63, time.Second, 4, 2400, 1}.play(t, 10*time.Second)
	if rate < 50_000 || calls.p99 > 1.5 || sum(s.refused) > 0 {
		t.Errorf("%.0f lines a second, beside %v: %v", rate, calls, s)
	}
	if row := s.planner.meter.Storing(1) - s.planner.meter.Storing(0); row < s.rowTime.Seconds()/2 || row > 2*s.rowTime.Seconds() {
		t.Errorf("a row takes %v to store, and is thought to take %.1f µs", s.rowTime, 1e6*row)
	}
}

func TestOneVeryFastProverMakesNoStragglersOfABacklog(t *testing.T) {
	t.Parallel()
	s, rate, _ := backlog{21, prompt.Target, 3, 160, 3}.play(t, 30*time.Second)
	copied := 0
	for _, n := range s.incidents[command.Straggled] {
		copied += n
	}
	if rate < 18_000 || copied > 100 {
		t.Errorf("%.0f lines a second, and %d stragglers: %v", rate, copied, s)
	}
}

func BenchmarkBacklog(b *testing.B) {
	for _, c := range []backlog{
		{21, prompt.Target, 1, 160, 1}, {21, prompt.Target, 2, 160, 1},
		{63, time.Second, 1, 2400, 1}, {63, time.Second, 4, 2400, 1}, {63, prompt.Target, 4, 2400, 1}, {126, time.Second, 8, 2400, 1},
	} {
		b.Run(fmt.Sprintf("cores=%d,target=%v,memory=%v", 8*c.provers, c.target, c.memory), func(b *testing.B) {
			for b.Loop() {
				const length = 30 * time.Second
				s, rate, calls := c.play(b, length)
				b.Logf("%v\ncalls: %v; a row is stored in %.1f µs", s, calls, 1e6*(s.planner.meter.Storing(1)-s.planner.meter.Storing(0)))
				b.ReportMetric(rate, "lines/s")
				b.ReportMetric(calls.p99, "p99-s")
				b.ReportMetric(s.coreSeconds/length.Seconds()/float64(8*c.provers), "busy")
				b.ReportMetric(s.thinking.Seconds()/length.Seconds(), "planner-cores")
			}
		})
	}
}
