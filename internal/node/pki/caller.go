package pki

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/x509"
	"errors"
)

// maxChain allows for a replica's certificate, its issuer's, and the cross-certificates.
const maxChain = 2 + maxCrossCertificates

var errOddChain = errors.New("no node has such a chain of certificates")

// VerifyCaller returns the chains from a caller's certificate to the roots, as tls.RequireAndVerifyClientCert would.
// But it first refuses what no node would show. Among a few certificates of one name that vouch for each other,
// TLS would check a hundred signatures, by the dearest keys that a stranger can find.
func (r Roots) VerifyCaller(shown [][]byte) ([][]*x509.Certificate, error) {
	if len(shown) == 0 || len(shown) > maxChain {
		return nil, errOddChain
	}
	options := x509.VerifyOptions{Roots: r.Pool(), Intermediates: x509.NewCertPool(), KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}
	var leaf *x509.Certificate
	names := map[string]bool{}
	for _, der := range shown {
		c, err := x509.ParseCertificate(der)
		if err != nil {
			return nil, err
		}
		if key, ok := c.PublicKey.(*ecdsa.PublicKey); !ok || key.Curve != elliptic.P256() || names[string(c.RawSubject)] {
			return nil, errOddChain
		}
		names[string(c.RawSubject)] = true
		if leaf == nil {
			leaf = c
		} else {
			options.Intermediates.AddCert(c)
		}
	}
	return leaf.Verify(options)
}
