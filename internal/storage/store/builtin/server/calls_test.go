package server_test

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin"
	"github.com/sliceproof/sliceproof/internal/storage/store/storetest"
)

func TestConformance(t *testing.T) {
	for _, stores := range []int{1, 3, 5} {
		t.Run(fmt.Sprint(stores), func(t *testing.T) {
			t.Parallel()
			storetest.Conformance(t, func(t *testing.T) storetest.Connect {
				c, next := storetest.Start(t, deploy.Plan{Stores: stores, Gateways: 3}), new(atomic.Int32)
				return func() store.Store { // each prefers another store
					name := fmt.Sprint("gateway-", next.Add(1)%3+1)
					return builtin.NewClient(c.Config(name), c.Credentials(name))
				}
			})
		})
	}
}

func TestOnlyStoresReachRaftAndProversReachNothing(t *testing.T) {
	t.Parallel()
	stores := storetest.Start(t, deploy.Plan{Provers: 1})
	peer := stores.Config("store-1").Self()
	internal := []string{
		"/peer/raft", "/peer/snapshot", "/peer/round", "/peer/report", "/peer/digest", "/peer/inventory", "/peer/knock",
		"/peer/stage", "/peer/hold", "/peer/fetch", "/peer/find", "/cluster/replaced",
	}
	public := []string{builtin.AcceptCall.Path, builtin.ReadCall.Path, builtin.FollowCall.Path, builtin.SegmentCall.Path, builtin.GetBlobCall.Path}
	for name, paths := range map[string][]string{"gateway-1": internal, "prover-1": append(public, internal...)} {
		for _, path := range paths {
			response := must(stores.Credentials(name).Client(peer).Post("https://"+peer.Addr+path, "", http.NoBody))
			if response.Body.Close(); response.StatusCode != http.StatusForbidden {
				t.Errorf("%s got %s from %s", name, response.Status, path)
			}
		}
	}
}
