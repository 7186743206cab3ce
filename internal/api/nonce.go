package api

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
)

// BoundNonce returns a switch's nonce, ending in a hash of what the switch asks for. So two switches that share a nonce are told apart.
// A nonce that is bound already stays as it is, and so means the same to a gateway of release 0.2.0, which binds none.
func (v Version) BoundNonce() string {
	nonce := v.Nonce
	v.Name, v.Nonce, v.Tenants = "", "", slices.Compact(slices.Sorted(slices.Values(v.Tenants)))
	asked, _ := json.Marshal(v) // a switch that has no JSON is never sent
	hash := fmt.Sprintf(" %x", sha256.Sum256(asked))
	return strings.TrimSuffix(nonce, hash) + hash
}
