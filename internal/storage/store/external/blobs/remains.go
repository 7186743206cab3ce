package blobs

import (
	"context"
	"slices"

	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

func remainsName(head store.Head) string { return beside(SegmentName(head)) + "-remains" }

// WriteRemains keeps those of a segment whose body is lost, less what a disposal deletes.
func (b *Bucket) WriteRemains(ctx context.Context, r store.Remains, d store.Disposal) error {
	thinRemains(&r, d)
	return b.Put(ctx, remainsName(r.Heading.Head()), codec.Marshal(begunJobs{Period: r.Heading.Period, Remains: &r}))
}

// ReadRemains returns nil if there are none.
func (b *Bucket) ReadRemains(ctx context.Context, head store.Head) (*store.Remains, error) {
	var there begunJobs
	data, err := b.Get(ctx, remainsName(head))
	if IsLoss(err) {
		return nil, nil
	} else if err == nil {
		err = codec.Unmarshal(data, &there)
	}
	return there.Remains, err
}

// thinRemains reports whether it has deleted anything. r may be nil.
func thinRemains(r *store.Remains, d store.Disposal) bool {
	if r == nil {
		return false
	}
	had := len(r.Keys) + len(r.Filed) + len(r.Jobs)
	if d.Expires(r.Heading.SegmentHeader) {
		r.Keys, r.Filed, r.Jobs = nil, nil, nil
	}
	r.Jobs = slices.DeleteFunc(slices.Clone(r.Jobs), func(j store.JobStatus) bool { return slices.Contains(d.Erased, j.Key.Tenant) })
	return len(r.Keys)+len(r.Filed)+len(r.Jobs) < had
}
