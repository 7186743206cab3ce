package node_test

import (
	"crypto/rand"
	"flag"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/store"
)

// These report figures, not times per operation: run them with -benchtime 1x.

var (
	archived  = flag.Int("archived", 1_000_000, "the results in the archive, for BenchmarkEmptyStore")
	batchRows = flag.Int("batch", 4096, "the results in a segment")
)

// payload is the size of a batch's receipts: the root proof, and a leaf a row.
func payload(rows int) string {
	data := make([]byte, 135<<10+70*rows)
	rand.Read(data)
	return string(data)
}

func randomRequest(v store.Version, codes int) store.Request {
	r := request(rand.Text(), v)
	r.Header.Key.Tenant = fmt.Sprintf("insurer-%02d", r.Header.Fingerprint[0]%40+1)
	r.Codes = make([]byte, codes)
	return r
}

// fill archives results through the ordinary calls.
func (d *drill) fill(count int) {
	var wg sync.WaitGroup
	inFlight := make(chan struct{}, max(2, 4096 / *batchRows))
	for ; count > 0; count -= *batchRows {
		inFlight <- struct{}{}
		batch := make([]store.Request, min(count, *batchRows))
		wg.Go(func() {
			var accepts sync.WaitGroup
			for i := range batch {
				batch[i] = randomRequest(d.version, 8)
				accepts.Go(func() { must(d.client.Accept(d.ctx, batch[i], d.version)) })
			}
			accepts.Wait()
			must(d.client.Finish(d.ctx, results(payload(len(batch)), batch...)))
			<-inFlight
		})
	}
	wg.Wait()
}

// latency returns the median times of a lone Accept and of a Read that finds nothing.
func (d *drill) latency() (accept, read float64) {
	var times [2][]float64
	for range 200 {
		time.Sleep(25 * time.Millisecond)
		r, start := randomRequest(d.version, 1000), time.Now()
		must(d.client.Read(d.ctx, r.Header.Key))
		times[1], start = append(times[1], time.Since(start).Seconds()), time.Now()
		must(d.client.Accept(d.ctx, r, d.version))
		times[0] = append(times[0], time.Since(start).Seconds())
	}
	slices.Sort(times[0])
	slices.Sort(times[1])
	return 1000 * times[0][100], 1000 * times[1][100]
}

func (d *drill) highest(metric string) (value float64) {
	for i := range d.nodes {
		value = max(value, d.metric(i, metric))
	}
	return value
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

// BenchmarkEmptyStore fills five archives, wipes one store, and times its return.
func BenchmarkEmptyStore(b *testing.B) {
	d := layOut(b, 5).begin()
	accept, read := d.latency()
	b.ReportMetric(accept, "empty-accept-ms")
	b.ReportMetric(read, "empty-read-ms")
	d.fill(*archived)
	eventually(b, "all is pruned", func() bool { return d.metric(0, "sliceproof_store_open_records") == 200 })
	time.Sleep(25 * time.Second) // for etcd's compaction
	accept, read = d.latency()
	b.ReportMetric(accept, "full-accept-ms")
	b.ReportMetric(read, "full-read-ms")
	b.ReportMetric(folderBytes(filepath.Join(d.nodes[0].Data, "archive"))/float64(*archived), "archive-B/result")
	b.ReportMetric(d.highest("sliceproof_store_etcd_bytes")/(1<<20), "etcd-MiB")

	l := d.load()
	d.wipe(1)
	start := time.Now()
	d.start(1)
	d.awaitRedundant()
	b.ReportMetric(time.Since(start).Seconds(), "s-to-redundant")
	b.ReportMetric(d.highest("sliceproof_node_peak_resident_bytes")/(1<<20), "peak-MiB")
	l.halt()
	l.auditAll()
}

// BenchmarkGap reports the longest gap in acceptance over ten losses of etcd's leader.
// A pause is the worse loss: like a power cut, it closes no connection.
func BenchmarkGap(b *testing.B) {
	for name, lose := range map[string]func(*drill, ...int){"kill": (*drill).kill, "pause": (*drill).pause, "stop": (*drill).stop} {
		b.Run(name, func(b *testing.B) {
			d := layOut(b, 5).begin()
			l := d.load()
			for range 10 {
				leader := d.leader()
				lose(d, leader)
				l.progress()
				d.kill(leader)
				d.start(leader)
				d.awaitRedundant()
			}
			l.settle()
			b.ReportMetric(l.gap.Seconds(), "longest-gap-s")
		})
	}
}
