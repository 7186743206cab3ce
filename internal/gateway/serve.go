package gateway

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/sliceproof/sliceproof/internal/gateway/edge"
	"github.com/sliceproof/sliceproof/internal/gateway/tokens"
	"github.com/sliceproof/sliceproof/internal/process"
	"github.com/sliceproof/sliceproof/internal/store"
)

// drainTime is how long the calls in progress have to finish after SIGTERM.
const drainTime = 5 * time.Second

// serve answers the public on l until ctx ends, with TLS unless that is nil. It
// then ends every wait, and lets the calls in progress finish.
func (g *gateway) serve(ctx context.Context, l net.Listener, secure *tls.Config) error {
	server := edge.NewServer(g.handler(), g.holder, g.log.Logger)
	l = edge.NewListener(l, secure, g.resources.Budget, &g.credentials.Turns, process.MaxFiles())

	ctx, cancel := context.WithCancel(ctx)
	var background sync.WaitGroup
	defer background.Wait()
	defer cancel()
	g.readTokens(ctx) // before the first call, which may bring one that was revoked
	keepAddresses := edge.Remember(l, g.addressesFile, g.tokens.Has)
	background.Go(func() { g.keepAddresses(ctx, keepAddresses) })
	background.Go(func() { g.followTokens(ctx) })
	background.Go(func() { g.stores.Watch(ctx) })
	background.Go(func() { g.results.Follow(ctx) })
	background.Go(func() {
		<-ctx.Done()
		close(g.stopping)
		draining, cancel := context.WithTimeout(context.Background(), drainTime)
		defer cancel()
		server.Shutdown(draining)
		server.Close()
	})

	err := server.Serve(l)
	if err == http.ErrServerClosed {
		return nil
	}
	return err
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
	case <-time.After(drainTime):
	}
}

// holder returns the holder of r's token, or "" unless that is known to be valid.
func (g *gateway) holder(r *http.Request) string {
	if holder := g.tokens.Caller(r); holder != tokens.Unsure {
		return holder
	}
	return ""
}

// peerHandler answers the node's own port: the other gateways' calls, and the scheduler's.
func (g *gateway) peerHandler(scheduler http.Handler) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/", g.tokens.UnlessRevoked(scheduler))
	g.tokens.Handle(mux)
	g.rates.Handle(mux)
	g.handlers.status.Handle(mux)
	return mux
}

// readTokens learns of new changes, if the stores answer soon, and saves what has yet to be saved.
func (g *gateway) readTokens(ctx context.Context) {
	soon, cancel := context.WithTimeout(ctx, 2*time.Second+g.stores.Slack())
	defer cancel()
	changes, err := g.stores.Tokens(soon, store.Tokens{})
	if err == nil {
		g.stores.Heard()
	}
	changed := err == nil && g.tokens.Merge(*changes)
	if err != nil {
		if revoked, answered := g.stores.Revoked(ctx); answered {
			g.tokens.HearFromOne(revoked)
		}
		g.tokens.AskOthers(ctx, g.credentials, slices.Concat(g.others, g.credentials.Stores()))
	}
	g.tokens.NoteRetired()
	if changed || err != nil {
		g.credentials.HearOfRetired(g.tokens.RetiredKeys(), changed || g.tokens.Heard()) // before Save lets the admin in
	}
	if err := g.tokens.Save(); err != nil {
		g.log.warnSometimes("the changes to the tokens could not be saved", "error", err)
	}
	if changed {
		g.divideBudget()
		g.log.Info("read the tokens", "tenants", g.tokens.Tenants())
	}
	// The stores learn of retired keys in this way. What a restore has taken from them is put back too, so that all
	// gateways agree again.
	if err == nil && g.tokens.AddTo(changes) {
		if _, err := g.stores.Tokens(soon, *changes); err == nil {
			g.log.Info("gave the stores the changes to the tokens and keys that they lacked")
		}
	}
}

// divideBudget gives a reserve to each tenant, and one to the admin.
func (g *gateway) divideBudget() { g.resources.Divide(g.tokens.Tenants() + 1) }

func (g *gateway) followTokens(ctx context.Context) {
	g.tokens.Patience = 50 * time.Millisecond // calls are being served now, so the next revocation must not wait for the disk
	for process.Sleep(ctx, 300*time.Millisecond) {
		g.readTokens(ctx)
	}
	g.tokens.Finish(drainTime)
}
