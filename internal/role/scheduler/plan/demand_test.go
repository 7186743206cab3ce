package plan

import (
	"testing"
	"time"
)

// The autoscaler here is Kubernetes' without its delay: every 15 s it sets the number of provers to the metric.
func TestAnAutoscalerFollowsTheTraffic(t *testing.T) {
	t.Parallel()
	spare := separate(200, 2)
	s := newPromptSim(t, spare[:1])
	live, spare := spare[:1:1], spare[1:]
	for _, phase := range []struct {
		rate        float64
		least, most int
	}{{400, 6, 9}, {1600, 24, 36}, {100, 2, 3}} {
		var counts []int
		for step := range 32 {
			if step == 20 {
				s.drain()
				s.reset()
			}
			s.run(phase.rate, 15*time.Second)
			wanted := s.planner.Snapshot().ProversWanted
			for ; len(live) < wanted; live, spare = append(live, spare[0]), spare[1:] {
				s.join(spare[0])
			}
			for ; len(live) > wanted; live = live[:len(live)-1] {
				s.kill(live[len(live)-1])
			}
			counts = append(counts, wanted)
		}
		s.keptPromises()
		t.Logf("at %v a second: %v provers, and then a p99 of %.1f s", phase.rate, counts, s.quantile(0.99))
		if last := counts[len(counts)-1]; last < phase.least || last > phase.most || sum(s.refused) > 0 {
			t.Errorf("at %v a second it settled on %d provers, and refused %v", phase.rate, last, sum(s.refused))
		}
	}
}
