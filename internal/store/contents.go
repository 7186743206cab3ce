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
	Notes       map[PartName][]byte
	Parts       []PartName

	// Segment returns an encoded segment, up to the head. Part returns the contents of one of Parts.
	Segment func(ctx context.Context, number uint64) ([]byte, error)
	Part    func(context.Context, PartName) ([]byte, error)
}

// A PartName names a part or a note.
type PartName struct {
	Model Digest
	Name  string
}
