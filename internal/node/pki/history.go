package pki

import (
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"encoding/hex"
	"slices"
)

// A History is what has been done to a cluster's keys. Both lists only grow, and neither holds a secret.
type History struct {
	// Steps has a random name for each replacement and retirement, oldest first. A copy of the operator's folder lacks
	// the later ones, however many steps of its own it takes.
	Steps []string `json:"steps,omitempty"`
	// Retired has the notice of each key that has been retired.
	Retired []string `json:"retired,omitempty"`
}

// Step records one more, and the notices of the keys that it retires.
func (h *History) Step(retired ...string) {
	h.Steps, h.Retired = append(h.Steps, rand.Text()[:13]), append(h.Retired, retired...)
}

// Last is the name of the last step, or "".
func (h History) Last() string {
	if len(h.Steps) == 0 {
		return ""
	}
	return h.Steps[len(h.Steps)-1]
}

// Has reports whether the history is, or continues, one whose Last is given.
func (h History) Has(step string) bool { return step == "" || slices.Contains(h.Steps, step) }

func fingerprint(key []byte) string {
	sum := sha256.Sum256(key)
	return hex.EncodeToString(sum[:16])
}

func authorityFingerprint(root *x509.Certificate) string { return fingerprint(root.Raw) }
func tokenFingerprint(hash string) string                { return fingerprint([]byte(hash)) }
func logKeyFingerprint(key LogKey) string                { return fingerprint([]byte(key.text)) }

// Fingerprints name the authorities, the tokens and the log's keys among k.
func (k *Keys) Fingerprints() (all []string) {
	for _, root := range k.Trusted {
		all = append(all, authorityFingerprint(root))
	}
	for _, hash := range slices.Concat(k.AdminTokens, k.EnrolmentTokens) {
		all = append(all, tokenFingerprint(hash))
	}
	for _, key := range k.LogKeys {
		all = append(all, logKeyFingerprint(key))
	}
	return all
}

// Without returns k less the retired keys. If that leaves no key of some kind, Lost names the kind.
func (k Keys) Without(retired Retirements) *Keys {
	drop := func(kind string, had, has int) {
		if had > 0 && has == 0 {
			k.Lost = append(k.Lost, kind)
		}
	}
	all := k
	k.Trusted = without(all.Trusted, authorityFingerprint, retired)
	k.AdminTokens = without(all.AdminTokens, tokenFingerprint, retired)
	k.EnrolmentTokens = without(all.EnrolmentTokens, tokenFingerprint, retired)
	k.LogKeys = without(all.LogKeys, logKeyFingerprint, retired)
	drop("authority", len(all.Trusted), len(k.Trusted))
	drop("admin-token", len(all.AdminTokens), len(k.AdminTokens))
	drop("enrolment-token", len(all.EnrolmentTokens), len(k.EnrolmentTokens))
	drop(lostLogKey, len(all.LogKeys), len(k.LogKeys))
	if !k.CanSign() {
		k.LogKeys = all.LogKeys // for the calls in progress, and since the log takes its name from them
	}
	return &k
}

const lostLogKey = "log-key"

// CanSign is false if all of the log's keys have been retired. A gateway must then begin no call of a tenant's.
func (k *Keys) CanSign() bool { return !slices.Contains(k.Lost, lostLogKey) }

func without[Key any](keys []Key, fingerprint func(Key) string, retired Retirements) []Key {
	return slices.DeleteFunc(slices.Clone(keys), func(key Key) bool { return retired[fingerprint(key)] != "" })
}
