package history

// This file is how either kind of backup takes a cluster's ledger.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/archive"
	"github.com/sliceproof/sliceproof/internal/storage/store/modelfile"
)

// ErrRefused means that a cluster's history does not extend a backup's, so that an update might delete the last copy of something.
var ErrRefused = errors.New("keep it, and use a new folder")

// takeLedger returns the cluster's ledger, if that includes those that a backup has held. lacking has a line for each version that has lost a file.
func takeLedger(ctx context.Context, from Storage, backup string, held []*store.Contents) (_ *store.Contents, lacking []string, _ error) {
	taken := time.Now().UTC()
	c, err := from.Contents(ctx)
	if err != nil {
		return nil, nil, err
	}
	if slices.ContainsFunc(held, func(earlier *store.Contents) bool { return earlier.Cluster != "" && earlier.Cluster != c.Cluster }) {
		return nil, nil, fmt.Errorf("%s is a backup of another cluster: %w", backup, ErrRefused)
	}
	c.Taken, lacking = taken, modelfile.Lacking(ctx, &c.Catalog, c.Files, from)
	for _, earlier := range held {
		switch includes, err := c.Includes(ctx, from, earlier); {
		case err != nil:
			return nil, nil, err
		case includes && c.Promises >= earlier.Promises:
		case lacking != nil:
			return nil, nil, fmt.Errorf("%s holds something that the cluster lacks, so keep it. In the cluster, %s", backup, strings.Join(lacking, "; "))
		default:
			return nil, nil, fmt.Errorf("%s holds something that the cluster has since gone on without: %w", backup, ErrRefused)
		}
	}
	return c, lacking, nil
}

// leaveOutLost deletes from a ledger the files that have lost a blob, unless the backup had them. It reports whether there were any.
func leaveOutLost(c *store.Contents, lost []store.Digest, had []store.FileBlobs) bool {
	listed := len(c.Files)
	c.Files = slices.DeleteFunc(c.Files, func(f store.FileBlobs) bool {
		return slices.ContainsFunc(f.Blobs, func(blob store.Digest) bool { return slices.Contains(lost, blob) }) &&
			!slices.ContainsFunc(had, func(other store.FileBlobs) bool { return other.File == f.File })
	})
	return len(c.Files) < listed
}

func manifestOf(c *store.Contents) *Manifest {
	m := &Manifest{Version: version, Time: c.Taken, Inventory: archive.InventoryOf(c), FirstTokens: c.FirstTokens}
	m.Incarnation.Cluster, m.Incarnation.Counter, m.Incarnation.Value = c.Cluster, c.Incarnation.Counter, c.Incarnation.ID
	return m
}
