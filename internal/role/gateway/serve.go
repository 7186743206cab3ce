package gateway

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"runtime"
	"sync"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/node/daemon"
	"github.com/sliceproof/sliceproof/internal/node/pki"
	"github.com/sliceproof/sliceproof/internal/role/gateway/edge"
	"github.com/sliceproof/sliceproof/internal/role/gateway/tokens"
	"github.com/sliceproof/sliceproof/internal/storage/retention"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin"
)

// serve answers the public on l until stopping ends, with TLS unless that is nil. It then takes no new call, and ends the
// waits that can go on at another gateway. The other calls have until life ends.
func (g *gateway) serve(stopping, life context.Context, l net.Listener, secure *tls.Config) error {
	server := edge.NewServer(g.handler(), g.holder, g.log.Logger)
	l = edge.NewListener(l, secure, g.resources.Budget, &g.credentials.Turns, process.MaxFiles())

	ctx, cancel := context.WithCancel(life)
	var background sync.WaitGroup
	defer background.Wait()
	defer cancel()
	background.Go(func() { g.lease.Run(ctx) })
	g.lease.Check(stopping) // so that the first calls are not refused, if the stores answer
	keepAddresses := edge.Remember(l, g.addressesFile, g.tokens.Has)
	background.Go(func() { g.keepAddresses(ctx, keepAddresses) })
	background.Go(func() { g.stores.Watch(ctx) })
	background.Go(func() { g.runStopwatch(ctx) })
	// A timer's goroutine is run ahead of all others, so the meter also yields, and waits as a call does.
	background.Go(func() {
		g.starvation.Watch(ctx, runtime.Gosched, func() { g.log.Warn("this gateway is short of processor time") })
	})
	background.Go(func() { g.outcomes.Run(ctx, g.vault, g.log.Logger) })
	background.Go(func() { g.results.Follow(ctx) })

	failed := make(chan error, 1)
	background.Go(func() { failed <- server.Serve(l) })
	defer g.drain(life, server)
	select {
	case err := <-failed:
		return err
	case <-stopping.Done():
		return nil
	}
}

func (g *gateway) drain(life context.Context, server *http.Server) {
	defer server.Close()
	close(g.stopping)
	lastWord, cancel := context.WithCancel(context.Background())
	defer cancel()
	defer context.AfterFunc(life, func() {
		close(g.stopped)
		time.AfterFunc(daemon.LastWordTime, cancel)
	})()
	server.Shutdown(lastWord)
}

// keepAddresses runs keep, but lets no hung disk hold up a stop for longer than the calls may.
func (g *gateway) keepAddresses(ctx context.Context, keep func(context.Context, func(error))) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		keep(ctx, func(err error) { g.log.warnSometimes("the tenants' addresses could not be saved", "error", err) })
	}()
	<-ctx.Done()
	select {
	case <-done:
	case <-time.After(daemon.LastWordTime):
	}
}

func (g *gateway) starved() bool { return g.starvation.Starved(time.Now()) }

// holder returns the holder of r's token, or "" unless that is known to be valid.
func (g *gateway) holder(r *http.Request) string {
	if holder := g.tokens.Holder(r.Context(), g.issuers.Glance(tokens.Bearer(r))); holder != tokens.Unsure {
		return holder
	}
	return ""
}

// peerHandler answers the node's own port: the other gateways' calls, and the operator's.
func (g *gateway) peerHandler() http.Handler {
	mux := http.NewServeMux()
	builtin.MetCall.Handle(mux, func(context.Context, pki.Identity, *builtin.None) (*uint64, error) { return new(g.lease.Met()), nil })
	retention.StopwatchCall.Handle(mux, g.readStopwatch)
	g.rates.Handle(mux)
	g.lease.Handle(mux)
	g.handlers.status.Handle(mux)
	return mux
}

// divideBudget gives a reserve to each holder of a token, and one to the admin.
func (g *gateway) divideBudget() { g.resources.Divide(g.tokens.Holders() + 1) }

// hearOfLosses drops what has been read of segments that may have been given up since, and whose IDs may become free.
func (g *gateway) hearOfLosses(serial uint64) {
	if g.vault.HearOfLosses(serial) {
		g.results.DropCaches()
	}
}
