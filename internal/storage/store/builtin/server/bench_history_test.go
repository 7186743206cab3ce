//go:build linux

package server_test

import (
	"flag"
	"fmt"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/durable"
	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/admin"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/archive"
	"github.com/sliceproof/sliceproof/internal/storage/store/history"
	"github.com/sliceproof/sliceproof/internal/storage/store/storetest"
	"github.com/sliceproof/sliceproof/test/e2e"
)

var (
	historyResults = flag.Int("history", 10_000_000, "the results in BenchmarkHistory's log: 50 MB of disk for each million, and 1 GB if it is hot")
	hotResults     = flag.Int("hot", 4_400_000, "how many of those are hot")
)

func newSynthetic(cluster string) *storetest.Synthetic {
	ledger := store.Contents{Cluster: cluster, Format: store.CurrentFormat, Incarnation: store.Incarnation{Counter: 1, ID: 1}}
	return storetest.NewSynthetic(ledger, *historyResults, *hotResults)
}

// BenchmarkHistory restores a long log to three stores with a cold tier, and prints the costs that should not grow with it.
func BenchmarkHistory(b *testing.B) {
	d := layOutCold(b, e2e.StartBucket(b), 3, deploy.DefaultHot)
	h, backup := newSynthetic(d.config("admin").Cluster), filepath.Join(b.TempDir(), "backup")
	timed := func(what string, f func()) {
		var before, after syscall.Rusage
		syscall.Getrusage(syscall.RUSAGE_SELF, &before)
		fetched, took := d.front.Fetched.Load(), process.Time(f)
		syscall.Getrusage(syscall.RUSAGE_SELF, &after)
		fmt.Printf("\n%-28s %7.2f s, %7.2f core-s here, %7.1f MB from the bucket", what, took.Seconds(),
			float64(after.Utime.Nano()+after.Stime.Nano()-before.Utime.Nano()-before.Stime.Nano())/1e9, float64(d.front.Fetched.Load()-fetched)/1e6)
	}
	await := func(done func(store.StoreHealth) bool) {
		for !done(d.client.Health(d.ctx).Stores[1]) {
			time.Sleep(20 * time.Millisecond)
		}
	}
	sound := func(s store.StoreHealth) bool { return s.Quorum && s.CaughtUp && s.Sound }
	describeStore := func() {
		fmt.Printf("; the store has taken %.2f core-s and %.0f MiB, and fetched %.0f MB", d.metric(1, "process_cpu_seconds_total"),
			d.metric(1, "sliceproof_node_peak_resident_bytes")/(1<<20), d.metric(1, "sliceproof_store_fetched_bytes_total")/1e6)
	}
	timed("the first backup", func() { must(history.Take(d.ctx, backup, h)) })
	timed("a restore of one store", func() { check(d.restore(backup, true, 0)) })
	d.wipe(1, 2)
	timed("the first start of all", func() {
		for d.start(d.all()...); !d.client.Health(d.ctx).Sound; {
			time.Sleep(time.Second)
		}
	})
	d.version = activate(d.ctx, d.client, "v1")
	for _, part := range []string{"archive/segments", "archive/stubs", "archive/index", "state"} {
		fmt.Printf("\n%-28s %7.1f MB", part, folderBytes(filepath.Join(d.nodes[1].Data, part))/1e6)
	}
	for turn := range 5 {
		d.stop(1)
		timed("a start", func() { d.start(1); await(sound) })
		describeStore()
		d.decide(fmt.Sprint(turn), "new")
		timed("a backup's update", func() { check(d.takeBackup(backup)) })
	}
	for range 3 {
		d.wipe(1)
		awaitFile := func(number uint64) {
			for len(durable.Glob(d.nodes[1].Data, fmt.Sprintf("archive/segments/%06d/%09d.seg", number/1000, number))) == 0 {
				time.Sleep(10 * time.Millisecond)
			}
		}
		timed("a catch-up of the stubs", func() { d.start(1); awaitFile(h.Cold + 1) })
		timed("of the bodies", func() { awaitFile(h.Ledger.Head.Number - 20) })
		timed("and of the index", func() { await(sound) })
		describeStore()
	}
	d.stop(d.all()...)
	for _, from := range []time.Time{h.Ledger.Time, {}} {
		timed("fsck from "+from.Format(time.DateOnly), func() {
			f := must(admin.FsckAgainst(d.ctx, d.nodes[1].Data, archive.Scope{From: from}, func(bool) (none archive.Inventory, _ error) { return }))
			if len(f.Problems) > 0 {
				b.Error(f.Problems)
			}
		})
	}
	fmt.Println()
}

// BenchmarkBackupUpdate needs no store, and so a quarter of BenchmarkHistory's disk.
func BenchmarkBackupUpdate(b *testing.B) {
	h, backup := newSynthetic("cluster"), b.TempDir()
	must(history.Take(b.Context(), backup, h))
	for b.Loop() {
		must(history.Take(b.Context(), backup, h))
	}
}
