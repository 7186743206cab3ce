package member

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/recovery"
)

// busyStores count their calls, and answer none.
type busyStores struct{ calls atomic.Int32 }

func (s *busyStores) Client(cluster.Peer) *http.Client { return &http.Client{Transport: s} }

func (s *busyStores) RoundTrip(r *http.Request) (*http.Response, error) {
	s.calls.Add(1)
	<-r.Context().Done()
	return nil, r.Context().Err()
}

func TestARecoveryFreezesItsStoresSideBySide(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		stores, ended := new(busyStores), make(chan error)
		go func() { ended <- coordinate(ctx, stores, make([]cluster.Peer, 6), recovery.Partial(6, 1<<2), nil) }()
		if synctest.Wait(); stores.calls.Load() != 5 {
			t.Errorf("%d of the 5 stores that take part are being frozen", stores.calls.Load())
		}
		if cancel(); <-ended == nil {
			t.Error("the recovery has succeeded with no answer")
		}
	})
}
