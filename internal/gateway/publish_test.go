package gateway

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/internal/deploy"
	"github.com/sliceproof/sliceproof/internal/gateway/limit"
	"github.com/sliceproof/sliceproof/internal/gateway/quota"
	"github.com/sliceproof/sliceproof/internal/importer"
	"github.com/sliceproof/sliceproof/internal/importer/synth"
	"github.com/sliceproof/sliceproof/internal/proof"
	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/internal/store/modelfile"
	"github.com/sliceproof/sliceproof/internal/store/storetest"
	"github.com/sliceproof/sliceproof/receipt"
)

func TestAModelThatCouldNotBeImportedInTheHeapIsRefused(t *testing.T) {
	h := newHarness(t)
	g := h.start()
	const most = 8 << 20 // more than a connection's buffers hold, so the refusal comes while the client is sending
	g.handlers.models.HeapBytes = most * limit.ImportedPerByte
	admin, err := client.New(client.Config{Gateways: []string{"http://" + g.addr}, Token: h.AdminToken})
	h.must(err)
	defer admin.Close()
	for size, want := range map[int]string{most - 1024: "manifest: ", most + 1: "GOMEMLIMIT of at least 33MiB"} {
		_, err := admin.Publish(t.Context(), "fraud", []byte("not a manifest"), make([]byte, size))
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("a file of %d bytes got %v, want %q", size, err, want)
		}
		if err := admin.CheckRoom(t.Context(), size); (err == nil) != (size < most) || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("asked about %d bytes, the gateway says %v", size, err)
		}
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
	paths, _ := filepath.Glob("../proof/testdata/protocol-*.manifest")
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
	h := &harness{Cluster: c, t: t, stores: c.Client()}
	g, _ := h.start(), h.activate(1)
	for i := range 33 {
		g.call(alice, fmt.Sprint("PUT /v1/requests/", i), claim("1")).is(202)
		h.fail(fmt.Sprint(i))
	}
	h.WaitRedundant()
	g.stop()
	h.StopStore("store-2")
	h.StopStore("store-3")
	h.StartStore("store-2")
	without := h.start().call(alice, "GET /v1/requests/32/inclusion", "").is(200)
	h.StartStore("store-3")
	h.WaitRedundant()
	h.start().call(alice, "GET /v1/requests/32/inclusion", "").is(200, without.body)
}

// Our clients verify a result only with its card.
func TestACardIsServedWithoutAQuorum(t *testing.T) {
	t.Parallel()
	c := storetest.Start(t, deploy.Plan{Stores: 3, Tenants: 3})
	h := &harness{Cluster: c, t: t, stores: c.Client()}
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
	h.StartStore("store-2")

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

// A large upload takes most of the tenants' memory to import. Either it must wait, or the tenants must.
func TestAModelIsNotImportedInMemoryThatTheTenantsHold(t *testing.T) {
	h := newHarness(t)
	g := h.start()
	g.handlers.models.HeapBytes, g.handlers.models.LiveBytes = limit.HeapBytes, func() int64 { return 0 }
	g.exhaust(alice, quota.Brief)
	g.exhaust(bob, quota.Brief)
	const form = "--b\r\nContent-Disposition: form-data; name=\"manifest\"\r\n\r\n"
	// The first fits in what the tenants lend, and the second borrows from the open requests too. The last never fits.
	for need, want := range map[int64]int{limit.ImportBytes: 503, limit.ImportBytes + limit.IdleBytes/2: 503, limit.HeapBytes: 413} {
		upload := strings.NewReader(form)
		r, w := httptest.NewRequest("POST", "/v1/admin/models/fraud/versions", upload), httptest.NewRecorder()
		r.ContentLength = need/limit.ImportedPerByte - 1<<20
		r.Header.Set("Authorization", "Bearer "+h.AdminToken)
		r.Header.Set("Content-Type", "multipart/form-data; boundary=b")
		if g.handler().ServeHTTP(w, r); w.Code != want {
			t.Errorf("with %d MiB of %d in use, it began to read a model that takes %d to import: %d %s",
				g.resources.Budget.Used()>>20, limit.HeapBytes>>20, r.ContentLength*limit.ImportedPerByte>>20, w.Code, w.Body)
		}
	}
}

func TestTheTenantsLendAnImportItsMemoryAndGetItBack(t *testing.T) {
	const file = 64 << 20
	g := newHarness(t).start()
	room := func() int {
		charge := g.exhaust(alice, quota.Brief)
		defer charge.Release()
		return g.resources.Budget.Used()
	}
	until(func() bool { return room() < limit.TenantBytes/2 }) // the budget is divided once the tokens have been saved
	for heap, lent := range map[int64]int{limit.HeapBytes: file * limit.ImportedPerByte, limit.HeapBytes + file*limit.ImportedPerByte: 0} {
		g.handlers.models.HeapBytes = heap
		before := room()
		release, made := g.handlers.models.MakeRoom(t.Context(), file)
		during := room()
		release()
		if after := room(); !made || during > before/(limit.TenantBytes>>20)*((limit.TenantBytes-lent)>>20)+1<<20 || lent == 0 && during != before || after != before {
			t.Errorf("with a heap of %d MiB a tenant could hold %d bytes, then %d, and then %d", heap>>20, before, during, after)
		}
	}
}

// The strangers, the caches and the open requests may fill all of the heap that is not the tenants'.
func TestAVeryLargeModelIsNotImportedInMemoryThatOthersMayTake(t *testing.T) {
	g := newHarness(t).start()
	g.handlers.models.HeapBytes = limit.HeapBytes
	const file = 300 << 20
	release, made := g.handlers.models.MakeRoom(t.Context(), file)
	defer release()
	if made && file*limit.ImportedPerByte > limit.TenantBytes {
		t.Errorf("an import of %d MiB begins with only the tenants' %d to borrow from", file*limit.ImportedPerByte>>20, limit.TenantBytes>>20)
	}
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

func TestAnUploadThatTheTenantsCannotLendEnoughForIsToldTheLimitThatItNeeds(t *testing.T) {
	h := newHarness(t)
	for heap, want := range map[int64]string{limit.HeapBytes: "GOMEMLIMIT of at least 2257MiB", 2257 << 20: "100 Continue"} {
		g := h.start()
		g.handlers.models.HeapBytes = heap
		if got := g.beginUpload(260 << 20)(); !strings.Contains(got, want) {
			t.Errorf("with a heap of %d MiB: %s", heap>>20, got)
		}
	}
}

// GPT-2 and BERT-base need more than the tenants lend.
func TestALargeUploadBorrowsOnlyWhatTheOpenRequestsAreNotUsing(t *testing.T) {
	h := newHarness(t)
	for live, want := range map[int64]string{50 << 20: "100 Continue", 400 << 20: "503"} {
		g := h.start()
		g.handlers.models.HeapBytes, g.handlers.models.LiveBytes = limit.HeapBytes, func() int64 { return live }
		if got := g.beginUpload(170 << 20)(); !strings.HasPrefix(got, want) {
			t.Errorf("with %d MiB live: %s", live>>20, got)
		}
	}
}

// Sending it again can't help, since a gateway's heap is never empty.
func TestAnUploadThatFitsOnlyAnEmptyHeapIsToldTheLimitThatItNeeds(t *testing.T) {
	g := newHarness(t).start()
	g.handlers.models.HeapBytes, g.handlers.models.LiveBytes = limit.HeapBytes, func() int64 { return 20 << 20 }
	if got := g.beginUpload(236 << 20)(); !strings.HasPrefix(got, "413") || !strings.Contains(got, "GOMEMLIMIT of at least 2161MiB") {
		t.Error(got)
	}
}

func TestAnUploadGivesWayToTheReferee(t *testing.T) {
	const file = 64 << 20
	g := newHarness(t).start()
	g.handlers.models.HeapBytes = limit.HeapBytes
	answer := g.beginUpload(file)
	answer() // to continue, so it has its room
	release, _ := g.handlers.models.MakeRoom(t.Context(), file)
	defer release()
	for _, got := range []string{answer(), g.beginUpload(file)()} {
		if !strings.HasPrefix(got, "503") {
			t.Errorf("beside another import: %s", got)
		}
	}
}
