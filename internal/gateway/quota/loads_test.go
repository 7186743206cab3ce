package quota

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
)

func TestLoadsRememberNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var l Loads[int, int]
		failure, finish := errors.New("no answer"), make(chan struct{})
		go l.Do(t.Context(), "alice", 1, func(context.Context) (int, error) { <-finish; return 0, failure })
		synctest.Wait()

		// Her second load waits for her first, and she gives up on it.
		ctx, hangUp := context.WithCancel(t.Context())
		go l.Do(ctx, "alice", 2, func(context.Context) (int, error) { t.Error("she has two loads at once"); return 0, nil })
		synctest.Wait()
		hangUp()
		synctest.Wait()
		close(finish)
		synctest.Wait()

		if v, err := l.Do(t.Context(), "bob", 1, func(context.Context) (int, error) { return 7, nil }); v != 7 || len(l.pending) > 0 {
			t.Errorf("he got %d, %v, and %d loads are pending", v, err, len(l.pending))
		}
	})
}
