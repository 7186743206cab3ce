package gateway

import (
	"bytes"
	"compress/gzip"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/role/gateway/inference"
	"github.com/sliceproof/sliceproof/internal/role/gateway/limit"
	"github.com/sliceproof/sliceproof/internal/role/gateway/quota"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/receipt"
)

// binaryCall is a body as tritonclient sends it by default, and its JSON's length.
func binaryCall(id string, size int, data, rest string) (body, length string) {
	head := fmt.Sprintf(`{"id":%q,"inputs":[{"name":"x","shape":[1,2],"datatype":"FP32","parameters":{"binary_data_size":%d}}],%s}`, id, size, rest)
	return head + data, strconv.Itoa(len(head))
}

const (
	allBinary = `"parameters":{"binary_data_output":true}`
	tenthAnd2 = "\xcd\xcc\xcc\x3d\x00\x00\x00\x40"
)

func gzipped(text string) string {
	var b bytes.Buffer
	w := gzip.NewWriter(&b)
	w.Write([]byte(text))
	w.Close()
	return b.String()
}

func TestInferWaitsForTheResult(t *testing.T) {
	h := newHarness(t)
	g, card := h.start(), h.activate(2)
	const infer = "POST /v2/models/fraud/infer"
	body, length := binaryCall("a", 8, tenthAnd2, allBinary)
	waiting := g.begin(infer, body, inference.HeaderLength, length)
	for h.status("a").State != store.Open {
		time.Sleep(time.Millisecond)
	}
	h.finish(card, nil, "a")
	r := (<-waiting).is(200, `"model_name":"fraud"`, `"model_version":"`+card.Commitment().String(), `"binary_data_size":4`)
	if n, _ := strconv.Atoi(r.header.Get(inference.HeaderLength)); r.body[n:] != "\x00\x00\x00\x40\xfd" {
		t.Errorf("the binary outputs are %x", r.body[n:])
	}

	body, length = binaryCall("a", 8, tenthAnd2, `"outputs":[{"name":"z","parameters":{"binary_data":false}}],`+allBinary)
	g.call(alice, infer, body, inference.HeaderLength, length).is(200, `"outputs":[{"name":"z","shape":[1,1],"datatype":"INT8","data":[-3]}]`)
	nested := `{"id":"a","inputs":[{"name":"x","shape":[1,2],"datatype":"FP32","data":[[0.1, 2]]}]}`
	g.call(alice, infer, nested).is(200, `"data":[2]`)
	g.call(alice, infer, nested, inference.HeaderLength, "20").is(200, `"data":[2]`)
	g.call(alice, infer, gzipped(nested), "Content-Encoding", "gzip").is(200, `"data":[2]`)
	g.call(alice, "PUT /v1/requests/a", claim("0.1, 2")).is(200)
}

// watchedStores say how many reads came before each request was accepted.
type watchedStores struct {
	store.Store
	reads    atomic.Int32
	accepted func(id string, reads int32)
}

func (s *watchedStores) Read(ctx context.Context, key store.Key) (store.Status, error) {
	s.reads.Add(1)
	return s.Store.Read(ctx, key)
}

func (s *watchedStores) Accept(ctx context.Context, r store.Request, v store.Version) (store.Status, error) {
	defer s.accepted(r.Header.Key.ID, s.reads.Load())
	return s.Store.Accept(ctx, r, v)
}

func (s *watchedStores) AcceptAll(ctx context.Context, rs []store.Request, v store.Version) ([]store.Status, error) {
	defer s.accepted(rs[0].Header.Key.ID, s.reads.Load())
	return s.Store.AcceptAll(ctx, rs, v)
}

// Each read is a round trip to the stores' leader, and another from there to a majority.
func TestInferRecordsANewRequestWithoutLookingItUp(t *testing.T) {
	h := newHarness(t)
	g, card := h.start(), h.activate(2)
	g.call(alice, "PUT /v1/requests/a", claim("1, 2")).is(202) // so that it knows the version
	for _, c := range []struct {
		body      string
		reads     int32 // to learn whether the call was divided into rows before
		otherRows []string
	}{{body: claim("1, 2")}, {body: rowsCall("one", 1, "[1, 2]")}, {rowsCall("b", 3, "[1, 2, 3, 4, 5, 6]"), 2, []string{"b.1", "b.2"}}} {
		ids := make(chan string, 1)
		g.intake.Stores = &watchedStores{Store: h.stores, accepted: func(id string, reads int32) {
			if reads > c.reads {
				t.Errorf("it made %d reads before it recorded %s", reads, id)
			}
			ids <- id
		}}
		waiting := g.begin("POST /v2/models/fraud/infer", c.body)
		h.finish(card, nil, append(c.otherRows, <-ids)...)
		(<-waiting).is(200)
	}
}

func TestInferRefusals(t *testing.T) {
	h := newHarness(t)
	g, _ := h.start(), h.activate(2)
	const infer = "POST /v2/models/fraud/infer"
	for _, c := range []struct {
		size       int
		data, rest string
		says       string
	}{
		{9, tenthAnd2, allBinary, "within the body"},
		{-1, tenthAnd2, allBinary, "within the body"},
		{7, tenthAnd2[:7], allBinary, "whole number"},
		{4, tenthAnd2, allBinary, "follow"},
		{4, tenthAnd2[:4], allBinary, "needs 2"},
		{8, "\x00\x00\xc0\x7f\x00\x00\x00\x00", allBinary, "finite"},
		{8, tenthAnd2, `"outputs":[{"name":"w"}]`, "outputs"},
		{8, tenthAnd2, `"parameters":{"salt":"q"}`, "salt"},
		{8, tenthAnd2, `"salt":"00"`, "salt: belongs in"},
		{8, tenthAnd2, `"id":"b"`, "id: is given twice"},
		{8, tenthAnd2, `"parameters":{"salt":"00","SALT":"01"}`, "salt: is given twice"},
		{8, tenthAnd2, `"outputs":[],"outputs":[{"name":"w"}]`, "outputs: is given twice"},
		{8, tenthAnd2, `"outputs":7`, "outputs: a JSON number does not belong here"},
	} {
		body, length := binaryCall("a", c.size, c.data, c.rest)
		g.call(alice, infer, body, inference.HeaderLength, length).is(400, c.says)
	}
	body, length := binaryCall("a", 8, tenthAnd2, allBinary)
	twice := `{"id":"a","inputs":[{"name":"x","shape":[1,2],"datatype":"FP32","data":[1,2],"DATA":[3]}]}`
	g.call(alice, infer, twice).is(400, "data: is given twice")
	g.call(alice, infer, body, inference.HeaderLength, "99999").is(400, inference.HeaderLength)
	g.call(alice, infer, gzipped(strings.Repeat(" ", 64*limit.MaxBody)), "Content-Encoding", "gzip").is(413)
	g.call(alice, "POST /v2/models/unknown/infer", body, inference.HeaderLength, length).is(404)
	g.call(alice, "POST /v2/models/fraud/versions/"+hashOf("")+"/infer", body, inference.HeaderLength, length).is(404)
	g.call(alice, "GET /v1/requests/a", "").is(404)
}

func TestHealthAndMetadata(t *testing.T) {
	h := newHarness(t)
	g, card := h.start(), h.activate(2)
	g.call("", "GET /v2", "").is(200, "binary_tensor_data")
	g.call("", "GET /v2/", "").is(200, "binary_tensor_data")
	g.call("", "GET /v2/unknown", "").is(404)
	g.call("", "GET /v2/health/live", "").is(200)
	g.call("", "GET /v2/health/ready", "").is(200)
	for _, path := range []string{"fraud", "fraud/versions/" + card.Commitment().String()} {
		g.call(alice, "GET /v2/models/"+path, "").is(200, `"inputs":[{"name":"x","shape":[-1,2],"datatype":"FP32"}]`, `"name":"y","shape":[-1,1]`)
		g.call(alice, "GET /v2/models/"+path+"/ready", "").is(200)
	}
	g.call(alice, "GET /v2/models/unknown/ready", "").is(404)
	g.call(alice, "GET /v2/models/fraud/versions/1", "").is(404)

	h.activatePorts(receipt.Port{Name: "x", Datatype: "FP32", Shape: []int{3, 2}, Scale: 1}, nil) // with no batch dimension
	g.call(alice, "GET /v2/models/fraud", "").is(200, `"name":"x","shape":[3,2]`, `"name":"y","shape":[1,1]`)
}

func TestInferHoldsAKnownIDToThePathAndTheOutputs(t *testing.T) {
	h := newHarness(t)
	g, first := h.start(), h.activate(1)
	g.call(alice, "PUT /v1/requests/a", claim("1")).is(202)
	h.finish(first, nil, "a")
	second := h.activate(2)
	body := strings.Replace(claim("1"), "{", `{"id": "a", `, 1)
	g.call(alice, "POST /v2/models/fraud/versions/"+second.Commitment().String()+"/infer", body).is(409, "version")
	g.call(alice, "POST /v2/models/fraud/versions/"+first.Commitment().String()+"/infer", body).is(200)
	unknown := strings.Replace(body, "{", `{"outputs": [{"name": "w"}], `, 1)
	g.call(alice, "POST /v2/models/fraud/infer", unknown).is(400, "outputs")
}

func rowsCall(id string, rows int, data string) string {
	return fmt.Sprintf(`{"id":%q,"inputs":[{"name":"x","shape":[%d,2],"datatype":"FP32","data":%s}]}`, id, rows, data)
}

func TestOneInferIDIsNotTakenByACallOfOneRowAndOneOfSeveral(t *testing.T) {
	h := newHarness(t)
	g, card := h.start(), h.activate(2)
	const infer = "POST /v2/models/fraud/infer"
	one, several := func(id string) string { return rowsCall(id, 1, "[1, 2]") }, func(id string) string { return rowsCall(id, 2, "[3, 4, 5, 6]") }
	first, second := g.begin(infer, one("a")), g.begin(infer, several("b"))
	until(func() bool {
		return g.call(alice, "GET /v1/requests/a", "").code != 404 && g.call(alice, "GET /v1/requests/b.1", "").code != 404
	})
	g.call(alice, infer, several("a")).is(409)
	g.call(alice, infer, one("b")).is(409)
	h.network.busy.Store(true)
	g.call(alice, infer, several("a")).is(409)
	g.call(alice, infer, one("b")).is(409)
	g.call(alice, "GET /v1/requests/a.0", "").is(404)
	g.call(alice, "GET /v1/requests/b", "").is(404)
	h.finish(card, nil, "a", "b.0", "b.1")
	(<-first).is(200)
	(<-second).is(200)
}

func TestEachRowIsARequest(t *testing.T) {
	h := newHarness(t)
	g, card := h.start(), h.activate(2)
	const infer = "POST /v2/models/fraud/infer"
	waiting := g.begin(infer, rowsCall("a", 3, "[[1, 2], [3, 4], [5, 1000]]"))
	g.call(alice, "PUT /v1/requests/a.1", claim("3, 4")).is(202)
	h.finish(card, nil, "a.2")
	h.finish(card, nil, "a.0", "a.1")
	(<-waiting).is(200, `"id":"a"`, `"ids":"a.0,a.1,a.2"`, `"saturated_rows":"2"`, `"shape":[3,1],"datatype":"FP32","data":[2,2,2]`,
		receipt.Digest(h.status("a.2").Header.InputCommitment).String()+`"`, `"model_version"`)
	g.call(alice, "PUT /v1/requests/a.2", claim("5, 1000")).is(200)
	g.call(alice, infer, rowsCall("a", 3, "[1, 2, 3, 4, 5, 6]")).is(409, "row 2")
}

func TestRowsThatAreSentAgainKeepTheirVersion(t *testing.T) {
	h := newHarness(t)
	g, card := h.start(), h.activate(2)
	const infer = "POST /v2/models/fraud/infer"
	body := rowsCall("a", 2, "[1, 2, 3, 4]")
	g.call(alice, "PUT /v1/requests/a.0", claim("1, 2")).is(202)
	g.call(alice, "PUT /v1/requests/a.1", claim("3, 4")).is(202)
	h.finish(card, nil, "a.0", "a.1")
	first := g.call(alice, infer, body).is(200)

	h.activate(3)
	g.call(alice, infer, body).is(200, first.body)
	g.call(alice, infer, rowsCall("b", 2, "[1, 2, 3, 4]")).is(400)
	g.call(alice, "POST /v2/models/pricing/infer", body).is(409)
}

func TestRefusalsOfSeveralRows(t *testing.T) {
	h := newHarness(t)
	g, _ := h.start(), h.activate(2)
	const infer = "POST /v2/models/fraud/infer"
	g.call(alice, infer, rowsCall("a", 2, "[1, 2, 3, null]")).is(400, "row 1")
	g.call(alice, infer, rowsCall("a", 2, "[1, 2, 3]")).is(400)
	g.call(alice, infer, rowsCall(strings.Repeat("a", 128), 2, "[1, 2, 3, 4]")).is(400, "id")
	g.call(alice, infer, rowsCall("a", limit.MaxRows+1, "["+strings.Repeat("1, 2, ", limit.MaxRows)+"1, 2]")).is(413)
	g.call(alice, "POST /v2/models/unknown/infer", rowsCall("a", 2, "[1, 2, 3, 4]")).is(404)
	h.network.busy.Store(true)
	g.call(alice, infer, rowsCall("a", 2, "[1, 2, 3, 4]")).is(429)
	g.call(alice, "GET /v1/requests/a.0", "").is(404)

	// 429 would say that nothing was recorded.
	h.network.busy.Store(false)
	g.call(alice, "PUT /v1/requests/a.0", claim("1, 2")).is(202)
	h.network.busy.Store(true)
	g.call(alice, infer, rowsCall("a", 2, "[1, 2, 3, 4]")).is(503, "only some rows", "id a ")
}

func TestTheHomePageLeadsOn(t *testing.T) {
	g := newHarness(t).start()
	g.call("", "GET /", "").is(200, `href="/verify"`, `href="/admin"`)
	g.call("", "GET /nothing", "").is(404)
}

func TestABusyGatewayStillNamesTheValuesThatWereClamped(t *testing.T) {
	for name, width := range map[string]int{"a small claim": 2, "a large one": 6000} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			g, card := h.start(), h.activate(width)
			body := `{"id": "a", ` + claim(strings.Repeat("1,", width-1) + "1000")[1:]
			waiting := g.begin(inferFraud, body)
			h.finish(card, nil, "a")
			first := (<-waiting).is(200, `"saturated"`)
			g.stop()
			h.activatePorts(receipt.Port{Name: "x", Datatype: "FP32", Shape: []int{1, width}, Scale: 100}, nil) // which clamps nothing

			for _, line := range []string{inferFraud, "PUT /v1/requests/a"} {
				for why, crowd := range map[string]func(*front){
					"with no room for a wait": func(g *front) { g.exhaust(alice, quota.Lasting) },
					"with busy provers":       func(*front) { h.network.busy.Store(true) },
				} {
					g := h.start()
					g.call(alice, "GET /v1/models", "").is(200) // so that it knows of the switch
					crowd(g)
					again := g.call(alice, line, body)
					if again.code == 503 && width > 2 { // since its values were let go before its ID was read
						again = g.call(alice, line, body)
					}
					again.is(200)
					if header := again.header.Get(api.HeaderSaturated); header != first.header.Get(api.HeaderSaturated) ||
						line == inferFraud && again.body != first.body {
						t.Errorf("%s %s: the header is %q, and the body %s", line, why, header, again.body)
					}
					g.stop()
				}
			}
		})
	}
}

func TestRowsThatCouldNotJoinTheKnownOnesAreNotRecorded(t *testing.T) {
	h := newHarness(t)
	g, card := h.start(), h.activate(2)
	g.call(alice, "PUT /v1/requests/a.0", claim("1, 2")).is(202)
	h.finish(card, nil, "a.0")
	outputs := slices.Clone(card.Outputs)
	outputs[0].Name = "other"
	next := h.activatePorts(card.Inputs[0], outputs)
	answer := make(chan int, 1)
	go func() { answer <- g.call(alice, inferFraud, rowsCall("a", 2, "[1, 2, 3, 4]")).code }()
	if until(func() bool { return len(answer) > 0 || h.status("a.1").Known() }); h.status("a.1").Known() {
		t.Error("the new row is recorded")
		h.finish(next, nil, "a.1")
	}
	if code := <-answer; code != 409 {
		t.Errorf("the call got %d", code)
	}
}
