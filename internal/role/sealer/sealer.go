// Package sealer is the node that does the heavy work with which no prover can be trusted: it makes seals, referees
// provers' disputes, and imports the models that are published.
//
// It promises to keep nothing between calls, and to finish the calls in progress when it is stopped. It sees claims and
// batches' seeds, but has no way to the stores, and the scheduler verifies its seals. It may import sealerapi,
// proverapi and the packages for calls, models and proofs.
package sealer

import (
	"context"
	"log/slog"
	"net/http"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	"github.com/sliceproof/sliceproof/internal/base/parallel"
	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/daemon"
	"github.com/sliceproof/sliceproof/internal/node/pki"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/proof"
	"github.com/sliceproof/sliceproof/internal/role/proverapi"
	"github.com/sliceproof/sliceproof/internal/role/sealerapi"
)

// HeapBytes is the default limit of a sealer's heap. The seals' arenas lie outside it.
const HeapBytes = 2 << 30

// A seal keeps about two cores busy. maxSlots bounds the memory of the seals that are made at once. The scheduler may add half as many for a lane that has few.
const coresPerSlot, maxSlots = 2, 4

type node struct {
	config      *cluster.Config
	credentials *rpc.Credentials
	log         *slog.Logger
	seconds     *prometheus.HistogramVec

	heapBytes int64
	// Each of these is held while a model is in memory.
	refereeing, importing *semaphore.Weighted
	// holding is held while an upload is.
	holding                   *semaphore.Weighted
	calls, seals, inLineSeals atomic.Int32 // in progress
	spending                  spending
	// heard is when a scheduler last took an offer, in Unix nanoseconds.
	heard atomic.Int64
}

// Run answers calls until ctx ends, and returns nil after a clean stop. heapBytes is the limit of the process's heap.
func Run(ctx context.Context, config *cluster.Config, heapBytes int64, log *slog.Logger) error {
	return daemon.Run(ctx, config, log, func(ctx context.Context, d *daemon.Node) error { return serve(ctx, d, heapBytes, log) })
}

func serve(ctx context.Context, d *daemon.Node, heapBytes int64, log *slog.Logger) error {
	n := &node{config: d.Config, credentials: d.Credentials, log: log, heapBytes: heapBytes}
	n.refereeing, n.importing, n.holding = semaphore.NewWeighted(1), semaphore.NewWeighted(1), semaphore.NewWeighted(1)
	n.seconds = promauto.With(d.Registry).NewHistogramVec(prometheus.HistogramOpts{
		Name: "sliceproof_sealer_call_seconds", Help: "Time taken by seals, disputes and imports.", Buckets: prometheus.ExponentialBuckets(0.125, 2, 10),
	}, []string{"call"})
	slots := min(max(runtime.GOMAXPROCS(0)/coresPerSlot, 1), maxSlots)
	log.Info("sealer started", "slots", slots)

	d.ServeProbes(func() bool { return time.Since(time.Unix(0, n.heard.Load())) < proverapi.GreetingLasts })
	d.Serve(n.handler())
	warm(ctx)
	n.offer(ctx, slots)
	n.drain(d.Life)
	return nil
}

// A sealer offers itself once it has prepared for the small stacks, or after warmTime.
const warmTime = 2 * time.Second

func warm(ctx context.Context) {
	ctx, done := context.WithTimeout(ctx, warmTime)
	go func() {
		defer done()
		proof.PrepareToSeal()
	}()
	<-ctx.Done()
}

func (n *node) handler() http.Handler {
	mux := http.NewServeMux()
	sealerapi.SealCall.Handle(mux, n.seal)
	sealerapi.RefereeCall.Handle(mux, n.referee)
	sealerapi.RoomCall.Handle(mux, n.room)
	mux.HandleFunc("POST "+sealerapi.ImportPath, n.importModel)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		n.calls.Add(1)
		defer n.calls.Add(-1)
		began := time.Now()
		if mux.ServeHTTP(w, r); r.Pattern != "" {
			n.seconds.WithLabelValues(r.URL.Path).Observe(time.Since(began).Seconds())
		}
	})
}

func (n *node) seal(ctx context.Context, _ pki.Identity, task *proof.SealTask) (sealed *proof.Sealed, err error) {
	n.seals.Add(1)
	defer n.seals.Add(-1)
	if service.LaneOf(ctx) != service.InLine {
		return task.Seal(givingWay(ctx, &n.inLineSeals))
	}
	n.inLineSeals.Add(1)
	defer n.inLineSeals.Add(-1)
	parallel.Hurry(func() { sealed, err = task.Seal(ctx) })
	return sealed, err
}

// offer greets the schedulers until ctx ends.
func (n *node) offer(ctx context.Context, slots int) {
	proverapi.Greet(ctx, n.credentials.Schedulers, func(ctx context.Context, scheduler cluster.Peer) {
		offer := sealerapi.Offer{Addr: n.config.Addr, Slots: slots, CoreSeconds: n.spending.billed()}
		if _, err := sealerapi.OfferCall.Call(ctx, n.credentials, scheduler, &offer); err == nil {
			n.heard.Store(time.Now().UnixNano())
		}
	})
}

// drain asks for no more work, and waits for the calls in progress.
func (n *node) drain(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go n.offer(ctx, 0)
	// The first pause lets the schedulers hear, and the last lets the replies go out.
	for process.Sleep(ctx, 100*time.Millisecond) && n.calls.Load() > 0 {
	}
	process.Sleep(ctx, 50*time.Millisecond)
}
