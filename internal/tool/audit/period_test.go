package audit

import (
	"errors"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/storage/body"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/translog/logtest"
	"github.com/sliceproof/sliceproof/internal/storage/twin"
	"github.com/sliceproof/sliceproof/internal/storage/vault"
	"github.com/sliceproof/sliceproof/receipt/logproof"
)

func TestAPeriodsAuditFindsAnIDOfAnEarlierPeriod(t *testing.T) {
	h, period := hourly(3).Fail(hour(3), "acme", "0"), Log{From: hour(2), Until: hour(4)}
	serving(h).expect(t, "has an outcome in segment 1", period)
	(&running{History: h}).expect(t, "has an outcome in segment 1", period)

	hiding := serving(h)
	hiding.disclose = func(d *body.Disclosure) {
		if must(store.ParseSegment(d.Segment)).Number == 1 {
			d.Keys, d.Expired, d.Notices = nil, true, []uint64{2, 9}
		}
	}
	hiding.expect(t, "the outcomes of segment 1 are gone", period)
}

// The log begins with a switch, as a cluster's does. The ID "0" is in segment 2, and comes again in the period.
func TestAPeriodsAuditPassesOverOnlyWhatWasDueToExpire(t *testing.T) {
	for retention, want := range map[time.Duration]string{time.Hour: "", 9 * time.Hour: "before it is 9h"} {
		h := logtest.New().Decide(hour(0), body.Draft{Notices: [][]byte{logproof.Switch{Name: "fraud"}.Record(logproof.Nonce{})}})
		h.Fail(hour(0), "acme", "0").Fail(hour(1), "acme", "1").Fail(hour(2), "acme", "2").Fail(hour(3), "acme", "3")
		notice := logproof.Expiry{Segment: 3, Retention: retention}.Record(logproof.Nonce{})
		h.Decide(hour(4), body.Draft{Notices: [][]byte{notice}, Expiry: store.PositionAt(hour(1), 3)}).Fail(hour(5), "acme", "0")
		outside, inside := serving(h), &running{History: h, notices: map[string]uint64{store.OfExpiry: 6}}
		outside.expiry = 6
		outside.disclose = func(d *body.Disclosure) {
			if n := must(store.ParseSegment(d.Segment)).Number; n == 2 || n == 3 {
				d.Keys, d.Expired, d.Notices = nil, true, []uint64{6}
			}
		}
		for _, period := range []Log{{From: hour(5)}, {From: hour(3), Until: hour(4)}} {
			for _, r := range []*Report{outside.expect(t, want, period), inside.expect(t, want, period)} {
				if r.Segments.First != 4 || r.Failed != 1 || r.Earlier != 0 {
					t.Errorf("the report is %+v", r)
				}
			}
		}
	}
}

func TestAPeriodsAuditNeedsNoSegmentThatHasExpired(t *testing.T) {
	h := hourly(3)
	notice := logproof.Expiry{Segment: 2, Retention: time.Hour}.Record(logproof.Nonce{})
	h.Decide(hour(4), body.Draft{Notices: [][]byte{notice}, Expiry: store.PositionAt(hour(1), 2)}).Fail(hour(5), "acme", "5")
	g := serving(h)
	g.lie = func(path string, answer []byte) ([]byte, error) {
		if path == "segments/1" || path == "segments/2" {
			return nil, store.Unavailable(errors.New("the bucket has lost it"))
		}
		return answer, nil
	}
	for _, g.expiry = range []uint64{0, 3, 4, 5, 6} { // a false hint excuses nothing
		if r, err := g.audit(t, Log{From: hour(5)}); g.expiry == 4 && (err != nil || r.ProblemCount > 0 || r.Failed != 1) || g.expiry != 4 && !errors.Is(err, ErrUnreachable) {
			t.Errorf("with the hint %d: %+v, %v", g.expiry, r, err)
		}
	}
}

func TestAnOldErasureFailsNoLaterPeriod(t *testing.T) {
	h := logtest.New().Add(march, nil, failureOf("acme", "a"), failureOf("rival", "a"))
	h.Segments[0] = must(twin.Make(t.Context(), vault.NewKeys(h, vault.NoMaster), 0, h.Segments[0], nil))
	h.Decide(hour(1), body.Draft{Notices: [][]byte{logproof.Erasure{Tenant: "acme"}.Record(logproof.Nonce{})}})
	h.Fail(hour(2), "rival", "b").Fail(hour(3), "rival", "c")
	h.Ring = h.Ring.WithoutTenant("acme")
	stores := &running{History: h}
	first := stores.expect(t, "", Log{From: hour(2), Until: hour(3)})
	if r := stores.expect(t, "", Log{From: hour(3), Heads: []Head{*first.Head}}); r.Failed != 1 || r.Erased != 0 {
		t.Errorf("the report is %+v", r)
	}
}
