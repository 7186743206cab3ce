package store

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestGrouper(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mu sync.Mutex
		var sizes []int
		g := grouper[int, int]{
			size: func(int) int { return 0 },
			send: func(ctx context.Context, in []int) (*[]int, error) {
				mu.Lock()
				sizes = append(sizes, len(in))
				mu.Unlock()
				if in[0] < 0 {
					<-ctx.Done() // the bubble would report a deadlock if this were never abandoned
				}
				return &in, nil
			},
		}
		offer := func(count int, gap time.Duration) []int {
			time.Sleep(time.Second)
			sizes = nil
			var wg sync.WaitGroup
			for i := range count {
				wg.Go(func() {
					if out, err := g.do(t.Context(), i); out != i || err != nil {
						t.Errorf("call %d got %d, %v", i, out, err)
					}
				})
				time.Sleep(gap)
			}
			wg.Wait()
			slices.Sort(sizes)
			return sizes
		}
		if got := offer(3, 20*time.Millisecond); !slices.Equal(got, []int{1, 1, 1}) {
			t.Errorf("a trickle went as %v", got)
		}
		if got := offer(135, 3*time.Millisecond); !slices.Equal(got, []int{1, 67, 67}) {
			t.Errorf("a stream went as %v", got)
		}
		if got := offer(MaxGroup+11, 0); !slices.Equal(got, []int{1, 10, MaxGroup}) {
			t.Errorf("a burst went as %v", got)
		}

		// Independent callers teach it to wait, and a caller who waits for each answer not to.
		sizes = nil
		var wg sync.WaitGroup
		rng := rand.New(rand.NewPCG(1, 1))
		for i := range 2000 {
			wg.Go(func() { g.do(t.Context(), i) })
			time.Sleep(time.Duration(rng.ExpFloat64() * float64(50*time.Millisecond)))
		}
		if wg.Wait(); len(sizes) > 600 {
			t.Errorf("2000 calls at random, twenty a second, went in %d groups", len(sizes))
		}
		var took time.Duration
		for i := range 20 {
			start := time.Now()
			g.do(t.Context(), i)
			took = time.Since(start)
		}
		if took > groupLull+time.Millisecond {
			t.Errorf("a lone caller waits %v", took)
		}

		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := g.do(ctx, -1); !errors.Is(err, ErrUnavailable) {
			t.Errorf("a call that ran out of time: %v", err)
		}
	})
}
