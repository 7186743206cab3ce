// Package prover is the node that does the work: it pulls tasks from the
// scheduler, runs chunks of forward passes, and proves slices, joins and stacks.
//
// The network trusts it with nothing but claims' values, and it trusts other provers with nothing at all. It
// promises to hold only caches, each with a bound, so it can be started or stopped at any time. It may import
// proverapi and the packages for calls, models and proofs, and never package store or the scheduler.
package prover

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	fetched "github.com/sliceproof/sliceproof/internal/base/cache"
	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/base/turns"
	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/daemon"
	"github.com/sliceproof/sliceproof/internal/node/release"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/proof"
	"github.com/sliceproof/sliceproof/internal/role/proverapi"
	"github.com/sliceproof/sliceproof/internal/role/proverapi/duty"
)

// searchLimit is how long a replica looks for the scheduler before it doubts its own certificate.
const searchLimit = 10 * time.Second

type node struct {
	suspects suspects

	config      *cluster.Config
	faults      Faults
	log         *slog.Logger
	ctx         context.Context
	credentials *rpc.Credentials
	metrics     *metrics
	machine     duty.Offer // the fields that never change
	heldBytes   int        // how much of each version's constants stays in memory
	memory      *gate
	cores       *cores
	// calls has a token for each bulky call to the scheduler.
	calls    *turns.Tokens
	tryLimit time.Duration
	// loading holds a token for each version that is being loaded, and weightCalls one for each call that fetches some of their bytes.
	loading, weightCalls chan struct{}
	// warming holds a token while a key is being hashed ahead of its use.
	warming    chan struct{}
	boundaries boundaries
	witnesses  witnesses
	manifests  *fetched.Cache[duty.Digest, *proof.Manifest]
	running    sync.WaitGroup
	// heard says that a scheduler answered the last poll, and stocked that the prover has once had no version left to load.
	// Readiness needs both, since a rollout stops a loaded prover for each new one that is ready.
	heard, stocked atomic.Bool

	// reported is the spending that schedulers have been told of.
	reported proverapi.Spending

	fitting sync.Mutex // guards keyRoom, and is taken before mu
	keyRoom lowMark

	mu           sync.Mutex
	scheduler    cluster.Peer
	term         int64
	attempts     map[uint64]context.CancelFunc
	computations map[duty.TaskID]*computation
	versions     []*version // the most recently wanted first
	batchMemory  int64      // as in an Offer
	// draining and mayStay are as in an Offer.
	draining, mayStay bool
	// stalled are the attempts that each poll reports as stalled, until they are no longer ordered.
	stalled []uint64
	// repoll cuts the current poll short, so that the next can bring the scheduler news.
	repoll    context.CancelFunc
	lastProof []byte // for Faults.Replay
}

// Run proves until ctx ends. It then finishes the tasks that it has, and any more for which the scheduler keeps it, and tells the scheduler that it is leaving.
func Run(ctx context.Context, config *cluster.Config, faults Faults, log *slog.Logger) error {
	return daemon.Run(ctx, config, log, func(ctx context.Context, d *daemon.Node) error { return run(ctx, d, faults, log) })
}

func run(ctx context.Context, d *daemon.Node, faults Faults, log *slog.Logger) (err error) {
	working, stopWork := context.WithCancel(d.Life)
	defer stopWork()
	config, credentials, budget := d.Config, d.Credentials, budgetOf(d.Config)
	n := &node{
		config: config, faults: faults, log: log, ctx: working, credentials: credentials, metrics: newMetrics(d.Registry), machine: describeMachine(budget),
		calls: newCalls(), tryLimit: tryLimit,
		attempts: map[uint64]context.CancelFunc{}, computations: map[duty.TaskID]*computation{},
	}
	n.machine.Session, n.machine.Addr = rand.Uint64(), config.Addr
	n.machine.Zone, n.machine.Release = config.Zone, release.Current
	n.memory, n.loading, n.heldBytes = newGate(budget), make(chan struct{}, 2), model.HeldBytes
	n.warming, n.weightCalls = make(chan struct{}, 1), make(chan struct{}, maxWeightCalls)
	n.cores = newCores(n.machine.Cores)
	n.manifests = fetched.New[duty.Digest, *proof.Manifest](manifestBytes, manifestTime)
	n.boundaries.init(n.machine.Memory)
	n.log.Info("prover started", "slots", n.machine.Slots, "memory_mib", budget.aim>>20, "task_memory_mib", n.machine.Memory>>20, "faults", n.faults != Faults{})

	d.ServeProbes(func() bool { return n.heard.Load() && n.stocked.Load() })

	enrolment := newEnrolment(credentials, log)
	if config.Name == cluster.Replica {
		config.Name, err = enrolment.first(ctx)
		if ctx.Err() != nil {
			return nil
		} else if err != nil {
			return err
		}
		log.Info("enrolled", "name", config.Name)
		go enrolment.renew(ctx)
	}
	go n.dropQuietKeys()
	go proof.WarmStacks()
	var finder proverapi.Finder
	go finder.Run(working, credentials, credentials.Schedulers)
	mux := http.NewServeMux()
	proverapi.BoundaryCall.Handle(mux, n.boundaries.serve)
	d.Serve(limitCallers(mux))
	defer context.AfterFunc(ctx, func() { n.drain(d.DrainTime() - lastTaskTime) })()
	for ctx.Err() == nil {
		search, cancel := context.WithTimeout(ctx, searchLimit)
		scheduler, elected, err := finder.Find(search)
		cancel()
		if err == nil {
			n.follow(elected, scheduler)
		}
		n.heard.Store(false)
		enrolment.doubt()
		process.Sleep(ctx, 50*time.Millisecond)
	}
	stopWork()
	n.leave()
	return nil
}

// lastTaskTime is how long before the end of its drain a prover takes its last task.
const lastTaskTime = 3 * time.Second

// drain tells the scheduler that the prover is leaving, and may be kept at work for so long.
func (n *node) drain(stay time.Duration) {
	announce := func(mayStay bool) {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.log.Info("draining", "tasks", len(n.attempts), "may_stay", mayStay)
		if n.draining, n.mayStay = true, mayStay; n.repoll != nil {
			n.repoll()
		}
	}
	if announce(stay > 0); stay > 0 && process.Sleep(n.ctx, stay) {
		announce(false)
	}
}

// leave doesn't wait long for tasks to notice that they are cancelled: they hold
// nothing that needs saving.
func (n *node) leave() {
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
	defer cancel()
	if to := n.currentScheduler(); to.Name != "" {
		farewell := proverapi.Poll{Leaving: true, Offer: duty.Offer{Session: n.machine.Session}, Spent: n.unreported()}
		proverapi.PollCall.Call(ctx, n.credentials, to, &farewell) // if it fails, the scheduler notices the missing heartbeats
	}
	go func() {
		n.running.Wait()
		cancel()
	}()
	<-ctx.Done()
}

func (n *node) currentScheduler() cluster.Peer {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.scheduler
}

func newCalls() *turns.Tokens {
	return turns.NewTokens(proverapi.MaxBulkCalls-proverapi.InLineCalls, proverapi.InLineCalls)
}

// tryLimit is how long the first try of a call may hold its token. A try that runs out of time doubles the next one's, since the link may be slow.
const tryLimit = 10 * time.Second

// call makes a call to the scheduler in the lane of ctx, again and again until it succeeds or ctx ends.
func call[Request, Reply any](ctx context.Context, n *node, m rpc.Method[Request, Reply], request *Request) (*Reply, error) {
	limit := n.tryLimit
	for pause := 50 * time.Millisecond; ; pause = min(2*pause, time.Second) {
		release, err := n.calls.Take(ctx, 1)
		if err != nil {
			return nil, err
		}
		try, cancel := context.WithTimeout(ctx, limit)
		reply, err := m.Call(try, n.credentials, n.currentScheduler(), request)
		if try.Err() != nil {
			limit *= 2
		}
		cancel()
		release()
		if err == nil || !process.Sleep(ctx, pause) {
			return reply, err
		}
	}
}
