package gateway

import (
	"context"
	"encoding/json"
	"log/slog"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/role/gateway/call"
	"github.com/sliceproof/sliceproof/internal/role/gateway/limit"
	"github.com/sliceproof/sliceproof/internal/role/gateway/tokens"
	"github.com/sliceproof/sliceproof/internal/storage/body"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/storetest"
	"github.com/sliceproof/sliceproof/internal/storage/vault"
	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/receipt/logproof"
)

func (r reply) decisions() (d api.Decisions) {
	r.t.Helper()
	if err := json.Unmarshal([]byte(r.is(200).body), &d); err != nil {
		r.t.Fatal(err)
	}
	return d
}

func TestOneWaitForManyRequests(t *testing.T) {
	h := newHarness(t)
	g, card := h.start(), h.activate(2)
	var after string
	for _, id := range []string{"other", "a", "b", "c"} {
		after = g.call(alice, "PUT /v1/requests/"+id, claim("1, 2")).is(202).header.Get(api.HeaderAfter)
	}
	wanted := `{"ids": ["a", "b", "c", "a", "never"], "after": ` + after + `}`
	if d := g.call(alice, "POST /v1/receipts", wanted).decisions(); len(d.Outcomes) > 0 {
		t.Fatal(d)
	}

	waiting := g.begin("POST /v1/receipts?wait=60", wanted)
	h.finish(card, nil, "other")
	b := h.finish(card, nil, "a", "b")
	h.fail("c")
	d := (<-waiting).decisions()
	if d.After != 2 || len(d.Outcomes) != 2 {
		t.Fatal(d)
	}
	for row, o := range d.Outcomes {
		if !slices.Equal(append(o.Receipt, b.Proof...), b.Tree(card).Receipt(row).Bytes()) || o.Proof.String() != hashOf(string(b.Proof)) {
			t.Errorf("%s has another receipt", o.ID)
		}
	}

	// Any gateway can go on from there, and none tells another tenant.
	h.start().call(alice, "POST /v1/receipts?wait=60", `{"ids": ["c"], "after": 2}`).is(200, `"after":3`, `"error":"too late"`)
	g.call(bob, "POST /v1/receipts?wait=0.1", wanted).is(200, `"outcomes":[]`)

	waiting = g.begin("POST /v1/receipts?wait=60", `{"ids": ["never"], "after": 3}`)
	g.stop()
	(<-waiting).is(200, `"outcomes":[]`)
}

func TestAWithheldResultHidesNoOther(t *testing.T) {
	h := newHarness(t)
	g, card := h.start(), h.activate(2)
	for _, id := range strings.Fields("a b c d e f g open") {
		g.call(alice, "PUT /v1/requests/"+id, claim("1, 2")).is(202)
	}
	h.finish(card, func(b *receipt.Batch, _ []*store.Request) { b.Entries[0].Output[0]++ }, "a", "b")
	h.finish(card, func(b *receipt.Batch, _ []*store.Request) { b.Entries[0].ID = "another"; b.Proof = h.seal(card, b) }, "c", "d")
	h.finish(card, nil, "e", "f")
	h.fail("g")
	g.call(alice, "POST /v1/receipts?wait=60", `{"ids": ["g"], "after": 3}`).is(200, "too late") // so it knows the log's length

	for _, c := range []struct {
		ids, given, withheld string
		after                uint64
	}{
		{"a b c d e f g", "d", "a b c", 0},
		{"a b c e f g", "e f", "a b c", 0},
		{"c g", "g", "c", 1},
		{"c d", "d", "c", 1},
		{"a open", "", "a", 0},
		{"d e", "d", "", 2},
	} {
		d := g.call(alice, "POST /v1/receipts?wait=60", string(call.Encode(api.Wanted{IDs: strings.Fields(c.ids)}))).decisions()
		var given []string
		for _, o := range d.Outcomes {
			if given = append(given, o.ID); o.Error == "" {
				g.call(alice, "GET /v1/requests/"+o.ID+"/receipt?proof=omit", "").is(200, string(o.Receipt))
			}
		}
		if strings.Join(given, " ") != c.given || strings.Join(d.Withheld, " ") != c.withheld || d.After != c.after {
			t.Errorf("asked for %s: given %v, withheld %v, after %d", c.ids, given, d.Withheld, d.After)
		}
	}
	for _, ids := range []string{`"a"`, `"b"`, `"c"`, `"a", "b", "c"`} {
		g.call(alice, "POST /v1/receipts?wait=60", `{"ids": [`+ids+`]}`).is(503)
	}
}

func TestAWaitForManyVerifiesAnUnsoundBatchOnce(t *testing.T) {
	h := newHarness(t)
	g, card := h.start(), h.activate(2)
	for _, id := range []string{"a", "b", "c"} {
		g.call(alice, "PUT /v1/requests/"+id, claim("1, 2")).is(202)
	}
	h.finish(card, func(b *receipt.Batch, _ []*store.Request) { b.Proof[0]++ }, "a", "b", "c")
	g.call(alice, "POST /v1/receipts?wait=60", `{"ids": ["a", "b", "c"]}`).is(503)
	g.call(tokens.Admin, "GET /metrics", "").is(200, "withheld_total 1\n")
}

func TestAskingForAWithheldResultDoesNotFillTheLog(t *testing.T) {
	h := newHarness(t)
	g, card := h.start(), h.activate(2)
	g.call(alice, "PUT /v1/requests/a", claim("1, 2")).is(202)
	h.finish(card, func(b *receipt.Batch, _ []*store.Request) { b.Proof[0]++ }, "a")
	var log strings.Builder
	quiet := h.newGateway()
	h.must(quiet.results.AskHead(t.Context()))
	h.renew(quiet)
	quiet.resources.Lease = func(context.Context) error { return nil } // since nothing renews it
	quiet.log.Logger, quiet.log.sometimes = slog.New(slog.NewTextHandler(&log, nil)), rate.Sometimes{Interval: time.Hour}
	for range 3 {
		r, w := httptest.NewRequest("POST", "/", strings.NewReader(`{"ids": ["a", "other"]}`)), httptest.NewRecorder()
		r.Header.Set("Authorization", "Bearer "+h.Tenants[alice])
		h.must(quiet.handlers.requests.Receipts(call.New(w, r, quiet.resources, quiet.holder)))
	}
	if lines := strings.Count(log.String(), "\n"); lines != 1 {
		t.Errorf("%d lines were logged", lines)
	}
}

func TestAWaitForManyIsBounded(t *testing.T) {
	g := newHarness(t).start()
	for _, body := range []string{`{}`, `{"ids": ["a/b"]}`, `{"ids": ["a"], "after": -1}`, `{"ids": [` + strings.Repeat(`"a",`, api.MaxWanted) + `"a"]}`} {
		g.call(alice, "POST /v1/receipts", body).is(400)
	}
	g.call(alice, "POST /v1/receipts", `{"ids": ["a"], "after": 18446744073709551615}`).is(200, `"outcomes":[]`)
}

// From a cursor of 0, a wait for many would read the whole log before it came to their outcomes.
func TestAGatewayThatHasJustStartedKnowsTheLogsHead(t *testing.T) {
	h := newHarness(t)
	h.activate(2)
	first := h.start()
	first.call(alice, "PUT /v1/requests/a", claim("1, 2")).is(202)
	first.stop()
	h.fail("a")

	// Its follower has yet to hear from a store.
	second := h.newGateway()
	h.renew(second)
	second.resources.Lease = func(context.Context) error { return nil }
	server := httptest.NewServer(second.handler())
	defer server.Close()
	g := &front{h: h, addr: server.Listener.Addr().String()}
	if after := g.call(alice, "PUT /v1/requests/b", claim("1, 2")).is(202).header.Get(api.HeaderAfter); after != "1" {
		t.Errorf("its outcome is said to come after %s", after)
	}
}

func TestAGatewayThatStartsWithoutAQuorumAnswersAResubmission(t *testing.T) {
	t.Parallel()
	c := storetest.Start(t, deploy.Plan{Stores: 3, Tenants: 2})
	h := &harness{Cluster: c, t: t, stores: vault.New(c.Client(), vault.NoMaster)}
	g, card := h.start(), h.activate(2)
	g.call(alice, "PUT /v1/requests/a", claim("1, 2")).is(202)
	h.finish(card, nil, "a")
	outcome := g.call(alice, "GET /v1/requests/a", "").is(200).body
	oneRow := rowsCall("b", 1, "[3, 4]")
	h.infer(g, card, oneRow, "b")
	inferred := g.call(alice, inferFraud, oneRow).is(200).body
	h.WaitRedundant()
	for _, name := range []string{"store-1", "store-2", "store-3"} { // all, or the last two could make a pact and go on
		h.StopStore(name)
	}
	h.StartStore("store-2") // these can't vote without the first, and still confirm a lease
	h.StartStore("store-3")
	g = h.start()
	until(func() bool { return !g.lease.Lost() })
	g.call(alice, "PUT /v1/requests/a", claim("1, 2")).is(200, outcome)
	g.call(alice, inferFraud, oneRow).is(200, inferred)
}

// An errandContext calls ended whenever a context that was derived from it is cancelled.
type errandContext struct {
	context.Context
	ended func()
}

func (errandContext) Value(any) any { return nil } // which hides the context within

func (c errandContext) AfterFunc(func()) (stop func() bool) {
	return func() bool { c.ended(); return true }
}

func TestASegmentThatComesJustAfterASearchDoesNotEndAWait(t *testing.T) {
	h := newHarness(t)
	g, _ := h.start(), h.activate(1)
	g.call(alice, "PUT /v1/requests/a", claim("1")).is(202)
	afterTheSearch := errandContext{t.Context(), sync.OnceFunc(func() {
		h.fail("a")
		until(func() bool { return g.results.Head() == 1 })
	})}
	r, w := httptest.NewRequestWithContext(afterTheSearch, "POST", "/", strings.NewReader(`{"ids": ["a"]}`)), httptest.NewRecorder()
	r.Header.Set("Authorization", "Bearer "+h.Tenants[alice])
	c := call.New(w, r, g.resources, g.holder)
	c.Wait = limit.MaxWait
	h.must(g.handlers.requests.Receipts(c))
	reply{t: t, code: w.Code, body: w.Body.String()}.is(200, `"error":"too late"`)
}

func TestACallerThatHasTheCardNeedNotBeSentItAgain(t *testing.T) {
	h := newHarness(t)
	g, card := h.start(), h.activate(2)
	g.call(alice, "PUT /v1/requests/a", claim("1, 2")).is(202)
	b := h.finish(card, nil, "a")
	own := string(b.Tree(card).Receipt(0).Own())
	for want, got := range map[*string]string{
		new(own):                   string(g.call(alice, "POST /v1/receipts?card=omit&wait=60", `{"ids": ["a"]}`).decisions().Outcomes[0].Receipt),
		new(own):                   g.call(alice, "GET /v1/requests/a/receipt?card=omit&proof=omit", "").is(200).body,
		new(own + string(b.Proof)): g.call(alice, "GET /v1/requests/a/receipt?card=omit", "").is(200).body,
	} {
		if got != *want {
			t.Errorf("got %q, want %q", got, *want)
		}
	}
	g.call(alice, "GET /v1/requests/a/receipt?card=no", "").is(400)
	g.call(alice, "POST /v1/receipts?card=no", `{"ids": ["a"]}`).is(400)
}

func TestAWaitForManyBringsTheirInclusionFiles(t *testing.T) {
	h := newHarness(t)
	g, card := h.start(), h.activate(2)
	g.call(alice, "PUT /v1/requests/a", claim("1, 2")).is(202)
	g.call(alice, "PUT /v1/requests/b", claim("1, 2")).is(202)
	h.finish(card, nil, "a", "b")
	d := g.call(alice, "POST /v1/receipts?wait=60&inclusion=true", `{"ids": ["a", "b"]}`).decisions()
	file, err := logproof.ParseInclusion([]byte(d.Outcomes[0].Inclusion))
	h.must(err)
	file.Leaf, err = logproof.ParseLeaf(d.Outcomes[1].Leaf)
	h.must(err)
	g.call(alice, "GET /v1/requests/b/inclusion", "").is(200, string(file.Bytes()))
}

func TestAWaitForManyThatIsBehindCatchesUpInOneAnswer(t *testing.T) {
	h := newHarness(t)
	g, card := h.start(), h.activate(2)
	for _, id := range strings.Fields("a b other c forged d open") {
		g.call(alice, "PUT /v1/requests/"+id, claim("1, 2")).is(202)
	}
	h.finish(card, nil, "a", "b")
	h.finish(card, nil, "other")
	h.finish(card, nil, "c")
	h.finish(card, func(b *receipt.Batch, _ []*store.Request) { b.Entries[0].Output[0]++ }, "forged")
	h.fail("d")
	g.call(alice, "POST /v1/receipts?wait=60", `{"ids": ["d"], "after": 4}`).is(200, "too late") // so it knows the log's length

	for _, c := range []struct {
		ids, given, withFile, withheld string
		after                          uint64
	}{
		{"a b c d open", "a b c d", "a c d", "", 5},
		{"a open", "a", "a", "", 5},
		{"a c forged d", "a c", "a c", "forged", 3},
	} {
		wanted := string(call.Encode(api.Wanted{IDs: strings.Fields(c.ids)}))
		d := g.call(alice, "POST /v1/receipts?inclusion=true", wanted, api.HeaderSegments, "all").decisions()
		var given, withFile []string
		for _, o := range d.Outcomes {
			if given = append(given, o.ID); o.Inclusion != "" {
				withFile = append(withFile, o.ID)
				g.call(alice, "GET /v1/requests/"+o.ID+"/inclusion", "").is(200, o.Inclusion)
			}
		}
		if strings.Join(given, " ") != c.given || strings.Join(withFile, " ") != c.withFile || strings.Join(d.Withheld, " ") != c.withheld || d.After != c.after {
			t.Errorf("asked for %s: given %v, with files for %v, withheld %v, after %d", c.ids, given, withFile, d.Withheld, d.After)
		}
	}
}

func TestAFlagIsTrueOrFalse(t *testing.T) {
	g := newHarness(t).start()
	g.call(alice, "POST /v1/receipts?inclusion=yes", `{"ids": ["a"]}`).is(400, "inclusion: must be true or false")
	g.call(alice, "GET /v1/checkpoint?witnessed=yes", "").is(400, "witnessed: must be true or false")
	g.call(alice, "GET /v1/checkpoint?witnessed=false", "").is(200)
}

func TestATenantLearnsWhichOfItsIDsAreSpent(t *testing.T) {
	h := newHarness(t)
	g, _ := h.start(), h.activate(2)
	g.call(alice, "PUT /v1/requests/open", claim("1, 2")).is(202)
	g.call(alice, "PUT /v1/requests/failed", claim("1, 2")).is(202)
	h.fail("failed")
	const ids = `{"ids": ["open", "never", "failed"]}`
	g.call(alice, "POST /v1/known", ids).is(200, `{"ids":["failed","open"]}`)
	g.call(bob, "POST /v1/known", ids).is(200, `{"ids":[]}`)
	g.call(alice, "POST /v1/known", `{"ids": ["a/b"]}`).is(400)
}

func TestAnUnsoundBatchHidesNoOtherOfItsSegment(t *testing.T) {
	h := newHarness(t)
	g, card := h.start(), h.activate(2)
	var stack body.Draft
	for _, id := range []string{"a", "b"} {
		g.call(alice, "PUT /v1/requests/"+id, claim("1, 2")).is(202)
		r := &store.Request{Header: h.status(id).Header}
		entry := receipt.Entry{Tenant: alice, ID: id, InputCommitment: r.Header.InputCommitment, Output: []byte{8, 125}}
		b := &receipt.Batch{Rows: 16, Place: somePlace, PaddingOutput: []byte{0, 0}, Entries: []receipt.Entry{entry}}
		stack.Members = append(stack.Members, body.Member{Card: card, Batch: b, Requests: []*store.Request{r}})
	}
	for _, m := range stack.Members {
		m.Batch.Proof = h.seal(card, stack.Members[1].Batch)
	}
	h.decide(stack)
	d := g.call(alice, "POST /v1/receipts?wait=60", `{"ids": ["a", "b"]}`).decisions()
	if len(d.Outcomes) != 1 || d.Outcomes[0].ID != "b" || strings.Join(d.Withheld, " ") != "a" {
		t.Errorf("the answer is %+v", d)
	}
}
