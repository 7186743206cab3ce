// Package blobs is a cluster's objects in its bucket: the segments and their markers, the incarnations, and the models' files.
// It knows nothing of the database.
//
// It promises that a segment is returned only if it matches its hash. A node's call makes one attempt. It imports packages cluster, store,
// modelfile and bucket.
package blobs

import (
	"errors"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/external/bucket"
)

// A Bucket is safe for concurrent use.
type Bucket struct {
	*bucket.Bucket
	sawHead func(store.Head)
}

// Open makes no call. sawHead is told of each marker that is read.
func Open(config *cluster.Config, sawHead func(store.Head)) (*Bucket, error) {
	tries := bucket.Once // a node repeats each operation until its deadline
	if config.Role == cluster.Admin {
		tries = bucket.Persistently
	}
	objects, err := bucket.Open(config.External.Blobs, config.Cluster, tries)
	return &Bucket{objects, sawHead}, err
}

// IsLoss reports whether the error of a read is the bucket's word that the object is missing or damaged.
func IsLoss(err error) bool {
	return errors.Is(err, store.ErrNotFound) || errors.Is(err, bucket.ErrDamaged)
}
