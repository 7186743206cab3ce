package audit

// These tests play an operator who signs whatever log will keep some outcome from every audit from outside.

import (
	"crypto/rand"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	cosignature "github.com/transparency-dev/formats/note"
	"golang.org/x/mod/sumdb/note"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/sliceproof/sliceproof/internal/base/sparse"
	"github.com/sliceproof/sliceproof/internal/storage/body"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/translog/logtest"
	"github.com/sliceproof/sliceproof/internal/storage/twin"
	"github.com/sliceproof/sliceproof/internal/storage/vault"
	"github.com/sliceproof/sliceproof/receipt/logproof"
)

// Each of five segments is dated in either of two periods, and the first audit is shown any number of them.
func TestTwoAuditsInARowMissNoOutcomeHoweverItIsDated(t *testing.T) {
	const segments = 5
	for dates := range 1 << segments {
		h := hourly(3) // so that the search passes over some entries of the first audit's log
		for i := range segments {
			h.Fail(hour(5+10*(dates>>i&1)), "acme", string(rune('a'+i)))
		}
		for shown := 3; shown <= 3+segments; shown++ {
			first := must(serving(h.Fork(shown)).audit(t, Log{Until: hour(10)}))
			second := must(serving(h).audit(t, Log{From: hour(10), Until: hour(20), Checkpoints: checkpointOf(t, h.Fork(shown))}))
			if counted := first.Failed + second.Earlier + second.Failed; first.ProblemCount+second.ProblemCount == 0 && counted != 3+segments {
				t.Errorf("with the dates %05b, and %d segments at first, two audits pass and count %d outcomes", dates, shown, counted)
			}
		}
	}
}

// By naming a notice past the log's end, a gateway makes the audit take a later checkpoint.
func TestAnAuditKeepsTheCheckpointThatItSearched(t *testing.T) {
	h := hourly(5)
	early, g := must(h.Log().Checkpoint(t.Context(), 2)), serving(h)
	g.disclose = func(d *body.Disclosure) { d.Notices = []uint64{5} }
	g.lie = func(path string, answer []byte) ([]byte, error) {
		if path == "checkpoint?witnessed=false" && g.segments.Load() == 0 {
			return early, nil
		}
		return answer, nil
	}
	if r := g.expect(t, "", Log{Until: hour(10)}); r.Failed != 2 || r.Checkpoint != string(early) {
		t.Errorf("it counts %d outcomes, and the next audit is to go on from %s", r.Failed, r.Checkpoint)
	}
}

func failureOf(tenant, id string) store.Outcome {
	return store.Outcome{Header: store.Header{Key: store.Key{Tenant: tenant, ID: id}}, Failure: "too late"}
}

// addTwin appends that of a tenant's failure, and returns it.
func addTwin(t *testing.T, h *logtest.History, when time.Time, tenant string) *store.Segment {
	last := &h.Add(when, nil, failureOf(tenant, "old")).Segments[h.Size()-1]
	*last = must(twin.Make(t.Context(), vault.NewKeys(h, vault.NoMaster), 0, *last, nil))
	return *last
}

// erasing serves a history that ends with a tenant's erasure.
func erasing(h *logtest.History, tenant string) *gateway {
	g := serving(h.Decide(april, body.Draft{Notices: [][]byte{logproof.Erasure{Tenant: tenant}.Record(logproof.Nonce{})}}))
	h.Ring, g.disclose = h.Ring.WithoutTenant(tenant), func(d *body.Disclosure) { d.Notices = []uint64{h.Size()} }
	return g
}

// A twin that has lost a key can have any leaves, and they name no owners.
func TestNoSegmentOfRelease010FollowsALaterOne(t *testing.T) {
	const want = "is said to be of release 0.1.0"
	h := logtest.New()
	addTwin(t, h, hour(0), "acme")
	addTwin(t, h, hour(1), "straw")
	if r := erasing(h, "straw").expect(t, "", Log{}); !slices.Equal(r.ErasedTenants, []string{"straw"}) {
		t.Errorf("the report names %q as erased", r.ErasedTenants)
	}

	// The next period's audit would take this for the log's beginning.
	serving(hourly(1).Add(hour(1), nil, failureOf("acme", "old"))).expect(t, want, Log{Until: hour(2)})

	h = logtest.New().Decide(hour(0), body.Draft{Notices: [][]byte{logproof.Switch{Name: "fraud"}.Record(logproof.Nonce{})}})
	addTwin(t, h, hour(1), "straw")
	erasing(h, "straw").expect(t, want, Log{})
	expect(t, want, h, Log{})
}

// Once a twin has lost a key, its entry is all that holds it.
func TestATwinSaysNothingThatItsEntryDoesNot(t *testing.T) {
	signed := addTwin(t, logtest.New(), hour(0), "acme")
	for want, forge := range map[string]func(*store.Segment){
		"has an outcome that is not in the log": func(s *store.Segment) { s.Dense = signed.Dense },
		"has a notice": func(s *store.Segment) {
			s.Notices = [][]byte{logproof.Erasure{Tenant: "acme"}.Record(logproof.Nonce{})}
		},
	} {
		h := logtest.New()
		s := addTwin(t, h, hour(0), "straw")
		forge(s)
		s.Root = s.Leaves().Root()
		expect(t, want, erasing(h, "straw").History, Log{Checkpoints: checkpointOf(t, h)})
	}
	if checkTwin(&store.Segment{Dense: make([]store.Digest, 2*sparse.Size)}) == nil {
		t.Error("a twin has a tree under which verifiers take new receipts")
	}
}

func TestANoticeCannotPassForAnExpiredOutcome(t *testing.T) {
	notice := logproof.Switch{Name: "fraud"}.Record(logproof.Nonce{})
	g := serving(logtest.New().Decide(march, body.Draft{Notices: [][]byte{notice}}))
	s := g.Segments[0]
	s.Notices, s.Outcomes, s.Sections = nil, []store.Outcome{{Leaf: tlog.RecordHash(notice)}}, [][]byte{nil}
	g.Decide(april, expiry(time.Hour))
	g.disclose = func(d *body.Disclosure) { d.Keys, d.Expired = nil, true }
	g.expect(t, "has an outcome of no tenant", Log{})
}

func TestTheDatesOutsideAPeriodCannotMakeItExpireEarly(t *testing.T) {
	const decade = 3650 * 24 * time.Hour
	deleting := func(segment uint64, dated time.Time) body.Draft {
		notice := logproof.Expiry{Segment: segment, Retention: decade}.Record(logproof.Nonce{})
		return body.Draft{Notices: [][]byte{notice}, Expiry: store.PositionAt(dated, segment)}
	}
	for _, h := range []*logtest.History{
		hourly(5).Decide(march.Add(decade), deleting(1, march)),
		hourly(4).Fail(march.Add(-decade), "acme", "decoy").Decide(hour(5), deleting(5, march.Add(-decade))),
	} {
		g := serving(h.Fail(hour(6), "acme", "last"))
		g.disclose = func(d *body.Disclosure) { d.Keys, d.Expired, d.Notices = nil, true, []uint64{6} }
		if r := must(g.audit(t, Log{Until: hour(1), Now: hour(7)})); r.ProblemCount == 0 {
			t.Errorf("%d outcomes of today have expired under a retention of ten years", r.Expired)
		}
	}
}

// Otherwise the operator could show a log that ends early in the period, with the cosignature that it got then.
func TestAnOldCosignatureCannotCutAPeriodShort(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		private, public, _ := note.GenerateKey(rand.Reader, "witness")
		g, cosigned := serving(hourly(2)), hour(2)
		g.witnesses = make([]logproof.WitnessKey, 1)
		must(0, g.witnesses[0].UnmarshalText([]byte(public)))
		time.Sleep(time.Until(cosigned))
		checkpoint := must(checkpointOf(t, g.History)[0].Sign(must(note.NewSigner(logtest.SigningKey)), must(cosignature.NewSignerForCosignatureV1(private))))
		g.lie = func(path string, answer []byte) ([]byte, error) {
			if path == "checkpoint?witnessed=true" {
				return checkpoint, nil
			}
			return answer, nil
		}
		g.expect(t, "", Log{Now: cosigned.Add(time.Minute)})
		g.expect(t, "", Log{Until: cosigned, Now: hour(9)})
		g.expect(t, "the log may have grown", Log{Until: hour(3), Now: hour(9)})
		g.expect(t, "the log may have grown", Log{Now: hour(9)})
	})
}

func TestAWitnessMayMissARoundButNotAll(t *testing.T) {
	for missed, want := range map[int]string{2: "", 1000: "has not cosigned"} {
		synctest.Test(t, func(t *testing.T) {
			private, public, _ := note.GenerateKey(rand.Reader, "witness")
			g := serving(hourly(2))
			g.witnesses = make([]logproof.WitnessKey, 1)
			must(0, g.witnesses[0].UnmarshalText([]byte(public)))
			g.lie = func(path string, answer []byte) ([]byte, error) {
				if missed--; path != "checkpoint?witnessed=true" || missed >= 0 {
					return answer, nil
				}
				return checkpointOf(t, g.History)[0].Sign(must(note.NewSigner(logtest.SigningKey)), must(cosignature.NewSignerForCosignatureV1(private)))
			}
			g.expect(t, want, Log{})
		})
	}
}
