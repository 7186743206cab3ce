package gateway

// A gateway that has missed a go-on or a restore would believe a store that was left out of it. Another gateway may know better,
// even while no store of the new incarnation can be reached. So the gateways ask each other which incarnation they have met.

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sliceproof/sliceproof/internal/pki"
	"github.com/sliceproof/sliceproof/internal/process"
	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/internal/store/builtin"
	"github.com/sliceproof/sliceproof/internal/store/external"
)

const askOfIncarnationEvery = time.Second

// askOfIncarnation goes on until ctx ends. It calls asked, perhaps several times, once every other gateway has been asked, or a
// majority of the stores has answered, or a second has passed.
//
// heard is the highest counter that this process has acted on. It acts only once on each, since a restore by a wrong clock can
// lower the counter, and a gateway that has missed that must not keep the others starting afresh.
func (g *gateway) askOfIncarnation(ctx context.Context, stores *builtin.Client, heard *atomic.Uint64, asked func()) {
	var first, asking sync.WaitGroup
	defer asking.Wait()
	for _, other := range g.others {
		first.Add(1)
		tried := sync.OnceFunc(first.Done)
		asking.Go(func() {
			for ok := true; ok; ok = process.Sleep(ctx, askOfIncarnationEvery) {
				soon, cancel := context.WithTimeout(ctx, 5*time.Second)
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
	soon, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	if _, err := stores.Head(soon); err != nil {
		<-soon.Done()
	}
	asked()
}

// hearOfGoOn answers builtin.BegunCall for a gateway on external storage, and passes other calls to next.
func hearOfGoOn(database *external.Store, next http.Handler) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/", next)
	builtin.BegunCall.Handle(mux, func(_ context.Context, _ pki.Identity, begun *store.Incarnation) (*builtin.None, error) {
		return &builtin.None{}, database.HearOf(*begun)
	})
	return mux
}
