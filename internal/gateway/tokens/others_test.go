package tokens

import (
	"bytes"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/codec"
	"github.com/sliceproof/sliceproof/internal/process"
	"github.com/sliceproof/sliceproof/internal/rpc"
)

// A lateStore answers every call after a delay.
type lateStore struct {
	delay   time.Duration
	revoked map[string]bool
}

func (s *lateStore) RoundTrip(r *http.Request) (*http.Response, error) {
	if !process.Sleep(r.Context(), s.delay) {
		return nil, r.Context().Err()
	}
	body := codec.Marshal(rpc.Revocations{Revoked: s.revoked, Serves: true})
	return &http.Response{StatusCode: 200, ContentLength: int64(len(body)), Body: io.NopCloser(bytes.NewReader(body))}, nil
}

type lateStores map[string]*lateStore

func (s lateStores) Client(to cluster.Peer) *http.Client { return &http.Client{Transport: s[to.Name]} }

// start returns a gateway's table, and a function that takes one turn with no quorum.
func (s lateStores) start(t *testing.T) (_ *Table, ask func()) {
	config := &cluster.Config{Data: t.TempDir()}
	for name := range s {
		config.Stores = append(config.Stores, cluster.Peer{Name: name, Addr: name})
	}
	table := Load(config, nil)
	return table, func() {
		table.AskOthers(t.Context(), s, config.Stores)
		if err := table.Save(); err != nil {
			t.Fatal(err)
		}
	}
}

func TestAGatewayThatStartsWaitsForASlowStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table, ask := lateStores{"slow": {delay: 5 * time.Second}, "silent": {delay: time.Hour}}.start(t)
		if ask(); !table.MayRead() {
			t.Error("it was taken for a silent one")
		}
	})
}

func TestASlowStoreIsHeardBesideAQuickOneThatIsBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table, ask := lateStores{"behind": {}, "slow": {delay: 7 * time.Second, revoked: map[string]bool{"token": true}}}.start(t)
		for range 10 {
			ask()
		}
		if !table.changes.Revoked["token"] {
			t.Error("the revocation was never heard")
		}
	})
}

// The gateway asks for a quorum between its turns, and refuses its tenants until it has heard from somebody.
func TestSilentStoresHoldUpOnlyTheFirstTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, ask := lateStores{"silent": {delay: time.Hour}}.start(t)
		ask()
		if took := process.Time(ask); took > time.Second {
			t.Errorf("the second took %v", took)
		}
	})
}
