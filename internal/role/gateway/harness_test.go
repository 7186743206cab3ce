package gateway

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/node/wallclock"
	"github.com/sliceproof/sliceproof/internal/role/gateway/tokens"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/report"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/remote"
	"github.com/sliceproof/sliceproof/internal/storage/body"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/modelfile"
	"github.com/sliceproof/sliceproof/internal/storage/store/storetest"
	"github.com/sliceproof/sliceproof/internal/storage/vault"
	"github.com/sliceproof/sliceproof/receipt"
)

// These tests run real gateways on real stores, and play the scheduler themselves,
// so that they decide when a request ends and how. In place of a seal they
// store its batch root. The tests in /test use real proofs.

const alice, bob = "insurer-01", "insurer-02"

// httpClient is not http.DefaultClient, whose connections are closed whenever another test closes an httptest.Server.
var httpClient = &http.Client{Transport: new(http.Transport)}

type harness struct {
	*storetest.Cluster
	t       testing.TB
	stores  *vault.Vault
	network fakeNetwork

	wrapStores  func(store.Store) store.Store // if not nil, it stands between each new gateway and the stores
	clockOffset atomic.Int64                  // of the gateways' wall clocks, in nanoseconds
	retention   time.Duration
	moreClasses []receipt.Class // of each new version
}

type fakeNetwork struct {
	busy, full        atomic.Bool
	admitted, refused atomic.Int32
	spent, refunded   atomic.Int32
	sealer            atomic.Pointer[cluster.Peer]
}

type fakePermit struct {
	once    sync.Once
	network *fakeNetwork
	count   int
}

func (*fakePermit) Expires() time.Duration { return time.Hour }
func (*fakePermit) Lane() service.Lane     { return service.Ordinary }

func (t *fakePermit) Settle(recorded int) {
	t.once.Do(func() {
		t.network.spent.Add(int32(recorded))
		t.network.refunded.Add(int32(t.count - recorded))
	})
}

func (n *fakeNetwork) Admit(_ context.Context, ask service.Ask) (service.Permit, service.Busy) {
	if n.busy.Load() {
		n.refused.Add(1)
		return nil, service.Busy{RetryAfter: 2500 * time.Millisecond}
	}
	n.admitted.Add(int32(ask.Count))
	return &fakePermit{network: n, count: ask.Count}, service.Busy{}
}

func (n *fakeNetwork) WhyNoRoom(_ context.Context, _, after []store.Digest) string {
	if n.full.Load() {
		return fmt.Sprint("no room for ", len(after))
	}
	return ""
}

func (*fakeNetwork) Trial(context.Context, store.Digest) error { return remote.ErrTrial }
func (*fakeNetwork) Snapshot(context.Context) (*report.Snapshot, error) {
	return nil, context.DeadlineExceeded
}
func (n *fakeNetwork) Status() remote.Status {
	sealer := cmp.Or(n.sealer.Load(), &cluster.Peer{Name: "sealer-1", Addr: "127.0.0.1:1"})
	return remote.Status{Scheduler: "scheduler-1", FirstGateway: "gateway-1", Sealers: []cluster.Peer{*sealer}, Summary: report.Summary{Provers: 1}}
}

// running bounds the clusters that run at once. Go would start one for each core, in each package that it is testing.
// On a busy machine a call then waits for a core for longer than a gateway waits for its stores.
var running = make(chan struct{}, 6)

func newHarness(t *testing.T) *harness {
	t.Parallel()
	running <- struct{}{}
	t.Cleanup(func() { <-running })
	c := storetest.Start(t, deploy.Plan{Tenants: 2})
	return &harness{Cluster: c, t: t, stores: vault.New(c.Client(), vault.NoMaster)}
}

func (h *harness) must(err error) {
	h.t.Helper()
	if err != nil {
		h.t.Fatal(err)
	}
}

// activate publishes and activates a version of "fraud" that takes width values.
func (h *harness) activate(width int) *receipt.Card {
	h.t.Helper()
	return h.activatePorts(receipt.Port{Name: "x", Datatype: "FP32", Shape: []int{1, width}, Scale: 0.5, Zero: 128}, nil)
}

// activatePorts does so for a version with the given input. Nil stands for the outputs that finish gives.
func (h *harness) activatePorts(input receipt.Port, outputs []receipt.Port) *receipt.Card {
	h.t.Helper()
	if outputs == nil {
		outputs = []receipt.Port{{Name: "y", Datatype: "FP32", Shape: []int{1, 1}, Scale: 0.25}, {Name: "z", Datatype: "INT8", Shape: []int{1, 1}}}
	}
	classes := append([]receipt.Class{{Rows: 16}}, h.moreClasses...)
	if input.Lengths != nil {
		classes = nil
	}
	for _, length := range input.Lengths {
		classes = append(classes, receipt.Class{Rows: 16, Slices: 1, Length: length})
	}
	card, err := receipt.NewCard(receipt.Card{
		Inputs:  []receipt.Port{input},
		Outputs: outputs,
		Classes: classes,
		Levels:  []receipt.Level{receipt.RootLevel()},
	})
	h.must(err)
	ctx := h.t.Context()
	_, err = h.stores.WritingRing(ctx) // as the encryption of its weights would
	h.must(err)
	h.must(h.stores.PutFile(ctx, card.Commitment(), store.CardFile, card.Bytes()))
	h.must(h.stores.PutFile(ctx, card.Commitment(), store.ManifestFile, nil))
	h.must(modelfile.Put(ctx, h.stores, card.Commitment(), nil, func(io.Writer) error { return nil }))
	h.must(h.stores.Publish(ctx, "fraud", card.Commitment()))
	h.must(storetest.Switch(ctx, h.stores.Store, card.Commitment())) // with no notice, so the log has only the test's segments
	return card
}

func (h *harness) status(id string) store.Status {
	h.t.Helper()
	status, err := h.stores.Read(h.t.Context(), store.Key{Tenant: alice, ID: id})
	h.must(err)
	return status
}

// finish gives Alice's requests the outputs y = 2 and z = -3. It returns the batch
// as it was before any tampering.
func (h *harness) finish(card *receipt.Card, tamper func(*receipt.Batch, []*store.Request), ids ...string) *receipt.Batch {
	h.t.Helper()
	var requests []*store.Request
	for _, id := range ids {
		requests = append(requests, &store.Request{Header: h.status(id).Header})
	}
	return h.finishRequests(card, tamper, requests)
}

func (h *harness) finishRequests(card *receipt.Card, tamper func(*receipt.Batch, []*store.Request), requests []*store.Request) *receipt.Batch {
	h.t.Helper()
	b := &receipt.Batch{Rows: 16, Place: somePlace, PaddingOutput: []byte{0, 0}}
	for _, r := range requests {
		b.Entries = append(b.Entries, receipt.Entry{Tenant: alice, ID: r.Header.Key.ID, InputCommitment: r.Header.InputCommitment, Output: []byte{8, 125}})
	}
	b.Proof = h.seal(card, b)
	stored, err := receipt.ParseBatch(b.Bytes())
	h.must(err)
	if tamper != nil {
		tamper(stored, requests)
	}
	h.decide(body.Draft{Members: []body.Member{{Card: card, Batch: stored, Requests: requests}}})
	return b
}

// decide stores a draft unchecked, as a faulty scheduler might.
func (h *harness) decide(d body.Draft) {
	h.t.Helper()
	ring, err := h.stores.WritingRing(h.t.Context())
	h.must(err)
	f, err := d.Encode(ring, time.Now())
	h.must(err)
	_, err = h.stores.Finish(h.t.Context(), f)
	h.must(err)
}

func (h *harness) fail(id string) {
	h.t.Helper()
	h.decide(body.Draft{Failures: []body.Failure{{Request: &store.Request{Header: h.status(id).Header}, Reason: "too late"}}})
}

// A front is one running gateway.
type front struct {
	*gateway
	h    *harness
	addr string
	stop func()
}

func (h *harness) newGateway() *gateway {
	config, log := h.Config("gateway-1"), slog.New(slog.NewTextHandler(h.t.Output(), nil))
	config.Retention.Duration = h.retention
	config.WallClock = func() time.Time { return time.Now().Add(time.Duration(h.clockOffset.Load())) }
	credentials, err := rpc.LoadCredentials(config)
	h.must(err)
	h.t.Cleanup(credentials.Close)
	clock := wallclock.New(config, credentials, log)
	var ticking sync.WaitGroup
	ticking.Go(func() { clock.Run(h.t.Context()) })
	h.t.Cleanup(ticking.Wait)
	var stores store.Store = h.Client()
	stores.UntilNewIncarnation(h.t.Context()) // as Run does, so that a restarted gateway knows which it last met
	if h.wrapStores != nil {
		stores = h.wrapStores(stores)
	}
	g := newGateway(config, credentials, stores, clock, &h.network, prometheus.NewRegistry(), log)
	g.results.VerifySeal = func(s receipt.Statement, proof []byte) error {
		if !bytes.Equal(s.Public[:], proof) {
			return receipt.ErrProof
		}
		return nil
	}
	return g
}

// loseGatewaysDisk moves the folder away in one step. A stopped gateway's process is still the test's, so its last call
// to the stores may yet write a file, and a removal would then fail.
func (h *harness) loseGatewaysDisk() {
	data := h.Config("gateway-1").Data
	h.must(os.MkdirAll(data, 0o700))
	h.must(os.Rename(data, filepath.Join(h.t.TempDir(), "lost")))
}

// renew gets a lease for a gateway that is not running.
func (h *harness) renew(g *gateway) {
	until(func() bool { return g.lease.Renew(h.t.Context()) == nil })
}

func (h *harness) change(changes store.Tokens) {
	_, err := h.stores.Tokens(h.t.Context(), changes)
	h.must(err)
}

func (h *harness) revoke(tenant string) {
	h.change(store.Tokens{Revoked: map[string]bool{cluster.HashToken(h.Tenants[tenant]): true}})
}

// start starts a gateway that remembers nothing.
func (h *harness) start() *front {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	h.must(err)
	return h.startOn(l)
}

func (h *harness) startOn(l net.Listener) *front {
	g := h.newGateway()
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan error)
	go func() { done <- g.serve(ctx, ctx, l, nil) }()
	f := &front{gateway: g, h: h, addr: l.Addr().String(), stop: sync.OnceFunc(func() {
		cancel()
		if err := <-done; err != nil {
			h.t.Error(err)
		}
	})}
	h.t.Cleanup(f.stop)
	// It rightly answers tenants with 503 until the stores have answered, which on a busy disk takes seconds.
	if h.AllRunning() {
		until(func() bool { return !g.lease.Lost() })
	}
	return f
}

type reply struct {
	t      testing.TB
	code   int
	header http.Header
	body   string
}

// call makes a call such as "GET /path" as a tenant, as tokens.Admin, or with no
// token. The headers are names and values in turn.
func (f *front) call(who, line, body string, headers ...string) reply {
	method, path, _ := strings.Cut(line, " ")
	r := reply{t: f.h.t}
	request, err := http.NewRequest(method, "http://"+f.addr+path, strings.NewReader(body))
	if err != nil {
		panic(err)
	}
	if token, ok := f.h.Tenants[who]; ok {
		request.Header.Set("Authorization", "Bearer "+token)
	} else if who == tokens.Admin {
		request.Header.Set("Authorization", "Bearer "+f.h.AdminToken)
	}
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	response, err := httpClient.Do(request)
	if err != nil {
		r.body = err.Error()
		return r
	}
	defer response.Body.Close()
	data, _ := io.ReadAll(response.Body)
	r.code, r.header, r.body = response.StatusCode, response.Header, string(data)
	if err := conforms(request, body, r.code, r.header, data); err != nil {
		f.h.t.Errorf("%s departs from docs/reference/openapi.yaml: %v", line, err)
	}
	return r
}

// addToken adds one, whose name call then takes for who is calling.
func (f *front) addToken(name, body string) {
	f.h.t.Helper()
	var added api.ListedToken
	f.h.must(json.Unmarshal([]byte(f.call(tokens.Admin, "PUT /v1/admin/tokens/"+name, body).is(200).body), &added))
	f.h.Tenants[name] = added.Secret
}

// begin makes a call in the background, and returns once it waits for an outcome.
func (f *front) begin(line, body string, headers ...string) <-chan reply {
	replies := make(chan reply, 1)
	go func() { replies <- f.call(alice, line, body, headers...) }()
	for f.results.Idle() && len(replies) == 0 {
		time.Sleep(time.Millisecond)
	}
	return replies
}

// is checks the status, that the body holds each text, and that an error is a problem.
func (r reply) is(code int, texts ...string) reply {
	r.t.Helper()
	if r.code != code {
		r.t.Fatalf("got %d %s, want %d", r.code, r.body, code)
	}
	for _, text := range texts {
		if !strings.Contains(r.body, text) {
			r.t.Fatalf("got %q, want it to hold %q", r.body, text)
		}
	}
	var p api.Problem
	if code >= 400 && (json.Unmarshal([]byte(r.body), &p) != nil || p.Status != code || p.Error == "" ||
		r.header.Get("Content-Type") != "application/problem+json") {
		r.t.Fatalf("%s is not a problem", r.body)
	}
	return r
}

// claim is the body of a PUT with the given values.
func claim(values string) string {
	return fmt.Sprintf(`{"model": "fraud", "inputs": [{"name": "x", "shape": [1, %d], "datatype": "FP32", "data": [%s]}]}`,
		strings.Count(values, ",")+1, values)
}

func hashOf(data string) string { return receipt.Digest(sha256.Sum256([]byte(data))).String() }

var somePlace = receipt.Place{Kind: 1, Path: make([]receipt.Digest, 1)}

// seal is what these tests take for a batch's seal: its public digest.
func (h *harness) seal(card *receipt.Card, b *receipt.Batch) []byte {
	s, err := b.Tree(card).Statement()
	h.must(err)
	return s.Public[:]
}
