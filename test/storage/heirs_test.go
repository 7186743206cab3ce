//go:build linux

package storage

// These tests are of what a new cluster takes from the one whose backup it gets: its tokens, its limits and its settings.

import (
	"bytes"
	"encoding/json"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/tool/rig"
	"github.com/sliceproof/sliceproof/test/e2e"
)

// onBothKinds gives a test the flags of init for storage that no cluster has used.
func onBothKinds(t *testing.T, test func(t *testing.T, storage func(name string) string)) {
	t.Parallel()
	t.Run("builtin", func(t *testing.T) { t.Parallel(); test(t, func(string) string { return "--stores 1" }) })
	t.Run("external", func(t *testing.T) {
		t.Parallel()
		servers := e2e.StartStorage(t)
		test(t, func(name string) string { return servers.Flags(t, name) })
	})
}

// heir lays out a cluster in a folder beside another's, and starts nothing.
func heir(t *testing.T, beside *e2e.Network, folder string, flags ...any) *e2e.Network {
	n := &e2e.Network{Dir: beside.Dir, HTTP: &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}}
	n.Run(t, 0, nil, append([]any{"init --tenants 0 --provers 0 --gateways 1 --dir", folder, "--base-port", e2e.Must(deploy.FreeBlock())}, flags...)...)
	n.Rig = &rig.Rig{Layout: e2e.Must(deploy.Load(n.Path(folder)))}
	t.Cleanup(func() { e2e.Check(t, n.Close()) })
	return n
}

// startHeir reads cluster.json again, since a restore adds tokens.
func startHeir(t *testing.T, n *e2e.Network) {
	n.Layout = e2e.Must(deploy.Load(n.Layout.Dir))
	for _, node := range n.Layout.Nodes {
		e2e.Check(t, n.Start(node.Name))
	}
}

// models returns the answer that a token gets, once the cluster gives any.
func models(t *testing.T, n *e2e.Network, token string) (code int, list []byte) {
	e2e.Eventually(t, func() bool {
		code, list = n.Call(token, "GET", n.Layout.Gateways[0]+"/v1/models", "")
		return code != 0 && code != 503
	})
	return code, list
}

func TestARevokedTokenIsKeptByNoLaterCluster(t *testing.T) {
	onBothKinds(t, func(t *testing.T, storage func(string) string) {
		first := e2e.StartNetworkOn(t, storage("first"))
		expect := func(n *e2e.Network, codes map[string]int) {
			t.Helper()
			for tenant, want := range codes {
				if code, _ := models(t, n, first.Layout.Tenants[tenant]); code != want {
					t.Errorf("in %s, the first token of %s gets %d", n.Layout.Dir, tenant, code)
				}
			}
		}
		first.Run(t, 0, nil, "backup --dir cluster --out backup")
		e2e.Check(t, first.Close())

		second := heir(t, first, "second", storage("second"))
		second.Run(t, 0, nil, "restore backup --dir second --keep-tokens")
		startHeir(t, second)
		expect(second, map[string]int{"insurer-01": 200, "insurer-02": 200})
		second.Run(t, 0, nil, "token add insurer-01-2027 --role tenant --tenant insurer-01 --dir second")
		second.Run(t, 0, nil, "token revoke insurer-01 --dir second")
		second.Run(t, 0, nil, "token revoke insurer-02.kept --dir second")
		expect(second, map[string]int{"insurer-01": 401, "insurer-02": 401, "insurer-03": 200})
		if code, _ := models(t, second, second.Layout.Tenants["insurer-02"]); code != 200 {
			t.Errorf("the new token ended with the kept one, and gets %d", code)
		}

		// The third cluster keeps no token. One revocation comes after the fourth is laid out, and the second's folder is gone by then.
		third := heir(t, first, "third", "--from second", storage("third"))
		e2e.Check(t, second.Close())
		e2e.Check(t, os.RemoveAll(second.Layout.Dir))
		third.Run(t, 0, nil, "restore backup --dir third --accept-loss")
		startHeir(t, third)
		expect(third, map[string]int{"insurer-03": 401})
		fourth := heir(t, first, "fourth", "--from third", storage("fourth"))
		third.Run(t, 0, nil, "tenant revoke insurer-03 --dir third")
		e2e.Check(t, third.Close())
		fourth.Run(t, 0, nil, "restore backup --dir fourth --keep-tokens --accept-loss")
		startHeir(t, fourth)
		expect(fourth, map[string]int{"insurer-01": 401, "insurer-02": 401, "insurer-03": 401, "insurer-04": 200})
	})
}

func TestARestoreToAnEarlierTimeTakesOnlyWhatRestricts(t *testing.T) {
	onBothKinds(t, func(t *testing.T, storage func(string) string) {
		old, locked := e2e.StartNetworkOn(t, storage("old")), e2e.Must(e2e.StartBucket(t).CreateLocked(t.Context()))
		old.Run(t, 0, nil, "model generate m.onnx --layers 2 --width 4")
		const publish = "model publish m.onnx --name secret --activate --dir cluster --tenants"
		old.Run(t, 0, nil, publish, "insurer-01,insurer-02")
		old.Run(t, 0, nil, "backup --dir cluster --lock 1h --out", locked.URL)
		time.Sleep(1100 * time.Millisecond) // The bucket's dates are in whole seconds.
		before := time.Now()
		time.Sleep(1100 * time.Millisecond)
		old.Run(t, 0, nil, publish, "insurer-01,insurer-03")
		old.Run(t, 0, nil, "backup --dir cluster --lock 1h --out", locked.URL)
		e2e.Check(t, old.Close())

		n := heir(t, old, "new", "--from cluster", storage("new"))
		restore := "restore --dir new --accept-loss " + locked.URL
		n.Refused(t, "--as-of needs a time of day", restore, "--as-of", before.Format(time.DateOnly))
		n.Run(t, 0, nil, restore, "--as-of", before.Format(time.RFC3339Nano))
		startHeir(t, n)
		for tenant, may := range map[string]bool{"insurer-01": true, "insurer-02": false, "insurer-03": false} {
			if code, list := models(t, n, n.Layout.Tenants[tenant]); code != 200 || bytes.Contains(list, []byte("secret")) != may {
				t.Errorf("%s gets %d %s", tenant, code, list)
			}
		}
	})
}

func TestANewClusterKeepsTheSettings(t *testing.T) {
	onBothKinds(t, func(t *testing.T, storage func(string) string) {
		old := e2e.StartNetworkOn(t, storage("old"), "--retention 2555d --target-latency 3s --max-prover-cores 64 --max-replicas 7")
		check := func(folder string, retention time.Duration) {
			t.Helper()
			for _, node := range []string{"gateway-1", "scheduler-1"} {
				c := e2e.Must(cluster.LoadConfig(old.Path(folder + "/" + node + "/node.json")))
				if c.Retention.Duration != retention || c.Deadline.Duration != e2e.Patience || c.TargetLatency.Duration != 3*time.Second ||
					c.MaxReplicas != 7 || c.Role == cluster.Scheduler && c.MaxProverCores != 64 {
					t.Errorf("%s has %s", folder, e2e.Must(json.Marshal(c)))
				}
			}
		}
		const day = 24 * time.Hour
		e2e.Eventually(t, func() bool { return old.AwaitProvers(t, 3).Retention > 0 }) // so every node has declared its retention
		old.Run(t, 0, nil, "backup --dir cluster --out backup")

		// The folder is out of date, since the operator has lengthened the retention on the hosts alone.
		for _, node := range append(old.Nodes(cluster.Gateway), old.Nodes(cluster.Scheduler)...) {
			stale := strings.Replace(string(e2e.Must(os.ReadFile(node.Config))), "61320h", "24h", 1)
			e2e.Check(t, os.WriteFile(node.Config, []byte(stale), 0o600))
		}
		beside := heir(t, old, "beside", "--from cluster", storage("beside"))
		e2e.Check(t, old.Close())
		beside.Run(t, 0, nil, "restore backup --accept-loss --dir beside")
		check("beside", 2555*day)
		for folder, c := range map[string]struct {
			flags string
			want  time.Duration
		}{"chosen": {"--retention 30d", 30 * day}, "none": {"--retention 0", 0}} {
			heir(t, old, folder, "--from cluster", storage(folder), c.flags).Run(t, 0, nil, "restore backup --accept-loss --dir", folder)
			check(folder, c.want)
		}
		if len(old.Nodes(cluster.Store)) > 0 { // which are off, so that init has only the folder
			stale := heir(t, old, "stale", "--from cluster --stores 1")
			for _, where := range []string{"", "--for-hosts"} {
				stale.Refused(t, "with --retention 61320h", "restore backup --accept-loss --dir stale", where)
			}
		}
	})
}

func TestARestoreThatKeepsNoTokensEndsThoseThatAnEarlierOneKept(t *testing.T) {
	onBothKinds(t, func(t *testing.T, storage func(string) string) {
		old := e2e.StartNetworkOn(t, storage("old"))
		old.Run(t, 0, nil, "backup --dir cluster --out backup")
		e2e.Check(t, old.Close())
		n := heir(t, old, "new", storage("new"))
		n.Run(t, 0, nil, "restore backup --dir new --keep-tokens")
		n.Run(t, 0, nil, "restore backup --dir new")
		startHeir(t, n)
		for token, want := range map[string]int{old.Layout.Tenants["insurer-01"]: 401, n.Layout.Tenants["insurer-01"]: 200} {
			if code, _ := models(t, n, token); code != want {
				t.Errorf("a token gets %d, and not %d", code, want)
			}
		}
	})
}

// The hosts have neither the old cluster's folder, nor the user's copy of the restrictions.
func TestTheStoresHostsGetWhatTheOperatorsMachineKnows(t *testing.T) {
	t.Parallel()
	old := e2e.StartNetwork(t)
	old.Run(t, 0, nil, "model generate m.onnx --layers 2 --width 4")
	old.Run(t, 0, nil, "backup --dir cluster --out stale")
	old.Run(t, 0, nil, "model publish m.onnx --name secret --activate --dir cluster")
	old.Run(t, 0, nil, "backup --dir cluster --out early")
	late, whole := heir(t, old, "late", "--from cluster"), heir(t, old, "whole", "--from cluster")
	old.Run(t, 0, nil, "model publish m.onnx --name secret --tenants insurer-01 --dir cluster")
	old.Run(t, 0, nil, "tenant revoke insurer-03 --dir cluster")
	kill(t, old, cluster.Gateway)
	kill(t, old, cluster.Scheduler)
	old.Run(t, 0, nil, "backup --dir cluster --out last")

	whole.Refused(t, "has changed since the backup", "restore stale --dir whole --for-hosts")
	whole.Run(t, 0, nil, "restore last --dir whole --for-hosts")
	late.Run(t, 0, nil, "restore early --dir late --for-hosts --accept-loss")
	e2e.Check(t, old.Close())
	e2e.Check(t, os.RemoveAll(old.Layout.Dir))
	onHosts := func(restore string) {
		for _, stores := range []string{"store-1", "store-2,store-3"} {
			cmd := old.Command(t.Context(), restore, "--stores", stores)
			cmd.Env = append(cmd.Env, "XDG_CONFIG_HOME="+t.TempDir())
			if out, err := cmd.CombinedOutput(); err != nil {
				t.Fatalf("%s: %s", restore, out)
			}
		}
	}
	onHosts("restore last --dir whole")
	onHosts("restore early --dir late --accept-loss")
	revoked := late.Layout.Tenants["insurer-03"]
	startHeir(t, late)
	if code, list := models(t, late, late.Layout.Tenants["insurer-02"]); code != 200 || bytes.Contains(list, []byte("secret")) {
		t.Errorf("a tenant that the model was closed to gets %d %s", code, list)
	}
	if code, _ := models(t, late, revoked); code != 401 {
		t.Errorf("the new token of a tenant that was revoked during the move gets %d", code)
	}
}

func TestARestoreSaysWhatTheBucketHasKept(t *testing.T) {
	t.Parallel()
	servers := e2e.StartStorage(t)
	e := encrypted{history: history{Network: e2e.StartNetworkOn(t, servers.Flags(t, "kept"))}}
	e.publish(t)
	e.Run(t, 0, nil, "backup --dir cluster --out backup")
	e.answer(t, "insurer-01", 200, "PUT", "requests/claim-0?wait=60", e.body(0))
	e2e.Check(t, e.Close())
	e2e.Check(t, servers.Primary.Query(t.Context(), "DROP DATABASE kept WITH (FORCE)"))
	servers.Flags(t, "kept")
	said, err := e.Command(t.Context(), "restore backup --dir cluster --accept-loss").CombinedOutput()
	if err != nil || !bytes.Contains(said, []byte("their IDs stay spent")) || bytes.Contains(said, []byte("IDs used since then are free")) {
		t.Errorf("%v: %s", err, said)
	}
}
