package audit

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/twice"
	"github.com/sliceproof/sliceproof/receipt/logproof"
)

// repeats finds the requests that have two outcomes. It is given the segments in order.
type repeats struct {
	twice.Sorter
	expiries []Span // from the last segment that each deleted to the one that has its notice
	// freeing has the first notice of each loss that has freed its IDs. Such a segment may have come back since.
	freeing map[logproof.Loss]uint64
}

func (r *repeats) lose(l logproof.Loss, notice uint64) {
	if r.freeing == nil {
		r.freeing = map[logproof.Loss]uint64{}
	}
	if l.FreesIDs {
		r.freeing[l] = cmp.Or(r.freeing[l], notice)
	}
}

func (r *repeats) expire(last, notice uint64) { r.expiries = append(r.expiries, Span{last, notice}) }

func (r *repeats) add(segment uint64, requests []twice.Hash) error {
	for _, h := range requests {
		if err := r.AddRequest(h, segment); err != nil {
			return noRoom(err)
		}
	}
	return nil
}

// noRoom is an outage, since it says nothing of the log.
func noRoom(err error) error {
	return outage{fmt.Errorf("an audit needs 32 bytes for each outcome in the folder that TMPDIR names: %w", err)}
}

// freed reports whether one segment had expired, or been given up with its IDs, when a later one was made.
func (r *repeats) freed(earlier, later uint64) bool {
	for l, notice := range r.freeing {
		if l.First <= earlier && earlier <= l.Last && notice < later {
			return true
		}
	}
	i, _ := slices.BinarySearchFunc(r.expiries, earlier, func(e Span, segment uint64) int { return cmp.Compare(e.First, segment) })
	return i < len(r.expiries) && r.expiries[i].Last <= later
}

// report has only the requests' hashes, so it reads the segments again to name them.
func (r *repeats) report(ctx context.Context, report *Report, from reader) error {
	var named uint64
	var keys map[twice.Hash]store.Key
	err := r.Overlaps(ctx, func(h twice.Hash, earlier, later uint64) {
		if r.freed(earlier, later) {
			return
		}
		if later != named && report.ProblemCount < maxProblems && (named == 0 || keys != nil) {
			named, keys = later, from.keysIn(ctx, later)
		}
		request := "a request"
		if key, known := keys[h]; known {
			request = fmt.Sprintf("request %q of %q", key.ID, key.Tenant)
		}
		report.problem("segment %d: %s already has an outcome in segment %d", later, request, earlier)
	})
	if err != nil {
		return noRoom(err)
	}
	return nil
}

// keysIn returns nil if the segment can't be read.
func (r reader) keysIn(ctx context.Context, number uint64) map[twice.Hash]store.Key {
	ctx, cancel := context.WithTimeout(ctx, readTime)
	defer cancel()
	s, err := r.fetch(ctx, number)
	if err != nil {
		return nil
	}
	b, err := s.open()
	if err != nil {
		return nil
	}
	keys := map[twice.Hash]store.Key{}
	rows, _ := readRows(b, new(findings))
	for _, row := range rows {
		keys[twice.HashOf(row.Header.Key)] = row.Header.Key
	}
	return keys
}
