package builtin

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/sliceproof/sliceproof/internal/node/pki"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// A store that has logged a change of limits reports it only once it has applied it. These take a dozen calls to do so.
func TestEveryLaterLeaseHasAChangeOfLimits(t *testing.T) {
	config, credentials := layOut(t)
	change, mux := store.Tokens{Limits: map[string]store.Limits{"acme": {Serial: 1}}}, http.NewServeMux()
	var asked atomic.Uint64
	TokensCall.Handle(mux, func(context.Context, pki.Identity, *store.Tokens) (*store.Tokens, error) { return &change, nil })
	ConfirmCall.Handle(mux, func(context.Context, pki.Identity, *uint64) (*Confirmation, error) {
		if asked.Add(1) <= 12 {
			return &Confirmation{Sum: 1}, nil
		}
		return &Confirmation{Sum: 2, Tokens: change}, nil
	})
	for _, peer := range config.Stores {
		serveAs(t, config, peer, mux)
	}
	c := NewClient(config, credentials)
	_, changing := c.Tokens(t.Context(), change)
	if lease, err := c.Confirm(t.Context(), store.Mark{}); changing != nil || err != nil || lease.Tokens.Limits["acme"].Serial != 1 {
		t.Errorf("the lease is %v: %v, %v", lease, changing, err)
	}
}

func TestNewsThatDoNotAddUpAreNotBelieved(t *testing.T) {
	revoking := func(entries ...string) store.Tokens { return store.Tokens{Revoked: store.Erasing(entries...)} }
	last, now := &Confirmation{Tokens: revoking("a")}, &Confirmation{Tokens: revoking("a", "b", "c")}
	for whole, news := range map[bool]store.Tokens{true: revoking("b", "c"), false: revoking("c")} {
		if reply := (&Confirmation{Sum: now.Hash(), Tokens: news, OnlyNews: true}); reply.complete(last) != whole || len(last.Tokens.Revoked) != 1 {
			t.Errorf("%v and %v gave %v", last.Tokens, news, reply.Tokens)
		}
	}
}
