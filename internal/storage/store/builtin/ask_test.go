package builtin

import (
	"context"
	"errors"
	"net"
	"net/http"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// readings is a request that counts how often it is encoded.
type readings struct{ atomic.Int32 }

func (r *readings) MarshalCBOR() ([]byte, error) { return codec.Marshal(r.Add(1)), nil }

func TestOnlyTheFirstStoreIsToldThatAGroupIsNew(t *testing.T) {
	config, credentials := layOut(t)
	var asNew, asAgain atomic.Int32
	for _, peer := range config.Stores {
		mux := http.NewServeMux()
		mux.HandleFunc(AcceptCall.Path, func(w http.ResponseWriter, _ *http.Request) { asNew.Add(1); rpc.Refuse(w, store.ErrBusy) })
		mux.HandleFunc(AcceptAgainCall.Path, func(w http.ResponseWriter, _ *http.Request) { asAgain.Add(1); rpc.Refuse(w, store.ErrInvalid) })
		serveAs(t, config, peer, mux)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := NewClient(config, credentials).Accept(ctx, store.Request{}, store.Version{})
	if asNew.Load() > 1 || asAgain.Load() == 0 {
		t.Errorf("it was sent as new %d times and again %d times, and the error is %v", asNew.Load(), asAgain.Load(), err)
	}
}

// layOut returns the gateway of a cluster of three stores, of which nothing is running.
func layOut(t *testing.T) (*cluster.Config, *rpc.Credentials) {
	dir := t.TempDir()
	_, laidOut := deploy.Init(dir, deploy.Plan{Stores: 3, Gateways: 1, Deadline: time.Minute})
	config, err := cluster.LoadConfig(filepath.Join(dir, "gateway-1", "node.json"))
	if err := errors.Join(laidOut, err); err != nil {
		t.Fatal(err)
	}
	credentials, err := rpc.LoadCredentials(config)
	if err != nil {
		t.Fatal(err)
	}
	return config, credentials
}

// An attempt can outlive ask, whose caller is by then free to change the request.
func TestNoAttemptReadsTheRequest(t *testing.T) {
	config, credentials := layOut(t)
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	var request readings
	_, err := ask(ctx, NewClient(config, credentials), rpc.Method[readings, None]{Path: "/"}, &request, quick)
	if !errors.Is(err, store.ErrUnavailable) || request.Load() != 1 {
		t.Errorf("with no store running it was read %d times, and the error is %v", request.Load(), err)
	}
}

// serveAs stands in for a store. With no handler it takes connections and says nothing, as one that is paused does.
func serveAs(t *testing.T, config *cluster.Config, peer cluster.Peer, h http.Handler) {
	own, err := cluster.LoadConfig(filepath.Join(filepath.Dir(config.Keys), "..", peer.Name, "node.json"))
	if err != nil {
		t.Fatal(err)
	}
	server, loadErr := rpc.LoadCredentials(own)
	listener, err := net.Listen("tcp", own.Listen)
	if err := errors.Join(loadErr, err); err != nil {
		t.Fatal(err)
	}
	if t.Cleanup(func() { listener.Close() }); h != nil {
		go server.Serve(t.Context(), listener, h)
	}
}

func TestAColdReadDoesNotWaitForASilentStore(t *testing.T) {
	config, credentials := layOut(t)
	bucketIsDown := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { rpc.Refuse(w, store.ErrCold) })
	for i, h := range []http.Handler{nil, bucketIsDown, bucketIsDown} {
		serveAs(t, config, config.Stores[i], h)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second) // a gateway's time, in which no connection is given up
	defer cancel()
	if _, err := NewClient(config, credentials).Segment(ctx, 1); !errors.Is(err, store.ErrCold) || ctx.Err() != nil {
		t.Errorf("it took all of its time, or failed for another reason: %v", err)
	}
}

func TestTheSummaryClaimsNoMoreThanTheStoresDo(t *testing.T) {
	whole, away := store.StoreHealth{Quorum: true, CaughtUp: true, Sound: true}, store.StoreHealth{Phase: store.Unreachable}
	unchecked, guarantor := whole, whole
	unchecked.Unchecked, guarantor.InPact, guarantor.Guarantor = true, true, true
	behind := guarantor
	behind.CaughtUp = false
	for _, c := range []struct {
		stores                        []store.StoreHealth
		restartable, sound, redundant bool
	}{
		{[]store.StoreHealth{whole, whole, whole}, true, true, true},
		{[]store.StoreHealth{whole, whole, unchecked}, true, true, false},
		{[]store.StoreHealth{whole, whole, away}, false, false, false},
		{[]store.StoreHealth{guarantor, guarantor, away}, true, false, false},
		{[]store.StoreHealth{guarantor, behind, away}, false, false, false},
		{[]store.StoreHealth{whole, whole, whole, whole, away}, true, false, false},
	} {
		if h := summarize(c.stores); h.Restartable != c.restartable || h.Sound != c.sound || h.Redundant != c.redundant {
			t.Errorf("the summary is %+v", h)
		}
	}
}
