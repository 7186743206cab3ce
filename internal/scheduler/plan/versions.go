package plan

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/proverapi/duty"
	"github.com/sliceproof/sliceproof/internal/scheduler/admission"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan/capacity"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan/fleet"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan/queue"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan/shape"
)

const (
	// MaxLoads bounds the versions that a prover is asked to keep loaded, however small they are.
	MaxLoads = duty.MaxLoads
	// minLoads fit in any prover, or a large model could never be replaced by its next version.
	minLoads = 2
	// forgetAfter is how long a version that is not loaded is remembered with no work to do.
	forgetAfter = time.Minute
)

// A version is one model commitment's queue, and what is known of its cost.
type version struct {
	model Digest
	shape *shape.Model // nil until Describe
	costs capacity.Costs
	queue *queue.Queue
	trials
	closed  int    // how many batches it has had
	largest int    // the most rows of any that this scheduler has timed
	waiting reason // why its queue is not a batch yet

	notice time.Time // when the gateways were last told that its open batch is about to close
	wanted time.Time // when a client last asked for it
	listed time.Time // when the provers were told to load it; zero if they aren't
	inUse  time.Time // since when it has had a claim on their memory; zero if it has none
	// needs is the memory of this version and of those listed before it.
	needs int64

	// The rest are as of the last refresh.

	// eligible are the provers that may be given its tasks. If all that have it loaded are suspended, those are
	// still used for the requests already accepted, since nobody else could do the work.
	eligible  []*fleet.Prover
	suspended bool
	// fastest is the highest of their speeds, and fast the sum of those that are not much lower.
	fastest, fast float64
	rates         capacity.Rates
	forecasts     []capacity.Forecast // of each class that they have the memory for
	menu          *capacity.Menu      // nil if there is none
	refusal       string              // why no prover can take it, if clients ask for it and none can
}

// A catalog is the versions that are known: which of them the provers keep loaded, who may prove each,
// and what its batches would take. It knows nothing of batches or tasks.
type catalog struct {
	*frame
	requests *queue.Table
	fleet    *fleet.Fleet
	meter    *capacity.Meter

	versions []*version
	loads    []*version // those that provers should keep loaded, the longest in use first
	// refreshed is when the forecasts were made, or zero if they are out of date.
	refreshed time.Time
	// allowance is how much longer than the backlog a request may take, for its batch's tail and for open batches to grow.
	allowance float64
}

// outdate has the forecasts made again at the next tick.
func (c *catalog) outdate() { c.refreshed = time.Time{} }

func (c *catalog) due() bool { return c.now.Sub(c.refreshed) >= refreshEvery }

// forgetProver takes a prover that has gone out of the forecasts.
func (c *catalog) forgetProver(prover *fleet.Prover) {
	for _, v := range c.versions {
		v.eligible = remove(v.eligible, prover)
	}
	c.outdate()
}

func (c *catalog) version(model Digest) *version {
	for _, v := range c.versions {
		if v.model == model {
			return v
		}
	}
	v := &version{model: model, queue: c.requests.Queue(model)}
	c.versions = append(c.versions, v)
	return v
}

// Describe makes a version known, with its costs if they are on record.
func (p *Planner) Describe(now time.Time, model Digest, shape *shape.Model, costs capacity.Costs) {
	p.now = now
	if !costs.Proved {
		costs.Doubt()
	}
	if v := p.catalog.version(model); v.shape == nil {
		v.shape, v.costs, v.rates, v.wanted = shape, costs, costs.Rates(), now
		p.catalog.outdate()
	}
}

// Want says that a client has asked for a version, whether or not it got in.
func (p *Planner) Want(now time.Time, model Digest) {
	p.now = now
	p.catalog.version(model).wanted = now
}

// heldBy reports whether a prover has the memory to keep the version loaded.
func (v *version) heldBy(prover *fleet.Prover) bool {
	return !v.listed.IsZero() && prover.Alive() && v.needs <= prover.RoomForVersions()
}

// loadableBy reports whether a prover has the version loaded, or may yet.
func (v *version) loadableBy(prover *fleet.Prover) bool {
	_, broken := prover.Broken[v.model]
	return !broken && v.heldBy(prover)
}

// The reasons for which a version may claim the provers' memory, the strongest first.
const (
	workingInMemory = iota
	working
	admitting // gateways may still be spending a grant for it
	unused
)

func (v *version) claim(now time.Time) int {
	switch listed, busy := !v.listed.IsZero(), v.queue.Open() > 0 || v.trial != nil; {
	case busy && listed:
		return workingInMemory
	case busy:
		return working
	case listed && now.Sub(v.wanted) < admission.Lifetime:
		return admitting
	}
	return unused
}

// chooseLoads lists the versions that fit in so much memory, by their claims and then by when they
// were last asked for. It reorders versions.
func chooseLoads(now time.Time, versions []*version, room int64) (loads []*version) {
	slices.SortStableFunc(versions, func(a, b *version) int { return cmp.Or(a.claim(now)-b.claim(now), b.wanted.Compare(a.wanted)) })
	for _, v := range versions {
		if v.shape == nil || len(loads) == MaxLoads || len(loads) >= minLoads && v.shape.Resident > room {
			v.listed, v.inUse = time.Time{}, time.Time{}
			continue
		}
		room, loads = room-v.shape.Resident, append(loads, v)
		if v.listed.IsZero() {
			v.listed = now
		}
		if v.claim(now) == unused {
			v.inUse = time.Time{}
		} else if v.inUse.IsZero() {
			v.inUse = now
		}
	}
	// A prover with less memory holds a prefix of the list, so a version in use must keep its place.
	never := now.Add(time.Hour)
	slices.SortFunc(loads, func(a, b *version) int {
		return cmp.Or(cmp.Or(a.inUse, never).Compare(cmp.Or(b.inUse, never)), a.listed.Compare(b.listed), bytes.Compare(a.model[:], b.model[:]))
	})
	var total int64
	for i, v := range loads {
		total += v.shape.Resident
		v.needs = 0
		if i >= minLoads {
			v.needs = total
		}
	}
	return loads
}

// room is the most memory that any prover has for versions.
func (c *catalog) room() (most int64) {
	for _, prover := range c.fleet.Live() {
		most = max(most, prover.RoomForVersions())
	}
	return most
}

// reviseLoads tells the provers if they should load other versions, and forgets those that are long unused.
func (c *catalog) reviseLoads() {
	if loads := chooseLoads(c.now, c.versions, c.room()); !slices.Equal(loads, c.loads) {
		c.loads = loads
		for _, prover := range c.fleet.Live() {
			c.wake(prover)
		}
	}
	c.versions = slices.DeleteFunc(c.versions, func(v *version) bool {
		if v.claim(c.now) != unused || !v.listed.IsZero() || c.now.Sub(v.wanted) <= forgetAfter {
			return false
		}
		c.requests.Forget(v.model)
		c.emit(Forget{v.model})
		return true
	})
}
