package access

// A cluster that takes another's backup takes none of its tokens, unless the operator asks. But it must know its tenants.

import (
	"crypto/rand"
	"maps"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/storage/grant"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// FirstTokens returns those of store.Contents, for the cluster in a folder.
func FirstTokens(dir string) (map[string]string, error) {
	l, err := deploy.Load(dir)
	if err != nil {
		return nil, err
	}
	known, err := ledger(l, &store.Tokens{})
	if err != nil {
		return nil, err
	}
	return known.Issued, nil
}

// Carry returns the entries of store.Tokens.Issued with which the new cluster in dir takes a backup. Each tenant that had a working token
// there gets a new one in cluster.json, unless it has one. The new token expires when the last of the old ones would have.
// With keep, the old tokens work too. No other role's token is ever kept.
// unkept has the hashes of the backup's other tokens.
// since has the revocations that came after the backup. Carry may be repeated, and then draws no other tokens.
func Carry(dir string, backup *store.Contents, since store.Tokens, keep bool) (issued map[string]string, unkept []string, _ error) {
	first, err := FirstTokens(dir)
	if err != nil {
		return nil, nil, err
	}
	old := store.Tokens{Issued: maps.Clone(backup.FirstTokens)}
	old.Merge(backup.Tokens)
	old.Merge(since)
	issued = map[string]string{}
	err = deploy.Edit(dir, func(l *deploy.Layout) error {
		if from := folderOf(backup.Cluster, l); from != nil && from != l {
			laidOut, _ := FirstTokens(from.Dir) // which a backup of an earlier release lacks
			old.Merge(store.Tokens{Issued: laidOut})
		}
		grants := grant.All(nil, &old)
		old.Merge(store.Tokens{Revoked: revokedSince(backup, grants, l.Forebears, since)})
		working := slices.DeleteFunc(slices.Clone(grants), func(g grant.Grant) bool {
			return g.Role != api.Tenant || g.IsRevoked(&old) || g.Ended(nil, backup.Taken) != "" || slices.Contains(backup.Keyring.Disposal.Erased, g.Tenant)
		})
		ends := lastExpiries(working)
		for _, g := range working {
			if l.Tenants[g.Tenant] == "" {
				l.Tenants[g.Tenant] = rand.Text()
			}
			token := grant.First(g.Tenant)
			token.Expires = ends[g.Tenant]
			switch hash := cluster.HashToken(l.Tenants[g.Tenant]); {
			case first[hash] != "":
			case token.Expires.IsZero():
				issued[hash] = g.Tenant
			default:
				maps.Copy(issued, grant.Issue(token, hash, "").Issued)
			}
			if keep {
				maps.Copy(issued, grant.Issue(grant.AsKept(g.Token), g.Hash, "").Issued)
			}
		}
		for _, g := range grants {
			if issued[g.Hash] == "" {
				unkept = append(unkept, g.Hash)
			}
		}
		return nil
	})
	return issued, unkept, err
}

// lastExpiries returns when the last of each tenant's tokens expires. The zero time stands for never.
func lastExpiries(grants []grant.Grant) map[string]time.Time {
	ends := map[string]time.Time{}
	for _, g := range grants {
		end, seen := ends[g.Tenant]
		if isLater := !end.IsZero() && g.Expires.After(end); !seen || g.Expires.IsZero() || isLater {
			ends[g.Tenant] = g.Expires
		}
	}
	return ends
}

// revokedSince returns the hashes of those of a backup's tokens that have been revoked in its own cluster, or in one that came after that.
// A later cluster may never have had the token, so its notes count too.
func revokedSince(backup *store.Contents, grants []grant.Grant, forebears []deploy.Forebear, since store.Tokens) map[string]bool {
	own := slices.IndexFunc(forebears, func(f deploy.Forebear) bool { return f.Cluster == backup.Cluster })
	later := store.Tokens{}
	later.Merge(since)
	for _, f := range forebears[max(own, 0):] {
		later.Merge(store.Tokens{Revoked: f.Revoked})
	}
	revoked := later.Beyond(backup.Tokens).Revoked
	maps.Copy(revoked, grant.Missed(grants, revoked))
	return revoked
}

// LacksFirstTokens reports whether a restore into the cluster in dir may not know the tokens that a backup's cluster was laid out with.
func LacksFirstTokens(dir string, backup *store.Contents) bool {
	l, err := deploy.Load(dir)
	if err != nil || len(backup.FirstTokens) > 0 || backup.Format >= store.FirstNumbered {
		return false
	}
	from := folderOf(backup.Cluster, l)
	return from == nil || from == l
}
