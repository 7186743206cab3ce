package upgrade

import (
	"bytes"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/tool/rig"
	"github.com/sliceproof/sliceproof/test/e2e"
)

// Release 0.2.0 did not shut 0.1.0 out of the stores that it had migrated.
func TestWhatTheFirstReleaseWroteAfterAMigrationIsRecovered(t *testing.T) {
	t.Parallel()
	n := unpack(t, "builtin", "drained")
	n.Program = e2e.Release(t, "0.2.0")
	n.Run(t, 0, nil, migrate)

	n.Program = e2e.Release(t, "0.1.0")
	n.Rig = &rig.Rig{Layout: e2e.Must(deploy.Load(n.Path("cluster"))), ProverCores: 2}
	for _, node := range slices.Concat(n.Nodes(cluster.Store), n.Nodes(cluster.Gateway), n.Nodes(cluster.Prover)) {
		node.Argv[0] = n.Program
		e2e.Check(t, n.Start(node.Name))
	}
	e2e.Eventually(t, func() bool {
		_, status := n.Call(n.Layout.AdminToken, "GET", n.Layout.Gateways[0]+"/v1/admin/status", "")
		return bytes.Contains(status, []byte(`"ready":true`))
	})
	version := publish(t, n.Network, "late", 1)
	const claim = `{"model": "late", "inputs": [{"name": "claim", "shape": [1, 4], "datatype": "FP32", "data": [1, 0, -1, 0.5]}]}`
	late := n.submit(t, "after-the-migration?wait=600", claim, 200)
	receipt := n.get(t, "/v1/requests/after-the-migration/receipt")
	n.submit(t, "claim-1?wait=600", claim, 200) // which has an outcome already
	n.stop(t)

	n.Program = ""
	n.Refused(t, "store migrate", "fsck --dir cluster")
	n.killMigration(t, "encrypting", 1)
	var m migration
	n.Run(t, 0, &m, migrate)
	n.start(t)
	if !bytes.Equal(n.submit(t, "after-the-migration", claim, 200), late) || !bytes.Equal(n.get(t, "/v1/requests/after-the-migration/receipt"), receipt) {
		t.Error("the result that 0.1.0 confirmed has changed")
	}
	n.submit(t, "after-the-migration", n.newRequest("after-the-migration"), 409)
	if answer := n.get(t, "/v1/requests/claim-1"); bytes.Contains(answer, []byte(version)) {
		t.Errorf("the second outcome has replaced the first: %s", answer)
	}
	n.checkNewRequest(t, m)
	n.Run(t, 0, nil, "fsck --dir cluster")
	n.Run(t, 0, nil, "backup --dir cluster --out backup")
	versions := slices.Concat(slices.Collect(maps.Values(n.Commitments)), slices.Collect(maps.Values(m.Commitments)), []string{version})
	n.Refused(t, "second outcome", "audit --dir cluster --model", strings.Join(versions, ","))
}
