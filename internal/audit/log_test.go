package audit

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/receipt"
)

// A history is a log that a dishonest operator writes. Its chain of hashes is sound.
type history struct {
	segments []*store.Segment
	head     store.Head
}

func (h *history) Segment(_ context.Context, number uint64) (*store.Segment, error) {
	return h.segments[number-1], nil
}

func (h *history) Part(context.Context, store.Digest, string) ([]byte, error) {
	return nil, store.ErrNotFound
}

func day(text string) time.Time {
	t, _ := time.Parse(time.DateOnly, text)
	return t
}

// fail logs the failures of some of a tenant's requests.
func (h *history) fail(when, tenant string, ids ...string) *history {
	s := &store.Segment{Number: h.head.Number + 1, Parent: h.head.Hash, Time: day(when)}
	for _, id := range ids {
		header := store.Header{Key: store.Key{Tenant: tenant, ID: id}}
		s.Outcomes = append(s.Outcomes, store.Outcome{Header: header, Failure: "too late"})
	}
	h.segments = append(h.segments, s)
	_, h.head = s.Encode()
	return h
}

func TestTheWholeLogIsCheckedWhateverThePeriod(t *testing.T) {
	start := func() *history { return new(history).fail("2027-03-31", "acme", "a", "b") }
	for want, h := range map[string]*history{
		"":                               start().fail("2027-03-31", "acm", "ea", "a").fail("2027-04-02", "acme", "c"),
		"has an outcome in segment 1":    start().fail("2027-03-31", "acme", "b"),
		"has an outcome in segment 2":    start().fail("2027-04-02", "acme", "c", "c"),
		"is dated before segment 1":      start().fail("2027-02-01", "acme", "c"),
		"segment 3 is dated before segm": start().fail("2027-04-02", "acme", "c").fail("2027-04-01", "acme", "d"),
	} {
		for _, from := range []string{"", "2027-04-01", "2028-01-01"} {
			log := Log{Source: h, Last: h.head.Number, From: day(from)}
			report, err := log.Audit(t.Context(), Options{Models: []receipt.Digest{{}}})
			if err != nil {
				t.Fatal(err)
			}
			got := strings.Join(report.Problems, "; ")
			if !strings.Contains(got, want) || (got == "") != (want == "") {
				t.Errorf("from %q: found %q, want %q", from, got, want)
			}
		}
	}
}
