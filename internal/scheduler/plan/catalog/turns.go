package catalog

import (
	"slices"
	"time"
)

// If the provers can't hold all the versions that clients ask for, those take turns. Otherwise a trickle of requests
// would keep the loaded ones loaded, and the rest out, for ever. A turn lasts at least a deadline.

// Yields reports whether the version must admit no requests, so that it runs out of work and makes way for another.
func (v *Version) Yields() bool { return !v.yielded.IsZero() }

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
		case !v.listed.IsZero() || v.Shape == nil || c.WhyTooLarge(v) != "":
			v.shutOut = time.Time{}
		case v.shutOut.IsZero():
			v.shutOut = c.clock.Now
		case v.Wanted.Sub(v.shutOut) >= c.clock.Deadline && (next == nil || v.shutOut.Before(next.shutOut)):
			next = v
		}
	}
	return next
}
