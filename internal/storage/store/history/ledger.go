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

// takeLedger returns the cluster's ledger, if that includes those that a backup has held. lacking has a line for each version that has lost a file
// in the cluster. If a bucket has lost a file that the backup has, the ledger goes on naming that, and isCarried says so.
func takeLedger(ctx context.Context, from Storage, backup string, held []*store.Contents) (_ *store.Contents, lacking []string, isCarried bool, _ error) {
	taken := time.Now().UTC()
	c, err := from.Contents(ctx)
	if err != nil {
		return nil, nil, false, err
	}
	if slices.ContainsFunc(held, func(earlier *store.Contents) bool { return earlier.Cluster != "" && earlier.Cluster != c.Cluster }) {
		return nil, nil, false, fmt.Errorf("%s is a backup of another cluster: %w", backup, ErrRefused)
	}
	c.Taken, lacking = taken, modelfile.Lacking(ctx, &c.Catalog, c.Files, from)
	for _, earlier := range held {
		if c.FilesAreListed {
			isCarried = carryFiles(c, earlier) || isCarried
		}
		switch includes, err := c.Includes(ctx, from, earlier); {
		case err != nil:
			return nil, nil, false, err
		case includes && c.Promises >= earlier.Promises:
		case lacking != nil && !c.FilesAreListed:
			return nil, nil, false, fmt.Errorf("%s holds something that the cluster lacks, so keep it. In the cluster, %s", backup, strings.Join(lacking, "; "))
		default:
			for _, lost := range held {
				if err := from.StopIfLacking(ctx, lost); errors.Is(err, store.ErrWentBack) {
					return nil, nil, false, fmt.Errorf("%s holds something that the cluster lacks: %w. Note that %w", backup, ErrRefused, err)
				}
			}
			return nil, nil, false, fmt.Errorf("%s holds something that the cluster has since gone on without: %w", backup, ErrRefused)
		}
	}
	return c, lacking, isCarried, nil
}

// carryFiles adds to a ledger the files that it lacks of an earlier one's, unless their versions have done with them. It reports whether there were any.
func carryFiles(c, earlier *store.Contents) bool {
	listed := len(c.Files)
	has := map[store.ModelKey]bool{}
	for _, f := range c.Files {
		has[f.File] = true
	}
	for _, f := range earlier.Files {
		if !has[f.File] && !c.Catalog.Lives[f.File.Model].Drops(f.File.Name) {
			c.Files = append(c.Files, f)
		}
	}
	return len(c.Files) > listed
}

// leaveOutLost deletes from a ledger the files with a blob that neither the cluster nor the backup has. If the backup has such a file
// in other blobs, the ledger names those. It reports whether any file is left out.
func leaveOutLost(c *store.Contents, lost []store.Digest, held ...*store.Contents) bool {
	isLost := func(f store.FileBlobs) bool {
		return slices.ContainsFunc(f.Blobs, func(blob store.Digest) bool { return slices.Contains(lost, blob) })
	}
	for i, f := range c.Files {
		for j := 0; j < len(held) && isLost(c.Files[i]); j++ {
			if k := slices.IndexFunc(held[j].Files, func(other store.FileBlobs) bool { return other.File == f.File }); k >= 0 {
				c.Files[i] = held[j].Files[k]
			}
		}
	}
	listed := len(c.Files)
	c.Files = slices.DeleteFunc(c.Files, isLost)
	return len(c.Files) < listed
}

func manifestOf(c *store.Contents) *Manifest {
	m := &Manifest{Version: version, Time: c.Taken, Inventory: archive.InventoryOf(c), FirstTokens: c.FirstTokens}
	m.Incarnation.Cluster, m.Incarnation.Counter, m.Incarnation.Value = c.Cluster, c.Incarnation.Counter, c.Incarnation.ID
	return m
}
