package results

import (
	"context"
	"errors"
	"slices"

	"github.com/sliceproof/sliceproof/internal/storage/body"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// MaxSearch is how many segments one call searches without waiting.
const MaxSearch = 256

// A Query is for the outcomes of some of a tenant's lone requests.
type Query struct {
	reader *Reader
	interest
	ids []string
}

// Query makes no call.
func (r *Reader) Query(tenant string, ids []string) Query {
	return Query{r, r.interestIn(tenant, ids), ids}
}

// Search goes through the log until a segment decides any of the IDs, and returns how far it got, even with an error.
// An ordinary segment can take a core many milliseconds, so a tenant searches one at a time. It holds no lock
// while it waits for a segment, or a call that is far behind would make all of the tenant's others fall behind too.
func (q Query) Search(ctx context.Context, after, until uint64) (_ uint64, statuses []store.Status, _ error) {
	r := q.reader
	after, _, err := r.search(ctx, q.interest, r.deciding(q.tenant, q.ids, &statuses), after, until)
	return after, statuses, err
}

// A match says whether a segment is the one that is sought. It is given nil for a segment that has been given up.
type match func(ctx context.Context, number uint64, s *segment) (bool, error)

// deciding matches a segment that decides any of a tenant's IDs, and keeps their statuses. Those of a given-up segment are placeOnly.
func (r *Reader) deciding(tenant string, ids []string, statuses *[]store.Status) match {
	var places []store.Status
	var placedAt uint64 // the head when those were read
	return func(ctx context.Context, number uint64, s *segment) (_ bool, err error) {
		own := ids
		if s == nil || s.freed {
			if head := r.head.Load(); number > placedAt {
				if places, err = r.Index.Places(ctx, tenant, ids, placesAtOnce); err != nil {
					return false, err
				}
				placedAt = head
			}
			own = nil
			for i, id := range ids {
				if places[i].Segment == number {
					own = append(own, id)
				}
			}
		}
		if s != nil && r.inLine(number) != nil {
			*statuses, err = s.decisions(tenant, own)
			return len(*statuses) > 0, err
		} else if s != nil {
			err = r.searching.Do(ctx, tenant, func() (err error) { *statuses, err = s.decisions(tenant, own); return err })
			return len(*statuses) > 0, err
		}
		for _, id := range own {
			*statuses = append(*statuses, placeOnly(number, store.Key{Tenant: tenant, ID: id}))
		}
		return len(own) > 0, nil
	}
}

// placesAtOnce is for a wait that asks the index where its IDs are.
const placesAtOnce = 64

// search takes a nil match for any segment that may have something of the interest. It then reads no segment that was announced.
func (r *Reader) search(ctx context.Context, in interest, sought match, after, until uint64) (_ uint64, found bool, _ error) {
	anyWillDo := sought == nil
	if anyWillDo {
		sought = func(_ context.Context, _ uint64, s *segment) (bool, error) {
			return s == nil || slices.Contains(s.Tenants, in.tenant), nil
		}
	}
	for ; after < min(until, r.head.Load()) && !found; after++ {
		if r.lacks(after+1, in) {
			continue
		}
		if anyWillDo && r.announced.of(after+1) != nil {
			return after + 1, true, nil
		}
		gap, err := r.visit(ctx, in.tenant, after+1, func(s *segment) (err error) { found, err = sought(ctx, after+1, s); return err })
		if gap == store.ErrGivenUp { // whose IDs stay spent, unlike those of the other gaps
			found, err = sought(ctx, after+1, nil)
		}
		if errors.Is(err, body.ErrMalformed) { // which must not hide the segments after it
			r.withheld.Add(1)
		} else if err != nil {
			return after, false, err
		}
	}
	return after, found, nil
}
