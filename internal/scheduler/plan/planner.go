// Package plan is the scheduler's reasoning, as a state machine: events in, commands out. It decides
// when a batch closes, who does which task, and how much more work could be finished in time.
// docs/design/scheduling.md has the design and its invariants.
//
// It composes parts that each own their state: queue holds the open requests, fleet the provers,
// capacity the measurements, and dispute each batch's answers. None of them knows of the others.
// Above those, a catalog holds the versions and their forecasts, and a workload the batches with their tasks and
// attempts. An examiner runs trials, a judge takes answers, a dispatcher starts tasks, and a batcher closes batches.
// The Planner only passes each event to them, in order.
//
// It does no I/O, reads no clock, starts no goroutine and draws no random number, so it promises that the same
// events always give the same commands. No promise about results rests on it, only those about time. Of the
// project it imports only those parts, admission and duty.
package plan

import (
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/scheduler/plan/capacity"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan/fleet"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan/queue"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan/shape"
)

// Digest is a model commitment, or the commitment to a tensor.
type Digest = shape.Digest

// The marks by which the deadline is spent, as fractions of it. What lies beyond them is
// slack for wrong forecasts, lost provers and an election.
const (
	// Any tenant's request is admitted if it should be done by admitMark even after the batches that
	// are still open have grown, by growthMark or by a whole batch. A light tenant's is admitted if it
	// would be done by dueMark were they all to close now.
	admitMark  = 0.66
	growthMark = 0.2
	dueMark    = 0.76
	// Open batches close once they have grown by minGrowthMark, if they would delay a request past closeMark.
	closeMark     = 0.8
	minGrowthMark = 0.15
	// A class is used if a request could wait for one of its batches and be done in the next by steadyMark.
	// If none can, slack gives way up to lateMark.
	steadyMark = 0.7
	lateMark   = 0.86
	// At failMark a request fails explicitly.
	failMark = 2
)

const (
	// TickEvery is how often the driver should call Tick.
	TickEvery = 25 * time.Millisecond
	// Warmup is how long a new scheduler waits for the provers to find it, before it
	// judges the cluster's capacity or redoes work that they may have kept.
	Warmup = time.Second
)

// Config is what the operator chooses.
type Config struct {
	// Deadline governs admission and failure.
	Deadline time.Duration
	// Target is the latency that batching aims for. Nothing is refused for its sake.
	Target time.Duration
}

// A Planner is one term's scheduler. It is not safe for concurrent use. Every
// event carries the time, which must not go back.
type Planner struct {
	*frame
	requests *queue.Table
	fleet    *fleet.Fleet
	meter    *capacity.Meter
	history  history

	// Each of these holds only those above it that it needs, and none holds the planner.
	storing    *storing
	catalog    *catalog
	work       *workload
	examiner   *examiner
	judge      *judge
	dispatcher *dispatcher
	batcher    *batcher
}

// New returns a planner with no requests, no provers and no knowledge of models. It starts from
// what an earlier one measured of the provers, which may be nothing.
func New(now time.Time, config Config, record capacity.Record) *Planner {
	config.Target = min(config.Target, duration(dueMark*config.Deadline.Seconds()))
	f := &frame{config: config, started: now, now: now, revisions: map[string]uint64{}}
	p := &Planner{frame: f, requests: &queue.Table{}, fleet: &fleet.Fleet{}, meter: capacity.NewMeter(now, record)}
	p.storing = &storing{meter: p.meter}
	p.catalog = &catalog{frame: f, requests: p.requests, fleet: p.fleet, meter: p.meter}
	p.work = &workload{frame: f, fleet: p.fleet, meter: p.meter, catalog: p.catalog, attempts: map[uint64]*Attempt{}}
	p.examiner = &examiner{frame: f, fleet: p.fleet, catalog: p.catalog, work: p.work}
	p.judge = &judge{frame: f, fleet: p.fleet, meter: p.meter, storing: p.storing, work: p.work, examiner: p.examiner}
	p.dispatcher = &dispatcher{frame: f, fleet: p.fleet, meter: p.meter, work: p.work, judge: p.judge}
	p.batcher = &batcher{frame: f, meter: p.meter, storing: p.storing, catalog: p.catalog, work: p.work, dispatcher: p.dispatcher}
	return p
}

// Tick lets time pass.
func (p *Planner) Tick(now time.Time) {
	p.now = now
	if keys := p.requests.Expire(now.Add(-failMark * p.config.Deadline)); len(keys) > 0 {
		p.emit(Expire{keys})
		p.work.dropUnneeded()
	}
	for _, prover := range p.fleet.Silent(now) {
		p.lose(prover, "it fell silent")
	}
	if p.catalog.due() {
		p.work.refresh()
	}
	p.dispatcher.markStragglers()
	p.dispatcher.unclog()
	for _, v := range p.catalog.versions {
		p.examiner.tendTrial(v)
	}
	for _, b := range slices.Clone(p.work.batches) {
		p.judge.referUncheckable(b)
	}
	p.dispatcher.dispatch()
	p.batcher.closeBatches()
}

// Accept queues requests. Those that are open already are ignored.
func (p *Planner) Accept(now time.Time, requests ...queue.Request) {
	p.now = now
	for _, r := range requests {
		p.catalog.version(r.Model)
		p.requests.Add(now, r)
	}
}

// Decide says that requests have their outcomes, by this scheduler's doing or another's.
func (p *Planner) Decide(now time.Time, keys ...queue.Key) {
	p.now = now
	for _, accepted := range p.requests.Decide(keys) {
		p.history.note(now, now.Sub(accepted), p.config.Deadline)
	}
	p.work.dropUnneeded()
}

// Commands returns what the driver must do, and forgets it.
func (p *Planner) Commands() []Command {
	commands := p.commands
	p.commands = nil
	return commands
}

// Record is what has been measured of the provers, for the next scheduler.
func (p *Planner) Record() capacity.Record { return p.meter.Record() }

func duration(seconds float64) time.Duration {
	return time.Duration(min(seconds, 1e9) * float64(time.Second))
}

func remove[T comparable](s []T, x T) []T {
	return slices.DeleteFunc(s, func(y T) bool { return y == x })
}
