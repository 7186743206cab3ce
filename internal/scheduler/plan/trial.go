package plan

import (
	"fmt"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/scheduler/plan/fleet"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan/shape"
)

const (
	trialLimit = 20 * time.Minute
	// trialPatience is how long a trial waits for any prover that could load the version.
	trialPatience = 20 * time.Second
	// retrialEvery is the least time between the trials of a version that seems too slow to accept.
	retrialEvery = 5 * time.Second
	// A task of a trial is hopeless once this many provers, or all, have failed it.
	trialWitnesses = 8
)

// A trial proves made-up claims. A batch of the quickest class shows that the version can be proved,
// and measures the fixed cost. If it would not take long, a second measures the cost of rows.
type trial struct {
	started  time.Time
	attended time.Time // when a prover was last there
	batch    *batch
	second   bool
	// ofCosts says that it is the version that is being measured, and not only new provers.
	ofCosts bool
}

// trials is a version's trial, if one is under way, and the time before which none starts unasked.
type trials struct {
	trial     *trial
	nextTrial time.Time
}

// Try starts a trial of a version that has been described, unless one is under
// way. It ends with the command Tried.
func (p *Planner) Try(now time.Time, model Digest) {
	p.now = now
	if v := p.version(model); v.trial == nil {
		v.costs.Doubt()
		v.trial, p.refreshed = &trial{started: now, attended: now, ofCosts: true}, time.Time{}
	}
}

// CancelTrial ends a version's trial, if it has one.
func (p *Planner) CancelTrial(now time.Time, model Digest) {
	p.now = now
	if v := p.version(model); v.trial != nil {
		p.endTrial(v, "it was cancelled")
	}
}

// retry starts a trial of a version whose requests are refused because of its measured costs. Refused requests
// bring no new measurements, so one slow period could otherwise leave the version busy for good.
func (p *Planner) retry(v *version) {
	if v.menu == nil || v.suspended || v.queue.Open() > 0 || !p.Warm() || p.now.Before(v.nextTrial) {
		return
	}
	wanted, quickest := p.now.Sub(v.wanted) < retrialEvery, v.menu.Quickest
	switch {
	case wanted && (!v.costs.Proved || quickest.Latency() > p.mark(admitMark-growthMark)):
		p.Try(p.now, v.model)
	case v.costs.Proved && !quickest.Pool.Measured && len(p.batches) == 0:
		v.trial = &trial{started: p.now, attended: p.now}
	}
}

// misfit says why no live prover could prove even a version's smallest batch, or returns "".
func (p *Planner) misfit(v *version) string {
	var most int64
	for _, prover := range p.fleet.Live() {
		most = max(most, prover.Memory)
	}
	if need := v.shape.LeastMemory(); p.Warm() && p.Provers() > 0 && need > most {
		return fmt.Sprintf("a task of its smallest batch needs %d MiB of memory, and no prover has more than %d MiB for tasks; "+
			"cut it into more slices, or give the provers more memory", need>>20, most>>20)
	}
	return ""
}

// unattended says why no prover is on its way to taking a version's tasks.
func (p *Planner) unattended(v *version) string {
	for _, prover := range p.fleet.Live() {
		if why, broken := prover.Broken[v.model]; broken {
			return fmt.Sprintf("%s can't load the model: %s", prover.Name, why)
		}
	}
	if p.Provers() > 0 {
		return "the provers' memory is full of versions that are in use"
	}
	return "there are no provers"
}

func (p *Planner) tendTrial(v *version) {
	if v.trial == nil {
		p.retry(v)
	}
	t := v.trial
	if t == nil || v.shape == nil {
		return
	}
	if slices.ContainsFunc(p.fleet.Live(), v.loadableBy) {
		t.attended = p.now
	}
	switch misfit := p.misfit(v); {
	case misfit != "":
		p.endTrial(v, misfit)
	case p.now.Sub(t.attended) >= trialPatience:
		p.endTrial(v, p.unattended(v))
	case p.now.Sub(t.started) >= trialLimit:
		p.endTrial(v, fmt.Sprintf("it was not done after %v", trialLimit))
	case t.batch == nil && v.menu != nil:
		p.openTrial(v, v.menu.Quickest.Class)
	}
}

func (p *Planner) openTrial(v *version, c *shape.Class) {
	v.trial.batch = p.openBatch(v, c, nil)
	p.emit(Open{v.trial.batch.Batch})
}

func (p *Planner) trialProved(v *version) {
	p.refresh()
	var next *shape.Class
	if !v.trial.second && v.menu != nil {
		next = v.menu.ForMeasuringRows(p.mark(1.0 / 6))
	}
	if next == nil {
		p.endTrial(v, "")
		return
	}
	v.trial.second = true
	p.openTrial(v, next)
}

// hopeless reports whether a trial's task has failed wherever it was tried. A few bad provers can't bring that
// about, since each failure sends the task to another.
func (p *Planner) hopeless(t *task) bool {
	failed := t.batch.ledger.Excluded(t.Task)
	untried := func(prover *fleet.Prover) bool {
		return t.batch.version.loadableBy(prover) && t.memory <= prover.Memory && !slices.Contains(failed, prover.Name)
	}
	return t.failures >= 3 && (len(failed) >= trialWitnesses || !slices.ContainsFunc(p.fleet.Live(), untried))
}

func (p *Planner) endTrial(v *version, failure string) {
	if b := v.trial.batch; b != nil && !b.ended {
		p.drop(b)
	}
	// A version that really is too slow must not take much of the cluster's time from the others.
	v.trial, v.nextTrial = nil, p.now.Add(max(retrialEvery, min(2*p.now.Sub(v.trial.started), p.config.Deadline)))
	p.emit(Tried{v.model, v.costs, failure})
}
