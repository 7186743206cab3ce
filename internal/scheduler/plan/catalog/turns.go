package catalog

import (
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/scheduler/plan/fleet"
)

// If the provers can't hold all the versions that clients ask for, those take turns. Otherwise a trickle of requests
// would keep the loaded ones loaded, and the rest out, for ever. A turn lasts at least a deadline.

// Yields reports whether the version must admit no requests, so that it runs out of work and makes way for another.
func (v *Version) Yields() bool { return !v.yielded.IsZero() }

// asideMark is the deadlines for which a version that could not use its turn is set aside.
const asideMark = 2

// reviseClaim finds out whether a version is Unprovable, and so would never run out of work. If its tasks are too large
// for every prover it has no claim on their memory. Otherwise it loses that for a while, once it should make way.
func (c *Catalog) reviseClaim(v *Version) {
	if v.Shape == nil {
		return
	}
	now, live := c.clock.Now, c.fleet.Live()
	able := func(p *fleet.Prover) bool {
		return p.Memory >= v.Shape.LeastMemory() && v.LoadableBy(p) && !p.Suspended(now)
	}
	failed := len(live) > 0 && !v.unserved.IsZero() && c.clock.Since(v.unserved) >= c.clock.Deadline && !slices.ContainsFunc(live, able)
	switch {
	case v.Menu != nil || len(live) == 0:
		v.asideUntil = time.Time{}
	case failed && v.Yields() && !v.noClaim:
		v.asideUntil = now.Add(asideMark * c.clock.Deadline)
	}
	tooLarge, aside := c.WhyTooLarge(v) != "", now.Before(v.asideUntil)
	if !tooLarge || v.fitted.IsZero() {
		v.fitted = now
	}
	v.noClaim = tooLarge || aside
	v.Unprovable = v.noClaim || failed
	v.GivenUp = aside || failed || c.clock.Since(v.fitted) >= c.clock.Deadline
}

// takeTurns has the versions that have been in use the longest make way for the one that is next.
func (c *Catalog) takeTurns() {
	var staying []*Version
	next := c.chooseNext()
	if next != nil {
		staying = slices.DeleteFunc(slices.Clone(c.loads), func(v *Version) bool { return v.inUse.IsZero() })
		slices.Reverse(staying)
		staying = fit(slices.Insert(staying, 0, next), c.room())
	}
	for _, v := range c.Versions {
		v.isNext = v == next
		switch {
		case next == nil || v.listed.IsZero() || slices.Contains(staying, v):
			v.yielded = time.Time{}
		case !v.Yields() && c.clock.Since(v.listed) >= c.clock.Deadline:
			v.yielded = c.clock.Now
		}
	}
}

// chooseNext returns the version that has been shut out the longest, if clients have asked for it after a deadline of that.
func (c *Catalog) chooseNext() (next *Version) {
	for _, v := range c.Versions {
		switch {
		case !v.listed.IsZero() && v.isNext:
			v.shutOut, v.turnEnds = time.Time{}, c.clock.Now.Add(c.clock.Deadline)
		case !v.listed.IsZero() || v.Shape == nil || v.noClaim:
			v.shutOut = time.Time{}
		case v.shutOut.IsZero():
			v.shutOut = c.clock.Now
		case v.Wanted.Sub(v.shutOut) >= c.clock.Deadline && (next == nil || v.shutOut.Before(next.shutOut)):
			next = v
		}
	}
	return next
}
