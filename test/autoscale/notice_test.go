package autoscale

import (
	"bytes"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/test/e2e"
)

// A prover whose task hangs would drain for as long as it may. If the cloud killed it first, its tasks would wait for its silence to be noticed.
func TestAProverSaysThatItLeavesWithinItsNotice(t *testing.T) {
	t.Parallel()
	n := e2e.StartNetwork(t)
	n.Run(t, 0, nil, "model generate m.onnx --layers 2 --width 8 --requests claims.jsonl --count 1")
	n.Run(t, 0, nil, "model publish m.onnx --name m --activate --dir cluster")
	for _, prover := range n.Nodes(cluster.Prover) {
		e2e.Check(t, n.Stop(prover.Name))
	}
	e2e.Check(t, n.Start("prover-1", "--faults", "stall=1,hold=10m"))
	a := &autoscaler{Network: n}
	load := n.Command(t.Context(), "load m.onnx --name m --dir cluster --rate 2 --duration 10m --burst 1")
	e2e.Check(t, load.Start())
	defer load.Wait()
	defer load.Process.Kill()
	e2e.Eventually(t, func() bool { return a.highest(`of="batches"`) > 0 })
	elected, began := n.AwaitProvers(t, 1).Scheduler, time.Now()
	e2e.Check(t, n.Stop("prover-1"))
	if took := time.Since(began); took > 15*time.Second || bytes.Contains(n.Read("cluster/"+elected+"/node.log"), []byte("fell silent")) {
		t.Errorf("it took %v to exit, or did not say that it left", took)
	}
	n.Refused(t, "--notice", "node --config cluster/prover-1/node.json --notice 1s")
}
