package server_test

import (
	"context"
	"crypto/rand"
	"flag"
	mathrand "math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin"
)

var (
	rate     = flag.Float64("rate", 400, "requests a second, for BenchmarkLoad")
	gateways = flag.Int("gateways", 2, "the clients that share them")
	openFor  = flag.Duration("open", time.Minute, "how long after its first request a batch is finished")
	loadTime = flag.Duration("for", time.Minute, "how long to measure, once batches are being finished")
	// restart measures a store's return: with ten million results it answered after 2.0 s. It is off because the kill disturbs the
	// other figures. Turn it on after a change to how a store starts. See journal/state-machine.md.
	restart = flag.Bool("restart", false, "kill a store meanwhile, and time its return and a new scheduler's listing")
)

// schedule does to the stores what a scheduler does, and counts the results.
func (d *drill) schedule(ctx context.Context, finished *atomic.Int64) {
	go store.Campaign(ctx, d.client, "gateway-1", func() store.Standing { return store.Standing{} }, store.Watch{})
	known := map[store.Key]bool{}
	var waiting []store.Request
	d.client.Follow(ctx, func(c store.Change) {
		for _, r := range c.Accepted {
			if r.Codes = nil; !known[r.Header.Key] {
				known[r.Header.Key], waiting = true, append(waiting, r)
			}
		}
		for _, key := range c.Decided {
			delete(known, key)
		}
		for len(waiting) >= *batchRows {
			batch := waiting[:*batchRows]
			waiting = waiting[*batchRows:]
			go func() {
				record := store.Batch{ID: rand.Text()}
				for _, r := range batch {
					record.Members = append(record.Members, r.Header.Key)
				}
				d.client.RecordBatch(ctx, record)
				time.Sleep(*openFor - time.Since(batch[0].Accepted))
				f := results(payload(len(batch)), batch...)
				f.Batches = []string{record.ID}
				if _, err := d.client.Finish(ctx, f); err == nil {
					finished.Add(int64(len(batch)))
				}
			}()
		}
	})
}

func (d *drill) total(metric string) (sum float64) {
	for i := range d.nodes {
		sum += d.metric(i, metric)
	}
	return sum
}

// BenchmarkLoad offers five stores requests of 1,000 codes at random times, whether or
// not they keep up. Each gateway also reads every segment, as it does for its waiters.
func BenchmarkLoad(b *testing.B) {
	d := layOut(b, 5).begin()
	ctx, stop := context.WithCancel(d.ctx)
	defer stop()
	var finished atomic.Int64
	go d.schedule(ctx, &finished)
	var clients []*builtin.Client
	for i := range *gateways {
		config := d.config("gateway-1")
		credentials := must(rpc.LoadCredentials(config))
		config.Name = "gateway-" + string(rune('1'+i)) // which chooses its first store
		c := builtin.NewClient(config, credentials)
		clients = append(clients, c)
		go func() {
			for n := uint64(0); ctx.Err() == nil; n++ {
				c.WaitHead(ctx, n)
				c.Segment(ctx, n+1)
			}
		}()
	}

	var mu sync.Mutex
	var times []float64
	var wg sync.WaitGroup
	var unanswered atomic.Int64
	offer := func(span time.Duration, measured bool) {
		for due, end := time.Now(), time.Now().Add(span); due.Before(end); {
			due = due.Add(time.Duration(mathrand.ExpFloat64() * float64(time.Second) / *rate))
			time.Sleep(time.Until(due))
			start := due
			wg.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
				defer cancel()
				_, err := clients[mathrand.IntN(len(clients))].Accept(ctx, randomRequest(d.version, 1000), d.version)
				if err != nil {
					unanswered.Add(1)
				} else if measured {
					mu.Lock()
					times = append(times, 1000*time.Since(start).Seconds())
					mu.Unlock()
				}
			})
		}
	}
	offer(*openFor, false)
	if *restart {
		wg.Go(func() {
			leader, start := d.leader(), time.Now()
			d.kill(leader)
			d.start(leader)
			d.awaitRedundant()
			b.ReportMetric(time.Since(start).Seconds(), "s-to-redundant")
			b.ReportMetric(max(0, d.metric(leader, `sliceproof_store_recoveries_total{how="caught-up"}`)), "further-copies")
			start = time.Now()
			b.ReportMetric(float64(len(d.listing())), "listed")
			b.ReportMetric(time.Since(start).Seconds(), "s-to-list")
		})
	}
	cpu, sent, before := d.total("process_cpu_seconds_total"), d.total("sliceproof_node_sent_bytes_total"), finished.Load()
	offer(*loadTime, true)
	cpu, sent = d.total("process_cpu_seconds_total")-cpu, d.total("sliceproof_node_sent_bytes_total")-sent
	b.ReportMetric(float64(finished.Load()-before)/loadTime.Seconds(), "finished/s")
	b.ReportMetric(d.highest("sliceproof_store_open_records"), "open")
	wg.Wait()
	if len(times) == 0 {
		b.Fatal("nothing was accepted")
	}
	slices.Sort(times)
	b.ReportMetric(float64(len(times))/loadTime.Seconds(), "accepted/s")
	b.ReportMetric(float64(unanswered.Load()), "not-accepted")
	b.ReportMetric(times[len(times)/2], "p50-ms")
	b.ReportMetric(times[len(times)*99/100], "p99-ms")
	if !*restart { // which sets a store's counters back
		b.ReportMetric(1000*cpu/float64(len(times)), "core-ms/result")
		b.ReportMetric(sent/float64(len(times)), "sent-B/result")
	}
	b.ReportMetric(d.highest("sliceproof_store_open_bytes")/(1<<20), "open-MiB")
	b.ReportMetric(d.highest("sliceproof_node_peak_resident_bytes")/(1<<20), "peak-MiB")
	stop()
	d.stop(d.all()...)
}
