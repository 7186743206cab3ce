// Package process deals with what belongs to the whole process: its timers, its memory and its limit
// on open files.
//
// It promises to build on every platform, doing without whatever one lacks. It imports nothing of the
// project.
package process

import (
	"context"
	"time"
)

// Sleep reports whether d passed before ctx ended.
func Sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}

// Until returns a child of ctx that also ends when other does.
func Until(ctx, other context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	forget := context.AfterFunc(other, cancel)
	return ctx, func() { forget(); cancel() }
}
