package external

// The bucket has a copy of the tokens' restrictions, so that a database which is lost, or goes back, gives nobody access again. Each
// change writes all of them to a new object, and deletes the objects that were there before it began.

import (
	"context"
	"crypto/sha256"
	"fmt"

	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/external/blobs"
)

const restrictionsFolder = "restrictions/"

func restrictionsName(data []byte) string {
	return fmt.Sprintf("%s%x", restrictionsFolder, sha256.Sum256(data))
}

func (s *ledger) listRestrictions(ctx context.Context) (names []string, _ error) {
	err := retry(ctx, func() error {
		names = nil
		for name, err := range s.bucket.List(ctx, restrictionsFolder, "") {
			if err != nil {
				return err
			}
			names = append(names, name)
		}
		return nil
	})
	return names, err
}

// restrict is Tokens for changes that may take access away.
func (s *ledger) restrict(ctx context.Context, changes store.Tokens) (*store.Tokens, error) {
	earlier, err := s.listRestrictions(ctx)
	if err != nil {
		return nil, err
	}
	all, err := s.changeTokens(ctx, changes)
	if err != nil {
		return nil, err
	}
	data := codec.Marshal(all.Restrictions())
	if err := retry(ctx, func() error { return s.bucket.Put(ctx, restrictionsName(data), data) }); err != nil {
		return nil, err
	}
	for _, name := range earlier {
		if name != restrictionsName(data) {
			s.bucket.Delete(ctx, name) // one that stays does no harm
		}
	}
	return all, nil
}

// copyRestrictions gives the bucket those that release 0.2.0 made, or a restore brought.
func (s *ledger) copyRestrictions(ctx context.Context) {
	if all, err := s.Tokens(ctx, store.Tokens{}); err == nil { // each call keeps trying until ctx ends
		s.Tokens(ctx, all.Restrictions())
	}
}

// recoverRestrictions gives the database those that the bucket has.
func (r *repair) recoverRestrictions(ctx context.Context) error {
	var kept store.Tokens
	err := patiently(ctx, func(ctx context.Context) error { return r.readRestrictions(ctx, &kept) })
	if err != nil || kept.Empty() {
		return err
	}
	var saved []store.Tokens
	return r.step(ctx, func(t *txn) error { t.mergeTokens(saved, kept); return nil }, readTokens(&saved))
}

// RemainingTokens returns the restrictions that the bucket has, as far as it answers. It needs no database.
func (s *ledger) RemainingTokens(ctx context.Context) (kept store.Tokens) {
	s.readRestrictions(ctx, &kept)
	return kept
}

func (s *ledger) readRestrictions(ctx context.Context, into *store.Tokens) error {
	names, err := s.listRestrictions(ctx)
	for _, name := range names {
		var copied store.Tokens
		if data, err := s.bucket.Get(ctx, name); err != nil && !blobs.IsLoss(err) {
			return err
		} else if restrictionsName(data) == name && codec.Unmarshal(data, &copied) == nil {
			into.Merge(copied.Restrictions())
		}
	}
	return err
}
