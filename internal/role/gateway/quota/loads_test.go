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

// net/http recovers from a handler's panic, so the gateway lives on after one.
func TestAPanicInALoadEndsOnlyThatLoad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var l Loads[int, int]
		fail, shared := make(chan struct{}), make(chan error, 1)
		fine := func(context.Context) (int, error) { return 7, nil }
		go func() {
			defer func() { recover() }()
			l.Do(t.Context(), "alice", 1, func(context.Context) (int, error) { <-fail; panic("a bug in a verifier") })
		}()
		synctest.Wait()
		go func() { _, err := l.Do(t.Context(), "bob", 1, fine); shared <- err }()
		synctest.Wait()
		close(fail)

		if err := <-shared; err == nil {
			t.Error("he was given the value of a load that panicked")
		}
		if v, err := l.Do(t.Context(), "alice", 1, fine); v != 7 {
			t.Errorf("her next load gave %d, %v", v, err)
		}
	})
}
