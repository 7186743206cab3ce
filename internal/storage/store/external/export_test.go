package external

import (
	"context"
	"errors"
)

// DropConnections does what 15 idle seconds do, as while a large model is copied.
func (s *Store) DropConnections() { s.db.Pool.Reset() }

// Sweep does what two of keepSweeping's passes do.
func (s *Store) Sweep(ctx context.Context) error {
	drafts, first := s.sweepDrafts(ctx, nil)
	_, second := s.sweepDrafts(ctx, drafts)
	return errors.Join(first, second, s.sweepCopies(ctx))
}
