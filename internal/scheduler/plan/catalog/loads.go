package catalog

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/proverapi/duty"
	"github.com/sliceproof/sliceproof/internal/scheduler/admission"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan/command"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan/fleet"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan/shape"
)

const (
	// minLoads may take more than a prover's usual room for versions, so that a large model can be replaced by its next version.
	minLoads = 2
	// A version that is not loaded and has no work to do is remembered for forgetAfter, and for forgetMark deadlines. It
	// waits a deadline for its turn, and would start afresh if it were forgotten between two requests.
	forgetAfter = time.Minute
	forgetMark  = 4
)

// Loads lists the versions that a prover should keep loaded.
func (c *Catalog) Loads(prover *fleet.Prover) (models []shape.Digest) {
	for _, v := range c.loads {
		if v.heldBy(prover) {
			models = append(models, v.Model)
		}
	}
	return models
}

// heldBy reports whether a prover has the memory to keep the version loaded.
func (v *Version) heldBy(prover *fleet.Prover) bool {
	return !v.listed.IsZero() && prover.Alive() && v.needs <= prover.RoomForVersions() && v.pairNeeds <= prover.RoomForPair()
}

// LoadableBy reports whether a prover has the version loaded, or may yet.
func (v *Version) LoadableBy(prover *fleet.Prover) bool {
	_, broken := prover.Broken[v.Model]
	return !broken && v.heldBy(prover)
}

// The reasons for which a version may claim the provers' memory, the strongest first.
const (
	workingInMemory = iota
	working
	admitting // gateways may still be spending a grant for it, or its turn has just begun
	upNext    // it is the one that others make way for
	unused
	unprovable // loading it would do its requests no good
)

func (v *Version) busy() bool { return v.Queue.Open() > 0 || v.pinned }

func (v *Version) claim(now time.Time) int {
	switch listed, busy := !v.listed.IsZero(), v.busy(); {
	case v.noClaim:
		return unprovable
	case busy && listed:
		return workingInMemory
	case busy:
		return working
	case listed && v.Yields():
		if now.Sub(v.yielded) < admission.Lifetime {
			return admitting
		}
	case listed && (now.Sub(v.Wanted) < admission.Lifetime || now.Before(v.turnEnds)):
		return admitting
	case v.isNext:
		return upNext
	}
	return unused
}

// fit returns those of the versions that fit in so much memory, if they are loaded in that order.
func fit(versions []*Version, r room) (loads []*Version) {
	var taken int64
	for _, v := range versions {
		most := r.usual
		if len(loads) < minLoads {
			most = r.pair
		}
		if v.Shape != nil && len(loads) < duty.MaxLoads && (len(loads) == 0 || taken+v.Shape.Resident <= most) {
			taken, loads = taken+v.Shape.Resident, append(loads, v)
		}
	}
	return loads
}

// chooseLoads lists the versions that fit in so much memory, by their claims and then by when they
// were last asked for. It reorders versions.
func chooseLoads(now time.Time, versions []*Version, r room) (loads []*Version) {
	slices.SortStableFunc(versions, func(a, b *Version) int { return cmp.Or(a.claim(now)-b.claim(now), b.Wanted.Compare(a.Wanted)) })
	loads = fit(versions, r)
	for _, v := range versions {
		if !slices.Contains(loads, v) {
			v.listed, v.inUse = time.Time{}, time.Time{}
			continue
		}
		if v.listed.IsZero() {
			v.listed = now
		}
		if v.claim(now) >= unused {
			v.inUse = time.Time{}
		} else if v.inUse.IsZero() {
			v.inUse = now
		}
	}
	// A prover with less memory holds a prefix of the list, so a version in use must keep its index. Of the rest, that
	// which was last asked for is the likeliest to be needed.
	never := now.Add(time.Hour)
	slices.SortFunc(loads, func(a, b *Version) int {
		if a.inUse.IsZero() && b.inUse.IsZero() && (a.noClaim != b.noClaim || !a.Wanted.Equal(b.Wanted)) {
			return cmp.Or(a.claim(now)-b.claim(now), b.Wanted.Compare(a.Wanted))
		}
		return cmp.Or(cmp.Or(a.inUse, never).Compare(cmp.Or(b.inUse, never)), a.listed.Compare(b.listed), bytes.Compare(a.Model[:], b.Model[:]))
	})
	var total int64
	for i, v := range loads {
		total += v.Shape.Resident
		v.needs, v.pairNeeds = 0, 0
		if i >= minLoads {
			v.needs = total
		} else if i > 0 {
			v.pairNeeds = total
		}
	}
	return loads
}

// room is the most memory that any prover is counted on to have for versions, and for the first two.
type room struct{ usual, pair int64 }

func (c *Catalog) room() (most room) {
	if len(c.fleet.Live()) == 0 {
		return room{0, math.MaxInt64}
	}
	// A banned prover gets no work while there is another.
	counted := slices.DeleteFunc(slices.Clone(c.fleet.Live()), func(p *fleet.Prover) bool {
		ban, _ := p.Suspension(c.clock.Now)
		return ban > 0
	})
	if len(counted) == 0 {
		counted = c.fleet.Live()
	}
	for _, prover := range counted {
		most = room{max(most.usual, prover.RoomForVersions()), max(most.pair, prover.RoomForPair())}
	}
	return room{min(most.usual, c.versions.at(c.clock.Now)), min(most.pair, c.pair.at(c.clock.Now))}
}

// reviseLoads tells the provers if they should load other versions, and forgets those that are long unused.
func (c *Catalog) reviseLoads() {
	for _, v := range c.Versions {
		c.reviseClaim(v)
	}
	c.takeTurns()
	if loads := chooseLoads(c.clock.Now, c.Versions, c.room()); !slices.Equal(loads, c.loads) {
		c.loads = loads
		for _, prover := range c.fleet.Live() {
			c.out.Wake(prover.Name)
		}
	}
	c.Crowded = slices.ContainsFunc(c.Versions, func(v *Version) bool { return v.Shape != nil && v.claim(c.clock.Now) == working && v.Queue.Open() > 0 })
	c.Versions = slices.DeleteFunc(c.Versions, func(v *Version) bool {
		if v.busy() || !v.listed.IsZero() || c.clock.Since(v.Wanted) <= max(forgetAfter, forgetMark*c.clock.Deadline) {
			return false
		}
		c.requests.Forget(v.Model)
		delete(c.byModel, v.Model)
		c.out.Emit(command.Forget{Model: v.Model})
		v.Forgotten = true
		return true
	})
}
