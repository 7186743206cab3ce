package tokens

import (
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/pki"
	"github.com/sliceproof/sliceproof/internal/rpc"
)

// Handle answers the other gateways.
func (t *Table) Handle(mux *http.ServeMux) {
	rpc.RevokedCall.Handle(mux, func(context.Context, pki.Identity, *struct{}) (*map[string]bool, error) {
		return &t.inForce.Load().revoked, nil
	})
}

// AskOthers takes in the revocations that other gateways and single stores know of, for Save to put into force. It is for
// when no quorum answers: this gateway may be cut off from it, or may have started from an old disk.
func (t *Table) AskOthers(ctx context.Context, dialer rpc.Dialer, others []cluster.Peer) {
	// Tenants are refused until some store has answered, so the first answer is worth a longer wait.
	const patience, firstPatience = time.Second, 6 * time.Second
	ctx, cancel := context.WithTimeout(ctx, firstPatience)
	defer cancel()
	hurry := sync.OnceFunc(func() { time.AfterFunc(patience, cancel) })
	if t.heard || t.answered {
		hurry()
	}
	answers := make([]*map[string]bool, len(others))
	var calls sync.WaitGroup
	for i, other := range others {
		calls.Go(func() {
			answers[i], _ = rpc.RevokedCall.Call(ctx, dialer, other, &struct{}{})
			if answers[i] != nil && t.config.StoreIndex(other.Name) >= 0 {
				hurry()
			}
		})
	}
	calls.Wait()
	t.asked = true
	for i, revoked := range answers {
		if revoked != nil {
			t.revoke(*revoked)
			t.answered = t.answered || t.config.StoreIndex(others[i].Name) >= 0
		}
	}
}
