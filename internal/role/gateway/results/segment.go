package results

import (
	"context"
	"crypto/sha256"
	"sync"

	"github.com/sliceproof/sliceproof/internal/role/gateway/limit"
	"github.com/sliceproof/sliceproof/internal/storage/body"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/receipt"
)

// A segment is all that a gateway keeps of one entry of the log.
type segment struct {
	*body.Body
	*outline
	proofHash func() receipt.Digest
	// drops is the Reader's from before the segment was read.
	drops uint64
	// freed says that the segment has come back after it was given up with its IDs. Only the index knows which are still its own.
	freed bool

	// A batch is verified when a result of it is first wanted, since a search passes over most segments.
	trees sync.Map // of those that have been, by batchName
}

// Body returns a segment of the log, which is read once for all that need it. Nothing in it has been verified.
func (r *Reader) Body(ctx context.Context, tenant string, number uint64) (*body.Body, error) {
	s, err := r.segment(ctx, tenant, number)
	if err != nil {
		return nil, err
	}
	return s.Body, nil
}

type foundIn struct{}

// FoundIn returns a context for sending outcomes that the same call has found in a segment. Finding them showed that it
// had not expired, so the stores are not asked that again for each.
func FoundIn(ctx context.Context, segment uint64) context.Context {
	return context.WithValue(ctx, foundIn{}, segment)
}

// segment returns store.ErrExpired for one that has, even if it is lost too.
func (r *Reader) segment(ctx context.Context, tenant string, number uint64) (*segment, error) {
	s, err := r.cachedSegment(ctx, tenant, number)
	switch {
	case r.Retention == nil:
	case err == nil && ctx.Value(foundIn{}) != number:
		err = r.Retention.CheckKept(ctx, s.Segment)
	case store.IsLoss(err) && number <= r.expired(ctx).Segment:
		err = store.ErrExpired
	}
	return s, err
}

func (r *Reader) loadSegment(ctx context.Context, number uint64) (*segment, int, error) {
	drops := r.drops.Load()
	stored, err := r.readStored(ctx, number)
	if err != nil {
		return nil, 0, err
	}
	b, err := r.Open(ctx, stored)
	if err != nil {
		return nil, 0, err
	}
	r.keepNew()
	s := &segment{Body: b, outline: r.outlines.of(number, b.Tenants), drops: drops, freed: r.Index != nil && r.Index.GivenUp(ctx).Frees(number)}
	s.proofHash = sync.OnceValue(func() receipt.Digest { return sha256.Sum256(s.seal()) })
	return s, s.Size(), nil
}

// seal is nil if it can't be restored. No batch of the segment then has a tree.
func (s *segment) seal() []byte {
	proof, _ := s.Proof()
	return proof
}

// newSegments is how many segments at the log's end are kept for the waits.
const newSegments = 33

// keepNew makes the newest segments the last to be evicted, or one tenant's reading of the old log would push
// out what all the waits need. It favors no more than half of the cache, since waits that are behind share old segments.
func (r *Reader) keepNew() {
	head, room := r.head.Load(), limit.SegmentCacheBytes/2
	for age := uint64(0); age < min(newSegments, head) && room > 0; age++ {
		room -= r.segments.Touch(head - age)
	}
}

// decisions returns the statuses that s gives to any of a tenant's IDs.
func (s *segment) decisions(tenant string, ids []string) (statuses []store.Status, _ error) {
	for _, id := range ids {
		row, err := s.Find(store.Key{Tenant: tenant, ID: id})
		if err != nil {
			return nil, err
		}
		if row != nil {
			statuses = append(statuses, row.Status(s.Number))
		}
	}
	return statuses, nil
}
