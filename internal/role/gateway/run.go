package gateway

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"strings"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/remote"
	"github.com/sliceproof/sliceproof/internal/storage/body"
	"github.com/sliceproof/sliceproof/internal/storage/retention"
	"github.com/sliceproof/sliceproof/internal/storage/store/connect"
	"github.com/sliceproof/sliceproof/internal/storage/store/external"
)

// Run runs a gateway node until ctx ends, and returns nil after a clean stop.
func Run(ctx context.Context, config *cluster.Config, log *slog.Logger) error {
	return connect.EachIncarnation(ctx, config, log, func(ctx context.Context, n connect.Node) error { return run(ctx, n, log) })
}

func run(ctx context.Context, n connect.Node, log *slog.Logger) error {
	config, credentials := n.Config, n.Credentials
	public, err := net.Listen("tcp", config.PublicListen)
	if err != nil {
		return err
	}
	defer public.Close()
	var secure *tls.Config
	if strings.HasPrefix(config.URL, "https://") {
		secure = credentials.PublicTLS()
	} else if !public.Addr().(*net.TCPAddr).IP.IsLoopback() {
		return fmt.Errorf("%s is not a loopback address, so the gateway's url must be https", config.PublicListen)
	}

	scheduler := remote.New(credentials, credentials.Schedulers)
	g := newGateway(config, credentials, n.Stores, n.Clock, scheduler, n.Registry, log)
	scheduler.Share = g.spending.Share
	if database, ok := n.Stores.(*external.Store); ok {
		g.handlers.log.Log.Consult(database)
	}

	log.Info("serving", "url", config.URL, "tenants", len(config.Tenants), "deadline", g.deadline.String())
	n.Serve(g.peerHandler())
	// A gateway with a wrong password must stop a rollout. But one that has worked stays ready in the stores'
	// outage, so that the operator can still reach it, and ask why. A revoked one will never answer again.
	n.ServeProbes(func() bool { return g.lease.EverHeld() && !g.lease.Revoked() })
	n.Go(func(context.Context) { g.handlers.log.Follow(n.Life) })
	n.Go(scheduler.Run)
	go body.PrepareToRead()
	n.Go(func(context.Context) { retention.KeepDeclaring(n.Life, g.vault, config.Name) })
	n.Go(func(life context.Context) { n.Fail(g.vault.Keys.Watch(life)) })
	return g.serve(ctx, n.Life, public, secure)
}
