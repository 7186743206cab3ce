package state

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/kv"
)

// BenchmarkWindow times the accepting and the committing of 2,048 lone requests, in a state that keeps the IDs of so many segments.
// It gives Pebble the memory that a store on a large disk does, or Pebble's defaults. Run it with -benchtime 1x.
func BenchmarkWindow(b *testing.B) {
	const rows, segments, timed = 2048, 440, 120
	for _, memTable := range []uint64{4 << 20, 64 << 20} {
		for _, kept := range []uint64{32, 288} {
			b.Run(fmt.Sprint(memTable>>20, "MiB/", kept), func(b *testing.B) {
				options := &pebble.Options{}
				if memTable > 4<<20 {
					options = &pebble.Options{CacheSize: int64(6 * memTable), MemTableSize: memTable, L0CompactionThreshold: 4, LBaseMaxBytes: 2 << 30}
					options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
				}
				db := must(kv.Open(b.TempDir(), options, slog.New(slog.DiscardHandler), kv.Owner{}))
				defer db.Close()
				check(Found(db.DB))
				s := &story{Machine: must(NewMachine(db.DB))}
				s.activate(1)
				var accepts, commits []time.Duration
				for number := range uint64(segments) {
					ids := make([]int, rows)
					for i := range ids {
						ids[i] = rand.Int()
					}
					a, c := s.newAccept(number, ids...), commit(s.Meta(), ids...)
					c.Commit.Horizon, s.entries = number-min(number, kept), nil
					accepts = append(accepts, process.Time(func() { s.do(Command{Accept: a}) }))
					commits = append(commits, process.Time(func() { s.do(c) }))
				}
				for name, times := range map[string][]time.Duration{"accept-ms": accepts, "commit-ms": commits} {
					b.ReportMetric(1000*slices.Sorted(slices.Values(times[segments-timed:]))[timed/2].Seconds(), name)
				}
			})
		}
	}
}
