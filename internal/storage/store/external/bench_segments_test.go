//go:build linux

package external_test

import (
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/storage/store/storetest"
)

// BenchmarkSegments finishes segments of 200 KB, sixteen at a time, with a bucket that is 24 ms away, and a database that is near or far.
func BenchmarkSegments(b *testing.B) {
	for _, roundTrip := range []time.Duration{0, 30 * time.Millisecond} {
		b.Run(roundTrip.String(), func(b *testing.B) { finishSegments(b, roundTrip) })
	}
}

// distant returns a configuration whose database's answers come so much later.
func distant(b testing.TB, config *cluster.Config, delay time.Duration) *cluster.Config {
	database, relay := must(url.Parse(config.External.Database)), must(net.Listen("tcp", "127.0.0.1:0"))
	b.Cleanup(func() { relay.Close() })
	go func(addr string) {
		for near, err := relay.Accept(); err == nil; near, err = relay.Accept() {
			far := must(net.Dial("tcp", addr))
			go func() { defer far.Close(); io.Copy(far, near) }()
			go relayLate(near, far, delay)
		}
	}(database.Host)
	behind := *config
	database.Host, behind.External = relay.Addr().String(), new(*config.External)
	behind.External.Database = database.String()
	return &behind
}

// relayLate copies each read after a delay, which holds up no later read.
func relayLate(to, from net.Conn, delay time.Duration) {
	type packet struct {
		due  time.Time
		data []byte
	}
	packets := make(chan packet, 1024)
	go func() {
		defer to.Close()
		for p := range packets {
			time.Sleep(time.Until(p.due))
			to.Write(p.data)
		}
	}()
	defer close(packets)
	for buffer := make([]byte, 1<<16); ; {
		size, err := from.Read(buffer)
		if err != nil {
			return
		}
		packets <- packet{time.Now().Add(delay), slices.Clone(buffer[:size])}
	}
}

func finishSegments(b *testing.B, roundTrip time.Duration) {
	const segments, writers = 64, 16
	ctx, config := b.Context(), distant(b, found(b, shared.Primary), roundTrip)
	s := open(b, proxied(b, config, func(http.ResponseWriter, *http.Request) bool { time.Sleep(24 * time.Millisecond); return false }))
	v := storetest.Activate(ctx, s, "v1")
	requests := storetest.Rows("a", segments, v)
	must(s.AcceptAll(ctx, requests, v))
	start := time.Now()
	var finishing sync.WaitGroup
	for share := range slices.Chunk(requests, segments/writers) {
		finishing.Go(func() {
			for _, r := range share {
				must(s.Finish(ctx, storetest.Results(string(make([]byte, 200<<10)), r)))
			}
		})
	}
	finishing.Wait()
	b.ReportMetric(segments/time.Since(start).Seconds(), "segments/s")
}
