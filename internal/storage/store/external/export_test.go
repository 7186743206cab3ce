package external

import (
	"context"
	"errors"
)

// DropConnections does what 15 idle seconds do, as while a large model is copied.
func (s *Store) DropConnections() { s.db.Pool.Reset() }

// Sweep makes one of keepSweeping's passes.
func (s *Store) Sweep(ctx context.Context) error {
	return errors.Join(s.sweepCopies(ctx), s.sweepDrafts(ctx))
}
