package upgrade

import (
	"bytes"
	"context"
	"encoding/json"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/connect"
	"github.com/sliceproof/sliceproof/internal/storage/store/storetest"
	"github.com/sliceproof/sliceproof/internal/storage/vault"
	"github.com/sliceproof/sliceproof/test/e2e"
)

// checkEarlierReleasesAreShutOut takes a stopped cluster. No store may run with one of them, and none of their commands may use a database.
func checkEarlierReleasesAreShutOut(t *testing.T, n *e2e.Network) {
	t.Helper()
	for release, refusal := range map[string]string{"0.1.0": "must not run", "0.2.0": "has moved", "0.2.1": "has moved", "0.3.0": "has moved"} {
		old := &e2e.Network{Dir: n.Dir, Program: e2e.Release(t, release)}
		if e2e.Must(deploy.LoadAdmin(n.Path("cluster"))).External != nil {
			old.Refused(t, map[bool]string{false: "run release 0.3.0 or later", true: "a later release has migrated the storage"}[release == "0.3.0"], migrate)
		}
		for _, node := range e2e.Must(deploy.Load(n.Path("cluster"))).Nodes {
			if node.Role != cluster.Store {
				continue
			}
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			if out, _ := exec.CommandContext(ctx, old.Program, node.Argv[1:]...).CombinedOutput(); !strings.Contains(string(out), refusal) {
				t.Fatalf("%s runs with %s: %s", node.Name, release, out)
			}
		}
	}
}

func TestEarlierReleasesAreShutOutOfANewClusterAndOfItsRestoredBackup(t *testing.T) {
	onBothStorages(t, func(t *testing.T, storage string) {
		n := e2e.StartNetworkOn(t, storage)
		publish(t, n, "fraud", 1)
		n.Run(t, 0, nil, "backup --dir cluster --out backup")
		n.AwaitProvers(t, 3)
		e2e.Check(t, n.Close())
		checkEarlierReleasesAreShutOut(t, n)
		n.Run(t, 0, nil, "restore backup --dir cluster")
		checkEarlierReleasesAreShutOut(t, n)
	})
}

// The operator's folder has another address for the gateway, as it has none that works for a pod.
func TestAGatewayThatTheMigrationCannotReachStopsAnswering(t *testing.T) {
	t.Parallel()
	n := unpack(t, "external", "drained")
	n.startWith(t, e2e.Release(t, "0.1.0"))
	for _, prover := range n.Nodes(cluster.Prover) {
		e2e.Check(t, n.Stop(prover.Name))
	}
	gateway, stopped := n.Nodes(cluster.Gateway)[0], n.Nodes(cluster.Prover)[0]
	elsewhere := strings.Replace(string(n.Read("cluster/cluster.json")), gateway.Metrics, stopped.Metrics, 1)
	e2e.Check(t, os.WriteFile(n.Path("cluster/cluster.json"), []byte(elsewhere), 0o600))
	n.killMigration(t, "encrypting", 1)
	for id, method := range map[string]string{"claim-1": "GET", "new": "PUT", "unknown": "GET"} {
		if code, answer := n.Call(n.Layout.Tenants["insurer-01"], method, gateway.URL+"/v1/requests/"+id, n.newRequest(id)); code != 503 {
			t.Errorf("%s %s: %d %s", method, id, code, answer)
		}
	}
}

// makeKeyring has release 0.2.0 make one, as that did for any call about a job. It leaves this release running.
func (n *network) makeKeyring(t *testing.T) {
	n.Program = e2e.Release(t, "0.2.0")
	n.startWith(t, n.Program)
	n.call(t, "GET", "/v1/jobs/none", "")
	n.stop(t)
	n.Program = ""
	n.startRefused(t)
}

func TestAKeyringStrandsNoRequestOfTheFirstRelease(t *testing.T) {
	t.Parallel()
	for kind := range exits {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			n := unpack(t, kind, "open")
			n.makeKeyring(t)
			n.stop(t)
			if n.Program = e2e.Release(t, "0.1.0"); kind == "external" {
				n.Run(t, 0, nil, migrate)
			} else if _, err := os.Stat(n.Path("cluster/store-1/data/moved-to-external-storage")); err == nil {
				t.Error("0.1.0 can't run the stores")
			}
		})
	}
}

// Release 0.1.0 can't run beside what a later one has encrypted, so nothing could finish either request.
func TestTheMigrationFailsWhatTheFirstReleaseCanNoLongerFinish(t *testing.T) {
	t.Parallel()
	for kind := range exits {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			n := unpack(t, kind, "open")
			n.makeKeyring(t)
			operator := e2e.Must(deploy.LoadAdmin(n.Path("cluster")))
			stores, closeStores, err := connect.Store(operator, e2e.Must(rpc.LoadOperator(operator)))
			e2e.Check(t, err)
			defer closeStores()
			r := e2e.Must(store.Listing(t.Context(), stores)).Accepted[0]
			r.Header.Key.ID = "another"
			version := e2e.Must(stores.Catalog(t.Context())).Active[r.Header.ModelName]
			r.Header.Model = version.Model
			storetest.AcceptPatiently(t.Context(), vault.New(stores, vault.NoMaster), r, version)
			e2e.Eventually(t, func() bool { return stores.Health(t.Context()).Sound }) // until then a store may hold nothing encrypted
			n.stop(t)
			var m migration
			if n.Run(t, exits[kind], &m, migrate); m.Failed != 2 {
				t.Errorf("%d requests have failed", m.Failed)
			}
			n.start(t)
			var stranded struct{ ID string }
			e2e.Check(t, json.Unmarshal([]byte(n.Open), &stranded))
			if outcome := n.outcome(t, stranded.ID); !bytes.Contains(outcome, []byte("can no longer prove this request's version")) {
				t.Errorf("its outcome is %s", outcome)
			}
		})
	}
}
