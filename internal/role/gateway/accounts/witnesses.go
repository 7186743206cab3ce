package accounts

import (
	"net/http"
	"strings"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/role/gateway/call"
	"github.com/sliceproof/sliceproof/internal/role/gateway/caller"
	"github.com/sliceproof/sliceproof/internal/role/gateway/problem"
	"github.com/sliceproof/sliceproof/internal/storage/grant"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/receipt/logproof"
)

// A checkpoint has a line for each witness.
const maxWitnesses = 16

// ChangeWitness removes the witness that has some URL. A PUT then adds it with its key.
func (h *Handler) ChangeWitness(c *call.Call) error {
	var w api.Witness
	if c.R.Method != http.MethodPut {
		w.URL = c.R.URL.Query().Get("url")
	} else if err := c.ReadJSON(&w); err != nil {
		return err
	}
	w = api.Witness{URL: strings.TrimSuffix(strings.TrimRight(w.URL, "/"), "/add-checkpoint"), Key: strings.TrimSpace(w.Key)}
	if !grant.IsSecureURL(w.URL) || strings.ContainsAny(w.URL, "?#") || len(w.URL) > 512 {
		return problem.New(problem.Invalid, "url: must be a short https URL with no user, query or fragment; http is for loopback alone")
	}
	var change store.Tokens
	if c.R.Method == http.MethodPut {
		root := h.Lease.Tokens.Root(c.Context(), c.Credential)
		if root == "" {
			return caller.ErrNoToken
		} else if err := new(logproof.WitnessKey).UnmarshalText([]byte(w.Key)); err != nil {
			return problem.New(problem.Invalid, "key: %v", err)
		}
		change = grant.AddWitness(w.URL, w.Key, root)
	}
	l, err := h.read(c, "")
	if err == nil && !change.Empty() && grant.WasRemoved(l.Tokens, w.URL) {
		err = c.NeedRevision(l.State(""))
	}
	if err != nil {
		return err
	}
	known := grant.Witnesses(l.Tokens, l.Roots)
	change.Revoked = map[string]bool{}
	for _, other := range known {
		if other.URL == w.URL {
			change.Revoked[other.Entry] = true
		}
	}
	switch {
	case change.Empty():
		return problem.New(problem.NotFound, "no witness has that URL")
	case len(change.Revoked) == 0 && len(known) >= maxWitnesses:
		return problem.New(problem.Conflict, "a log may have at most %d witnesses", maxWitnesses)
	}
	if _, err := h.change(c, change); err != nil {
		return err
	}
	return h.confirm(c, w)
}
