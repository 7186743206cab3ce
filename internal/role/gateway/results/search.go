package results

import (
	"context"
	"errors"

	"github.com/sliceproof/sliceproof/internal/storage/body"
	"github.com/sliceproof/sliceproof/internal/storage/keyring"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// MaxSearch is how many segments one call searches without waiting.
const MaxSearch = 256

// Search goes through the log until a segment decides any of a tenant's IDs, and returns how far it got, even with an error.
// That can take a core many milliseconds, so a tenant searches one segment at a time. It holds no lock
// while it waits for a segment, or a call that is far behind would make all of the tenant's others fall behind too.
func (r *Reader) Search(
	ctx context.Context, tenant string, ids []string, after, until uint64,
) (_ uint64, statuses []store.Status, _ error) {
	after, _, err := r.search(ctx, tenant, deciding(tenant, ids, &statuses), after, until)
	return after, statuses, err
}

// A match says whether a segment is the one that is sought.
type match func(*segment) (bool, error)

// deciding matches a segment that decides any of a tenant's IDs, and keeps their statuses.
func deciding(tenant string, ids []string, statuses *[]store.Status) match {
	return func(s *segment) (_ bool, err error) {
		*statuses, err = s.decisions(tenant, ids)
		return len(*statuses) > 0, err
	}
}

func (r *Reader) search(ctx context.Context, tenant string, sought match, after, until uint64) (_ uint64, found bool, _ error) {
	for ; after < min(until, r.head.Load()) && !found; after++ {
		if r.outlines.lacks(after+1, tenant) {
			continue
		}
		s, err := r.segment(ctx, tenant, after+1)
		if err == nil {
			err = r.searching.Do(ctx, tenant, func() (err error) { found, err = sought(s); return err })
		}
		switch {
		case errors.Is(err, body.ErrMalformed): // which must not hide the segments after it
			r.withheld.Add(1)
		case err != nil && !errors.Is(err, keyring.ErrErased) && !errors.Is(err, store.ErrExpired) && !errors.Is(err, store.ErrGivenUp):
			return after, false, err
		}
	}
	return after, found, nil
}
