//go:build linux

package external_test

import (
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/storage/store/storetest"
)

// BenchmarkSegments finishes segments of 200 KB, sixteen at a time, with a bucket that is 24 ms away.
func BenchmarkSegments(b *testing.B) {
	const segments, writers = 160, 16
	ctx, config := b.Context(), found(b, shared.Primary)
	s := open(b, proxied(b, config, func(http.ResponseWriter, *http.Request) bool { time.Sleep(24 * time.Millisecond); return false }))
	v := storetest.Activate(ctx, s, "v1")
	requests := storetest.Rows("a", segments, v)
	must(s.AcceptAll(ctx, requests, v))
	start := time.Now()
	var finishing sync.WaitGroup
	for share := range slices.Chunk(requests, segments/writers) {
		finishing.Go(func() {
			for _, r := range share {
				must(s.Finish(ctx, storetest.Results(string(make([]byte, 200<<10)), r)))
			}
		})
	}
	finishing.Wait()
	b.ReportMetric(segments/time.Since(start).Seconds(), "segments/s")
}
