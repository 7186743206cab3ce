package audit

import (
	"context"
	"slices"
	"testing"

	"github.com/sliceproof/sliceproof/internal/storage/body"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/translog/logtest"
	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/receipt/logproof"
)

// lossy has only the header of its first segment, and a keyring that lists that segment.
type lossy struct{ *logtest.History }

func (l lossy) Segment(ctx context.Context, number uint64) (*store.Segment, error) {
	if number == 1 {
		return nil, store.Unavailable(store.ErrColdLost)
	}
	return l.History.Segment(ctx, number)
}

func (l lossy) Keyring(ctx context.Context, next store.Keyring) (store.Keyring, error) {
	ring, err := l.History.Keyring(ctx, next)
	ring.GivenUp = store.GivenUp{Losses: []store.Loss{{First: 1, Last: 1}}, Notice: store.Head{Number: l.Size()}}
	return ring, err
}

func notices(all ...logproof.Notice) (d body.Draft) {
	for _, notice := range all {
		d.Notices = append(d.Notices, notice.Record(logproof.Nonce{}))
	}
	return d
}

func TestNoLossCanPassInSilence(t *testing.T) {
	piece := logproof.LostPiece{Hash: receipt.Digest{1}, Tenant: "acme"}
	for want, notice := range map[string]logproof.Notice{
		"":                                    logproof.Loss{First: 1, Last: 1},
		"segment 1 is gone":                   logproof.Loss{First: 2, Last: 2},
		"the log does not record its loss":    piece,
		"segments that do not come before it": logproof.Loss{First: 1, Last: 9},
	} {
		h := logtest.New().Fail(march, "acme", "a").Fail(march, "acme", "b")
		kept := Log{Checkpoints: checkpointOf(t, h)}
		h.Decide(april, notices(notice, piece)).Decide(april, notices(notice))
		outside := &gateway{History: h, disclose: func(d *body.Disclosure) {
			if heading := must(store.ParseHeading(d.Segment)); heading.Number == 1 {
				*d = body.Disclosure{Segment: heading.Encode(), Lost: true, Notices: []uint64{4}}
			}
		}}
		inside := kept
		inside.Source, inside.Last = lossy{h}, h.Size()
		for _, r := range []*Report{must(inside.Audit(t.Context(), Options{})), must(outside.audit(t, kept))} {
			reported := []Loss{{Time: april, Piece: piece.Hash, Tenant: "acme"}, {Time: april, First: 1, Last: 1}}
			if finds(t, want, r); want == "" && (!slices.Equal(r.Losses, reported) || r.LostSegments != 1 || r.Failed != 1) {
				t.Errorf("the report is %+v", r)
			}
		}
	}
}

func TestALossExcusesNoAcceptance(t *testing.T) {
	h := logtest.New().Fail(march, "acme", "a").Decide(april, notices(logproof.Loss{First: 1, Last: 1}))
	l := Log{Source: lossy{h}, Last: h.Size(), Acceptances: []logproof.Acceptance{{Tenant: "acme", ID: "a", Time: march}}}
	finds(t, "no outcome", must(l.Audit(t.Context(), Options{})))
}

// The first segment has come back, so the audit reads both outcomes.
func TestAnIDThatALossHasFreedMayHaveALaterOutcome(t *testing.T) {
	const twice = "already has an outcome"
	freeing, keeping := notices(logproof.Loss{First: 1, Last: 1, FreesIDs: true}), notices(logproof.Loss{First: 1, Last: 1})
	first := func() *logtest.History { return logtest.New().Fail(march, "acme", "a") }
	for h, want := range map[*logtest.History]string{
		first().Decide(april, freeing).Fail(april, "acme", "a"): "",
		first().Decide(april, keeping).Fail(april, "acme", "a"): twice,
		first().Fail(april, "acme", "a").Decide(april, freeing): twice,
	} {
		l := Log{Source: h, Last: h.Size()}
		finds(t, want, must(l.Audit(t.Context(), Options{})))
	}
}
