// Package daemon is what the processes of all roles share: their keys, their port, their probes, and how they stop.
//
// It promises that a node which is told to stop is at once not ready, and keeps its port and its keys while it drains, so
// that it can finish what it has begun. It may import rpc, telemetry and tracing.
package daemon

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/sliceproof/sliceproof/internal/base/durable"
	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/base/tracing"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/release"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/node/telemetry"
)

const (
	// A node that is told to stop exits within its notice. Provers run on spot machines, and some clouds give those only 15 s.
	MostNotice, proverNotice = 30 * time.Second, 15 * time.Second
	// The node finishes its work until LeastNotice before the end. It then has LastWordTime to say so of what it has not finished.
	LeastNotice, LastWordTime = 5 * time.Second, 4 * time.Second
	// StopTime is how long a supervisor should wait before it kills one.
	StopTime = 35 * time.Second
)

// DrainTime is how long a node's Life lasts once the node has been told to stop.
func (n *Node) DrainTime() time.Duration {
	notice := MostNotice
	if n.Config.Role == cluster.Prover {
		notice = proverNotice
	}
	return cmp.Or(n.Config.Notice, notice) - LeastNotice
}

// A Node is a running process of any role.
type Node struct {
	Config      *cluster.Config
	Credentials *rpc.Credentials
	Registry    *prometheus.Registry
	// Life ends when a node that was told to stop has no more time to drain, or sooner if its role has returned.
	Life context.Context

	stopping   context.Context
	fail       context.CancelCauseFunc
	end        context.CancelFunc
	listener   net.Listener
	background sync.WaitGroup
}

// Run loads a node's keys, binds its port, and calls role. That must drain when its context ends, and return when
// Life does at the latest. Run returns nil after a clean stop.
func Run(ctx context.Context, config *cluster.Config, log *slog.Logger, role func(context.Context, *Node) error) error {
	credentials, err := Outwait(ctx, log, func() (*rpc.Credentials, error) { return rpc.LoadCredentials(config) })
	if credentials == nil {
		return err
	}
	defer credentials.Close()
	n := &Node{Config: config, Credentials: credentials, Registry: telemetry.NewRegistry()}
	if n.listener, err = net.Listen("tcp", config.Listen); err != nil {
		return err
	}
	defer n.listener.Close()
	credentials.Report(log, n.Registry)
	log.Info("starting", "release", release.Current, "zone", config.Zone)

	stopTracing, err := tracing.Export(ctx, string(config.Role), config.Name, log)
	if err != nil {
		return err
	}
	defer stopTracing()

	n.Life, n.end = context.WithCancel(context.WithoutCancel(ctx))
	n.stopping, n.fail = context.WithCancelCause(ctx)
	defer context.AfterFunc(n.stopping, func() { process.Sleep(n.Life, n.DrainTime()); n.end() })()
	n.Go(credentials.FollowRetirements)
	if !config.Role.UsesStores() {
		n.Go(credentials.FollowRoster)
	}
	if config.Role == cluster.Gateway || config.Role == cluster.Sealer {
		n.Go(func(life context.Context) { telemetry.WantByLoad(life, n.Registry, config.Role) })
	}
	n.fail(role(n.stopping, n))
	n.End()
	if err := context.Cause(n.stopping); !errors.Is(err, context.Canceled) && err != context.Cause(ctx) {
		return err
	}
	return nil
}

// Go runs f until the node's Life ends.
func (n *Node) Go(f func(life context.Context)) { n.background.Go(func() { f(n.Life) }) }

// Fail stops the node, unless err is nil. Run then returns err.
func (n *Node) Fail(err error) {
	if err != nil {
		n.fail(err)
	}
}

// End ends the node's Life, and waits for all that Go has started. A role calls it before it closes what those use.
func (n *Node) End() {
	n.end()
	n.background.Wait()
}

// Serve begins to answer the other nodes.
func (n *Node) Serve(h http.Handler) {
	n.Go(func(life context.Context) { n.Fail(n.Credentials.Serve(life, n.listener, h)) })
}

// ServeProbes begins to serve the metrics and the probes. A node that is draining is alive, and not ready.
func (n *Node) ServeProbes(ready func() bool) {
	n.Go(func(life context.Context) {
		n.Fail(rpc.ServeMetrics(life, n.Config.MetricsListen, n.Registry, func() bool { return n.stopping.Err() == nil && ready() }))
	})
}

// Outwait calls f until it succeeds or fails for another reason than a fault of the disk. It returns nil, and no
// error, if ctx ends first.
func Outwait[T any](ctx context.Context, log *slog.Logger, f func() (*T, error)) (*T, error) {
	for pause := 100 * time.Millisecond; ; pause = min(2*pause, 2*time.Second) {
		result, err := f()
		if !durable.Faulty(err) {
			return result, err
		}
		if pause < 2*time.Second {
			log.Warn("waiting to start", "reason", err)
		}
		if !process.Sleep(ctx, pause) {
			return nil, nil
		}
	}
}
