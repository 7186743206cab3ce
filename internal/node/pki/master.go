package pki

import (
	"bytes"
	"encoding/hex"
	"errors"
)

// A MasterKey opens the keys under which a cluster's data is stored. Zero stands for having none.
type MasterKey [32]byte

func (k MasterKey) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, k[:]), nil }

func (k *MasterKey) UnmarshalText(text []byte) error {
	key, err := hex.AppendDecode(nil, bytes.TrimSpace(text))
	if err != nil || len(key) != len(k) { // hex's own error would quote a part of the key
		return errors.New("a master key is 32 random bytes in hex, as `openssl rand -hex 32` prints them")
	}
	*k = MasterKey(key)
	return nil
}

// Fingerprint names a key without giving it away.
func (k MasterKey) Fingerprint() string { return fingerprint(append([]byte("master key "), k[:]...)) }
