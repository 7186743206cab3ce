package cluster

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func load(dir, name string) *Config { return must(LoadConfig(filepath.Join(dir, name, "node.json"))) }

func TestInitOverManyHosts(t *testing.T) {
	dir := t.TempDir()
	plan := Plan{
		Stores: 3, Gateways: 2, Provers: 3, Tenants: 2, Deadline: time.Minute, BasePort: 8440, Binary: "/usr/bin/sliceproof",
		StoreHosts: []string{"10.0.0.1", "10.0.0.2", "s3"}, GatewayHosts: []string{"10.0.0.1", "g2"}, ProverHosts: []string{"g2", "p"},
	}
	l := must(Init(dir, plan))
	var got []string
	for _, n := range l.Nodes {
		got = append(got, load(dir, n.Name).Addr)
	}
	const want = "[https://10.0.0.1:8440 https://g2:8440] [10.0.0.1:8441 g2:8441 10.0.0.1:8442 10.0.0.2:8440 s3:8440 g2:8442 p:8440 g2:8444]"
	if got := fmt.Sprint(l.Gateways, got); got != want || l.Nodes[0].Argv[0] != plan.Binary {
		t.Errorf("got  %s\nwant %s", got, want)
	}

	// A node's folder works wherever it is put, and holds no secret but its own key.
	moved := t.TempDir()
	if err := os.CopyFS(filepath.Join(moved, "n"), os.DirFS(filepath.Join(dir, "gateway-2"))); err != nil {
		t.Fatal(err)
	}
	if err := must(load(moved, "n").Credentials()).cert.Leaf.VerifyHostname("g2"); err != nil {
		t.Error(err)
	}
	for _, n := range l.Nodes {
		if file := string(must(os.ReadFile(n.Config))); strings.Contains(file, l.AdminToken) || strings.Contains(file, l.Tenants["insurer-01"]) {
			t.Errorf("%s is given a token", n.Name)
		}
	}
	if must(load(dir, "prover-1").Credentials()).cert.Leaf.VerifyHostname("g2") == nil {
		t.Error("a prover could pass for the gateway on its host")
	}
	if _, err := Init(dir, plan); err == nil {
		t.Error("a cluster was overwritten")
	}
}

func TestMethod(t *testing.T) {
	dir, other := t.TempDir(), t.TempDir()
	plan := Plan{Stores: 1, Gateways: 2, Provers: 1, Deadline: time.Minute}
	must(Init(dir, plan))
	must(Init(other, plan))
	errShy := &Error{"shy", "no"}
	echo := Method[string, string]{Path: "/echo", Callers: []Role{Gateway}, MaxRequest: 3 << 20, MaxReply: 2 << 20}
	mux := http.NewServeMux()
	echo.Handle(mux, func(_ context.Context, from Identity, s *string) (*string, error) {
		if *s == "" {
			return nil, fmt.Errorf("wrapped: %w", errShy)
		}
		return new(from.Name + *s), nil
	})
	server := load(dir, "gateway-1")
	go must(server.Credentials()).Serve(t.Context(), must(net.Listen("tcp", server.Listen)), mux)
	call := func(c *Config, to Peer, s string) (*string, error) {
		return echo.Call(t.Context(), must(c.Credentials()), to, &s)
	}

	gateway, long := load(dir, "gateway-2"), strings.Repeat("x", 1<<20+1)
	if *must(call(gateway, server.Self(), long)) != "gateway-2"+long {
		t.Error("the reply differs")
	}
	for s, want := range map[string]error{"": errShy, long + long: ErrMalformed, long + long + long: ErrMalformed} {
		if _, err := call(gateway, server.Self(), s); !errors.Is(err, want) {
			t.Errorf("%d bytes: got %v, want %v", len(s), err, want)
		}
	}
	if _, err := call(load(dir, "prover-1"), server.Self(), "x"); !errors.Is(err, ErrForbidden) {
		t.Errorf("the wrong role: %v", err)
	}
	if _, err := call(gateway, Peer{Name: "store-1", Addr: server.Addr}, "x"); err == nil {
		t.Error("one node passed for another")
	}
	stranger := load(other, "gateway-2")
	stranger.CA = gateway.CA
	if _, err := call(stranger, server.Self(), "x"); err == nil {
		t.Error("another cluster's certificate was accepted")
	}
}
