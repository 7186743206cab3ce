package store

import "context"

// Contents is what a Store held at one instant, as it passes from one implementation to another. It leaves
// out the leader and the recorded batches, which a new scheduler can do without.
type Contents struct {
	Incarnation uint64 // its counter
	Head        Head
	Open        []Request // oldest first
	Catalog     Catalog
	Tokens      Tokens
	Cached      map[ModelKey][]byte
	Files       []ModelKey

	// Segment returns an encoded segment, up to the head. File returns the contents of one of Files.
	Segment func(ctx context.Context, number uint64) ([]byte, error)
	File    func(context.Context, ModelKey) ([]byte, error)
}

// A ModelKey names a model file or a cached value.
type ModelKey struct {
	Model Digest
	Name  string
}
