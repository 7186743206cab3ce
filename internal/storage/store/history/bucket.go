package history

// This file takes and opens a backup in a bucket, whose form is package locked's.

import (
	"cmp"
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

// JudgeBucket judges the backup that a restore would now read, and has the Writer's next update mend it. It may run beside an update.
func JudgeBucket(ctx context.Context, w *locked.Writer, scope Scope) (*Verdict, error) {
	b, err := w.Reopen(ctx)
	if err != nil {
		return nil, err
	}
	verdict, err := (&Manifest{Locked: b}).Judge(ctx, scope)
	if err != nil {
		return nil, err
	}
	w.Heed(verdict.Locked)
	return verdict, verdict.Outage()
}

// mendings bounds the updates that only mend. One that makes a lost list again may show another loss.
const mendings = 3

// CompleteBucket updates a backup until it has all that was acknowledged before the call, its chores are done, and it has been judged.
// It gives each update to a function. The last one's Losses are nil only if the backup can be restored whole.
func CompleteBucket(ctx context.Context, w *locked.Writer, from Storage, scope Scope, each func(Update)) (Update, error) {
	for mended := 0; ; {
		u, err := UpdateBucket(ctx, w, from)
		if err != nil {
			return u, err
		}
		if each(u); u.Unfinished || u.ChoresLeft {
			continue
		}
		verdict, err := JudgeBucket(ctx, w, scope)
		if verdict == nil {
			return u, fmt.Errorf("the backup is written, but could not be checked: %w", err)
		}
		if mended++; !verdict.Locked.Mendable() || mended > mendings {
			u.Losses = cmp.Or(errLosses(verdict.All()), u.Losses)
			return u, err
		}
	}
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
	var isCarried bool
	for lacked, try := w.Lacks(), 1; ; try++ {
		held := w.Prepare()
		var c *store.Contents
		if c, losses, isCarried, err = takeLedger(ctx, from, "the bucket", held); err != nil {
			return u, err
		} else if err := c.Format.Check(); err != nil {
			return u, err
		}
		if leaveOutLost(c, w.Lost, held...) {
			losses, isCarried = append(losses, "no store has some file of a model"), false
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
	if isCarried {
		u.Losses, losses = errCarried(losses), nil
	}
	if w.Lacks() != "" {
		losses = append(losses, w.Lacks())
	}
	losses = append(losses, lostPieces(w.Held, w.Lost)...)
	u.Manifest, u.Losses = manifestOf(w.Held), errors.Join(errLosses(losses), u.Losses)
	if u.Report, err = w.Commit(ctx, from); err != nil {
		return u, fmt.Errorf("the backup can't be written: %w", err)
	}
	return u, nil
}
