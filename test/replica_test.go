package test

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/deploy"
)

func freeAddr() string { return fmt.Sprint("127.0.0.1:", must(deploy.FreePort())) }

// startReplica runs a prover from a folder of replicas. The rig knows it by the given name.
func (n *network) startReplica(t *testing.T, name, folder string) deploy.Node {
	metrics := freeAddr()
	node := deploy.Node{
		Name: name, Role: cluster.Prover, Config: n.path(name + "/node.json"), Metrics: "http://" + metrics + "/metrics",
		Argv: []string{binary(), "node", "--config", n.path(folder + "/node.json"), "--addr", freeAddr(), "--metrics-listen", metrics},
	}
	check(t, os.Mkdir(n.path(name), 0o700)) // for its log
	n.Layout.Nodes = append(n.Layout.Nodes, node)
	check(t, n.Start(name))
	return node
}

// replicas returns the names of those that the scheduler has.
func (n *network) replicas(t *testing.T) (names []string) {
	var overview struct {
		Scheduler *struct{ Provers []struct{ Name string } }
	}
	eventually(t, func() bool {
		_, body := n.call(n.Layout.AdminToken, "GET", n.Layout.Gateways[0]+"/v1/admin/overview", "")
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

func (n *network) probe(node deploy.Node, path string) int {
	code, _ := n.call("", "GET", strings.TrimSuffix(node.Metrics, "/metrics")+path, "")
	return code
}

func TestReplicasEnrolWithAToken(t *testing.T) {
	t.Parallel()
	n := startNetwork(t)
	folder := n.read("cluster/replica/keys.json")
	if strings.Contains(string(folder), "PRIVATE") {
		t.Error("the replicas' folder holds a key")
	}
	first, second := n.startReplica(t, "first", "cluster/replica"), n.startReplica(t, "second", "cluster/replica")
	n.awaitProvers(t, 5)
	names := n.replicas(t)
	if len(names) != 2 {
		t.Fatalf("two replicas are known as %q", names)
	}
	eventually(t, func() bool {
		return n.probe(first, "/readyz") == 200 && n.probe(n.Nodes(cluster.Store)[0], "/readyz") == 200
	})

	// One that is revoked runs on, but is not ready.
	revoked, other := first, second
	if !strings.Contains(string(n.read("first/node.log")), names[0]) {
		revoked, other = second, first
	}
	n.run(t, 0, nil, "prover revoke --dir cluster", names[0])
	n.awaitProvers(t, 4)
	eventually(t, func() bool { return n.probe(revoked, "/readyz") == 503 && n.probe(revoked, "/livez") == 200 })
	check(t, n.Stop(other.Name))
	n.awaitProvers(t, 3)

	check(t, os.CopyFS(n.path("wrong"), os.DirFS(n.path("cluster/replica"))))
	check(t, os.WriteFile(n.path("wrong/keys.json"), []byte(strings.Replace(string(folder), n.Layout.EnrolmentToken, "wrong", 1)), 0o600))
	out, _ := n.command(t.Context(), "node --config wrong/node.json --addr", freeAddr()).Output()
	if want := fmt.Sprintf("{%q:%q}\n", "error", "the gateways do not accept this enrolment token"); string(out) != want {
		t.Errorf("with a wrong token: %s", out)
	}
}
