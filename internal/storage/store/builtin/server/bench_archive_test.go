package server_test

import (
	"crypto/sha256"
	"flag"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin"
	"github.com/sliceproof/sliceproof/internal/storage/store/storetest"
)

var archived = flag.Int("archived", 1_000_000, "the results in BenchmarkArchive's stores: 2 GB of disk for each million")

// numbered is the i'th of a series of requests whose IDs look random, the index's worst case.
func numbered(i int, v store.Version, codes int) store.Request {
	sum := sha256.Sum256(fmt.Append(nil, i))
	r := request(fmt.Sprintf("%x", sum[1:14]), v)
	r.Header.Key.Tenant, r.Codes = fmt.Sprintf("insurer-%02d", sum[0]%40+1), make([]byte, codes)
	return r
}

// fill archives the requests numbered from 0, through the ordinary calls.
func (d *drill) fill(count int) {
	var wg sync.WaitGroup
	inFlight := make(chan struct{}, max(2, 4096 / *batchRows))
	for from := 0; from < count; from += *batchRows {
		inFlight <- struct{}{}
		batch := make([]store.Request, min(count-from, *batchRows))
		wg.Go(func() {
			var accepts sync.WaitGroup
			for i := range batch {
				batch[i] = numbered(from+i, d.version, 8)
				accepts.Go(func() { storetest.AcceptPatiently(d.ctx, d.client, batch[i], d.version) })
			}
			accepts.Wait()
			must(d.client.Finish(d.ctx, results(payload(len(batch)), batch...)))
			<-inFlight
		})
	}
	wg.Wait()
}

// A probe times calls straight to the stores, with none of the client's waiting for a group.
type probe struct {
	*drill
	credentials *rpc.Credentials
	size, next  int // the results archived, and the next number that is unused
	times       map[string][]float64
}

func newProbe(d *drill, size int) *probe {
	return &probe{d, must(rpc.LoadCredentials(d.config("gateway-1"))), size, size, map[string][]float64{}}
}

// round makes each kind of call once, for so many requests.
func (p *probe) round(turn, group int) {
	peer := p.credentials.Stores()[turn%len(p.nodes)]
	timed := func(name string, call func()) {
		start := time.Now()
		call()
		name = fmt.Sprint(name, " of ", group)
		p.times[name] = append(p.times[name], 1000*time.Since(start).Seconds())
	}
	read := func(name string, want store.State, number func(int) int) {
		keys := make([]store.Key, group)
		for i := range keys {
			keys[i] = numbered(number(i), p.version, 0).Header.Key
		}
		timed(name, func() {
			if got := *must(builtin.ReadCall.Call(p.ctx, p.credentials, peer, &keys)); got[group-1].State != want {
				p.t.Fatalf("%s: %+v", name, got[group-1])
			}
		})
	}
	fresh := make([]builtin.Submission, group)
	for i := range fresh {
		fresh[i] = builtin.Submission{Request: numbered(p.next+i, p.version, 1000), Since: p.version.Since}
	}
	read("read absent", store.Absent, func(i int) int { return -1 - p.next - i })
	timed("accept", func() { must(builtin.AcceptCall.Call(p.ctx, p.credentials, peer, &fresh)) })
	read("read open", store.Open, func(i int) int { return p.next + i })
	read("read new", store.Decided, func(int) int { return p.size - 1 - rand.IntN(min(p.size, *batchRows)) })
	read("read old", store.Decided, func(int) int { return rand.IntN(p.size) })
	p.next += group
}

func folderBytes(dir string) (size float64) {
	filepath.WalkDir(dir, func(_ string, e fs.DirEntry, err error) error {
		if err == nil {
			if info, err := e.Info(); err == nil {
				size += float64(info.Size())
			}
		}
		return nil
	})
	return size
}

// BenchmarkArchive fills five stores, and compares them call by call with five that
// hold one batch. Then, under light load, it restarts one of them, and wipes one.
func BenchmarkArchive(b *testing.B) {
	full, start := layOut(b, 5).begin(), time.Now()
	full.fill(*archived)
	b.ReportMetric(float64(*archived)/time.Since(start).Seconds(), "filled/s")
	b.ReportMetric(1000*full.total("process_cpu_seconds_total")/float64(*archived), "filling-core-ms/result")
	b.ReportMetric(full.highest("sliceproof_node_peak_resident_bytes")/(1<<20), "filling-peak-MiB")
	empty := layOut(b, 5).begin()
	empty.fill(*batchRows)
	time.Sleep(25 * time.Second) // for the compactions
	b.ReportMetric(folderBytes(filepath.Join(full.nodes[0].Data, "archive"))/float64(*archived), "archive-B/result")
	b.ReportMetric(full.highest("sliceproof_store_open_bytes")/(1<<20), "open-MiB")

	probes := []*probe{newProbe(empty, *batchRows), newProbe(full, *archived)}
	for _, group := range []int{1, 40, builtin.MaxGroup} {
		for turn := range 300 {
			probes[turn%2].round(turn, group)
			probes[1-turn%2].round(turn, group)
		}
	}
	fmt.Printf("%-20s %21s %21s\n", "median and p99, ms", "one batch", fmt.Sprint(*archived, " results"))
	for _, name := range slices.Sorted(maps.Keys(probes[0].times)) {
		fmt.Printf("%-20s", name)
		for _, p := range probes {
			times := slices.Sorted(slices.Values(p.times[name]))
			fmt.Printf(" %10.2f %10.2f", times[len(times)/2], times[len(times)*99/100])
		}
		fmt.Println()
	}
	b.ReportMetric(full.highest("process_resident_memory_bytes")/(1<<20), "full-MiB")
	b.ReportMetric(empty.highest("process_resident_memory_bytes")/(1<<20), "empty-MiB")
	empty.stop(empty.all()...)

	l := full.load()
	for _, loss := range []struct {
		name string
		harm func(...int)
	}{{"restarted", full.kill}, {"wiped", full.wipe}} {
		loss.harm(1)
		start := time.Now()
		full.start(1)
		full.await("it answers", func(h store.Health) bool { return h.Stores[1].CaughtUp })
		b.ReportMetric(time.Since(start).Seconds(), loss.name+"-s-to-answer")
		full.awaitRedundant()
		b.ReportMetric(time.Since(start).Seconds(), loss.name+"-s-to-redundant")
		b.ReportMetric(full.metric(1, "sliceproof_node_peak_resident_bytes")/(1<<20), loss.name+"-peak-MiB")
	}
	l.halt()
	l.auditAll()
	full.stop(full.all()...)
}
