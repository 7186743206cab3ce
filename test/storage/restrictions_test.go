//go:build linux

package storage

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/test/e2e"
	"github.com/sliceproof/sliceproof/test/knownbug"
)

func (e encrypted) wipe(t *testing.T, roles ...cluster.Role) {
	for _, role := range roles {
		for _, node := range e.Nodes(role) {
			e2e.Check(t, os.RemoveAll(node.Data))
		}
	}
}

// awaitErasure waits for an audit that passes, and counts some outcomes as erased.
func (e encrypted) awaitErasure(t *testing.T, dir string) {
	e2e.Eventually(t, func() bool {
		var report struct{ Erased int }
		printed, err := e.Command(t.Context(), "audit --json --dir", dir, "--model", e.model).Output()
		return err == nil && json.Unmarshal(printed, &report) == nil && report.Erased > 0
	})
}

// The changes are made through a gateway. Only the bucket is left to know of them, or the old data of one store that is restored by itself.
func TestARestoreGivesNoAccessBack(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"builtin", "external"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			flags, apart, s := "--stores 3", []string{"--stores store-1,store-3", "--stores store-2"}, (*e2e.Storage)(nil)
			if kind == "external" {
				s = e2e.StartStorage(t)
				flags, apart = s.Flags(t, "restricted"), []string{""}
			}
			var e encrypted
			e.Network = e2e.StartNetworkOn(t, flags)
			e.publish(t)
			e.answer(t, "insurer-01", 200, "PUT", "requests/claim-0?wait=60", e.body(0))
			e.Run(t, 0, nil, "backup --dir cluster --out last")
			e.FromOutside()
			for _, change := range []string{"tenant erase insurer-01 --accept-loss", "tenant revoke insurer-02", "tenant add insurer-03 --models other"} {
				e.Run(t, 0, nil, change, "--gateway", e.Layout.Gateways[0])
			}
			e2e.Check(t, e.Close())
			e.forget(t)
			e.wipe(t, cluster.Gateway, cluster.Scheduler)
			e2e.Check(t, errors.Join(os.RemoveAll(e.Path("cluster/store-1/data")), os.RemoveAll(e.Path("cluster/store-3/data"))))
			if s != nil {
				e2e.Check(t, s.Primary.Query(t.Context(), "DROP DATABASE restricted WITH (FORCE)"))
				e2e.Check(t, s.Primary.Create(t.Context(), "restricted"))
			}
			var restored struct{ Tokens []string }
			for _, stores := range apart {
				e.Run(t, 0, &restored, "restore last --dir cluster --accept-loss", stores)
			}
			if slices.Contains(restored.Tokens, "insurer-02") || !slices.Contains(restored.Tokens, "insurer-03") {
				t.Errorf("the restore says that it has brought back %q", restored.Tokens)
			}
			e.StartAll(t)
			e.answer(t, "insurer-01", 401, "GET", "requests/claim-0", "")
			e.answer(t, "insurer-02", 401, "GET", "models", "")
			e.answer(t, "insurer-03", 404, "PUT", "requests/claim-0", e.body(0))
			if e.Refused(t, "has been erased", "token add again --role tenant --tenant insurer-01 --dir cluster"); !t.Failed() {
				e.awaitErasure(t, "cluster")
			}
		})
	}
}

func TestARevocationCoversATokenThatOnlyAStoppedNodeRemembers(t *testing.T) {
	t.Parallel()
	var e encrypted
	e.Network = e2e.StartNetwork(t)
	addToken := func(name, tenant string) {
		var added struct{ Token string }
		e.Run(t, 0, &added, "token add", name, "--role tenant --dir cluster --tenant", tenant)
		e.Layout.Tenants[name] = added.Token
	}
	e.Run(t, 0, nil, "backup --dir cluster --out last")
	e.Run(t, 0, nil, "tenant revoke insurer-02 --dir cluster")
	addToken("later", "insurer-02")
	addToken("earlier", "insurer-01")
	e2e.Eventually(t, func() bool {
		saved := e2e.Must(filepath.Glob(e.Path("cluster/gateway-1/data/tokens-*.json")))
		return len(saved) > 0 && strings.Contains(string(e2e.Must(os.ReadFile(saved[0]))), "earlier")
	})
	e2e.Check(t, e.Close())
	e.Run(t, 0, nil, "restore last --dir cluster --accept-loss")
	for _, store := range e.Nodes(cluster.Store) {
		e2e.Check(t, e.Start(store.Name))
	}
	e2e.Eventually(t, func() bool { return e.Command(t.Context(), "tenant revoke insurer-01 --dir cluster").Run() == nil })
	e2e.Check(t, e.Start("gateway-1"))
	e.answer(t, "earlier", 401, "GET", "models", "")
	e.answer(t, "later", 200, "GET", "models", "")
}

func TestARevocationOutlastsEveryDiskThatHadIt(t *testing.T) {
	t.Parallel()
	revokeAndLoseAllDisks(t, false)
}

func TestARevocationOutlastsTheMachineThatMadeItToo(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "KN4")
	revokeAndLoseAllDisks(t, true)
}

// forget deletes the copy of the restrictions that the commands keep for their user.
func (e encrypted) forget(t *testing.T) {
	id := e2e.Must(deploy.LoadAdmin(e.Path("cluster"))).Cluster
	e2e.Check(t, os.Remove(filepath.Join(e2e.Must(os.UserConfigDir()), "sliceproof", "restrictions", id+".json")))
}

func revokeAndLoseAllDisks(t *testing.T, usersToo bool) {
	var e encrypted
	e.Network = e2e.StartNetwork(t)
	e.Run(t, 0, nil, "backup --dir cluster --out last")
	e.FromOutside()
	e.Run(t, 0, nil, "tenant revoke insurer-01 --gateway", e.Layout.Gateways[0])
	e2e.Check(t, e.Close())
	e.wipe(t, cluster.Store, cluster.Gateway, cluster.Scheduler)
	if usersToo {
		e.forget(t)
	}
	e.Run(t, 0, nil, "restore last --dir cluster --accept-loss")
	e.StartAll(t)
	e.answer(t, "insurer-01", 401, "GET", "models", "")
}
