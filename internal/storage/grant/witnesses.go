package grant

import (
	"crypto/hmac"
	"crypto/rand"
	"encoding/json"
	"maps"
	"slices"
	"strings"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// witnessEntry begins the key of a witness in store.Tokens.Issued.
const witnessEntry = "witness "

// A Witness is one that the admin has added. Its MAC is as a Grant's, so that no store can make the gateways call an address.
type Witness struct {
	api.Witness
	Entry string `json:"-"`
	MAC   []byte `json:"mac"`
}

// AddWitness returns the change that adds one, on the authority of the admin's token with the hash root.
func AddWitness(url, key, root string) store.Tokens {
	w := Witness{Witness: api.Witness{URL: url, Key: key}, Entry: witnessEntry + rand.Text()}
	w.MAC = w.mac(root)
	record, _ := json.Marshal(w) // which has only strings
	return store.Tokens{Issued: map[string]string{w.Entry: string(record)}}
}

func (w Witness) mac(root string) []byte { return mac("witness", root, w.Entry, w.URL, w.Key) }

// Witnesses returns those that have not been removed. One that none of the roots vouches for has a Problem.
func Witnesses(known *store.Tokens, roots []string) (all []Witness) {
	for _, entry := range slices.Sorted(maps.Keys(known.Issued)) {
		w := Witness{Entry: entry}
		if !strings.HasPrefix(entry, witnessEntry) || known.Revoked[entry] || json.Unmarshal([]byte(known.Issued[entry]), &w) != nil {
			continue
		}
		w.Witness = api.Witness{URL: w.URL, Key: w.Key}
		if !slices.ContainsFunc(roots, func(root string) bool { return hmac.Equal(w.MAC, w.mac(root)) }) {
			w.Problem = "the admin's token has been replaced since it was added, so add it again"
		}
		all = append(all, w)
	}
	return all
}

// WasRemoved reports whether a witness with some URL has been removed, or given another key.
func WasRemoved(known *store.Tokens, url string) bool {
	for entry := range known.Revoked {
		if w := (Witness{}); strings.HasPrefix(entry, witnessEntry) && json.Unmarshal([]byte(known.Issued[entry]), &w) == nil && w.URL == url {
			return true
		}
	}
	return false
}
