package external

import (
	"context"

	"github.com/sliceproof/sliceproof/internal/codec"
	"github.com/sliceproof/sliceproof/internal/store"
)

func (s *Store) Tokens(ctx context.Context, changes store.Tokens) (all *store.Tokens, _ error) {
	err := s.transact(ctx, func(t *txn) (err error) {
		all, err = t.mergeTokens(changes)
		return err
	})
	if err != nil {
		return nil, err
	}
	return all, nil
}

func (t *txn) mergeTokens(changes store.Tokens) (*store.Tokens, error) {
	var all store.Tokens
	err := decodeEach(t, `SELECT record FROM tokens`, nil, func(saved store.Tokens) { all.Merge(saved) })
	if all.Merge(changes) {
		t.queue(`INSERT INTO tokens (record) VALUES ($1) ON CONFLICT (one) DO UPDATE SET record = $1`, codec.Marshal(all))
	}
	return &all, err
}

func (s *Store) Elect(ctx context.Context, request store.ElectRequest) (leader store.LeaderRecord, _ error) {
	err := s.transact(ctx, func(t *txn) error {
		t.Leader, _ = request.Wins(t.Leader)
		leader = t.Leader
		return nil
	})
	return leader, err
}
