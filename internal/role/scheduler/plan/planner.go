// Package plan is the scheduler's reasoning, as a state machine: events in, commands out. It decides
// when a batch closes, who does which task, and how much more work could be finished in time.
// docs/design/scheduling.md has the design and its invariants.
//
// The state and the decisions belong to the packages in the folders below this one. The Planner only sets the
// clock and passes each event to them, in order. None of them knows of the Planner. They may read the exported
// fields of those that they import, but only the package that declares a field writes it.
//
// Neither this package nor those do any I/O, read a clock, start a goroutine or draw a random number, so it promises that
// the same events always give the same commands. No promise about results rests on it, only those about time. Of the
// project it imports only those packages, admission, service and duty.
package plan

import (
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/role/scheduler/admission"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/batcher"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/capacity"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/catalog"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/clock"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/command"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/demand"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/dispatch"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/fleet"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/headroom"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/judge"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/queue"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/report"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/shape"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/trial"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/workload"
)

// TickEvery is how often the driver should call Tick.
const TickEvery = clock.Tick

// Config is what a term starts from.
type Config struct {
	// Deadline governs admission and failure.
	Deadline time.Duration
	// Target is the latency that batching aims for. Nothing is refused for its sake.
	Target time.Duration
	// Served is the served time that earlier schedulers have counted.
	Served time.Duration
	// FirstStamp is the earliest Expires, but for 0, of the live and standard work that is open. It is 0 if there is none.
	FirstStamp time.Duration
	// Stacks are the sizes in which stacks can be proved.
	Stacks shape.StackSizes
	// Provers is how many are known to be looking for this scheduler, or 0. Its warm-up ends once they have all found it.
	Provers int
	// StoringOverlap is how many stacks the stores work on at once. Zero counts as 1.
	StoringOverlap int
	// Memory is how many times the usual memory the open requests and the loaded lines may have. Under 1 counts as 1.
	Memory float64
	// Limits bound what an autoscaler can buy.
	Limits demand.Limits
	// Scaling is what the last scheduler asked of an autoscaler, and may be empty.
	Scaling demand.Record
}

// A Planner is one term's scheduler. It is not safe for concurrent use. Every
// event carries the time, which must not go back.
type Planner struct {
	// excusedUntil is when the provers' silence begins to count against them again. See Excuse.
	excusedUntil time.Time

	clock      *clock.Clock
	out        *command.Outbox
	requests   *queue.Table
	fleet      *fleet.Fleet
	meter      *capacity.Meter
	catalog    *catalog.Catalog
	work       *workload.Workload
	trials     *trial.Runner
	judge      *judge.Judge
	dispatcher *dispatch.Dispatcher
	batcher    *batcher.Batcher
	demand     *demand.Demand
	headroom   *headroom.Headroom
	reporter   *report.Reporter

	// known are the provers that were no newcomers to the last scheduler.
	known    []string
	expected int // Config.Provers
	// served is the served time as of counted. It stands still while noQuorum, and while holding, when the time goes to held.
	served, held      time.Duration
	counted           time.Time
	noQuorum, holding bool
	// cancelled says that lines of a cancelled job may be waiting. They must be failed before any batch closes.
	cancelled bool
	// burst is what SetBurst last said, and dispatchOwed says that an event has since left its dispatching for later.
	burst, dispatchOwed bool
}

// New returns a planner with no requests, no provers and no knowledge of models. It starts from
// what an earlier one measured of the provers, which may be nothing.
func New(now time.Time, config Config, record capacity.Record) *Planner {
	p := &Planner{
		clock: clock.New(now, config.Deadline, config.Target), out: &command.Outbox{},
		requests: queue.NewTable(), fleet: &fleet.Fleet{}, meter: capacity.NewMeter(now, record, config.Stacks), known: record.Known, counted: now,
		served: config.Served, expected: config.Provers,
	}
	p.requests.SetMemory(config.Memory)
	p.meter.SetStoringOverlap(config.StoringOverlap)
	p.resumeCounter(config.FirstStamp)
	p.catalog = catalog.New(p.clock, p.out, p.requests, p.fleet, p.meter)
	p.work = workload.New(p.clock, p.out, p.fleet, p.meter, p.catalog)
	p.trials = trial.New(p.clock, p.out, p.fleet, p.catalog, p.work)
	p.judge = judge.New(p.clock, p.out, p.fleet, p.meter, p.work, p.trials)
	p.dispatcher = dispatch.New(p.clock, p.out, p.fleet, p.meter, p.catalog, p.work, p.judge)
	p.batcher = batcher.New(p.clock, p.requests, p.meter, p.catalog, p.work, p.dispatcher)
	p.requests.Share(p.batcher.Waits())
	p.demand = demand.New(p.clock, p.requests, p.fleet, p.meter, p.catalog, config.Limits, config.Scaling)
	p.headroom = headroom.New(p.clock, p.requests, p.fleet, p.meter, p.catalog, p.work, p.batcher, p.demand)
	p.reporter = report.New(p.clock, p.requests, p.fleet, p.meter, p.catalog, p.work, p.batcher, p.headroom, p.demand)
	return p
}

// Commands returns what the driver must do, and forgets it.
func (p *Planner) Commands() []command.Command { return p.out.Take() }

// Orders returns a prover's orders.
func (p *Planner) Orders(name string) command.Orders {
	o := command.Orders{Revision: p.out.Revision(name), Yielding: map[uint64]bool{}}
	for _, b := range p.work.Batches {
		o.Batches = append(o.Batches, b.ID)
	}
	for _, s := range slices.Concat(p.work.Sealing, p.work.Storing) {
		for _, b := range s.Batches {
			o.Finishing = append(o.Finishing, b.ID)
		}
	}
	if prover := p.fleet.Prover(name); prover != nil {
		o.Load, o.Placed, o.Stay = p.catalog.Loads(prover), p.catalog.Placed(prover), prover.Stays()
		for _, a := range p.work.Ordered(prover) {
			o.Attempts, o.Yielding[a.Order.ID] = append(o.Attempts, a.Order), a.Job.Yields
		}
	}
	return o
}

// Attempt returns one of a prover's attempts, or nil if its answer is not wanted.
func (p *Planner) Attempt(name string, id uint64) *command.Attempt {
	if a := p.work.Awaited(name, id); a != nil {
		return a.Order
	}
	return nil
}

// InFlight reports whether a batch is still being proved.
func (p *Planner) InFlight(b *command.Batch) bool { return p.work.InFlight(b) != nil }

// Warm reports whether the provers have had time to find this scheduler. Until then its grants are not to be trusted.
func (p *Planner) Warm() bool { return p.clock.Warm() }

// Halted reports whether the provers can get on with none of the open work or, if there is none, with no version.
func (p *Planner) Halted() bool {
	versions := slices.DeleteFunc(slices.Clone(p.catalog.Versions), func(v *catalog.Version) bool { return v.Queue.Open() == 0 })
	if len(versions) == 0 {
		versions = p.catalog.Versions
	}
	return p.Warm() && len(versions) > 0 && !slices.ContainsFunc(versions, func(v *catalog.Version) bool { return !v.Suspended && !p.work.Halted(v) })
}

// Grant says how much more work could be finished in time, for so many gateways to share.
func (p *Planner) Grant(gateways int) admission.Grant {
	g := p.headroom.Grant(gateways)
	g.Expires = p.served + p.lifespan()
	return g
}

// Record is what has been measured of the provers, for the next scheduler.
func (p *Planner) Record() capacity.Record {
	record := p.meter.Record()
	record.Known = nil
	for _, prover := range p.fleet.Live() {
		if prover.Known {
			record.Known = append(record.Known, prover.Name)
		}
	}
	return record
}

// Scaling is for the next scheduler's Config.
func (p *Planner) Scaling() demand.Record { return p.demand.Record() }

// Summary is what every gateway is told of the scheduler, as of its last event.
func (p *Planner) Summary() report.Summary { return p.reporter.Summary() }

// Snapshot describes the planner in full, as of its last event.
func (p *Planner) Snapshot() report.Snapshot { return p.reporter.Snapshot() }
