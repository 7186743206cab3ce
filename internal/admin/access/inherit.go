package access

// A cluster that is laid out from another takes over that one's restrictions, from every copy that is left.

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/role/gateway/lease"
	"github.com/sliceproof/sliceproof/internal/storage/grant"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/admin"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/voter"
	"github.com/sliceproof/sliceproof/internal/storage/vault"
)

// Recall adds to a plan's old layout, in memory, the restrictions that its cluster.json lacks. The new folder gets the erasures
// and the revocations, since the old one may be gone by the time of a restore.
//
// It also lists the plan's tenants. unheard says that the old storage gave no answer, so that only those in its cluster.json are known.
func Recall(ctx context.Context, plan *deploy.Plan) (unheard, _ error) {
	known, unheard := copiesOf(ctx, plan.From, true)
	plan.FromErasures = store.Erasing(known.Erased()...)
	if err := remember(plan.From, known); err != nil {
		return nil, err
	}
	old := deploy.Forebear{Revoked: plan.From.Revoked}
	if own, err := deploy.LoadAdmin(plan.From.Dir); err == nil {
		old.Cluster = own.Cluster
	}
	plan.From.Forebears = append(plan.From.Forebears, old)
	if unheard == nil {
		plan.FromTenants, unheard = Tenants(ctx, plan.From)
	}
	if unheard != nil {
		plan.FromTenants = slices.Collect(maps.Keys(plan.From.Tenants))
	}
	return unheard, nil
}

// Inherited returns the restrictions of the cluster that the one in dir was laid out from, unless the backup is of the one in dir.
// If it is of the other, Inherited also returns the hashes of the new tokens of the tenants that have been revoked there since.
func Inherited(ctx context.Context, dir string, backup *store.Contents) (none store.Tokens, ended map[string]bool) {
	l, err := deploy.Load(dir)
	if err != nil {
		return none, nil
	}
	old := folderOf(backup.Cluster, l)
	if old == l {
		return none, nil
	} else if old == nil { // The cluster in between may have kept the backup's tokens.
		between, err := deploy.Load(l.From)
		if err != nil {
			return none, nil
		}
		all, _ := copiesOf(ctx, between, true)
		return all.Restrictions(), nil
	}
	all, _ := copiesOf(ctx, old, true)
	ended = map[string]bool{}
	all.Merge(backup.Tokens)
	if known, err := ledger(old, all); err == nil {
		works := map[string]bool{}
		for _, g := range append(known.All, grant.All(hashesOf(old), &store.Tokens{})...) { // the folder may have the only copy of a token
			works[g.Tenant] = works[g.Tenant] || !g.IsRevoked(all) && g.Ended(nil, backup.Taken) == ""
		}
		for tenant, token := range l.Tenants {
			if still, had := works[tenant]; had && !still {
				ended[cluster.HashToken(token)] = true
			}
		}
	}
	return all.Restrictions(), ended
}

// Tightened returns the change by which a restore takes, of the limits that came after its backup, only what restricts.
// An intruder may have made those, and every copy has them: the folders', the user's, and the old disks'.
func Tightened(ctx context.Context, dir string, backup *store.Contents, later store.Tokens) store.Tokens {
	all := store.Tokens{}
	all.Merge(later)
	if l, err := deploy.Load(dir); err == nil {
		onDisks, _ := copiesOf(ctx, l, false)
		all.Merge(*onDisks)
	}
	return grant.Tighten(&backup.Tokens, all)
}

// remnants are stores that can tell of the tokens with no quorum.
type remnants interface {
	RemainingTokens(context.Context) store.Tokens
}

// copiesOf unites what a cluster's storage, its nodes' disks on this machine, its folder and the user's have of its tokens.
// It waits for a quorum only if the cluster may be running, and says why it heard from none.
func copiesOf(ctx context.Context, l *deploy.Layout, mayRun bool) (_ *store.Tokens, unheard error) {
	all, _ := remembered(l)
	for _, n := range l.Nodes {
		config, err := cluster.LoadConfig(n.Config)
		if err != nil {
			continue
		}
		if n.Role != cluster.Store {
			all.Merge(lease.Saved(config))
		} else if promised, err := voter.Promised(config.Data); err == nil { // unless it is running
			all.Merge(promised.Tokens)
		}
	}
	if own, err := deploy.LoadAdmin(l.Dir); err == nil {
		users, _ := kept(own.Cluster)
		if all.Merge(users); admin.StoresAreOff(ctx, own) {
			return &all, errors.New("its stores are not running")
		}
	}
	ctx, cancel := context.WithTimeout(ctx, briefPatience)
	defer cancel()
	unheard = withStores(ctx, l.Dir, func(ctx context.Context, stores *vault.Vault) error {
		var asking sync.WaitGroup
		asking.Go(func() { all.Merge(stores.Store.(remnants).RemainingTokens(ctx)) })
		if !mayRun {
			asking.Wait()
			return nil
		}
		known, err := stores.Tokens(ctx, store.Tokens{})
		if asking.Wait(); err == nil {
			all.Merge(*known)
		}
		return err
	})
	return &all, unheard
}
