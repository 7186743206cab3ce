package catalog

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/admission"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/clock"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/command"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/fleet"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/placement"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/shape"
)

const (
	// placeEvery is how often the versions are placed again if only their loads have changed.
	placeEvery = 2 * time.Second
	// A version keeps one prover for recentFor after it was last asked for.
	recentFor = 10 * time.Minute
	// loadTime is ample for a prover to load one more version.
	loadTime = time.Minute
	// A version that is not loaded and has no work to do is remembered for forgetAfter.
	forgetAfter = time.Minute
	// avoidMark is the deadlines for which a prover that has failed a version is not counted on for it.
	avoidMark = 4
)

// Loads lists the versions that a prover should keep loaded. The caller must not change the list.
func (c *Catalog) Loads(prover *fleet.Prover) []shape.Digest { return c.loads[prover] }

// Placed reports whether the versions have been placed since a prover joined. Until then its empty list means nothing.
func (c *Catalog) Placed(prover *fleet.Prover) bool {
	_, placed := c.loads[prover]
	return placed
}

func (v *Version) heldBy(prover *fleet.Prover) bool {
	return prover.Alive() && !v.holders[prover].IsZero()
}

// LoadableBy reports whether a prover has the version loaded, or may yet.
func (v *Version) LoadableBy(prover *fleet.Prover) bool {
	_, broken := prover.Broken[v.Commitment]
	return !broken && v.heldBy(prover)
}

// countsOn reports whether a prover could be counted on for a version's tasks.
func (c *Catalog) countsOn(v *Version, prover *fleet.Prover) bool {
	return prover.Memory >= v.Shape.LeastMemory() && !prover.Suspended(c.clock.Now) && !prover.Draining && v.unloadable[prover].IsZero()
}

// Avoid says that a prover is not delivering a version's work, so that others are given the version too.
func (c *Catalog) Avoid(v *Version, prover *fleet.Prover) {
	v.avoided[prover] = c.clock.Now.Add(avoidMark * c.clock.Deadline)
}

// reviseAvoided finds the provers that have failed to load a version, or have long loaded nothing although they lack it.
func (c *Catalog) reviseAvoided(v *Version) {
	lapsed := func(p *fleet.Prover, until time.Time) bool { return !p.Alive() || until.Before(c.clock.Now) }
	maps.DeleteFunc(v.avoided, lapsed)
	maps.DeleteFunc(v.unloadable, lapsed)
	patience := loadTime
	if v.anyLength(func(v *Version) bool { return v.Menu == nil && v.Queue.Open() > 0 }) {
		patience = min(patience, c.clock.Deadline/2)
	}
	for p, since := range v.holders {
		if p.Alive() && !p.Has(v.Model) && (!v.LoadableBy(p) || min(c.clock.Since(since), c.clock.Since(p.LoadedAt)) > patience) {
			v.unloadable[p] = c.clock.Now.Add(avoidMark * c.clock.Deadline)
		}
	}
}

// The reasons for which a version may claim the provers' memory, the strongest first.
const (
	workingInMemory = iota + 1
	working
	pressed
	admitting // gateways may still be spending a grant for it
	asked
	onlyBulk // which waits for all other work
	recent
	unused
)

func (v *Version) busy() bool { return v.Queue.Open() > 0 || v.pinned }

func (v *Version) claimAt(now time.Time) int {
	switch held, due, idle := len(v.holders) > 0, len(v.Queue.Held()) > 0 || v.pinned, now.Sub(v.Wanted); {
	case due && held:
		return workingInMemory
	case due:
		return working
	case v.pressed > 0:
		return pressed
	case idle < admission.Lifetime && held:
		return admitting
	case idle < admission.Lifetime:
		return asked
	case v.busy():
		return onlyBulk
	case idle < recentFor:
		return recent
	}
	return unused
}

// load is the work that a version needs done in a second: that of its arrivals, and its open requests in a quarter of the deadline.
func (c *Catalog) load(v *Version) float64 {
	if v.Menu == nil {
		return 0
	}
	rate := v.Queue.Rate(c.clock.Now, service.Live) + v.Queue.Rate(c.clock.Now, service.Standard)
	return (rate + float64(v.Queue.Open())/c.clock.Mark(0.25)) * v.Menu.Steady.Work / float64(v.Menu.Steady.Rows)
}

func (c *Catalog) shelves() (provers []placement.Prover) {
	for _, p := range c.fleet.Live() {
		provers = append(provers, placement.Prover{Zone: p.Zone, Speed: c.speed(p), Room: p.RoomForVersions(), Pair: p.RoomForPair()})
	}
	return provers
}

// findPressed finds the versions whose bulk jobs must now have memory, even if others are answered busy for it. A job waits
// until it has twice the time that it needs, with those that are due before it. One whose price is unknown can't wait.
func (c *Catalog) findPressed() {
	for _, v := range c.Versions {
		v.pressed = 0
	}
	needed := c.clock.Deadline + loadTime // for another version to make way
	for i, j := range c.requests.Jobs() {
		unloaded, loaded := j.Left()
		if j.Class != service.Bulk || unloaded+loaded == 0 {
			continue
		}
		v := c.Version(j.Model)
		if needed += clock.Duration(2 * v.BulkPrice * float64(unloaded+loaded)); j.Due.Sub(c.clock.Now) < needed {
			j.Press()
		}
		if v.longest.pressed == 0 && (j.Pressing || v.BulkPrice == 0) {
			v.longest.pressed = 1 + i
		}
	}
}

// reviseLoads places the versions again if that is due, and forgets those that are long unused.
func (c *Catalog) reviseLoads(changed bool) {
	c.findPressed()
	for _, v := range c.Versions {
		claim := unused
		for _, length := range v.Lengths() {
			claim = min(claim, length.claimAt(c.clock.Now))
		}
		changed, v.claim = changed || claim < v.claim && len(v.holders) == 0, claim
	}
	if !changed && c.clock.Since(c.placed) < placeEvery {
		return
	}
	slices.SortStableFunc(c.Versions, func(a, b *Version) int {
		if a.claim == pressed && b.claim == pressed {
			return a.pressed - b.pressed
		}
		return cmp.Or(a.claim-b.claim, b.asked.Compare(a.asked))
	})
	c.place(slices.DeleteFunc(slices.Clone(c.Versions), func(v *Version) bool { return v.Shape == nil || !v.IsLongest() }))
	inUse := func(v *Version) bool {
		return v.busy() || v.Queue.Unreadable() > 0 || len(v.holders) > 0 || len(c.fleet.Live()) == 0 && v.Shape != nil || c.clock.Since(v.Wanted) <= forgetAfter
	}
	c.Versions = slices.DeleteFunc(c.Versions, func(v *Version) bool {
		if v.anyLength(inUse) {
			return false
		}
		c.requests.Forget(v.Model)
		delete(c.byModel, v.Model)
		c.out.Emit(command.Forget{Model: v.Model})
		v.Forgotten = true
		return true
	})
}

// place tells the provers which of the versions to hold. What a prover has loaded counts as held, so a new scheduler moves nothing.
func (c *Catalog) place(versions []*Version) {
	live, wishes := c.fleet.Live(), make([]placement.Version, len(versions))
	for i, v := range versions {
		c.reviseAvoided(v)
		held, able := make([]bool, len(live)), make([]bool, len(live))
		delivers := func(p *fleet.Prover) bool { return c.countsOn(v, p) && v.avoided[p].IsZero() }
		noChoice := !slices.ContainsFunc(live, delivers)
		for j, p := range live {
			held[j], able[j] = v.heldBy(p) || p.Has(v.Model), delivers(p) || noChoice && c.countsOn(v, p)
		}
		wishes[i] = placement.Version{Bytes: v.Shape.Resident, Use: placement.Use(max(0, v.claim-onlyBulk)), Held: held, Able: able}
		for _, length := range v.Lengths() {
			wishes[i].Load += c.load(length)
		}
	}
	loads, holders := map[*fleet.Prover][]shape.Digest{}, make([]map[*fleet.Prover]time.Time, len(versions))
	for j, list := range placement.Place(c.shelves(), wishes) {
		p := live[j]
		changed := len(list) != len(c.loads[p])
		loads[p] = nil
		for _, i := range list {
			if holders[i] == nil {
				holders[i] = map[*fleet.Prover]time.Time{}
			}
			v := versions[i]
			loads[p], holders[i][p], changed = append(loads[p], v.Model), cmp.Or(v.holders[p], c.clock.Now), changed || !v.heldBy(p)
		}
		if changed {
			c.out.Wake(p.Name)
		}
	}
	c.loads, c.placed, c.Crowded = loads, c.clock.Now, false
	bulkHasRoom := false // a pressed version may keep it for hours, and the others must not be shut meanwhile
	for i, v := range versions {
		for _, length := range v.Lengths() {
			length.holders, length.Displaced = holders[i], len(holders[i]) == 0 && slices.Contains(wishes[i].Able, true)
			c.Crowded = c.Crowded || length.Displaced && (len(length.Queue.Held()) > 0 || length.pressed > 0 && !bulkHasRoom)
		}
		bulkHasRoom = bulkHasRoom || v.claim == pressed && len(v.holders) > 0
	}
}

// reviseGivenUp finds out whether a version's requests have had no prover for a deadline, and none is on its way.
// Until then a prover that was only silent may come back to its work.
func (c *Catalog) reviseGivenUp(v *Version) {
	coming := func(p *fleet.Prover) bool { return c.countsOn(v, p) && v.LoadableBy(p) }
	if v.served.IsZero() || v.Menu != nil || v.Queue.Open() == 0 || len(c.fleet.Live()) == 0 {
		v.served = c.clock.Now
	}
	v.GivenUp = c.clock.Since(v.served) >= c.clock.Deadline && !slices.ContainsFunc(c.fleet.Live(), coming)
}
