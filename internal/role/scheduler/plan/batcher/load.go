package batcher

import (
	"cmp"

	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/queue"
)

// Suppose that a cluster has just started, or has just been given three times the provers. Its first batches took most of the little
// capacity that it had then shown. If a load were averaged as that fraction, admission would go on for half a minute as if the
// cluster were full. So a load is kept as work, and is divided by the capacity of the moment.

// count adds seconds of the fleet's time to a load.
func (c *Batcher) count(load *queue.Rate, seconds float64) { load.Add(c.clock.Now, seconds*c.capacity) }

// fraction is the part of the fleet's time that a load takes.
func (c *Batcher) fraction(load *queue.Rate) float64 { return load.At(c.clock.Now) / c.capacity }

// measureCapacity takes that of the largest pool. While no version has a prover, the last capacity stands.
func (c *Batcher) measureCapacity() {
	most := 0.0
	for _, v := range c.catalog.Versions {
		if v.Menu != nil {
			most = max(most, v.Menu.Steady.Pool.Capacity)
		}
	}
	c.capacity = cmp.Or(most, c.capacity)
}
