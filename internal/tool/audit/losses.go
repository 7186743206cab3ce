package audit

// A segment that the operator has given up has only its header. That keeps the chain and the log's tree whole. The audit reports the loss,
// and finds a problem unless the log has a notice of it.

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/receipt/logproof"
)

// A Loss is what a notice says is lost: the segments from First to Last, or else a Piece with the inputs of some lines of a Tenant's job.
type Loss struct {
	// Time is that of the earliest notice that the audit has read.
	Time  time.Time `json:"time"`
	First uint64    `json:"first,omitempty"`
	Last  uint64    `json:"last,omitempty"`
	// FreesIDs says that the IDs which the segments decided may have been used again.
	FreesIDs bool           `json:"frees_ids,omitempty"`
	Piece    receipt.Digest `json:"piece,omitzero"`
	Tenant   string         `json:"tenant,omitempty"`
}

// noteLoss lists each once, though its notice may be repeated, and may then cover more segments.
func (r *Report) noteLoss(l Loss) {
	r.Losses = slices.DeleteFunc(r.Losses, func(known Loss) bool {
		within := known.Piece == l.Piece && l.First <= known.First && known.Last <= l.Last
		if within && known.Time.Before(l.Time) {
			l.Time = known.Time
		}
		return within
	})
	r.Losses = append(r.Losses, l)
}

// takeLoss believes a notice only about earlier segments.
func (d *deletions) takeLoss(report *Report, number uint64, at time.Time, notice logproof.Loss) {
	if notice.First == 0 || notice.First > notice.Last || notice.Last >= number {
		report.problem("segment %d records the loss of segments that do not come before it", number)
		return
	}
	d.givenUp = append(d.givenUp, notice)
	report.noteLoss(Loss{Time: at.UTC(), First: notice.First, Last: notice.Last, FreesIDs: notice.FreesIDs})
}

// unrecorded returns a lost segment that no notice has covered so far, or 0.
func (d *deletions) unrecorded() uint64 {
	for _, number := range d.lost {
		if !slices.ContainsFunc(d.givenUp, func(l logproof.Loss) bool { return l.First <= number && number <= l.Last }) {
			return number
		}
	}
	return 0
}

func lostSegment(h store.Heading, notices ...uint64) *fetched {
	return &fetched{Segment: store.Remains{Heading: h}.StandIn(), lost: &h, explained: notices}
}

// fetchGivenUp reads a segment that the source's keyring lists as given up. A copy may have come back.
func fetchGivenUp(ctx context.Context, source Source, number uint64, g store.GivenUp) (*store.Segment, *fetched, error) {
	s, err := source.Segment(store.Unasked(ctx), number)
	headings, hasHeadings := source.(store.Headings)
	if outage := errors.Is(err, store.ErrUnavailable) && !store.IsLoss(err); err == nil || outage || !hasHeadings {
		return s, nil, err
	}
	h, err := store.HeadingOf(ctx, headings, number)
	return nil, lostSegment(h, g.Notice.Number), err
}
