package scheduler_test

import (
	"slices"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/node/deploy"
)

// together has the scheduler hear of both models' requests at once, and checks their results.
func (r *rig) together() {
	r.following.Lock()
	requests := slices.Concat(r.accept(2), r.acceptFor("rival", 2, time.Now()))
	r.following.Unlock()
	r.results(requests)
}

// Batches share a stack only if that keeps them within the target latency, so no machine may be too slow for that either.
func TestTwoVersionsShareAStack(t *testing.T) {
	t.Parallel()
	r := newRigFor(t, deploy.Plan{Gateways: 2, Provers: 1, Deadline: roomy, TargetLatency: roomy / 4})
	r.within = roomy / 4
	r.publish("rival", rival())
	r.startProver("prover-1", "")
	stored := 0.0
	r.eventually("there have been fewer stacks than batches", func() bool {
		r.together()
		stored += 4
		r.eventually("they are counted", func() bool { return r.metric("outcomes_total") == stored })
		return int(r.metric("stacks_total")) < r.log.count("batch proved", "trial=false")
	})
}

func TestSpoiledStacksCostOnlyTime(t *testing.T) {
	for fault, sign := range map[string][]string{
		"corrupt=0.25": {"prover cheated", "stack "},
		"replay=0.25":  {"prover cheated", "stack "},
		"lie=0.25":     {"prover failed", "stack "},
	} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, roomy)
			r.publish("rival", rival())
			// Provers that are all banned still get the work.
			r.startProver("prover-1", fault)
			r.startProver("prover-2", fault)
			r.eventually("a stack has been spoiled", func() bool {
				r.together()
				return r.log.count(sign...) > 0
			})
		})
	}
}
