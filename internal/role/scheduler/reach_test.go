package scheduler

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/pulse"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/pki"
	"github.com/sliceproof/sliceproof/internal/role/proverapi"
)

func TestANewTermExpectsNoProverThatWasLostWithTheLastScheduler(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &Candidate{callers: callers{since: time.Now().Add(-time.Minute), heard: map[pki.Identity]time.Time{}}}
		for _, name := range []string{"lost", "near", "far"} {
			go func() {
				for ok := true; ok; ok = name != "lost" && t.Context().Err() == nil {
					c.tellOffice(t.Context(), pki.Identity{Name: name, Role: cluster.Prover}, &proverapi.Office{})
					time.Sleep(map[string]time.Duration{"near": time.Millisecond, "far": 200 * time.Millisecond}[name])
				}
			}()
		}
		expect := func(after time.Duration, want int) {
			t.Helper()
			if time.Sleep(after); c.callers.expectedProvers() != want {
				t.Errorf("it expects %d provers, and not %d", c.callers.expectedProvers(), want)
			}
		}
		expect(100*time.Millisecond, 3)
		c.rouse()
		expect(100*time.Millisecond, 3) // since the far one may be on its way
		expect(pulse.MinLimit, 2)
		time.Sleep(time.Second)
		t.Cleanup(func() { time.Sleep(time.Second) }) // for the provers to end
	})
}
