package lease

import (
	"bytes"
	"context"
	"log/slog"
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/role/gateway/tokens"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// fakeStores answer with the lease that they had when the call began, after a delay.
type fakeStores struct {
	store.Store
	delay atomic.Int64
	lease atomic.Pointer[store.Lease]
	given atomic.Pointer[store.Tokens]
	shown atomic.Pointer[store.Mark]
}

func (f *fakeStores) Confirm(ctx context.Context, seen store.Mark) (*store.Lease, error) {
	lease := f.lease.Load()
	if f.shown.Store(&seen); !process.Sleep(ctx, time.Duration(f.delay.Load())) {
		return nil, store.ErrUnavailable
	}
	return lease, nil
}

func (f *fakeStores) Tokens(_ context.Context, changes store.Tokens) (*store.Tokens, error) {
	f.given.Store(&changes)
	return nil, store.ErrUnavailable
}

func mark(counter uint64) store.Mark {
	return store.Mark{Incarnation: store.Incarnation{Counter: counter, ID: 7}}
}

var issued = store.Tokens{Issued: map[string]string{cluster.HashToken("token"): "acme"}}
var revoked = store.Tokens{Revoked: map[string]bool{cluster.HashToken("token"): true}}

func (h *Holder) holder() string {
	return h.Tokens.Holder(context.Background(), tokens.Credential{Hash: cluster.HashToken("token")})
}

// play runs a test in simulated time. Each call of start runs a Holder from the same folder.
func play(t *testing.T, test func(t *testing.T, stores *fakeStores, start func() (_ *Holder, stop func()))) {
	dir := t.TempDir()
	layout, err := deploy.Init(dir, deploy.Plan{Stores: 1, Gateways: 1, Deadline: time.Minute})
	if err != nil {
		t.Fatal(err)
	}
	config, err := cluster.LoadConfig(layout.Nodes[0].Config)
	if err != nil {
		t.Fatal(err)
	}
	credentials, err := rpc.LoadCredentials(config)
	if err != nil {
		t.Fatal(err)
	}
	defer credentials.Close()
	synctest.Test(t, func(t *testing.T) {
		stores := new(fakeStores)
		stores.lease.Store(&store.Lease{Mark: mark(1), Tokens: issued})
		test(t, stores, func() (*Holder, func()) {
			h := New(Config{Node: config, Credentials: credentials, Stores: stores, Log: slog.New(slog.DiscardHandler)})
			ctx, cancel := context.WithCancel(t.Context())
			done := make(chan struct{})
			go func() { h.Run(ctx); close(done) }()
			stop := func() { cancel(); <-done }
			t.Cleanup(stop)
			return h, stop
		})
	})
}

// expect calls Check, and bounds the simulated time that it takes.
func expect(t *testing.T, h *Holder, what string, held bool, least, most time.Duration) {
	t.Helper()
	start := time.Now()
	if err := h.Check(t.Context()); (err == nil) != held || time.Since(start) < least || time.Since(start) > most {
		t.Errorf("%s: %v after %v", what, err, time.Since(start))
	}
}

func TestAGatewayThatIsCutOffSoonRefusesAtOnce(t *testing.T) {
	play(t, func(t *testing.T, stores *fakeStores, start func() (*Holder, func())) {
		h, _ := start()
		expect(t, h, "the first call", true, 0, 0)
		stores.delay.Store(int64(time.Hour))
		time.Sleep(store.LeaseTime - time.Millisecond)
		expect(t, h, "within the lease", true, 0, 0)
		time.Sleep(time.Millisecond)
		expect(t, h, "as it ends", false, 0, usualPatience)
		for range 30 {
			expect(t, h, "later", false, 0, 0)
			time.Sleep(time.Second)
		}
		stores.delay.Store(0)
		time.Sleep(renewEvery + time.Millisecond)
		expect(t, h, "once the cut has healed", true, 0, 0)
	})
}

func TestOnSlowStoresACallWaitsForARenewalThatKnowsOfEveryFinalRevocation(t *testing.T) {
	play(t, func(t *testing.T, stores *fakeStores, start func() (*Holder, func())) {
		const delay = 1900 * time.Millisecond
		stores.delay.Store(int64(delay))
		h, _ := start()
		time.Sleep(5 * time.Second)
		stores.lease.Store(&store.Lease{Mark: mark(1), Tokens: revoked})
		time.Sleep(store.LeaseTime)
		if expect(t, h, "a call", true, time.Millisecond, delay-store.LeaseTime+renewEvery); h.holder() != "" {
			t.Error("the token is still taken")
		}
	})
}

func TestANewIncarnationWaitsOutTheLeasesOfTheLastOnce(t *testing.T) {
	play(t, func(t *testing.T, stores *fakeStores, start func() (*Holder, func())) {
		stores.lease.Store(&store.Lease{Mark: mark(2)})
		h, stop := start()
		expect(t, h, "the first call", true, store.LeaseEnd, store.LeaseEnd+renewEvery)
		stop()
		h, _ = start()
		if expect(t, h, "after a restart", true, 0, 0); *stores.shown.Load() != mark(2) {
			t.Errorf("the stores were shown %v", stores.shown.Load())
		}
	})
}

// Another majority may lack it, so a 401 might be taken back.
func TestARevocationThatIsOnlyPendingIsGivenToTheStores(t *testing.T) {
	play(t, func(t *testing.T, stores *fakeStores, start func() (*Holder, func())) {
		stores.lease.Store(&store.Lease{Mark: mark(1), Tokens: issued, Pending: revoked})
		h, _ := start()
		time.Sleep(store.LeaseTime)
		if given := stores.given.Load(); h.holder() != tokens.Unsure || given == nil || len(given.Revoked) != 1 || len(given.Issued) > 0 {
			t.Errorf("the holder is %q, and the stores were given %v", h.holder(), given)
		}
	})
}

func TestTheFileOfTokensIsWrittenOnceItCanBeAndBelievedOnlyIfItIsSound(t *testing.T) {
	play(t, func(t *testing.T, stores *fakeStores, start func() (*Holder, func())) {
		h, stop := start()
		path := h.path("tokens")
		if err := os.MkdirAll(path+"/x", 0o700); err != nil { // no file can take a folder's place
			t.Fatal(err)
		}
		time.Sleep(store.LeaseTime)
		os.RemoveAll(path)
		stop()
		saved, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		for tenant, want := range map[string]string{"acme": "acme", "acne": ""} {
			os.WriteFile(path, bytes.Replace(saved, []byte("acme"), []byte(tenant), 1), 0o600)
			if got := New(h.Config).holder(); got != want {
				t.Errorf("by a file that names %s, the holder is %q", tenant, got)
			}
		}
	})
}

// Another gateway may have lost its disk, and answers as soon as it has waited out the leases.
func TestARevocationThatARestoreUndidIsGivenBackBeforeAnyGatewayAnswers(t *testing.T) {
	play(t, func(t *testing.T, stores *fakeStores, start func() (*Holder, func())) {
		stores.lease.Store(&store.Lease{Mark: mark(1), Tokens: revoked})
		_, stop := start()
		time.Sleep(store.LeaseTime)
		stop()
		stores.lease.Store(&store.Lease{Mark: mark(2), Tokens: issued})
		start()
		if time.Sleep(store.LeaseEnd / 2); stores.given.Load() == nil || len(stores.given.Load().Revoked) != 1 {
			t.Errorf("the stores were given %v", stores.given.Load())
		}
	})
}
