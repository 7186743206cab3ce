// Package pki issues a cluster's certificates, and reads what they say of their holders.
//
// It promises that a peer has a name and a role only if a trusted authority signed its certificate. It
// may import cluster.
package pki

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/durable"
)

const certificateLife = 20 * 365 * 24 * time.Hour

// An Authority signs the certificates of one cluster. Its key stays with the operator.
type Authority struct {
	cert *x509.Certificate
	key  any
	// trusted is ca.pem: this authority's certificate, and those of any others that nodes are to trust.
	trusted []byte
}

// NewAuthority writes ca.pem and ca.key to dir.
func NewAuthority(dir string) (*Authority, error) {
	template := &x509.Certificate{
		Subject:               pkix.Name{CommonName: "sliceproof cluster " + rand.Text()[:8]},
		IsCA:                  true,
		BasicConstraintsValid: true,
		MaxPathLenZero:        true,
		KeyUsage:              x509.KeyUsageCertSign,
	}
	if err := certify(template, nil, filepath.Join(dir, "ca.pem"), filepath.Join(dir, "ca.key")); err != nil {
		return nil, err
	}
	return LoadAuthority(dir)
}

// LoadAuthority reads what NewAuthority wrote.
func LoadAuthority(dir string) (*Authority, error) {
	pair, err := tls.LoadX509KeyPair(filepath.Join(dir, "ca.pem"), filepath.Join(dir, "ca.key"))
	if err != nil {
		return nil, err
	}
	trusted, err := os.ReadFile(filepath.Join(dir, "ca.pem"))
	return &Authority{pair.Leaf, pair.PrivateKey, trusted}, err
}

// Issue writes ca.pem, cert.pem and key.pem to dir. The certificate names host
// for tenants, who know a gateway by its address.
func (a *Authority) Issue(dir string, id Identity, generation int, host string) error {
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: id.Name, OrganizationalUnit: []string{string(id.Role)}, SerialNumber: strconv.Itoa(generation)},
		DNSNames:    []string{ServerName(id.Name)},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	// A prover is not trusted, and may share a host with a gateway: its
	// certificate must not let it pass for one.
	if id.Role == cluster.Gateway {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = []net.IP{ip}
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	if err := durable.WriteFile(filepath.Join(dir, "ca.pem"), a.trusted); err != nil {
		return err
	}
	return certify(template, a, filepath.Join(dir, "cert.pem"), filepath.Join(dir, "key.pem"))
}

// certify makes a key and its certificate, which signs itself if signer is nil.
func certify(template *x509.Certificate, signer *Authority, certPath, keyPath string) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	if signer == nil {
		signer = &Authority{cert: template, key: key}
	}
	template.NotBefore = time.Now().Add(-24 * time.Hour) // hosts' clocks differ
	template.NotAfter = time.Now().Add(certificateLife)
	cert, err := x509.CreateCertificate(rand.Reader, template, signer.cert, key.Public(), signer.key)
	if err != nil {
		return err
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	if err := writePEM(keyPath, "PRIVATE KEY", keyDER); err != nil {
		return err
	}
	return writePEM(certPath, "CERTIFICATE", cert)
}

func writePEM(path, kind string, der []byte) error {
	return durable.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}))
}

// ServerName is the name by which a caller knows that it has reached a node,
// whatever the address. No real host can have it (RFC 2606).
func ServerName(node string) string { return node + ".sliceproof.invalid" }

// HashCertificate is the form in which gateways know a revoked certificate. It covers
// only what was signed, since anyone can turn an ECDSA signature into a second valid one.
func HashCertificate(cert *x509.Certificate) string {
	return cluster.HashToken(string(cert.RawTBSCertificate))
}

// An Identity is what a certificate says of its holder.
type Identity struct {
	Name string
	Role cluster.Role
}

// IdentityOf returns the zero Identity unless the peer has shown a valid certificate.
func IdentityOf(state *tls.ConnectionState) Identity {
	if state == nil || len(state.VerifiedChains) == 0 {
		return Identity{}
	}
	subject := state.VerifiedChains[0][0].Subject
	if len(subject.OrganizationalUnit) != 1 {
		return Identity{}
	}
	return Identity{subject.CommonName, cluster.Role(subject.OrganizationalUnit[0])}
}
