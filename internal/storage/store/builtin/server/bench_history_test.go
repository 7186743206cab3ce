//go:build linux

package server_test

import (
	"context"
	"crypto/sha256"
	"flag"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/durable"
	"github.com/sliceproof/sliceproof/internal/base/parallel"
	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/admin"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/archive"
	"github.com/sliceproof/sliceproof/internal/storage/store/history"
	"github.com/sliceproof/sliceproof/test/e2e"
)

var (
	historyResults = flag.Int("history", 10_000_000, "the results in BenchmarkHistory's log: 50 MB of disk for each million, and 1 GB if it is hot")
	hotResults     = flag.Int("hot", 4_400_000, "how many of those are hot")
)

// A segment of the peak: a fifth are lone requests, and the rest are lines of a standard job and of a bulk one.
const loneRows, segmentRows = 820, 4096

var jobShapes = []struct{ rows, segments int }{{1228, 4}, {2048, 48}}

// A synthetic is a history.Storage that makes up its segments. The hot ones have their real size. The cold ones lack
// their seals, their tenants' sections and all but one line of each job, none of which a stub has,
// so that the bucket and the backup fit on a small disk.
type synthetic struct {
	contents store.Contents
	cold     uint64
	roots    []store.Digest // by the segments' numbers
	hashes   []store.Digest
}

func newSynthetic(cluster string) *synthetic {
	count := *historyResults / segmentRows
	h := &synthetic{cold: uint64(count - *hotResults/segmentRows), roots: make([]store.Digest, count+1), hashes: make([]store.Digest, count+1)}
	h.contents = store.Contents{Cluster: cluster, Format: store.CurrentFormat, Incarnation: store.Incarnation{Counter: 1, ID: 1}, Time: time.Now().UTC()}
	bodies := make([]store.Digest, count+1)
	parallel.For(count, func(i int) {
		s := h.segment(uint64(i + 1))
		data, _ := s.Encode()
		h.roots[i+1], bodies[i+1] = s.Leaves().Root(), must(store.ParseHeading(data)).Body
	})
	for i := range count {
		_, h.contents.Head = h.bare(uint64(i + 1)).Header(bodies[i+1])
		h.hashes[i+1] = h.contents.Head.Hash
		for kind, shape := range jobShapes {
			if i%shape.segments == 0 {
				j := store.JobStatus{Job: store.Job{Key: jobKey(kind, i), ModelName: "fraud", Details: make([]byte, 150)}}
				for n := i; n < min(i+shape.segments, count); n++ {
					j.Runs = append(j.Runs, store.Run{Span: store.Span{First: j.Lines + 1, Count: shape.rows}, Segment: uint64(n + 1)})
					j.Lines += shape.rows
				}
				j.Done = j.Lines
				h.contents.Jobs = append(h.contents.Jobs, j)
			}
		}
	}
	return h
}

func jobKey(kind, segment int) store.Key {
	job := segment / jobShapes[kind].segments
	sum := sha256.Sum256(fmt.Append(nil, kind, job))
	return store.Key{Tenant: fmt.Sprintf("insurer-%04d", job%2000), ID: string(sum[:12])}
}

func (h *synthetic) bare(number uint64) *store.Segment {
	s := &store.Segment{Number: number, Parent: h.hashes[number-1], Root: h.roots[number], Time: h.contents.Time}
	if number <= h.cold {
		s.Time = s.Time.AddDate(-1, 0, 0).Add(time.Duration(number) * 400 * time.Millisecond)
	}
	return s
}

func (h *synthetic) segment(number uint64) *store.Segment {
	s, random := h.bare(number), rand.NewChaCha8(sha256.Sum256(fmt.Append(nil, number)))
	tenants, id := rand.NewZipf(rand.New(random), 1.1, 1, 1999), make([]byte, 12)
	for range loneRows {
		random.Read(id)
		s.Outcomes = append(s.Outcomes, store.Outcome{Header: store.Header{Key: store.Key{Tenant: fmt.Sprintf("insurer-%04d", tenants.Uint64()), ID: string(id)}}})
	}
	slices.SortFunc(s.Outcomes, func(a, b store.Outcome) int { return strings.Compare(a.Header.Key.Tenant, b.Header.Key.Tenant) })
	for kind, shape := range jobShapes {
		key := jobKey(kind, int(number-1))
		for row := 0; row < shape.rows && (row == 0 || number > h.cold); row++ {
			s.Outcomes = append(s.Outcomes, store.Outcome{Header: store.Header{Key: key}, Line: 1 + row + int(number-1)%shape.segments*shape.rows})
		}
	}
	for i := range s.Outcomes {
		s.Outcomes[i].Header.ModelName = "fraud"
		random.Read(s.Outcomes[i].Leaf[:])
	}
	if number > h.cold {
		s.Payload = make([]byte, 210*segmentRows)
		random.Read(s.Payload)
	}
	return s
}

func (h *synthetic) Contents(context.Context) (*store.Contents, error) { return &h.contents, nil }

func (h *synthetic) Get(_ context.Context, blob store.Blob) ([]byte, error) {
	data, _ := h.segment(blob.Number).Encode()
	return data, nil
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
		timed("a catch-up of the stubs", func() { d.start(1); awaitFile(h.cold + 1) })
		timed("of the bodies", func() { awaitFile(h.contents.Head.Number - 20) })
		timed("and of the index", func() { await(sound) })
		describeStore()
	}
	d.stop(d.all()...)
	for _, from := range []time.Time{h.contents.Time, {}} {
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
