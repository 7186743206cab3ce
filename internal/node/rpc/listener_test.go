package rpc_test

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	xhttp2 "golang.org/x/net/http2"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/node/pki"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/test/knownbug"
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
	must(deploy.Init(dir, deploy.Plan{Stores: 1, Gateways: 1, Provers: 1, Deadline: time.Minute}))
	server := load(dir, "store-1")
	l := &census{Listener: must(net.Listen("tcp", server.Listen))}
	var from sync.Map // a caller's name to its address
	go must(rpc.LoadCredentials(server)).Serve(t.Context(), l, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		from.Store(rpc.Caller(r).Name, r.RemoteAddr)
	}))
	call := func(c *rpc.Credentials, name string) any {
		// A call of the in-line lane opens one connection, and no other in the background.
		must(rpc.Post(service.WithLane(t.Context(), service.InLine), c, server.Self(), "/", nil)).Close()
		addr, _ := from.Load(name)
		return addr
	}
	gateway := must(rpc.LoadCredentials(load(dir, "gateway-1")))
	before := call(gateway, "gateway-1")

	for range 5 * rpc.MaxProverConns {
		call(must(rpc.LoadCredentials(load(dir, "prover-1"))), "prover-1")
	}
	if n := l.open.Load() - 1; n > rpc.MaxProverConns {
		t.Errorf("a prover holds %d connections", n)
	}

	loiter(t, server.Addr, rpc.StrangerLimit()+100)
	call(must(rpc.LoadCredentials(load(dir, "admin"))), "admin") // a newcomer still gets in
	if n := l.open.Load() - 2 - rpc.MaxProverConns; n > int64(rpc.StrangerLimit()) {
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
	go rpc.ServeMetricsOn(ctx, l, prometheus.NewRegistry(), nil)
	loiter(t, l.Addr().String(), 5*rpc.MaxMetricsConns)
	must(http.Get("http://" + l.Addr().String() + "/metrics")).Body.Close()
	if n := l.open.Load(); n > rpc.MaxMetricsConns {
		t.Errorf("strangers hold %d connections", n)
	}
}

// net/http answers some malformed requests by itself, so a connection can hold streams and never reach a handler.
func TestProversAreCountedThoughNoCallReachesAHandler(t *testing.T) {
	dir := t.TempDir()
	must(deploy.Init(dir, deploy.Plan{Stores: 1, Gateways: 1, Provers: 3, Deadline: time.Minute}))
	for name, most := range map[string]int64{"store-1": rpc.MaxProverConns, "gateway-1": 3 * rpc.MaxProverConns} {
		server := load(dir, name)
		l := &census{Listener: must(net.Listen("tcp", server.Listen))}
		go must(rpc.LoadCredentials(server)).Serve(t.Context(), l, http.NotFoundHandler())
		for i := range 12 * rpc.MaxProverConns {
			prover := must(rpc.LoadCredentials(load(dir, fmt.Sprint("prover-", 1+i%3))))
			secure := rpc.ClientTLS(prover.Keys(), server.Self())
			secure.NextProtos = []string{"h2"}
			c := must(tls.Dial("tcp", server.Addr, secure))
			defer c.Close()
			must(io.WriteString(c, xhttp2.ClientPreface))
			framer := xhttp2.NewFramer(c, c)
			framer.WriteSettings()
			framer.WritePing(false, [8]byte{})
			streams, _ := must(framer.ReadFrame()).(*xhttp2.SettingsFrame).Value(xhttp2.SettingMaxConcurrentStreams)
			if name == "gateway-1" && streams > 128 {
				t.Fatalf("a prover may open %d streams on each connection", streams)
			}
			for must(framer.ReadFrame()).Header().Type != xhttp2.FramePing {
			}
		}
		if n := l.open.Load(); n > most {
			t.Errorf("provers hold %d connections to %s", n, name)
		}
	}
}

// TLS would hold half a megabyte for each stranger that sends most of a long certificate, and then waits.
func TestANodeReadsLittleFromAStranger(t *testing.T) {
	server := load(layOut(t), "store-1")
	l := &meter{Listener: must(net.Listen("tcp", server.Listen)), closed: make(chan int, 1)}
	go must(rpc.LoadCredentials(server)).Serve(t.Context(), l, http.NotFoundHandler())
	long := &tls.Certificate{Certificate: [][]byte{make([]byte, 255<<10)}, PrivateKey: pki.NewKey()}
	stranger := tls.Client(must(net.Dial("tcp", server.Addr)), &tls.Config{
		InsecureSkipVerify:   true,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return long, nil },
	})
	defer stranger.Close()
	stranger.Handshake()
	if read := <-l.closed; read > 16<<10 {
		t.Errorf("the node read %d bytes from a caller that it did not know", read)
	}
}

// A meter reports how many bytes the server had read from a connection when it closed that.
type meter struct {
	net.Listener
	closed chan int
}

type metered struct {
	counted
	read *atomic.Int64
}

func (l *meter) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	read := new(atomic.Int64)
	return metered{counted{c, sync.OnceFunc(func() { l.closed <- int(read.Load()) })}, read}, nil
}

func (c metered) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.read.Add(int64(n))
	return n, err
}

func TestReplicasBeyondTheLimitAreRefusedAndOtherProversAreNot(t *testing.T) {
	dir := t.TempDir()
	must(deploy.Init(dir, deploy.Plan{Stores: 1, Gateways: 1, Provers: 1, MaxReplicas: 3, Deadline: time.Minute}))
	gateway := load(dir, "gateway-1")
	serve(t, gateway)
	answered := func(c *rpc.Credentials) bool {
		_, err := whoCall.Call(t.Context(), c, gateway.Self(), &struct{}{})
		return err == nil
	}
	var replicas []*rpc.Credentials
	for i := range 5 {
		replica := must(rpc.LoadCredentials(load(dir, "replica")))
		must(replica.Enrol(t.Context(), pki.NewKey()))
		if replicas = append(replicas, replica); answered(replica) != (i < 3) {
			t.Errorf("replica %d of at most 3 was answered: %v", i+1, i >= 3)
		}
	}
	if !answered(must(rpc.LoadCredentials(load(dir, "prover-1")))) || !answered(replicas[0]) {
		t.Error("a prover with its own certificate, or a replica that was there first, was refused")
	}
	for start := time.Now(); !answered(replicas[4]); time.Sleep(10 * time.Millisecond) {
		if replicas[0].Close(); time.Since(start) > time.Minute {
			t.Fatal("a replica that has left keeps its place")
		}
	}
}

// One holder of the token takes every place, and does nothing with it.
func TestIdleNamesKeepOutNoHonestReplica(t *testing.T) {
	knownbug.Expect(t, "K2")
	dir := t.TempDir()
	must(deploy.Init(dir, deploy.Plan{Stores: 1, Gateways: 1, MaxReplicas: 3, Deadline: time.Minute}))
	gateway := load(dir, "gateway-1")
	serve(t, gateway)
	enrol := func() *rpc.Credentials {
		replica := must(rpc.LoadCredentials(load(dir, "replica")))
		t.Cleanup(replica.Close)
		must(replica.Enrol(t.Context(), pki.NewKey()))
		return replica
	}
	for range 3 {
		must(whoCall.Call(t.Context(), enrol(), gateway.Self(), &struct{}{}))
	}
	if _, err := whoCall.Call(t.Context(), enrol(), gateway.Self(), &struct{}{}); err != nil {
		t.Error("an honest replica is kept out:", err)
	}
}
