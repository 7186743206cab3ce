package gateway

import (
	"context"
	"hash/maphash"
	"slices"

	"github.com/sliceproof/sliceproof/internal/store"
)

// segment returns a segment of the log, which is read once for all that need it.
func (g *gateway) segment(ctx context.Context, number uint64) (*store.Segment, error) {
	return g.segments.Get(ctx, number, func(ctx context.Context) (*store.Segment, int, error) {
		s, err := g.stores.Segment(ctx, number)
		if err != nil {
			return nil, 0, err
		}
		const perOutcome = 256
		return s, len(s.Payload) + perOutcome*len(s.Outcomes), nil
	})
}

// payload reads an old segment apart, or it would push out the new ones that the waits need.
func (g *gateway) payload(ctx context.Context, number uint64) ([]byte, error) {
	if !g.segments.Has(number) && number+maxLag < g.head.Load() {
		s, err := g.stores.Segment(ctx, number)
		if err != nil {
			return nil, err
		}
		return s.Payload, nil
	}
	s, err := g.segment(ctx, number)
	if err != nil {
		return nil, err
	}
	return s.Payload, nil
}

// An index says which requests a segment may decide, in a fortieth of its space.
// It is sorted. An entry is a key's hash, with the outcome's place in its low bits.
type index []uint64

const placeMask = 1<<24 - 1

var keySeed = maphash.MakeSeed()

func hashKey(key store.Key) uint64 { return maphash.Comparable(keySeed, key) &^ placeMask }

func (g *gateway) loadIndex(ctx context.Context, number uint64) (index, int, error) {
	s, err := g.segment(ctx, number)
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

// decisions returns the statuses that a segment gives to any of a tenant's keys.
func (g *gateway) decisions(ctx context.Context, tenant string, number uint64, keys []hashedKey) (statuses []store.Status, _ error) {
	var x index
	err := g.limits.loading.Load(ctx, tenant, g.indexes.Has(number), func(ctx context.Context) (err error) {
		x, err = g.indexes.Get(ctx, number, func(ctx context.Context) (index, int, error) { return g.loadIndex(ctx, number) })
		return err
	})
	if err != nil {
		return nil, err
	}
	var s *store.Segment
	for _, k := range keys {
		for i, _ := slices.BinarySearch(x, k.hash); i < len(x) && x[i]&^placeMask == k.hash; i++ {
			if s == nil {
				if s, err = g.segmentInTurn(ctx, tenant, number); err != nil {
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

type hashedKey struct {
	id   string
	hash uint64
}

func (g *gateway) segmentInTurn(ctx context.Context, tenant string, number uint64) (s *store.Segment, err error) {
	err = g.limits.loading.Load(ctx, tenant, g.segments.Has(number), func(ctx context.Context) (err error) {
		s, err = g.segment(ctx, number)
		return err
	})
	return s, err
}

func decided(s *store.Segment, o store.Outcome) store.Status {
	return store.Status{State: store.Decided, Header: o.Header, Segment: s.Number, Row: o.Row, Failure: o.Failure}
}
