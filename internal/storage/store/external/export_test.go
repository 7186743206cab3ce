package external

// DropConnections does what 15 idle seconds do, as while a large model is copied.
func (s *Store) DropConnections() { s.db.Pool.Reset() }
