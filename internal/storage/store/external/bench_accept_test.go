//go:build linux

package external_test

import (
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/storage/store/storetest"
)

// BenchmarkAccept times one acceptance after another, with a bucket that is beside the gateway, or as slow as S3.
func BenchmarkAccept(b *testing.B) {
	for _, delay := range []time.Duration{0, 25 * time.Millisecond} {
		b.Run(fmt.Sprint("bucket=", delay), func(b *testing.B) {
			var calls atomic.Int64
			s := open(b, proxied(b, found(b, shared.Primary), func(http.ResponseWriter, *http.Request) bool {
				calls.Add(1)
				time.Sleep(delay)
				return false
			}))
			v := storetest.Activate(b.Context(), s, "v1")
			var times []time.Duration
			for calls.Store(0); b.Loop(); {
				r := storetest.Request(len(times), v)
				r.Codes = make([]byte, 1<<10)
				must(s.Accept(b.Context(), r, v))
				times = append(times, time.Since(r.Accepted))
			}
			slices.Sort(times)
			b.ReportMetric(1000*times[len(times)/2].Seconds(), "ms/p50")
			b.ReportMetric(1000*times[len(times)*99/100].Seconds(), "ms/p99")
			b.ReportMetric(float64(calls.Load())/float64(len(times)), "calls/op")
		})
	}
}
