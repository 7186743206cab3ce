package server_test

import (
	"crypto/rand"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/durable"
	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/admin"
	"github.com/sliceproof/sliceproof/internal/storage/store/history"
)

// BenchmarkFiling gives a store the ledger of a release that kept its ended jobs, and reports the snapshot before and after they are filed.
func BenchmarkFiling(b *testing.B) {
	for _, count := range []int{2_000, 20_000, 200_000} {
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			d := layOut(b, 1).begin()
			keys := d.loadEndedJobs(count)
			measure := func(when string) {
				backup := d.newBackup()
				b.ReportMetric(process.Time(func() { check(d.takeBackup(backup)) }).Seconds(), "s/update-"+when)
				b.ReportMetric(float64(must(os.Stat(durable.Glob(backup, "state-*")[0])).Size())/1e3, "KB/snapshot-"+when)
				const reads = 500
				reading := process.Time(func() {
					for i := range reads {
						must(d.client.Job(d.ctx, keys[i*len(keys)/reads]))
					}
				})
				b.ReportMetric(float64(reading.Microseconds())/reads, "µs/read-"+when)
			}
			measure("before")
			v := d.vault()
			b.ReportMetric(process.Time(func() {
				for must(v.FileJobs(d.ctx, 1)) > 0 {
				}
			}).Seconds(), "s/filing")
			measure("after")
		})
	}
}

// loadEndedJobs restores the only store with so many made-up jobs of two runs.
func (d *drill) loadEndedJobs(count int) (keys []store.Key) {
	must(d.vault().WritingRing(d.ctx))
	d.decide("first", "proof")
	d.decide("second", "proof")
	backup := must(history.Open(d.newBackup()))
	c, now := must(backup.Contents(true)), time.Now().UTC()
	for i := range count {
		key, details := store.Key{Tenant: fmt.Sprintf("insurer-%04d", i%2000), ID: rand.Text()[:12]}, make([]byte, 150)
		rand.Read(details)
		c.Jobs, keys = append(c.Jobs, store.JobStatus{
			Job:  store.Job{Key: key, ModelName: "fraud", Model: d.version.Model, Lines: 5000, Accepted: now, Due: now, Details: details},
			Runs: []store.Run{{Span: store.Span{First: 1, Count: 4096}, Segment: 1}, {Span: store.Span{First: 4097, Count: 904}, Segment: 2}}, Done: 5000,
		}), append(keys, key)
	}
	d.stop(0)
	check(must(admin.NewStopped(nil, []*cluster.Config{d.config("store-1")})).Load(d.ctx, c, backup, true))
	d.start(0)
	d.awaitRedundant()
	return keys
}
