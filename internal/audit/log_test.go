package audit

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/internal/translog/logtest"
	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/receipt/logproof"
)

// These histories are a dishonest operator's. Their chains of hashes are sound.

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func day(text string) time.Time {
	t, _ := time.Parse(time.DateOnly, text)
	return t
}

var march, april = day("2027-03-31"), day("2027-04-02")

// expect audits h, and checks that it finds the given problem, or none.
func expect(t *testing.T, want string, h *logtest.History, log Log) *Report {
	t.Helper()
	log.Source, log.Last = h, h.Size()
	report := must(log.Audit(t.Context(), Options{Models: []receipt.Digest{{}}}))
	if got := strings.Join(report.Problems, "; "); !strings.Contains(got, want) || (got == "") != (want == "") {
		t.Errorf("from %v: found %q, want %q", log.From, got, want)
	}
	return report
}

func TestTheWholeLogIsCheckedWhateverThePeriod(t *testing.T) {
	start := func() *logtest.History { return logtest.New().Fail(march, "acme", "a", "b") }
	for want, h := range map[string]*logtest.History{
		"":                            start().Fail(march, "acm", "ea", "a").Fail(april, "acme", "c"),
		"has an outcome in segment 1": start().Fail(march, "acme", "b"),
		"has an outcome in segment 2": start().Fail(april, "acme", "c", "c"),
		"is dated before segment 1":   start().Fail(day("2027-02-01"), "acme", "c"),
		"is dated before segment 2":   start().Fail(april, "acme", "c").Fail(day("2027-04-01"), "acme", "d"),
	} {
		for _, from := range []string{"", "2027-04-01", "2028-01-01"} {
			expect(t, want, h, Log{From: day(from)})
		}
	}
}

func TestTheArchiveMustExtendAKeptCheckpoint(t *testing.T) {
	h := logtest.New().Fail(march, "acme", "a").Fail(march, "acme", "b").Fail(march, "acme", "c")
	log, ctx := h.Log(), t.Context()
	for _, file := range [][]byte{must(log.Checkpoint(ctx, 3)), must(log.Inclusion(ctx, 3, store.Key{Tenant: "acme", ID: "c"}))} {
		kept := Log{Checkpoints: []logproof.Checkpoint{must(ReadCheckpoint(logtest.Key, file))}, From: april}
		expect(t, "", h.Fork(3).Fail(april, "acme", "d"), kept)
		expect(t, "only the first 2 of the 3", h.Fork(2), kept)

		// The last segment is the same but for one thing.
		for _, change := range []func(*store.Segment){
			func(s *store.Segment) { s.Time = s.Time.Add(1) },
			func(s *store.Segment) { s.Outcomes[0].Header.Key.ID = "dropped" },
			func(s *store.Segment) { s.Outcomes[0].Header.Fingerprint[0]++ },
			func(s *store.Segment) { s.Outcomes[0].Failure = "another reason" },
			func(s *store.Segment) { s.Outcomes = append(s.Outcomes, store.Outcome{Failure: "slipped in"}) },
		} {
			other, last := h.Fork(2), *h.Segments[2]
			last.Outcomes = slices.Clone(last.Outcomes)
			change(&last)
			other.Segments = append(other.Segments, &last)
			expect(t, "does not extend the checkpoint of size 3", other, kept)
		}

		// A result of a model that nobody approved is dated into the period that the checkpoint closed.
		unapproved := store.Outcome{Header: store.Header{Key: store.Key{Tenant: "acme", ID: "d"}, Model: store.Digest{1}}}
		expect(t, "not among those given", h.Fork(3).Add(march, nil, unapproved), kept)

		restored := h.Fork(2)
		restored.Era.Counter++
		report := expect(t, "does not extend", restored.Fail(april, "acme", "d").Fail(april, "acme", "e"), kept)
		if !slices.Equal(report.Restores, []uint64{3}) {
			t.Errorf("the restores are %v", report.Restores)
		}
	}
}

func TestEachAcceptanceMustHaveItsOutcome(t *testing.T) {
	h := logtest.New().Fail(march, "acme", "a")
	accepted := func(header store.Header) Log {
		signed := must(h.Log().Acceptance(t.Context(), store.Status{Header: header, Accepted: march}))
		line := must(json.Marshal(map[string]string{"id": "not signed, and so not believed", "acceptance": string(signed)}))
		return Log{Acceptances: must(ReadAcceptances(logtest.Key, append(line, "\n\n"...))), From: april}
	}
	a := store.Key{Tenant: "acme", ID: "a"}
	if report := expect(t, "", h, accepted(store.Header{Key: a})); report.Acceptances != 1 {
		t.Errorf("%d acceptances were met", report.Acceptances)
	}
	expect(t, `"a" of "rival" was accepted at 2027-03-31T00:00:00Z, and has no outcome`, h, accepted(store.Header{Key: store.Key{Tenant: "rival", ID: "a"}}))
	expect(t, "another input or model", h, accepted(store.Header{Key: a, Model: store.Digest{1}}))
	expect(t, "another input or model", h, accepted(store.Header{Key: a, InputCommitment: store.Digest{1}}))
	if _, err := ReadAcceptances(logtest.Key, []byte(`{"id": "a", "status": "pending"}`)); err == nil {
		t.Error("a 202 with no signature was believed")
	}
}
