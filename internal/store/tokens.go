package store

import (
	"maps"
	"slices"
	"strings"
)

// Tokens are the changes to the tenants' tokens since the cluster was laid out. A
// token is known by its cluster.HashToken. Revoked also has the RevokedProver
// of each revoked prover, and the RetiredKey of each retired key.
//
// Both sets only grow, and revoking wins. So changes can be merged in any order,
// and a call that arrives late can't bring a revoked token back.
type Tokens struct {
	Issued  map[string]string `json:"issued"` // to a tenant
	Revoked map[string]bool   `json:"revoked"`
	// Limits is by tenant, and nil if there are none. The higher Serial wins, and of two equal ones the first.
	Limits map[string]Limits `json:"limits,omitempty"`
	// After is part of a change, and is not kept. A tenant's limits were made from those with this Serial, and are taken only
	// in their place. So of two changes at once, the second can't undo the first.
	After map[string]uint64 `json:"after,omitempty"`
}

// Limits restrict one tenant. The zero value restricts nothing.
type Limits struct {
	Serial uint64 `json:"serial"`
	// Rate is the most new requests in a second, over all gateways.
	Rate int `json:"rate,omitempty"`
	// Models are the only names that the tenant may use.
	Models []string `json:"models,omitempty"`
}

// Allow reports whether the tenant may use the named model.
func (l Limits) Allow(model string) bool {
	return len(l.Models) == 0 || slices.Contains(l.Models, model)
}

// RevokedProver stands for a prover in Tokens.Revoked. It goes by the name, which outlasts any one certificate.
func RevokedProver(name string) string { return "prover " + name }

// NoTenant holds, in Tokens.Issued, the RevokedProver of each prover that has been added. That keeps its name from
// being given out twice.
const NoTenant = "no tenant"

// RetiredKey stands for a key in Tokens.Revoked, given the operator's notice of its retirement.
func RetiredKey(notice string) string { return "key " + notice }

// Retiring returns the entries of Tokens.Revoked for some notices.
func Retiring(notices []string) map[string]bool {
	entries := map[string]bool{}
	for _, notice := range notices {
		entries[RetiredKey(notice)] = true
	}
	return entries
}

// RetiredKeys returns the notices that are in t.Revoked.
func (t *Tokens) RetiredKeys() (notices []string) {
	for entry := range t.Revoked {
		if notice, ok := strings.CutPrefix(entry, RetiredKey("")); ok {
			notices = append(notices, notice)
		}
	}
	return notices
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
