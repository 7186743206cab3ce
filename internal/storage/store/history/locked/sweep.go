package locked

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/cold"
)

// Sweep deletes the versions whose locks had ended by the time of a Commit, and returns how many. That is how an erasure or an expiry
// reaches the bucket at last. It does nothing unless all that the Commit named was still locked, and so it deletes none of that.
//
// A lifecycle rule could do this too, but would go on after the Writer had stopped, and delete the last backup.
func (w *Writer) Sweep(ctx context.Context, last Report) (deleted int, _ error) {
	if last.Unfinished || !last.LockedUntil.After(last.Written) {
		return 0, nil
	}
	var count atomic.Int64
	group, sweeping := errgroup.WithContext(ctx)
	group.SetLimit(atOnce)
	for _, folder := range []string{manifestFolder, objectFolder, cold.PackFolder} { // the manifests first, so that none is left without its objects
		for v, err := range w.objects.Versions(sweeping, folder) {
			if err != nil {
				return int(count.Load()), cmp.Or(group.Wait(), err)
			}
			if v.IsMarker || v.Written.Add(w.Lock).After(last.Written) {
				continue
			}
			group.Go(func() error {
				until, err := w.objects.LockedUntil(sweeping, v.Name, v.ID)
				if err == nil && !until.IsZero() && until.Before(last.Written) { // what never had a lock is not a Writer's
					if err = w.objects.DeleteVersion(sweeping, v.Name, v.ID); err == nil {
						count.Add(1)
					}
				}
				if errors.Is(err, store.ErrNotFound) {
					return nil
				}
				return err
			})
		}
	}
	err := group.Wait()
	return int(count.Load()), err
}
