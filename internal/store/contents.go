package store

import (
	"context"
	"time"
)

// Contents is what a Store held at one instant, as it passes from one implementation to another. It leaves
// out the leader and the recorded batches, which a new scheduler can do without.
type Contents struct {
	Point       Point
	Incarnation uint64 // its counter
	Head        Head
	Time        time.Time // of the head's segment
	Open        []Request // oldest first
	Catalog     Catalog
	Switches    []string // names each switch that was ever made, and each change of a tenant's limits
	Tokens      Tokens
	Cached      map[ModelKey][]byte
	Files       []ModelKey

	// Segment returns an encoded segment, up to the head. File returns the contents of one of Files.
	Segment func(ctx context.Context, number uint64) ([]byte, error)
	File    func(context.Context, ModelKey) ([]byte, error)
}

// ForNewCluster takes out all that names the old cluster's tokens, keys and provers. The tenants' limits stay.
func (c *Contents) ForNewCluster() { c.Tokens = Tokens{Limits: c.Tokens.Limits} }

// A Point is a place in one Store's history. The zero Point is the beginning of every history.
type Point struct {
	History  uint64 // names the cluster and its incarnation
	Promises uint64 // how many changes had been confirmed
	Sum      uint64 // a digest of those changes
}

// MayFollow reports whether p could be a later point than another. Only their contents can show that it is, since stores
// that all go back to old disks count again from there.
func (p Point) MayFollow(other Point) bool {
	return other == Point{} || p.History == other.History && p.Promises >= other.Promises
}

// Decides reports whether a log leads from one head to another, and decides some requests on the way.
// It deletes those that it finds.
func Decides(
	ctx context.Context, log func(ctx context.Context, number uint64) ([]byte, error), first, last Head, requests map[Header]bool,
) (bool, error) {
	if last.Number <= first.Number {
		return last == first && len(requests) == 0, nil
	}
	for number := first.Number + 1; number <= last.Number; number++ {
		data, err := log(ctx, number)
		if err != nil {
			return false, err
		}
		segment, err := ParseSegment(data)
		if err != nil || number == first.Number+1 && segment.Parent != first.Hash {
			return false, err
		}
		for _, o := range segment.Outcomes {
			delete(requests, o.Header)
		}
		if len(requests) == 0 {
			break
		}
	}
	return len(requests) == 0, nil
}

// A ModelKey names a model file or a cached value.
type ModelKey struct {
	Model Digest
	Name  string
}
