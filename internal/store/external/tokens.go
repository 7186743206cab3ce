package external

import (
	"context"

	"github.com/sliceproof/sliceproof/internal/store"
)

func (s *Store) Tokens(ctx context.Context, changes store.Tokens) (*store.Tokens, error) {
	var all store.Tokens
	err := s.transact(ctx, func(t *txn) error {
		for hash, tenant := range changes.Issued {
			t.queue(`INSERT INTO issued_tokens VALUES ($1, $2) ON CONFLICT DO NOTHING`, []byte(hash), []byte(tenant))
		}
		for hash := range changes.Revoked {
			t.queue(`INSERT INTO revoked_tokens VALUES ($1) ON CONFLICT DO NOTHING`, []byte(hash))
		}
		all = store.Tokens{}
		all.Merge(changes)
		var hash, tenant []byte
		err := t.each(`SELECT hash, tenant FROM issued_tokens`, nil, []any{&hash, &tenant},
			func() error { all.Issued[string(hash)] = string(tenant); return nil })
		if err != nil {
			return err
		}
		return t.each(`SELECT hash FROM revoked_tokens`, nil, []any{&hash},
			func() error { all.Revoked[string(hash)] = true; return nil })
	})
	if err != nil {
		return nil, err
	}
	return &all, nil
}

func (s *Store) Elect(ctx context.Context, request store.ElectRequest) (leader store.LeaderRecord, _ error) {
	err := s.transact(ctx, func(t *txn) error {
		t.Leader, _ = request.Wins(t.Leader)
		leader = t.Leader
		return nil
	})
	return leader, err
}
