// Package trial proves batches of made-up claims, to show that a version can be proved and to measure its costs.
//
// It promises that a version has at most one trial at a time, and that each ends with exactly one command Tried.
// It may import workload and the packages below that.
package trial

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/role/proverapi/duty"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/catalog"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/clock"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/command"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/fleet"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/shape"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/workload"
)

const (
	trialLimit = 20 * time.Minute
	// ProverTimeout is how long a trial waits for any prover that could load the version.
	ProverTimeout = 20 * time.Second
	// retrialEvery is the least time between the trials of a version that seems too slow to accept.
	retrialEvery = 5 * time.Second
	// A task of a trial is hopeless once this many provers, or all, have failed it.
	maxFailedProvers = 8
	// Trials are brief once there are more than fullTrials versions.
	fullTrials = 4
)

// A trial proves made-up claims. A batch of the quickest class shows that the version can be proved,
// and measures the fixed cost. If it would not take long, a second measures the cost of rows.
type trial struct {
	started  time.Time
	loadable time.Time // when a prover could last load the version, or will have tried again
	batch    *workload.Batch
	second   bool
	// ofCosts says that it is the version that is being measured, and not only new provers.
	ofCosts        bool
	unasked, probe bool
}

// A Runner starts, advances and ends the versions' trials.
type Runner struct {
	clock   *clock.Clock
	out     *command.Outbox
	fleet   *fleet.Fleet
	catalog *catalog.Catalog
	work    *workload.Workload

	trials map[*catalog.Version]*trial
	// next has the times before which no trial starts unasked.
	next map[*catalog.Version]time.Time
	// probed is when the last probe began.
	probed time.Time
}

// New returns a runner with no trials.
func New(clock *clock.Clock, out *command.Outbox, fleet *fleet.Fleet, versions *catalog.Catalog, work *workload.Workload) *Runner {
	return &Runner{clock, out, fleet, versions, work, map[*catalog.Version]*trial{}, map[*catalog.Version]time.Time{}, time.Time{}}
}

// Start begins a trial that measures a version afresh, unless one is under way.
func (r *Runner) Start(v *catalog.Version) {
	if t := r.trials[v]; t != nil {
		t.probe = false // somebody now waits for its end
	}
	if r.trials[v] == nil {
		r.catalog.Remeasure(v)
		r.begin(v, true)
	}
}

func (r *Runner) begin(v *catalog.Version, ofCosts bool) {
	t := &trial{started: r.clock.Now, loadable: r.clock.Now, ofCosts: ofCosts}
	// A failure from before the trial proves nothing: the version may have been retired then, and had no weights.
	if slices.ContainsFunc(r.fleet.Live(), func(p *fleet.Prover) bool { return p.Broken[v.Commitment] != "" }) {
		t.loadable = t.loadable.Add(duty.ReloadAfter)
	}
	r.trials[v] = t
	v.Pin(true)
}

// Cancel ends a version's trial, if it has one.
func (r *Runner) Cancel(v *catalog.Version) {
	if r.trials[v] != nil {
		r.end(v, "it was cancelled")
	}
}

// Tick starts the trials that are needed, opens their batches, and ends those that can't succeed.
func (r *Runner) Tick() {
	maps.DeleteFunc(r.next, func(v *catalog.Version, _ time.Time) bool { return v.Forgotten })
	r.retry()
	for _, v := range r.catalog.Versions {
		r.probe(v)
		if t := r.trials[v]; t != nil && v.Shape != nil {
			r.advance(v, t)
		}
	}
}

// retry starts a trial of a version whose requests are refused because of its measured costs. Refused requests
// bring no new measurements, so one slow period could otherwise leave the version busy for good.
//
// Admission has made no room for these trials, so the versions take turns, one for each prover at a time. A trial
// that has outlasted the deadline may be stuck, and does not hold up the others.
func (r *Runner) retry() {
	var chosen *catalog.Version
	turns := len(r.fleet.Live())
	for _, v := range r.catalog.Versions {
		if t := r.trials[v]; t != nil && t.unasked && r.clock.Since(t.started) < r.clock.Deadline {
			turns--
		}
		if needed, _ := r.needsTrial(v); needed && (chosen == nil || r.next[v].Before(r.next[chosen])) {
			chosen = v
		}
	}
	if chosen == nil || turns <= 0 {
		return
	}
	if _, ofCosts := r.needsTrial(chosen); ofCosts {
		r.Start(chosen)
	} else {
		r.begin(chosen, false)
	}
	r.trials[chosen].unasked = true
}

// probe keeps a trial going while a version is stalling, to find out whether only one batch is at fault. No request
// could show that, since none is admitted.
func (r *Runner) probe(v *catalog.Version) {
	switch t, stalling := r.trials[v], v.Menu != nil && r.work.Stalling(v); {
	case t != nil && t.probe && !stalling:
		r.Cancel(v)
	case t == nil && stalling && r.clock.Since(r.probed) >= retrialEvery:
		r.begin(v, false)
		r.trials[v].probe, r.probed = true, r.clock.Now
	}
}

func (r *Runner) needsTrial(v *catalog.Version) (needed, ofCosts bool) {
	onTrial := r.trials[v] != nil || r.trials[v.Longest()] != nil // A shorter class of length takes the costs that the longest's trial measures.
	if onTrial || v.Menu == nil || v.Suspended || r.work.Pending(v) > 0 || !r.clock.Warm() || r.clock.Now.Before(r.next[v]) {
		return false, false
	}
	wanted, quickest := r.clock.Since(v.Wanted) < retrialEvery, v.Menu.Quickest
	ofCosts = wanted && (!v.Costs.Proved || quickest.Latency() > r.clock.Mark(clock.AdmitMark-clock.GrowthMark))
	// An autoscaler brings provers for a job that was refused. On an idle cluster no task would time them, so the job would be refused for ever.
	awaitsProvers := r.clock.Since(v.JobRefused) < retrialEvery && quickest.Pool.Untried
	return ofCosts || v.Costs.Proved && (!quickest.Pool.Measured || awaitsProvers) && r.work.Idle(), ofCosts
}

func (r *Runner) advance(v *catalog.Version, t *trial) {
	if slices.ContainsFunc(r.fleet.Live(), v.LoadableBy) {
		t.loadable = r.clock.Now
	}
	switch tooLarge := r.catalog.WhyTooLarge(v); {
	case tooLarge != "":
		r.end(v, tooLarge)
	case r.clock.Since(t.loadable) >= ProverTimeout:
		r.end(v, r.catalog.WhyUnloadable(v))
	case r.clock.Since(t.started) >= trialLimit:
		r.end(v, fmt.Sprintf("it was not done after %v", trialLimit))
	case t.batch == nil && v.Menu != nil:
		t.batch = r.work.OpenTrial(v, v.Menu.Quickest.Class, t.ofCosts)
	}
}

// Proved says that the batch of a version's trial has been proved.
func (r *Runner) Proved(v *catalog.Version) {
	r.work.Refresh()
	t := r.trials[v]
	var next *shape.Class
	if !t.second && v.Menu != nil {
		// The first versions' trials also measure the provers.
		next = v.Menu.ForMeasuringRows(r.clock.Mark(1.0/6), t.ofCosts && r.catalog.Commitments() > fullTrials)
		// A batch that was mostly hashing keys has shown little of what the provers can deliver.
		if quickest := v.Menu.Quickest; next == nil && v.ColdStart() > quickest.Busy && quickest.Makespan <= r.clock.Mark(1.0/3) {
			next = quickest.Class
		}
	}
	if next == nil {
		r.end(v, "")
		return
	}
	t.second, t.batch = true, r.work.OpenTrial(v, next, t.ofCosts)
}

// Failed says that an attempt at a trial's task has failed. The trial ends if the task has failed wherever it was
// tried. A few bad provers can't bring that about, since each failure sends the task to another.
func (r *Runner) Failed(t *workload.Task, why string) {
	v, failed := t.Batch.Version, t.Batch.Ledger.Excluded(t.Task)
	untried := func(prover *fleet.Prover) bool {
		return v.LoadableBy(prover) && t.Memory <= prover.Memory && !slices.Contains(failed, prover.Name)
	}
	if t.Failures >= 3 && (len(failed) >= maxFailedProvers || !slices.ContainsFunc(r.fleet.Live(), untried)) {
		r.end(v, fmt.Sprintf("%v: %s", t, why))
	}
}

func (r *Runner) end(v *catalog.Version, failure string) {
	t := r.trials[v]
	if t.batch != nil && !t.batch.Ended {
		r.work.Drop(t.batch)
	}
	delete(r.trials, v)
	v.Pin(false)
	// A version that really is too slow must not take much of the cluster's time from the others.
	r.next[v] = r.clock.Now.Add(max(retrialEvery, min(2*r.clock.Since(t.started), r.clock.Deadline)))
	r.out.Emit(command.Tried{Model: v.Model, Costs: v.Costs, Failure: failure})
}
