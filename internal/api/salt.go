package api

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
)

// HeaderSalt gives, on any answer to an accepted submission, the salt that the gateways have added to it, in hex.
// On a submission, the value NoSalt tells them to add none.
const HeaderSalt, NoSalt = "Sliceproof-Salt", "none"

// Salt returns that of a tenant's request under a salt key, which may be a client's or the gateways'.
func Salt(key [32]byte, tenant, id string) []byte { return Derive(key, "salt", tenant, id) }

// Derive returns a function of a salt key and some texts, which reveals nothing of either.
func Derive(key [32]byte, purpose string, texts ...string) []byte {
	mac := hmac.New(sha256.New, key[:])
	mac.Write([]byte("sliceproof " + purpose + " v1\n"))
	for _, text := range texts {
		mac.Write(append(binary.LittleEndian.AppendUint32(nil, uint32(len(text))), text...))
	}
	return mac.Sum(nil)
}
