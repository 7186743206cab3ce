package external

// An intruder erases a tenant, and the backup follows. The operator begins to restore that backup, stops, and restores an earlier one.
// The first run has put its keyring, models and segments in the bucket, and a load gives up nothing that the bucket has. So the
// second run would exit 0 with the intruder's work in place.
//
// A load therefore notes its source in the bucket, which outlasts an emptied database, until it has finished. Only that backup or a
// later one may go on from there.

import (
	"context"
	"errors"
	"slices"

	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/external/blobs"
)

const sourceObject = "restoring"

var errBegun = errors.New("an earlier restore has begun to fill this storage from a later backup, or from another cluster's: " +
	"lay out a new cluster, with an empty database, and restore into that")

// A source names the instant at which a backup was taken.
type source struct {
	Cluster string
	// Instant has the incarnation's counter, the term and the index.
	Instant []uint64
}

func sourceOf(c *store.Contents) source {
	return source{c.Cluster, []uint64{c.Incarnation.Counter, c.Term, c.Index}}
}

func (r *repair) checkSource(ctx context.Context, c *store.Contents) error {
	var data []byte
	err := retry(ctx, func() (err error) {
		if data, err = r.bucket.Get(ctx, sourceObject); blobs.IsLoss(err) {
			return nil
		}
		return err
	})
	if err != nil || data == nil {
		return err
	}
	var begun source
	if own := sourceOf(c); codec.Unmarshal(data, &begun) != nil || begun.Cluster != own.Cluster || slices.Compare(begun.Instant, own.Instant) > 0 {
		return errBegun
	}
	return nil
}

func (r *repair) noteSource(ctx context.Context, c *store.Contents) error {
	return r.bucket.Put(ctx, sourceObject, codec.Marshal(sourceOf(c)))
}

func (r *repair) forgetSource(ctx context.Context) error { return r.bucket.Delete(ctx, sourceObject) }
