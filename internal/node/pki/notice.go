package pki

import (
	"cmp"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"encoding/base64"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
)

// Nodes pass on to each other the news that a key has been retired, or a store replaced. Neither can be undone, so a
// thief with one node's folder must not be able to make such news up. The operator therefore signs each notice.
//
// The operator's secret may be stolen too. So every new key gets a new secret, and only that one can retire it. A key's
// secret never changes, so a node with an old keys.json can still check the news of every key that it holds.

// A NoticeSecret signs notices. It is any random text, and stays in the operator's folder.
type NoticeSecret string

// A NoticeKey verifies them. Every node has it.
type NoticeKey []byte

// NoticeKeys say whose notices a node believes.
type NoticeKeys struct {
	// NoticeKey is for any key that is not in Earlier, which is by fingerprint.
	NoticeKey NoticeKey            `json:"notice_key"`
	Earlier   map[string]NoticeKey `json:"earlier_notice_keys,omitempty"`
	// Successors are the stores' replacements that the operator had made when the file was written. The authority
	// whose secret signed one may have been retired since.
	Successors []cluster.Peer `json:"successors,omitempty"`
}

func (n NoticeKeys) of(fingerprint string) NoticeKey {
	if key, ok := n.Earlier[fingerprint]; ok {
		return key
	}
	return n.NoticeKey
}

// NoticeSecrets are the operator's halves of the NoticeKeys.
type NoticeSecrets struct {
	NoticeSecret NoticeSecret            `json:"notice_secret"`
	Earlier      map[string]NoticeSecret `json:"earlier_notice_secrets,omitempty"`
}

// Of returns the secret that can retire a key.
func (n NoticeSecrets) Of(fingerprint string) NoticeSecret {
	return cmp.Or(n.Earlier[fingerprint], n.NoticeSecret)
}

// Renew makes a new secret for the keys to come. Those that k holds or has retired keep theirs.
func (n *NoticeSecrets) Renew(k *Keys) {
	earlier := map[string]NoticeSecret{}
	for _, key := range slices.Concat(k.Fingerprints(), k.Retired) {
		fingerprint, _, _ := strings.Cut(key, " ")
		earlier[fingerprint] = n.Of(fingerprint)
	}
	maps.Copy(earlier, n.Earlier)
	n.NoticeSecret, n.Earlier = NoticeSecret(rand.Text()), earlier
}

// Keys returns the public halves, for a node that should know of the given stores.
func (n NoticeSecrets) Keys(stores []cluster.Peer) NoticeKeys {
	keys := NoticeKeys{NoticeKey: n.NoticeSecret.Key(), Earlier: map[string]NoticeKey{}}
	for fingerprint, secret := range n.Earlier {
		keys.Earlier[fingerprint] = secret.Key()
	}
	keys.Successors = slices.DeleteFunc(slices.Clone(stores), func(p cluster.Peer) bool { return p.Generation == 0 })
	return keys
}

func (s NoticeSecret) private() ed25519.PrivateKey {
	seed := sha256.Sum256([]byte(s))
	return ed25519.NewKeyFromSeed(seed[:])
}

// Key returns the public half.
func (s NoticeSecret) Key() NoticeKey { return NoticeKey(s.private().Public().(ed25519.PublicKey)) }

func (s NoticeSecret) sign(text string) string {
	return base64.RawURLEncoding.EncodeToString(ed25519.Sign(s.private(), []byte(text)))
}

func (k NoticeKey) signed(text, signature string) bool {
	raw, err := base64.RawURLEncoding.DecodeString(signature)
	// The decoder skips line ends, with which a thief could make a true notice too long to be passed on.
	exact := err == nil && base64.RawURLEncoding.EncodeToString(raw) == signature
	return exact && len(k) == ed25519.PublicKeySize && ed25519.Verify(ed25519.PublicKey(k), []byte(text), raw)
}

// Retire returns the notice that retires a key: its fingerprint, a space and a signature.
func (s NoticeSecret) Retire(fingerprint string) string {
	return fingerprint + " " + s.sign("retired "+fingerprint)
}

// Retirements has the notice of each retired key, by its fingerprint.
type Retirements map[string]string

// With returns a copy of r that also has those of the notices which keys verify.
func (r Retirements) With(keys NoticeKeys, notices []string) Retirements {
	all := Retirements{}
	maps.Copy(all, r)
	for _, notice := range notices {
		if fingerprint, _, _ := strings.Cut(notice, " "); all[fingerprint] == "" && keys.verify(notice) {
			all[fingerprint] = notice
		}
	}
	return all
}

func (n NoticeKeys) verify(notice string) bool {
	fingerprint, signature, _ := strings.Cut(notice, " ")
	return n.of(fingerprint).signed("retired "+fingerprint, signature)
}

// Under returns a copy of r for a node that takes up k. A node may have believed an earlier secret about a key that
// it did not know yet, so the notices of k's keys are checked again.
func (r Retirements) Under(k *Keys) Retirements {
	kept := maps.Clone(r)
	for _, fingerprint := range k.Fingerprints() {
		if !k.verify(kept[fingerprint]) {
			delete(kept, fingerprint)
		}
	}
	return kept
}

func replacement(p cluster.Peer) string {
	return fmt.Sprintf("replaced %q %q %d", p.Name, p.Addr, p.Generation)
}

// SignSuccessor returns the Signature of a store that replaces another. It uses the secret of the oldest authority
// that is still trusted, since every working node knows that one.
func (n NoticeSecrets) SignSuccessor(trusted Roots, p cluster.Peer) string {
	return n.Of(authorityFingerprint(trusted[len(trusted)-1])).sign(replacement(p))
}

// SignedSuccessor checks that. So a secret can replace no store once its authority has been retired.
func (k *Keys) SignedSuccessor(p cluster.Peer) bool {
	return slices.Contains(k.Successors, p) || slices.ContainsFunc(k.Trusted, func(root *x509.Certificate) bool {
		return k.of(authorityFingerprint(root)).signed(replacement(p), p.Signature)
	})
}
