package gateway

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/storage/store/storetest"
	"github.com/sliceproof/sliceproof/receipt"
)

func TestANewRequestGetsOnlyAVersionThatItLists(t *testing.T) {
	h := newHarness(t)
	g, old := h.start(), h.activate(1).Commitment()
	listing := func(list string) string {
		return strings.Replace(claim("1"), "{", `{"commitments": `+list+", ", 1)
	}
	onlyOld, other := listing(fmt.Sprintf(`["%v"]`, old)), receipt.Digest{1}
	first := g.call(alice, "PUT /v1/requests/known", listing(fmt.Sprintf(`["%v", "%v"]`, other, old))).is(202)

	// The gateway still remembers the old version as active.
	active := h.activate(2).Commitment()
	g.call(alice, "PUT /v1/requests/new", onlyOld).is(412, active.String())
	g.call(alice, "GET /v1/requests/new", "").is(404)
	g.call(alice, "PUT /v1/requests/known", onlyOld).is(202, first.body)
	g.call(alice, "PUT /v1/requests/known", listing(fmt.Sprintf(`["%v"]`, other))).is(202, first.body)
	if spent := h.network.spent.Load(); spent != 1 {
		t.Errorf("one request spent %d permits", spent)
	}

	// After the rollback it remembers the version that was withdrawn.
	h.must(storetest.Switch(t.Context(), h.stores, old))
	g.call(alice, "PUT /v1/requests/new", onlyOld).is(202, old.String())

	for _, list := range []string{`[]`, `null`, `[null]`, `["ab"]`, `"ab"`, `[1]`} {
		g.call(alice, "PUT /v1/requests/known", listing(list)).is(400, "commitments")
	}
}

func TestInferGetsOnlyAVersionThatItLists(t *testing.T) {
	h := newHarness(t)
	g, card := h.start(), h.activate(3)
	active, other := card.Commitment(), receipt.Digest{1}
	for rows, ids := range map[int][]string{1: {"call-1"}, 2: {"call-2.0", "call-2.1"}} {
		infer := func(pin string, versions ...any) reply {
			data := strings.Repeat(", 1, 2, 3", rows)[1:]
			return g.call(alice, "POST /v2/models/fraud/infer", fmt.Sprintf(`{"id": "call-%d", %s,
				"inputs": [{"name": "x", "shape": [%[1]d, 3], "datatype": "FP32", "data": [%[3]s]}]}`, rows, fmt.Sprintf(pin, versions...), data))
		}
		infer(`"commitments": ["%v"]`, other).is(412, active.String(), `"code":"version_not_listed"`)
		infer(`"parameters": {"commitments": "%v,%[1]v"}`, other).is(412)
		infer(`"parameters": {"commitments": ""}`).is(400, "parameters.commitments")
		infer(`"commitments": null`).is(400, "commitments")
		infer(`"commitments": ["%v"], "parameters": {"commitments": "%[1]v"}`, active).is(400, "given twice")
		for _, id := range ids {
			g.call(alice, "GET /v1/requests/"+id, "").is(404)
		}
		listed := make(chan reply)
		go func() { listed <- infer(`"parameters": {"commitments": "%v, %v"}`, other, active) }()
		for !h.status(ids[0]).Known() {
			time.Sleep(time.Millisecond)
		}
		h.finish(card, nil, ids...)
		(<-listed).is(200, active.String())
		infer(`"commitments": ["%v"]`, other).is(200, active.String())
	}
}

func TestNothingThatARequestAsksForIsIgnored(t *testing.T) {
	h := newHarness(t)
	g, card := h.start(), h.activate(1)
	for _, call := range []string{"PUT /v1/requests/a", "POST /v2/models/fraud/infer"} {
		send := func(fields string) reply {
			return g.call(alice, call, strings.Replace(claim("1"), "{", `{"id": "a", `+fields+", ", 1))
		}
		for fields, want := range map[string]string{
			`"commitment": "ab"`:                       `\"commitment\": is an unknown field`,
			`"parameters": {"sallt": "ab"}`:            `\"parameters.sallt\": is an unknown field; the fields there are salt, commitments`,
			`"parameters": {"service_class": "bulk"}`:  "only a whole job can be bulk",
			`"parameters": {"sequence_id": 4}`:         "parameters.sequence_id",
			`"parameters": {"timeout": 5}`:             "parameters.timeout: is not offered",
			`"parameters": {"priority": 0.5}`:          "parameters.priority: is not offered",
			`"parameters": {"content_type": "base64"}`: "parameters.content_type: is not offered",
			`"outputs": [{"name": "score", "top": 1}]`: "outputs.top",
			`"model_name": "churn"`:                    "model_name",
		} {
			send(fields).is(400, want)
		}
		const standard = `"model_name": "fraud", "parameters": {"binary_data_output": false, "content_type": "np", "priority" : 0 }`
		if strings.HasPrefix(call, "PUT") {
			g.call(alice, "GET /v1/requests/a", "").is(404, `"code":"no_such_request"`)
			send(standard).is(202)
			h.finish(card, nil, "a")
		}
		send(standard).is(200)
	}
	g.call(alice, "POST /v2/models/churn/infer", claim("1")).is(400, "the body says")
}
