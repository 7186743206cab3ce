package access

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/node/pki"
	"github.com/sliceproof/sliceproof/internal/storage/grant"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/storetest"
	"github.com/sliceproof/sliceproof/test/knownbug"
)

func TestANewClusterInheritsWhatAnyStoreHasTakenAway(t *testing.T) {
	t.Parallel()
	c, next := storetest.Start(t, deploy.Plan{Stores: 3, Tenants: 2}), t.TempDir()
	must(deploy.Init(next, deploy.Plan{From: must(deploy.Load(c.Dir)), Stores: 1, Gateways: 1, Deadline: c.Deadline.Duration}))
	stores, id := c.Client(), c.Config("store-1").Cluster
	must(stores.Tokens(t.Context(), grant.MakePrivate(&store.Tokens{}, "fraud", []string{"insurer-01"})))
	must(0, stores.Revoke(t.Context(), store.Erasing("insurer-02")))
	check := func(left string) {
		old := must(deploy.Load(c.Dir))
		inherited, _ := Inherited(t.Context(), next, &store.Contents{Cluster: id})
		if must(Recall(t.Context(), &deploy.Plan{From: old})); old.Tenants["insurer-02"] != "" || !slices.Equal(old.Erased, inherited.Erased()) || len(grant.Private(&inherited)) != 1 {
			t.Errorf("with %s left, it inherits %v, and %q are erased", left, inherited, old.Erased)
		}
	}
	check("all")
	for _, name := range []string{"store-1", "store-2"} {
		c.StopStore(name)
		must(0, os.RemoveAll(c.Config(name).Data))
	}
	check("one store")
	c.StopStore("store-3")
	check("one disk")
	for _, name := range []string{"store-3", string(cluster.Admin)} {
		path := filepath.Join(c.Dir, name, cluster.ConfigFile)
		must(0, os.WriteFile(path, append([]byte(`{"comment": "ours",`), must(os.ReadFile(path))[1:]...), 0o600))
	}
	check("one disk, whose node.json has a comment,")
}

func TestANodeWithNoFolderHereCanBeRevoked(t *testing.T) {
	c := start(t)
	earlier := copyOf(t, c.Dir)
	added, _, err := AddNode(t.Context(), c.Dir, cluster.Prover, deploy.Place{})
	must(0, err)
	if RevokeNode(t.Context(), earlier, cluster.Prover, "prover-99") == nil || RevokeNode(t.Context(), earlier, cluster.Sealer, added.Name) == nil {
		t.Error("a node that there has never been was revoked")
	}
	must(0, os.RemoveAll(filepath.Dir(added.Config)))
	for _, dir := range []string{earlier, c.Dir} {
		if err := RevokeNode(t.Context(), dir, cluster.Prover, added.Name); err != nil {
			t.Error(err)
		}
	}
}

func TestATenantThatIsRevokedDuringAMoveLosesItsNewToken(t *testing.T) {
	t.Parallel()
	c, dir := storetest.Start(t, deploy.Plan{Tenants: 2}), t.TempDir()
	plan := deploy.Plan{From: must(deploy.Load(c.Dir)), FromTenants: []string{"insurer-01", "insurer-02"}, Stores: 1, Gateways: 1, Deadline: c.Deadline.Duration}
	next := must(deploy.Init(dir, plan))
	must(0, RevokeTenant(t.Context(), c.Dir, "insurer-02"))
	_, ended := Inherited(t.Context(), dir, &store.Contents{Cluster: c.Config("store-1").Cluster})
	if len(ended) != 1 || !ended[cluster.HashToken(next.Tenants["insurer-02"])] {
		t.Error("the restore would revoke", ended)
	}
}

func TestAnExpiredTokenEarnsNoNewOneInAMove(t *testing.T) {
	t.Parallel()
	c, dir := storetest.Start(t, deploy.Plan{Tenants: 2}), t.TempDir()
	for name, expires := range map[string]time.Duration{"gone": -time.Hour, "insurer-02": -time.Hour, "trial": time.Hour} {
		token := api.Token{Name: name + "-2027", Role: api.Tenant, Tenant: name, Expires: time.Now().Add(expires)}
		must(c.Client().Tokens(t.Context(), grant.Issue(token, cluster.HashToken(name), "")))
	}
	old := must(deploy.Load(c.Dir))
	tenants := must(Tenants(t.Context(), old))
	if !slices.Equal(tenants, []string{"insurer-01", "insurer-02"}) { // the restore gives "trial" a token that expires
		t.Errorf("%q get new tokens", tenants)
	}
	next := must(deploy.Init(dir, deploy.Plan{From: old, FromTenants: tenants, Stores: 1, Gateways: 1, Deadline: c.Deadline.Duration}))
	must(0, RevokeToken(t.Context(), c.Dir, "insurer-02"))
	_, ended := Inherited(t.Context(), dir, &store.Contents{Cluster: c.Config("store-1").Cluster, Taken: time.Now()})
	if len(ended) != 1 || !ended[cluster.HashToken(next.Tenants["insurer-02"])] {
		t.Error("the restore would revoke", ended)
	}
}

func TestTheUsersCopyHasOnlyWhatAGatewayCanChange(t *testing.T) {
	t.Setenv("HOME", t.TempDir())
	t.Setenv("XDG_CONFIG_HOME", "")
	for _, entry := range []string{"hash", store.RetiredKey("k"), store.MasterKeyEntry("m"), store.NodeEntry("gateway-1")} {
		must(0, Keep(api.Restrictions{Cluster: "c", Record: must(json.Marshal(store.Tokens{Revoked: map[string]bool{entry: true}}))}))
	}
	if revoked := must(kept("c")).Revoked; len(revoked) != 1 || !revoked["hash"] {
		t.Error("it has", revoked)
	}
}

func TestAMoveKeepsAnErasureThoughTheOldFolderIsGone(t *testing.T) {
	c, next := start(t), t.TempDir()
	must(add(t, c.Dir, "acme", api.LimitsChange{}))
	backup := &store.Contents{Cluster: must(deploy.LoadAdmin(c.Dir)).Cluster, Taken: time.Now(), Tokens: *must(tellStores(t.Context(), c.Dir, store.Tokens{}))}
	must(0, EraseTenant(t.Context(), c.Dir, "acme"))
	plan := deploy.Plan{From: must(deploy.Load(c.Dir)), Stores: 1, Gateways: 1, Deadline: c.Deadline.Duration}
	must(Recall(t.Context(), &plan))
	plan.From.Dir += "-elsewhere"
	must(deploy.Init(next, plan))
	if erased := new(must(Remembered(next, backup))).Erased(); !slices.Equal(erased, []string{"acme"}) {
		t.Errorf("a restore would erase %q", erased)
	}
}

func TestATenantThatWasAddedAgainKeepsItsNewTokenInAMove(t *testing.T) {
	c, dir := start(t), t.TempDir()
	backup := &store.Contents{Cluster: must(deploy.LoadAdmin(c.Dir)).Cluster}
	must(0, RevokeTenant(t.Context(), c.Dir, "insurer-01"))
	must(0, deploy.Edit(c.Dir, func(l *deploy.Layout) error { l.Tenants["insurer-01"] = "one that only the folder knows"; return nil }))
	must(deploy.Init(dir, deploy.Plan{From: must(deploy.Load(c.Dir)), FromTenants: []string{"insurer-01"}, Stores: 1, Gateways: 1, Deadline: c.Deadline.Duration}))
	if _, ended := Inherited(t.Context(), dir, backup); len(ended) > 0 {
		t.Error("the restore would revoke", ended)
	}
}

func TestARevokedGatewayHasNoKeyThatIsStillInUse(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "KNO22")
	c := storetest.Start(t, deploy.Plan{Gateways: 2})
	logKey := func(gateway string) string {
		var keys pki.Keys
		must(0, cluster.ReadJSON(c.Config(gateway).Keys, &keys))
		return string(must(json.Marshal(keys.LogKeys)))
	}
	stolen := logKey("gateway-2")
	must(0, RevokeNode(t.Context(), c.Dir, cluster.Gateway, "gateway-2"))
	if logKey("gateway-1") == stolen {
		t.Error("it has the key that still signs the log")
	}
}
