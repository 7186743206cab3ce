package plan

import (
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/workload"
)

func TestInLineWorkStaysInTheSchedulersRegion(t *testing.T) {
	t.Parallel()
	eachSeed(t, func(t *testing.T, seed uint64) {
		s := newInLineSim(t, seed, time.Second)
		for i, p := range s.provers {
			p.distance = []time.Duration{0, 50 * time.Millisecond, 70 * time.Millisecond}[i%3]
		}
		// abroad serves for a minute, and returns the distant provers' shares of the in-line work and of the rest.
		abroad := func() (inLine, other float64) {
			for _, p := range s.provers {
				p.spent.inLine, p.spent.other = 0, 0
			}
			s.serve(time.Minute, func() {
				for range s.arrivals(800) {
					s.submitAs(s.otherTenants(), s.large, service.Standard, deadline)
				}
			})
			var allInLine, allOther float64
			for _, p := range s.provers {
				if allInLine, allOther = allInLine+p.spent.inLine, allOther+p.spent.other; p.distance > 0 {
					inLine, other = inLine+p.spent.inLine, other+p.spent.other
				}
			}
			return inLine / allInLine, other / allOther
		}
		inLine, other := abroad()
		if t.Log(inLine, other, s.inLine()); inLine > 0.1 || other < 0.6 {
			t.Errorf("two thirds of the provers are far, and do %.2f of the in-line work and %.2f of the rest", inLine, other)
		}
		s.kill(s.provers[0], s.provers[3])
		if inLine, _ := abroad(); inLine < 0.9 || s.busy > 0 {
			t.Errorf("once the near provers are lost, the others do %.2f of the in-line work, and %d calls are refused", inLine, s.busy)
		}
		s.drain()
	})
}

func TestANewSchedulerProvesTheOpenInLineCallsInOneBatchOfEachVersion(t *testing.T) {
	t.Parallel()
	everySeed(t, func(t *testing.T, seed uint64) {
		s := newInLineSim(t, seed, time.Second)
		for s.serve(10*time.Second, func() {}); len(s.planner.work.Batches) < 2; {
			s.serve(step, func() {})
		}
		s.elect()
		batches := map[*workload.Batch]bool{}
		for len(s.open) > 0 {
			for _, b := range s.planner.work.Batches {
				batches[b] = true
			}
			s.advance()
		}
		for b := range batches {
			if b.Recovered || b.Convoy == nil {
				t.Errorf("batch %s is the last scheduler's, or in no convoy", b.ID)
			}
		}
		if len(batches) == 0 || len(batches) > inLineModels {
			t.Errorf("%d versions had %d batches", inLineModels, len(batches))
		}
	})
}
