package gateway

import (
	"context"
	"encoding/json"
	"testing"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/receipt/logproof"
)

func TestEveryGatewayGivesTheSameLog(t *testing.T) {
	h := newHarness(t)
	g, card := h.start(), h.activate(2)
	key, err := logproof.ParseKey(h.LogKey)
	h.must(err)
	checkpoint := func(g *front) logproof.Checkpoint {
		c, err := key.OpenCheckpoint([]byte(g.call(bob, "GET /v1/checkpoint", "").is(200).body))
		h.must(err)
		return c
	}
	empty := checkpoint(g)

	var accepted api.Outcome
	h.must(json.Unmarshal([]byte(g.call(alice, "PUT /v1/requests/a", claim("1, 2")).is(202).body), &accepted))
	a, err := key.OpenAcceptance([]byte(accepted.Acceptance))
	if err != nil || a.Origin != empty.Origin || a.Tenant != alice || a.ID != "a" || a.InputCommitment != accepted.InputCommitment || a.Time.IsZero() {
		t.Errorf("the acceptance is %+v, %v", a, err)
	}
	g.call(alice, "PUT /v1/requests/b", claim("3, 4")).is(202)
	g.call(alice, "GET /v1/requests/a/inclusion", "").is(202)
	h.finish(card, nil, "a")
	first := checkpoint(g)
	h.fail("b")

	result := g.call(alice, "GET /v1/requests/a/inclusion", "").is(200).body
	failure := g.call(alice, "GET /v1/requests/b/inclusion", "").is(200).body
	request, _ := receipt.ParseRequest([]byte(claim("1, 2")))
	request.Salt = g.saltOf("a")
	_, err = key.VerifyReceipt([]byte(result), []byte(g.call(alice, "GET /v1/requests/a/receipt", "").body), new(request.Fingerprint()))
	h.must(err)
	in, err := logproof.ParseInclusion([]byte(failure))
	h.must(err)
	second, err := in.Verify(key)
	h.must(err)

	for _, g := range []*front{h.start(), g} {
		h.must(second.Extends(first, []byte(g.call(alice, "GET /v1/consistency?from=1&to=2", "").is(200).body)))
		g.call(alice, "GET /v1/requests/a/inclusion", "").is(200, result)
		g.call(alice, "GET /v1/requests/b/inclusion", "").is(200, failure)
		if got := checkpoint(g); got != second || empty.Size != 0 {
			t.Errorf("the checkpoint is %+v, want %+v", got, second)
		}
	}
	g.call(bob, "GET /v1/requests/a/inclusion", "").is(404)
	g.call("", "GET /v1/checkpoint", "").is(401)
	g.call(alice, "GET /v1/consistency?from=0&to=2", "").is(200)
	for _, query := range []string{"from=2&to=1", "from=1&to=3", "from=-1&to=1", "to=1"} {
		g.call(alice, "GET /v1/consistency?"+query, "").is(400)
	}
}

// headlessStores serve what has been committed, but can't say where the log ends, as when there is no quorum.
type headlessStores struct{ store.Store }

func (headlessStores) Head(context.Context) (uint64, error) { return 0, store.ErrUnavailable }

func (headlessStores) WaitHead(context.Context, uint64) (store.News, error) {
	return store.News{}, store.ErrUnavailable
}

func TestARestartedGatewayProvesConsistencyWithNoQuorum(t *testing.T) {
	h := newHarness(t)
	g, card := h.start(), h.activate(1)
	for _, id := range []string{"a", "b"} {
		g.call(alice, "PUT /v1/requests/"+id, claim("1")).is(202)
		h.finish(card, nil, id)
	}
	const line = "GET /v1/consistency?from=1&to=2"
	want := g.call(alice, line, "").is(200).body
	h.wrapStores = func(s store.Store) store.Store { return headlessStores{s} }
	g = h.start()
	g.call(alice, line, "").is(200, want)
	g.call(alice, "GET /v1/consistency?from=1&to=3", "").is(503) // a 400 would tell a client of a fork
}
