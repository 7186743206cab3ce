package access

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/storage/grant"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/storetest"
)

func TestANewClusterTakesOnlyTenantsTokensThatWorkAndOnlyIfAsked(t *testing.T) {
	dir := t.TempDir()
	laidOut := must(deploy.Init(dir, deploy.Plan{Stores: 1, Gateways: 1, Tenants: 1, Deadline: time.Minute})).Tenants["insurer-01"]
	backup := &store.Contents{Cluster: "old", Taken: time.Now(), FirstTokens: map[string]string{"first": "insurer-01", "later revoked": "gone"}}
	for hash, token := range map[string]api.Token{
		"named":   {Name: "etl", Role: api.Tenant, Tenant: "acme"},
		"revoked": {Name: "leaked", Role: api.Tenant, Tenant: "acme"},
		"expired": {Name: "trial", Role: api.Tenant, Tenant: "prospect", Expires: time.Now().Add(-time.Hour)},
		"erased":  {Name: "rival", Role: api.Tenant, Tenant: "rival"},
		"admin":   {Name: "boss", Role: api.Admin},
	} {
		backup.Tokens.Merge(grant.Issue(token, hash, "root"))
	}
	backup.Tokens.Merge(store.Tokens{Revoked: map[string]bool{"revoked": true, store.ErasedEntry("rival"): true}})
	since := store.Tokens{Revoked: map[string]bool{"later revoked": true}}

	carry := func(keep bool) map[string]string {
		issued, _, err := Carry(dir, backup, since, keep)
		return must(issued, err)
	}
	issued := carry(false)
	tenants := must(deploy.Load(dir)).Tenants
	acme := cluster.HashToken(tenants["acme"])
	if len(tenants) != 2 || tenants["insurer-01"] != laidOut || !maps.Equal(issued, map[string]string{acme: "acme"}) {
		t.Errorf("it has tokens for %v, and issues %v", slices.Collect(maps.Keys(tenants)), issued)
	}
	names := map[string]string{}
	for _, g := range grant.All(nil, &store.Tokens{Issued: carry(true)}) {
		names[g.Hash] = g.Name
	}
	if !maps.Equal(names, map[string]string{acme: "acme", "first": "insurer-01.kept", "named": "etl"}) {
		t.Errorf("it keeps %v", names)
	}
}

func TestABackupOfAnEarlierReleaseNeedsItsFolderForItsFirstTokens(t *testing.T) {
	plan := deploy.Plan{Stores: 1, Gateways: 1, Tenants: 1, Deadline: time.Minute}
	old, alone, heir := t.TempDir(), t.TempDir(), t.TempDir()
	must(deploy.Init(alone, plan))
	plan.From = must(deploy.Init(old, plan))
	must(deploy.Init(heir, plan))
	earlier := &store.Contents{Cluster: must(deploy.LoadAdmin(old)).Cluster}
	later := &store.Contents{Cluster: earlier.Cluster, Format: store.FirstNumbered}
	if got := []bool{LacksFirstTokens(alone, earlier), LacksFirstTokens(heir, earlier), LacksFirstTokens(alone, later)}; !slices.Equal(got, []bool{true, false, false}) {
		t.Error("they are said to be lacking:", got)
	}
}

func TestAMoveGivesNoTenantLongerAccessThanItHad(t *testing.T) {
	t.Parallel()
	c, dir := storetest.Start(t, deploy.Plan{Tenants: 1}), t.TempDir()
	end := time.Now().Add(24 * time.Hour).UTC().Truncate(time.Second)
	backup := &store.Contents{Cluster: c.Config("store-1").Cluster, Taken: time.Now()}
	for _, token := range []api.Token{
		{Name: "a", Tenant: "prospect", Expires: end.Add(-time.Hour)}, {Name: "b", Tenant: "prospect", Expires: end}, {Name: "c", Tenant: "prospect", Expires: end.Add(-time.Minute)},
		{Name: "d", Tenant: "acme", Expires: end}, {Name: "e", Tenant: "acme"}, {Name: "f", Tenant: "acme", Expires: end},
	} {
		token.Role = api.Tenant
		backup.Tokens.Merge(grant.Issue(token, cluster.HashToken(token.Name), ""))
	}
	must(c.Client().Tokens(t.Context(), backup.Tokens))

	plan := deploy.Plan{From: must(deploy.Load(c.Dir)), Stores: 1, Gateways: 1, Deadline: time.Minute}
	must(0, must(Recall(t.Context(), &plan)))
	must(deploy.Init(dir, plan))
	issued, _, err := Carry(dir, backup, store.Tokens{}, false)
	maps.Copy(must(issued, err), must(FirstTokens(dir)))
	ends := map[string]time.Time{}
	for _, g := range grant.All(nil, &store.Tokens{Issued: issued}) {
		ends[g.Tenant] = g.Expires
	}
	if !maps.EqualFunc(ends, map[string]time.Time{"insurer-01": {}, "acme": {}, "prospect": end}, time.Time.Equal) {
		t.Error("the new tokens expire at", ends)
	}
}
