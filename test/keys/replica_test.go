package keys

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/tool/load"
	"github.com/sliceproof/sliceproof/test/e2e"
)

// replicaNames returns the names of those that the scheduler has.
func replicaNames(t *testing.T, n *e2e.Network) (names []string) {
	var overview struct {
		Scheduler *struct{ Provers []struct{ Name string } }
	}
	e2e.Eventually(t, func() bool {
		_, body := n.Call(n.Layout.AdminToken, "GET", n.Layout.Gateways[0]+"/v1/admin/overview", "")
		return json.Unmarshal(body, &overview) == nil && overview.Scheduler != nil
	})
	for _, p := range overview.Scheduler.Provers {
		if strings.HasSuffix(p.Name, ".replica") {
			names = append(names, p.Name)
		}
	}
	slices.Sort(names)
	return names
}

func TestReplicasEnrolWithAToken(t *testing.T) {
	t.Parallel()
	n := e2e.StartNetwork(t)
	folder := n.Read("cluster/replica/keys.json")
	if strings.Contains(string(folder), "PRIVATE") {
		t.Error("the replicas' folder holds a key")
	}
	first, second := n.StartReplica(t, "first", "cluster/replica"), n.StartReplica(t, "second", "cluster/replica")
	n.AwaitProvers(t, 5)
	names := replicaNames(t, n)
	if len(names) != 2 {
		t.Fatalf("two replicas are known as %q", names)
	}
	e2e.Eventually(t, func() bool {
		return n.Probe(first, "/readyz") == 200 && n.Probe(n.Nodes(cluster.Store)[0], "/readyz") == 200
	})

	// One that is revoked runs on, but is not ready.
	revoked, other := first, second
	if !strings.Contains(string(n.Read("first/node.log")), names[0]) {
		revoked, other = second, first
	}
	n.Run(t, 0, nil, "prover revoke --dir cluster", names[0])
	n.AwaitProvers(t, 4)
	e2e.Eventually(t, func() bool { return n.Probe(revoked, "/readyz") == 503 && n.Probe(revoked, "/livez") == 200 })
	e2e.Check(t, n.Stop(other.Name))
	n.AwaitProvers(t, 3)

	e2e.Check(t, os.CopyFS(n.Path("wrong"), os.DirFS(n.Path("cluster/replica"))))
	e2e.Check(t, os.WriteFile(n.Path("wrong/keys.json"), []byte(strings.Replace(string(folder), n.Layout.EnrolmentToken, "wrong", 1)), 0o600))
	out, _ := n.Command(t.Context(), "node --config wrong/node.json --addr", e2e.FreeAddr()).Output()
	if want := fmt.Sprintf("{%q:%q}\n", "error", "the gateways do not accept this enrolment token"); string(out) != want {
		t.Errorf("with a wrong token: %s", out)
	}
}

// The cluster's folder lists no replica, so load has no address at which to read a replica's metrics.
func TestLoadCountsTheCostOfReplicasThatComeAndGo(t *testing.T) {
	t.Parallel()
	n := e2e.StartNetwork(t)
	n.Run(t, 0, nil, "model generate m.onnx --layers 2 --width 8")
	n.Run(t, 0, nil, "model publish m.onnx --name m --activate --dir cluster")
	loading := n.Command(t.Context(), "load m.onnx --name m --dir cluster --rate 10 --duration 12s --burst 1")
	var out bytes.Buffer
	loading.Stdout = &out
	e2e.Check(t, loading.Start())
	results := func() float64 {
		return n.Metric(n.Nodes(cluster.Scheduler)[0], `outcomes_total{status="done"}`) + n.Metric(n.Nodes(cluster.Scheduler)[1], `outcomes_total{status="done"}`)
	}
	e2e.Eventually(t, func() bool { return results() > 0 })

	replica := n.StartReplica(t, "passing", "cluster/replica")
	e2e.Eventually(t, func() bool { return n.Probe(replica, "/readyz") == 200 })
	spent := n.Metric(replica, "process_cpu_seconds_total")
	e2e.Check(t, n.Stop(replica.Name))
	e2e.Check(t, n.Stop("prover-1"))
	e2e.Check(t, loading.Wait())

	var report load.Report
	e2e.Check(t, json.Unmarshal(out.Bytes(), &report))
	counted := report.Costs.CoreSeconds
	for _, role := range report.Costs.Roles {
		if role.Role != cluster.Replica {
			counted -= role.CoreSeconds
		}
	}
	if spent <= 0 || counted < spent-1e-6 {
		t.Errorf("the replica spent at least %.2f core-seconds, and %.2f were counted", spent, counted)
	}
	if !strings.Contains(out.String(), `"incomplete":["prover-1 `) {
		t.Errorf("nothing says that the end of prover-1's work is missing: %s", &out)
	}
}
