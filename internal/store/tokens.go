package store

import "maps"

// Tokens are the changes to the tenants' tokens since the cluster was laid out. A
// token is known by its cluster.HashToken. Revoked also has the cluster.HashCertificate
// of each revoked prover.
//
// Both sets only grow, and revoking wins. So changes can be merged in any order,
// and a call that arrives late can't bring a revoked token back.
type Tokens struct {
	Issued  map[string]string `json:"issued"` // to a tenant
	Revoked map[string]bool   `json:"revoked"`
}

// Merge adds other's changes to t, and reports whether any was new.
func (t *Tokens) Merge(other Tokens) bool {
	if t.Issued == nil || t.Revoked == nil {
		t.Issued, t.Revoked = map[string]string{}, map[string]bool{}
	}
	before := len(t.Issued) + len(t.Revoked)
	maps.Copy(t.Issued, other.Issued)
	maps.Copy(t.Revoked, other.Revoked)
	return len(t.Issued)+len(t.Revoked) > before
}
