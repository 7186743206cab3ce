package scheduler

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/base/pulse"
	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/role/proverapi"
	"github.com/sliceproof/sliceproof/internal/role/proverapi/duty"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/command"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/demand"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/queue"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/shape"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/remote"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/modelfile"
	"github.com/sliceproof/sliceproof/receipt"
)

// A tenure is what all the parts of a term share.
type tenure struct {
	*Candidate
	ctx    context.Context
	resign context.CancelCauseFunc
	// logLimiter keeps provers from filling the log.
	logLimiter *rate.Limiter
}

// agreedTime ends the term if the wall clock is wrong. The caller must then do nothing.
func (t *tenure) agreedTime() (_ time.Time, ok bool) {
	agreed, err := t.Clock.Now(t.ctx)
	if err != nil {
		t.resign(err)
	}
	return agreed, err == nil
}

// A term is the time from a scheduler's election until it is deposed or resigns. It starts from nothing
// but the stores' records, and nothing of it outlasts its context but its measurements and the served time.
//
// Events reach the planner one at a time, in steps. Verifying, hashing and
// calling other nodes happen outside those. The term itself carries out the planner's
// commands and answers calls. Each other job has a part: the gate, the library, the measurements, the referee, the feeder, the recorder and the bill.
type term struct {
	*tenure
	number int64
	// office ends when another may be elected. The term then begins nothing, and lasts only for what it is finishing.
	office    context.Context
	finishing sync.WaitGroup
	// served and halted are as the planner says, for the renewals of the leader's record, which must not wait for the lock.
	served    *atomic.Int64
	halted    atomic.Bool
	mux       *http.ServeMux
	verifying verifiers
	// early has the *sealing of each in-line stack that is being verified, by the address of its proof.
	early sync.Map

	gate         *gate
	library      *library
	measurements *measurements
	referee      *referee
	recorder     *recorder
	feeder       *feeder
	bill         *bill

	// queued counts the steps that wait for the lock.
	queued atomic.Int32
	// ordinary is held by the one ordinary step that has the lock, or is waiting for it.
	ordinary sync.Mutex

	mu       sync.Mutex
	planner  *plan.Planner
	requests map[queue.Key]*store.Request
	names    names
	gateways map[string]time.Time // when each last asked for grants
	// The planner knows of every request that was accepted before followed.
	followed time.Time
	// answered is when the stores last said so.
	answered time.Time
	pollers  pollers
	suspects []string // as of the last tick
}

func newTerm(ctx context.Context, c *Candidate, number int64, served *atomic.Int64) *term {
	ctx, resign := context.WithCancelCause(ctx)
	shared := &tenure{Candidate: c, ctx: ctx, resign: resign, logLimiter: rate.NewLimiter(20, 500)}
	t := &term{
		tenure: shared, number: number, served: served, mux: http.NewServeMux(), verifying: newVerifiers(),
		measurements: &measurements{tenure: shared}, recorder: &recorder{tenure: shared, wide: semaphore.NewWeighted(shape.MaxStackBytes)},
		requests: map[queue.Key]*store.Request{}, names: names{}, gateways: map[string]time.Time{}, pollers: pollers{}, bill: newBill(),
	}
	t.gate = newGate(t.mux, c.Node.ReplicaLimit(), c.metrics.dropped, t.laneOf)
	t.library = &library{tenure: shared, step: t.step, stepInLine: t.stepInLine, measurements: t.measurements, files: modelfile.NewReader(c.Store), memos: newMemos(), versions: map[shape.Digest]*version{}, queues: map[shape.Digest]*lengthClass{}}
	t.feeder = &feeder{tenure: shared, step: t.step, library: t.library, requests: t.requests, jobs: map[queue.Key]*job{}, numbered: map[uint64]*job{}}
	t.referee = &referee{tenure: shared, step: t.step, inFlight: t.inFlight, turn: make(chan struct{}, 1)}
	remote.GrantCall.Handle(t.mux, t.grant)
	remote.JobCall.Handle(t.mux, t.admitJob)
	remote.ReleaseCall.Handle(t.mux, t.releaseJob)
	remote.RoomCall.Handle(t.mux, t.room)
	remote.TrialCall.Handle(t.mux, t.trial)
	remote.SnapshotCall.Handle(t.mux, t.snapshot)
	proverapi.PollCall.Handle(t.mux, t.poll)
	proverapi.InputCall.Handle(t.mux, t.input)
	proverapi.ClaimsCall.Handle(t.mux, t.claims)
	proverapi.FileCall.Handle(t.mux, t.library.file)
	proverapi.MemoCall.Handle(t.mux, t.library.takeMemo)
	proverapi.ResultCall.Handle(t.mux, t.result)
	return t
}

func (t *term) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	defer context.AfterFunc(t.office, cancel)()
	if r = r.WithContext(ctx); rpc.Caller(r).Role == cluster.Prover {
		t.gate.ServeHTTP(w, r)
	} else {
		t.mux.ServeHTTP(w, r)
	}
}

// run returns why the term ended.
func (t *term) run() error {
	tookOver := t.watch("taking over", takeOverLimit)
	defer tookOver()
	t.Log.Info("elected scheduler", "term", t.number)
	elected := time.Now()
	t.measurements.startLoading() // beside the listing, since each takes round trips between regions
	defer t.metrics.standDown()
	defer t.serving.Store(nil)
	defer t.withdraw()
	defer context.AfterFunc(t.office, t.withdraw)()
	var background sync.WaitGroup
	defer background.Wait()
	unheard := make(chan store.Change, maxUnheard)
	defer close(unheard)
	background.Go(func() {
		for change := range unheard {
			t.hearJobs(change)
		}
	})
	tally := tally{patience: tallyPatience}
	for ok := true; ok; ok = process.Sleep(t.ctx, time.Second) {
		following, listAgain := context.WithCancel(t.ctx)
		err := t.Store.Follow(following, func(change store.Change) {
			if t.planner == nil {
				if t.takeOver(change, elected) {
					t.serving.Store(t)
					t.notice.serve(t.number)
					background.Go(t.tick)
					go t.recorder.watchBucket(t.step)
					go t.billOthers()
					tookOver()
				}
				return
			}
			lone := t.hearRequests(change)
			unheard <- store.Change{Reset: change.Reset, Jobs: change.Jobs, AsOf: change.AsOf}
			if tally.diverged(time.Now(), lone, change.Open) {
				t.Log.Error("lost count of the open requests, and will list them again", "known", lone, "stored", change.Open)
				t.metrics.relistings.Inc()
				listAgain()
			}
		})
		if following.Err() == nil {
			t.resign(fmt.Errorf("%w: it can't follow the open requests: %v", errStuck, err))
		}
		listAgain()
	}
	return context.Cause(t.ctx)
}

// withdraw stops showing the term, unless a later term is shown already.
func (t *term) withdraw() {
	t.notice.update(func(o *proverapi.Office) {
		if o.Term == t.number {
			o.Term = 0
		}
	})
}

// recoveryTime is how long a new term waits for the recorded batches' manifests. A batch whose manifest has not come by
// then is dropped, and its requests wait for a new one, so one version's trouble stops no other.
const recoveryTime = 10 * time.Second

// piecesTime is how long a new term waits for the lines of the recorded batches. At a peak those are hundreds of megabytes, and every
// request waits meanwhile. So jobs give way: they get a quarter of the shortest target of an open live request, and their batches are made again if that is too little.
func piecesTime(open []store.Request) time.Duration {
	const shortTarget = 2 * time.Second // A longer one is not worth the work that would be lost.
	wait := recoveryTime
	for _, r := range open {
		if target := r.Due.Sub(r.Accepted); r.Class == service.Live && target > 0 && target <= shortTarget {
			wait = min(wait, target/4)
		}
	}
	return wait
}

// takeOver rebuilds the planner from the first listing of what is open.
func (t *term) takeOver(change store.Change, elected time.Time) bool {
	listed := time.Now()
	// The recorded batches' versions are needed at once. The planner starts only
	// then, since it counts the provers' time to find it from its start.
	known := map[shape.Digest]*version{}
	ctx, cancel := context.WithTimeout(t.ctx, recoveryTime)
	defer cancel()
	var reading sync.WaitGroup
	for _, record := range change.Batches {
		if known[record.Model] == nil {
			v := newVersion(record.Model)
			known[record.Model] = v
			reading.Go(func() { t.library.read(ctx, v) })
		}
	}
	forPieces, cancel := context.WithTimeout(ctx, piecesTime(change.Accepted))
	defer cancel()
	feedRecorded := t.feeder.readRecorded(forPieces, change, &reading)
	reading.Wait()
	t.measurements.loading.Wait()
	if t.ctx.Err() != nil {
		return false
	}
	read := time.Now()
	config := plan.Config{Deadline: t.Node.Deadline.Duration, Target: t.Node.TargetLatency.Duration, Served: time.Duration(t.served.Load()), Stacks: stackSizes()}
	config.Provers, config.FirstStamp = t.callers.expectedProvers(), firstStamp(change)
	config.StoringOverlap, config.Memory = t.storingOverlap(), t.Memory
	config.Limits, config.Scaling = demand.Limits{Cores: t.Node.MaxProverCores, Replicas: t.Node.ReplicaLimit()}, t.measurements.scaling
	t.planner = plan.New(time.Now(), config, t.measurements.speeds)
	t.step(func(p *plan.Planner, now time.Time) {
		for _, v := range known {
			t.library.describe(p, now, v)
		}
	})
	t.hearRequests(change)
	t.hearJobs(change)
	if feedRecorded(); t.ctx.Err() != nil {
		return false
	}
	t.step(func(p *plan.Planner, now time.Time) {
		recovered := 0
		for _, record := range change.Batches {
			keys := make([]queue.Key, len(record.Members))
			for i, key := range record.Members {
				keys[i] = planKey(key)
			}
			slices, length := receipt.SplitCut(record.Slices)
			recorded := command.Batch{ID: record.ID, Model: known[record.Model].queue(length), Rows: record.Rows, Slices: slices, Members: keys}
			if b := p.Recover(now, recorded); b != nil {
				t.newBatch(b, record.Seed)
				recovered++
			} else {
				go t.Store.DropBatch(t.ctx, record.ID)
			}
		}
		t.Log.Info("took over", "requests", len(t.requests), "batches", recovered,
			"listing", listed.Sub(elected), "reading", read.Sub(listed), "planning", time.Since(read))
	})
	if config.Provers > 0 { // which have calls open here, so any that don't come at once have stopped with the last scheduler
		time.AfterFunc(pulse.MinLimit, func() { t.step(func(p *plan.Planner, _ time.Time) { p.EndWarmup() }) })
	}
	go t.preload()
	return true
}

// firstStamp is that of a plan.Config.
func firstStamp(listing store.Change) (first time.Duration) {
	count := func(class service.Class, stamp time.Duration) {
		if class != service.Bulk && stamp != 0 {
			first = min(cmp.Or(first, stamp), stamp)
		}
	}
	for _, r := range listing.Accepted {
		count(r.Class, r.Expires)
	}
	for _, j := range cmp.Or(listing.Jobs, new(store.JobNews)).Changed {
		count(j.Class, j.Expires)
	}
	return first
}

// preload has the provers get ready for the active versions before any request comes.
func (t *term) preload() {
	if catalog, err := t.Store.Catalog(t.ctx); err == nil {
		t.step(func(*plan.Planner, time.Time) {
			active := catalog.Active.Models()
			for _, model := range active[:min(len(active), duty.MaxLoads)] {
				t.library.version(model)
			}
		})
	}
}

func (t *term) tick() {
	for n := 0; process.Sleep(t.ctx, plan.TickEvery); n++ {
		if _, ok := t.agreedTime(); !ok {
			return
		}
		done := t.watch("a tick", tickLimit)
		t.stepInLine(func(p *plan.Planner, now time.Time) {
			p.SetQuorum(now.Sub(t.answered) < quorumLasts && t.recorder.working(now))
			p.SetSealers(t.seals.Slots())
			if office, _ := t.notice.shownTo(cluster.Prover); office.InDoubt {
				p.Excuse(now)
			}
			for _, name := range t.pollers.beat(now) {
				p.Suspect(now, name)
			}
			t.suspects = t.pollers.suspects()
			p.Tick(now)
			t.served.Store(int64(p.Served()))
			if n%int(time.Second/plan.TickEvery) == 0 {
				t.halted.Store(p.Halted())
				snapshot := t.describe(p)
				t.metrics.observe(snapshot, len(t.requests), len(t.seals.Live()), t.Node.Deadline.Duration, t.Node.TargetLatency.Duration)
				t.measurements.updateScaling(p.Scaling())
				t.billOwnTime()
				t.bill.passSecond(now, snapshot.Open == 0 || t.halted.Load())
				t.gate.forgetIdle(now)
				t.library.readAgain(t.requests, t.feeder.jobs)
				t.library.dropIdleWeights(now)
			}
		})
		done()
	}
}

func (t *term) execute(c command.Command) {
	switch c := c.(type) {
	case command.Wake:
		t.gate.wake(c.Prover)
	case command.Open:
		t.open(c)
	case command.Referee:
		go t.referee.runChunk(contents(c.Batch), c)
	case command.Arbitrate:
		go t.referee.arbitrate(contents(c.Batch), c)
	case command.Check:
		go t.recheck(contents(c.Batch), c, c.Answer.Data)
	case command.Finish:
		seal := t.sealingOf(c.Stack)
		t.finishing.Go(func() { t.finish(c.Stack, seal) })
	case command.Drop:
		go t.Store.DropBatch(t.ctx, c.Batch.ID)
		if c.Requeued {
			t.Log.Warn("a batch is given up for later ones, since its version lacks a sealer, or a prover that delivers and has the memory for it", "batch", c.Batch.ID, "rows", c.Batch.Rows)
		}
	case command.Expire:
		t.recorder.expire(c, t.requests)
	case command.Feed:
		t.feeder.feed(c)
	case command.Unload:
		t.feeder.unload(c)
	case command.Measured:
		t.measurements.update(t.planner, t.library.queues[c.Model], c.Costs)
	case command.Tried:
		if v := t.library.versions[c.Model]; v != nil { // Nobody waits for the trial of a shorter class of length.
			for _, waiter := range v.trials {
				waiter <- c
			}
			v.trials = nil
		}
	case command.Forget:
		delete(t.library.versions, c.Model)
		delete(t.library.queues, c.Model)
	case command.Refusal:
		t.Log.Warn("requests for a version are refused", "model", receipt.Digest(c.Model), "why", c.Why)
	case command.Incident:
		t.metrics.incidents.WithLabelValues(string(c.What)).Inc()
		level := slog.LevelWarn
		if c.What == command.Joined || c.What == command.Left || c.What == command.Straggled {
			level = slog.LevelInfo
		}
		if t.logLimiter.Allow() {
			t.Log.Log(t.ctx, level, "prover "+string(c.What), "prover", c.Prover, "detail", c.Detail)
		}
	}
}
