package store

import "context"

// Contents is what a Store held at one instant, as it passes from one implementation to another. It leaves
// out the leader and the recorded batches, which a new scheduler can do without.
type Contents struct {
	Point       Point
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

// A Point is a place in one Store's history. The zero Point is the beginning of every history.
type Point struct {
	History  uint64 // names the cluster and its incarnation
	Promises uint64 // how many changes had been confirmed
}

// Includes reports whether all that was confirmed at another point had been confirmed at p.
func (p Point) Includes(other Point) bool {
	return other == Point{} || p.History == other.History && p.Promises >= other.Promises
}

// A ModelKey names a model file or a cached value.
type ModelKey struct {
	Model Digest
	Name  string
}
