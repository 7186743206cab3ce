package rpc_test

import (
	"context"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
)

func TestEachLaneHasAConnectionOfItsOwn(t *testing.T) {
	type arrival struct {
		from string
		lane service.Lane
	}
	for caller, believed := range map[string]service.Lane{"gateway-1": service.InLine, "prover-1": service.Ordinary} {
		dir := layOut(t)
		server, arrivals := load(dir, "scheduler-1"), make(chan arrival, 1)
		l := &census{Listener: must(net.Listen("tcp", server.Listen))}
		go must(rpc.LoadCredentials(server)).Serve(t.Context(), l, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			arrivals <- arrival{r.RemoteAddr, service.LaneOf(r.Context())}
		}))
		c := must(rpc.LoadCredentials(load(dir, caller)))
		call := func(ctx context.Context) arrival {
			must(rpc.Post(ctx, c, server.Self(), "/", nil)).Close()
			return <-arrivals
		}
		ordinary := call(t.Context())
		for end := time.Now().Add(time.Minute); l.open.Load() < 2; time.Sleep(time.Millisecond) {
			if time.Now().After(end) {
				t.Fatalf("%s did not open the in-line connection before it was needed", caller)
			}
		}
		inLine := call(service.WithLane(t.Context(), service.InLine))
		if ordinary.lane != service.Ordinary || inLine.lane != believed || inLine.from == ordinary.from || call(t.Context()) != ordinary {
			t.Errorf("%s's calls arrived as %v and %v", caller, ordinary, inLine)
		}
	}
}
