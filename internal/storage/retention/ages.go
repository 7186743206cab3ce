package retention

// This file measures the segments' ages without a wall clock, since all of a cluster's may be wrong at once. A keeper marks the log's
// head now and then, and times each mark by a stopwatch. Keepers share their marks through the stores. Each is only a lower
// bound on an age, so one that is lost, old or overwritten can only make a deletion late.

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// A mark says that the log had some head by a time on a stopwatch.
type mark struct {
	Head store.Head
	By   time.Duration
}

// savedMarks are cached under marksName. The stopwatch was read before they were written.
type savedMarks struct {
	Reading
	Marks []mark
}

const marksName = "retention"

type ages struct {
	marks   map[store.Head]time.Duration // by the stopwatch of now
	now     Reading                      // the last
	savedAt time.Duration
}

// oldEnough returns the last segment that has certainly been on offer for the retention, or 0.
func (k *Keeper) oldEnough(ctx context.Context) (uint64, error) {
	saved, err := k.loadMarks(ctx)
	if err != nil {
		return 0, err
	}
	head, err := k.head(ctx)
	if err != nil {
		return 0, err
	}
	now, err := k.Stopwatch(ctx)
	if err != nil {
		return 0, err
	}
	k.retime(now, k.list(), saved)
	maps.DeleteFunc(k.marks, func(h store.Head, _ time.Duration) bool { return h.Number > head.Number || h.Number < k.keyless })
	_, marked := k.marks[head.Head()]
	if marked = marked || head.Number == 0; !marked {
		k.marks[head.Head()] = now.Elapsed
	}
	k.thin()
	var old store.Head
	for h, by := range k.marks {
		if k.Vault.Retention > 0 && now.Elapsed-by >= k.Vault.Retention && h.Number > old.Number {
			old = h
		}
	}
	if old.Number > 0 {
		if found, err := store.HeadingOf(ctx, k.Vault, old.Number); err != nil {
			return 0, err
		} else if found.Head() != old { // an operator has gone on without it
			delete(k.marks, old)
			return 0, k.saveMarks(ctx)
		}
	}
	if !marked || old != head.Head() && (now.Elapsed-k.savedAt).Abs() >= time.Second {
		err = k.saveMarks(ctx)
	}
	return old.Number, err
}

// retime puts the marks of some lists on the stopwatch of a later reading. The time since a list's own reading counts only if it is on that stopwatch.
func (a *ages) retime(now Reading, lists ...savedMarks) {
	a.marks, a.now = map[store.Head]time.Duration{}, now
	for _, list := range lists {
		shift := now.Elapsed - list.Elapsed
		if list.Stopwatch == now.Stopwatch {
			shift = min(shift, 0)
		}
		for _, m := range list.Marks {
			if by, known := a.marks[m.Head]; !known || m.By+shift < by {
				a.marks[m.Head] = m.By + shift
			}
		}
	}
}

// thin drops each mark whose neighbours are within a 25th of their age of each other. So a few hundred suit any retention that may be set later.
func (a *ages) thin() {
	marks := a.list().Marks
	for kept, i := 0, 1; i+1 < len(marks); i++ {
		if next := marks[i+1]; next.By-marks[kept].By <= (a.now.Elapsed-next.By)/25 {
			delete(a.marks, marks[i].Head)
		} else {
			kept = i
		}
	}
}

// list has the oldest mark first.
func (a *ages) list() savedMarks {
	list := savedMarks{Reading: a.now}
	for h, by := range a.marks {
		list.Marks = append(list.Marks, mark{h, by})
	}
	slices.SortFunc(list.Marks, func(x, y mark) int { return cmp.Or(cmp.Compare(x.By, y.By), cmp.Compare(x.Head.Number, y.Head.Number)) })
	return list
}

func (k *Keeper) loadMarks(ctx context.Context) (saved savedMarks, _ error) {
	data, err := k.Vault.Cached(ctx, store.Digest{}, marksName)
	if errors.Is(err, store.ErrNotFound) {
		return saved, nil
	} else if err == nil {
		err = codec.Unmarshal(data, &saved)
	}
	return saved, err
}

func (k *Keeper) saveMarks(ctx context.Context) error {
	k.savedAt = k.now.Elapsed
	return k.Vault.PutCached(ctx, store.Digest{}, marksName, codec.Marshal(k.list()))
}
