package external

// An intruder erases a tenant, and the backup follows. The operator restores that backup, or begins to, and then restores an earlier one.
// The first run has put its keyring, models and segments in the bucket, and a load gives up nothing that the bucket has. So the
// second run would exit 0 with the intruder's work in place.
//
// A load therefore notes its source in the bucket, which outlasts an emptied database. Only that backup or a later one may go on
// from there, unless the cluster's own is restored in order to keep what the bucket has.

import (
	"context"
	"errors"
	"slices"

	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/external/blobs"
)

const sourceObject = "restored-from"

var errFilled = errors.New("an earlier restore has filled this storage from a later backup, or from another cluster's: " +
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

// mayFollow reports whether a load may go on from an earlier one's. A cluster's own backups follow any that it was restored from.
func (r *repair) mayFollow(own, earlier source) bool {
	if own.Cluster == earlier.Cluster {
		return slices.Compare(own.Instant, earlier.Instant) >= 0
	}
	return own.Cluster == r.cluster
}

// followsSource is true if no load has noted a source.
func (r *repair) followsSource(ctx context.Context, c *store.Contents) (bool, error) {
	var data []byte
	err := retry(ctx, func() (err error) {
		if data, err = r.bucket.Get(ctx, sourceObject); blobs.IsLoss(err) {
			return nil
		}
		return err
	})
	var earlier source
	return data == nil || codec.Unmarshal(data, &earlier) == nil && r.mayFollow(sourceOf(c), earlier), err
}

func (r *repair) noteSource(ctx context.Context, c *store.Contents) error {
	return r.bucket.Put(ctx, sourceObject, codec.Marshal(sourceOf(c)))
}
