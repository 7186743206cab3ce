package access

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/storage/grant"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/storetest"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func start(t *testing.T) *storetest.Cluster {
	t.Parallel()
	return storetest.Start(t, deploy.Plan{Tenants: 1, Provers: 1})
}

// copyOf leaves out the nodes' data.
func copyOf(t *testing.T, dir string) string {
	copied := t.TempDir()
	for _, pattern := range []string{"*.*", "*/*.json"} {
		for _, name := range must(fs.Glob(os.DirFS(dir), pattern)) {
			must(0, os.MkdirAll(filepath.Dir(filepath.Join(copied, name)), 0o700))
			must(0, os.WriteFile(filepath.Join(copied, name), must(os.ReadFile(filepath.Join(dir, name))), 0o600))
		}
	}
	return copied
}

func add(t *testing.T, dir, tenant string, change api.LimitsChange) (string, error) {
	token, _, err := AddTenant(t.Context(), dir, tenant, change)
	return token, err
}

// tokensOf returns the hashes of the tokens that the stores have issued to a tenant, and not revoked.
func tokensOf(t *testing.T, dir, tenant string) (hashes []string) {
	known := must(tellStores(t.Context(), dir, store.Tokens{}))
	for hash, owner := range known.Issued {
		if owner == tenant && !known.Revoked[hash] {
			hashes = append(hashes, hash)
		}
	}
	return hashes
}

// The other token may be a thief's, which would read the newcomer's results. Or this folder is an old copy, and the
// other token is the tenant's own, which must not be revoked unasked.
func TestANameWithAnUnknownTokenGetsNoOther(t *testing.T) {
	c := start(t)
	stolen := must(add(t, copyOf(t, c.Dir), "next", api.LimitsChange{}))
	if _, err := add(t, c.Dir, "next", api.LimitsChange{Rate: new(5)}); err == nil {
		t.Error("a second token was issued")
	}
	if live := tokensOf(t, c.Dir, "next"); len(live) != 1 || live[0] != cluster.HashToken(stolen) {
		t.Errorf("its tokens are %v", live)
	}
	must(add(t, c.Dir, "known", api.LimitsChange{}))
	if strays := must(Strays(t.Context(), c.Dir)); len(strays) != 1 || strays[0] != "next" {
		t.Errorf("the tenants with unknown tokens are %v", strays)
	}
	must(0, RevokeTenant(t.Context(), c.Dir, "next"))
	must(add(t, c.Dir, "next", api.LimitsChange{}))
	if strays := must(Strays(t.Context(), c.Dir)); len(strays) > 0 {
		t.Errorf("after the revocation they are %v", strays)
	}
}

func TestAnInterruptedAdditionCanBeRunAgain(t *testing.T) {
	c := start(t)
	// The stores record the token, and the command is killed before it hears of that.
	var killed string
	_, _, err := addTenant(t.Context(), c.Dir, "acme", api.LimitsChange{}, func(ctx context.Context, dir string, changes store.Tokens) (*store.Tokens, error) {
		defer func() { killed = copyOf(t, dir) }()
		return tellStores(ctx, dir, changes)
	})
	must(0, err)
	token := must(add(t, killed, "acme", api.LimitsChange{}))
	if live := tokensOf(t, killed, "acme"); len(live) != 1 || live[0] != cluster.HashToken(token) {
		t.Errorf("its tokens are %v", live)
	}
}

func TestAnOldCopyHandsOutNoRevokedToken(t *testing.T) {
	c := start(t)
	old, older := copyOf(t, c.Dir), copyOf(t, c.Dir)
	revoked := c.Tenants["insurer-01"]
	must(0, RevokeTenant(t.Context(), c.Dir, "insurer-01"))
	if must(add(t, old, "insurer-01", api.LimitsChange{Rate: new(5)})) == revoked {
		t.Error("the revoked token was given as the tenant's")
	}
	if must(0, RevokeTenant(t.Context(), older, "insurer-01")); len(tokensOf(t, c.Dir, "insurer-01")) > 0 {
		t.Error("the revocation has left a token")
	}
}

func TestARevocationIsFinalOnlyOnceEveryStoreHasIt(t *testing.T) {
	t.Parallel()
	c := storetest.Start(t, deploy.Plan{Stores: 3, Tenants: 1})
	c.StopStore("store-2")
	err := RevokeTenant(t.Context(), c.Dir, "insurer-01")
	if lacking, ok := errors.AsType[*store.NotFinal](err); !ok || !slices.Equal(lacking.Missing, []string{"store-2"}) {
		t.Fatalf("with a store stopped: %v", err)
	}
	if len(tokensOf(t, c.Dir, "insurer-01")) > 0 || must(deploy.Load(c.Dir)).Tenants["insurer-01"] != "" {
		t.Error("the revocation is not in force")
	}
	c.StartStore("store-2")
	c.WaitRedundant()
	must(0, RevokeTenant(t.Context(), c.Dir, "insurer-01"))
}

func TestLimitsThatDidNotTakeAreNotConfirmed(t *testing.T) {
	c := start(t)
	must(tellStores(t.Context(), c.Dir, store.Tokens{Limits: map[string]store.Limits{"insurer-01": {Serial: math.MaxUint64}}}))
	if _, err := add(t, c.Dir, "insurer-01", api.LimitsChange{Rate: new(5)}); err == nil {
		t.Error("the limit was confirmed, and the stores have kept another")
	}
}

func TestOfTwoChangesAtOnceNeitherDropsTheOthersLimit(t *testing.T) {
	c := start(t)
	other, models := copyOf(t, c.Dir), api.LimitsChange{Models: &[]string{"fraud"}}
	first := store.Limits{Serial: 1, Rate: 5} // from a machine whose clock is behind, or that read the limits sooner
	_, _, err := addTenant(t.Context(), other, "insurer-01", models, func(ctx context.Context, dir string, changes store.Tokens) (*store.Tokens, error) {
		must(tellStores(ctx, c.Dir, store.Tokens{Limits: map[string]store.Limits{"insurer-01": first}}))
		return tellStores(ctx, dir, changes)
	})
	if err != nil {
		must(add(t, other, "insurer-01", models))
	}
	if limits := must(tellStores(t.Context(), c.Dir, store.Tokens{})).Limits["insurer-01"]; limits.Rate != 5 || len(limits.Models) != 1 {
		t.Errorf("the limits are %+v", limits)
	}
}

func TestARivalsLimitsWithTheSameSerialAreNotTakenForOnesOwn(t *testing.T) {
	c := start(t)
	set := func(ctx context.Context, limits store.Limits) {
		must(tellStores(ctx, c.Dir, store.Tokens{Limits: map[string]store.Limits{"insurer-01": limits}}))
	}
	const ahead = 1 << 62
	set(t.Context(), store.Limits{Serial: ahead})
	_, _, err := addTenant(t.Context(), c.Dir, "insurer-01", api.LimitsChange{Models: &[]string{"fraud"}}, func(ctx context.Context, dir string, changes store.Tokens) (*store.Tokens, error) {
		set(ctx, store.Limits{Serial: ahead + 1, Rate: 5})
		return tellStores(ctx, dir, changes)
	})
	if limits := must(tellStores(t.Context(), c.Dir, store.Tokens{})).Limits["insurer-01"]; err == nil && len(limits.Models) == 0 {
		t.Errorf("it succeeded, and the limits are %+v", limits)
	}
}

func TestAnOldCopyGivesNoProverAnothersName(t *testing.T) {
	c := start(t)
	old, names := copyOf(t, c.Dir), map[string]bool{}
	for i, dir := range []string{c.Dir, c.Dir, old} {
		n, unchecked, err := AddNode(t.Context(), dir, cluster.Prover, deploy.Place{})
		if err != nil || unchecked != nil || names[n.Name] {
			t.Fatalf("added %s after %v: %v, %v", n.Name, names, err, unchecked)
		}
		if names[n.Name] = true; i == 0 {
			must(0, RevokeNode(t.Context(), dir, cluster.Prover, n.Name))
		}
	}
}

func TestAChangeOfLimitsIssuesNoToken(t *testing.T) {
	c := start(t)
	for _, token := range []api.Token{
		{Name: "rotated", Role: api.Tenant, Tenant: "insurer-01"},
		{Name: "expired", Role: api.Tenant, Tenant: "lapsed", Expires: time.Now().Add(-time.Hour)},
		grant.First("added-at-a-gateway"),
	} {
		change := grant.Issue(token, cluster.HashToken(token.Name), "")
		change.Revoked = map[string]bool{cluster.HashToken(c.Tenants["insurer-01"]): true}
		before := must(tellStores(t.Context(), c.Dir, change))
		printed := must(add(t, c.Dir, token.Tenant, api.LimitsChange{Rate: new(50)}))
		if after := must(tellStores(t.Context(), c.Dir, store.Tokens{})); printed != "" || len(after.Issued) > len(before.Issued) || after.Limits[token.Tenant].Rate != 50 {
			t.Errorf("beside the token %s it printed %q, and left %v", token.Name, printed, after)
		}
	}
}

func TestAnyGatewaysFolderWillDo(t *testing.T) {
	c := start(t)
	must(deploy.Add(t.Context(), c.Dir, cluster.Gateway, deploy.Place{}, func(string) bool { return false }))
	must(0, os.RemoveAll(filepath.Join(c.Dir, "gateway-1")))
	must(0, deploy.Edit(c.Dir, func(l *deploy.Layout) error { clear(l.Tenants); return nil }))
	if err := RevokeTenant(t.Context(), c.Dir, "insurer-01"); !must(tellStores(t.Context(), c.Dir, store.Tokens{})).Revoked[cluster.HashToken(c.Tenants["insurer-01"])] {
		t.Errorf("the first token was not revoked: %v", err)
	}
}

func TestNodesThatAreAddedAtOnceShareNoNameOrPort(t *testing.T) {
	c := start(t)
	var adding sync.WaitGroup
	var used sync.Map
	for _, dir := range slices.Repeat([]string{c.Dir, copyOf(t, c.Dir)}, 4) {
		adding.Go(func() {
			n, unchecked, err := AddNode(t.Context(), dir, cluster.Gateway, deploy.Place{})
			must(0, errors.Join(unchecked, err))
			config := must(cluster.LoadConfig(n.Config))
			for _, own := range []string{n.Name, dir + " " + config.Listen, dir + " " + config.PublicListen} {
				if _, twice := used.LoadOrStore(own, true); twice {
					t.Errorf("two nodes have %s", own)
				}
			}
		})
	}
	adding.Wait()
}

// Release 0.2.0 let a restore undo an erasure, and then gave the name out again.
func TestAnErasureThatOnlyTheFolderHasDestroysNoLaterResults(t *testing.T) {
	c := start(t)
	must(add(t, c.Dir, "added-here", api.LimitsChange{}))
	must(tellStores(t.Context(), c.Dir, grant.Issue(grant.First("added-at-a-gateway"), cluster.HashToken("secret"), "")))
	must(0, deploy.Edit(c.Dir, func(l *deploy.Layout) error {
		l.Erased = []string{"added-here", "added-at-a-gateway", "spent"}
		return nil
	}))
	if _, err := add(t, c.Dir, "spent", api.LimitsChange{}); err == nil {
		t.Error("an erased name was given out")
	}
	backup := &store.Contents{Cluster: must(deploy.LoadAdmin(c.Dir)).Cluster, Tokens: *must(tellStores(t.Context(), c.Dir, store.Tokens{}))}
	if erased := new(must(Remembered(c.Dir, backup))).Erased(); !slices.Equal(erased, []string{"spent"}) {
		t.Errorf("a restore of a backup that has the later tokens would erase %q", erased)
	}
	must(0, Remember(t.Context(), c.Dir))
	if erased := new(must(Remembered(c.Dir, &store.Contents{}))).Erased(); !slices.Equal(erased, []string{"spent"}) {
		t.Errorf("a restore would erase %q", erased)
	}
}

// Release 0.2.0 added a tenant again, and then revoked it in the folder. Only the times tell that from a tenant that it erased later.
func TestARestoreErasesNoTenantWhoseErasureIsOlderThanTheBackup(t *testing.T) {
	c := start(t)
	backup := &store.Contents{Cluster: must(deploy.LoadAdmin(c.Dir)).Cluster, Taken: time.Now()}
	var log string
	for tenant, since := range map[string]time.Duration{"again": -time.Hour, "spent": time.Hour} {
		must(add(t, c.Dir, tenant, api.LimitsChange{}))
		log += fmt.Sprintf(`{"time":%q,"msg":"succeeded","command":["tenant","erase",%q]}`+"\n", backup.Taken.Add(since).Format(time.RFC3339), tenant)
	}
	backup.Tokens = *must(tellStores(t.Context(), c.Dir, store.Tokens{}))
	must(0, errors.Join(RevokeTenant(t.Context(), c.Dir, "again"), RevokeTenant(t.Context(), c.Dir, "spent")))
	must(0, deploy.Edit(c.Dir, func(l *deploy.Layout) error {
		l.Erased = []string{"again", "spent"}
		return os.WriteFile(filepath.Join(c.Dir, "admin.log"), []byte(log), 0o600)
	}))
	if erased := new(must(Remembered(c.Dir, backup))).Erased(); !slices.Equal(erased, []string{"spent"}) {
		t.Errorf("a restore would erase %q", erased)
	}
}

func TestTheFolderKeepsAnErasureForAGoOn(t *testing.T) {
	c := start(t)
	must(0, EraseTenant(t.Context(), c.Dir, "insurer-01"))
	if erased := new(must(remembered(must(deploy.Load(c.Dir))))).Erased(); !slices.Equal(erased, []string{"insurer-01"}) {
		t.Errorf("a go-on would erase %q", erased)
	}
}

func TestAGoOnErasesNoTenantThatWasAddedAgain(t *testing.T) {
	c := start(t)
	must(tellStores(t.Context(), c.Dir, grant.Issue(grant.First("again"), cluster.HashToken("secret"), "")))
	must(0, deploy.Edit(c.Dir, func(l *deploy.Layout) error {
		l.Erased, l.Revoked = []string{"again", "spent"}, store.Erasing("spent")
		return nil
	}))
	must(0, RevokeAgain(t.Context(), c.Dir))
	if erased := must(tellStores(t.Context(), c.Dir, store.Tokens{})).Erased(); !slices.Equal(erased, []string{"spent"}) {
		t.Errorf("a scheduler would erase %q", erased)
	}
}

func TestARevocationBringsNoUndoneErasureBack(t *testing.T) {
	c := start(t)
	must(add(t, c.Dir, "again", api.LimitsChange{}))
	must(0, deploy.Edit(c.Dir, func(l *deploy.Layout) error {
		l.Erased = []string{"again"}
		return nil
	}))
	must(0, RevokeTenant(t.Context(), c.Dir, "again"))
	if _, err := add(t, c.Dir, "again", api.LimitsChange{}); err != nil {
		t.Error(err)
	}
}

func TestTokensAreRefusedBeforeTheyCouldStopTheCluster(t *testing.T) {
	c := start(t)
	many := store.Tokens{Issued: map[string]string{}}
	for i := range 20 { // which is more than release 0.2.0 could carry, in one call or in a lease
		many.Issued[fmt.Sprint(i)] = strings.Repeat("x", 850<<10)
	}
	stores := c.Client()
	full := must(ledger(must(deploy.Load(c.Dir)), must(stores.Tokens(t.Context(), many))))
	if _, _, err := full.AddTenant("acme", api.LimitsChange{}, cluster.HashToken("secret")); err == nil {
		t.Error("another token would be added")
	}
	must(stores.Tokens(t.Context(), store.Tokens{Revoked: full.Revocation(grant.OfTenant("insurer-01"), "id")}))
	lease, hash := must(stores.Confirm(t.Context(), store.Mark{})), cluster.HashToken(c.Tenants["insurer-01"])
	if !lease.Tokens.Revoked[hash] && !lease.Pending.Revoked[hash] {
		t.Error("a lease lacks the revocation")
	}
}
