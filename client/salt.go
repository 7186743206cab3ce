package client

import (
	"context"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/base/durable"
)

// A SaltKey is the secret from which a client derives the salts of its requests.
//
// Without a salt, whoever holds a receipt can confirm a guess of the claim. A random
// salt would have to be saved before each request was sent, or a crash would leave an ID
// that can be neither sent again nor tied to its claim. A derived salt needs only this
// key, and showing one salt to a regulator reveals no other.
type SaltKey [32]byte

// Salt returns the salt of a tenant's request. A length here is four bytes, the least first:
//
//	HMAC-SHA-256(key, "sliceproof salt v1\n" ‖ length ‖ tenant ‖ length ‖ id)
func (k *SaltKey) Salt(tenant, id string) []byte { return api.Salt(*k, tenant, id) }

// ID returns a request ID that is a function of the texts, and reveals nothing of them.
func (k *SaltKey) ID(texts ...string) string {
	return hex.EncodeToString(api.Derive(*k, "id", texts...)[:12])
}

// DefaultSaltKeyFile returns the file that SLICEPROOF_SALT_KEY names, or else
// sliceproof/salt.key in the user's configuration folder.
func DefaultSaltKeyFile() (string, error) {
	if path := os.Getenv("SLICEPROOF_SALT_KEY"); path != "" {
		return path, nil
	}
	dir, err := os.UserConfigDir()
	if err != nil {
		return "", fmt.Errorf("set SLICEPROOF_SALT_KEY to the file for the salt key, since %w", err)
	}
	return filepath.Join(dir, "sliceproof", "salt.key"), nil
}

// ReadSaltKey reads a key's file, which holds 64 hex digits.
func ReadSaltKey(path string) (*SaltKey, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return parseSaltKey(path, text)
}

func parseSaltKey(name string, text []byte) (*SaltKey, error) {
	key, err := hex.DecodeString(strings.TrimSpace(string(text)))
	if err != nil || len(key) != len(SaltKey{}) {
		return nil, fmt.Errorf("%s is not a salt key, which is 64 hex digits", name)
	}
	return (*SaltKey)(key), nil
}

// GatewaysSaltKey returns the key of the salts that the gateways add to the tenant's requests that come with none.
// Only a receipt that verifies with such a salt proves it.
func (c *Client) GatewaysSaltKey(ctx context.Context) (key *SaltKey, _ error) {
	_, err := c.call(ctx, call{method: http.MethodGet, path: "/v1/salt-key", owed: true, expected: ErrNotFound, check: func(a *answer) (err error) {
		if key, err = parseSaltKey("the answer", a.body); err != nil {
			return fmt.Errorf("%w: %w", ErrUnverified, err)
		}
		return nil
	}})
	return key, err
}

// OpenSaltKey reads a key's file, and first makes it if there is none. It never replaces
// one, so programs that start together get the same key.
func OpenSaltKey(path string) (*SaltKey, error) {
	key, err := ReadSaltKey(path)
	if !errors.Is(err, fs.ErrNotExist) {
		return key, err
	}
	var fresh SaltKey
	rand.Read(fresh[:])
	if err := durable.CreateFile(path, fmt.Appendf(nil, "%x\n", fresh)); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	return ReadSaltKey(path)
}

// saltKey returns the key that config asks for, or nil if it asks for no salts.
func saltKey(config Config) (*SaltKey, error) {
	switch {
	case config.Unsalted:
		return nil, nil
	case config.SaltKey != nil:
		return config.SaltKey, nil
	}
	path, err := DefaultSaltKeyFile()
	if err != nil {
		return nil, err
	}
	return OpenSaltKey(path)
}
