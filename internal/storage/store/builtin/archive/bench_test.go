//go:build unix

package archive

import (
	"crypto/sha256"
	"encoding/binary"
	"flag"
	"fmt"
	"log/slog"
	"runtime"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/storage/store"
)

var archived = flag.Int("archived", 10_000_000, "the IDs in BenchmarkLookup's largest index")

func coreSeconds() float64 {
	var used syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &used)
	return float64(used.Utime.Nano()+used.Stime.Nano()) / 1e9
}

// BenchmarkLookup times the only steps of a request that depend on the archive's size: looking for its ID, and entering it,
// compactions included. IDs are hashes, as a vault makes them.
func BenchmarkLookup(b *testing.B) {
	key := func(i int) store.Key {
		sum := sha256.Sum256(binary.BigEndian.AppendUint64(nil, uint64(i)))
		return store.Key{Tenant: "insurer-" + strconv.Itoa(int(binary.BigEndian.Uint16(sum[13:]))%(2<<(sum[0]%11))), ID: string(sum[1:13])}
	}
	a, err := Open(b.TempDir(), nil, slog.New(slog.DiscardHandler))
	if err != nil {
		b.Fatal(err)
	}
	defer a.Close()
	var h store.Heading
	count := 0
	for _, size := range []int{*archived / 10, *archived / 5, *archived} {
		began, added := coreSeconds(), size-count
		for count < size {
			e := entries{Keys: make([]store.Key, min(1024, size-count))}
			for i := range e.Keys {
				e.Keys[i], count = key(count), count+1
			}
			h.Number++
			if err := a.index.add(h, e, progress{Head: h.Head()}); err != nil {
				b.Fatal(err)
			}
		}
		for a.index.db.Metrics().Compact.NumInProgress > 0 {
			time.Sleep(time.Second)
		}
		entering := (coreSeconds() - began) / float64(added)
		for _, want := range []store.State{store.Absent, store.Decided} {
			b.Run(fmt.Sprintf("archived=%d/found=%v", size, want == store.Decided), func(b *testing.B) {
				began := coreSeconds()
				for i := 0; b.Loop(); i++ {
					id := i * 7919 % size
					if want == store.Absent {
						id = size + i
					}
					if got, _, err := a.Lookup([]store.Key{key(id)}); err != nil || got[0].State != want {
						b.Fatal(got, err)
					}
				}
				b.ReportMetric(1e6*(coreSeconds()-began)/float64(b.N), "core-µs")
				b.ReportMetric(1e6*entering, "entering-core-µs")
				b.ReportMetric(float64(a.index.db.Metrics().DiskSpaceUsage())/float64(size), "index-B/ID")
				var memory runtime.MemStats
				runtime.GC()
				runtime.ReadMemStats(&memory)
				b.ReportMetric(float64(memory.HeapAlloc>>20), "heap-MiB")
			})
		}
	}
}
