package gateway

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/ml/importer"
	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/ml/importer/synth"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/proof"
	"github.com/sliceproof/sliceproof/internal/role/gateway/limit"
	"github.com/sliceproof/sliceproof/internal/role/gateway/quota"
	"github.com/sliceproof/sliceproof/internal/role/gateway/tokens"
	"github.com/sliceproof/sliceproof/internal/role/sealer"
	"github.com/sliceproof/sliceproof/internal/role/sealerapi"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/modelfile"
	"github.com/sliceproof/sliceproof/internal/storage/store/storetest"
	"github.com/sliceproof/sliceproof/internal/storage/vault"
	"github.com/sliceproof/sliceproof/receipt"
)

type zeros struct{}

func (zeros) ReadAt(to []byte, _ int64) (int, error) {
	clear(to)
	return len(to), nil
}

func TestAModelOverTheLimitIsRefusedWhileItIsSent(t *testing.T) {
	h := newHarness(t)
	g := h.start()
	g.startSealer(sealer.HeapBytes)
	admin, err := client.New(client.Config{Gateways: []string{"http://" + g.addr}, Token: h.AdminToken})
	h.must(err)
	defer admin.Close()
	const small = 8 << 20 // more than a connection's buffers hold, so either refusal comes while the client is sending
	for size, want := range map[int]string{small: "manifest: ", limit.MaxModel + limit.MaxManifest + 1: "may have at most 34359738368 bytes"} {
		_, err := admin.PublishFrom(t.Context(), "fraud", []byte("not a manifest"), io.NewSectionReader(zeros{}, 0, int64(size)))
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("a file of %d bytes got %v, want %q", size, err, want)
		}
		if err := admin.CheckRoom(t.Context(), size); (err == nil) != (size == small) || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("asked about %d bytes, the gateway says %v", size, err)
		}
	}
}

func TestASmallFileWhoseModelWouldFillTheHeapIsRefused(t *testing.T) {
	h := newHarness(t)
	g := h.start()
	g.startSealer(1 << 20)
	_, manifest := h.tinyVersion()
	floats := &onnx.Graph{
		Opset: 21, Floats: true, Inputs: []onnx.Value{{Name: "x", Type: onnx.Float, Dims: []int{1, 3}}}, Outputs: []onnx.Value{{Name: "y"}},
		Nodes: []*onnx.Node{{Op: "Identity", In: []string{"x"}, Out: []string{"p"}}, {Op: "Exp", In: []string{"p"}, Out: []string{"y"}}},
	}
	admin, err := client.New(client.Config{Gateways: []string{"http://" + g.addr}, Token: h.AdminToken})
	h.must(err)
	defer admin.Close()
	if _, err := admin.Publish(t.Context(), "fraud", manifest.Bytes(), floats.Encode()); err == nil || !strings.Contains(err.Error(), "A GOMEMLIMIT of 1025MiB") {
		t.Error(err)
	}
}

// tinyVersion returns a model's file, and a manifest that names its graph. The keys are another model's, since compiling
// takes minutes under the race detector. Only a trial batch would show that, and these gateways have no provers.
func (h *harness) tinyVersion() ([]byte, *proof.Manifest) {
	spec := synth.Demo
	spec.Layers, spec.Width, spec.Inputs = 1, 4, 4
	onnx := synth.Generate(spec)
	m, err := importer.Import(onnx)
	h.must(err)
	paths, _ := filepath.Glob("../../proof/testdata/protocol-*.manifest")
	for _, path := range paths {
		data, err := os.ReadFile(path)
		h.must(err)
		other, err := proof.ParseManifest(data)
		if err != nil {
			continue // it is of an earlier protocol
		}
		fields := *other.Card()
		fields.Graph, fields.Inputs, fields.Outputs = m.Digest(), m.Inputs, m.Outputs
		card, err := receipt.NewCard(fields)
		h.must(err)
		manifest, err := proof.ParseManifest(bytes.Replace(data, other.Card().Bytes(), card.Bytes(), 1))
		h.must(err)
		return onnx, manifest
	}
	h.t.Fatal("package proof has no manifest of its protocol")
	return nil, nil
}

// publishAgain publishes a version that is listed, and whose files but for the manifest are lost, as after a go-on.
func (g *front) publishAgain() receipt.Digest {
	h, ctx := g.h, g.h.t.Context()
	g.startSealer(sealer.HeapBytes)
	onnx, manifest := h.tinyVersion()
	commitment := manifest.Card().Commitment()
	h.must(h.stores.PutFile(ctx, commitment, store.ManifestFile, manifest.Bytes()))
	h.must(h.stores.Publish(ctx, "fraud", commitment))
	admin, err := client.New(client.Config{Gateways: []string{"http://" + g.addr}, Token: h.AdminToken})
	h.must(err)
	defer admin.Close()
	_, err = admin.Publish(ctx, "fraud", manifest.Bytes(), onnx)
	h.must(err)
	return commitment
}

func TestPublishingAgainStoresTheFilesThatWereLost(t *testing.T) {
	h := newHarness(t)
	commitment := h.start().publishAgain()
	_, err := h.stores.File(t.Context(), commitment, store.CardFile)
	h.must(err)
	_, err = modelfile.NewReader(h.stores).Open(t.Context(), commitment)
	h.must(err)
}

// Our clients take an outcome only with its inclusion file, whose large subtrees are kept in the stores' cache.
func TestAnInclusionIsServedWithoutAQuorum(t *testing.T) {
	t.Parallel()
	c := storetest.Start(t, deploy.Plan{Stores: 3, Tenants: 1})
	h := &harness{Cluster: c, t: t, stores: vault.New(c.Client(), vault.NoMaster)}
	g, _ := h.start(), h.activate(1)
	g.call(alice, "PUT /v1/requests/last", claim("1")).is(202)
	for range 256 {
		_, err := h.stores.Store.Finish(t.Context(), store.Finish{Notices: [][]byte{{1}}})
		h.must(err)
	}
	h.fail("last")
	h.WaitRedundant()
	g.stop()
	h.StopStore("store-2")
	h.StopStore("store-3")
	h.startSecondOfAMajority("store-2")
	without := h.start().call(alice, "GET /v1/requests/last/inclusion", "").is(200)
	h.StartStore("store-3")
	h.WaitRedundant()
	h.start().call(alice, "GET /v1/requests/last/inclusion", "").is(200, without.body)
}

// Our clients verify a result only with its card.
func TestACardIsServedWithoutAQuorum(t *testing.T) {
	t.Parallel()
	c := storetest.Start(t, deploy.Plan{Stores: 3, Tenants: 3})
	h := &harness{Cluster: c, t: t, stores: vault.New(c.Client(), vault.NoMaster)}
	const carol = "insurer-03"
	_, err := h.stores.Tokens(t.Context(), store.Tokens{Limits: map[string]store.Limits{
		bob: {Serial: 1, Models: []string{"other", "fraud"}}, carol: {Serial: 1, Models: []string{"other"}},
	}})
	h.must(err)
	g := h.start()
	commitment := g.publishAgain()
	h.WaitRedundant()
	g.stop()
	h.StopStore("store-2")
	h.StopStore("store-3")
	h.startSecondOfAMajority("store-2")

	g = h.start()
	var calls sync.WaitGroup
	for who, want := range map[string]int{alice: 200, bob: 200, carol: 503} {
		calls.Go(func() {
			r := g.call(who, "GET /v1/models/"+commitment.String()+"/card", "")
			for tries := 0; r.code != want && r.code == 503 && tries < 3; tries++ { // the machine may be crowded
				r = g.call(who, "GET /v1/models/"+commitment.String()+"/card", "")
			}
			if r.code != want {
				t.Errorf("%s gets %d %.100s, want %d", who, r.code, r.body, want)
			}
		})
	}
	calls.Wait()
}

// beginUpload sends the head of an upload, and none of its body.
func (g *front) beginUpload(length int) (answer func() string) {
	conn, err := net.Dial("tcp", g.addr)
	g.h.must(err)
	g.h.t.Cleanup(func() { conn.Close() })
	fmt.Fprintf(conn, "POST /v1/admin/models/fraud/versions HTTP/1.1\r\nHost: gateway\r\nAuthorization: Bearer %s\r\nExpect: 100-continue\r\n"+
		"Content-Type: multipart/form-data; boundary=b\r\nContent-Length: %d\r\n\r\n", g.h.AdminToken, length)
	conn.SetReadDeadline(time.Now().Add(time.Minute))
	answers := bufio.NewReader(conn)
	return func() string {
		response, err := http.ReadResponse(answers, nil)
		g.h.must(err)
		body, _ := io.ReadAll(response.Body)
		return response.Status + string(body)
	}
}

// startSealer runs a real sealer until the test ends, and has the gateway's scheduler say so.
func (g *front) startSealer(heapBytes int64) {
	config, done := g.h.Config("sealer-1"), make(chan struct{})
	go func() {
		defer close(done)
		sealer.Run(g.h.t.Context(), config, heapBytes, slog.New(slog.DiscardHandler))
	}()
	g.h.t.Cleanup(func() { <-done })
	until(func() bool {
		_, err := sealerapi.RoomCall.Call(g.h.t.Context(), g.credentials, config.Self(), new(int64))
		return err == nil
	})
	g.h.network.sealer.Store(new(config.Self()))
}

func TestWithNoSealerAnUploadIsRefusedUnread(t *testing.T) {
	if got := newHarness(t).start().beginUpload(1 << 20)(); !strings.HasPrefix(got, "503") || !strings.Contains(got, "no sealer") {
		t.Error(got)
	}
}

func TestAnUploadThatTheSealerRefusesStoresNothing(t *testing.T) {
	h := newHarness(t)
	g := h.start()
	g.startSealer(sealer.HeapBytes)
	_, manifest := h.tinyVersion()
	admin, err := client.New(client.Config{Gateways: []string{"http://" + g.addr}, Token: h.AdminToken})
	h.must(err)
	defer admin.Close()
	for want, onnx := range map[string][]byte{"onnx: ": []byte("no model"), "onnx: the model is not the one": synth.Generate(synth.Demo)} {
		if _, err := admin.Publish(t.Context(), "fraud", manifest.Bytes(), onnx); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	if lost := modelfile.Unreadable(t.Context(), h.stores, manifest.Card().Commitment(), time.Minute); len(lost) != 3 {
		t.Error("only these files are missing:", lost)
	}
}

// The tenants hold all that they may, and the import takes none of it.
func TestAModelIsPublishedWhileTheTenantsHoldAllTheirMemory(t *testing.T) {
	g := newHarness(t).start()
	g.exhaust(alice, quota.Brief)
	g.exhaust(bob, quota.Brief)
	g.publishAgain()
}

func TestAVersionThatHasLostItsWeightsIsNotActivated(t *testing.T) {
	h := newHarness(t)
	g, lost, _ := h.start(), h.activate(1).Commitment(), h.activate(2)
	list := modelfile.List{File: modelfile.File{Model: lost, Size: 1, Pieces: []store.Digest{{1}}}}
	h.must(h.stores.PutFile(t.Context(), lost, store.ONNXFile, codec.Marshal(list)))
	g.call(tokens.Admin, "PUT /v1/admin/models/fraud/active", h.switchTo(lost, "")).is(422, "lost files")
}
