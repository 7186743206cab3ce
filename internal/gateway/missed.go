package gateway

// A gateway that has missed a go-on or a restore would believe a store that was left out of it. Another gateway may know better,
// even while no store of the new incarnation can be reached. So the gateways ask each other which incarnation they have met.
// They ask of replaced stores too: if most have been replaced, the old machines may still agree among themselves, and never hear of it.

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/pki"
	"github.com/sliceproof/sliceproof/internal/process"
	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/internal/store/builtin"
	"github.com/sliceproof/sliceproof/internal/store/external"
)

const askOfIncarnationEvery = time.Second

// askOfIncarnation goes on until ctx ends. It calls asked, perhaps several times, once every other gateway has been asked, or a
// second has passed. It calls stop if the gateway must start afresh, since what it has read may be from replaced machines.
//
// heard is the highest counter that this process has acted on. It acts only once on each, since a restore by a wrong clock can
// lower the counter, and a gateway that has missed that must not keep the others starting afresh.
func (g *gateway) askOfIncarnation(ctx context.Context, stores *builtin.Client, heard *atomic.Uint64, asked func(), stop context.CancelCauseFunc) {
	var first, asking sync.WaitGroup
	defer asking.Wait()
	for _, other := range g.others {
		first.Add(1)
		tried := sync.OnceFunc(first.Done)
		asking.Go(func() {
			for ok := true; ok; ok = process.Sleep(ctx, askOfIncarnationEvery) {
				soon, cancel := context.WithTimeout(ctx, 5*time.Second)
				if g.credentials.AskOfReplacements(soon, other) && mostReplaced(g.credentials.Stores()) {
					stop(store.ErrNewIncarnation)
				}
				met, err := builtin.MetCall.Call(soon, g.credentials, other, &builtin.None{})
				cancel()
				if err == nil && *met > heard.Load() && stores.HearOf(*met) == nil {
					heard.Store(*met)
				}
				tried()
			}
		})
	}
	asking.Go(func() { first.Wait(); asked() })
	process.Sleep(ctx, time.Second)
	asked()
}

// mostReplaced reports whether there are enough replaced machines for a quorum.
func mostReplaced(stores []cluster.Peer) bool {
	replaced := 0
	for _, p := range stores {
		replaced += min(p.Generation, 1)
	}
	return 2*replaced > len(stores)
}

// hearOfGoOn answers builtin.BegunCall and builtin.MetCall for a gateway on external storage, and passes other calls to next.
func hearOfGoOn(database *external.Store, next http.Handler) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/", next)
	builtin.BegunCall.Handle(mux, func(_ context.Context, _ pki.Identity, begun *store.Incarnation) (*builtin.None, error) {
		return &builtin.None{}, database.HearOf(*begun)
	})
	met := builtin.MetCall
	met.Callers = []cluster.Role{cluster.Admin} // a gateway that asks is on built-in stores, whose counters are others
	met.Handle(mux, func(context.Context, pki.Identity, *builtin.None) (*uint64, error) {
		return new(database.LastMet()), nil
	})
	return mux
}
