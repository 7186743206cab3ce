package plan

// A reason is what a version's queued requests are waiting for. No decision depends on it.
type reason int

const (
	filling reason = iota
	busyProvers
	fixedCosts
	busyStores
	noProver
	beingProved
	beingStored
	reasons // the number of reasons
)

var reasonTexts = [reasons]string{
	filling:     "more requests to share their batch, within the target latency",
	busyProvers: "the provers to finish earlier batches",
	fixedCosts:  "a larger batch, since the provers can't keep up with smaller ones",
	busyStores:  "a larger batch, since smaller ones can't be sealed and stored fast enough",
	noProver:    "a prover that can take their model",
	beingProved: "their batch to be proved",
	beingStored: "their batch to be sealed and stored",
}

// A Wait is some open requests, and what they are waiting for.
type Wait struct {
	Requests int
	For      string
}

// Waiting says why the open requests have no outcomes yet, as of the last tick.
func (p *Planner) Waiting() (waits []Wait) {
	var counts [reasons]int
	for _, v := range p.catalog.versions {
		if v.menu == nil {
			counts[noProver] += v.queue.Open()
		} else {
			counts[v.waiting] += v.queue.Len()
		}
	}
	for _, b := range p.work.batches {
		if b.version.menu != nil {
			counts[beingProved] += len(b.Members)
		}
	}
	for _, b := range p.storing.waiting {
		counts[beingStored] += len(b.Members)
	}
	for why, n := range counts {
		if n > 0 {
			waits = append(waits, Wait{n, reasonTexts[why]})
		}
	}
	return waits
}
