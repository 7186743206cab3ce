package keys

import (
	"os"
	"testing"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/deploy"
	"github.com/sliceproof/sliceproof/internal/rpc"
	"github.com/sliceproof/sliceproof/test/e2e"
)

func TestARevokedProverIsShutOut(t *testing.T) {
	t.Parallel()
	n := e2e.StartNetwork(t)
	n.Run(t, 1, nil, "prover revoke store-1 --dir cluster")
	n.Run(t, 0, nil, "prover revoke prover-2 --dir cluster")
	n.AwaitProvers(t, 2) // though it is still running
	if nodes := e2e.Must(deploy.Load(n.Path("cluster"))).Nodes; len(nodes) != len(n.Layout.Nodes)-1 {
		t.Errorf("cluster.json lists %v", nodes)
	}

	// A gateway that remembers nothing learns of it from the stores.
	e2e.Check(t, n.Stop("gateway-1"))
	e2e.Check(t, os.RemoveAll(n.Path("cluster/gateway-1/data")))
	e2e.Check(t, n.Start("gateway-1"))
	revoked := e2e.Must(rpc.LoadCredentials(e2e.Must(cluster.LoadConfig(n.Path("cluster/prover-2/node.json")))))
	defer revoked.Close()
	for _, g := range e2e.Must(deploy.LoadAdmin(n.Path("cluster"))).Gateways {
		e2e.Eventually(t, func() bool {
			response, err := revoked.Client(g).Post("https://"+g.Addr+"/scheduler/term", "", nil)
			return err == nil && response.Body.Close() == nil && response.StatusCode == 403
		})
	}
}
