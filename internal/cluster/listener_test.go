package cluster

import (
	"context"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// A census counts the connections that a server has accepted and not closed.
type census struct {
	net.Listener
	open atomic.Int64
}

type counted struct {
	net.Conn
	closing func()
}

func (l *census) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	l.open.Add(1)
	return counted{c, sync.OnceFunc(func() { l.open.Add(-1) })}, nil
}

func (c counted) Close() error {
	c.closing()
	return c.Conn.Close()
}

// loiter opens connections that say nothing.
func loiter(t *testing.T, addr string, n int) {
	for range n {
		c := must(net.Dial("tcp", addr))
		t.Cleanup(func() { c.Close() })
	}
}

func TestNobodyCanUseUpANodesFiles(t *testing.T) {
	dir := t.TempDir()
	must(Init(dir, Plan{Stores: 1, Gateways: 1, Provers: 1, Deadline: time.Minute}))
	server := load(dir, "store-1")
	l := &census{Listener: must(net.Listen("tcp", server.Listen))}
	var from sync.Map // a caller's name to its address
	go must(server.Credentials()).Serve(t.Context(), l, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		from.Store(Caller(r).Name, r.RemoteAddr)
	}))
	call := func(c *Credentials, name string) any {
		must(c.Client(server.Self()).Get("https://" + server.Addr)).Body.Close()
		addr, _ := from.Load(name)
		return addr
	}
	gateway := must(load(dir, "gateway-1").Credentials())
	before := call(gateway, "gateway-1")

	for range 5 * maxProverConns {
		call(must(load(dir, "prover-1").Credentials()), "prover-1")
	}
	if n := l.open.Load() - 1; n > maxProverConns {
		t.Errorf("a prover holds %d connections", n)
	}

	loiter(t, server.Addr, strangerLimit()+100)
	call(must(load(dir, "admin").Credentials()), "admin") // a newcomer still gets in
	if n := l.open.Load() - 2 - maxProverConns; n > int64(strangerLimit()) {
		t.Errorf("strangers hold %d connections", n)
	}
	if call(gateway, "gateway-1") != before {
		t.Error("a gateway's connection was closed")
	}
}

func TestNobodyCanUseUpANodesFilesByItsMetrics(t *testing.T) {
	l := &census{Listener: must(net.Listen("tcp", "127.0.0.1:0"))}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go serveMetrics(ctx, l, prometheus.NewRegistry())
	loiter(t, l.Addr().String(), 5*maxMetricsConns)
	must(http.Get("http://" + l.Addr().String() + "/metrics")).Body.Close()
	if n := l.open.Load(); n > maxMetricsConns {
		t.Errorf("strangers hold %d connections", n)
	}
}
