package pki

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"maps"
	"strings"

	"github.com/sliceproof/sliceproof/internal/cluster"
)

// Nodes pass on to each other the news that a key has been retired, or a store replaced. Neither can be undone, so a
// thief with one node's folder must not be able to make such news up. The operator therefore signs each notice.

// A NoticeSecret signs notices. It is any random text, and stays in the operator's folder.
type NoticeSecret string

// A NoticeKey verifies them. Every node has it.
type NoticeKey []byte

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

// With returns a copy of r that also has those of the notices which key verifies.
func (r Retirements) With(key NoticeKey, notices []string) Retirements {
	all := Retirements{}
	maps.Copy(all, r)
	for _, notice := range notices {
		if fingerprint, signature, _ := strings.Cut(notice, " "); all[fingerprint] == "" && key.signed("retired "+fingerprint, signature) {
			all[fingerprint] = notice
		}
	}
	return all
}

func replacement(p cluster.Peer) string {
	return fmt.Sprintf("replaced %q %q %d", p.Name, p.Addr, p.Generation)
}

// SignSuccessor returns the Signature of a store that replaces another.
func (s NoticeSecret) SignSuccessor(p cluster.Peer) string { return s.sign(replacement(p)) }

// SignedSuccessor checks that.
func (k NoticeKey) SignedSuccessor(p cluster.Peer) bool { return k.signed(replacement(p), p.Signature) }
