package gateway

import (
	"encoding/hex"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/role/gateway/intake"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/receipt/logproof"
)

// saltOf derives the salt of one of Alice's IDs, as she can.
func (f *front) saltOf(id string) []byte {
	key, err := receipt.ParseDigest(strings.TrimSpace(f.call(alice, "GET /v1/salt-key", "").is(200).body))
	f.h.must(err)
	return api.Salt(key, alice, id)
}

func (h *harness) inputCommitment(card *receipt.Card, values string, salt []byte) receipt.Digest {
	request, err := receipt.ParseRequest([]byte(claim(values)))
	h.must(err)
	request.Salt = salt
	quantized, err := card.Quantize(request)
	h.must(err)
	return quantized.Commitment()
}

func TestARequestWithNoSaltConfirmsNoGuess(t *testing.T) {
	h := newHarness(t)
	g, other, card := h.start(), h.start(), h.activate(2)
	const put = "PUT /v1/requests/a"
	first := g.call(alice, put, claim("1, 2")).is(202)
	if strings.Contains(first.body, h.inputCommitment(card, "1, 2", nil).String()) {
		t.Fatal("its input commitment is that of the guess")
	}
	salt := g.saltOf("a")
	first.is(202, h.inputCommitment(card, "1, 2", salt).String())
	h.finish(card, nil, "a")
	again := other.call(alice, put, claim("1, 2")).is(200, g.call(alice, "GET /v1/requests/a", "").is(200).body)
	for _, answer := range []reply{first, again} {
		if got := answer.header.Get(api.HeaderSalt); got != hex.EncodeToString(salt) {
			t.Errorf("the %d has the salt %q", answer.code, got)
		}
	}
	other.call(alice, put, strings.Replace(claim("1, 2"), "{", fmt.Sprintf(`{"parameters": {"salt": "%x"}, `, salt), 1)).is(200)
	other.call(alice, put, claim("1, 2"), api.HeaderTenant, alice).is(200)
	other.call(alice, put, claim("1, 2"), api.HeaderSalt, api.NoSalt).is(200)
	other.call(alice, put, claim("1, 3")).is(409)
	if g.call(bob, "GET /v1/salt-key", "").is(200).body == g.call(alice, "GET /v1/salt-key", "").body {
		t.Error("two tenants have one salt key")
	}
}

func TestEachRowWithNoSaltGetsItsOwn(t *testing.T) {
	h := newHarness(t)
	g, card := h.start(), h.activate(2)
	const infer, body = "POST /v2/models/fraud/infer", `{"id": "r", "inputs": [{"name": "x", "shape": [2, 2], "datatype": "FP32", "data": [1, 2, 1, 2]}]}`
	answered := g.begin(infer, body)
	h.finish(card, nil, "r.0", "r.1")
	a, b := g.saltOf("r.0"), g.saltOf("r.1")
	first := (<-answered).is(200, fmt.Sprintf(`"salt":"%x,%x"`, a, b), fmt.Sprint(h.inputCommitment(card, "1, 2", a), ",", h.inputCommitment(card, "1, 2", b)))
	h.start().call(alice, infer, body).is(200, first.body)
}

func TestAJobsLineWithNoSaltGetsOne(t *testing.T) {
	h := newHarness(t)
	g, card := h.start(), h.activate(2)
	for _, at := range []*front{g, h.start()} {
		at.call(alice, "PUT /v1/jobs/j?model=fraud", strings.Replace(claim("1, 2"), "{", `{"id": "a", `, 1)).is(202)
	}
	job, err := h.stores.Job(t.Context(), store.Key{Tenant: alice, ID: "j"})
	h.must(err)
	var want logproof.LinesDigest
	want.Add("a", h.inputCommitment(card, "1, 2", g.saltOf("j/a")))
	if details, err := intake.DetailsOf(job); err != nil || details.Digest != want.Sum() {
		t.Error("the line has not been salted", err)
	}
}

// Release 0.2.0 added no salts, and a client that chooses its own may send none.
func TestWhatWasAcceptedWithNoSaltMayBeSentAgain(t *testing.T) {
	h := newHarness(t)
	g, card := h.start(), h.activate(2)
	bare, line := h.inputCommitment(card, "1, 2", nil).String(), strings.Replace(claim("1, 2"), "{", `{"id": "a", `, 1)
	for _, own := range [][]string{{api.HeaderSalt, api.NoSalt}, nil} {
		if salt := g.call(alice, "PUT /v1/requests/a", line, own...).is(202, bare).header.Get(api.HeaderSalt); salt != "" {
			t.Error("it is said to have the salt", salt)
		}
		g.call(alice, "PUT /v1/jobs/j?model=fraud", line, own...).is(202)
		g.call(alice, "PUT /v1/jobs/j?model=fraud", strings.Replace(line, "[1, 2]}", "[1, 3]}", 1), own...).is(409)
	}
}

func TestNoOtherHeaderKeepsASaltFromARequest(t *testing.T) {
	h := newHarness(t)
	g, card := h.start(), h.activate(2)
	for id, header := range map[string]http.Header{"plain": {}, "named": {api.HeaderTenant: {alice}}} {
		request, err := http.NewRequest("PUT", "http://"+g.addr+"/v1/requests/"+id, strings.NewReader(claim("1, 2")))
		h.must(err)
		request.Header = header
		header.Set("Authorization", "Bearer "+h.Tenants[alice])
		response, err := (&http.Transport{DisableCompression: true, DisableKeepAlives: true}).RoundTrip(request)
		h.must(err)
		if response.Body.Close(); h.status(id).Header.InputCommitment != h.inputCommitment(card, "1, 2", g.saltOf(id)) {
			t.Errorf("the %s request got none", id)
		}
	}
}
