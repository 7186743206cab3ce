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
}

func (p *Planner) version(model Digest) *version {
	for _, v := range p.versions {
		if v.model == model {
			return v
		}
	}
	v := &version{model: model, queue: p.requests.Queue(model)}
	p.versions = append(p.versions, v)
	return v
}

// Describe makes a version known, with its costs if they are on record.
func (p *Planner) Describe(now time.Time, model Digest, shape *shape.Model, costs capacity.Costs) {
	p.now = now
	if !costs.Proved {
		costs.Doubt()
	}
	if v := p.version(model); v.shape == nil {
		v.shape, v.costs, v.rates, v.wanted = shape, costs, costs.Rates(), now
		p.refreshed = time.Time{}
	}
}

// Want says that a client has asked for a version, whether or not it got in.
func (p *Planner) Want(now time.Time, model Digest) {
	p.now = now
	p.version(model).wanted = now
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

// reviseLoads tells the provers if they should load other versions, and forgets those that are long unused.
func (p *Planner) reviseLoads() {
	var room int64
	for _, prover := range p.fleet.Live() {
		room = max(room, prover.RoomForVersions())
	}
	if loads := chooseLoads(p.now, p.versions, room); !slices.Equal(loads, p.loads) {
		p.loads = loads
		for _, prover := range p.fleet.Live() {
			p.wake(prover)
		}
	}
	p.versions = slices.DeleteFunc(p.versions, func(v *version) bool {
		if v.claim(p.now) != unused || !v.listed.IsZero() || p.now.Sub(v.wanted) <= forgetAfter {
			return false
		}
		p.requests.Forget(v.model)
		p.emit(Forget{v.model})
		return true
	})
}
