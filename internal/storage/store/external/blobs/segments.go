package blobs

// A segment is two objects: its header, under its number, and its body. One of release 0.1.0 is whole in the first.

import (
	"context"
	"errors"
	"fmt"

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/external/bucket"
)

// SegmentPrefix begins the names of all the segments with a number, of which the log has one at most.
func SegmentPrefix(number uint64) string { return fmt.Sprintf("%s%012d", SegmentFolder, number) }

// SegmentName names a header. It has the hash too, since rivals may be written under one number.
func SegmentName(h store.Head) string { return fmt.Sprintf("%s-%x", SegmentPrefix(h.Number), h.Hash) }

// SegmentOf undoes SegmentName.
func SegmentOf(object string) (h store.Head, ok bool) {
	var hash []byte
	fmt.Sscanf(object, SegmentFolder+"%d-%x", &h.Number, &hash)
	copy(h.Hash[:], hash)
	return h, SegmentName(h) == object
}

// BodyName names a body by its hash.
func BodyName(hash store.Digest) string { return fmt.Sprintf("bodies/%x", hash) }

// CheckSegment returns ErrBehind if the bucket lacks either part of a head's segment.
func (b *Bucket) CheckSegment(ctx context.Context, head store.Head) error {
	if head.Number == 0 {
		return nil
	}
	header, err := b.Get(ctx, SegmentName(head))
	if hash, needed := store.BodyOf(header); needed {
		var name string
		if name, err = b.Next(ctx, BodyName(hash), ""); err == nil && name == "" {
			err = store.ErrNotFound
		}
	}
	switch {
	case errors.Is(err, store.ErrNotFound):
		return fmt.Errorf("%w %d, which the database has; if it won't come back, run sliceproof store give-up --accept-loss, or if that fails, sliceproof store go-on", ErrBehind, head.Number)
	case errors.Is(err, bucket.ErrDamaged): // which is for whoever reads it to report
		return nil
	}
	return err
}

// ReadSegment returns the encoded segment that has a head.
func (b *Bucket) ReadSegment(ctx context.Context, head store.Head) ([]byte, error) {
	data, err := b.Get(ctx, SegmentName(head))
	if err != nil {
		return nil, err
	}
	if hash, needed := store.BodyOf(data); needed {
		body, err := b.Get(ctx, BodyName(hash))
		if err != nil {
			return nil, fmt.Errorf("its body, %s: %w", BodyName(hash), err)
		}
		data = append(data, body...)
	}
	if store.SegmentHash(data) != head.Hash {
		return nil, errMismatch(head)
	}
	return data, nil
}

// ReadHeader is ReadSegment without the body.
func (b *Bucket) ReadHeader(ctx context.Context, head store.Head) ([]byte, error) {
	data, err := b.Get(ctx, SegmentName(head))
	if err != nil {
		return nil, err
	}
	if h, _ := store.ParseHeading(data); h.Head() != head {
		return nil, errMismatch(head)
	}
	return data, nil
}

func errMismatch(head store.Head) error {
	return fmt.Errorf("the bucket's segment %d does not match its marker, so it is %w", head.Number, bucket.ErrDamaged)
}

// WriteSegment puts an encoded segment in the bucket, its body first.
func (b *Bucket) WriteSegment(ctx context.Context, head store.Head, data []byte) error {
	header, body, err := store.CutHeader(data)
	if err == nil && len(body) > 0 {
		err = b.Put(ctx, BodyName(header.Body), body)
	}
	if err != nil {
		return err
	}
	return b.Put(ctx, SegmentName(head), data[:len(data)-len(body)])
}

// ThinBody deletes the parts that have no key from a body of some period, unless it is lost.
func (b *Bucket) ThinBody(ctx context.Context, d store.Disposal, hash store.Digest, p store.Period) error {
	header, _ := (&store.Segment{Period: p}).Header(hash)
	return b.Rewrite(ctx, BodyName(hash), func(body []byte) ([]byte, bool) {
		thinner, changed := d.Thin(append(header, body...))
		return thinner[len(header):], changed
	})
}
