package test

import (
	"os"
	"testing"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/deploy"
	"github.com/sliceproof/sliceproof/internal/rpc"
)

func TestARevokedProverIsShutOut(t *testing.T) {
	t.Parallel()
	n := startNetwork(t)
	n.run(t, 1, nil, "prover revoke store-1 --dir cluster")
	n.run(t, 0, nil, "prover revoke prover-2 --dir cluster")
	n.awaitProvers(t, 2) // though it is still running
	if nodes := must(deploy.Load(n.path("cluster"))).Nodes; len(nodes) != len(n.Layout.Nodes)-1 {
		t.Errorf("cluster.json lists %v", nodes)
	}

	// A gateway that remembers nothing learns of it from the stores.
	check(t, n.Stop("gateway-1"))
	check(t, os.RemoveAll(n.path("cluster/gateway-1/data")))
	check(t, n.Start("gateway-1"))
	revoked := must(rpc.LoadCredentials(must(cluster.LoadConfig(n.path("cluster/prover-2/node.json")))))
	defer revoked.Close()
	for _, g := range must(deploy.LoadAdmin(n.path("cluster"))).Gateways {
		eventually(t, func() bool {
			response, err := revoked.Client(g).Post("https://"+g.Addr+"/scheduler/term", "", nil)
			return err == nil && response.Body.Close() == nil && response.StatusCode == 403
		})
	}
}
