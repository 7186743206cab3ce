package cache

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestTheLeastRecentlyUsedIsEvicted(t *testing.T) {
	c := New[int, int](20, time.Minute)
	var loaded []int
	for _, key := range []int{1, 2, 1, 3, 1, 2} {
		c.Get(t.Context(), key, func(context.Context) (int, int, error) {
			loaded = append(loaded, key)
			return key, 10, nil
		})
	}
	if !slices.Equal(loaded, []int{1, 2, 3, 2}) || c.Size() != 20 {
		t.Errorf("loaded %v, and holds %d", loaded, c.Size())
	}
}

func TestAnErrorIsNotRemembered(t *testing.T) {
	c := New[int, int](20, time.Minute)
	for _, want := range []error{errors.ErrUnsupported, nil} {
		if _, err := c.Get(t.Context(), 1, func(context.Context) (int, int, error) { return 1, 1, want }); err != want {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}

func TestCallersShareALoadThatOutlivesTheFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := New[int, int](20, time.Minute)
		var loads atomic.Int32
		load := func(ctx context.Context) (int, int, error) {
			loads.Add(1)
			time.Sleep(time.Second)
			return 7, 1, ctx.Err()
		}
		gone, cancel := context.WithCancel(t.Context())
		cancel()
		c.Get(gone, 1, load)
		var wg sync.WaitGroup
		for range 100 {
			wg.Go(func() {
				if v, err := c.Get(t.Context(), 1, load); v != 7 || err != nil {
					t.Errorf("got %d, %v", v, err)
				}
			})
		}
		if wg.Wait(); loads.Load() != 1 {
			t.Errorf("%d loads", loads.Load())
		}
	})
}

func TestALoadDoesNotOutlastAClearing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := New[int, int](20, time.Minute)
		go c.Get(t.Context(), 1, func(context.Context) (int, int, error) { time.Sleep(time.Second); return 1, 1, nil })
		synctest.Wait()
		c.Clear()
		later, _ := c.Get(t.Context(), 1, func(context.Context) (int, int, error) { return 2, 1, nil })
		if time.Sleep(time.Minute); later != 2 || c.Held(1) != 2 || c.Size() != 1 {
			t.Errorf("a later caller gets %d, and the cache holds %d in %d bytes", later, c.Held(1), c.Size())
		}
	})
}

func TestOnlyGetWaitsForOtherLoads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, release := New[int, int](20, 0), make(chan struct{})
		defer close(release)
		var begun atomic.Int32
		load := func(context.Context) (int, int, error) { begun.Add(1); <-release; return 1, 1, nil }
		for key := range 10 {
			go c.Get(t.Context(), key, load)
			go c.GetAtOnce(t.Context(), 10+key, load)
		}
		if synctest.Wait(); begun.Load() != maxLoads+10 {
			t.Errorf("%d loads have begun", begun.Load())
		}
	})
}
