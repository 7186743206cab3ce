package locked

// This file is how a Writer hears of damage. It only forgets what is gone, so that the next update copies that as if it were new.

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// Reopen reads from the bucket the Writer's latest finished backup, as a restore would. Another run may have written that one.
func (w *Writer) Reopen(ctx context.Context) (*Backup, error) {
	l, err := reader{w.url, w.objects, new(tagSet)}.list(ctx)
	if err != nil {
		return nil, err
	}
	latest, err := l.latest(ctx, w.isOwn, isFinished)
	if latest == nil {
		return nil, cmp.Or(err, errors.New("the bucket does not show the manifest that was written"))
	}
	return l.load(ctx, latest)
}

func isFinished(m *manifest) bool { return !m.Unfinished }

// Heed has the next update mend what a check of Reopen's backup has found.
func (w *Writer) Heed(f *Findings) { w.heeded.Store(f) }

// Prepare begins an update. It returns the ledgers that the next one must include.
func (w *Writer) Prepare() []*store.Contents {
	if f := w.heeded.Swap(nil); f != nil {
		for gone := range f.backup.gone.tags.Range {
			w.gone.add(gone.(tag))
		}
		w.Serial, w.rival = max(w.Serial, f.backup.Serial), f.ledger
		w.mend(f.hundreds)
	}
	return slices.DeleteFunc([]*store.Contents{w.Held, w.rival}, func(c *store.Contents) bool { return c == nil })
}

// mend makes some hundreds the first that are due. It adds those with segments that were given up, since the cluster may have them again.
// The other objects need nothing, since each update asks the locker to keep them, and that keeps none that is gone.
func (w *Writer) mend(hundreds []int) {
	for _, loss := range w.Held.Keyring.GivenUp.Losses {
		for i := hundredOf(loss.First); i <= hundredOf(loss.Last); i++ {
			hundreds = append(hundreds, i)
		}
	}
	for _, i := range hundreds {
		if i < len(w.hundreds) {
			w.hundreds[i].Stubs.Until = 0
		}
	}
	if w.index.Head.Number > w.head().Number { // the last page is gone
		w.index = index{}
	}
}
