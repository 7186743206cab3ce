package pki

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/durable"
)

const (
	// CertificateLife is how long a node's certificates last.
	CertificateLife = 365 * 24 * time.Hour
	authorityLife   = 10 * CertificateLife
	// maxCrossCertificates is how many replacements of the authority a copy of ca.pem outlasts.
	maxCrossCertificates = 3
)

// An Authority signs the certificates of one cluster. Its key stays with the operator.
//
// An authority that replaces another is also certified by that one, and every chain carries these
// cross-certificates. So a node or a tenant that trusts only the old authority accepts the new
// one's certificates, and the nodes can be given theirs in any order.
type Authority struct {
	// pair is ca.key. Its chain is the authority's own certificate, and then the cross-certificates, newest first.
	pair Pair
	// Trusted is ca.pem: the authorities whose certificates the nodes accept.
	Trusted Roots
}

// NewAuthority writes ca.pem and ca.key to dir. If old is not nil the new authority replaces it,
// and it stays trusted until Retire.
func NewAuthority(dir string, old *Authority) (*Authority, error) {
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: "sliceproof cluster " + rand.Text()[:8]},
		// Later chains pass through this authority, so a clock that is ahead must not decide when it begins.
		NotBefore: time.Unix(0, 0), NotAfter: time.Now().Add(authorityLife),
		IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign,
	}
	key, a := NewKey(), &Authority{}
	var cross [][]byte
	if old != nil {
		var err error
		if cross, err = old.pair.sign(template, key.Public(), old.cross()); err != nil {
			return nil, err
		}
		cross, a.Trusted = cross[:min(len(cross), maxCrossCertificates)], old.Trusted
	}
	self := Pair{tls.Certificate{Leaf: template, PrivateKey: key}}
	chain, err := self.sign(template, key.Public(), cross)
	if err != nil {
		return nil, err
	}
	pair, err := NewPair(key, chain)
	if err != nil {
		return nil, err
	}
	a.pair, a.Trusted = *pair, append(Roots{pair.Leaf}, a.Trusted...)
	return a, a.save(dir)
}

// save writes ca.pem first, so that after a crash it still holds the authority of ca.key.
func (a *Authority) save(dir string) error {
	trusted, _ := a.Trusted.MarshalText()
	key, err := a.pair.MarshalText()
	if err == nil {
		err = durable.WriteFile(filepath.Join(dir, "ca.pem"), trusted)
	}
	if err != nil {
		return err
	}
	return durable.WriteSecret(filepath.Join(dir, "ca.key"), key)
}

// LoadAuthority reads what NewAuthority wrote.
func LoadAuthority(dir string) (*Authority, error) {
	key, badKey := os.ReadFile(filepath.Join(dir, "ca.key"))
	trusted, badTrusted := os.ReadFile(filepath.Join(dir, "ca.pem"))
	if err := errors.Join(badKey, badTrusted); err != nil {
		return nil, err
	}
	var a Authority
	if err := errors.Join(a.pair.UnmarshalText(key), a.Trusted.UnmarshalText(trusted)); err != nil {
		return nil, &fs.PathError{Op: "reading the authority in", Path: dir, Err: err}
	}
	return &a, nil
}

// Retire takes every other authority out of ca.pem.
func (a *Authority) Retire(dir string) error {
	a.Trusted = Roots{a.pair.Leaf}
	return a.save(dir)
}

// IsNewest is false if ca.pem lists a later authority than that of ca.key.
func (a *Authority) IsNewest() bool { return len(a.Trusted) > 0 && a.Trusted[0].Equal(a.pair.Leaf) }

// Signed says whether a certificate is of this authority, and not of an earlier one.
func (a *Authority) Signed(p *Pair) bool {
	return p != nil && p.Leaf.CheckSignatureFrom(a.pair.Leaf) == nil
}

// ChainIsFull says that a further replacement would drop the link to the oldest authority that still has one.
func (a *Authority) ChainIsFull() bool { return len(a.cross()) >= maxCrossCertificates }

func (a *Authority) cross() [][]byte { return a.pair.Certificate.Certificate[1:] }

func (a *Authority) issue(template *x509.Certificate) (*Pair, error) {
	key := NewKey()
	template.NotAfter = time.Now().Add(CertificateLife)
	chain, err := a.pair.sign(template, key.Public(), a.cross())
	if err != nil {
		return nil, err
	}
	return NewPair(key, chain)
}

// IssueNode makes the pair with which a node calls its peers and answers them.
func (a *Authority) IssueNode(id Identity, generation int) (*Pair, error) {
	return a.issue(nodeTemplate(id, generation))
}

func nodeTemplate(id Identity, generation int) *x509.Certificate {
	return &x509.Certificate{
		Subject:     pkix.Name{CommonName: id.Name, OrganizationalUnit: []string{string(id.Role)}, SerialNumber: strconv.Itoa(generation)},
		DNSNames:    []string{ServerName(id.Name)},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
}

// IssuePublic makes the pair with which a gateway answers tenants at host. It names no node and no role.
func (a *Authority) IssuePublic(host string) (*Pair, error) {
	template := &x509.Certificate{
		Subject:  pkix.Name{CommonName: "sliceproof API"},
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
	}
	if ip := net.ParseIP(host); ip != nil {
		template.IPAddresses = []net.IP{ip}
	} else {
		template.DNSNames = []string{host}
	}
	return a.issue(template)
}

// IssueIssuer makes the pair with which a gateway certifies replicas. Its constraints (RFC 5280,
// section 4.2.1.10) keep it from certifying another node, a real host, or a further issuer.
func (a *Authority) IssueIssuer(gateway string) (*Pair, error) {
	return a.issue(&x509.Certificate{
		Subject: pkix.Name{CommonName: "replicas of " + gateway},
		IsCA:    true, BasicConstraintsValid: true, MaxPathLenZero: true, KeyUsage: x509.KeyUsageCertSign,
		PermittedDNSDomainsCritical: true, PermittedDNSDomains: []string{ServerName(replicaDomain)},
		ExcludedIPRanges: []*net.IPNet{
			{IP: make(net.IP, net.IPv4len), Mask: make(net.IPMask, net.IPv4len)},
			{IP: make(net.IP, net.IPv6len), Mask: make(net.IPMask, net.IPv6len)},
		},
	})
}
