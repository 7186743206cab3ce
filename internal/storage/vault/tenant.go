package vault

// This file is what the stores are given in place of a tenant's IDs, headers and inputs.

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"slices"
	"strings"

	"github.com/sliceproof/sliceproof/internal/storage/keyring"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// hashedIDSize makes the chance that any two of a tenant's 20 billion IDs collide less than one in 2^28. The later one
// would then get an error, and never the other's outcome.
const hashedIDSize = 12

// A tenantKey lasts until its tenant is erased. By itself it only hashes IDs, which must stay the same under every master key.
type tenantKey struct {
	keyring.Key
	ring *keyring.Ring
}

func keyOf(ring *keyring.Ring, tenant string) (tenantKey, error) {
	key, err := ring.Tenant(tenant)
	return tenantKey{key, ring}, err
}

// SaltKey returns the key from which gateways derive a tenant's salts. It lasts as long as the tenant's IDs do.
// It is zero if nothing has been encrypted yet, not even a version that could take a request.
func (v *Vault) SaltKey(ctx context.Context, tenant string) (key keyring.Key, _ error) {
	ring, err := v.readingRing(ctx)
	if ring == nil || err != nil {
		return key, err
	}
	own, err := keyOf(ring, tenant)
	return own.Derive("salt key", nil), err
}

// keyIn is keyOf for a caller that has met something of a generation.
func (k *Keys) keyIn(ctx context.Context, generation uint32, tenant string) (tenantKey, error) {
	ring, err := k.RingWith(ctx, generation)
	if err != nil {
		return tenantKey{}, err
	}
	return keyOf(ring, tenant)
}

// in returns the tenant's key for a purpose, in a generation that its ring has.
func (t tenantKey) in(generation uint32, purpose string) keyring.Key {
	key, _ := t.ring.Generation(generation)
	return t.Derive(purpose, key[:])
}

// forInputs returns the tenant's key for one kind of a period's inputs.
func (t tenantKey) forInputs(p store.Period, purpose string) (keyring.Key, error) {
	key, err := t.ring.Inputs(p)
	return t.Derive(purpose, key[:]), err
}

// hash returns a request's or a job's key as the stores have it, and the IV of its header.
func (t tenantKey) hash(key store.Key) (_ store.Key, iv []byte) {
	hash := t.Derive("id", []byte(key.ID))
	return store.Key{Tenant: key.Tenant, ID: string(hash[:hashedIDSize])}, hash[len(hash)-aes.BlockSize:]
}

// hideHeader also encrypts the header's two digests, with which a guess at an input could be tested. The stores compare headers, so this
// is deterministic. CBC is enough for that: the plaintexts are hashes, so two of them are either equal or differ in their first blocks.
func (t tenantKey) hideHeader(h store.Header, generation uint32) store.Header {
	hashed, iv := t.hash(h.Key)
	return cryptHeader(h, hashed, cipher.NewCBCEncrypter(t.in(generation, "header").Block(), iv))
}

// showHeader undoes hideHeader, for a caller that knows the request's key.
func (t tenantKey) showHeader(h store.Header, key store.Key, generation uint32) store.Header {
	_, iv := t.hash(key)
	return cryptHeader(h, key, cipher.NewCBCDecrypter(t.in(generation, "header").Block(), iv))
}

func cryptHeader(h store.Header, key store.Key, mode cipher.BlockMode) store.Header {
	mode.CryptBlocks(h.InputCommitment[:], h.InputCommitment[:])
	mode.CryptBlocks(h.Fingerprint[:], h.Fingerprint[:])
	h.Key = key
	return h
}

// hideRequest leaves Codes as long as it was, since the stores' limits are on that.
func (t tenantKey) hideRequest(r store.Request, p store.Period) (store.Request, error) {
	key, err := t.forInputs(p, "request")
	ciphertext := key.Encrypt(slices.Concat(r.Codes, r.Raw[:], withTrace(r.Header.Key.ID, r.Trace)))
	r.Header, r.Raw, r.Codes, r.Ciphertext = t.hideHeader(r.Header, p.Generation), store.Digest{}, ciphertext[:len(r.Codes)], ciphertext[len(r.Codes):]
	r.Period, r.Trace = p, ""
	if r.Unless != (store.Key{}) {
		r.Unless, _ = t.hash(r.Unless)
	}
	return r, err
}

// withTrace puts any traceparent after an ID. Neither has a space or a slash.
func withTrace(id, trace string) []byte { return []byte(strings.TrimSuffix(id+" "+trace, " ")) }

func cutTrace(both []byte) (id, trace string) {
	id, trace, _ = strings.Cut(string(both), " ")
	return id, trace
}

// showRequest undoes hideRequest.
func (t tenantKey) showRequest(r store.Request) (store.Request, error) {
	key, err := t.forInputs(r.Period, "request")
	if err != nil {
		return r, err
	}
	data, err := key.Decrypt(slices.Concat(r.Codes, r.Ciphertext))
	codes, id := len(r.Codes), len(r.Codes)+len(r.Raw)
	if err != nil || len(data) < id {
		return r, keyring.ErrUnreadable
	}
	plain := r.Header.Key
	plain.ID, r.Trace = cutTrace(data[id:])
	r.Header = t.showHeader(r.Header, plain, r.Period.Generation)
	r.Codes, r.Raw, r.Ciphertext = data[:codes:codes], store.Digest(data[codes:]), nil
	return r, nil
}

// StoredAs reports whether the stores know a request, or a line's job, by some key.
func (k *Keys) StoredAs(request, stored store.Key) bool {
	ring := k.known()
	if ring == nil || ring.Record().PlainIDs && request.Job() == stored {
		return request.Job() == stored
	}
	own, _ := keyOf(ring, request.Tenant) // the zero key gives no match
	hashed, _ := own.hash(request.Job())
	return hashed == stored
}
