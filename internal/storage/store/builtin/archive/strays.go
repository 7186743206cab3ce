package archive

// A restore or a go-on leaves the packs of the segments that it gave up in the bucket. No stub leads to those strays, so they are found
// by a listing. They may be the last copies of their results, and so lose only what has expired or been erased.

import (
	"context"
	"math"

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/cold"
)

// strays are listed once after each start, incarnation and erasure.
type strays struct {
	erasures int
	// oldest has the time of each one's first period that has not expired. That is zero until the pack has been read.
	oldest map[cold.Pack]int64
}

// thinStray thins one, and reports whether there was any to thin.
func (t thinning) thinStray(ctx context.Context) (bool, error) {
	a := t.archive
	if a.tier == nil {
		return false, nil
	}
	if a.entered.Swap(false) {
		a.strays = strays{}
	}
	if a.strays.oldest == nil || a.strays.erasures != len(t.Erased) {
		found := map[cold.Pack]int64{}
		err := a.tier.Each(ctx, func(p cold.Pack) {
			if own, _ := a.Find(p.Last.Number); own != p.Last {
				found[p] = 0
			}
		})
		if err != nil {
			return false, err
		}
		a.strays = strays{len(t.Erased), found}
	}
	for p, oldest := range a.strays.oldest {
		if oldest == 0 || oldest < t.Before {
			segments, err := t.thinPack(ctx, p, nil)
			if err == nil {
				a.strays.oldest[p] = t.oldestLeft(segments)
			}
			return true, err
		}
	}
	return false, nil
}

func (t thinning) oldestLeft(segments [][]byte) int64 {
	oldest := int64(math.MaxInt64)
	for _, data := range segments {
		if h, _, _ := store.CutHeader(data); h.Period.Time > 0 && !t.Expires(h) {
			oldest = min(oldest, h.Period.Time)
		}
	}
	return oldest
}
