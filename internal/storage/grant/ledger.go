package grant

// This file decides each change of the tokens. A gateway and the operator's folder only carry the decision to the stores.

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// A Ledger is the tokens as a quorum had them at one time.
type Ledger struct {
	*store.Tokens
	All   []Grant
	Roots []string  // the hashes of the admin's tokens
	Now   time.Time // zero if no token is to count as expired
	Step  string    // for the Grants that are added
}

// Read takes what All does.
func Read(first map[string]string, known *store.Tokens, roots []string, now time.Time) *Ledger {
	return &Ledger{Tokens: known, All: All(first, known), Roots: roots, Now: now}
}

// A Conflict refuses a change for what the ledger has. Any other error is about what was asked.
type Conflict string

func (c Conflict) Error() string { return string(c) }

// Erased refuses a token for a tenant that has been.
func Erased(tenant string) error {
	return Conflict(tenant + " has been erased, and its name can't be used again")
}

// IsRevoked reports whether some changes revoke the token, or erase its tenant.
func (g Grant) IsRevoked(by *store.Tokens) bool {
	return by.Revoked[g.Hash] || by.Revoked[store.ErasedEntry(g.Tenant)]
}

func (l *Ledger) works(g Grant) bool { return !g.IsRevoked(l.Tokens) && g.Ended(l.Roots, l.Now) == "" }

// rivals chooses the other tokens that have one's name, or its claims.
func rivals(t api.Token, hash string) func(Grant) bool {
	return func(g Grant) bool {
		return g.Hash != hash && (g.Name == t.Name || t.Issuer != "" && g.Issuer == t.Issuer && g.Subject == t.Subject && g.Audience == t.Audience)
	}
}

// CheckRivals refuses a token if another that works has its name or its claims.
func (l *Ledger) CheckRivals(t api.Token, hash string) error {
	for _, g := range l.All {
		if rivals(t, hash)(g) && l.works(g) {
			return Conflict(fmt.Sprintf("the token %q has that name, or that issuer, subject and audience; revoke it first, or choose another", g.Name))
		}
	}
	return nil
}

// Add returns the change that adds a token, as an earlier attempt may have. It revokes any rival that has ended.
func (l *Ledger) Add(t api.Token, hash, root string) (none store.Tokens, _ error) {
	step := l.Step
	if i := slices.IndexFunc(l.All, func(g Grant) bool { return g.Hash == hash }); i >= 0 {
		step = l.All[i].Step
	}
	change := issueAt(t, hash, root, step)
	switch record, taken := l.Issued[hash], l.CheckRivals(t, hash); {
	case l.Revoked[store.ErasedEntry(t.Tenant)]:
		return none, Erased(t.Tenant)
	case !l.Revoked[hash] && (record == change.Issued[hash] || record == t.Name && record == t.Tenant):
		return change, nil
	case taken != nil:
		return none, taken
	case l.Revoked[hash] || slices.Contains(l.Roots, hash) || slices.ContainsFunc(l.All, func(g Grant) bool { return g.Hash == hash }):
		return none, Conflict("sha256: that secret has been used before")
	case !t.Expires.IsZero() && t.Expires.Before(l.Now.Add(-time.Minute)): // a short life may end on the way here
		return none, errors.New("expires: it has passed")
	case t.Role == api.Tenant && t.Name != t.Tenant && !slices.ContainsFunc(l.All, OfTenant(t.Tenant).Covers): // its first token has its name
		return none, fmt.Errorf("tenant: there is none named %q; add it first", t.Tenant)
	}
	change.Revoked = Hashes(l.All, rivals(t, hash))
	return change, l.CheckRoom(change)
}

// AddTenant returns the changes that give a tenant other limits, and a first token unless it has one. Either may be empty.
// A change of limits replaces no token that has only expired, since the new one would never do so.
func (l *Ledger) AddTenant(name string, c api.LimitsChange, hash string) (limits, token store.Tokens, err error) {
	limits = ChangeLimits(l.Tokens, name, c)
	has := l.Issued[hash] == "" && slices.ContainsFunc(l.All, func(g Grant) bool {
		return g.Tenant == name && (l.works(g) || !limits.Empty() && !g.IsRevoked(l.Tokens))
	})
	if !has {
		token, err = l.Add(First(name), hash, "")
	} else if limits.Empty() {
		err = Conflict(name + " has a token; to replace it, revoke it first, or give it another with `token add`")
	}
	return limits, token, err
}

// maxBytes bounds all that has ever been added. Every lease carries that, and a node of release 0.2.0 takes at most 16 MiB.
const maxBytes = 12 << 20

// CheckRoom refuses an addition that might leave no room for revoking every token. No revocation is ever refused.
func (l *Ledger) CheckRoom(addition store.Tokens) error {
	const perRevocation = 128
	size := l.Size() + addition.Size()
	for hash := range l.Issued {
		if !l.Revoked[hash] {
			size += perRevocation
		}
	}
	if size > maxBytes {
		return Conflict(fmt.Sprintf("the cluster has had %d MiB of tokens, and takes no more; a backup that is restored into a new cluster with --keep-tokens keeps only those that work", maxBytes>>20))
	}
	return nil
}
