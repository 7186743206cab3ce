package keys

import (
	"os"
	"testing"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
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

	// A scheduler that remembers nothing learns of it from the stores.
	e2e.Check(t, n.Stop("scheduler-1"))
	e2e.Check(t, os.RemoveAll(n.Path("cluster/scheduler-1/data")))
	e2e.Check(t, n.Start("scheduler-1"))
	revoked := e2e.Must(rpc.LoadCredentials(e2e.Must(cluster.LoadConfig(n.Path("cluster/prover-2/node.json")))))
	defer revoked.Close()
	for _, g := range e2e.Must(deploy.LoadAdmin(n.Path("cluster"))).Schedulers {
		e2e.Eventually(t, func() bool {
			response, err := revoked.Client(g).Post("https://"+g.Addr+"/scheduler/term", "", nil)
			return err == nil && response.Body.Close() == nil && response.StatusCode == 403
		})
	}
}

func TestASealerIsAddedAndRevokedWithNoRestart(t *testing.T) {
	t.Parallel()
	n := e2e.StartNetwork(t)
	sealers := func(want int) {
		e2e.Eventually(t, func() bool { return n.AwaitProvers(t, 3).Sealers == want })
	}
	n.Run(t, 1, nil, "sealer revoke prover-1 --dir cluster")
	n.Run(t, 0, nil, "sealer add --dir cluster")
	n.Layout.Nodes = e2e.Must(deploy.Load(n.Path("cluster"))).Nodes
	e2e.Check(t, n.Start("sealer-3"))
	sealers(3)
	n.Run(t, 0, nil, "sealer revoke sealer-1 --dir cluster")
	n.Run(t, 0, nil, "sealer revoke sealer-2 --dir cluster")
	sealers(1) // though they are still running

	n.Run(t, 0, nil, "model generate model.onnx --layers 1 --width 4 --inputs 4")
	n.Run(t, 0, nil, "model publish model.onnx --name fraud --slices 1 --dir cluster")
	e2e.Eventually(t, func() bool {
		return n.Metric(n.Nodes(cluster.Sealer)[2], `sealer_call_seconds_count{call="/sealer/seal"}`) > 0
	})
}
