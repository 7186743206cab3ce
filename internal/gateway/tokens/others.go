package tokens

import (
	"context"
	"net/http"
	"time"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/pki"
	"github.com/sliceproof/sliceproof/internal/rpc"
)

// Handle answers the other gateways.
func (t *Table) Handle(mux *http.ServeMux) {
	rpc.RevokedCall.Handle(mux, func(context.Context, pki.Identity, *struct{}) (*rpc.Revocations, error) {
		return &rpc.Revocations{Revoked: t.inForce.Load().revoked}, nil
	})
}

const (
	// patience is how long AskOthers waits. Tenants are refused until some store has answered, so the first time, which
	// comes before any call is served, it waits for firstPatience unless one has.
	patience, firstPatience = time.Second, 6 * time.Second
	// answerTime is how long a call goes on. A store that is too slow for that is too slow to give an outcome.
	answerTime = 10 * time.Second
)

// An answer has no Revocations if the call failed.
type answer struct {
	from string
	*rpc.Revocations
}

// HearFromOne takes in the revocations of a database that serves outcomes with no quorum, as AskOthers does a single store's.
func (t *Table) HearFromOne(revoked map[string]bool) {
	t.revoke(revoked)
	t.answered = true
}

// AskOthers takes in the revocations that other gateways and single stores know of, for Save to put into force. It is for
// when no quorum answers: this gateway may be cut off from it, or may have started from an old disk. A call that is
// slow is left open, and a later AskOthers takes in its answer.
func (t *Table) AskOthers(ctx context.Context, dialer rpc.Dialer, others []cluster.Peer) {
	first := !t.asked && !t.heard
	if !t.asked {
		t.asked, t.asking, t.answers = true, map[string]bool{}, make(chan answer, len(others))
	}
	for _, other := range others {
		if !t.asking[other.Name] {
			t.asking[other.Name] = true
			go func() {
				ctx, cancel := context.WithTimeout(ctx, answerTime)
				defer cancel()
				known, _ := rpc.RevokedCall.Call(ctx, dialer, other, &struct{}{})
				t.answers <- answer{other.Name, known}
			}()
		}
	}
	timer := time.NewTimer(patience)
	defer timer.Stop()
	if first {
		timer.Reset(firstPatience)
	}
	for len(t.asking) > 0 {
		select {
		case <-timer.C:
			return
		case a := <-t.answers:
			if delete(t.asking, a.from); a.Revocations == nil {
				continue
			}
			t.revoke(a.Revoked)
			t.answered = t.answered || a.Serves
			if first && t.answered {
				first = false
				timer.Reset(patience)
			}
		}
	}
}
