package results

import (
	"context"
	"hash/maphash"
	"slices"

	"github.com/sliceproof/sliceproof/internal/store"
)

// An index says which requests a segment may decide, in a fortieth of its space.
// It is sorted. An entry is a key's hash, with the outcome's place in its low bits.
type index []uint64

const placeMask = 1<<24 - 1

var keySeed = maphash.MakeSeed()

func hashKey(key store.Key) uint64 { return maphash.Comparable(keySeed, key) &^ placeMask }

func (r *Reader) loadIndex(ctx context.Context, number uint64) (index, int, error) {
	s, err := r.segment(ctx, number)
	if err != nil {
		return nil, 0, err
	}
	x := make(index, len(s.Outcomes))
	for place, o := range s.Outcomes {
		x[place] = hashKey(o.Header.Key) | uint64(place)
	}
	slices.Sort(x)
	return x, 8*len(x) + 256, nil
}

// A Key is an ID to search for.
type Key struct {
	id   string
	hash uint64
}

// NewKey hashes a tenant's ID once, for any number of searches.
func NewKey(tenant, id string) Key { return Key{id, hashKey(store.Key{Tenant: tenant, ID: id})} }

// MaxSearch is how many segments one call searches without waiting.
const MaxSearch = 256

// Search goes through the log until a segment decides any of the keys, and returns how far it got.
// That can take a core many milliseconds, so a tenant has one search at a time.
func (r *Reader) Search(
	ctx context.Context, tenant string, keys []Key, after, until uint64,
) (_ uint64, statuses []store.Status, err error) {
	if after >= r.head.Load() {
		return after, nil, nil
	}
	err = r.searching.Do(ctx, tenant, func() (err error) {
		for after < min(until, r.head.Load()) && len(statuses) == 0 && err == nil {
			after++
			statuses, err = r.decisions(ctx, tenant, after, keys)
		}
		return err
	})
	return after, statuses, err
}

// decisions returns the statuses that a segment gives to any of a tenant's keys.
func (r *Reader) decisions(
	ctx context.Context, tenant string, number uint64, keys []Key,
) (statuses []store.Status, _ error) {
	var x index
	err := r.loading.Load(ctx, tenant, r.indexes.Has(number), func(ctx context.Context) (err error) {
		x, err = r.indexes.Get(ctx, number, func(ctx context.Context) (index, int, error) { return r.loadIndex(ctx, number) })
		return err
	})
	if err != nil {
		return nil, err
	}
	var s *store.Segment
	for _, k := range keys {
		for i, _ := slices.BinarySearch(x, k.hash); i < len(x) && x[i]&^placeMask == k.hash; i++ {
			if s == nil {
				s, err = r.segmentInTurn(ctx, tenant, number)
				if err != nil {
					return nil, err
				}
			}
			if o := s.Outcomes[x[i]&placeMask]; o.Header.Key == (store.Key{Tenant: tenant, ID: k.id}) {
				statuses = append(statuses, decided(s, o))
			}
		}
	}
	return statuses, nil
}

func (r *Reader) segmentInTurn(ctx context.Context, tenant string, number uint64) (s *store.Segment, err error) {
	err = r.loading.Load(ctx, tenant, r.segments.Has(number), func(ctx context.Context) (err error) {
		s, err = r.segment(ctx, number)
		return err
	})
	return s, err
}

func decided(s *store.Segment, o store.Outcome) store.Status {
	return store.Status{State: store.Decided, Header: o.Header, Segment: s.Number, Row: o.Row, Failure: o.Failure}
}
