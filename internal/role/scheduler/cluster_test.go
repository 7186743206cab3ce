package scheduler_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/ml/importer"
	"github.com/sliceproof/sliceproof/internal/ml/importer/synth"
	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/node/wallclock"
	"github.com/sliceproof/sliceproof/internal/proof"
	"github.com/sliceproof/sliceproof/internal/role/prover"
	"github.com/sliceproof/sliceproof/internal/role/scheduler"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/clock"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/remote"
	"github.com/sliceproof/sliceproof/internal/role/sealer"
	"github.com/sliceproof/sliceproof/internal/storage/body"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin"
	"github.com/sliceproof/sliceproof/internal/storage/store/modelfile"
	"github.com/sliceproof/sliceproof/internal/storage/store/storetest"
	"github.com/sliceproof/sliceproof/internal/storage/vault"
	"github.com/sliceproof/sliceproof/receipt"
)

// The tests of this package run a real store, candidates and provers in one
// process, over real sockets and with real proofs. They wait for what must
// happen, and time nothing.

const patience = 10 * time.Minute

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

type published struct {
	model    *model.Model
	manifest *proof.Manifest
}

// demo is every rig's model, and always has boundaries. uncut is the same model in one slice, and rival is another.
var demo, uncut, rival = compiled(synth.Demo, 2, 4), compiled(synth.Demo, 1), compiled(synth.Sized(4000, 3), 1, 2)

func compiled(spec synth.Spec, cuts ...int) func() published {
	return sync.OnceValue(func() (p published) {
		p.model = must(importer.Import(synth.Generate(spec)))
		p.manifest = must(proof.Compile(context.Background(), p.model, cuts, nil))
		return p
	})
}

// A rig is a cluster whose gateways are only their links to the schedulers.
type rig struct {
	testing.TB
	*storetest.Cluster
	store      *vault.Vault
	commitment receipt.Digest
	models     map[string]published
	gateway    *remote.Client // the first
	candidates map[string]*scheduler.Candidate
	registries []*prometheus.Registry
	stops      map[string]func()
	log        transcript
	relistings float64 // that the test has given cause for

	// within is how soon the requests that the rig accepts are due.
	within time.Duration
	lane   service.Lane // of those requests
	// stampedAt is the least served time by which they are stamped.
	stampedAt time.Duration
	// wrap, if it is set, stands between the store and each candidate that starts.
	wrap func(store.Store) store.Store
	// tamper, if it is set, sees each call to a candidate first.
	tamper atomic.Pointer[func(*http.Request)]

	clockOffsets map[string]*atomic.Int64 // of each candidate's wall clock, in nanoseconds
	cutOff       atomic.Value             // the name of a candidate that has lost its lease
	nearDatabase atomic.Value             // the name of the scheduler that is
	following    sync.RWMutex             // while it is locked, no scheduler hears of a change
}

type stallable struct {
	store.Store
	following *sync.RWMutex
}

func (s stallable) Follow(ctx context.Context, f func(store.Change)) error {
	return s.Store.Follow(ctx, func(change store.Change) {
		s.following.RLock()
		defer s.following.RUnlock()
		f(change)
	})
}

// A transcript is all that the nodes have logged.
type transcript struct {
	sync.Mutex
	bytes.Buffer
}

func (l *transcript) Write(p []byte) (int, error) {
	l.Lock()
	defer l.Unlock()
	return l.Buffer.Write(p)
}

// count returns the number of lines that have all the given parts.
func (l *transcript) count(parts ...string) (n int) {
	l.Lock()
	defer l.Unlock()
lines:
	for line := range strings.Lines(l.String()) {
		for _, part := range parts {
			if !strings.Contains(line, part) {
				continue lines
			}
		}
		n++
	}
	return n
}

func newRig(t testing.TB, deadline time.Duration) *rig {
	return newRigFor(t, deploy.Plan{Gateways: 2, Provers: 3, Deadline: deadline})
}

func newRigFor(t testing.TB, plan deploy.Plan) *rig {
	r := newRigWithNoScheduler(t, plan)
	r.startCandidate("scheduler-1")
	r.eventually("there is a scheduler", func() bool { return r.gateway.Status().Scheduler == "scheduler-1" })
	return r
}

func newRigWithNoScheduler(t testing.TB, plan deploy.Plan) *rig {
	r := &rig{
		TB: t, Cluster: storetest.Start(t, plan),
		commitment: demo().manifest.Card().Commitment(), candidates: map[string]*scheduler.Candidate{}, stops: map[string]func(){},
		clockOffsets: map[string]*atomic.Int64{}, models: map[string]published{},
	}
	r.store = vault.New(r.Client(), vault.NoMaster)
	t.Cleanup(func() {
		for name := range r.stops {
			r.stop(name)
		}
		if n := r.metric("relistings_total"); n > r.relistings {
			t.Errorf("the scheduler lost count of the open requests %v times", n)
		}
		if r.log.Lock(); t.Failed() {
			t.Log(r.log.String())
		}
		r.log.Unlock()
	})
	r.publish("fraud", demo())
	r.gateway = r.startGateway("gateway-1")
	r.startSealer("sealer-1")
	return r
}

func (r *rig) publish(name string, p published) {
	ctx, commitment := r.Context(), p.manifest.Card().Commitment()
	r.check(modelfile.Put(ctx, r.store, commitment, []byte("a file that no importer takes any more"), p.model.Encode))
	r.check(r.store.PutFile(ctx, commitment, store.ManifestFile, p.manifest.Bytes()))
	r.check(r.store.Publish(ctx, name, commitment))
	after := must(r.store.Catalog(ctx)).Active[name].Since
	r.check(r.store.Activate(ctx, store.Switch{Name: name, Model: commitment, After: after, Nonce: rand.Text()}))
	r.models[name] = p
}

func (r *rig) check(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

func (r *rig) eventually(what string, holds func() bool) {
	r.Helper()
	for start := time.Now(); !holds(); time.Sleep(20 * time.Millisecond) {
		if r.Failed() || time.Since(start) > patience {
			r.Fatal("it never came about that", what)
		}
	}
}

func (r *rig) start(name string, run func(context.Context, *slog.Logger) error) {
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	go func() {
		defer close(done)
		if err := run(ctx, slog.New(slog.NewTextHandler(&r.log, nil)).With("node", name)); err != nil {
			r.Error(name, err)
		}
	}()
	r.stops[name] = func() { cancel(); <-done }
}

func (r *rig) stop(name string) {
	r.stops[name]()
	delete(r.stops, name)
}

func (r *rig) startCandidate(name string) {
	config, registry, offset := r.Config(name), prometheus.NewRegistry(), new(atomic.Int64)
	r.clockOffsets[name] = offset
	config.WallClock = func() time.Time { return time.Now().Add(time.Duration(offset.Load())) }
	credentials, log := must(rpc.LoadCredentials(config)), slog.New(slog.NewTextHandler(&r.log, nil)).With("node", name)
	r.Cleanup(credentials.Close)
	var stores store.Store = builtin.NewClient(config, credentials)
	if r.wrap != nil {
		stores = r.wrap(stores)
	}
	c := scheduler.NewCandidate(scheduler.Config{
		Node: config, Credentials: credentials, Store: vault.New(stallable{stores, &r.following}, vault.NoMaster), Metrics: registry,
		Clock: wallclock.New(config, credentials, log), Log: log, CutOff: func() bool { return r.cutOff.Load() == name },
		NearDatabase: func() bool { return r.nearDatabase.Load() == name },
	})
	r.candidates[name], r.registries = c, append(r.registries, registry)
	listener := must(net.Listen("tcp", config.Listen))
	r.start(name, func(ctx context.Context, _ *slog.Logger) error {
		var wg sync.WaitGroup
		defer wg.Wait()
		wg.Go(func() { c.Run(ctx, ctx) })
		wg.Go(func() { c.Clock.Run(ctx) })
		handler := c.Handler()
		return credentials.Serve(ctx, listener, http.HandlerFunc(func(w http.ResponseWriter, call *http.Request) {
			if tamper := r.tamper.Load(); tamper != nil {
				(*tamper)(call)
			}
			handler.ServeHTTP(w, call)
		}))
	})
}

func only(schedulers ...cluster.Peer) func() []cluster.Peer {
	return func() []cluster.Peer { return schedulers }
}

// startGateway starts one that can't reach the schedulers which are cut off from it.
func (r *rig) startGateway(name string, cutOff ...string) *remote.Client {
	config, credentials := r.Config(name), r.Credentials(name)
	c := remote.New(credentials, only(slices.DeleteFunc(config.Schedulers, func(p cluster.Peer) bool { return slices.Contains(cutOff, p.Name) })...))
	listener := must(net.Listen("tcp", config.Listen))
	r.start(name, func(ctx context.Context, _ *slog.Logger) error {
		go c.Run(ctx)
		return credentials.Serve(ctx, listener, http.NotFoundHandler()) // for its clock
	})
	return c
}

func (r *rig) startSealer(name string) {
	config := r.Config(name)
	r.start(name, func(ctx context.Context, log *slog.Logger) error {
		return sealer.Run(ctx, config, sealer.HeapBytes, log)
	})
}

func (r *rig) leader() store.Term { return must(r.store.Elect(r.Context(), store.ElectRequest{})).Term }

func (r *rig) startProver(name, faults string) {
	config := r.Config(name)
	r.start(name, func(ctx context.Context, log *slog.Logger) error {
		return prover.Run(ctx, config, must(prover.ParseFaults(faults)), log)
	})
}

// metric sums a counter over every candidate and label.
func (r *rig) metric(name string) (total float64) {
	for _, registry := range r.registries {
		for _, family := range must(registry.Gather()) {
			for _, m := range family.GetMetric() {
				if family.GetName() == "sliceproof_scheduler_"+name {
					total += m.GetCounter().GetValue()
				}
			}
		}
	}
	return total
}

func (r *rig) served() time.Duration {
	return must(r.store.Elect(r.Context(), store.ElectRequest{})).Served
}

// accept records requests, as a gateway would.
func (r *rig) accept(n int) []store.Request { return r.acceptAt(n, time.Now()) }

func (r *rig) acceptAt(n int, accepted time.Time) []store.Request {
	return r.acceptFor("fraud", n, accepted)
}

func (r *rig) acceptFor(name string, n int, accepted time.Time) []store.Request {
	card, active := r.models[name].manifest.Card(), must(r.store.Catalog(r.Context())).Active[name]
	requests := make([]store.Request, n)
	expires := max(r.served(), r.stampedAt) + clock.FailMark*r.Config("scheduler-1").Deadline.Duration
	var wg sync.WaitGroup
	for i := range requests {
		q := &requests[i]
		q.Codes, q.Accepted, q.Due, q.Expires = make([]byte, receipt.Width(card.Inputs)), accepted, accepted.Add(r.within), expires
		q.Lane = r.lane
		rand.Read(q.Codes)
		rand.Read(q.Raw[:])
		q.Header = store.Header{
			Key: store.Key{Tenant: fmt.Sprint("insurer-", i%3), ID: rand.Text()}, ModelName: name, Model: active.Model,
			InputCommitment: receipt.Claim{Codes: q.Codes, Raw: q.Raw}.Commitment(),
		}
		wg.Go(func() {
			if _, err := r.store.Accept(r.Context(), *q, active); err != nil {
				r.Error(err)
			}
		})
	}
	wg.Wait()
	return requests
}

func (r *rig) outcome(q store.Request) (status store.Status) {
	r.Helper()
	r.eventually("the request has an outcome", func() bool {
		status = must(r.store.Read(r.Context(), q.Header.Key))
		return status.State == store.Decided
	})
	return status
}

// results waits for requests' receipts, verifies them, and checks their scores.
func (r *rig) results(requests []store.Request) {
	r.Helper()
	var verifier receipt.Verifier
	bodies := map[uint64]*body.Body{}
	statuses := make([]store.Status, len(requests))
	var wg sync.WaitGroup
	for i, q := range requests {
		wg.Go(func() { statuses[i] = r.outcome(q) })
	}
	wg.Wait()
	for i, q := range requests {
		status, p := statuses[i], r.models[q.Header.ModelName]
		if status.Failure != "" {
			r.Fatal(status.Failure)
		}
		if bodies[status.Segment] == nil {
			bodies[status.Segment] = must(r.store.Body(r.Context(), status.Segment))
		}
		row := must(bodies[status.Segment].Find(q.Header.Key))
		got := row.Receipt(must(bodies[status.Segment].Tree(row, p.manifest.Card())))
		_, err := verifier.Verify(got.Bytes(), receipt.Expect{
			Model: q.Header.Model, Tenant: q.Header.Key.Tenant, ID: q.Header.Key.ID, InputCommitment: (*receipt.Digest)(&q.Header.InputCommitment),
		})
		if r.check(err); !bytes.Equal(got.Entry.Output, p.model.Run([][]byte{q.Codes})[0]) {
			r.Fatal("a score is wrong")
		}
	}
}
