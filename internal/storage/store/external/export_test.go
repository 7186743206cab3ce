package external

import "context"

// DropConnections does what 15 idle seconds do, as while a large model is copied.
func (s *Store) DropConnections() { s.db.Pool.Reset() }

// SweepCopies makes one of Maintain's passes.
func (s *Store) SweepCopies(ctx context.Context) error { return s.sweepCopies(ctx) }
