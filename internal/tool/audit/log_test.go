package audit

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/sliceproof/sliceproof/internal/storage/body"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/translog/logtest"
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
	h := logtest.New().Add(march, nil, failureOf("acme", "a")).Add(march, nil, failureOf("acme", "b")).Add(march, nil, failureOf("acme", "c"))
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
		unapproved, payload := result("d")
		unapproved.Header.Model[0]++
		expect(t, "not among those given", h.Fork(3).Add(march, payload, unapproved), kept)

		restored := h.Fork(2)
		restored.Current.Counter++
		report := expect(t, "does not extend", restored.Fail(april, "acme", "d").Fail(april, "acme", "e"), kept)
		if !slices.Equal(report.Restores, []uint64{3}) {
			t.Errorf("the restores are %v", report.Restores)
		}
	}
}

// The entry is in the header, so such a change leaves the checkpoint's root as it was.
func TestABodyCannotChangeUnderItsEntry(t *testing.T) {
	for want, change := range map[string]func(*store.Segment){
		"stored under another ID":     func(s *store.Segment) { s.Outcomes[0].Header.Key.ID = "dropped" },
		"the log has another outcome": func(s *store.Segment) { s.Outcomes[0].Failure = "another reason" },
		"has no one section":          func(s *store.Segment) { s.Outcomes = append(s.Outcomes, store.Outcome{Failure: "slipped in"}) },
		"does not fit its outcomes":   func(s *store.Segment) { s.Outcomes = s.Outcomes[:1] },
		"can't be decrypted":          func(s *store.Segment) { s.Sections[0][0]++ },
		"its entry in the log is not": func(s *store.Segment) {
			s.Outcomes, s.Overtaken = s.Outcomes[:1], map[int]store.Outcome{1: s.Outcomes[1]}
		},
	} {
		h := logtest.New().Fail(march, "acme", "a", "b")
		kept := Log{Checkpoints: checkpointOf(t, h), From: april}
		change(h.Segments[0])
		expect(t, want, h, kept)
	}
}

func TestEachAcceptanceMustHaveItsOutcome(t *testing.T) {
	h := logtest.New().Fail(march, "acme", "a")
	accepted := func(header store.Header) Log {
		signed := must(h.Log().Acceptance(t.Context(), store.Status{Header: header, Accepted: march}))
		line := must(json.Marshal(map[string]string{"id": "not signed, and so not believed", "acceptance": string(signed)}))
		l := Log{From: april}
		must(0, l.ReadAcceptances(logtest.Key, append(line, "\n\n"...)))
		return l
	}
	a := store.Key{Tenant: "acme", ID: "a"}
	if report := expect(t, "", h, accepted(store.Header{Key: a})); report.Acceptances != 1 {
		t.Errorf("%d acceptances were met", report.Acceptances)
	}
	expect(t, `"a" of "rival" was accepted at 2027-03-31T00:00:00Z, and has no outcome`, h, accepted(store.Header{Key: store.Key{Tenant: "rival", ID: "a"}}))
	expect(t, "another input or model", h, accepted(store.Header{Key: a, Model: store.Digest{1}}))
	expect(t, "another input or model", h, accepted(store.Header{Key: a, InputCommitment: store.Digest{1}}))
	if err := new(Log).ReadAcceptances(logtest.Key, []byte(`{"id": "a", "status": "pending"}`)); err == nil {
		t.Error("a 202 with no signature was believed")
	}
}

// result returns an outcome, and the payload of a batch that has it in a row and has no true seal.
func result(id string) (store.Outcome, []byte) {
	b := receipt.Batch{Rows: 1, Slices: 1, Entries: []receipt.Entry{{Tenant: "acme", ID: id}}}
	return store.Outcome{Header: store.Header{Key: store.Key{Tenant: "acme", ID: id}}}, b.Bytes()
}

func checkpointOf(t *testing.T, h *logtest.History) []logproof.Checkpoint {
	return []logproof.Checkpoint{must(ReadCheckpoint(logtest.Key, must(h.Log().Checkpoint(t.Context(), h.Size()))))}
}

// A result that has no row has no leaf, so it can be slipped under a checkpoint.
func TestADroppedRequestCannotBeExcusedInAnEarlierPeriod(t *testing.T) {
	dropped, payload := result("dropped")
	accepted := []logproof.Acceptance{{Tenant: "acme", ID: "dropped"}}

	h := logtest.New().Add(march, nil, store.Outcome{Header: store.Header{Key: store.Key{Tenant: "acme", ID: "a"}}, Failure: "too late"})
	kept := checkpointOf(t, h)
	h.Segments[0].Outcomes = append(h.Segments[0].Outcomes, dropped)
	expect(t, "segment 1: not a well-formed batch", h, Log{From: april, Checkpoints: kept, Acceptances: accepted})

	dropped.Header.InputCommitment[0]++ // which no leaf has, but for its row's
	expect(t, `row 0 is not request "dropped"`, logtest.New().Add(march, payload, dropped), Log{From: april})

	dropped.Header.InputCommitment[0]--
	h = logtest.New().Add(march, payload, dropped)
	_, head := h.Segments[0].Encode()
	expect(t, "", h, Log{From: april, Heads: []Head{Head(head)}})
	expect(t, "segment 1: the card", h, Log{From: april, Heads: []Head{Head(head)}, Acceptances: accepted})
}

// An entry has its time modulo 2^64 nanoseconds, which is 584 years.
func TestASegmentCannotLeaveItsPeriodUnderACheckpoint(t *testing.T) {
	for _, quarter := range []time.Duration{1 << 62, -1 << 62} {
		h := logtest.New().Fail(march, "acme", "a")
		kept := checkpointOf(t, h)
		for range 4 {
			h.Segments[0].Time = h.Segments[0].Time.Add(quarter)
		}
		expect(t, "which its entry in the log can't hold", h, Log{From: march, Until: april, Checkpoints: kept})
	}
}

func TestEverySegmentAfterAKeptHeadIsVerified(t *testing.T) {
	h := logtest.New().Fail(march, "acme", "a")
	kept := expect(t, "", h, Log{Until: april}).Head
	if r := expect(t, "", h.Fail(march, "acme", "c", "d"), Log{From: april, Heads: []Head{*kept}}); r.Earlier != 2 {
		t.Errorf("%d outcomes are said to be dated into the closed period", r.Earlier)
	}
	unapproved, payload := result("b")
	unapproved.Header.Model[0]++
	expect(t, "not among those given", h.Add(march, payload, unapproved), Log{From: april, Heads: []Head{*kept}})
}

// No circuit sees a name, and a seal holds for a digest with p added to a limb.
func TestAResultMustBeOneWhoseReceiptCanVerify(t *testing.T) {
	for want, e := range map[string]receipt.Entry{
		"tenant: must be":      {Tenant: "acme\u200b", ID: "a"},
		"id: must be":          {Tenant: "acme", ID: "a "},
		"its input commitment": {Tenant: "acme", ID: "a", InputCommitment: receipt.Digest{3: 0x80}},
	} {
		b := receipt.Batch{Rows: 1, Entries: []receipt.Entry{e}}
		h := store.Header{Key: store.Key{Tenant: e.Tenant, ID: e.ID}, InputCommitment: e.InputCommitment}
		expect(t, want, logtest.New().Add(march, b.Bytes(), store.Outcome{Header: h}), Log{From: april})
	}
}

// A later audit takes whatever a head covers as verified.
func TestAFirstAuditVerifiesAllThatItsHeadCovers(t *testing.T) {
	unapproved, payload := result("b")
	unapproved.Header.Model[0]++
	h := logtest.New().Add(march, payload, unapproved)
	for _, log := range []Log{{From: april}, {Until: march}} {
		expect(t, "not among those given", h, log)
	}
	if r := expect(t, "", logtest.New().Fail(march, "acme", "a"), Log{From: april}); r.Earlier != 1 {
		t.Errorf("%d outcomes are said to be dated before the period", r.Earlier)
	}
}

// byClocks returns the history that stores make of one failure at each reading of the schedulers' clocks.
func byClocks(readings ...time.Time) *logtest.History {
	h := logtest.New()
	var head store.Head
	var latest time.Time
	for i, now := range readings {
		header := store.Header{Key: store.Key{Tenant: "acme", ID: strconv.Itoa(i)}}
		f := must(body.Draft{Failures: []body.Failure{{Request: &store.Request{Header: header}, Reason: "too late"}}}.EncodeUntil(logtest.Ring, now, now.AddDate(1, 0, 0)))
		f.Incarnation = h.Current
		s := must(f.Segment(head, latest, []store.Status{{State: store.Open, Header: header}}))
		_, head = s.Encode()
		h.Segments, latest = append(h.Segments, s), s.Time
	}
	return h
}

func TestClocksThatWereAheadHideNoOutcomeFromItsPeriod(t *testing.T) {
	ahead, may := april.AddDate(0, 0, 100), day("2027-05-02")
	for name, c := range map[string]struct {
		h    *logtest.History
		want int
	}{
		"right clocks":            {byClocks(march, april, april, may), 2},
		"ahead for one batch":     {byClocks(march, april, ahead, april, april, may), 4},
		"ahead for three batches": {byClocks(march, ahead, ahead.Add(1), ahead.Add(2), april, may), 4},
		"ahead before the period": {byClocks(ahead, march, april, may), 1},
		"ahead after the period":  {byClocks(april, ahead, may), 1},
		"behind in the period":    {byClocks(april, march, april), 3},
	} {
		got := 0
		for _, v := range expect(t, "", c.h, Log{From: day("2027-04-01"), Until: day("2027-05-01")}).Versions {
			got += v.Failed
		}
		if got != c.want {
			t.Errorf("%s: the audit of April counts %d outcomes, want %d", name, got, c.want)
		}
	}
}

func TestASegmentThatIsDatedInTheFutureIsAProblemUntilTheClocksAreMended(t *testing.T) {
	ahead, log := april.AddDate(0, 0, 100), Log{From: april, Until: april.AddDate(0, 0, 1), Now: april.AddDate(0, 0, 2)}
	expect(t, "segment 2 is dated in the future", byClocks(april, ahead, ahead.Add(2), ahead.Add(1)), log)
	if r := expect(t, "", byClocks(april, ahead, ahead.Add(2), ahead.Add(1), april), log); r.Misdated < 3 {
		t.Errorf("%d outcomes are said to be misdated", r.Misdated)
	}
}

// No checkpoint covers a segment's Clock, so an operator may write anything there, at any time.
func TestNoReadingOfAClockHidesAnOutcomeInSilence(t *testing.T) {
	ahead, further := april.AddDate(0, 0, 100), april.AddDate(0, 0, 200)
	log := Log{From: day("2027-04-01"), Until: day("2027-05-01"), Now: day("2027-05-02")}

	forged := byClocks(april, ahead)
	forged.Segments[1].Clock = new(ahead.Add(-1))
	expect(t, "segment 2 is dated in the future", forged, log)
	expect(t, "segment 3 is dated in the future", byClocks(further, april, ahead), log)

	for name, c := range map[string]struct {
		h                *logtest.History
		counted, earlier int
	}{
		"ahead twice":                      {byClocks(further, april, ahead, april), 4, 0},
		"ahead, and then before the start": {byClocks(ahead, march, march), 0, 3},
	} {
		r, counted := expect(t, "", c.h, log), 0
		for _, v := range r.Versions {
			counted += v.Failed
		}
		if counted != c.counted || r.Earlier != c.earlier {
			t.Errorf("%s: %d outcomes are counted and %d are said to be earlier, want %d and %d", name, counted, r.Earlier, c.counted, c.earlier)
		}
	}
}

// flaky is a source that fails to supply its second segment so many times.
type flaky struct {
	*logtest.History
	failures int
}

func (f *flaky) Segment(ctx context.Context, number uint64) (*store.Segment, error) {
	if number == 2 && f.failures > 0 {
		f.failures--
		return nil, store.ErrUnavailable
	}
	return f.History.Segment(ctx, number)
}

// partial never answers for the first segment, and may admit that it has lost the second.
type partial struct {
	Source
	lost error
}

func (p partial) Segment(ctx context.Context, number uint64) (*store.Segment, error) {
	switch {
	case number == 1:
		return nil, store.ErrUnavailable
	case p.lost != nil:
		return nil, p.lost
	}
	return p.Source.Segment(ctx, number)
}

func TestOnlyALossThatItAdmitsIsAFindingAboutABucket(t *testing.T) {
	audit := func(lost error) (*Report, error) {
		h := logtest.New().Fail(march, "acme", "a").Fail(march, "acme", "b")
		return Log{Source: partial{h, lost}, Last: h.Size(), AdmitsLoss: true, Reach: func(context.Context) error { return nil }}.Audit(t.Context(), Options{})
	}
	if report, err := audit(nil); !errors.Is(err, ErrUnreachable) {
		t.Error("with a segment that gets no answer:", report, err)
	}
	if report, err := audit(store.ErrNotFound); err != nil || report.ProblemCount == 0 {
		t.Error("with a lost one beside it:", report, err)
	}
}

func TestAnOutageIsNoFinding(t *testing.T) {
	audit := func(failures int, reach error) (*Report, error) {
		h := logtest.New().Fail(march, "acme", "a").Fail(march, "acme", "b")
		return Log{Source: &flaky{h, failures}, Last: h.Size(), Reach: func(context.Context) error { return reach }}.Audit(t.Context(), Options{})
	}
	if report, err := audit(1, nil); err != nil || report.ProblemCount > 0 {
		t.Error("after an outage that has passed:", report, err)
	}
	if report, err := audit(100, store.ErrUnavailable); !errors.Is(err, ErrUnreachable) {
		t.Error("in one that lasts:", report, err)
	}
	if report, err := audit(100, nil); err != nil || report.ProblemCount == 0 {
		t.Error("with a segment that is withheld:", report, err)
	}
}

func TestNoErasureCanPassInSilence(t *testing.T) {
	h := logtest.New().Fail(march, "acme", "a", "b").Fail(march, "rival", "a")
	kept := Log{Checkpoints: checkpointOf(t, h)}
	h.Ring = h.Ring.WithoutTenant("acme")
	notice := func(tenant string) body.Draft {
		return body.Draft{Notices: [][]byte{logproof.Erasure{Tenant: tenant}.Record(logproof.Nonce{})}}
	}
	expect(t, `the key of "acme" is gone`, h.Decide(april, notice("rival")), kept)
	if r := expect(t, "", h.Decide(april, notice("acme")), kept); r.Erased != 2 || r.Versions[0].Failed != 1 {
		t.Errorf("the report is %+v", r)
	}
	slipped := h.Fork(2)
	slipped.Segments[1].Notices = notice("acme").Notices
	expect(t, "its entry in the log is not", slipped, kept)
}

// The operator files a second outcome of acme's under a tenant of its own, and erases that.
func TestAnErasureHidesNoLeafOfAnotherTenant(t *testing.T) {
	h := logtest.New().Fail(march, "acme", "a").Fail(march, "straw", "a")
	s, second := h.Segments[1], logproof.Failure{Tenant: "acme", ID: "a", Reason: "another"}.Record(logproof.Nonce{})
	s.Outcomes[0].Leaf = tlog.RecordHash(second)
	s.Root = s.Leaves().Root()
	file := must(logproof.ParseInclusion(must(h.Log().Inclusion(t.Context(), 2, store.Key{Tenant: "straw", ID: "a"}))))
	file.Record = second
	if _, _, err := logtest.Key.VerifyFailure(file.Bytes()); err == nil || !strings.Contains(err.Error(), "under another tenant") {
		t.Error("acme is told:", err)
	}
	// Nor can it be a notice, which has no owner to erase.
	expect(t, "a notice of no known kind", h.Decide(april, body.Draft{Notices: [][]byte{second}}), Log{})
}
