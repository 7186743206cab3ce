package pki

import (
	"cmp"
	"crypto/sha256"
	"crypto/x509"
	"encoding/base32"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/mod/sumdb/note"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
)

// Keys are all that a node holds that can be replaced while it runs: the file keys.json in its folder.
// Being one file, they change in one step. Once they are in use they are only read.
type Keys struct {
	Trusted Roots `json:"trusted"`
	History
	NoticeKeys
	// Lost is set by Without.
	Lost []string `json:"-"`
	// Node is how other nodes know this one. The replicas' folder has the EnrolmentToken instead.
	Node           *Pair  `json:"node,omitempty"`
	EnrolmentToken string `json:"enrolment_token,omitempty"`
	// MasterKeys are held by gateways, schedulers and the operator. The newest is last.
	MasterKeys []MasterKey `json:"master_keys,omitempty"`

	// Only gateways have the rest.
	Public *Pair `json:"public,omitempty"`
	Issuer *Pair `json:"issuer,omitempty"`
	Secrets
}

// Secrets are the same on every gateway. Each list has more than one entry only between a replacement and the
// retirement of what it replaced.
type Secrets struct {
	// AdminTokens and EnrolmentTokens hold the cluster.HashToken of each.
	AdminTokens     []string `json:"admin_tokens,omitempty"`
	EnrolmentTokens []string `json:"enrolment_tokens,omitempty"`
	// LogKeys all sign each of the transparency log's notes.
	LogKeys []LogKey `json:"log_keys,omitempty"`
}

// ParseKeys reads a keys.json.
func ParseKeys(file []byte) (*Keys, error) {
	var k Keys
	if err := json.Unmarshal(file, &k); err != nil {
		return nil, err
	}
	if len(k.Trusted) == 0 || k.Node == nil && k.EnrolmentToken == "" {
		return nil, errors.New("it lacks an authority or a certificate")
	}
	return &k, nil
}

// LogSigners returns the keys that sign for the log.
func (k *Keys) LogSigners() (signers []note.Signer) {
	for _, key := range k.LogKeys {
		signers = append(signers, key.signer)
	}
	return signers
}

// A LogKey is a private key in the form of package note.
type LogKey struct {
	text   string
	signer note.Signer
}

func (k LogKey) MarshalText() ([]byte, error) { return []byte(k.text), nil }

func (k *LogKey) UnmarshalText(text []byte) (err error) {
	k.text = string(text)
	k.signer, err = note.NewSigner(k.text)
	return err
}

// Matches says whether a public key is this one's.
func (k LogKey) Matches(public string) bool {
	verifier, err := note.NewVerifier(public)
	return err == nil && verifier.KeyHash() == k.signer.KeyHash()
}

// Roots are the certificates of authorities. Their text is PEM.
type Roots []*x509.Certificate

func (r Roots) MarshalText() (text []byte, _ error) {
	for _, root := range r {
		text = append(text, encodeCertificates(root.Raw)...)
	}
	return text, nil
}

func (r *Roots) UnmarshalText(text []byte) error {
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		root, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return err
		}
		*r = append(*r, root)
	}
	return nil
}

// Pool is the form in which package tls takes them.
func (r Roots) Pool() *x509.CertPool {
	pool := x509.NewCertPool()
	for _, root := range r {
		pool.AddCert(root)
	}
	return pool
}

// Anchor reports whether any of a peer's verified chains ends with one of the roots.
func (r Roots) Anchor(chains [][]*x509.Certificate) bool {
	return slices.ContainsFunc(chains, func(chain []*x509.Certificate) bool { return slices.ContainsFunc(r, chain[len(chain)-1].Equal) })
}

var hostLabel = regexp.MustCompile(`^[a-z0-9][a-z0-9-]{0,38}`)

// CertifyReplica returns a replica's name and its chain, given its public key in PKIX form.
//
// The name is the start of its host's name, for the operator's sake, and a hash of the key. So a replica
// keeps its name when it enrols again, and can't take another's, though gateways remember nothing of it.
func (k *Keys) CertifyReplica(host string, publicKey []byte) (name string, chain [][]byte, _ error) {
	key, err := x509.ParsePKIXPublicKey(publicKey)
	if err != nil {
		return "", nil, err
	}
	sum := sha256.Sum256(publicKey)
	label := cmp.Or(hostLabel.FindString(strings.ToLower(host)), string(cluster.Prover))
	name = fmt.Sprintf("%s-%s.%s", label, strings.ToLower(base32.StdEncoding.EncodeToString(sum[:10])), replicaDomain)
	template := nodeTemplate(Identity{name, cluster.Prover}, 0)
	template.NotAfter = k.Issuer.Leaf.NotAfter
	chain, err = k.Issuer.sign(template, key, k.Issuer.Certificate.Certificate)
	return name, chain, err
}
