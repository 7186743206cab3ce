package batcher

import "github.com/sliceproof/sliceproof/internal/role/scheduler/plan/queue"

// A Reason is what a version's queued requests are waiting for. No decision depends on it.
type Reason int

const (
	Filling Reason = iota
	BusyProvers
	FixedCosts
	BusyStores
	Flooded
	InJobs
	NoProver
	BeingProved
	BeingSealed
	BeingStored
	reasons // the number of reasons
)

var reasonTexts = [reasons]string{
	Filling:     "more requests to share their batch, within the target latency",
	BusyProvers: "the provers to finish earlier batches",
	FixedCosts:  "a larger batch, since the provers can't keep up with smaller ones",
	BusyStores:  "a larger batch, since smaller ones can't be sealed and stored fast enough",
	Flooded:     "their turn to pass a tenant's flood",
	InJobs:      "the provers to need more of their jobs' lines",
	NoProver:    "a prover that can take their model",
	BeingProved: "their batch to be proved",
	BeingSealed: "a sealer to seal their batch",
	BeingStored: "their batch to be stored",
}

func (r Reason) String() string { return reasonTexts[r] }

// A Wait is some open requests, and what they are waiting for.
type Wait struct {
	Requests int
	For      string
}

// Waiting says why the open requests have no outcomes yet, as of the last tick.
func (c *Batcher) Waiting() (waits []Wait) {
	var counts [reasons]int
	for _, v := range c.catalog.Versions {
		if v.Menu == nil {
			counts[NoProver] += v.Queue.Open()
			continue
		}
		for tier := range queue.Tiers {
			counts[c.waiting[v.Queue.Tier(tier)]] += v.Queue.Tier(tier).Len()
		}
	}
	for _, j := range c.requests.Jobs() {
		if c.catalog.Version(j.Model).Menu != nil {
			counts[InJobs] += j.Unloaded
		}
	}
	for _, b := range c.work.Batches {
		if b.Version.Menu != nil {
			counts[BeingProved] += len(b.Members)
		}
	}
	for _, s := range c.work.Sealing {
		counts[BeingSealed] += s.Requests()
	}
	for _, s := range c.work.Storing {
		counts[BeingStored] += s.Requests()
	}
	for why, n := range counts {
		if n > 0 {
			waits = append(waits, Wait{n, Reason(why).String()})
		}
	}
	return waits
}
