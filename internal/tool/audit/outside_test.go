package audit

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/storage/body"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/twice"
	"github.com/sliceproof/sliceproof/internal/storage/translog/logtest"
	"github.com/sliceproof/sliceproof/internal/storage/twin"
	"github.com/sliceproof/sliceproof/internal/storage/vault"
	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/receipt/logproof"
)

// A gateway serves a history, and may change any answer.
type gateway struct {
	*logtest.History
	lie       func(path string, answer []byte) ([]byte, error)
	disclose  func(*body.Disclosure)
	witnesses []logproof.WitnessKey
	expiry    uint64

	segments, tiles atomic.Int64
}

func (g *gateway) audit(t *testing.T, l Log) (*Report, error) {
	log := g.Log()
	answer := func(ctx context.Context, path string) ([]byte, error) {
		if number, ok := strings.CutPrefix(path, "segments/"); ok {
			g.segments.Add(1)
			d := must(body.Disclose(g.Segments[must(strconv.Atoi(number))-1], g.Ring))
			if g.disclose != nil {
				g.disclose(d)
			}
			return codec.Marshal(d), nil
		}
		if path == "expiry" {
			return fmt.Appendln(nil, g.expiry), nil
		}
		if tile, _, err := logproof.ParseTilePath(path); err == nil {
			g.tiles.Add(1)
			return log.Tile(ctx, tile)
		}
		return log.Checkpoint(ctx, g.Size())
	}
	fetch := func(ctx context.Context, path string) ([]byte, error) {
		if g.lie != nil {
			return g.lie(path, must(answer(ctx, path)))
		}
		return answer(ctx, path)
	}
	return Outside{fetch, logtest.Key, g.witnesses}.Audit(t.Context(), l, Options{Models: []receipt.Digest{{}}})
}

func (g *gateway) expect(t *testing.T, want string, l Log) *Report {
	t.Helper()
	return finds(t, want, must(g.audit(t, l)))
}

func finds(t *testing.T, want string, report *Report) *Report {
	t.Helper()
	if got := strings.Join(report.Problems, "; "); !strings.Contains(got, want) || (got == "") != (want == "") {
		t.Errorf("found %q, want %q", got, want)
	}
	return report
}

func serving(h *logtest.History) *gateway { return &gateway{History: h} }

func hour(n int) time.Time { return march.Add(time.Duration(n) * time.Hour) }

// hourly has one failure in each segment, whose ID is its hour.
func hourly(hours int) *logtest.History {
	h := logtest.New()
	for i := range hours {
		h.Fail(hour(i), "acme", fmt.Sprint(i))
	}
	return h
}

func TestFromOutsideOnlyThePeriodIsFetched(t *testing.T) {
	h := hourly(1100)
	for _, period := range [][2]int{{0, 1}, {250, 520}, {256, 512}, {1090, 1100}, {7, 7}, {1100, 1100}} {
		g, want := serving(h), period[1]-period[0]
		r := g.expect(t, "", Log{From: hour(period[0]), Until: hour(period[1]), PeriodOnly: true})
		if r.Failed != want || g.segments.Load() != int64(want) || g.tiles.Load() > 12 {
			t.Errorf("hours %v: %d outcomes, from %d segments and %d tiles", period, r.Failed, g.segments.Load(), g.tiles.Load())
		}
		g = serving(h)
		if r := g.expect(t, "", Log{From: hour(period[0]), Until: hour(period[1])}); r.Failed != want || g.segments.Load() > int64(period[1]+1) {
			t.Errorf("hours %v, with earlier IDs: %d outcomes, from %d segments", period, r.Failed, g.segments.Load())
		}
	}
	for _, size := range []int{0, 1, 256} {
		if r := serving(h.Fork(size)).expect(t, "", Log{}); r.Failed != size {
			t.Errorf("a log of %d has %d outcomes", size, r.Failed)
		}
	}
}

// running is a history as a cluster's stores have it. It counts the segments that are read whole.
type running struct {
	*logtest.History
	notices  map[string]uint64
	segments atomic.Int64
}

func (r *running) Head(context.Context) (uint64, error) { return r.Size(), nil }

func (r *running) Segment(ctx context.Context, number uint64) (*store.Segment, error) {
	r.segments.Add(1)
	return r.History.Segment(ctx, number)
}

func (r *running) Keyring(ctx context.Context, next store.Keyring) (store.Keyring, error) {
	ring, err := r.History.Keyring(ctx, next)
	ring.Notices = r.notices
	return ring, err
}

func (r *running) expect(t *testing.T, want string, l Log) *Report {
	t.Helper()
	l.Source, l.Running, l.Last = r, r, r.Size()
	return finds(t, want, must(l.Audit(t.Context(), Options{})))
}

func TestBesideTheStoresOnlyThePeriodIsRead(t *testing.T) {
	auditBesideTheStores(t, true, 10, Span{310, 320})
	auditBesideTheStores(t, false, 310, Span{1, 320})
}

func auditBesideTheStores(t *testing.T, periodOnly bool, reads int64, nextReads Span) {
	h := hourly(600)
	stores := &running{History: h}
	first := stores.expect(t, "", Log{From: hour(300), Until: hour(310), PeriodOnly: periodOnly, Checkpoints: checkpointOf(t, h.Fork(550))})
	if first.Failed != 10 || first.Head.Number != 310 || stores.segments.Load() != reads {
		t.Errorf("%d segments were read, for %+v", stores.segments.Load(), first)
	}
	next := Log{From: hour(315), Until: hour(320), PeriodOnly: periodOnly, Heads: []Head{*first.Head}}
	if r := stores.expect(t, "", next); r.Failed != 5 || r.Earlier != 5 || r.Segments != nextReads {
		t.Errorf("the next audit says %+v", r)
	}
	for want, forged := range map[string]*logtest.History{
		"is missing":                 h.Fork(309),
		"is not the one in the head": h.Fork(309).Fail(hour(309), "acme", "another"),
		`"311" of "acme" already has an outcome in segment 312`: h.Fork(316).Fail(hour(316), "acme", "311"),
	} {
		(&running{History: forged}).expect(t, want, next)
	}
	stores.expect(t, "does not extend", Log{From: hour(590), Checkpoints: checkpointOf(t, h.Fork(5).Fail(hour(5), "acme", "another"))})

	ahead := &running{History: byClocks(march, april, april.AddDate(0, 0, 100), april)}
	if r := ahead.expect(t, "", Log{From: april, Until: april.AddDate(0, 0, 1), Now: april.AddDate(0, 0, 2)}); r.Failed != 3 {
		t.Errorf("after clocks that were ahead, the period has %d outcomes", r.Failed)
	}
}

// A batch that was being proved can follow its tenant's notice.
func TestAPeriodsNoticeMayLieOnEitherSideOfIt(t *testing.T) {
	h := hourly(1).Decide(hour(1), body.Draft{Notices: [][]byte{logproof.Erasure{Tenant: "acme"}.Record(logproof.Nonce{})}}).Fail(hour(2), "acme", "late")
	h.Ring = h.Ring.WithoutTenant("acme")
	for _, period := range []Log{{Until: hour(1)}, {From: hour(2), PeriodOnly: true}} {
		(&running{History: h, notices: map[string]uint64{"acme": 2}}).expect(t, "", period)
		(&running{History: h}).expect(t, "records no erasure", period)
	}
	// An audit that reads earlier periods meets the notice there, so only a log with none fails.
	(&running{History: h, notices: map[string]uint64{"acme": 2}}).expect(t, "", Log{From: hour(2)})
	silent := hourly(3)
	silent.Ring = silent.Ring.WithoutTenant("acme")
	(&running{History: silent}).expect(t, "records no erasure", Log{From: hour(2)})
}

func TestAnAuditHoldsOnlyAFewSegmentsAndHashes(t *testing.T) {
	defer func(usual int) { twice.AtOnce = usual }(twice.AtOnce)
	twice.AtOnce = 16
	stores, most := &running{History: hourly(300).Fail(hour(300), "acme", "7")}, 0
	audit := func() (*Report, error) {
		return Log{Source: stores, Last: stores.Size()}.Audit(t.Context(), Options{Progress: func(done, _ int) { most = max(most, int(stores.segments.Load())-done) }})
	}
	if finds(t, `request "7" of "acme" already has an outcome in segment 8`, must(audit())); most > runtime.GOMAXPROCS(0)+2 {
		t.Errorf("it read %d segments ahead", most)
	}
	t.Setenv("TMPDIR", filepath.Join(t.TempDir(), "missing"))
	if _, err := audit(); !errors.Is(err, ErrUnreachable) {
		t.Error("with no room for its hashes:", err)
	}
}

func TestAGatewayCannotChangeWhatTheLogHasSigned(t *testing.T) {
	h := hourly(300)
	other := codec.Marshal(must(body.Disclose(h.Fork(4).Fail(hour(4), "acme", "another").Segments[4], h.Ring)))
	for path, want := range map[string]string{
		"segments/5": "not the one that the log has signed", "tile/entries/000": "not those of the checkpoint",
		"tile/0/000": "inconsistent tile", "tile/1/000.p/1": "inconsistent tile", "checkpoint?witnessed=false": "not signed",
	} {
		g := serving(h)
		g.lie = func(asked string, answer []byte) ([]byte, error) {
			if asked == path && path == "segments/5" {
				return other, nil
			} else if asked == path {
				answer[30] ^= 1
			}
			return answer, nil
		}
		g.expect(t, want, Log{From: hour(4), Until: hour(5)})
	}
}

func TestAGatewayThatFallsSilentGivesNoVerdict(t *testing.T) {
	for _, path := range []string{"checkpoint", "tile/0", "tile/entries", "segments/2"} {
		g := serving(hourly(3))
		g.lie = func(asked string, answer []byte) ([]byte, error) {
			if strings.HasPrefix(asked, path) {
				return nil, store.ErrUnavailable
			}
			return answer, nil
		}
		if _, err := g.audit(t, Log{}); !errors.Is(err, ErrUnreachable) {
			t.Errorf("with no %s: %v", path, err)
		}
	}
}

func TestFromOutsideTheLogIsHeldToWhatWasKept(t *testing.T) {
	holdToWhatWasKept(t, false)
	holdToWhatWasKept(t, true)
}

func holdToWhatWasKept(t *testing.T, periodOnly bool) {
	h := hourly(600)
	kept := Log{Checkpoints: checkpointOf(t, h.Fork(300)), From: hour(590), PeriodOnly: periodOnly}
	serving(h).expect(t, "", kept)
	serving(h.Fork(299)).expect(t, "only 299 of the 300", kept)
	serving(h.Fork(299).Fail(hour(299), "acme", "another")).expect(t, "does not extend", kept)
	serving(h.Fork(595).Fail(hour(595), "acme", "591")).expect(t, "already has an outcome in segment 592", kept)
	// The search tries the 512th entry first, and would take all up to there to be of an earlier period.
	serving(h.Fork(511).Fail(hour(0), "acme", "decoy")).expect(t, "512 is dated before", Log{Checkpoints: kept.Checkpoints, From: hour(300), PeriodOnly: periodOnly})

	for id, want := range map[string]string{"5": "", "599": "", "lost": "has no outcome"} {
		accepted := Log{From: hour(20), Until: hour(21), PeriodOnly: periodOnly, Acceptances: []logproof.Acceptance{{Tenant: "acme", ID: id, Time: hour(5)}}}
		if r := serving(h).expect(t, want, accepted); r.Failed != 1 {
			t.Errorf("the period has %d outcomes", r.Failed)
		}
	}
}

func TestFromOutsideNoKeyIsWithheldWithoutANotice(t *testing.T) {
	erasure := body.Draft{Notices: [][]byte{logproof.Erasure{Tenant: "acme"}.Record(logproof.Nonce{})}}
	for _, c := range []struct {
		notice  body.Draft
		expired bool
		named   uint64
		want    string
	}{
		{erasure, false, 3, ""}, {erasure, false, 2, "records no erasure"}, {erasure, false, 9, "records no erasure"}, {erasure, true, 3, "are gone"},
		{expiry(time.Hour), true, 3, ""}, {expiry(time.Hour), false, 3, "records no erasure"}, {expiry(49 * time.Hour), true, 3, "before it is 49h"},
	} {
		g := serving(hourly(2).Decide(april, c.notice))
		g.disclose = func(d *body.Disclosure) { d.Keys, d.Expired, d.Notices = nil, c.expired, []uint64{c.named} }
		if r := g.expect(t, c.want, Log{Until: hour(1)}); r.Erased != 1 {
			t.Errorf("%d outcomes were erased", r.Erased)
		}
	}
}

// Without the ring, nothing shows that a twin's other leaves are padding.
func TestFromOutsideATwinComesAsItsOriginal(t *testing.T) {
	h := logtest.New().Add(march, nil, store.Outcome{Header: store.Header{Key: store.Key{Tenant: "acme", ID: "a"}}, Failure: "too late"})
	h.Segments[0] = must(twin.Make(t.Context(), vault.NewKeys(h, vault.NoMaster), 0, h.Segments[0], nil))
	if r := serving(h).expect(t, "", Log{}); r.Failed != 1 {
		t.Errorf("it has %d outcomes", r.Failed)
	}
	payload := h.Segments[0].Payload
	payload[len(payload)-1]++ // which is of the original
	serving(h).expect(t, "its original is withheld", Log{})
}

func TestATwinPassesOnceTheTenantOfAnOvertakenRowIsErased(t *testing.T) {
	batch := receipt.Batch{Rows: 1, Entries: []receipt.Entry{{Tenant: "leaver", ID: "a"}}}
	h := logtest.New().Add(march, batch.Bytes(), failureOf("acme", "a"))
	h.Segments[0] = must(twin.Make(t.Context(), vault.NewKeys(h, vault.NoMaster), 0, h.Segments[0], nil))
	h.Ring = h.Ring.WithoutTenant("leaver")
	serving(h).expect(t, "records no erasure", Log{})
	h.Decide(april, body.Draft{Notices: [][]byte{logproof.Erasure{Tenant: "leaver"}.Record(logproof.Nonce{})}})
	serving(h).expect(t, "", Log{})
	expect(t, "", h, Log{})
}
