package store

import (
	"context"
	"fmt"
	"sort"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/codec"
)

// Headings show a log without its bodies, which may be large and far away.
type Headings interface {
	// Headings returns those of count segments from first on, which the caller knows to exist. count is at most MaxHeadings.
	Headings(ctx context.Context, first uint64, count int) ([]Heading, error)
}

// MaxHeadings bounds one call of Headings.
const MaxHeadings = 256

// A Heading is a segment's header and its hash.
type Heading struct {
	SegmentHeader
	Hash    Digest
	Format1 bool `cbor:",omitempty"` // as in a Segment
}

// Head returns the head that the segment makes.
func (h Heading) Head() Head { return Head{h.Number, h.Hash} }

// Twin reports whether the segment stands for one of format 1. Its hash is then not that of its header.
func (h Heading) Twin() bool {
	return !h.Format1 && h.Hash != HeaderHash(append([]byte{segmentFormat}, codec.Marshal(h.SegmentHeader)...))
}

// Encode returns the bytes before the segment's body. It is not for format 1.
func (h Heading) Encode() []byte {
	var was Digest
	if h.Twin() {
		was = h.Hash
	}
	data, _ := h.encode(was)
	return data
}

// ParseHeading takes a segment's bytes, or just those before its body. It does not check the body.
func ParseHeading(data []byte) (Heading, error) {
	h, body, err := CutHeader(data)
	if isFormat1(data) {
		return Heading{h, SegmentHash(data), true}, err
	}
	return Heading{h, HeaderHash(data[:len(data)-len(body)]), false}, err
}

// CheckHeadings returns ErrInvalid unless those are arguments of Headings.
func CheckHeadings(first uint64, count int) error {
	if first == 0 || count < 0 || count > MaxHeadings {
		return fmt.Errorf("%w: one call can't give %d headings from segment %d on", ErrInvalid, count, first)
	}
	return nil
}

// HeadingOf returns that of one segment, which the caller knows to exist.
func HeadingOf(ctx context.Context, log Headings, number uint64) (Heading, error) {
	found, err := log.Headings(ctx, number, 1)
	if err != nil {
		return Heading{}, err
	}
	return found[0], nil
}

// FirstAt returns the first of a log's segments whose Time is not before t, or segments+1. No time goes back, so it searches by halves.
func FirstAt(ctx context.Context, log Headings, segments uint64, t time.Time) (_ uint64, err error) {
	before := sort.Search(int(segments), func(i int) bool {
		var found []Heading
		if err == nil {
			found, err = log.Headings(ctx, uint64(i+1), 1)
		}
		return err != nil || !found[0].Time.Before(t)
	})
	return uint64(before + 1), err
}
