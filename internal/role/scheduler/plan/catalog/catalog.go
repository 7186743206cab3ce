// Package catalog holds the versions that are known: which of them the provers keep loaded, who may prove each,
// what each costs, and what its batches would take. It knows nothing of batches or tasks.
//
// It promises that a version is not forgotten while it has open requests or is pinned, and that a version's menu
// has only classes for which some eligible prover had the memory at the last refresh. It may import clock, command,
// queue, fleet, capacity, convoy, placement, shape, admission and duty.
package catalog

import (
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/role/proverapi/duty"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/capacity"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/clock"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/command"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/convoy"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/fleet"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/queue"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/shape"
)

// A Version is one model commitment's queue, or that of one of its classes of length, and what is known of its cost.
type Version struct {
	// Model names the queue, and Commitment the version that provers load for it. They differ only for a shorter class of length.
	Model, Commitment shape.Digest
	Shape             *shape.Model // nil until Describe
	Costs             capacity.Costs
	Queue             *queue.Queue
	// Wanted is when a client last asked for it, and Batches how many it has had.
	Wanted  time.Time
	Batches int
	// JobRefused is when there was last no room for one of its jobs.
	JobRefused time.Time
	// OnTime says that its last live batch was proved before it was due.
	OnTime bool
	// Leads is how long its batches in convoys have taken to be ready for their stacks.
	Leads convoy.Spread
	// Forgotten says that it has left the catalog for good. If its model comes back, that is a new Version.
	Forgotten bool

	// The rest of the exported fields are as of the last refresh.

	// Eligible are the provers that may be given its tasks. If all that have it loaded are Suspended, those are
	// still used for the requests already accepted, since nobody else could do the work.
	Eligible  []*fleet.Prover
	Suspended bool
	// Team is those that can take its steady class, or nil if it has no menu.
	Team *Team
	// Quiet says that its live requests wait for longer than the target, so that the busier versions' need not.
	Quiet bool
	// FastSpeed is the capacity.FastSpeed of their speeds, and Fast the sum of those that are not much lower.
	FastSpeed, Fast float64
	Rates           capacity.Rates
	Forecasts       []capacity.Forecast // of each class that they have the memory for
	Menu            *capacity.Menu      // nil if there is none
	Refusal         string              // why no prover can take it, if clients ask or wait for it and none can
	// BulkPrice is the seconds that a bulk line took when it last had a menu, or 0.
	BulkPrice float64
	// Displaced says that provers could take it, but their memory is full of others.
	Displaced bool
	// GivenUp says that its batches should be, since it has long had no prover.
	GivenUp bool
	served  time.Time // when it last had one, or needed none

	// longest is the class that is placed, and has all of the commitment's lengths.
	longest *Version
	lengths []*Version
	asked   time.Time // is the latest Wanted of those

	pinned bool
	// pressed is the rank by due time, from 1, of its first bulk job that can't wait for memory. It is 0 if it has none.
	pressed int
	claim   int
	// holders says since when each prover has been told to hold it. The other two say until when each is not
	// counted on for it, having sat on its tasks or failed to load it.
	holders, avoided, unloadable map[*fleet.Prover]time.Time
	// classes bounds the memory of its classes.
	classes ceiling
}

// A Catalog is one term's versions.
type Catalog struct {
	Versions []*Version
	// Teams are the versions', and the whole fleet.
	Teams []*Team
	// Allowance is how much longer than the backlog a request may take, for its batch's tail and for open batches to grow.
	Allowance float64
	// Crowded says that accepted requests wait for a version which there is no room to load.
	Crowded bool
	// ManyQuiet says that the quiet versions are so many that they would give way on any number of provers.
	ManyQuiet bool

	clock    *clock.Clock
	out      *command.Outbox
	requests *queue.Table
	fleet    *fleet.Fleet
	meter    *capacity.Meter

	byModel map[shape.Digest]*Version
	loads   map[*fleet.Prover][]shape.Digest
	placed  time.Time
	// refreshed is when the forecasts were made, or zero if they are out of date.
	refreshed time.Time
}

// New returns a catalog with no versions.
func New(clock *clock.Clock, out *command.Outbox, requests *queue.Table, fleet *fleet.Fleet, meter *capacity.Meter) *Catalog {
	return &Catalog{clock: clock, out: out, requests: requests, fleet: fleet, meter: meter, byModel: map[shape.Digest]*Version{}}
}

// Invalidate has the forecasts made again at the next tick.
func (c *Catalog) Invalidate() { c.refreshed = time.Time{} }

// Stale reports whether it is time to call Refresh.
func (c *Catalog) Stale() bool { return c.clock.Since(c.refreshed) >= RefreshEvery }

// ForgetProver takes a prover that has gone out of the forecasts.
func (c *Catalog) ForgetProver(prover *fleet.Prover) {
	for _, v := range c.Versions {
		v.Eligible = slices.DeleteFunc(v.Eligible, func(p *fleet.Prover) bool { return p == prover })
	}
	c.Invalidate()
}

// Version returns a model commitment's version, and adds it if it is new.
func (c *Catalog) Version(model shape.Digest) *Version {
	if v := c.byModel[model]; v != nil {
		return v
	}
	v := &Version{Model: model, Commitment: model, Queue: c.requests.Queue(model), avoided: map[*fleet.Prover]time.Time{}, unloadable: map[*fleet.Prover]time.Time{}}
	v.longest, v.lengths = v, []*Version{v}
	c.Versions, c.byModel[model] = append(c.Versions, v), v
	return v
}

// Describe gives a version its shape and its recorded costs, unless it has them already.
func (c *Catalog) Describe(model shape.Digest, shape *shape.Model, costs capacity.Costs) {
	if !costs.Proved {
		costs.ResetVariance()
	}
	if v := c.Version(model); v.Shape == nil {
		v.Shape, v.Costs, v.Rates = shape, costs, costs.Rates()
		c.Want(model)
		v.Queue.SetPrice(0, v.RequestBytes())
		c.Invalidate()
	}
}

// Want says that a client has asked for a version.
func (c *Catalog) Want(model shape.Digest) {
	v := c.Version(model)
	v.Wanted, v.longest.asked = c.clock.Now, c.clock.Now
}

// RefuseJob says that there was no room for one of a version's jobs.
func (c *Catalog) RefuseJob(model shape.Digest) { c.Version(model).JobRefused = c.clock.Now }

// Remeasure makes a version's next tasks count for more than all before them. While no request is open, nothing
// else corrects the stacks' costs, so the same goes for those.
func (c *Catalog) Remeasure(v *Version) {
	if v.Costs.Proved && c.requests.Len() == 0 {
		c.meter.RemeasureStacks()
	}
	v.Costs.ResetVariance()
	c.Invalidate()
}

// Measure corrects the version's costs, and the meter's speeds, by an attempt that was answered.
func (v *Version) Measure(meter *capacity.Meter, t capacity.Timing) {
	meter.Finished(&v.Costs, t)
	v.Rates = v.Costs.Rates()
}

// CountSlice learns how much of its key one of a batch's slices had to hash.
func (v *Version) CountSlice(hashed float64, slices int) { v.Costs.CountSlice(hashed, slices) }

// ColdStart is the seconds that the version's provers may yet spend on its keys, were it flooded. Until its batches settle
// on one class, and its slices on their provers, each slice's key is hashed about coldRounds times.
func (v *Version) ColdStart() (seconds float64) {
	const coldRounds = 4
	for _, s := range v.Menu.Steady.Stages {
		if s.Kind == shape.Slice {
			seconds += v.Rates[s.Kind].Fixed * s.Total.Fixed / v.Menu.Steady.Pool.Capacity
		}
	}
	steady, cold := v.Menu.Steady.Class, 0
	hashedAhead := slices.ContainsFunc(v.Shape.Classes, func(c *shape.Class) bool {
		return c.Rows <= duty.WarmRows && c.Cut == steady.Cut && c.Lowering == steady.Lowering
	})
	for _, prover := range v.Eligible {
		if !hashedAhead || !v.WarmOn(prover) {
			cold++
		}
	}
	return seconds * v.Shape.Hashing * (1 - v.Costs.Warm) * float64(min(coldRounds, cold))
}

// WarmOn reports whether a prover says that it has hashed the keys of the version's smaller classes.
func (v *Version) WarmOn(prover *fleet.Prover) bool {
	return slices.Contains(prover.Warm, v.Commitment)
}

// ForgetLoadFailures is for a version that is being published. Provers may have failed to load it while it was retired.
func (v *Version) ForgetLoadFailures() { clear(v.unloadable) }

// SetProved says that a whole batch of the version has been timed.
func (v *Version) SetProved() { v.Costs.Proved = true }

// Measured reports whether there are provers for the version, and it is known what they can deliver.
func (v *Version) Measured() bool {
	return v.Menu != nil && v.Menu.Steady.Pool.Measured && v.Costs.Proved && !v.Suspended
}

// RequestBytes is the memory of an open request.
func (v *Version) RequestBytes() int { return max(v.Shape.RowBytes, queue.MinRequestBytes) }

// CountBatch adds one to Batches.
func (v *Version) CountBatch() { v.Batches++ }

// CountProof says that a batch of so many rows has been proved.
func (v *Version) CountProof(rows int) { v.Costs.Largest = max(v.Costs.Largest, rows) }

// SetOnTime sets OnTime.
func (v *Version) SetOnTime(onTime bool) { v.OnTime = onTime }

// TimeLead adds to Leads.
func (v *Version) TimeLead(seconds, forecast float64) { v.Leads.Add(seconds, forecast) }

// Pin says whether the version has work to do even without requests, as during a trial.
func (v *Version) Pin(pinned bool) { v.pinned = pinned }
