package scheduler_test

import "testing"

func TestASmallStacksSealIsStoredThin(t *testing.T) {
	t.Parallel()
	r := newRig(t, roomy)
	r.startProver("prover-1", "")
	requests := r.accept(1)
	r.results(requests)
	b := must(r.store.Body(t.Context(), r.outcome(requests[0]).Segment))
	if seal := must(b.Proof()); 5*len(b.Payload) > 4*len(seal) {
		t.Errorf("the payload has %d bytes, and its seal %d", len(b.Payload), len(seal))
	}
}
