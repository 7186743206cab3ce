package client_test

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/ml/importer"
	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/ml/importer/synth"
	"github.com/sliceproof/sliceproof/internal/proof"
	"github.com/sliceproof/sliceproof/receipt"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A fixture is one really proved batch, which the tests' gateways serve or falsify.
type fixture struct {
	card     *receipt.Card
	batch    *receipt.Batch
	requests []*receipt.Request
}

var proved = sync.OnceValue(func() *fixture {
	g := must(onnx.Read(synth.Generate(synth.Spec{Inputs: 4, Width: 8, Layers: 2, Outputs: 1})))
	// The last request alone has a value with this code, so its result has the flag of saturation.
	input := must(importer.Import(g.Encode())).Inputs[0]
	g.Watched = map[string][]int32{g.Nodes[0].Out[0]: {int32(math.Round(1.75/float64(input.Scale))) + int32(input.Zero)}}
	m := must(importer.Import(g.Encode()))
	manifest := must(proof.Compile(context.Background(), m, []int{1}, nil))
	f := &fixture{card: manifest.Card(), batch: &receipt.Batch{Rows: 16, Slices: manifest.Card().Slices}}
	var claims []receipt.Claim
	for i := range 8 {
		r := &receipt.Request{ID: fmt.Sprint(i), Model: "fraud", Inputs: []receipt.Tensor{
			{Name: synth.InputName, Shape: []int{1, 4}, Datatype: "FP32", Data: []float64{float64(i) / 4, 0, 1, -1}},
		}}
		f.requests, claims = append(f.requests, r), append(claims, must(f.card.Quantize(r)))
		f.batch.Entries = append(f.batch.Entries, receipt.Entry{Tenant: "alice", ID: r.ID})
	}
	must(0, must(proof.NewProver(manifest, m)).ProveBatch(context.Background(), f.batch, claims, nil))
	return f
})

type gateway struct {
	// probed, if it is not nil, is called before each probe is answered.
	probed func(http.ResponseWriter, *http.Request) bool
	// before may answer a call in the gateway's place, and lie may change a receipt.
	before func(http.ResponseWriter, *http.Request) (answered bool)
	lie    func(*receipt.Receipt)
	proofs atomic.Int32
}

func (g *gateway) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.URL.Path == "/v1/pulse" {
		if g.probed != nil {
			g.probed(w, r)
		}
		return
	}
	if g.before != nil && g.before(w, r) {
		return
	}
	f := proved()
	if strings.HasSuffix(r.URL.Path, "/card") {
		w.Write(f.card.Bytes())
		return
	}
	id, part, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, "/v1/requests/"), "/")
	rec := f.batch.Tree(f.card).Receipt(int(id[0] - '0'))
	if g.lie != nil {
		g.lie(rec)
	}
	switch part {
	case "":
		w.WriteHeader(http.StatusAccepted)
		json.NewEncoder(w).Encode(api.Outcome{ID: id, ModelCommitment: f.card.Commitment(), InputCommitment: rec.Entry.InputCommitment})
	case "receipt":
		w.Header().Set(api.HeaderProof, receipt.Digest(sha256.Sum256(rec.Proof)).String())
		if rec.Proof = nil; r.URL.Query().Get("card") == "omit" {
			w.Write(rec.Own())
			return
		}
		w.Write(rec.Bytes())
	case "proof":
		g.proofs.Add(1)
		w.Write(rec.Proof)
	}
}

func (g *gateway) start(t testing.TB) string {
	server := httptest.NewUnstartedServer(g)
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	t.Cleanup(server.Close)
	return server.URL
}

func pins() client.Pins { return client.Pins{"fraud": {proved().card.Commitment()}} }

func connect(urls ...string) *client.Client {
	return must(client.New(client.Config{Gateways: urls, Tenant: "alice", Pinned: pins(), Unsalted: true}))
}

func answering(code int) func(http.ResponseWriter, *http.Request) bool {
	return func(w http.ResponseWriter, _ *http.Request) bool {
		w.WriteHeader(code)
		json.NewEncoder(w).Encode(api.Problem{Detail: http.StatusText(code)})
		return true
	}
}

const nobody = "http://127.0.0.1:1"

func TestFailsOverAndDownloadsASharedProofOnce(t *testing.T) {
	f, honest := proved(), new(gateway)
	c := connect(nobody, (&gateway{before: answering(503)}).start(t), honest.start(t))
	var wg sync.WaitGroup
	for row, request := range f.requests {
		wg.Go(func() {
			result, err := c.Score(t.Context(), request)
			if err != nil || !slices.Equal(result.Receipt(), f.batch.Tree(f.card).Receipt(row).Bytes()) {
				t.Errorf("row %d: another receipt, or %v", row, err)
			}
		})
	}
	if wg.Wait(); honest.proofs.Load() != 1 {
		t.Errorf("the proof was downloaded %d times", honest.proofs.Load())
	}
}

func TestAResultSaysThatAnActivationSaturated(t *testing.T) {
	c := connect(new(gateway).start(t))
	for row, want := range map[int]receipt.Saturations{6: nil, 7: {receipt.Activation}} {
		if got := must(c.Score(t.Context(), proved().requests[row])).Saturated; !slices.Equal(got, want) {
			t.Errorf("row %d saturates at: %v", row, got)
		}
	}
}

func TestBacksOffWhileBusy(t *testing.T) {
	var calls atomic.Int32
	c := connect((&gateway{before: func(w http.ResponseWriter, r *http.Request) bool {
		w.Header().Set("Retry-After", "2")
		return calls.Add(1) <= 2 && answering(429)(w, r)
	}}).start(t))
	if _, err := c.TrySubmit(t.Context(), proved().requests[0]); !errors.Is(err, client.ErrBusy) {
		t.Fatal(err)
	}
	start := time.Now()
	if _, err := c.Submit(t.Context(), proved().requests[0]); err != nil || time.Since(start) < 2*time.Second {
		t.Errorf("came back after %v: %v", time.Since(start), err)
	}
}

func TestBelievesNoGateway(t *testing.T) {
	f := proved()
	neighbour := f.batch.Tree(f.card).Receipt(5)
	for name, lie := range map[string]func(*receipt.Receipt){
		"another output":        func(r *receipt.Receipt) { r.Entry.Output = []byte{r.Entry.Output[0] + 1} },
		"another input":         func(r *receipt.Receipt) { r.Entry.InputCommitment = neighbour.Entry.InputCommitment },
		"a neighbour's receipt": func(r *receipt.Receipt) { *r = *neighbour },
		"a changed proof":       func(r *receipt.Receipt) { r.Proof = slices.Clone(r.Proof); r.Proof[100] ^= 1 },
		"no proof":              func(r *receipt.Receipt) { r.Proof = nil },
	} {
		if _, err := connect((&gateway{lie: lie}).start(t)).Score(t.Context(), f.requests[0]); !errors.Is(err, client.ErrUnverified) {
			t.Errorf("%s: %v", name, err)
		}
	}

	honest := new(gateway).start(t)
	otherInput := *f.requests[5]
	otherInput.ID = "0"
	if _, err := connect(honest).Score(t.Context(), &otherInput); !errors.Is(err, client.ErrUnverified) {
		t.Errorf("a true receipt of another input under this ID: %v", err)
	}
	if _, err := connect(honest).As("bob", "").Score(t.Context(), f.requests[0]); !errors.Is(err, client.ErrUnverified) {
		t.Errorf("another tenant's receipt: %v", err)
	}
	unpinned := must(client.New(client.Config{Gateways: []string{honest}, Pinned: client.Pins{"fraud": {{1}}}, Unsalted: true}))
	if _, err := unpinned.Score(t.Context(), f.requests[0]); !errors.Is(err, client.ErrUnverified) {
		t.Errorf("a version that is not pinned: %v", err)
	}
}

func TestGivesUpOnSilence(t *testing.T) {
	c := must(client.New(client.Config{Gateways: []string{nobody}, Patience: 300 * time.Millisecond}))
	if _, err := c.Models(t.Context()); !errors.Is(err, client.ErrUnreachable) {
		t.Error(err)
	}
}

func TestSendsNoTokenInTheClear(t *testing.T) {
	if _, err := client.New(client.Config{Gateways: []string{"http://gateway.example"}}); err == nil {
		t.Error("plain HTTP was allowed off loopback")
	}
}

func TestIsBusyOnlyIfEveryGatewayIs(t *testing.T) {
	busy := func() string { return (&gateway{before: answering(429)}).start(t) }
	c := connect(busy(), busy(), busy(), new(gateway).start(t))
	for _, request := range proved().requests {
		if _, err := c.TrySubmit(t.Context(), request); err != nil {
			t.Errorf("one gateway has room: %v", err)
		}
	}
	_, err := connect(nobody, busy()).TrySubmit(t.Context(), proved().requests[0])
	if !errors.Is(err, client.ErrBusy) {
		t.Errorf("the only live gateway is busy: %v", err)
	}
}

func TestAGatewayThatHasJustRefusedComesAfterOneThatAccepts(t *testing.T) {
	t.Parallel()
	var refused atomic.Int32
	c := connect(new(gateway).start(t), (&gateway{before: func(w http.ResponseWriter, r *http.Request) bool {
		if r.Method != http.MethodPut {
			return false
		}
		refused.Add(1)
		return answering(429)(w, r)
	}}).start(t))
	requests, start := proved().requests, time.Now()
	for i, request := range requests {
		if _, err := c.TrySubmit(t.Context(), request); err != nil {
			t.Fatal(i, err)
		}
	}
	if n := refused.Load(); n > 1+int32(time.Since(start)/client.ExcludeTime) {
		t.Errorf("%d submissions waited for a refusal first", n)
	}
	// Once their refusals are old, the others come first again. What they refuse must still be passed on.
	for start = time.Now(); time.Since(start) < client.ExcludeTime+time.Second; time.Sleep(100 * time.Millisecond) {
		if _, err := c.TrySubmit(t.Context(), proved().requests[0]); err != nil {
			t.Fatal(err)
		}
	}
}

func TestAnotherPinnedModelCannotAnswer(t *testing.T) {
	c := must(client.New(client.Config{
		Gateways: []string{new(gateway).start(t)},
		Pinned:   client.Pins{"fraud": {{1}}, "churn": {proved().card.Commitment()}},
		Unsalted: true,
	}))
	_, err := c.Score(t.Context(), proved().requests[0])
	if !errors.Is(err, client.ErrUnverified) || !errors.Is(err, client.ErrOtherVersion) {
		t.Errorf("fraud was scored by churn's version: %v", err)
	}
}

func TestARequestListsThePinnedVersions(t *testing.T) {
	c := connect((&gateway{before: func(w http.ResponseWriter, r *http.Request) bool {
		sent := must(receipt.ParseRequest(must(io.ReadAll(r.Body))))
		if !slices.Equal(sent.Commitments, pins()["fraud"]) {
			t.Errorf("it lists %v", sent.Commitments)
		}
		return answering(412)(w, r)
	}}).start(t))
	_, err := c.Submit(t.Context(), proved().requests[0])
	if !errors.Is(err, client.ErrOtherVersion) || errors.Is(err, client.ErrUnverified) {
		t.Error(err)
	}
}

func TestOnBusyCanEndASubmission(t *testing.T) {
	enough := errors.New("enough")
	c, err := client.New(client.Config{
		Gateways: []string{(&gateway{before: answering(429)}).start(t)}, Unsalted: true,
		Pinned: client.Pins{proved().requests[0].Model: {{}}}, OnBusy: func(*client.Error) error { return enough },
	})
	if err == nil {
		_, err = c.Submit(t.Context(), proved().requests[0])
	}
	if !errors.Is(err, enough) {
		t.Error(err)
	}
}
