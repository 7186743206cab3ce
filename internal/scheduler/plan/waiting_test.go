package plan

import (
	"slices"
	"testing"
	"time"
)

func TestOperatorsAreToldWhatRequestsWaitFor(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		prepare func(*sim)
		rate    float64
		want    reason
	}{
		"light load":  {func(*sim) {}, 35, filling},
		"overload":    {func(*sim) {}, 10_000, busyProvers},
		"few provers": {func(s *sim) { s.kill(s.provers[1:]...) }, 35, fixedCosts},
		"slow stores": {func(s *sim) { s.commitTime = 6 * time.Second }, 35, busyStores},
		"no provers":  {func(s *sim) { s.kill(s.provers...) }, 35, noProver},
	} {
		s, seen := newPromptSim(t, separate(8, 4)), false
		c.prepare(s)
		for range 300 {
			s.run(c.rate, 200*time.Millisecond)
			waits, total := s.planner.Waiting(), 0
			for _, w := range waits {
				total += w.Requests
			}
			if total != len(s.open) {
				t.Fatalf("%s: %d requests are open, and the waits are %v", name, len(s.open), waits)
			}
			seen = seen || slices.ContainsFunc(waits, func(w Wait) bool { return w.For == reasonTexts[c.want] })
		}
		if !seen {
			t.Errorf("%s: no request was said to wait for %s", name, reasonTexts[c.want])
		}
	}
}
