package grant

// A revocation lists the hashes that the stores know. After a restore, a node may remember a token that they don't. So a revocation
// also leaves a note of whom it was for, and such a node applies the notes that are new to it.

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// A Subject is whom a revocation is for.
type Subject struct{ Kind, Name string }

// OfTenant is all of a tenant's tokens.
func OfTenant(name string) Subject { return Subject{"tenant", name} }

// OfToken is the tokens with a name.
func OfToken(name string) Subject { return Subject{"token", name} }

// keptSuffix ends the name of a tenant's first token in a cluster that has kept it from another.
const keptSuffix = ".kept"

// AsKept gives a tenant's first token a second name, so that it can be revoked without the first token of a new cluster.
func AsKept(t api.Token) api.Token {
	kept := t
	if kept.Name += keptSuffix; t.Name != t.Tenant || Check(kept) != nil {
		return t
	}
	return kept
}

// subjects returns all that cover a token. One that is AsKept still answers to the name under which the tenant got it.
func (g Grant) subjects() []Subject {
	subjects := []Subject{OfToken(g.Name)}
	if g.Tenant != "" {
		subjects = append(subjects, OfTenant(g.Tenant))
		if g.Name == g.Tenant+keptSuffix {
			subjects = append(subjects, OfToken(g.Tenant))
		}
	}
	return subjects
}

// Covers reports whether a token is among the subject's.
func (s Subject) Covers(g Grant) bool { return slices.Contains(g.subjects(), s) }

const notePrefix = "revoked "

// Note is the entry of store.Tokens.Revoked for one revocation. No other has its ID, even in another incarnation.
func (s Subject) Note(id string) string { return fmt.Sprint(notePrefix, s.Kind, " ", s.Name, " ", id) }

// subjectOf undoes Note. It returns the zero value for any other entry.
func subjectOf(entry string) (s Subject) {
	if rest, isNote := strings.CutPrefix(entry, notePrefix); isNote {
		fmt.Sscan(rest, &s.Kind, &s.Name)
	}
	return s
}

// Revocation returns the entries that revoke a subject, or nil if it has never had a token. They include those that
// the ledger has, since an earlier attempt may not have made them final.
func (l *Ledger) Revocation(s Subject, id string) map[string]bool {
	entries := Hashes(l.All, s.Covers)
	if len(entries) == 0 && !(s == OfTenant(s.Name) && l.Revoked[store.ErasedEntry(s.Name)]) {
		return nil
	}
	entries[s.Note(id)] = true
	return entries
}

// Missed returns the entries that revoke those of some lost tokens which a later note is for.
func Missed(lost []Grant, later map[string]bool) map[string]bool {
	subjects := map[Subject]bool{}
	for entry := range later {
		subjects[subjectOf(entry)] = true
	}
	return Hashes(lost, func(g Grant) bool {
		return slices.ContainsFunc(g.subjects(), func(s Subject) bool { return subjects[s] })
	})
}

// Readmits reports whether a new token has the name and role of one that was revoked, or a tenant that has been.
func (l *Ledger) Readmits(t api.Token) bool {
	isShutOut := func(s Subject) bool {
		had := slices.ContainsFunc(l.All, func(g Grant) bool { return s.Covers(g) && g.Role == t.Role })
		return had && !slices.ContainsFunc(l.All, func(g Grant) bool { return s.Covers(g) && !g.IsRevoked(l.Tokens) })
	}
	return isShutOut(OfToken(t.Name)) || isShutOut(OfTenant(t.Tenant)) || l.notes(OfTenant(t.Tenant)) > 0
}

// notes counts the revocations of some subjects.
func (l *Ledger) notes(of ...Subject) (count int) {
	for entry := range l.Revoked {
		if slices.Contains(of, subjectOf(entry)) {
			count++
		}
	}
	return count
}

// State differs after any change of the tenant or the token that has a name. With no name it is that of the witnesses.
func (l *Ledger) State(name string) string {
	entries := Hashes(l.All, func(g Grant) bool { return OfTenant(name).Covers(g) || OfToken(name).Covers(g) })
	for entry := range l.Issued {
		if name == "" && strings.HasPrefix(entry, witnessEntry) {
			entries[entry] = true
		}
	}
	state := fmt.Appendln(nil, l.Limits[name].Serial, l.notes(OfTenant(name), OfToken(name)))
	for _, entry := range slices.Sorted(maps.Keys(entries)) {
		state = fmt.Appendln(state, entry, l.Revoked[entry])
	}
	return string(state)
}
