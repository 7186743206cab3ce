package plan

import (
	"fmt"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/service"
)

// An experiment: the brief's load, by the target latency and by a fraction of the slices' fixed cost.
func TestFrontier(t *testing.T) {
	for _, provers := range []int{8, 16} {
		for _, target := range []time.Duration{2, 3, 5, 10} {
			for _, fixed := range []float64{1, 0.7, 0.5} {
				t.Run(fmt.Sprint(provers, target, fixed), func(t *testing.T) {
					t.Parallel()
					s := newCluster(t, 1, Config{Deadline: deadline, Target: target * time.Second}, with(faults{stall: 0.005}, separate(provers, 4)))
					s.sealTime, s.sealers, s.commitTime, s.wiring = 120*time.Millisecond, make([]time.Time, 2), 20*time.Millisecond, 0.12
					s.elect()
					s.mustPublish(stacked(0, 1.9*fixed, 0.006, 6*fixed, 2, 4, 8))
					s.trade(40*time.Second, 400, 0)
					s.reset()
					s.trade(4*time.Minute, 400, 0)
					w := s.waitsOf(service.Live)
					fmt.Printf("%2d provers, target %2d s, fixed x%.1f: p50 %.2f p99 %.2f, %.1f core-ms, %d requests a stack\n", provers, target, fixed, w.p50, w.p99, 1e3*s.cost(), w.n/max(1, s.stacks))
				})
			}
		}
	}
}
