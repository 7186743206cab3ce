package history

// This file takes and opens a backup in a bucket, whose form is package locked's.

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/archive"
	"github.com/sliceproof/sliceproof/internal/storage/store/history/locked"
)

// IsBucket reports whether a backup is named by a bucket's URL, and not by a folder's path.
func IsBucket(where string) bool { return strings.HasPrefix(where, "s3:") }

// OpenBucket is Open for the newest backup in a bucket. Unless asOf is zero, it passes over all that was written later.
func OpenBucket(ctx context.Context, url string, asOf time.Time) (*Manifest, error) {
	b, err := locked.Open(ctx, url, asOf)
	if err != nil {
		return nil, err
	}
	c, err := b.Contents(false)
	if err != nil {
		return nil, err
	}
	m := manifestOf(c)
	m.Locked = b
	return m, nil
}

// An Update is what UpdateBucket has done.
type Update struct {
	locked.Report
	Manifest *Manifest
	// Losses is not nil if the backup lacks something that the cluster should have given it.
	Losses error
}

// UpdateBucket writes one more manifest. The caller must repeat it while that is Unfinished, and should while there are ChoresLeft.
func UpdateBucket(ctx context.Context, w *locked.Writer, from Storage) (u Update, err error) {
	var losses []string
	for lacked, try := w.Lacks(), 1; ; try++ {
		var held []*store.Contents
		if w.Held != nil {
			held = append(held, w.Held)
		}
		var c *store.Contents
		if c, losses, err = takeLedger(ctx, from, "the bucket", held); err != nil {
			return u, err
		} else if err := c.Format.Check(); err != nil {
			return u, err
		}
		if leaveOutLost(c, w.Lost, nil) {
			losses = append(losses, "no store has some file of a model")
		}
		err = w.Copy(ctx, c, from)
		// What the cluster deletes during the copy, a later ledger does not need.
		if overtaken := errors.Is(err, archive.ErrNoPiece) || err == nil && w.Lacks() != "" && w.Lacks() != lacked; !overtaken || try == tries {
			break
		}
		lacked = w.Lacks()
	}
	if err != nil {
		return u, err
	}
	if w.Lacks() != "" {
		losses = append(losses, w.Lacks())
	}
	if u.Manifest = manifestOf(w.Held); losses != nil {
		u.Losses = errLosses(losses)
	}
	if u.Report, err = w.Commit(ctx, from); err != nil {
		return u, fmt.Errorf("the backup can't be written: %w", err)
	}
	return u, nil
}
