package keyring

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"errors"
)

// ErrUnreadable means that a ciphertext was altered, or made with another key.
var ErrUnreadable = errors.New("it can't be decrypted: it is damaged, or was written with other keys")

// A Key is 256 secret bits. Use each for one purpose, and Derive others from it.
type Key [32]byte

// NewKey draws a key at random.
func NewKey() (k Key) {
	rand.Read(k[:])
	return k
}

// Derive is HMAC-SHA-256. A purpose has no zero byte, so different arguments give independent keys.
func (k Key) Derive(purpose string, context []byte) (derived Key) {
	mac := hmac.New(sha256.New, k[:])
	mac.Write(append([]byte(purpose), 0))
	mac.Write(context)
	mac.Sum(derived[:0])
	return derived
}

// Block returns AES-256 under the key.
func (k Key) Block() cipher.Block {
	block, _ := aes.NewCipher(k[:]) // fails only for a key of another size
	return block
}

// onlyNonce is that of every message, since no two have one key.
var onlyNonce [12]byte

func (k Key) gcm() cipher.AEAD {
	aead, _ := cipher.NewGCM(k.Block()) // fails only for another size of block
	return aead
}

// EncryptOnce appends the AES-GCM encryption of data to out. The key must never encrypt anything else.
func (k Key) EncryptOnce(out, data []byte) []byte { return k.gcm().Seal(out, onlyNonce[:], data, nil) }

// DecryptOnce undoes EncryptOnce.
func (k Key) DecryptOnce(ciphertext []byte) ([]byte, error) {
	data, err := k.gcm().Open(nil, onlyNonce[:], ciphertext, nil)
	if err != nil {
		return nil, ErrUnreadable
	}
	return data, nil
}

const (
	saltSize = 16
	// Overhead is what Encrypt adds.
	Overhead = saltSize + 16
)

// Encrypt takes any number of messages, each under its own key. That comes from a keyed hash of the message, as in SIV.
// So a repeated write stores the same bytes, and ciphertexts show only their lengths and which of them are equal.
func (k Key) Encrypt(data []byte) []byte {
	hash := k.Derive("salt", data)
	salt := append(make([]byte, 0, len(data)+Overhead), hash[:saltSize]...)
	return k.Derive("message", salt).EncryptOnce(salt, data)
}

// Decrypt undoes Encrypt.
func (k Key) Decrypt(ciphertext []byte) ([]byte, error) {
	if len(ciphertext) < Overhead {
		return nil, ErrUnreadable
	}
	return k.Derive("message", ciphertext[:saltSize]).DecryptOnce(ciphertext[saltSize:])
}
