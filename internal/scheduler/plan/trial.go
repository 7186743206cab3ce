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

// An examiner starts, advances and ends the versions' trials. Nothing else writes a version's trials.
type examiner struct {
	*frame
	fleet   *fleet.Fleet
	catalog *catalog
	work    *workload
}

// Try starts a trial of a version that has been described, unless one is under
// way. It ends with the command Tried.
func (p *Planner) Try(now time.Time, model Digest) {
	p.now = now
	p.examiner.try(p.catalog.version(model))
}

func (e *examiner) try(v *version) {
	if v.trial == nil {
		v.costs.Doubt()
		v.trial = &trial{started: e.now, attended: e.now, ofCosts: true}
		e.catalog.outdate()
	}
}

// CancelTrial ends a version's trial, if it has one.
func (p *Planner) CancelTrial(now time.Time, model Digest) {
	p.now = now
	if v := p.catalog.version(model); v.trial != nil {
		p.examiner.endTrial(v, "it was cancelled")
	}
}

// retry starts a trial of a version whose requests are refused because of its measured costs. Refused requests
// bring no new measurements, so one slow period could otherwise leave the version busy for good.
func (e *examiner) retry(v *version) {
	if v.menu == nil || v.suspended || v.queue.Open() > 0 || !e.Warm() || e.now.Before(v.nextTrial) {
		return
	}
	wanted, quickest := e.now.Sub(v.wanted) < retrialEvery, v.menu.Quickest
	switch {
	case wanted && (!v.costs.Proved || quickest.Latency() > e.mark(admitMark-growthMark)):
		e.try(v)
	case v.costs.Proved && !quickest.Pool.Measured && len(e.work.batches) == 0:
		v.trial = &trial{started: e.now, attended: e.now}
	}
}

func (e *examiner) tendTrial(v *version) {
	if v.trial == nil {
		e.retry(v)
	}
	t := v.trial
	if t == nil || v.shape == nil {
		return
	}
	if slices.ContainsFunc(e.fleet.Live(), v.loadableBy) {
		t.attended = e.now
	}
	switch misfit := e.catalog.misfit(v); {
	case misfit != "":
		e.endTrial(v, misfit)
	case e.now.Sub(t.attended) >= trialPatience:
		e.endTrial(v, e.catalog.unattended(v))
	case e.now.Sub(t.started) >= trialLimit:
		e.endTrial(v, fmt.Sprintf("it was not done after %v", trialLimit))
	case t.batch == nil && v.menu != nil:
		e.openTrial(v, v.menu.Quickest.Class)
	}
}

func (e *examiner) openTrial(v *version, c *shape.Class) {
	v.trial.batch = e.work.openBatch(v, c, nil)
	e.emit(Open{v.trial.batch.Batch})
}

func (e *examiner) trialProved(v *version) {
	e.work.refresh()
	var next *shape.Class
	if !v.trial.second && v.menu != nil {
		// If the fixed cost alone takes a sixth of the deadline, an error in the rows' cost matters all the more.
		next = v.menu.ForMeasuringRows(max(e.mark(1.0/6), 3*v.menu.Quickest.Makespan))
	}
	if next == nil {
		e.endTrial(v, "")
		return
	}
	v.trial.second = true
	e.openTrial(v, next)
}

// hopeless reports whether a trial's task has failed wherever it was tried. A few bad provers can't bring that
// about, since each failure sends the task to another.
func (e *examiner) hopeless(t *task) bool {
	failed := t.batch.ledger.Excluded(t.Task)
	untried := func(prover *fleet.Prover) bool {
		return t.batch.version.loadableBy(prover) && t.memory <= prover.Memory && !slices.Contains(failed, prover.Name)
	}
	return t.failures >= 3 && (len(failed) >= trialWitnesses || !slices.ContainsFunc(e.fleet.Live(), untried))
}

func (e *examiner) endTrial(v *version, failure string) {
	if b := v.trial.batch; b != nil && !b.ended {
		e.work.drop(b)
	}
	// A version that really is too slow must not take much of the cluster's time from the others.
	v.trial, v.nextTrial = nil, e.now.Add(max(retrialEvery, min(2*e.now.Sub(v.trial.started), e.config.Deadline)))
	e.emit(Tried{v.model, v.costs, failure})
}
