package audit

import (
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/storage/body"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/translog/logtest"
	"github.com/sliceproof/sliceproof/internal/storage/twin"
	"github.com/sliceproof/sliceproof/internal/storage/vault"
	"github.com/sliceproof/sliceproof/receipt/logproof"
)

// expiry is the act that deletes the first segment, which is of March.
func expiry(retention time.Duration) body.Draft {
	notice := logproof.Expiry{Segment: 1, Retention: retention}.Record(logproof.Nonce{})
	return body.Draft{Notices: [][]byte{notice}, Expiry: store.PositionAt(march, 1)}
}

func TestOnlyAnExpiryThatWasDueFreesAnID(t *testing.T) {
	for want, act := range map[string]body.Draft{
		"":                            expiry(48 * time.Hour),
		"before it is 49h0m0s old":    expiry(49 * time.Hour),
		"before it is 1s old":         expiry(0),
		"than its notice says":        {Notices: expiry(time.Hour).Notices},
		"has an outcome in segment 1": {Expiry: expiry(time.Hour).Expiry},
	} {
		expect(t, want, logtest.New().Fail(march, "acme", "a").Decide(april, act).Fail(april, "acme", "a"), Log{})
	}
	expect(t, "has an outcome in segment 1", logtest.New().Fail(march, "acme", "a").Fail(march, "acme", "a").Decide(april, expiry(time.Hour)), Log{})
	expect(t, "has an outcome in segment 2", logtest.New().Fail(march, "acme", "a").Fail(march, "acme", "b").Decide(april, expiry(time.Hour)).Fail(april, "acme", "b"), Log{})
}

func TestNoExpiryCanPassInSilence(t *testing.T) {
	for _, remove := range []func(*logtest.History){
		func(h *logtest.History) { h.Ring = h.Ring.WithoutPeriods(april.UnixNano(), 0) },
		func(h *logtest.History) { h.Thin(store.Disposal{Before: april.UnixNano()}) },
	} {
		h := logtest.New().Fail(march, "acme", "a", "b").Fail(april, "acme", "c")
		kept := Log{Checkpoints: checkpointOf(t, h)}
		remove(h)
		expect(t, "the outcomes of segment 1 are gone", h, kept)
		if r := expect(t, "", h.Decide(april, expiry(time.Hour)), kept); r.Erased != 2 || r.Expired != 2 || r.Retention != 3600 {
			t.Errorf("the report is %+v", r)
		}
		expectExcusedUntil(t, h, march, april)
	}
}

// expectExcusedUntil gives an audit the acceptances of a request and of a job, from before a deletion and from after it.
func expectExcusedUntil(t *testing.T, h *logtest.History, before, after time.Time) {
	for _, accepted := range []func(time.Time) Log{
		func(at time.Time) Log {
			return Log{Acceptances: []logproof.Acceptance{{Tenant: "acme", ID: "a", Time: at}}}
		},
		func(at time.Time) Log {
			return Log{Jobs: []logproof.JobAcceptance{{Tenant: "acme", Job: "j", Lines: 1, Time: at}}}
		},
	} {
		if r := expect(t, "", h, accepted(before)); r.DeletedAcceptances != 1 || r.Acceptances != 0 {
			t.Errorf("the report is %+v", r)
		}
		expect(t, "no outcome", h, accepted(after))
	}
}

func TestAnErasureExcusesOnlyEarlierAcceptances(t *testing.T) {
	h := logtest.New().Fail(march, "acme", "a").Decide(april, body.Draft{Notices: [][]byte{logproof.Erasure{Tenant: "acme"}.Record(logproof.Nonce{})}})
	h.Ring = h.Ring.WithoutTenant("acme")
	expectExcusedUntil(t, h, march, april.Add(time.Minute))
}

// Anyone can make a twin for any hash, and put any leaf among its padding.
func TestATwinIsHeldToItsSegment(t *testing.T) {
	h := logtest.New().Add(march, nil, failureOf("acme", "a"), failureOf("rival", "a"))
	kept := Log{Heads: []Head{*expect(t, "", h, Log{}).Head}, Checkpoints: checkpointOf(t, h)}
	twinOf := func(h *logtest.History) *logtest.History {
		h = h.Fork(1)
		h.Segments[0] = must(twin.Make(t.Context(), vault.NewKeys(h, vault.NoMaster), 0, h.Segments[0], nil))
		return h
	}
	expect(t, "", twinOf(h), kept)

	other, padded := twinOf(logtest.New().Add(march, nil, failureOf("acme", "a"))), twinOf(h)
	other.Segments[0].Was = kept.Heads[0].Hash
	padded.Segments[0].Dense = append(padded.Segments[0].Dense, store.Digest{1})
	padded.Segments[0].Root = padded.Segments[0].Leaves().Root()
	expect(t, "is not the encryption of", other, Log{Heads: kept.Heads})
	expect(t, "is not the encryption of", padded, Log{})

	h = twinOf(h).Decide(april, body.Draft{Notices: [][]byte{logproof.Erasure{Tenant: "acme"}.Record(logproof.Nonce{})}})
	h.Ring = h.Ring.WithoutTenant("acme")
	expect(t, "", h, kept)
	expect(t, "add a checkpoint", h, Log{Heads: kept.Heads})
	expectExcusedUntil(t, h, march, april.Add(time.Minute))
}
