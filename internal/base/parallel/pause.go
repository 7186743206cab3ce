package parallel

import "context"

type pauseKey struct{}

// WithPause returns a context for work that may have to leave the cores to other work. The work calls pause between
// its loops, and pause blocks for as long as it must.
func WithPause(ctx context.Context, pause func()) context.Context {
	return context.WithValue(ctx, pauseKey{}, pause)
}

// PauseOf returns the context's pause, or a function that does nothing.
func PauseOf(ctx context.Context) func() {
	if pause, ok := ctx.Value(pauseKey{}).(func()); ok {
		return pause
	}
	return func() {}
}
