package gateway

// An expiry frees a name. These tests give it to something else while a call about its first holder is stalled.

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/role/gateway/tokens"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

func (h *harness) expireAll() {
	head, err := h.stores.Head(h.t.Context())
	h.must(err)
	h.must(h.stores.Expire(h.t.Context(), store.PositionAt(time.Unix(1e9, 0), head), time.Now()))
}

// lateStores do something else before they answer a call's second question about a request or a job.
type lateStores struct {
	store.Store
	asked     atomic.Int32
	meanwhile func()
}

func (s *lateStores) ask() {
	if s.asked.Add(1) == 2 {
		s.meanwhile()
	}
}

func (s *lateStores) Job(ctx context.Context, key store.Key) (*store.JobStatus, error) {
	s.ask()
	return s.Store.Job(ctx, key)
}

func (s *lateStores) CancelJob(ctx context.Context, key store.Key, accepted time.Time) (*store.JobStatus, error) {
	s.ask()
	return s.Store.CancelJob(ctx, key, accepted)
}

func (s *lateStores) Accept(ctx context.Context, r store.Request, v store.Version) (store.Status, error) {
	s.ask()
	return s.Store.Accept(ctx, r, v)
}

func (s *lateStores) Read(ctx context.Context, key store.Key) (store.Status, error) {
	if s.asked.Load() > 0 { // those before the acceptance are of other IDs
		s.ask()
	}
	return s.Store.Read(ctx, key)
}

func (h *harness) startStalled(meanwhile func()) *front {
	h.wrapStores = func(s store.Store) store.Store { return &lateStores{Store: s, meanwhile: meanwhile} }
	return h.start()
}

func TestAStalledCallDoesNotAnswerForTheNextRequestOfItsID(t *testing.T) {
	h := newHarness(t)
	h.retention = time.Second
	g, card := h.start(), h.activate(2)
	for _, line := range []string{"PUT /v1/requests/a?wait=600", "POST /v2/models/fraud/infer"} {
		h.startStalled(func() {
			h.finish(card, nil, "a")
			h.expireAll()
			g.call(alice, "PUT /v1/requests/a", claim("3, 4")).is(202)
			h.finish(card, nil, "a")
		}).call(alice, line, `{"id": "a", `+claim("1, 2")[1:]).is(404, "retention")
		h.expireAll()
	}
}

func TestAStalledCallDoesNotAnswerForTheNextJobOfItsName(t *testing.T) {
	h := newHarness(t)
	h.retention = time.Second
	g, card := h.start(), h.activate(2)
	for line, body := range map[string]string{
		putNight + "&wait=600": jobFile(1), "POST /v1/jobs/night/cancel?wait=600": "", "GET /v1/jobs/night/requests/l1?wait=600": "",
	} {
		g.call(alice, putNight, jobFile(1)).is(202)
		h.startStalled(func() {
			h.finishRequests(card, nil, h.lines("night", 1))
			h.expireAll()
			g.call(alice, putNight, jobLine("l1", "3, 4")).is(202)
			h.finishRequests(card, nil, h.lines("night", 1))
		}).call(alice, line, body).is(404, "no_such_job")
		h.expireAll()
	}
}

func TestAStalledStreamDoesNotGoOnIntoTheNextJobOfItsName(t *testing.T) {
	h := newHarness(t)
	h.retention = time.Second
	g, card := h.start(), h.activate(2)
	g.call(alice, putNight, jobFile(2)).is(202)
	h.finishRequests(card, nil, h.lines("night", 1))
	answer := evictingRecorder{httptest.NewRecorder(), sync.OnceFunc(func() {
		h.finishRequests(card, nil, h.lines("night", 2))
		h.expireAll()
		g.call(alice, putNight, jobLine("other1", "3, 4")+jobLine("other2", "3, 4")).is(202)
		h.finishRequests(card, nil, h.lines("night", 1, 2))
	})}
	request := httptest.NewRequest("GET", "/v1/jobs/night/results?wait=600", nil)
	request.Header.Set("Authorization", "Bearer "+h.Tenants[alice])
	defer func() {
		if end := recover(); end != http.ErrAbortHandler || strings.Count(answer.Body.String(), "\n") != 1 {
			t.Errorf("the stream had %s, and ended with %v", answer.Body, end)
		}
	}()
	g.handler().ServeHTTP(answer, request)
}

func TestACursorOfJobsDoesNotMoveToTheNextJobOfItsName(t *testing.T) {
	h := newHarness(t)
	h.retention = time.Second
	g, card := h.start(), h.activate(2)
	g.call(alice, putNight, jobFile(1)).is(202)
	var page api.Page[api.Job]
	h.must(json.Unmarshal([]byte(g.call(alice, "GET /v1/jobs", "").is(200).body), &page))
	h.finishRequests(card, nil, h.lines("night", 1))
	h.expireAll()
	g.call(alice, "PUT /v1/jobs/day?model=fraud", jobFile(1)).is(202)
	g.call(alice, putNight, jobFile(1)).is(202)
	g.call(alice, "GET /v1/jobs?after="+page.After, "").is(410, "cursor_expired")
	g.call(alice, "GET /v1/jobs?after=night", "").is(400)
}

func TestA404SaysHowFarOutcomesHaveExpired(t *testing.T) {
	h := newHarness(t)
	h.retention = time.Second
	g, card := h.start(), h.activate(2)
	g.call(alice, "PUT /v1/requests/a", claim("1, 2")).is(202)
	if body := g.call(alice, "GET /v1/requests/b", "").is(404).body; strings.Contains(body, "expired_until") {
		t.Errorf("before any expiry: %s", body)
	}
	h.finish(card, nil, "a")
	h.expireAll()
	for _, path := range []string{"requests/a/receipt", "jobs/night/results"} {
		g.call(alice, "GET /v1/"+path, "").is(404, `"expired_until":"2001-09-09T01:46:40Z"`)
	}
}

func TestAnAuditorIsToldWhereTheLastExpiryIs(t *testing.T) {
	h := newHarness(t)
	h.retention = time.Second
	g, card := h.start(), h.activate(2)
	g.call(alice, "PUT /v1/requests/a", claim("1, 2")).is(202)
	h.finish(card, nil, "a")
	before := g.call(tokens.Admin, "GET /v1/expiry", "").is(200).body
	h.expireAll()
	h.must(h.stores.DestroyPeriods(t.Context(), 0, 0))
	head, err := h.stores.Head(t.Context())
	h.must(err)
	if after := g.call(tokens.Admin, "GET /v1/expiry", "").is(200).body; before != "0\n" || after != fmt.Sprintln(head) {
		t.Errorf("the answers are %q and %q, and the notice is in segment %d", before, after, head)
	}
}
