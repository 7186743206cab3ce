package rpc_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/node/pki"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func load(dir, name string) *cluster.Config {
	return must(cluster.LoadConfig(filepath.Join(dir, name, "node.json")))
}

func TestMethod(t *testing.T) {
	dir, other := t.TempDir(), t.TempDir()
	plan := deploy.Plan{Stores: 1, Gateways: 2, Provers: 1, Deadline: time.Minute}
	must(deploy.Init(dir, plan))
	must(deploy.Init(other, plan))
	errShy := &rpc.Error{Code: "shy", Message: "no"}
	echo := rpc.Method[string, string]{Path: "/echo", Callers: []cluster.Role{cluster.Gateway}, MaxRequest: 3 << 20, MaxReply: 2 << 20}
	mux := http.NewServeMux()
	echo.Handle(mux, func(_ context.Context, from pki.Identity, s *string) (*string, error) {
		if *s == "" {
			return nil, fmt.Errorf("wrapped: %w", errShy)
		}
		return new(from.Name + *s), nil
	})
	server := load(dir, "gateway-1")
	go must(rpc.LoadCredentials(server)).Serve(t.Context(), must(net.Listen("tcp", server.Listen)), mux)
	call := func(c *cluster.Config, to cluster.Peer, s string) (*string, error) {
		return echo.Call(t.Context(), must(rpc.LoadCredentials(c)), to, &s)
	}

	gateway, long := load(dir, "gateway-2"), strings.Repeat("x", 1<<20+1)
	if *must(call(gateway, server.Self(), long)) != "gateway-2"+long {
		t.Error("the reply differs")
	}
	for s, want := range map[string]error{"": errShy, long + long: rpc.ErrMalformed, long + long + long: rpc.ErrMalformed} {
		if _, err := call(gateway, server.Self(), s); !errors.Is(err, want) {
			t.Errorf("%d bytes: got %v, want %v", len(s), err, want)
		}
	}
	if _, err := call(load(dir, "prover-1"), server.Self(), "x"); !errors.Is(err, rpc.ErrForbidden) {
		t.Errorf("the wrong role: %v", err)
	}
	if _, err := call(gateway, cluster.Peer{Name: "store-1", Addr: server.Addr}, "x"); err == nil {
		t.Error("one node passed for another")
	}
	stranger := load(other, "gateway-2")
	keys := must(rpc.LoadCredentials(stranger)).Keys()
	keys.Trusted = must(rpc.LoadCredentials(gateway)).Keys().Trusted
	must(0, cluster.WriteJSON(stranger.Keys, keys))
	if _, err := call(stranger, server.Self(), "x"); err == nil {
		t.Error("another cluster's certificate was accepted")
	}
}
