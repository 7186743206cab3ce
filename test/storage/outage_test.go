package storage

import (
	"bytes"
	"os"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/role/proverapi"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/test/e2e"
)

// A term outlasts an outage, so a scheduler may still hold a sealed result when the stores come back from a backup.
func TestASchedulerInDoubtServesNoProverAndStoresNothingAfterARestore(t *testing.T) {
	t.Parallel()
	n := e2e.StartNetworkOn(t, "--stores 1")
	n.Run(t, 0, nil, "model generate m.onnx --layers 2 --width 4 --inputs 4")
	n.Run(t, 0, nil, "model publish m.onnx --slices 2 --activate --dir cluster --name fraud")
	n.Run(t, 0, nil, "backup --out before --dir cluster")
	claim := func(value string) string {
		return `{"model": "fraud", "inputs": [{"name": "claim", "shape": [1, 4], "datatype": "FP32", "data": [` + value + `, 0, 0, 0]}]}`
	}
	put := func(value string) int {
		code, _ := n.Call(n.Layout.Tenants["insurer-01"], "PUT", n.Layout.Gateways[0]+"/v1/requests/x", claim(value))
		return code
	}
	scheduler, storeName := n.Node(n.AwaitProvers(t, 3).Scheduler), n.Nodes(cluster.Store)[0].Name
	logged := func(words string) int {
		return bytes.Count(e2e.Must(os.ReadFile(scheduler.LogPath())), []byte(words))
	}

	stacks := func() (sum float64) {
		for _, prover := range n.Nodes(cluster.Prover) {
			sum += n.Metric(prover, "sliceproof_prover_tasks_total", `kind="stack"`)
		}
		return sum
	}

	// The sealers are held back until the request's stack is proved and the store has gone.
	before := stacks()
	e2e.Eventually(t, func() bool { return put("1") == 202 })
	var thaws []func() error
	for _, sealer := range n.Nodes(cluster.Sealer) {
		thaws = append(thaws, e2e.Must(n.Freeze(sealer.Name)))
	}
	e2e.Eventually(t, func() bool { return stacks() > before })
	e2e.Check(t, n.Kill(storeName))
	for _, thaw := range thaws {
		e2e.Check(t, thaw())
	}
	e2e.Eventually(t, func() bool { return logged(`"trial":false`) > 0 })
	time.Sleep(store.ProverLeaseEnd)
	prover := e2e.Must(rpc.LoadCredentials(e2e.Must(cluster.LoadConfig(n.Path("cluster/prover-1/node.json")))))
	defer prover.Close()
	for _, s := range e2e.Must(deploy.LoadAdmin(n.Path("cluster"))).Schedulers {
		response := e2e.Must(prover.Client(s).Post("https://"+s.Addr+proverapi.InputCall.Path, "", nil))
		if response.Body.Close(); response.StatusCode != 503 {
			t.Errorf("%s can't know whether a prover has been revoked, and answers it %s", s.Name, response.Status)
		}
	}
	if logged("no longer the scheduler") > 0 {
		t.Fatal("the outage has ended the term")
	}

	n.Run(t, 0, nil, "restore before --dir cluster --accept-loss")
	e2e.Check(t, n.Start(storeName))
	e2e.Eventually(t, func() bool {
		code := put("-1")
		if code == 409 {
			t.Fatal("the ID still has the input from before the restore")
		}
		return code == 200
	})
	if code := put("1"); code != 409 {
		t.Error("the input from before the restore is answered", code)
	}
	n.Run(t, 0, nil, "fsck --dir cluster")
}
