package twin

import (
	"bytes"
	"errors"
	"os"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/storage/body"
	"github.com/sliceproof/sliceproof/internal/storage/keyring"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/translog"
	"github.com/sliceproof/sliceproof/internal/storage/translog/logtest"
	"github.com/sliceproof/sliceproof/internal/storage/vault"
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
	h.Card = must(receipt.ParseCard(must(os.ReadFile("../../../receipt/testdata/format-1/perceptron.card.json"))))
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

// Release 0.1.0 could write a segment after the migration, and release 0.2.0 then destroy some of its keys.
func TestATwinLacksWhatHasNoKeyAnyMore(t *testing.T) {
	when := time.Unix(1_700_000_000, 0).UTC()
	for name, c := range map[string]struct {
		ring         *keyring.Ring
		acme, leaver error
	}{
		"erased":  {logtest.Ring.WithoutTenant("leaver"), nil, keyring.ErrErased},
		"expired": {logtest.Ring.WithoutPeriods(when.UnixNano()+1, 0), store.ErrExpired, store.ErrExpired},
	} {
		t.Run(name, func(t *testing.T) {
			h := logtest.New()
			h.Card = must(receipt.ParseCard(must(os.ReadFile("../../../receipt/testdata/format-1/perceptron.card.json"))))
			batch := receipt.Batch{Rows: 4, PaddingOutput: []byte{0}, Proof: []byte("seal"), Entries: []receipt.Entry{
				{Tenant: "acme", ID: "a", Output: []byte{1}}, {Tenant: "leaver", ID: "secret-claim", Output: []byte{2}},
			}}
			var outcomes []store.Outcome
			for row, e := range batch.Entries {
				outcomes = append(outcomes, store.Outcome{Header: store.Header{Key: store.Key{Tenant: e.Tenant, ID: e.ID}, Model: h.Card.Commitment()}, Row: row})
			}
			h.Add(when, batch.Bytes(), outcomes...).Ring = c.ring
			_, old := h.Segments[0].Encode()
			keys, cards := vault.NewKeys(h, vault.NoMaster), translog.StoredCards(h)
			s, err := Make(t.Context(), keys, 0, h.Segments[0], cards)
			if err != nil {
				t.Fatal(err)
			}
			data, head := s.Encode()
			form := c.ring.Record().Disposal.FormOf(data)
			if head != old || store.SegmentHash(data) != old.Hash || form != (store.Form{}) || len(s.Outcomes) != 2 || bytes.Contains(data, []byte("secret-claim")) {
				t.Errorf("the twin has the form %+v, and is %q", form, data)
			}
			b := must(body.Open(s, c.ring))
			for tenant, want := range map[string]error{"acme": c.acme, "leaver": c.leaver} {
				if rows, err := b.Rows(tenant); !errors.Is(err, want) || want == nil && rows[0].Header.Key.ID != "a" {
					t.Errorf("the rows of %s are %v: %v", tenant, rows, err)
				}
			}
			if err := Check(t.Context(), keys, b, cards); !errors.Is(err, c.leaver) {
				t.Error("an audit would say:", err)
			}
		})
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
