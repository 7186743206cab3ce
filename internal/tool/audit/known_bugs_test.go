package audit

import (
	"testing"

	"github.com/sliceproof/sliceproof/internal/storage/body"
	"github.com/sliceproof/sliceproof/internal/storage/translog/logtest"
	"github.com/sliceproof/sliceproof/internal/storage/twin"
	"github.com/sliceproof/sliceproof/internal/storage/vault"
	"github.com/sliceproof/sliceproof/receipt/logproof"
	"github.com/sliceproof/sliceproof/test/knownbug"
)

func TestAnErasureHidesNoOtherTenantsOldOutcome(t *testing.T) {
	knownbug.Expect(t, "AC13")
	if r := auditOfAHiddenOldOutcome(t); r.ProblemCount == 0 {
		t.Errorf("%d outcomes pass for the erased tenant's", r.Erased)
	}
}

func TestAnAuditCountsTheErasedOutcomesWhoseOwnersItCannotCheck(t *testing.T) {
	if r := auditOfAHiddenOldOutcome(t); r.Unowned != 2 {
		t.Errorf("it counts %d", r.Unowned)
	}
}

func TestAnAcceptanceExposesAHiddenOldOutcome(t *testing.T) {
	finds(t, `"a" of "rival" was accepted`, auditOfAHiddenOldOutcome(t, logproof.Acceptance{Tenant: "rival", ID: "a", Time: march}))
}

func auditOfAHiddenOldOutcome(t *testing.T, accepted ...logproof.Acceptance) *Report {
	h := logtest.New().Add(march, nil, failureOf("acme", "a"), failureOf("rival", "a"))
	kept := Log{Checkpoints: checkpointOf(t, h), Acceptances: accepted}
	h.Segments[0] = must(twin.Make(t.Context(), vault.NewKeys(h, vault.NoMaster), 0, h.Segments[0], nil))
	h.Decide(april, body.Draft{Notices: [][]byte{logproof.Erasure{Tenant: "acme"}.Record(logproof.Nonce{})}})
	h.Ring = h.Ring.WithoutTenant("acme")
	for i := range h.Segments[0].Outcomes {
		h.Segments[0].Outcomes[i].Header.Key.Tenant = "acme"
	}
	kept.Source, kept.Last = h, h.Size()
	return must(kept.Audit(t.Context(), Options{}))
}
