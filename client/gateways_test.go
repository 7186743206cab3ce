package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
	"unicode"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/receipt"
)

// at answers the calls whose paths have some ending with a status.
func at(ending string, code int) func(http.ResponseWriter, *http.Request) bool {
	return func(w http.ResponseWriter, r *http.Request) bool {
		return strings.HasSuffix(r.URL.Path, ending) && answering(code)(w, r)
	}
}

func TestFollowsNoRedirect(t *testing.T) {
	elsewhere := (&gateway{before: func(_ http.ResponseWriter, r *http.Request) bool {
		t.Errorf("%s %s was sent on", r.Method, r.URL)
		return true
	}}).start(t)
	url := (&gateway{before: func(w http.ResponseWriter, r *http.Request) bool {
		http.Redirect(w, r, elsewhere+r.URL.Path, http.StatusTemporaryRedirect)
		return true
	}}).start(t)
	c := must(client.New(client.Config{Gateways: []string{url}, Pinned: pins(), Unsalted: true, Patience: 300 * time.Millisecond}))
	_, submitted := c.Submit(t.Context(), proved().requests[0])
	if _, listed := c.Models(t.Context()); submitted == nil || listed == nil {
		t.Errorf("got %v and %v", submitted, listed)
	}
}

func TestAGatewaysWordsAreOnePlainLine(t *testing.T) {
	words := "\x1b[2K\r\u009b2K\n1 of 1 verified\u202e" + strings.Repeat(" ", 10000)
	_, refused := connect((&gateway{before: func(w http.ResponseWriter, _ *http.Request) bool {
		w.WriteHeader(http.StatusBadRequest)
		json.NewEncoder(w).Encode(api.Problem{Detail: words})
		return true
	}}).start(t)).Submit(t.Context(), proved().requests[0])
	failed := score(t, crowded(t, func(w http.ResponseWriter, wanted api.Wanted) {
		json.NewEncoder(w).Encode(api.Decisions{Outcomes: []api.Decision{{ID: wanted.IDs[0], Error: words}}})
	}), proved().requests[0])
	for _, err := range []error{refused, failed} {
		if text := err.Error(); len(text) > 2000 || strings.ContainsFunc(text, func(r rune) bool { return !unicode.IsPrint(r) }) {
			t.Errorf("%.100q, of %d bytes", text, len(text))
		}
	}
}

// A gateway that is cut off has not heard of a new token, and a proxy may answer anything for a retired address.
func TestOneGatewayCannotRefuseForAll(t *testing.T) {
	for name, refuse := range map[string]func(http.ResponseWriter, *http.Request) bool{
		"401": answering(401), "410": answering(410), "308": answering(308), "408": answering(408),
		"404 for receipts": at("/receipt", 404), "pending for ever": at("/receipt", 202),
	} {
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		honest := new(gateway).start(t)
		c := connect((&gateway{before: func(w http.ResponseWriter, r *http.Request) bool {
			return !(name == "410" && strings.HasSuffix(r.URL.Path, "/receipt")) && refuse(w, r) // which is a failure
		}}).start(t), honest)
		var all sync.WaitGroup
		for _, request := range proved().requests {
			all.Go(func() {
				if _, err := c.Score(ctx, request); err != nil {
					t.Errorf("%s: %v", name, err)
				}
			})
		}
		all.Wait()
	}
}

func TestATokenThatNoGatewayKnowsIsRefused(t *testing.T) {
	refusing := func() string { return (&gateway{before: answering(401)}).start(t) }
	for _, other := range []string{refusing(), nobody} {
		c := must(client.New(client.Config{Gateways: []string{refusing(), other}, Patience: 300 * time.Millisecond}))
		_, listed := c.Models(t.Context())
		_, asked := c.Status(t.Context())
		if unknown := (&client.Error{Status: 401}); !errors.Is(listed, unknown) || !errors.Is(asked, unknown) {
			t.Errorf("got %v and %v", listed, asked)
		}
	}
}

// Every poll that the gateway holds is cut off, as by a restart or a proxy, for longer than the client's patience.
func TestAPollThatWasHeldIsNotTimeWithoutAGateway(t *testing.T) {
	t.Parallel()
	var held atomic.Int32
	url := (&gateway{before: func(w http.ResponseWriter, r *http.Request) bool {
		switch wait := r.URL.Query().Get("wait"); {
		case wait == "" || held.Load() >= 4:
			return false
		case wait == "0":
			return answering(http.StatusAccepted)(w, r)
		}
		held.Add(1)
		time.Sleep(time.Second)
		panic(http.ErrAbortHandler)
	}}).start(t)
	c := must(client.New(client.Config{Gateways: []string{url}, Tenant: "alice", Pinned: pins(), Unsalted: true, Patience: 500 * time.Millisecond}))
	if _, err := c.Score(t.Context(), proved().requests[0]); err != nil || held.Load() < 4 {
		t.Errorf("after %d polls: %v", held.Load(), err)
	}
}

// The first call for the card stalls, as it seems to if the client itself is paused.
func TestACardIsFetchedAgainAfterAStall(t *testing.T) {
	t.Parallel()
	var cards atomic.Int32
	url := (&gateway{before: func(w http.ResponseWriter, r *http.Request) bool {
		if !strings.HasSuffix(r.URL.Path, "/card") {
			return false
		}
		if cards.Add(1) == 1 {
			<-r.Context().Done()
		}
		time.Sleep(time.Second)
		return false
	}}).start(t)
	c := must(client.New(client.Config{Gateways: []string{url}, Tenant: "alice", Pinned: pins(), Unsalted: true, Patience: time.Second}))
	if _, err := c.Score(t.Context(), proved().requests[0]); err != nil || cards.Load() != 2 {
		t.Errorf("after %d calls for the card: %v", cards.Load(), err)
	}
}

func TestACallGoesOnWhileOthersSucceed(t *testing.T) {
	t.Parallel()
	const patience = 2 * time.Second
	var c *client.Client
	var attempts atomic.Int32
	url := (&gateway{before: func(w http.ResponseWriter, r *http.Request) bool {
		if r.Method != http.MethodPut || !strings.HasSuffix(r.URL.Path, "/0") || attempts.Add(1) > 5 {
			return false
		}
		must(c.Submit(r.Context(), proved().requests[1]))
		return answering(503)(w, r)
	}}).start(t)
	c = must(client.New(client.Config{Gateways: []string{url}, Tenant: "alice", Pinned: pins(), Unsalted: true, Patience: patience}))
	if _, err := c.Submit(t.Context(), proved().requests[0]); err != nil {
		t.Errorf("after %d attempts: %v", attempts.Load(), err)
	}
}

func TestNoGatewayCanAskForALongPause(t *testing.T) {
	_, err := connect((&gateway{before: func(w http.ResponseWriter, r *http.Request) bool {
		w.Header().Set("Retry-After", "86400")
		return answering(429)(w, r)
	}}).start(t)).TrySubmit(t.Context(), proved().requests[0])
	if refusal, ok := errors.AsType[*client.Error](err); !ok || refusal.RetryAfter > 16*time.Second {
		t.Errorf("got %#v", err)
	}
}

func TestAnIDThatMayBeAcceptedIsNeverBusy(t *testing.T) {
	var cards, puts atomic.Int32
	_, err := connect((&gateway{before: func(w http.ResponseWriter, r *http.Request) bool {
		return strings.HasSuffix(r.URL.Path, "/card") && cards.Add(1) == 1 && answering(429)(w, r)
	}}).start(t)).TrySubmit(t.Context(), proved().requests[0])
	if err != nil {
		t.Errorf("a 202, and then a 429 for the card: %v", err)
	}
	_, err = connect((&gateway{before: func(w http.ResponseWriter, r *http.Request) bool {
		return puts.Add(1) == 1 && answering(503)(w, r) || answering(429)(w, r)
	}}).start(t)).TrySubmit(t.Context(), proved().requests[0])
	if err == nil || errors.Is(err, client.ErrBusy) {
		t.Errorf("a 503, which may yet be recorded, and then a 429: %v", err)
	}
}

// An errgroup ends its context with the first error as the cause, and net/http returns that.
func TestOneRequestsRefusalDoesNotPassForAnothers(t *testing.T) {
	ctx, cancel := context.WithCancelCause(t.Context())
	cancel(client.ErrConflict)
	c := connect(new(gateway).start(t))
	for range 20 {
		if _, err := c.TrySubmit(ctx, proved().requests[0]); !errors.Is(err, client.ErrUnreachable) {
			t.Fatal(err)
		}
	}
}

// Each call at a gateway that is cut off may take seconds to fail.
func TestAGatewayThatFailedGetsOnlyProbes(t *testing.T) {
	var down atomic.Bool
	var calls atomic.Int32
	down.Store(true)
	c := connect((&gateway{before: func(w http.ResponseWriter, r *http.Request) bool {
		calls.Add(1)
		return down.Load() && answering(503)(w, r)
	}}).start(t), (&gateway{}).start(t))
	var submissions []client.Submission
	for calls.Load() == 0 || len(submissions) < 32 {
		submissions = append(submissions, must(c.Submit(t.Context(), proved().requests[len(submissions)%8])))
	}
	time.Sleep(client.ExcludeTime)
	calls.Store(0)
	for _, s := range submissions {
		must(c.Wait(t.Context(), s))
	}
	if n := calls.Swap(0); n > 0 {
		t.Errorf("it had %d calls for results", n)
	}
	down.Store(false)
	for i := range 64 {
		r := *proved().requests[0]
		r.ID = fmt.Sprint("0-", i)
		must(c.Submit(t.Context(), &r))
	}
	if n := calls.Load(); n < 2 {
		t.Errorf("it has recovered, and had only %d calls", n)
	}
}

// Bodies that are sent at once share the uplink, and a gateway waits only so long for each.
func TestLargeRequestsAreSentAFewAtATime(t *testing.T) {
	var sending atomic.Int64
	c := connect((&gateway{before: func(w http.ResponseWriter, r *http.Request) bool {
		if n := sending.Add(r.ContentLength); n > 2<<20 {
			t.Errorf("%d bytes are on their way", n)
		}
		time.Sleep(100 * time.Millisecond)
		io.Copy(io.Discard, r.Body)
		sending.Add(-r.ContentLength)
		return answering(400)(w, r)
	}}).start(t))
	var all sync.WaitGroup
	for i := range 8 {
		all.Go(func() {
			image := receipt.Tensor{Name: "x", Shape: []int{1, 400_000}, Datatype: "FP32", Data: make([]float64, 400_000)}
			if _, err := c.Submit(t.Context(), &receipt.Request{ID: fmt.Sprint(i), Model: "fraud", Inputs: []receipt.Tensor{image}}); !errors.Is(err, &client.Error{Status: 400}) {
				t.Error(err)
			}
		})
	}
	all.Wait()
}
