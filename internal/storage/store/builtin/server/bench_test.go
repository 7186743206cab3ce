package server_test

import (
	"crypto/rand"
	"flag"
	"fmt"
	"testing"

	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// These report figures, not times per operation: run them with -benchtime 1x.

var batchRows = flag.Int("batch", 4096, "the results in a segment")

// payload is the size of a batch's receipts: the seal, and a leaf a row.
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

func (d *drill) highest(metric string) (value float64) {
	for i := range d.nodes {
		value = max(value, d.metric(i, metric))
	}
	return value
}

// BenchmarkGap reports the longest gap in acceptance over ten losses of Raft's leader.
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
