package limit

// In HTTP/1.1, a caller that has closed only its sending half looks like one that has left, and still reads its answer.
// So the end of its input ends its waits, and not its calls to the stores.

import (
	"context"
	"time"
)

type callersKey struct{}

// Linger returns a context that ends StoreTime after its parent, or once end is called.
func Linger(parent context.Context) (_ context.Context, end func()) {
	ctx, cancel := context.WithCancel(context.WithValue(context.WithoutCancel(parent), callersKey{}, parent))
	stop := context.AfterFunc(parent, func() {
		defer cancel()
		select {
		case <-ctx.Done():
		case <-time.After(StoreTime):
		}
	})
	return ctx, func() { stop(); cancel() }
}

// Callers returns the context that ends as soon as the caller may have left.
func Callers(ctx context.Context) context.Context {
	if parent, lingers := ctx.Value(callersKey{}).(context.Context); lingers {
		return parent
	}
	return ctx
}
