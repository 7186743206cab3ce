package catalog

import (
	"math"
	"time"

	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/clock"
)

// The catalog believes what the provers say of their memory, and so may leave work to the few with the most. If those
// don't deliver it, the catalog plans for a while as if they had no more than the others.

// StuckMark is the fraction of the deadline for which work may wait on some provers, while the others lack the memory for it.
const StuckMark = 0.25

const maxCeilingTime = 15 * time.Minute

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
