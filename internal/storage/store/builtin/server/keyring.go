package server

import (
	"context"

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/state"
)

// keyring falls back on the archive's copy, since an outcome can't be read without it. Only a quorum can say that there is none.
func (s *server) keyring(ctx context.Context, next store.Keyring) (store.Keyring, error) {
	if next.Serial > 0 {
		if _, err := s.propose(ctx, state.Command{Keyring: &next}); err != nil {
			return store.Keyring{}, err
		}
	}
	current, err := query(ctx, s, (*state.View).Keyring)
	if copied := s.syncer.Wanted().Keyring; err != nil && next.IsNone() && copied.Serial > 0 {
		return copied, nil
	}
	return current, err
}
