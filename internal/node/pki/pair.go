package pki

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"slices"
	"time"
)

// A Pair is a private key and its chain of certificates. Its text is all of them in PEM,
// so that they are always replaced together.
type Pair struct{ tls.Certificate }

func (p *Pair) MarshalText() ([]byte, error) {
	key, err := x509.MarshalPKCS8PrivateKey(p.PrivateKey)
	return append(encodeCertificates(p.Certificate.Certificate...), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...), err
}

func (p *Pair) UnmarshalText(text []byte) (err error) {
	p.Certificate, err = tls.X509KeyPair(text, text)
	return err
}

func encodeCertificates(certificates ...[]byte) (text []byte) {
	for _, der := range certificates {
		text = append(text, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})...)
	}
	return text
}

// NewKey returns a key of the kind that every node has.
func NewKey() crypto.Signer {
	key, _ := ecdsa.GenerateKey(elliptic.P256(), rand.Reader) // the system's randomness never fails
	return key
}

// sign returns a chain that begins with a certificate for key, and goes on with the given ones.
func (p *Pair) sign(template *x509.Certificate, key crypto.PublicKey, rest [][]byte) ([][]byte, error) {
	if template.NotBefore.IsZero() {
		template.NotBefore = time.Now().Add(-24 * time.Hour) // hosts' clocks differ
	}
	der, err := x509.CreateCertificate(rand.Reader, template, p.Leaf, key, p.PrivateKey)
	return slices.Concat([][]byte{der}, rest), err
}

// NewPair puts a key together with its chain.
func NewPair(key crypto.Signer, chain [][]byte) (*Pair, error) {
	text, err := (&Pair{tls.Certificate{Certificate: chain, PrivateKey: key}}).MarshalText()
	if err != nil {
		return nil, err
	}
	var p Pair
	return &p, p.UnmarshalText(text)
}
