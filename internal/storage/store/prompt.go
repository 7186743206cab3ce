package store

import (
	"context"
	"errors"
)

type promptKey struct{}

// Promptly marks the read of a segment that holds something which other reads need, and so must not wait for a slow or a lost copy.
// It returns ErrNotAtHand for a segment in a cold bucket or a backup. It ends as soon as the storage has said that it lacks the segment.
func Promptly(ctx context.Context) context.Context { return context.WithValue(ctx, promptKey{}, true) }

// IsPrompt reports whether a context comes from Promptly.
func IsPrompt(ctx context.Context) bool { return ctx.Value(promptKey{}) != nil }

// ErrNotAtHand says that a read which is not made Promptly may succeed.
var ErrNotAtHand = errors.New("the segment is in a cold bucket or a backup")
