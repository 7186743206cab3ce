package plan

import (
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/test/knownbug"
)

// A prover with most of the capacity works honestly until the queue is full, and then sits on its tasks.
func TestAProverThatTurnsHostileMakesNoWorkLate(t *testing.T) {
	knownbug.Expect(t, "KN36")
	for seed := uint64(1); seed <= 64 && !t.Failed(); seed++ { // It shows in about one run in ten.
		provers := append(separate(1, 32), separate(1, 2)...)
		s := newCluster(t, seed, prompt, provers)
		s.mustPublish(scorer(1))
		s.run(4000, 2*time.Minute)
		provers[0].delay = never
		s.reset()
		s.expectOnTime()
	}
}
