package gateway

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/role/gateway/call"
	"github.com/sliceproof/sliceproof/internal/role/gateway/caller"
	"github.com/sliceproof/sliceproof/internal/role/gateway/limit"
	"github.com/sliceproof/sliceproof/internal/role/gateway/problem"
	"github.com/sliceproof/sliceproof/internal/role/gateway/tokens"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/storetest"
	"github.com/sliceproof/sliceproof/receipt"
)

func TestARequestFromAcceptanceToItsReceipt(t *testing.T) {
	h := newHarness(t)
	g, card := h.start(), h.activate(3)
	g.call(alice, "GET /v1/requests/a", "").is(404)
	pending := g.call(alice, "PUT /v1/requests/a", claim("0.5, -1, 2")).is(202, `"pending"`, card.Commitment().String())
	for _, path := range []string{"a", "a?wait=0.01", "a/receipt", "a/proof"} {
		g.call(alice, "GET /v1/requests/"+path, "").is(202, pending.body[:strings.Index(pending.body, `,"acceptance"`)]+"}")
	}

	waiting := g.begin("GET /v1/requests/a?wait=600", "")
	b := h.finish(card, nil, "a")
	request, _ := receipt.ParseRequest([]byte(claim("0.5, -1, 2")))
	request.Salt = g.saltOf("a")
	quantized, _ := card.Quantize(request)
	// Outcomes are kept for good, so this encoding is frozen.
	outcome := fmt.Sprintf(`{"id":"a","status":"done","model_commitment":"%v","input_commitment":"%v","outputs":[`+
		`{"name":"y","shape":[1,1],"datatype":"FP32","data":[2]},{"name":"z","shape":[1,1],"datatype":"INT8","data":[-3]}]}`+"\n",
		card.Commitment(), quantized.Commitment())
	(<-waiting).is(200, outcome)

	h.activate(4)
	for _, g := range []*front{g, h.start()} {
		g.call(alice, "GET /v1/requests/a", "").is(200, outcome)
		g.call(alice, "PUT /v1/requests/a", claim("0.5, -1, 2")).is(200, outcome)
		whole := g.call(alice, "GET /v1/requests/a/receipt", "").is(200)
		head := g.call(alice, "GET /v1/requests/a/receipt?proof=omit", "").is(200)
		proof := g.call(alice, "GET /v1/requests/a/proof", "").is(200)
		if whole.body != string(b.Tree(card).Receipt(0).Bytes()) || head.body+proof.body != whole.body {
			t.Error("the receipt, or its two parts, are not the batch's")
		}
		if head.header.Get(api.HeaderProof) != hashOf(proof.body) {
			t.Error("the receipt names another proof")
		}
		g.call(bob, "GET /v1/models/"+card.Commitment().String()+"/card", "").is(200, string(card.Bytes()))
	}
}

func TestASubmissionThatNamesAnotherTenantSpendsNoID(t *testing.T) {
	h := newHarness(t)
	g, _ := h.start(), h.activate(1)
	g.call(alice, "PUT /v1/requests/a", claim("1"), api.HeaderTenant, bob).is(403, alice)
	g.call(alice, "GET /v1/requests/a", "").is(404)
	g.call(alice, "PUT /v1/requests/a", claim("1"), api.HeaderTenant, alice).is(202)
}

func TestAFailureIsAnOutcome(t *testing.T) {
	h := newHarness(t)
	g, _ := h.start(), h.activate(1)
	g.call(alice, "PUT /v1/requests/a", claim("1")).is(202)
	waiting := g.begin("PUT /v1/requests/a?wait=600", claim("1"))
	h.fail("a")
	outcome := (<-waiting).is(200, `"status":"failed"`, `"error":"too late"`)
	h.start().call(alice, "GET /v1/requests/a", "").is(200, outcome.body)
	g.call(alice, "GET /v1/requests/a/receipt", "").is(410, "too late")
}

func TestAResubmissionIsRecognisedBeforeItCanBeRefused(t *testing.T) {
	h := newHarness(t)
	g, card := h.start(), h.activate(2)
	first := g.call(alice, "PUT /v1/requests/a", claim("0.1, 0")).is(202)
	check := func(code int, text string) {
		t.Helper()
		for _, same := range []string{claim("0.1, 0"), claim("1e-1, -0.0"), claim("0.10000000149011612, 0")} {
			g.call(alice, "PUT /v1/requests/a", same).is(code, text)
		}
		for _, other := range []string{
			claim("0.1001, 0"), // the same codes
			claim("0.1, 0, 0"),
			strings.Replace(claim("0.1, 0"), "fraud", "unknown", 1),
			strings.Replace(claim("0.1, 0"), "{", `{"parameters": {"salt": "00"}, `, 1),
		} {
			g.call(alice, "PUT /v1/requests/a", other).is(409)
		}
	}
	check(202, first.body)
	h.network.busy.Store(true)
	check(202, first.body)
	h.activate(3)
	check(202, first.body)
	h.finish(card, nil, "a")
	check(200, `"done"`)
	if spent := h.network.spent.Load(); spent != 1 {
		t.Errorf("one request spent %d permits", spent)
	}
}

func TestOneOfManyRacingSubmissionsStands(t *testing.T) {
	h := newHarness(t)
	gateways, _ := []*front{h.start(), h.start()}, h.activate(1)
	codes := make([]int, 16)
	var wg sync.WaitGroup
	for i := range codes {
		wg.Go(func() { codes[i] = gateways[i%2].call(alice, "PUT /v1/requests/a", claim(fmt.Sprint(i))).code })
	}
	wg.Wait()
	if all := fmt.Sprint(codes); strings.Count(all, "202") != 1 || strings.Count(all, "409") != len(codes)-1 {
		t.Errorf("the answers were %v", codes)
	}
}

func TestAGatewayNeverActsOnAnOldCatalog(t *testing.T) {
	h := newHarness(t)
	g := h.start()
	g.call(alice, "PUT /v1/requests/a", claim("1")).is(404, "fraud")
	for i, width := range []int{1, 2, 1} {
		card := h.activate(width)
		// This one fits only the version that the gateway remembers.
		g.call(alice, fmt.Sprint("PUT /v1/requests/old", i), claim(strings.Repeat("1,", 2-width)+"1")).is(400, "shape")
		card2 := h.activate(3)
		g.call(alice, fmt.Sprint("PUT /v1/requests/wide", i), claim("1, 2, 3")).is(202, card2.Commitment().String())
		h.activate(width)
		g.call(alice, fmt.Sprint("PUT /v1/requests/stale", i), claim("1, 2, 3")).is(400, "shape")
		g.call(alice, fmt.Sprint("PUT /v1/requests/new", i), claim(strings.Repeat("1,", width-1)+"1")).is(202, card.Commitment().String())
	}
}

func TestRefusalsRecordNothing(t *testing.T) {
	h := newHarness(t)
	g, _ := h.start(), h.activate(2)
	edit := func(old, new string) string { return strings.Replace(claim("1, 2"), old, new, 1) }
	for _, c := range []struct {
		body string
		code int
		says string
	}{
		{"", 400, "JSON"},
		{"\x00\xff junk", 400, "JSON"},
		{"[]", 400, "object"},
		{claim("1, 2") + "{}", 400, "JSON"},
		{strings.Repeat("[", 100_000), 400, "JSON"},
		{`{"inputs": [` + strings.Repeat("{},", 100_000) + `{}]}`, 400, "objects"},
		{claim("1, NaN"), 400, "finite"},
		{claim("1, 1e39"), 400, "finite"},
		{claim("1, null"), 400, "data[1]"},
		{claim("1"), 400, "shape"},
		{edit("FP32", "FP64"), 400, "datatype"},
		{edit(`"x"`, `"w"`), 400, "no input"},
		{edit("{", `{"id": "b", `), 400, "id"},
		{edit("{", `{"parameters": {"salt": "xyz"}, `), 400, "salt"},
		{edit(`"model": "fraud",`, ""), 400, "model"},
		{edit("fraud", "unknown"), 404, "unknown"},
		{claim("1, 2") + strings.Repeat(" ", limit.MaxSubmission), 413, "larger"},
	} {
		g.call(alice, "PUT /v1/requests/a", c.body).is(c.code, c.says)
	}
	for _, id := range []string{"", "-a", "a%2Fb", "a%20b", "a/b", strings.Repeat("a", 129)} {
		g.call(alice, "PUT /v1/requests/"+id, claim("1, 2")).is(400, "id")
	}
	g.call(alice, "PUT /v1/requests/a?wait=soon", claim("1, 2")).is(400, "wait")
	g.call(alice, "DELETE /v1/requests/a", "").is(405)
	g.call(alice, "GET /nowhere", "").is(404)
	g.call(alice, "GET /v1/models/"+hashOf("")+"/card", "").is(404)

	h.network.busy.Store(true)
	if after := g.call(alice, "PUT /v1/requests/a", claim("1, 2")).is(429).header.Get("Retry-After"); after != "3" {
		t.Errorf("Retry-After is %q", after)
	}
	g.call(alice, "GET /v1/requests/a", "").is(404)
	g.stop()
	until(func() bool { return g.resources.Budget.Used() == 0 })
	if calls := g.resources.Calls.Load() + g.resources.Waits.Load(); calls != 0 {
		t.Errorf("%d calls never ended", calls)
	}
}

func TestEachRouteTakesOnlyItsOwnTokens(t *testing.T) {
	h := newHarness(t)
	g := h.start()
	for _, rt := range append(handlers{}.routes(), handlers{}.grpcRoutes()...) {
		line := rt.method + " " + rt.path
		if rt.access != nil {
			g.call("", line, "").is(401)
			g.call("", line, "", "Authorization", "Bearer "+cluster.HashToken(h.AdminToken)).is(401)
		}
		if strings.Contains(rt.path, "/admin/") {
			g.call(alice, line, "").is(403)
		}
		if strings.Contains(rt.path, "/requests/") || strings.HasSuffix(strings.ToLower(rt.path), "infer") {
			g.call(tokens.Admin, line, "").is(403)
		}
	}
}

func TestTenantsAreInvisibleToEachOther(t *testing.T) {
	h := newHarness(t)
	g, card := h.start(), h.activate(1)
	absent := g.call(bob, "GET /v1/requests/a", "").is(404)
	g.call(alice, "PUT /v1/requests/a", claim("1")).is(202)
	h.finish(card, nil, "a")
	for _, path := range []string{"a", "a?wait=600", "a/receipt", "a/proof"} {
		g.call(bob, "GET /v1/requests/"+path, "").is(404, absent.body)
	}
	g.call(bob, "PUT /v1/requests/a", claim("2")).is(202)

	g.call(tokens.Admin, "GET /metrics", "").is(200, `{answer="accepted",tenant="insurer-01"} 1`)
	if m := g.call(bob, "GET /metrics", "").is(200, `submissions_total{answer="accepted"} 2`); strings.Contains(m.body, alice) {
		t.Error("the metrics name another tenant")
	}
	remote := &call.Call{R: &http.Request{RemoteAddr: "192.0.2.1:1234"}, Caller: &caller.Caller{Tenant: bob}}
	if err := g.handlers.metrics.Serve(remote); err == nil || problem.Explain(err).Kind != problem.Forbidden {
		t.Errorf("a tenant on another machine asked for the metrics: %v", err)
	}
}

func TestNothingUnverifiedIsReleased(t *testing.T) {
	h := newHarness(t)
	g, card := h.start(), h.activate(1)
	for name, tamper := range map[string]func(*receipt.Batch, []*store.Request){
		"output":   func(b *receipt.Batch, _ []*store.Request) { b.Entries[0].Output[0]++ },
		"proof":    func(b *receipt.Batch, _ []*store.Request) { b.Proof[0]++ },
		"row":      func(_ *receipt.Batch, o []*store.Request) { o[0].Header, o[1].Header = o[1].Header, o[0].Header },
		"stranger": func(b *receipt.Batch, _ []*store.Request) { b.Entries[0].ID = "another"; b.Proof = h.seal(card, b) },
	} {
		g.call(alice, "PUT /v1/requests/"+name, claim("1")).is(202)
		g.call(alice, "PUT /v1/requests/"+name+"-other", claim("1")).is(202)
		h.finish(card, tamper, name, name+"-other")
		for _, path := range []string{"", "/receipt", "/proof"} {
			g.call(alice, "GET /v1/requests/"+name+path, "").is(503)
		}
		g.call(alice, "POST /v2/models/fraud/infer", strings.Replace(claim("1"), "{", `{"id": "`+name+`", `, 1)).is(503)
	}
}

func TestWithoutStoresTheAnswerIs503AndNever404(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits out the gateway's timeouts")
	}
	h := newHarness(t)
	g, _ := h.start(), h.activate(1)
	g.call(alice, "PUT /v1/requests/a", claim("1")).is(202)
	waiting := g.begin("GET /v1/requests/a?wait=600", "")
	time.Sleep(time.Second) // for its read, so that it is the follower that must notice
	h.StopStore("store-1")
	var replies [3]reply
	var wg sync.WaitGroup
	for i, line := range []string{"GET /v1/requests/a", "GET /v1/requests/b", "PUT /v1/requests/c"} {
		wg.Go(func() { replies[i] = g.call(alice, line, claim("1")) })
	}
	g.call(tokens.Admin, "GET /v1/admin/status", "").is(200, `"ready":false`)
	g.call("", "GET /v2/health/ready", "").is(503)
	wg.Wait()
	for _, r := range replies {
		r.is(503)
	}
	(<-waiting).is(503)
}

func TestStoppingEndsEveryWait(t *testing.T) {
	h := newHarness(t)
	g, _ := h.start(), h.activate(1)
	waiting := g.begin("PUT /v1/requests/a?wait=600", claim("1"))
	g.stop()
	(<-waiting).is(202)
}

func TestOnlyAPublishedVersionCanBeActivated(t *testing.T) {
	h := newHarness(t)
	g, old, _ := h.start(), h.activate(1), h.activate(2)
	g.call(tokens.Admin, "PUT /v1/admin/models/fraud/active", h.switchTo(hashOf(""), "")).is(404)
	g.call(tokens.Admin, "PUT /v1/admin/models/other/active", h.switchTo(old.Commitment(), "")).is(404)
	g.call(tokens.Admin, "PUT /v1/admin/models/fraud/active", h.switchTo(old.Commitment(), "")).is(200)
	g.call(alice, "GET /v1/models", "").is(200, `"active":"`+old.Commitment().String())
	g.startSealer(1 << 30)
	g.call(tokens.Admin, "POST /v1/admin/models/fraud/versions", "junk").is(400)
}

func TestAnAttemptThatWasHeldUpUndoesNoLaterSwitch(t *testing.T) {
	h := newHarness(t)
	frozen, other, first := h.start(), h.start(), h.activate(1)
	attempt := h.switchTo(first.Commitment(), `, "nonce": "n"`)
	other.call(tokens.Admin, "PUT /v1/admin/models/fraud/active", attempt).is(200)
	second := h.activate(2)
	frozen.call(tokens.Admin, "PUT /v1/admin/models/fraud/active", attempt).is(200)
	other.call(alice, "PUT /v1/requests/a", claim("1, 2")).is(202, second.Commitment().String())
}

func TestASwitchIsRefusedUnlessItFollowsTheLast(t *testing.T) {
	h := newHarness(t)
	g, first, second := h.start(), h.activate(1), h.activate(2)
	var list struct{ Models []api.Model }
	h.must(json.Unmarshal([]byte(g.call(tokens.Admin, "GET /v1/models", "").is(200).body), &list))
	activate := func(card *receipt.Card, nonce string) reply {
		body := fmt.Sprintf(`{"commitment": "%v", "after": %d, "nonce": %q}`, card.Commitment(), list.Models[0].Switch, nonce)
		return g.call(tokens.Admin, "PUT /v1/admin/models/fraud/active", body)
	}
	activate(first, "made").is(200)
	activate(second, "abandoned").is(409)
	activate(first, "made").is(200)
	g.call(alice, "PUT /v1/requests/a", claim("1")).is(202, first.Commitment().String())
}

// slowSwitches lets something happen while a switch is on its way to the stores.
type slowSwitches struct {
	store.Store
	meanwhile func()
}

func (s slowSwitches) Activate(ctx context.Context, to store.Switch) error {
	s.meanwhile()
	return s.Store.Activate(ctx, to)
}

func TestASwitchUndoesNoneThatOvertakesIt(t *testing.T) {
	h := newHarness(t)
	first, second := h.activate(1), h.activate(2)
	h.wrapStores = func(s store.Store) store.Store {
		return slowSwitches{s, func() { storetest.Switch(t.Context(), h.stores, second.Commitment()) }}
	}
	g := h.start()
	g.call(tokens.Admin, "PUT /v1/admin/models/fraud/active", h.switchTo(first.Commitment(), "")).is(409, "after:")
	g.call(alice, "PUT /v1/requests/a", claim("1, 2")).is(202, second.Commitment().String())
}

func TestASaturatedValueIsNamedToItsSender(t *testing.T) {
	h := newHarness(t)
	g, card := h.start(), h.activate(2)
	g.call(alice, "PUT /v1/requests/a", claim("1, 1e6")).is(202, `"saturated":[{"input":"x","index":1}]`)
	h.finish(card, nil, "a")
	outcome := g.call(alice, "GET /v1/requests/a", "").is(200)
	again := g.call(alice, "PUT /v1/requests/a", claim("1, 1e6")).is(200)
	if again.body != outcome.body || again.header.Get(api.HeaderSaturated) != `"x"[1]` {
		t.Errorf("sent again, it got %s with %v", again.body, again.header)
	}
	infer := strings.Replace(claim("1, 1e6"), "{", `{"id": "a", `, 1)
	g.call(alice, "POST /v2/models/fraud/infer", infer).is(200, `"saturated":"\"x\"[1]"`)
}

func TestASaturatedActivationIsNamedInTheResult(t *testing.T) {
	h := newHarness(t)
	// The second code that finish gives is then the flag.
	g, card := h.start(), h.activatePorts(receipt.Port{Name: "x", Datatype: "FP32", Shape: []int{1, 2}, Scale: 0.5, Zero: 128},
		[]receipt.Port{{Name: "y", Datatype: "FP32", Shape: []int{1, 1}, Scale: 0.25, Flag: true}})
	g.call(alice, "PUT /v1/requests/a", claim("1, 2")).is(202)
	h.finish(card, nil, "a")
	g.call(alice, "GET /v1/requests/a", "").is(200, `"saturated":[{"input":"","index":-1}]`)
	infer := strings.Replace(claim("1, 2"), "{", `{"id": "a", `, 1)
	g.call(alice, "POST /v2/models/fraud/infer", infer).is(200, `"saturated":"an activation"`)
}

// stillConfirming grants leases after the stores have stopped, as a majority with no leader does.
type stillConfirming struct {
	store.Store
	last atomic.Pointer[store.Lease]
}

func keepConfirming(s store.Store) store.Store { return &stillConfirming{Store: s} }

func (s *stillConfirming) Confirm(ctx context.Context, seen store.Mark) (*store.Lease, error) {
	if last := s.last.Load(); last != nil {
		return last, nil
	}
	lease, err := s.Store.Confirm(ctx, seen)
	s.last.CompareAndSwap(nil, lease)
	return lease, err
}

func TestAReleasedResultIsFoundWithoutTheStores(t *testing.T) {
	h := newHarness(t)
	h.wrapStores = keepConfirming
	g, card := h.start(), h.activate(2)
	g.call(alice, "PUT /v1/requests/a", claim("1, 2")).is(202)
	b := h.finish(card, nil, "a")
	outcome := g.call(alice, "GET /v1/requests/a", "").is(200).body
	g.call(bob, "GET /v1/requests/a", "").is(404)
	h.StopStore("store-1")
	g.call(alice, "GET /v1/requests/a", "").is(200, outcome)
	g.call(alice, "GET /v1/requests/a/receipt", "").is(200, string(b.Tree(card).Receipt(0).Bytes()))
}

func TestAResentPutIsAnsweredWheneverAGetWouldBe(t *testing.T) {
	h := newHarness(t)
	h.wrapStores = keepConfirming
	g, card := h.start(), h.activate(2)
	g.call(alice, "PUT /v1/requests/a", claim("1, 2")).is(202)
	h.finish(card, nil, "a")
	outcome := g.call(alice, "GET /v1/requests/a", "").is(200).body
	h.StopStore("store-1")
	g.call(alice, "PUT /v1/requests/a", claim("1, 2")).is(200, outcome)
	g.call(alice, "PUT /v1/requests/a", claim("1, 3")).is(409)
}

func TestAGatewayWithAWrongClockSaysSoAndTakesNoNewWork(t *testing.T) {
	h := newHarness(t)
	g, _ := h.start(), h.activate(1)
	g.call(alice, "PUT /v1/requests/a", claim("1")).is(202)
	for _, jump := range []time.Duration{-200 * time.Second, 200 * time.Second} {
		h.clockOffset.Store(int64(jump))
		for _, g := range []*front{g, h.start()} {
			g.call(alice, "PUT /v1/requests/b", claim("1")).is(503, "clock")
			g.call(alice, "GET /v1/requests/b", "").is(404)
			g.call(alice, "PUT /v1/requests/a", claim("1")).is(202)
			g.call("", "GET /v2/health/ready", "").is(503)
			g.call(tokens.Admin, "GET /v1/admin/status", "").is(200, `"ready":false`, `"clock":`)
		}
	}
	h.clockOffset.Store(0)
	g.call(alice, "PUT /v1/requests/b", claim("1")).is(202)
}

// hopelessStores note how a read that found no store was ended.
type hopelessStores struct {
	store.Store
	ended chan error
	lease *atomic.Pointer[store.Lease]
}

// Confirm repeats the first lease. Without one, a call would be refused before it reached the stores.
func (s hopelessStores) Confirm(ctx context.Context, seen store.Mark) (*store.Lease, error) {
	if lease := s.lease.Load(); lease != nil {
		return lease, nil
	}
	lease, err := s.Store.Confirm(ctx, seen)
	s.lease.CompareAndSwap(nil, lease)
	return lease, err
}

func (s hopelessStores) Read(ctx context.Context, key store.Key) (store.Status, error) {
	status, err := s.Store.Read(ctx, key)
	s.ended <- ctx.Err()
	return status, err
}

// Keyring comes first, on a gateway that has no keys yet.
func (s hopelessStores) Keyring(ctx context.Context, next store.Keyring) (store.Keyring, error) {
	current, err := s.Store.Keyring(ctx, next)
	s.ended <- ctx.Err()
	return current, err
}

func TestAGatewayThatIsCutOffDoesNotKeepItsCallersWaiting(t *testing.T) {
	h := newHarness(t)
	ended := make(chan error, 1)
	h.wrapStores = func(s store.Store) store.Store { return hopelessStores{s, ended, new(atomic.Pointer[store.Lease])} }
	g := h.start()
	h.StopStore("store-1")
	// The first calls may begin before the gateway knows.
	for range 4 {
		g.call(alice, "GET /v1/requests/a", "").is(503)
		if <-ended == context.Canceled {
			return
		}
	}
	t.Error("every call waited for as long as any may")
}
