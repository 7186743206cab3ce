//go:build linux

package external_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/external"
	"github.com/sliceproof/sliceproof/internal/storage/store/storetest"
)

// BenchmarkRegions times the storage's part of an in-line call, with gateways that are 0, 30 and 50 ms from the primary. Each accepts 50 requests
// a second. The scheduler proves nothing, and stores what it has heard of five times a second, which adds 100 ms to the median.
func BenchmarkRegions(b *testing.B) {
	for _, away := range []time.Duration{0, 50 * time.Millisecond} {
		b.Run(fmt.Sprint("scheduler=", away), func(b *testing.B) { serveFromRegions(b, away) })
	}
}

func serveFromRegions(b *testing.B, schedulerAway time.Duration) {
	ctx, stop := context.WithCancel(b.Context())
	var background, calls sync.WaitGroup
	defer background.Wait()
	defer stop()
	config := found(b, shared.Primary)
	scheduler := open(b, distant(b, config, schedulerAway))
	v := storetest.Activate(ctx, scheduler, "v1")
	standing := func() store.Standing { return store.Standing{} }
	store.Campaign(ctx, scheduler, "elected", standing, store.Watch{})
	background.Go(func() { finishAll(ctx, scheduler) })

	var mu sync.Mutex
	var waits []time.Duration
	for _, away := range []time.Duration{0, 30 * time.Millisecond, 50 * time.Millisecond} {
		gateway, standby := open(b, distant(b, config, away)), open(b, distant(b, config, away))
		var shown sync.Map // each request's key, to when it was accepted
		background.Go(func() { store.Campaign(ctx, standby, fmt.Sprint(away), standing, store.Watch{}) })
		background.Go(func() {
			for process.Sleep(ctx, 300*time.Millisecond) {
				gateway.Confirm(ctx, store.Mark{})
			}
		})
		background.Go(func() {
			followOutcomes(ctx, gateway, func(key store.Key) {
				if began, own := shown.LoadAndDelete(key); own {
					mu.Lock()
					defer mu.Unlock()
					waits = append(waits, time.Since(began.(time.Time)))
					calls.Done()
				}
			})
		})
		const requests = 1000
		calls.Add(requests)
		background.Go(func() {
			for i := 0; i < requests && process.Sleep(ctx, 20*time.Millisecond); i++ {
				r := storetest.Request(fmt.Sprint(away, i), v)
				r.Due = r.Accepted.Add(time.Second)
				shown.Store(r.Header.Key, r.Accepted)
				background.Go(func() { gateway.Accept(ctx, r, v) })
			}
		})
	}
	calls.Wait()
	waits = waits[len(waits)/4:] // which made the connections
	slices.Sort(waits)
	b.ReportMetric(waits[len(waits)/2].Seconds(), "s/p50")
	b.ReportMetric(waits[len(waits)*99/100].Seconds(), "s/p99")
}

func finishAll(ctx context.Context, s *external.Store) {
	var finishing sync.WaitGroup
	defer finishing.Wait()
	heard := make(chan store.Request, 1<<16)
	finishing.Go(func() {
		s.Follow(ctx, func(c store.Change) {
			for _, r := range c.Accepted {
				heard <- r
			}
		})
	})
	for process.Sleep(ctx, 200*time.Millisecond) {
		batch := make([]store.Request, len(heard))
		for i := range batch {
			batch[i] = <-heard
		}
		if len(batch) > 0 {
			finishing.Go(func() {
				s.Finish(ctx, storetest.Results(string(make([]byte, 140<<10))+batch[0].Header.Key.ID, batch...))
			})
		}
	}
}

func followOutcomes(ctx context.Context, s *external.Store, decided func(store.Key)) {
	for seen := uint64(0); ctx.Err() == nil; {
		for news, _ := s.WaitHead(ctx, seen); seen < news.Head; seen++ {
			reading := ctx
			for _, a := range news.Announcements {
				if a.Heading.Number == seen+1 {
					reading = store.Announced(ctx, a.Heading)
				}
			}
			segment, err := s.Segment(reading, seen+1)
			if err != nil {
				return
			}
			for _, key := range store.Keys(segment.Outcomes) {
				decided(key)
			}
		}
	}
}
