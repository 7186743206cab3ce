package access

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/storage/grant"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// The operator's folder keeps a copy of the restrictions, for the day when the stores and the gateways have lost theirs.

// erased returns the tenants that a layout has as erased, but for any that has been added again, as release 0.2.0 allowed once a restore
// had undone the erasure. To erase that again would destroy its later results. The layout revoked all the tokens that an erased
// tenant had, so any other that is known came later, whether or not it still works.
func erased(l *deploy.Layout, known *store.Tokens) []string {
	later := map[string]bool{}
	for _, g := range grant.All(nil, known) {
		if !g.IsRevoked(&store.Tokens{Revoked: l.Revoked}) {
			later[g.Tenant] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(l.Erased), func(tenant string) bool { return later[tenant] || l.Tenants[tenant] != "" })
}

// remembered returns a layout's copy of the stores' restrictions.
func remembered(l *deploy.Layout) (t store.Tokens, err error) {
	t.Merge(store.Tokens{Revoked: l.Revoked})
	if l.Limits != nil {
		err = json.Unmarshal(l.Limits, &t.Limits)
	}
	return t, err
}

// remember adds those that are known, and drops the tokens that they revoke.
func remember(l *deploy.Layout, known *store.Tokens) error {
	l.Erased = erased(l, known) // while a later token can still be told from the others
	all, err := remembered(l)
	all.Merge(known.Restrictions())
	maps.DeleteFunc(l.Tenants, func(tenant, token string) bool {
		return grant.Grant{Token: grant.First(tenant), Hash: cluster.HashToken(token)}.IsRevoked(&all)
	})
	l.Revoked, l.Erased = all.Revoked, slices.Compact(slices.Sorted(slices.Values(append(all.Erased(), l.Erased...))))
	if err == nil && all.Limits != nil {
		l.Limits, err = json.Marshal(all.Limits)
	}
	return err
}

// Remember tells the folder what has been done through a gateway. It writes nothing unless there is news.
func Remember(ctx context.Context, dir string) error {
	l, err := deploy.Load(dir)
	if err != nil {
		return err
	}
	known, err := tellStores(ctx, dir, store.Tokens{})
	if err != nil {
		return err
	}
	news := known.Restrictions()
	if has, err := remembered(l); err != nil || new(news.Beyond(has)).Empty() && len(erased(l, known)) == len(l.Erased) {
		return err
	}
	return deploy.Edit(dir, func(latest *deploy.Layout) error { return remember(latest, known) })
}

// loadIfAny returns an empty layout for a store's host that has no cluster.json.
func loadIfAny(dir string) (*deploy.Layout, error) {
	l, err := deploy.Load(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return &deploy.Layout{}, nil
	} else if err != nil {
		return nil, fmt.Errorf("%w: put it back", err)
	}
	return l, nil
}

// Remembered returns the restrictions that a cluster's folder, and the user's, add to a backup.
func Remembered(dir string, backup *store.Contents) (store.Tokens, error) {
	l, err := loadIfAny(dir)
	if err != nil {
		return store.Tokens{}, err
	}
	all, err := remembered(l)
	e := ListedErasures(dir, backup)
	all.Merge(store.Tokens{Revoked: store.Erasing(slices.Concat(e.Final, e.Presumed)...)})
	users, unread := kept(backup.Cluster)
	all.Merge(users)
	return all, cmp.Or(err, unread)
}

// Erasures sorts the tenants that a folder lists as erased. Release 0.2.0 left one on the list though the erasure had failed
// or been undone, and the tenant could then be added again.
type Erasures struct {
	// Final have an entry among the revocations, or no key in the backup.
	Final []string
	// Presumed are only on the list, and the backup has no result of theirs from after the erasure.
	Presumed []string
	// Doubtful may have such results, so a restore does not erase them.
	Doubtful []string
}

// ListedErasures returns none if the folder can't be read.
func ListedErasures(dir string, backup *store.Contents) (e Erasures) {
	l, err := loadIfAny(dir)
	if err != nil {
		return e
	}
	listed, own := erased(l, &store.Tokens{}), folderOf(backup.Cluster, l)
	if own != nil {
		listed = erased(&deploy.Layout{Erased: listed, Revoked: own.Revoked}, &backup.Tokens)
	} else {
		own = l
	}
	issued := grant.All(nil, &backup.Tokens)
	for _, tenant := range listed {
		wasAdded := slices.ContainsFunc(issued, func(g grant.Grant) bool { return g.Tenant == tenant })
		switch entry := store.ErasedEntry(tenant); {
		case l.Revoked[entry] || own.Revoked[entry] || backup.Tokens.Revoked[entry] || slices.Contains(backup.Keyring.Disposal.Erased, tenant):
			e.Final = append(e.Final, tenant)
		case wasAdded && !lastErasure(own.Dir, tenant).After(backup.Taken):
			e.Doubtful = append(e.Doubtful, tenant)
		default:
			e.Presumed = append(e.Presumed, tenant)
		}
	}
	return e
}

// lastErasure returns the time at which a tenant was last erased in a folder, or zero. Release 0.2.0 kept that only in its log of commands.
func lastErasure(dir, tenant string) (last time.Time) {
	log, _ := os.ReadFile(filepath.Join(dir, deploy.AdminLog))
	for line := range bytes.Lines(log) {
		var entry struct {
			Time    time.Time
			Command []string
		}
		if json.Unmarshal(line, &entry) == nil && slices.Contains(entry.Command, "erase") && slices.Contains(entry.Command, tenant) {
			last = entry.Time
		}
	}
	return last
}

// folderOf returns the layout that has a cluster's revocations: l, or the one that l was laid out from. It is nil if neither does.
func folderOf(id string, l *deploy.Layout) *deploy.Layout {
	if old, err := deploy.LoadAdmin(l.From); l.From != "" && err == nil && old.Cluster == id {
		from, _ := loadIfAny(l.From)
		return from
	}
	if own, err := deploy.LoadAdmin(l.Dir); err == nil && own.Cluster == id || l.From == "" {
		return l
	}
	return nil
}

// RevokeAgain gives stores that have gone back the folder's and the user's copies of their restrictions, and returns once those are in force.
// It leaves out Layout.Erased, which may be out of date: the stores may just have lost the token that would show it.
func RevokeAgain(ctx context.Context, dir string) error {
	l, err := loadIfAny(dir)
	if err != nil {
		return err
	}
	restrictions, err := remembered(l)
	var unread error
	if own, absent := deploy.LoadAdmin(dir); absent == nil {
		var users store.Tokens
		users, unread = kept(own.Cluster)
		restrictions.Merge(users)
	}
	if err != nil || restrictions.Empty() {
		return cmp.Or(err, unread)
	}
	known, err := tellStores(ctx, dir, store.Tokens{})
	if err == nil {
		_, err = tellStores(ctx, dir, restrictions.Beyond(*known)) // since years of them would take minutes
	}
	if err != nil {
		return err
	}
	return cmp.Or(waitOut(ctx, store.LeaseEnd), unread)
}

// hashesOf returns those of the tokens that a folder has, by their tenants.
func hashesOf(l *deploy.Layout) map[string]string {
	hashes := map[string]string{}
	for tenant, token := range l.Tenants {
		hashes[tenant] = cluster.HashToken(token)
	}
	return hashes
}

// Working names the tokens that work in a cluster whose stores have some changes.
func Working(dir string, changes *store.Tokens) []string {
	names, first := []string{}, map[string]string{}
	if l, err := deploy.Load(dir); err != nil {
		names = append(names, "those that the cluster was laid out with")
	} else if known, err := ledger(l, changes); err == nil {
		changes = known.Tokens
	} else { // as on a store's host
		first = hashesOf(l)
	}
	for _, g := range grant.All(first, changes) {
		switch {
		case g.IsRevoked(changes) || !g.Expires.IsZero() && time.Now().After(g.Expires):
		case g.Name == g.Tenant:
			names = append(names, g.Name)
		default:
			names = append(names, fmt.Sprintf("%s (%s)", g.Name, cmp.Or(g.Tenant, string(g.Role))))
		}
	}
	return names
}
