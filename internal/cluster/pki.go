package cluster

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
)

const certificateLife = 20 * 365 * 24 * time.Hour

// An authority signs the certificates of one cluster. Its key stays with the operator.
type authority struct {
	cert *x509.Certificate
	key  any
	// trusted is ca.pem: this authority's certificate, and those of any others that nodes are to trust.
	trusted []byte
}

// newAuthority writes ca.pem and ca.key to dir.
func newAuthority(dir string) (*authority, error) {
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
	return loadAuthority(dir)
}

func loadAuthority(dir string) (*authority, error) {
	pair, err := tls.LoadX509KeyPair(filepath.Join(dir, "ca.pem"), filepath.Join(dir, "ca.key"))
	if err != nil {
		return nil, err
	}
	trusted, err := os.ReadFile(filepath.Join(dir, "ca.pem"))
	return &authority{pair.Leaf, pair.PrivateKey, trusted}, err
}

// issue writes ca.pem, cert.pem and key.pem to dir. The certificate names host
// for tenants, who know a gateway by its address.
func (a *authority) issue(dir string, id Identity, generation int, host string) error {
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: id.Name, OrganizationalUnit: []string{string(id.Role)}, SerialNumber: strconv.Itoa(generation)},
		DNSNames:    []string{serverName(id.Name)},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	// A prover is not trusted, and may share a host with a gateway: its
	// certificate must not let it pass for one.
	if id.Role == Gateway {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = []net.IP{ip}
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	if err := WriteFile(filepath.Join(dir, "ca.pem"), a.trusted); err != nil {
		return err
	}
	return certify(template, a, filepath.Join(dir, "cert.pem"), filepath.Join(dir, "key.pem"))
}

// certify makes a key and its certificate, which signs itself if signer is nil.
func certify(template *x509.Certificate, signer *authority, certPath, keyPath string) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	if signer == nil {
		signer = &authority{cert: template, key: key}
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
	return WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}))
}

// serverName is the name by which a caller knows that it has reached a node,
// whatever the address. No real host can have it (RFC 2606).
func serverName(node string) string { return node + ".sliceproof.invalid" }

// HashCertificate is the form in which gateways know a revoked certificate. It covers
// only what was signed, since anyone can turn an ECDSA signature into a second valid one.
func HashCertificate(cert *x509.Certificate) string { return HashToken(string(cert.RawTBSCertificate)) }
