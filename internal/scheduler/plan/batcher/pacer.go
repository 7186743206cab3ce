package batcher

import (
	"time"

	"github.com/sliceproof/sliceproof/internal/scheduler/plan/capacity"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan/clock"
)

// A pacer limits batches' fixed costs and padding to a share of the provers' time, and to a share of the sealers'
// and the stores'. Each batch adds to two debts, which time pays off. The fields are the times at which they will be paid.
type pacer struct{ provers, stores time.Time }

// allows lets either debt run to a fifth of the target latency, so that a few batches may close together. It
// allows no more, since their work delays every request after them.
func (c *pacer) allows(now time.Time, target time.Duration) (provers, stores bool) {
	return c.provers.Sub(now) <= target/5, c.stores.Sub(now) <= target/5
}

// nearlyAllows is more lenient, for the sake of a prover that would otherwise be idle.
func (c *pacer) nearlyAllows(now time.Time, target time.Duration) bool {
	return c.provers.Sub(now) <= target/2
}

// charge adds a batch of so many requests to the debts. Earlier debt beyond the target latency is forgiven: it comes
// from batches that had to close whatever the pacer said.
func (c *pacer) charge(now time.Time, target time.Duration, f *capacity.Forecast, requests int) {
	add := func(paid *time.Time, seconds, share float64) {
		debt := min(max(paid.Sub(now), 0), target)
		*paid = now.Add(debt + clock.Duration(seconds/share))
	}
	add(&c.provers, f.Overhead(requests), capacity.MaxFixedShare)
	add(&c.stores, f.Storing, capacity.MaxStoringShare)
}
