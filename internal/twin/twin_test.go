package twin

import (
	"bytes"
	"os"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/body"
	"github.com/sliceproof/sliceproof/internal/codec"
	"github.com/sliceproof/sliceproof/internal/keyring"
	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/internal/translog"
	"github.com/sliceproof/sliceproof/internal/translog/logtest"
	"github.com/sliceproof/sliceproof/internal/vault"
	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/test/knownbug"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// withOvertakenRow returns a twin whose original has one row of "leaver", which decides nothing.
func withOvertakenRow(t *testing.T, withUnlisted bool) (*body.Body, *logtest.History) {
	h := logtest.New()
	h.Card = must(receipt.ParseCard(must(os.ReadFile("../../receipt/testdata/format-1/perceptron.card.json"))))
	batch := receipt.Batch{Rows: 4, PaddingOutput: []byte{0}, Proof: []byte("seal"), Entries: []receipt.Entry{
		{Tenant: "acme", ID: "a", Output: []byte{1}}, {Tenant: "leaver", ID: "secret-claim", Output: []byte{2}},
	}}
	h.Add(time.Unix(1_700_000_000, 0).UTC(), batch.Bytes(), store.Outcome{Header: store.Header{Key: store.Key{Tenant: "acme", ID: "a"}, Model: h.Card.Commitment()}})
	keys, cards := vault.NewKeys(h, vault.NoMaster), translog.StoredCards(h)
	b := must(body.Open(must(makeTwin(t.Context(), keys, 0, h.Segments[0], cards, withUnlisted)), h.Ring))
	if err := Check(t.Context(), keys, b, cards); err != nil {
		t.Fatal(err)
	}
	return b, h
}

func TestAnAuditorGetsNoOvertakenRowOfAnErasedTenant(t *testing.T) {
	for _, withUnlisted := range []bool{true, false} {
		b, h := withOvertakenRow(t, withUnlisted)
		for ring, want := range map[*keyring.Ring]bool{h.Ring: true, h.Ring.WithoutTenant("leaver"): false} {
			if d := must(body.Disclose(b.Segment, ring)); bytes.Contains(d.Segment, []byte("secret-claim")) != want {
				t.Errorf("with %q erased, the auditor gets %q", ring.Record().Disposal.Erased, d.Segment)
			}
		}
	}
}

// checkNeedsTheKey tries the listed tenants' keys alone, as a holder of the keyring could.
func checkNeedsTheKey(t *testing.T, withUnlisted bool) {
	b, h := withOvertakenRow(t, withUnlisted)
	var payload struct{ Seal, Original []byte }
	must(0, codec.Unmarshal(b.Payload, &payload))
	b.Payload = codec.Marshal(payload)
	if _, err := b.Original(h.Ring); err == nil {
		t.Error("the original opens without the key of a tenant that has a row in it")
	}
}

func TestAnOvertakenRowNeedsItsTenantsKey(t *testing.T) { checkNeedsTheKey(t, true) }

func TestAnOvertakenRowThatTheEarlierReleaseEncryptedNeedsItsTenantsKey(t *testing.T) {
	knownbug.Expect(t, "KN11")
	checkNeedsTheKey(t, false)
}
