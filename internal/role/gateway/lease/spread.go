package lease

import (
	"context"
	"net/http"
	"sync"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/pki"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/role/gateway/limit"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// refreshCall has a gateway read the tokens through a quorum.
var refreshCall = rpc.Method[struct{}, struct{}]{Path: "/gateway/tokens", Callers: []cluster.Role{cluster.Gateway}}

// Handle answers the other gateways' Spread.
func (h *Holder) Handle(mux *http.ServeMux) {
	refreshCall.Handle(mux, func(ctx context.Context, _ pki.Identity, none *struct{}) (*struct{}, error) {
		_, err := h.Change(ctx, store.Tokens{})
		return none, err
	})
}

// Change is store.Store.Tokens, and also puts the answer into force at this gateway.
func (h *Holder) Change(ctx context.Context, changes store.Tokens) (*store.Tokens, error) {
	ctx, cancel := context.WithTimeout(ctx, limit.StoreTime)
	defer cancel()
	all, err := h.Stores.Tokens(ctx, changes)
	if err == nil {
		h.take(*all, store.Tokens{})
	}
	return all, err
}

// Spread returns once every other gateway has all the changes that were committed before the call. If one doesn't answer,
// it waits until that could call no new token invalid without a new lease.
func (h *Holder) Spread(ctx context.Context) error {
	waiting, cancel := context.WithTimeout(ctx, store.NewTokenEnd)
	defer cancel()
	var telling sync.WaitGroup
	for _, peer := range h.Credentials.Gateways() {
		telling.Go(func() {
			for untold := peer.Name != h.Node.Name; untold; {
				_, err := refreshCall.Call(waiting, h.Credentials, peer, &struct{}{})
				untold = err != nil && process.Sleep(waiting, renewEvery)
			}
		})
	}
	telling.Wait()
	return ctx.Err()
}
