package coalesce

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

func TestGroups(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mu sync.Mutex
		var sizes []int
		g := Coalescer[int, int]{
			Size: func(int) int { return 0 },
			Send: func(ctx context.Context, in []int) (*[]int, error) {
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
					if out, err := g.Do(t.Context(), i); out != i || err != nil {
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
			wg.Go(func() { g.Do(t.Context(), i) })
			time.Sleep(time.Duration(rng.ExpFloat64() * float64(50*time.Millisecond)))
		}
		if wg.Wait(); len(sizes) > 600 {
			t.Errorf("2000 calls at random, twenty a second, went in %d groups", len(sizes))
		}
		var took time.Duration
		for i := range 20 {
			start := time.Now()
			g.Do(t.Context(), i)
			took = time.Since(start)
		}
		if took > groupLull+time.Millisecond {
			t.Errorf("a lone caller waits %v", took)
		}

		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := g.Do(ctx, -1); !errors.Is(err, store.ErrUnavailable) {
			t.Errorf("a call that ran out of time: %v", err)
		}
	})
}

func TestSlowStoresMeanLargerGroupsAndThenBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var disk sync.Mutex // guards sent
		sent, turn := map[int]bool{}, make(chan struct{}, 1)
		g := Coalescer[int, int]{
			Size: func(int) int { return 0 }, Patience: 3 * time.Second,
			Send: func(_ context.Context, in []int) (*[]int, error) {
				disk.Lock()
				for _, i := range in {
					sent[i] = true
				}
				disk.Unlock()
				turn <- struct{}{} // the stores take one group at a time, whatever its size
				time.Sleep(500 * time.Millisecond)
				<-turn
				return &in, nil
			},
		}
		offer := func(perSecond int) (busy int) {
			clear(sent)
			errs := make([]error, 20*perSecond)
			var wg sync.WaitGroup
			for i := range errs {
				wg.Go(func() {
					ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
					defer cancel()
					_, errs[i] = g.Do(ctx, i)
				})
				time.Sleep(time.Second / time.Duration(perSecond))
			}
			wg.Wait()
			time.Sleep(time.Hour)
			for i, err := range errs {
				if errors.Is(err, store.ErrBusy) && !sent[i] {
					busy++
				} else if err != nil {
					t.Fatalf("at %d a second, call %d got %v; it was sent: %v", perSecond, i, err, sent[i])
				}
			}
			return busy
		}
		if busy := offer(400); busy > 0 {
			t.Errorf("%d were refused, though larger groups would have held them", busy)
		}
		if busy := offer(2000); busy == 0 {
			t.Error("none was refused")
		}
	})
}

// A segment's commit would wait behind them all.
func TestFewGroupsQueueAtStoresThatAreSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var queued, delay atomic.Int64
		g := Coalescer[int, int]{
			Size: func(int) int { return groupBytes },
			Send: func(_ context.Context, in []int) (*[]int, error) {
				queued.Add(1)
				defer queued.Add(-1)
				time.Sleep(time.Duration(delay.Load()))
				return &in, nil
			},
		}
		for _, c := range []struct {
			delay time.Duration
			want  int64
		}{{time.Second, maxInFlight}, {100 * time.Millisecond, maxFullInFlight}} {
			delay.Store(int64(c.delay))
			var calls sync.WaitGroup
			for i := range 200 {
				calls.Go(func() { g.Do(t.Context(), i) })
			}
			if time.Sleep(c.delay * 11 / 2); queued.Load() != c.want {
				t.Errorf("stores that answer in %v have %d groups", c.delay, queued.Load())
			}
			calls.Wait()
		}
	})
}

// The stores are a round trip of 100 ms away, so several groups must be on their way at once.
func TestAnUrgentCallWaitsForNoEarlierGroup(t *testing.T) {
	const roundTrip = 100 * time.Millisecond
	for target, open := range map[time.Duration]time.Duration{time.Second / 2: 13 * time.Millisecond, time.Second: 25 * time.Millisecond, 3 * time.Second: 75 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			var groups atomic.Int64
			c := Coalescer[int, int]{
				Size: func(int) int { return 0 }, Within: func(int) time.Duration { return target },
				Send: func(_ context.Context, in []int) (*[]int, error) {
					groups.Add(1)
					time.Sleep(roundTrip)
					return &in, nil
				},
			}
			var calls sync.WaitGroup
			for i := range 1000 {
				calls.Go(func() {
					began := time.Now()
					if c.Do(t.Context(), i); time.Since(began) > open+roundTrip {
						t.Errorf("under a target of %v, call %d waited %v", target, i, time.Since(began))
					}
				})
				time.Sleep(time.Millisecond)
			}
			if calls.Wait(); groups.Load() > int64(2*time.Second/open) {
				t.Errorf("under a target of %v, a second's calls went in %d groups", target, groups.Load())
			}
		})
	}
}

func TestAnInLineCallWaitsForNoOrdinaryOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := Coalescer[int, int]{
			Size: func(int) int { return 0 },
			Send: func(ctx context.Context, in []int) (*[]int, error) {
				if service.LaneOf(ctx) == service.Ordinary {
					<-ctx.Done()
				}
				return &in, nil
			},
		}
		for i := range 2 * maxFullInFlight * MaxGroup {
			go c.Do(t.Context(), i)
		}
		synctest.Wait()
		ctx, cancel := context.WithTimeout(service.WithLane(t.Context(), service.InLine), time.Millisecond)
		defer cancel()
		if out, err := c.Do(ctx, -1); out != -1 || err != nil {
			t.Errorf("it got %d, %v", out, err)
		}
	})
}
