package deploy

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func load(dir, name string) *cluster.Config {
	return must(cluster.LoadConfig(filepath.Join(dir, name, "node.json")))
}

func TestEachRoleIsDealtToTheZones(t *testing.T) {
	dir := t.TempDir()
	plan := Plan{Stores: 3, Gateways: 2, Provers: 4, Sealers: 3, Deadline: time.Minute, Zones: []string{"a", "b", "c"}}
	must(Init(dir, plan))
	if _, _, err := Replace(t.Context(), dir, "store-2", "", 0); err != nil {
		t.Fatal(err)
	}
	got := map[cluster.Role]string{}
	for _, n := range must(Load(dir)).Nodes {
		got[n.Role] += n.Zone
	}
	if want := "map[gateway:ab prover:abca scheduler:ab sealer:abc store:abc]"; fmt.Sprint(got) != want {
		t.Errorf("got  %v\nwant %s", got, want)
	}
	for _, plan.Zones = range [][]string{{"a", ""}, {"a", "b", "a"}} {
		if plan.Check() == nil {
			t.Errorf("the zones %q are taken", plan.Zones)
		}
	}
}

func TestInitOverManyHosts(t *testing.T) {
	dir := t.TempDir()
	plan := Plan{
		Stores: 3, Gateways: 2, Provers: 3, Tenants: 2, Deadline: time.Minute, BasePort: 8440, Binary: "/usr/bin/sliceproof",
		StoreHosts: []string{"10.0.0.1", "10.0.0.2", "s3"}, GatewayHosts: []string{"10.0.0.1", "g2"}, ProverHosts: []string{"g2", "p"},
	}
	l := must(Init(dir, plan))
	var got []string
	for _, n := range l.Nodes {
		got = append(got, load(dir, n.Name).Addr)
	}
	const want = "[https://10.0.0.1:8440 https://g2:8440] [10.0.0.1:8441 g2:8441 10.0.0.1:8442 10.0.0.2:8440 s3:8440 g2:8442 p:8440 g2:8444 10.0.0.1:8444 g2:8446 10.0.0.1:8446 g2:8448]"
	if got := fmt.Sprint(l.Gateways, got); got != want || l.Nodes[0].Argv[0] != plan.Binary {
		t.Errorf("got  %s\nwant %s", got, want)
	}

	// A node's folder works wherever it is put, and holds no secret but its own key.
	moved := t.TempDir()
	if err := os.CopyFS(filepath.Join(moved, "n"), os.DirFS(filepath.Join(dir, "gateway-2"))); err != nil {
		t.Fatal(err)
	}
	if err := must(rpc.LoadCredentials(load(moved, "n"))).Keys().Public.Leaf.VerifyHostname("g2"); err != nil {
		t.Error(err)
	}
	for _, n := range l.Nodes {
		if file := string(must(os.ReadFile(n.Config))) + string(must(os.ReadFile(load(dir, n.Name).Keys))); strings.Contains(file, l.AdminToken) || strings.Contains(file, l.Tenants["insurer-01"]) {
			t.Errorf("%s is given a token", n.Name)
		}
	}
	if must(rpc.LoadCredentials(load(dir, "prover-1"))).Keys().Node.Leaf.VerifyHostname("g2") == nil {
		t.Error("a prover could pass for the gateway on its host")
	}
	if _, err := Init(dir, plan); err == nil {
		t.Error("a cluster was overwritten")
	}
}

func TestClientsAreToldOfTheLoadBalancer(t *testing.T) {
	plan := Plan{Stores: 1, Gateways: 2, Deadline: time.Minute, StoreHosts: []string{"s"}, GatewayHosts: []string{"g1", "g2"}, BasePort: 8440}
	if plan.PublicURL = "scores.example.com"; plan.Check() == nil {
		t.Error("a host was taken for a URL")
	}
	plan.PublicURL = "https://scores.example.com/"
	if l := must(Init(t.TempDir(), plan)); fmt.Sprint(l.Gateways) != "[https://scores.example.com]" || l.CA != "" {
		t.Errorf("clients are to call %v, and to trust %q", l.Gateways, l.CA)
	}
}
