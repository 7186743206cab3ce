package store

import (
	"crypto/rand"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
)

// Tokens are the changes to the tenants' tokens since the cluster was laid out. A
// token is known by its cluster.HashToken. Revoked also has the NodeEntry
// of each revoked node, the RetiredKey of each retired key, the ErasedEntry of each erased tenant, and package grant's notes.
//
// Both sets only grow, and revoking wins. So changes can be merged in any order,
// and a call that arrives late can't bring a revoked token back.
type Tokens struct {
	Issued  map[string]string `json:"issued"` // to a tenant, or as package grant says
	Revoked map[string]bool   `json:"revoked"`
	// Limits is by tenant or private model, and nil if there are none. The higher Serial wins, and of two equal ones the first.
	Limits map[string]Limits `json:"limits,omitempty"`
	// After is part of a change, and is not kept. A tenant's limits were made from those with this Serial, and are taken only
	// in their place. So of two changes at once, the second can't undo the first.
	After map[string]uint64 `json:"after,omitempty"`
}

// Limits restrict one tenant, or one model. The zero value restricts nothing.
type Limits struct {
	Serial uint64 `json:"serial"`
	// Rate is the most new requests in a second, over all gateways.
	Rate int `json:"rate,omitempty"`
	// LiveRate is the same for live requests alone.
	LiveRate int `json:"live_rate,omitempty"`
	// Models are the only names that the tenant may use.
	Models []string `json:"models,omitempty"`
	// Tenants are the only ones that may use a private model.
	Tenants []string `json:"tenants,omitempty"`
}

// Equal reports whether two limits have the same serial number, and restrict the same.
func (l Limits) Equal(other Limits) bool {
	return l.Serial == other.Serial && l.Rate == other.Rate && l.LiveRate == other.LiveRate &&
		slices.Equal(l.Models, other.Models) && slices.Equal(l.Tenants, other.Tenants)
}

// NodeEntry stands for a node of any role in Tokens. It goes by the name, which outlasts any one certificate.
func NodeEntry(name string) string { return "prover " + name }

// noTenant begins what Tokens.Issued has for a node. No tenant's name has a space.
const noTenant = "no tenant"

// Adding returns the change that announces a new node, and keeps its name from being given out twice. No two are alike.
func Adding(m cluster.Member) Tokens {
	return Tokens{Issued: map[string]string{NodeEntry(m.Name): fmt.Sprintf(noTenant+" %q %q %.10s", m.Addr, m.Zone, rand.Text())}}
}

// Roster returns the nodes that have been added and revoked.
func (t *Tokens) Roster() cluster.Roster {
	r := cluster.Roster{Revoked: map[string]bool{}}
	for entry, value := range t.Issued {
		name, isNode := strings.CutPrefix(entry, NodeEntry(""))
		if m := (cluster.Member{Name: name}); isNode {
			fmt.Sscanf(value, noTenant+" %q %q", &m.Addr, &m.Zone) // release 0.1.0 wrote neither
			r.Members = append(r.Members, m)
		}
	}
	slices.SortFunc(r.Members, func(a, b cluster.Member) int { return strings.Compare(a.Name, b.Name) })
	for entry := range t.Revoked {
		if name, isNode := strings.CutPrefix(entry, NodeEntry("")); isNode {
			r.Revoked[name] = true
		}
	}
	return r
}

// RetiredKey stands for a key in Tokens.Revoked, given the operator's notice of its retirement.
func RetiredKey(notice string) string { return "key " + notice }

// Retiring returns the entries of Tokens.Revoked for some notices.
func Retiring(notices []string) map[string]bool { return entriesOf(RetiredKey, notices) }

// RetiredKeys returns the notices that are in t.Revoked.
func (t *Tokens) RetiredKeys() []string { return t.revokedAs(RetiredKey) }

// MasterKeyEntry stands for a retired master key in Tokens.Revoked.
func MasterKeyEntry(fingerprint string) string { return "master key " + fingerprint }

// RetiredMasterKeys returns the fingerprints that are in t.Revoked.
func (t *Tokens) RetiredMasterKeys() []string { return t.revokedAs(MasterKeyEntry) }

// ErasedEntry stands for an erased tenant in Tokens.Revoked.
func ErasedEntry(tenant string) string { return "erased " + tenant }

// Erasing returns the entries of Tokens.Revoked for some erased tenants.
func Erasing(tenants ...string) map[string]bool { return entriesOf(ErasedEntry, tenants) }

// Erased returns the tenants that are in t.Revoked.
func (t *Tokens) Erased() []string { return t.revokedAs(ErasedEntry) }

func entriesOf(entry func(string) string, subjects []string) map[string]bool {
	entries := map[string]bool{}
	for _, subject := range subjects {
		entries[entry(subject)] = true
	}
	return entries
}

func (t *Tokens) revokedAs(entry func(string) string) (subjects []string) {
	for revoked := range t.Revoked {
		if subject, ok := strings.CutPrefix(revoked, entry("")); ok {
			subjects = append(subjects, subject)
		}
	}
	return subjects
}

// Restrictions returns the part of t that may take access away. No restore or go-on undoes that, while a copy of it is left.
func (t *Tokens) Restrictions() Tokens { return Tokens{Revoked: t.Revoked, Limits: t.Limits} }

// entryBytes is more than an encoding adds to any entry.
const entryBytes = 8

// Size is at least the length of t's encoding.
func (t *Tokens) Size() int {
	size := len(codec.Marshal(t.Limits))
	for hash, record := range t.Issued {
		size += len(hash) + len(record) + entryBytes
	}
	for entry := range t.Revoked {
		size += len(entry) + entryBytes
	}
	return size
}

// Parts divides t into changes that each fit in a call to a store. The restrictions come first, so that no token works without them.
func (t *Tokens) Parts() []Tokens {
	const most = 256 << 10
	if t.Size() <= most {
		return []Tokens{*t}
	}
	parts, size := []Tokens{{}}, 0
	add := func(one Tokens) {
		if size += one.Size(); size > most {
			parts, size = append(parts, Tokens{}), one.Size()
		}
		parts[len(parts)-1].Merge(one)
		parts[len(parts)-1].After = t.After
	}
	for entry := range t.Revoked {
		add(Tokens{Revoked: map[string]bool{entry: true}})
	}
	for key, limits := range t.Limits {
		add(Tokens{Limits: map[string]Limits{key: limits}})
	}
	for hash, record := range t.Issued {
		add(Tokens{Issued: map[string]string{hash: record}})
	}
	return parts
}

// Fits reports whether a tenant's limits in t may take the place of those with a serial number.
func (t *Tokens) Fits(tenant string, serial uint64) bool {
	after, given := t.After[tenant]
	return !given || after == serial
}

// Beyond returns the changes in t that other lacks.
func (t *Tokens) Beyond(other Tokens) Tokens {
	rest := Tokens{Issued: maps.Clone(t.Issued), Revoked: maps.Clone(t.Revoked), Limits: maps.Clone(t.Limits)}
	maps.DeleteFunc(rest.Issued, func(hash, _ string) bool { return other.Issued[hash] != "" })
	maps.DeleteFunc(rest.Revoked, func(entry string, _ bool) bool { return other.Revoked[entry] })
	maps.DeleteFunc(rest.Limits, func(tenant string, l Limits) bool { return l.Serial <= other.Limits[tenant].Serial })
	return rest
}

// Empty reports whether t changes nothing.
func (t *Tokens) Empty() bool { return len(t.Issued)+len(t.Revoked)+len(t.Limits) == 0 }

// Merge adds other's changes to t, and reports whether any was new.
func (t *Tokens) Merge(other Tokens) bool {
	if t.Issued == nil {
		t.Issued = map[string]string{}
	}
	if t.Revoked == nil {
		t.Revoked = map[string]bool{}
	}
	before := len(t.Issued) + len(t.Revoked)
	maps.Copy(t.Issued, other.Issued)
	for entry := range other.Revoked {
		t.Revoked[entry] = true
	}
	changed := len(t.Issued)+len(t.Revoked) > before
	for tenant, limits := range other.Limits {
		if other.Fits(tenant, t.Limits[tenant].Serial) && limits.Serial > t.Limits[tenant].Serial {
			if t.Limits == nil {
				t.Limits = map[string]Limits{}
			}
			t.Limits[tenant], changed = limits, true
		}
	}
	return changed
}

// NotFinal is the error of a revocation that a majority have committed, and that some stores lack. It is an ErrUnavailable.
type NotFinal struct{ Missing []string }

func (e *NotFinal) Error() string {
	return "the revocation is in force, but it is not final until every store has it, and there is no word of that from " +
		strings.Join(e.Missing, ", ")
}

func (*NotFinal) Unwrap() error { return ErrUnavailable }
