package locked

import (
	"cmp"
	"context"
	"errors"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/cold"
	"github.com/sliceproof/sliceproof/internal/storage/store/external/bucket"
)

// MaySweep reports whether the update has left a backup that is finished, and all locked.
func (r Report) MaySweep() bool { return !r.Unfinished && r.LockedUntil.After(r.Written) }

// Sweep deletes the versions whose locks had ended by the time of a Commit, and returns how many. That is how an erasure or an expiry
// reaches the bucket at last. It does nothing unless the Commit MaySweep, and so it deletes none of what that named.
// It goes on past a version that it can't delete, and returns the first such failure.
//
// A lifecycle rule could do this too, but would go on after the Writer had stopped, and delete the last backup.
func (w *Writer) Sweep(ctx context.Context, last Report) (deleted int, failure error) {
	if !last.MaySweep() {
		return 0, nil
	}
	if err := w.checkNoneIsFuller(ctx, last); err != nil {
		return 0, err
	}
	var mu sync.Mutex
	note := func(done bool, err error) {
		mu.Lock()
		defer mu.Unlock()
		if failure = cmp.Or(failure, err); done {
			deleted++
		}
	}
	for _, folder := range []string{manifestFolder, objectFolder, cold.PackFolder, noteFolder} { // the manifests first, so that none is left without its objects
		var group errgroup.Group
		group.SetLimit(atOnce)
		for v, err := range w.objects.Versions(ctx, folder) {
			if err != nil {
				note(false, err)
			} else if !v.IsMarker && !v.Written.Add(w.Lock).After(last.Written) {
				group.Go(func() error { note(w.deleteIfFree(ctx, v, last)); return nil })
			}
		}
		group.Wait()
	}
	return deleted, failure
}

func (w *Writer) deleteIfFree(ctx context.Context, v bucket.Version, last Report) (deleted bool, err error) {
	free, err := w.isFree(ctx, v, last)
	if free {
		err = w.objects.DeleteVersion(ctx, v.Name, v.ID)
	}
	if errors.Is(err, store.ErrNotFound) {
		return false, nil
	}
	return free && err == nil, err
}

// isFree reports whether a version's lock had ended by the time of a Commit. What never had a lock is not a Writer's.
func (w *Writer) isFree(ctx context.Context, v bucket.Version, last Report) (bool, error) {
	until, err := w.objects.LockedUntil(ctx, v.Name, v.ID)
	return err == nil && !until.IsZero() && until.Before(last.Written), err
}

// checkNoneIsFuller is for a Writer that read its ledger, and then stalled for longer than the lock of another run's later backup.
func (w *Writer) checkNoneIsFuller(ctx context.Context, last Report) error {
	l, err := w.list(ctx)
	if err != nil {
		return err
	}
	latest, err := l.latest(ctx, w.isOwn, isFinished)
	if latest == nil || latest.manifest.Ledger.compare(last.ledger) <= 0 {
		return err
	}
	free, err := w.isFree(ctx, latest.Version, last)
	if free {
		return errors.New("another run has written a later backup, whose lock has ended")
	}
	return err
}
