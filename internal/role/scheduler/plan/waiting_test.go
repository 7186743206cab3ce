package plan

import (
	"slices"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/batcher"
)

func TestOperatorsAreToldWhatRequestsWaitFor(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		prepare func(*sim)
		rate    float64
		want    batcher.Reason
	}{
		"light load":  {func(*sim) {}, 35, batcher.Filling},
		"overload":    {func(*sim) {}, 10_000, batcher.BusyProvers},
		"few provers": {func(s *sim) { s.kill(s.provers[1:]...) }, 35, batcher.FixedCosts},
		"slow stores": {func(s *sim) { s.commitTime = 6 * time.Second }, 35, batcher.BusyStores},
		"no provers":  {func(s *sim) { s.kill(s.provers...) }, 35, batcher.NoProver},
	} {
		s, seen := newPromptSim(t, separate(8, 4)), false
		c.prepare(s)
		for range 300 {
			s.run(c.rate, 200*time.Millisecond)
			waits, total := s.planner.Summary().Waiting, 0
			for _, w := range waits {
				total += w.Requests
			}
			if total != len(s.open) {
				t.Fatalf("%s: %d requests are open, and the waits are %v", name, len(s.open), waits)
			}
			seen = seen || slices.ContainsFunc(waits, func(w batcher.Wait) bool { return w.For == c.want.String() })
		}
		if !seen {
			t.Errorf("%s: no request was said to wait for %s", name, c.want.String())
		}
	}
}
