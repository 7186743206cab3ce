package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/storage/translog/logtest"
	"github.com/sliceproof/sliceproof/receipt"
)

type lie = func(http.ResponseWriter, *http.Request) bool

// page answers every call as a proxy does that has lost its gateway.
func page(code int) lie {
	return func(w http.ResponseWriter, _ *http.Request) bool {
		w.WriteHeader(code)
		io.WriteString(w, "<html>Sorry</html>")
		return true
	}
}

// flipping serves the honest gateway's answers, each with one bit wrong.
func flipping(honest *gateway) lie {
	return func(w http.ResponseWriter, r *http.Request) bool {
		answer := httptest.NewRecorder()
		honest.ServeHTTP(answer, r)
		body := answer.Body.Bytes()
		body[len(body)-20] ^= 1
		w.Header().Set(api.HeaderProof, answer.Header().Get(api.HeaderProof))
		w.WriteHeader(answer.Code)
		w.Write(body)
		return true
	}
}

func TestNoAnswerOfOneGatewayEndsARequestBesideAnHonestOne(t *testing.T) {
	h := decide(logtest.New(), 0, 1, 2, 3)
	flipped := flipping(logged(h, nil))
	for ending, lies := range map[string][]lie{
		"":             {page(200), page(400), page(404), page(413)},
		"/1":           {flipped, answering(400), answering(403), answering(409), answering(412)},
		"/card":        {flipped},
		"/receipt":     {flipped, answering(410)},
		"/proof":       {flipped},
		"/inclusion":   {flipped},
		"/consistency": {flipped, answering(400)},
	} {
		for i, lie := range lies {
			// The liar is whichever gateway is asked first.
			var liar atomic.Int32
			start := func(g int32) string {
				return logging(t, h, func(w http.ResponseWriter, r *http.Request) bool {
					return strings.HasSuffix(r.URL.Path, ending) && (liar.CompareAndSwap(0, g) || liar.Load() == g) && lie(w, r)
				})
			}
			c := must(client.New(client.Config{
				Gateways: []string{start(1), start(2)}, Tenant: "alice", Pinned: pins(), Unsalted: true,
				LogKey: logtest.PublicKey, Checkpoint: must(h.Log().Checkpoint(t.Context(), 1)),
			}))
			if _, err := c.Score(t.Context(), proved().requests[1]); err != nil || liar.Load() == 0 {
				t.Errorf("lie %d at %q, by gateway %d: %v", i, ending, liar.Load(), err)
			}
		}
	}
}

func TestAProxysPageSaysNothingOfARequest(t *testing.T) {
	for _, code := range []int{200, 400, 404, 409, 410, 413} {
		c := must(client.New(client.Config{Gateways: []string{(&gateway{before: page(code)}).start(t)}, Pinned: pins(), Unsalted: true, Patience: time.Millisecond}))
		_, submitted := c.Submit(t.Context(), proved().requests[0])
		_, asked := c.Known(t.Context(), "0")
		for _, err := range []error{submitted, asked, c.Activate(t.Context(), "fraud", proved().card.Commitment())} {
			if !errors.Is(err, client.ErrUnreachable) && !errors.Is(err, client.ErrUnverified) {
				t.Errorf("%d: %v", code, err)
			}
		}
	}
}

func TestARefusalStandsBesideAGatewayThatIsDown(t *testing.T) {
	c := connect((&gateway{before: answering(409)}).start(t), nobody)
	if _, err := c.Submit(t.Context(), proved().requests[0]); !errors.Is(err, client.ErrConflict) {
		t.Error(err)
	}
}

func TestAnUnprovedAnswerHidesNoRefusal(t *testing.T) {
	c := connect((&gateway{before: answering(404)}).start(t), (&gateway{before: page(200)}).start(t))
	for id := range 20 { // which begin at either gateway
		if known, err := c.Known(t.Context(), fmt.Sprint(id)); known || err != nil {
			t.Fatal(known, err)
		}
	}
}

func TestOnlyTheLogDecidesBetweenPendingAndFailed(t *testing.T) {
	failed := logFailure(logtest.New(), header(1))
	for h, want := range map[*logtest.History]error{failed: client.ErrFailed, decide(logtest.New(), 1): nil} {
		var polls atomic.Int32
		pending := func(w http.ResponseWriter, r *http.Request) bool {
			return strings.HasSuffix(r.URL.Path, "/receipt") && (h == failed || polls.Add(1) <= 2) && answering(202)(w, r)
		}
		c := must(client.New(client.Config{
			Gateways: []string{logging(t, h, at("/receipt", 410)), logging(t, h, pending)}, Tenant: "alice", Pinned: pins(), Unsalted: true, LogKey: logtest.PublicKey,
		}))
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if _, err := c.Score(ctx, proved().requests[1]); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}

func TestAFalseAnswerDoesNotStandWhileTheHonestGatewayIsAwayForAMoment(t *testing.T) {
	var calls atomic.Int32
	liar := (&gateway{before: page(200)}).start(t)
	honest := (&gateway{before: func(w http.ResponseWriter, r *http.Request) bool { return calls.Add(1)%2 == 1 && answering(503)(w, r) }}).start(t)
	if _, err := connect(liar, honest).Score(t.Context(), proved().requests[0]); err != nil {
		t.Error(err)
	}
	c := must(client.New(client.Config{Gateways: []string{liar, nobody}, Pinned: pins(), Unsalted: true, Patience: 300 * time.Millisecond}))
	if _, err := c.Score(t.Context(), proved().requests[0]); !errors.Is(err, client.ErrUnverified) {
		t.Errorf("beside a gateway that stays away: %v", err)
	}
}

// impatient has the log's key, and would fail a test by waiting for a gateway that is down.
func impatient(t *testing.T, pinned client.Pins, urls ...string) (*client.Client, context.Context) {
	ctx, cancel := context.WithTimeout(t.Context(), 40*time.Second)
	t.Cleanup(cancel)
	return must(client.New(client.Config{Gateways: urls, Tenant: "alice", Pinned: pinned, Unsalted: true, LogKey: logtest.PublicKey, Patience: time.Hour})), ctx
}

func TestAnIDThatWasSpentOnAnotherVersionWaitsForNoGateway(t *testing.T) {
	c, ctx := impatient(t, client.Pins{"fraud": {{1}}}, logging(t, decide(logtest.New(), 1), nil), nobody)
	if _, err := c.Submit(ctx, proved().requests[1]); !errors.Is(err, client.ErrOtherVersion) {
		t.Error(err)
	}
}

func TestARefusalStandsBesideAGatewayThatIsAlwaysBusy(t *testing.T) {
	c, ctx := impatient(t, pins(), (&gateway{before: answering(400)}).start(t), (&gateway{before: page(429)}).start(t))
	if _, err := c.Submit(ctx, proved().requests[1]); !errors.Is(err, &client.Error{Status: 400}) {
		t.Error(err)
	}
}

func TestOnlyAGatewayCanSayThatAnIDIsFree(t *testing.T) {
	_, err := connect((&gateway{before: page(429)}).start(t)).TrySubmit(t.Context(), proved().requests[1])
	if errors.Is(err, client.ErrBusy) || !errors.Is(err, client.ErrTryLater) {
		t.Error(err)
	}
}

func TestThePageOfAProxyThatPassesOtherCallsOnIsAboutTheCall(t *testing.T) {
	c, ctx := impatient(t, pins(), (&gateway{before: func(w http.ResponseWriter, r *http.Request) bool {
		return listsModels(w, r) || r.Method == http.MethodPut && page(413)(w, r) || page(404)(w, r)
	}}).start(t))
	if _, err := c.Submit(ctx, proved().requests[1]); !errors.Is(err, &client.Error{Status: 413}) {
		t.Error(err)
	}
	if known, err := c.Known(ctx, "1"); known || err != nil {
		t.Error(known, err)
	}
}

func TestAProxyThatBarsACallHidesNoOtherGateway(t *testing.T) {
	barred := &gateway{before: func(w http.ResponseWriter, r *http.Request) bool { return listsModels(w, r) || page(403)(w, r) }}
	c := connect(barred.start(t), (&gateway{before: func(w http.ResponseWriter, r *http.Request) bool {
		json.NewEncoder(w).Encode(api.Version{Name: strings.Split(r.URL.Path, "/")[4]})
		return true
	}}).start(t))
	for name := range 20 { // which begin at either gateway
		if _, err := c.Publish(t.Context(), fmt.Sprint(name), nil, nil); err != nil {
			t.Fatal(err)
		}
	}
}

func TestAProxysRefusalDoesNotStandForAGatewayWhoseAnswerWasLost(t *testing.T) {
	for _, code := range []int{403, 429} {
		barred := &gateway{before: func(w http.ResponseWriter, r *http.Request) bool { return listsModels(w, r) || page(code)(w, r) }}
		var calls atomic.Int32
		c := connect(barred.start(t), (&gateway{before: func(w http.ResponseWriter, r *http.Request) bool {
			if listsModels(w, r) {
				return true
			}
			if calls.Add(1) == 1 {
				return page(502)(w, r)
			}
			json.NewEncoder(w).Encode(api.Version{Name: "fraud", Commitment: header(1).Model})
			return true
		}}).start(t))
		if err := c.Activate(t.Context(), "fraud", header(1).Model); err != nil {
			t.Error(code, err)
		}
	}
}

func TestASubmissionNamesTheTenantOfItsSalt(t *testing.T) {
	address := (&gateway{before: func(w http.ResponseWriter, r *http.Request) bool {
		return r.Header.Get(api.HeaderTenant) == "not+alice" && answering(403)(w, r)
	}}).start(t)
	c := must(client.New(client.Config{Gateways: []string{address}, Tenant: "not alice", Pinned: pins(), Unsalted: true}))
	if _, err := c.Submit(t.Context(), proved().requests[0]); !errors.Is(err, &client.Error{Status: 403}) {
		t.Error(err)
	}
}

func TestAnOutcomeOfAnyLengthShowsThatARequestIsRecorded(t *testing.T) {
	outputs := []receipt.Tensor{{Name: strings.Repeat("y", 17<<20)}}
	c := connect((&gateway{before: func(w http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path != "/v1/requests/1" {
			return false
		}
		json.NewEncoder(w).Encode(api.Outcome{ID: "1", Status: api.Done, ModelCommitment: header(1).Model, InputCommitment: header(1).InputCommitment, Outputs: outputs})
		return true
	}}).start(t))
	if s, err := c.Submit(t.Context(), proved().requests[1]); err != nil || !s.Decided {
		t.Error(s.Decided, err)
	}
	if known, err := c.Known(t.Context(), "1"); err != nil || !known {
		t.Error(known, err)
	}
}

func TestAPageOfJSONIsNoAnswer(t *testing.T) {
	c := connect((&gateway{before: func(w http.ResponseWriter, _ *http.Request) bool {
		io.WriteString(w, `{"status": "maintenance"}`)
		return true
	}}).start(t))
	_, known := c.Known(t.Context(), "1")
	_, listed := c.Models(t.Context())
	_, published := c.Publish(t.Context(), "fraud", nil, nil)
	for i, err := range []error{known, listed, published, c.Activate(t.Context(), "fraud", proved().card.Commitment())} {
		if !errors.Is(err, client.ErrUnverified) {
			t.Errorf("call %d: %v", i, err)
		}
	}
}

func TestALiarCannotHoldARequestByFailingTheCallThatChecksItsLie(t *testing.T) {
	h := decide(logtest.New(), 1)
	for ending, lie := range map[string]lie{
		"/1":       func(w http.ResponseWriter, _ *http.Request) bool { io.WriteString(w, "{}"); return true },
		"/receipt": answering(410),
	} {
		var liar, polls atomic.Int32
		start := func(g int32) string {
			return logging(t, h, func(w http.ResponseWriter, r *http.Request) bool {
				switch path := r.URL.Path; {
				case strings.HasSuffix(path, ending) && (liar.CompareAndSwap(0, g) || liar.Load() == g):
					return lie(w, r)
				case liar.Load() == g:
					return answering(503)(w, r)
				case strings.HasSuffix(path, "/card") && !strings.Contains(path, proved().card.Commitment().String()):
					return answering(404)(w, r)
				case strings.HasSuffix(path, "/receipt") && polls.Add(1) == 1 || strings.HasSuffix(path, "/inclusion") && polls.Load() == 1:
					return answering(202)(w, r)
				}
				return false
			})
		}
		c, ctx := impatient(t, pins(), start(1), start(2))
		if _, err := c.Score(ctx, proved().requests[1]); err != nil {
			t.Errorf("a lie at %q: %v", ending, err)
		}
	}
}

func TestAFailureInAnotherHistoryIsAFork(t *testing.T) {
	if err := scoreBesideAForkedFailure(t, true, 0); !errors.Is(err, client.ErrFork) {
		t.Error(err)
	}
}

func TestASignedFailureIsNotSetAsideBecauseItsProofOfConsistencyIsWithheld(t *testing.T) {
	if err := scoreBesideAForkedFailure(t, false, 0, 2); err == nil || !strings.Contains(err.Error(), "The client's checkpoint") {
		t.Error(err)
	}
}

// scoreBesideAForkedFailure has one gateway show a request's failure after the results of others, in a history that is not the
// client's. The other gateway has its result, or says that it is pending. Neither gives a proof of consistency.
func scoreBesideAForkedFailure(t *testing.T, pending bool, others ...int) error {
	h := decide(logtest.New(), 0, 1)
	forked := logFailure(decide(logtest.New(), others...), header(1))
	var liar atomic.Int32
	start := func(g int32) string {
		other := logged(forked, at("/receipt", 410))
		return logging(t, h, func(w http.ResponseWriter, r *http.Request) bool {
			if at("/consistency", 503)(w, r) {
				return true
			}
			if strings.HasSuffix(r.URL.Path, "/receipt") {
				liar.CompareAndSwap(0, g)
			}
			if liar.Load() == g {
				other.ServeHTTP(w, r)
				return true
			}
			return pending && at("/receipt", 202)(w, r)
		})
	}
	c := must(client.New(client.Config{
		Gateways: []string{start(1), start(2)}, Tenant: "alice", Pinned: pins(), Unsalted: true,
		LogKey: logtest.PublicKey, Checkpoint: must(h.Log().Checkpoint(t.Context(), 2)), Patience: time.Second,
	}))
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	_, err := c.Score(ctx, proved().requests[1])
	return err
}

func TestNoForkIsReportedWhileTheHonestGatewayIsAwayForAMoment(t *testing.T) {
	h := decide(logtest.New(), 0, 1)
	var calls atomic.Int32
	honest := logging(t, h, func(w http.ResponseWriter, r *http.Request) bool {
		return r.URL.Path == "/v1/consistency" && calls.Add(1) == 1 && answering(503)(w, r)
	})
	c := must(client.New(client.Config{
		Gateways: []string{logging(t, h, at("/consistency", 400)), honest}, Tenant: "alice", Pinned: pins(), Unsalted: true,
		LogKey: logtest.PublicKey, Checkpoint: must(h.Log().Checkpoint(t.Context(), 1)),
	}))
	if _, err := c.Score(t.Context(), proved().requests[1]); err != nil {
		t.Error(err)
	}
}

// The first gateway to be asked shows the failure, and the other the result, under the same checkpoint.
func TestALogThatHasBothAResultAndAFailureIsAFork(t *testing.T) {
	h := logFailure(decide(logtest.New(), 0, 1), header(1))
	var first atomic.Int32
	start := func(g int32) string {
		return logging(t, h, func(w http.ResponseWriter, r *http.Request) bool {
			if strings.HasSuffix(r.URL.Path, "/receipt") {
				first.CompareAndSwap(0, g)
			}
			segment := uint64(2)
			if first.Load() == g {
				segment = 3
			}
			if strings.HasSuffix(r.URL.Path, "/inclusion") {
				w.Write(must(h.Log().Inclusion(r.Context(), segment, header(1).Key)))
				return true
			}
			return first.Load() == g && at("/receipt", 410)(w, r)
		})
	}
	c := must(client.New(client.Config{
		Gateways: []string{start(1), start(2)}, Tenant: "alice", Pinned: pins(), Unsalted: true, LogKey: logtest.PublicKey,
	}))
	if _, err := c.Score(t.Context(), proved().requests[1]); !errors.Is(err, client.ErrFork) {
		t.Error(err)
	}
}

func listsModels(w http.ResponseWriter, r *http.Request) bool {
	if r.URL.Path == "/v1/models" {
		io.WriteString(w, `{"models": []}`)
	}
	return r.URL.Path == "/v1/models"
}

func TestAStaticPageIsWaitedOutAndNoPageIsAFork(t *testing.T) {
	h := decide(logtest.New(), 0, 1)
	for name, proxy := range map[string]lie{
		"a static page": func(w http.ResponseWriter, r *http.Request) bool {
			return r.Method == http.MethodGet && page(200)(w, r) || page(405)(w, r)
		},
		"a page for the consistency": func(w http.ResponseWriter, r *http.Request) bool {
			return listsModels(w, r) || r.URL.Path == "/v1/consistency" && page(400)(w, r)
		},
	} {
		c := must(client.New(client.Config{
			Gateways: []string{logging(t, h, proxy)}, Tenant: "alice", Pinned: pins(), Unsalted: true, Patience: time.Millisecond,
			LogKey: logtest.PublicKey, Checkpoint: must(h.Log().Checkpoint(t.Context(), 1)),
		}))
		if _, err := c.Score(t.Context(), proved().requests[1]); !errors.Is(err, client.ErrUnreachable) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAProxys429SaysNothingOfTheLog(t *testing.T) {
	var calls atomic.Int32
	c := connect((&gateway{before: func(w http.ResponseWriter, r *http.Request) bool { return calls.Add(1) > 1 || page(429)(w, r) }}).start(t))
	if _, err := c.ReadLog(t.Context(), "segments/2"); err != nil {
		t.Error(err)
	}
}
