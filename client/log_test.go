package client_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/note"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/storage/body"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/translog/logtest"
	"github.com/sliceproof/sliceproof/receipt/logproof"
)

func header(i int) store.Header {
	f := proved()
	return store.Header{
		Key: store.Key{Tenant: "alice", ID: f.requests[i].ID}, Model: f.card.Commitment(),
		InputCommitment: f.batch.Entries[i].InputCommitment, Fingerprint: f.requests[i].Fingerprint(),
	}
}

// decide logs the results of some requests, each in a segment of its own.
func decide(h *logtest.History, requests ...int) *logtest.History {
	h.Card = proved().card
	for _, i := range requests {
		h.Prove(time.Now(), proved().batch, header, i)
	}
	return h
}

func logFailure(h *logtest.History, request store.Header) *logtest.History {
	return h.Decide(time.Now(), body.Draft{Failures: []body.Failure{{Request: &store.Request{Header: request}, Reason: "too late"}}})
}

// logging is a gateway that serves a history's log. lie may answer a call in its place.
func logging(t *testing.T, h *logtest.History, lie func(http.ResponseWriter, *http.Request) bool) string {
	return logged(h, lie).start(t)
}

func logged(h *logtest.History, lie func(http.ResponseWriter, *http.Request) bool) *gateway {
	log := h.Log()
	return &gateway{before: func(w http.ResponseWriter, r *http.Request) bool {
		ctx, id := r.Context(), strings.Split(strings.TrimPrefix(r.URL.Path, "/v1/requests/"), "/")[0]
		switch {
		case lie != nil && lie(w, r):
		case r.Method == http.MethodPut:
			h := header(must(strconv.Atoi(id)))
			w.WriteHeader(http.StatusAccepted)
			acceptance := string(must(log.Acceptance(ctx, store.Status{Header: h})))
			json.NewEncoder(w).Encode(api.Outcome{ID: id, ModelCommitment: h.Model, InputCommitment: h.InputCommitment, Acceptance: acceptance})
		case strings.HasSuffix(r.URL.Path, "/inclusion"):
			for _, s := range h.Segments {
				if key := s.Outcomes[0].Header.Key; key.ID == id {
					w.Write(must(log.Inclusion(ctx, s.Number, key)))
				}
			}
		case r.URL.Path == "/v1/consistency":
			from, to := must(strconv.ParseUint(r.FormValue("from"), 10, 64)), must(strconv.ParseUint(r.FormValue("to"), 10, 64))
			if to > h.Size() {
				answering(http.StatusBadRequest)(w, r)
			} else {
				w.Write(must(log.Consistency(ctx, from, to)))
			}
		default:
			return false
		}
		return true
	}}
}

func watching(url string, checkpoint []byte) *client.Client {
	return must(client.New(client.Config{
		Gateways: []string{url}, Tenant: "alice", Pinned: pins(), Unsalted: true,
		LogKey: logtest.PublicKey, Checkpoint: checkpoint, Patience: time.Second,
	}))
}

func TestTheClientKeepsItsLargestCheckpoint(t *testing.T) {
	h := decide(logtest.New(), 0, 1, 2, 3, 4)
	c := watching(logging(t, h, nil), nil)
	for _, i := range []int{1, 3, 0, 3} {
		if r := must(c.Score(t.Context(), proved().requests[i])); r.Logged.Segment != int64(i+1) {
			t.Errorf("request %d is logged as %+v", i, r.Logged)
		}
	}
	if want := must(h.Log().Checkpoint(t.Context(), 4)); !bytes.Equal(c.Checkpoint(), want) {
		t.Errorf("the checkpoint is %s", c.Checkpoint())
	}
}

func TestNoResultIsAcceptedFromAnotherHistory(t *testing.T) {
	h := decide(logtest.New(), 0, 1, 2)
	kept := must(h.Log().Checkpoint(t.Context(), 3))
	restored, unlogged := decide(h.Fork(3), 7), decide(h.Fork(3), 6)
	restored.Current.Counter++
	misnamed := h.Fork(3).Prove(time.Now(), proved().batch, func(i int) store.Header {
		other := header(i)
		other.Fingerprint[0]++
		return other
	}, 7)
	refuse := func(path string, code int) func(http.ResponseWriter, *http.Request) bool {
		return func(w http.ResponseWriter, r *http.Request) bool {
			return strings.HasSuffix(r.URL.Path, path) && answering(code)(w, r)
		}
	}
	for name, c := range map[string]struct {
		url  string
		want error
	}{
		"the true history":         {logging(t, decide(h.Fork(3), 7), nil), nil},
		"a longer fork":            {logging(t, decide(h.Fork(2), 5, 7), nil), client.ErrFork},
		"two roots for one size":   {logging(t, decide(h.Fork(2), 7), nil), client.ErrFork},
		"a shorter fork":           {logging(t, decide(h.Fork(1), 7), nil), client.ErrFork},
		"a fork that never proves": {logging(t, decide(h.Fork(2), 5, 7), refuse("consistency", 503)), client.ErrUnreachable},
		"a restore":                {logging(t, restored, nil), client.ErrNewIncarnation},
		"a receipt made offline":   {logging(t, unlogged, nil), client.ErrUnverified},
		"another fingerprint":      {logging(t, misnamed, nil), client.ErrUnverified},
		"an unsigned 202":          {new(gateway).start(t), client.ErrUnverified},
	} {
		watcher := watching(c.url, kept)
		_, err := watcher.Score(t.Context(), proved().requests[7])
		if !errors.Is(err, c.want) || err != nil && !bytes.Equal(watcher.Checkpoint(), kept) {
			t.Errorf("%s: %v; want %v", name, err, c.want)
		}
	}
}

// An operator could otherwise keep a score from its tenant, or its failures from a regulator.
func TestAFailureMustBeInTheLog(t *testing.T) {
	h := decide(logtest.New(), 0, 1)
	kept := must(h.Log().Checkpoint(t.Context(), 2))
	fail := func(h *logtest.History, change func(*store.Header)) *logtest.History {
		request := header(7)
		change(&request)
		return logFailure(h, request)
	}
	truly := func(*store.Header) {}
	gone := func(w http.ResponseWriter, r *http.Request) bool {
		return strings.HasSuffix(r.URL.Path, "/receipt") && answering(http.StatusGone)(w, r)
	}
	for name, c := range map[string]struct {
		*logtest.History
		want error
	}{
		"a true failure":      {fail(h.Fork(2), truly), client.ErrFailed},
		"no outcome":          {h, client.ErrUnverified},
		"a result":            {decide(h.Fork(2), 7), client.ErrUnverified},
		"in a fork":           {fail(h.Fork(1), truly), client.ErrFork},
		"with no owner":       {h.Fork(2).Add(time.Now(), nil, store.Outcome{Header: header(7), Failure: "too late"}), client.ErrUnverified},
		"another tenant's":    {fail(h.Fork(2), func(h *store.Header) { h.Key.Tenant = "bob" }), client.ErrUnverified},
		"another model's":     {fail(h.Fork(2), func(h *store.Header) { h.Model[0]++ }), client.ErrUnverified},
		"another input's":     {fail(h.Fork(2), func(h *store.Header) { h.InputCommitment[0]++ }), client.ErrUnverified},
		"another fingerprint": {fail(h.Fork(2), func(h *store.Header) { h.Fingerprint[0]++ }), client.ErrUnverified},
	} {
		_, err := watching(logging(t, c.History, gone), kept).Score(t.Context(), proved().requests[7])
		if !errors.Is(err, c.want) || c.want != client.ErrFailed && errors.Is(err, client.ErrFailed) {
			t.Errorf("%s: %v; want %v", name, err, c.want)
		}
	}
}

// A thief who has a retired key can sign any history with it.
func TestARetiredKeyIsGoodOnlyForTheKeptCheckpoint(t *testing.T) {
	h := decide(logtest.New(), 0, 1)
	_, present, _ := note.GenerateKey(rand.Reader, "sliceproof/test")
	c := must(client.New(client.Config{
		Gateways: []string{logging(t, h, nil)}, Pinned: pins(), Unsalted: true,
		LogKey: present + "," + logtest.PublicKey, Checkpoint: must(h.Log().Checkpoint(t.Context(), 1)),
	}))
	if _, err := c.Score(t.Context(), proved().requests[1]); !errors.Is(err, logproof.ErrOtherKey) {
		t.Errorf("got %v", err)
	}
}

func TestASubmissionSucceedsOnlyIfTheOperatorHasSignedForIt(t *testing.T) {
	failed := logFailure(decide(logtest.New(), 0), header(1))
	pending := func(w http.ResponseWriter, r *http.Request) bool { return answering(http.StatusAccepted)(w, r) }
	for name, c := range map[string]struct {
		*logtest.History
		code    int
		receipt func(http.ResponseWriter, *http.Request) bool
		want    error
	}{
		"a result":            {decide(logtest.New(), 0, 1), 200, nil, nil},
		"a failure":           {failed, 200, answering(410), nil},
		"an unlogged result":  {decide(logtest.New(), 0), 200, nil, client.ErrUnverified},
		"an unlogged failure": {decide(logtest.New(), 0), 200, answering(410), client.ErrUnverified},
		"no request":          {decide(logtest.New(), 0), 201, answering(404), client.ErrUnverified},
		"no outcome":          {decide(logtest.New(), 0), 200, pending, client.ErrUnverified},
		"a bare 410":          {decide(logtest.New(), 0, 1), 410, nil, client.ErrUnverified},
	} {
		watcher := watching(logging(t, c.History, func(w http.ResponseWriter, r *http.Request) bool {
			if r.Method != http.MethodPut {
				return c.receipt != nil && strings.HasSuffix(r.URL.Path, "/receipt") && c.receipt(w, r)
			}
			if c.code >= 400 {
				return answering(c.code)(w, r)
			}
			w.WriteHeader(c.code)
			json.NewEncoder(w).Encode(api.Outcome{ID: "1", Status: api.Done, ModelCommitment: header(1).Model, InputCommitment: header(1).InputCommitment})
			return true
		}), nil)
		s, err := watcher.Submit(t.Context(), proved().requests[1])
		if !errors.Is(err, c.want) || errors.Is(err, client.ErrFailed) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
		if err == nil && c.want == nil {
			if _, err := watcher.Wait(t.Context(), s); (err != nil) != (c.History == failed) || err != nil && !errors.Is(err, client.ErrFailed) {
				t.Errorf("%s: the wait gives %v", name, err)
			}
		}
	}
}

// ErrOtherVersion ends a request too, so it needs a signature.
func TestAnIDIsSpentOnAnotherVersionOnlyIfThatIsSigned(t *testing.T) {
	for _, code := range []int{0, 200, 202} {
		url := logging(t, decide(logtest.New(), 0), func(w http.ResponseWriter, r *http.Request) bool {
			if r.Method != http.MethodPut || code == 0 {
				return false
			}
			w.WriteHeader(code)
			json.NewEncoder(w).Encode(api.Outcome{ID: "1", ModelCommitment: header(1).Model, InputCommitment: header(1).InputCommitment})
			return true
		})
		c := must(client.New(client.Config{Gateways: []string{url}, Pinned: client.Pins{"fraud": {{1}}}, Unsalted: true, LogKey: logtest.PublicKey}))
		_, err := c.Submit(t.Context(), proved().requests[1])
		if !errors.Is(err, client.ErrUnverified) || errors.Is(err, client.ErrOtherVersion) != (code == 0) {
			t.Errorf("%d: %v", code, err)
		}
	}
}

func TestARefusedProofOfConsistencyEndsNoRequest(t *testing.T) {
	h := decide(logtest.New(), 0, 1)
	url := logging(t, h, func(w http.ResponseWriter, r *http.Request) bool {
		return r.URL.Path == "/v1/consistency" && answering(http.StatusConflict)(w, r)
	})
	_, err := watching(url, must(h.Log().Checkpoint(t.Context(), 1))).Score(t.Context(), proved().requests[1])
	if !errors.Is(err, client.ErrUnverified) || errors.Is(err, client.ErrConflict) {
		t.Error(err)
	}
}

func TestASharedWaitBringsItsInclusionFiles(t *testing.T) {
	h := decide(logtest.New(), 0, 1, 2)
	kept := must(h.Log().Checkpoint(t.Context(), 3))
	honest, forked := decide(h.Fork(3), 6, 7), decide(h.Fork(2), 5, 6, 7)
	for name, c := range map[string]struct {
		from          *logtest.History
		row, requests int
		want          error
	}{
		"its own":           {honest, 7, 0, nil},
		"another request's": {honest, 6, 1, nil},
		"that of a fork":    {forked, 7, 0, client.ErrFork},
	} {
		var requests atomic.Int32
		watcher := watching(logging(t, honest, func(w http.ResponseWriter, r *http.Request) bool {
			if w.Header().Set(api.HeaderAfter, "3"); strings.HasSuffix(r.URL.Path, "/inclusion") {
				requests.Add(1)
			}
			d, file := decision("7", 7), must(c.from.Log().Inclusion(t.Context(), uint64(c.row-2), header(c.row).Key))
			d.Inclusion, d.Leaf = string(file), must(logproof.ParseInclusion(file)).Leaf.Bytes()
			return r.URL.Query().Get("inclusion") == "true" && json.NewEncoder(w).Encode(api.Decisions{Outcomes: []api.Decision{d}}) == nil
		}), kept)
		client.Crowd(watcher)
		if err := score(t, watcher, proved().requests[7]); !errors.Is(err, c.want) || min(1, int(requests.Load())) != c.requests {
			t.Errorf("%s: %v, after %d calls for the file", name, err, requests.Load())
		}
	}
}

func TestTheLogIsAskedWhileTheSealIsOnItsWay(t *testing.T) {
	asked, tell := context.WithTimeout(t.Context(), time.Minute)
	defer tell()
	must(watching(logging(t, decide(logtest.New(), 0), func(_ http.ResponseWriter, r *http.Request) bool {
		if strings.HasSuffix(r.URL.Path, "/inclusion") {
			tell()
		} else if strings.HasSuffix(r.URL.Path, "/proof") {
			<-asked.Done()
		}
		return false
	}), nil).Score(t.Context(), proved().requests[0]))
	if asked.Err() != context.Canceled {
		t.Error("the client waited for the seal first")
	}
}

// BenchmarkLoneResult is what a tenant with one request in a stack waits once that is decided, if each call takes 30 ms.
func BenchmarkLoneResult(b *testing.B) {
	h := decide(logtest.New(), 0, 1)
	kept := must(h.Log().Checkpoint(b.Context(), 1))
	url := logged(h, func(http.ResponseWriter, *http.Request) bool { time.Sleep(30 * time.Millisecond); return false }).start(b)
	for b.Loop() {
		b.StopTimer()
		c := watching(url, kept)
		s := must(c.Submit(b.Context(), proved().requests[1]))
		_, before := c.Traffic()
		b.StartTimer()
		must(c.Wait(b.Context(), s))
		_, after := c.Traffic()
		b.ReportMetric(float64(after-before), "B/result")
		c.Close()
	}
}
