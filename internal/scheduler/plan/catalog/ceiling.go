package catalog

import (
	"math"
	"time"

	"github.com/sliceproof/sliceproof/internal/scheduler/plan/clock"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan/fleet"
)

// The catalog believes what the provers say of their memory, and so may leave work to the few with the most. If those
// don't deliver it, the catalog plans for a while as if they had no more than the others.

// StuckMark is the fraction of the deadline for which work may wait on some provers, while the others lack the memory for it.
const StuckMark = 0.25

const (
	maxCeilingTime = 15 * time.Minute
	// loadTime is ample for a prover to load a version.
	loadTime = time.Minute
)

// A ceiling is a bound on memory that lapses. It lasts two deadlines, and twice as long each time that it is soon needed again.
type ceiling struct {
	bytes      int64
	set, until time.Time
}

func (c *ceiling) at(now time.Time) int64 {
	if now.Before(c.until) {
		return c.bytes
	}
	return math.MaxInt64
}

func (c *ceiling) lower(clock *clock.Clock, bytes int64) {
	length := 2 * clock.Deadline
	if lapsed := clock.Since(c.until); lapsed < maxCeilingTime {
		last := c.until.Sub(c.set)
		if lapsed >= 0 {
			last *= 2
		}
		length = max(length, min(last, maxCeilingTime))
	}
	*c = ceiling{min(bytes, c.at(clock.Now)), clock.Now, clock.Now.Add(length)}
}

// Narrow keeps a version, for a while, to the classes that fit the largest prover which lacks so much memory.
func (c *Catalog) Narrow(v *Version, memory int64) {
	most := v.Shape.LeastMemory()
	for _, prover := range v.Eligible {
		if prover.Memory < memory {
			most = max(most, prover.Memory)
		}
	}
	v.classes.lower(c.clock, most)
}

// Spread lists, for a while, only as many versions as fit the largest prover that has no room for this one. It does
// nothing if all have room, or if its last call has not had the time to take effect.
func (c *Catalog) Spread(v *Version) {
	if v.listed.IsZero() || c.clock.Since(c.versions.set).Seconds() < c.clock.Mark(StuckMark) {
		return
	}
	var largest *fleet.Prover
	for _, prover := range c.fleet.Live() {
		if !v.heldBy(prover) && v.Shape.LeastMemory() <= prover.Memory && (largest == nil || prover.RoomForVersions() > largest.RoomForVersions()) {
			largest = prover
		}
	}
	if largest != nil {
		c.versions.lower(c.clock, largest.RoomForVersions())
		c.pair.lower(c.clock, largest.RoomForPair())
		c.Invalidate()
	}
}

// spreadIfUnserved spreads a version that has long had no prover, if requests wait for it or are being refused. The
// refused can wait for longer, as they must while a large version is loading.
func (c *Catalog) spreadIfUnserved(v *Version) {
	waiting := v.Menu == nil && v.Queue.Open() > 0
	if !waiting || v.listed.IsZero() {
		v.unserved = time.Time{}
	} else if v.unserved.IsZero() {
		v.unserved = c.clock.Now
	} else if c.clock.Since(v.unserved).Seconds() > c.clock.Mark(StuckMark) {
		c.Spread(v)
	}
	if v.Menu != nil && !v.Suspended || v.listed.IsZero() {
		v.refused = time.Time{}
	} else if v.refused.IsZero() {
		v.refused = c.clock.Now
	} else if v.Wanted.Sub(v.refused) > max(loadTime, c.clock.Deadline) {
		v.refused = time.Time{}
		c.Spread(v)
	}
}
