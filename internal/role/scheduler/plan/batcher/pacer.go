package batcher

import (
	"time"

	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/capacity"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/clock"
)

// passingShare is the fraction of the cluster's time that small batches may take in order to pass a flood. Any more would
// come out of what an overloaded cluster delivers.
const passingShare = 0.15

// frugalShare is half of what a bulk job with no slack leaves to other work.
const frugalShare = (1 - clock.LateMark) / 2

// A pacer limits batches' fixed costs and padding to a share of the provers' time, and to a share of the sealers'
// and the stores'. Each batch adds to some debts, which time pays off. The times are when they will be paid.
type pacer struct {
	provers, stores, passing time.Time
}

// SetFrugal says whether fixed costs must keep to frugalShare. Live batches then grow, and miss the target, so that fewer requests are refused.
func (c *Batcher) SetFrugal(frugal bool) { c.frugal = frugal }

// fixedShare is the fraction of the provers' time that the fixed costs of ordinary batches may take.
func (c *Batcher) fixedShare() float64 {
	if c.frugal {
		return frugalShare
	}
	return capacity.MaxFixedShare * (1 - c.InLineLoad())
}

// LiveIsATrickle reports whether live requests' rows take so little time that no bulk job needs them refused.
func (c *Batcher) LiveIsATrickle() bool { return c.fraction(&c.liveRows) < frugalShare/2 }

// An overhead is the seconds that a batch takes of the provers beyond its requests' rows, and of the sealers or the stores.
type overhead struct{ provers, stores float64 }

// allows lets either debt run to a fifth of the target latency, so that a few batches may close together. It
// allows no more, since their work delays every request after them.
func (c *pacer) allows(now time.Time, target time.Duration) (provers, stores bool) {
	return c.provers.Sub(now) <= target/5, c.stores.Sub(now) <= target/5
}

// nearlyAllows is more lenient, for the sake of a prover that would otherwise be idle.
func (c *pacer) nearlyAllows(now time.Time, target time.Duration) bool {
	return c.provers.Sub(now) <= target/2
}

func (c *pacer) allowsPassing(now time.Time, target time.Duration) bool {
	return c.passing.Sub(now) <= target
}

// charge adds a batch to the debts. Earlier debt beyond the target latency is forgiven: it comes
// from batches that had to close whatever the pacer said.
func (c *pacer) charge(now time.Time, target time.Duration, o overhead, share float64) {
	borrow(&c.provers, now, target, o.provers/share)
	borrow(&c.stores, now, target, o.stores/capacity.MaxStoringShare)
}

// pass charges a batch for going ahead of a flood.
func (c *pacer) pass(now time.Time, target time.Duration, o overhead) {
	borrow(&c.passing, now, target, max(o.provers, o.stores)/passingShare)
}

func borrow(paid *time.Time, now time.Time, target time.Duration, seconds float64) {
	*paid = now.Add(min(max(paid.Sub(now), 0), target) + clock.Duration(seconds))
}
