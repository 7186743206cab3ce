package external

import (
	"context"

	"github.com/sliceproof/sliceproof/internal/codec"
	"github.com/sliceproof/sliceproof/internal/store"
)

func (s *Store) Tokens(ctx context.Context, changes store.Tokens) (all *store.Tokens, _ error) {
	var saved []store.Tokens
	err := s.transact(ctx, func(t *txn) error { all = t.mergeTokens(saved, changes); return nil }, readTokens(&saved))
	if err != nil {
		return nil, err
	}
	return all, nil
}

// readTokens gives one record, or none before the first change.
func readTokens(into *[]store.Tokens) read { return readRecords(into, `SELECT record FROM tokens`) }

func (t *txn) mergeTokens(saved []store.Tokens, changes store.Tokens) *store.Tokens {
	var all store.Tokens
	for _, record := range saved {
		all.Merge(record)
	}
	if all.Merge(changes) {
		t.queue(`INSERT INTO tokens (record) VALUES ($1) ON CONFLICT (one) DO UPDATE SET record = $1`, codec.Marshal(all))
	}
	return &all
}

func (s *Store) Elect(ctx context.Context, request store.ElectRequest) (leader store.LeaderRecord, _ error) {
	err := s.transact(ctx, func(t *txn) error {
		t.Leader, _ = request.Wins(t.Leader)
		leader = t.Leader
		return nil
	})
	return leader, err
}
