package client_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/internal/api"
)

// stuck returns a gateway that answers no submission until release is called.
func stuck(t *testing.T) (url string, release func()) {
	var held atomic.Int32
	released := make(chan struct{})
	release = sync.OnceFunc(func() { close(released) })
	return (&gateway{before: func(_ http.ResponseWriter, r *http.Request) bool {
		if r.Method != http.MethodPut {
			return false
		}
		defer held.Add(-1)
		if held.Add(1) == client.MaxSubmitting+1 {
			t.Error("it has too many submissions at once")
			release()
		}
		<-released
		return false
	}}).start(t), release
}

func TestAGatewayThatIsBehindIsSentNoMore(t *testing.T) {
	url, release := stuck(t)
	defer release()
	const extra = 10
	c, errs := connect(url), make(chan error, client.MaxSubmitting+extra)
	for range cap(errs) {
		go func() { _, err := c.TrySubmit(t.Context(), proved().requests[0]); errs <- err }()
	}
	for range extra {
		if err := <-errs; !errors.Is(err, client.ErrTryLater) || errors.Is(err, client.ErrBusy) || !err.(*client.Error).ByClient() {
			t.Fatalf("one too many got %v", err)
		}
	}
	release()
	for range client.MaxSubmitting {
		if err := <-errs; err != nil {
			t.Fatal(err)
		}
	}
}

func TestTheTenantsOfOneClientHaveMoreThanOneWindow(t *testing.T) {
	const tenants, each = 100, 4
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var held atomic.Int32
	c := connect((&gateway{before: func(_ http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodPut && held.Add(1) == tenants*each {
			cancel()
		}
		<-ctx.Done()
		return false
	}}).start(t))
	var calls sync.WaitGroup
	for i := range tenants * each {
		calls.Go(func() {
			if _, err := c.As("alice", fmt.Sprint("token-", i%tenants)).TrySubmit(ctx, proved().requests[0]); errors.Is(err, client.ErrTryLater) {
				cancel()
			}
		})
	}
	if calls.Wait(); held.Load() < tenants*each {
		t.Errorf("only %d of %d submissions were sent", held.Load(), tenants*each)
	}
}

func TestABulkUploadIsNotMadeBusyByItself(t *testing.T) {
	url, release := stuck(t)
	c := must(client.New(client.Config{
		Gateways: []string{url}, Pinned: pins(), Unsalted: true, OnBusy: func(refusal *client.Error) error { return refusal },
	}))
	var uploads sync.WaitGroup
	for range client.MaxSubmitting + 1 {
		uploads.Go(func() {
			if _, err := c.Submit(t.Context(), proved().requests[0]); err != nil {
				t.Error(err)
			}
		})
	}
	time.Sleep(2 * client.QueueTime)
	release()
	uploads.Wait()
}

func TestResultsDoNotShareAConnectionWithSubmissions(t *testing.T) {
	var methods sync.Map
	c := connect((&gateway{before: func(_ http.ResponseWriter, r *http.Request) bool {
		if first, _ := methods.LoadOrStore(r.RemoteAddr, r.Method); first != r.Method {
			t.Errorf("%s and %s came on one connection", first, r.Method)
		}
		return false
	}}).start(t))
	must(c.Score(t.Context(), proved().requests[0]))
}

func TestAnOverloadIsNotMultipliedByTheGateways(t *testing.T) {
	var calls atomic.Int32
	var urls []string
	for range 6 {
		urls = append(urls, (&gateway{before: func(w http.ResponseWriter, r *http.Request) bool {
			calls.Add(1)
			return answering(429)(w, r)
		}}).start(t))
	}
	const tries = 20
	c := connect(urls...)
	for range tries {
		if _, err := c.TrySubmit(t.Context(), proved().requests[0]); !errors.Is(err, client.ErrBusy) {
			t.Fatal(err)
		}
	}
	if n := calls.Load(); n > 2*tries {
		t.Errorf("%d refused requests took %d calls", tries, n)
	}
}

func TestALiveRequestPassesItsTenantsStandardOnes(t *testing.T) {
	standard, live := *proved().requests[0], *proved().requests[1]
	standard.ServiceClass, live.ServiceClass = "standard", "live"
	ctx, release := context.WithCancel(t.Context())
	defer release()
	held := make(chan bool, client.MaxSubmitting)
	c := connect((&gateway{before: func(_ http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodPut && r.URL.Path == "/v1/requests/"+standard.ID {
			held <- true
			<-ctx.Done()
		}
		return false
	}}).start(t))
	for range client.MaxSubmitting {
		go func() { c.TrySubmit(ctx, &standard); held <- false }()
		<-held
	}
	if _, err := c.TrySubmit(ctx, &live); err != nil {
		t.Error(err)
	}
}

func TestOneTenantsFloodRefusesNoOtherTenant(t *testing.T) {
	ctx, release := context.WithCancel(t.Context())
	defer release()
	held := make(chan bool, 2*client.MaxSubmitting)
	c := connect((&gateway{before: func(_ http.ResponseWriter, r *http.Request) bool {
		if r.Header.Get("Authorization") == "Bearer flood" {
			held <- true
			<-ctx.Done()
		}
		return false
	}}).start(t))
	for range client.MaxSubmitting {
		go func() { c.As("alice", "flood").TrySubmit(ctx, proved().requests[0]); held <- false }()
		<-held
	}
	for i := range 100 {
		if _, err := c.As("alice", fmt.Sprint("token-", i)).TrySubmit(ctx, proved().requests[1]); err != nil {
			t.Fatal(err)
		}
	}
}

func TestEachClassSaysItsNameAndLiveRequestsHaveTheirOwnConnection(t *testing.T) {
	var addresses sync.Map // by class
	c := connect((&gateway{before: func(w http.ResponseWriter, r *http.Request) bool {
		addresses.Store(r.Header.Get(api.HeaderClass), r.RemoteAddr)
		return answering(http.StatusConflict)(w, r)
	}}).start(t))
	standard := *proved().requests[0]
	standard.ServiceClass = "standard"
	c.TrySubmit(t.Context(), &standard)
	c.TrySubmit(t.Context(), proved().requests[1])
	c.TrySubmitJob(t.Context(), client.Job{ID: "night", Model: "fraud", ServiceClass: "bulk", Requests: proved().requests})
	distinct := map[any]bool{}
	for _, class := range []string{"live", "standard", "bulk"} {
		if address, said := addresses.Load(class); !said || distinct[address] {
			t.Errorf("%s came from %v", class, address)
		} else {
			distinct[address] = true
		}
	}
}
