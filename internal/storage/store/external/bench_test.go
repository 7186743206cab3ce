//go:build linux

package external_test

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"flag"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/storetest"
)

var (
	rate      = flag.Float64("rate", 400, "new requests a second, for BenchmarkLoad")
	readRate  = flag.Float64("reads", 400, "reads a second of the old IDs, if there are any")
	batchRows = flag.Int("batch", 1024, "the requests in a segment")
	loadTime  = flag.Duration("for", time.Minute, "how long to measure")
	oldIDs    = flag.Int("ids", 0, "how many outcomes the database is to have beforehand")
	database  = flag.String("database", "", "the URL of a database to use, and to keep for the next run")
)

// Old IDs are 16 random hex digits, under any of 40 tenants. So they fall anywhere in the index.
const fill = `INSERT INTO sliceproof.outcomes
	SELECT 1, i % 1024, convert_to('insurer-' || 10 + i % 40, 'UTF8'), convert_to(left(encode(sha256(int8send(i)), 'hex'), 16), 'UTF8'), $1, ''
	FROM generate_series(0, $2::bigint - 1) AS i`

func oldKey(i uint64) store.Key {
	hash := sha256.Sum256(binary.BigEndian.AppendUint64(nil, i))
	return store.Key{Tenant: fmt.Sprint("insurer-", 10+i%40), ID: fmt.Sprintf("%x", hash[:8])}
}

// addOldIDs builds the index afterwards, which is quicker, and as full as random insertions leave one.
func addOldIDs(ctx context.Context, conn *pgx.Conn) {
	var filled bool
	check(conn.QueryRow(ctx, `SELECT EXISTS (SELECT FROM sliceproof.outcomes)`).Scan(&filled))
	if filled || *oldIDs == 0 {
		return
	}
	header := storetest.Request(0, store.Version{}).Header
	header.Key = store.Key{}
	must(conn.Exec(ctx, `ALTER TABLE sliceproof.outcomes DROP CONSTRAINT outcomes_pkey`))
	must(conn.Exec(ctx, fill, codec.Marshal(header), *oldIDs))
	must(conn.Exec(ctx, `ALTER TABLE sliceproof.outcomes ADD PRIMARY KEY (tenant, id) WITH (fillfactor = 70)`))
	must(conn.Exec(ctx, `VACUUM ANALYZE sliceproof.outcomes`))
}

// schedule does to a store what a scheduler does, and counts the results.
func schedule(ctx context.Context, s store.Store, finished *atomic.Int64) {
	go store.Campaign(ctx, s, "gateway-1", func() store.Standing { return store.Standing{} }, store.Watch{})
	var waiting []store.Request
	s.Follow(ctx, func(c store.Change) {
		for waiting = append(waiting, c.Accepted...); len(waiting) >= *batchRows; waiting = waiting[*batchRows:] {
			f := storetest.Results(string(make([]byte, 200<<10)), waiting[:*batchRows]...)
			f.Batches = []string{rand.Text()}
			go func() {
				s.RecordBatch(ctx, store.Batch{ID: f.Batches[0], Members: store.Keys(f.Outcomes)})
				time.Sleep(2 * time.Second)
				if _, err := s.Finish(ctx, f); err == nil {
					finished.Add(int64(len(f.Outcomes)))
				}
			}()
		}
	})
}

// offer makes calls at random times, whether or not they keep up, and reports how long they took.
func offer(b *testing.B, name string, rate float64, call func(context.Context) error) {
	var mu sync.Mutex
	var times []float64
	var calls sync.WaitGroup
	failed := 0
	for due, end := time.Now(), time.Now().Add(*loadTime); due.Before(end); {
		due = due.Add(time.Duration(mathrand.ExpFloat64() * float64(time.Second) / rate))
		time.Sleep(time.Until(due))
		start := due
		calls.Go(func() {
			ctx, cancel := context.WithTimeout(b.Context(), 5*time.Second)
			defer cancel()
			err := call(ctx)
			mu.Lock()
			defer mu.Unlock()
			if times = append(times, 1000*time.Since(start).Seconds()); err != nil {
				failed++
			}
		})
	}
	calls.Wait()
	slices.Sort(times)
	fmt.Printf("%s: %.0f a second, %d failed; p50 %.0f ms, p99 %.0f ms\n",
		name, float64(len(times)-failed)/loadTime.Seconds(), failed, times[len(times)/2], times[len(times)*99/100])
}

// BenchmarkLoad offers requests of 1,000 codes through two gateways' clients, while a third finishes them.
func BenchmarkLoad(b *testing.B) {
	ctx := b.Context()
	config := newConfig(b, shared.Primary)
	if *database != "" {
		config = &cluster.Config{Cluster: "bench", External: &cluster.External{Database: *database, Blobs: objects.URL()}}
	}
	check(open(b, config).Found(ctx))
	conn := must(pgx.Connect(ctx, config.External.Database))
	defer conn.Close(ctx)
	addOldIDs(ctx, conn)

	clients := []store.Store{open(b, config), open(b, config)}
	v := storetest.Activate(ctx, clients[0], "v1")
	var finished atomic.Int64
	go schedule(ctx, open(b, config), &finished)
	var reading sync.WaitGroup
	if *oldIDs > 0 {
		reading.Go(func() {
			offer(b, "reads", *readRate, func(ctx context.Context) error {
				status, err := clients[mathrand.IntN(2)].Read(ctx, oldKey(mathrand.Uint64N(uint64(*oldIDs))))
				if err == nil && status.State != store.Decided {
					return store.ErrNotFound
				}
				return err
			})
		})
	}
	offer(b, "accepts", *rate, func(ctx context.Context) error {
		r := storetest.Request(0, v)
		r.Header.Key, r.Codes = oldKey(mathrand.Uint64()), make([]byte, 1000)
		rand.Read(r.Codes)
		_, err := clients[mathrand.IntN(2)].Accept(ctx, r, v)
		return err
	})
	reading.Wait()
	var bytes float64
	check(conn.QueryRow(ctx, `SELECT pg_total_relation_size('sliceproof.outcomes')`).Scan(&bytes))
	b.ReportMetric(float64(finished.Load())/loadTime.Seconds(), "finished/s")
	b.ReportMetric(bytes/float64(finished.Load()+int64(*oldIDs)), "database-B/result")
}
