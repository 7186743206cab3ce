package store

import "context"

type unaskedKey struct{}

// Unasked marks reads that no tenant's work waits for. If they fail, the storage is still ready. They don't wait for a bucket to find a segment again.
func Unasked(ctx context.Context) context.Context { return context.WithValue(ctx, unaskedKey{}, true) }

// IsUnasked reports whether a context comes from Unasked.
func IsUnasked(ctx context.Context) bool { return ctx.Value(unaskedKey{}) != nil }
