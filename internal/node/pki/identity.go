// Package pki makes a cluster's keys and certificates, and reads what they say of their holders.
//
// It promises that a certificate names one node and one role, and that a gateway's issuer can make
// none but a replica's. docs/design/keys.md has the design. It may import cluster.
package pki

import (
	"crypto/tls"
	"crypto/x509"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
)

// An Identity is what a certificate says of its holder.
type Identity struct {
	Name string
	Role cluster.Role
}

// ServerName is the name by which a caller knows that it has reached a node,
// whatever the address. No real host can have it (RFC 2606).
func ServerName(node string) string { return node + ".sliceproof.invalid" }

// replicaDomain ends the name of every prover that has enrolled, and of no other node.
const replicaDomain = "replica"

// IsReplica says whether a name is that of a prover that has enrolled.
func IsReplica(name string) bool { return strings.HasSuffix(name, "."+replicaDomain) }

// IdentityOf returns the zero Identity unless the peer has shown a valid certificate of a node.
func IdentityOf(state *tls.ConnectionState) Identity {
	if state == nil || len(state.VerifiedChains) == 0 {
		return Identity{}
	}
	chain := state.VerifiedChains[0]
	subject := chain[0].Subject
	if len(chain) < 2 || len(subject.OrganizationalUnit) != 1 {
		return Identity{}
	}
	id := Identity{subject.CommonName, cluster.Role(subject.OrganizationalUnit[0])}
	// An issuer's constraints bind the server names that it signs, but not the subjects.
	if byIssuer := len(chain[1].PermittedDNSDomains) > 0; byIssuer && (id.Role != cluster.Prover || !IsReplica(id.Name)) {
		return Identity{}
	}
	return id
}

// Generation is that of the store to which a certificate was issued. It grows with each replacement.
func Generation(leaf *x509.Certificate) int {
	generation, _ := strconv.Atoi(leaf.Subject.SerialNumber)
	return generation
}

// Expiry returns the time until which at least one of a peer's verified chains is good.
func Expiry(chains [][]*x509.Certificate) (last time.Time) {
	for _, chain := range chains {
		first := slices.MinFunc(chain, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) })
		if first.NotAfter.After(last) {
			last = first.NotAfter
		}
	}
	return last
}
