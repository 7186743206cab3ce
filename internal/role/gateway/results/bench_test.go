package results

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// BenchmarkHead times a segment of 100 results, until their waits have them, while 100,000 other waits are open.
// A segment that is not announced wakes all of those.
func BenchmarkHead(b *testing.B) {
	for _, announced := range []bool{true, false} {
		b.Run(fmt.Sprint("announced=", announced), func(b *testing.B) {
			const others, results = 100_000, 100
			l := &announcingLog{news: make(chan store.News)}
			r := NewReader(Config{Open: inTheClear, Stores: l, StoredKeys: keysOf})
			ctx, cancel := context.WithCancel(b.Context())
			var open sync.WaitGroup
			defer open.Wait()
			defer cancel()
			open.Go(func() { r.Follow(ctx) })
			for i := range others {
				open.Go(func() { r.Query(fmt.Sprint(i%2000), []string{fmt.Sprint(i)}).Wait(ctx, 0, time.Now().Add(time.Hour)) })
			}
			for r.waits.Load() < others {
				time.Sleep(time.Millisecond)
			}
			for b.Loop() {
				var answered sync.WaitGroup
				ids, after := make([]string, results), r.Head()
				for i := range ids {
					ids[i] = fmt.Sprint(after, "-", i)
					answered.Go(func() { await(ctx, r, ids[i], after) })
				}
				news := l.commit(service.InLine, ids...)
				if !announced {
					news.Announcements = nil
				}
				l.news <- news
				answered.Wait()
			}
		})
	}
}
