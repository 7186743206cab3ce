package plan

import (
	"fmt"
	"slices"
	"time"
)

const (
	trialLimit = 20 * time.Minute
	// trialPatience is how long a trial waits for any prover to be there.
	trialPatience = 20 * time.Second
	// retrialEvery spaces the trials of a version that seems too slow to accept.
	retrialEvery = 5 * time.Second
	// A task of a trial is hopeless once this many provers, or all, have failed it.
	trialWitnesses = 8
)

// A trial proves made-up claims. A batch of the smallest class shows that the
// version can be proved and measures the fixed cost. If it would not take long, a
// second measures the cost of rows.
type trial struct {
	started  time.Time
	attended time.Time // when a prover was last there
	batch    *batch
	second   bool
}

// Try starts a trial of a version that has been described, unless one is under
// way. It ends with the command Tried.
func (m *Machine) Try(now time.Time, model Digest) {
	m.now = now
	if v := m.version(model); v.trial == nil {
		v.trial = &trial{started: now, attended: now}
	}
}

// CancelTrial ends a version's trial, if it has one.
func (m *Machine) CancelTrial(now time.Time, model Digest) {
	m.now = now
	if v := m.version(model); v.trial != nil {
		m.endTrial(v, "it was cancelled")
	}
}

// misfit says why no live prover could prove even a version's smallest batch, or returns "".
func (m *Machine) misfit(v *version) string {
	need, most := v.layout.Classes[0].memory(), int64(0)
	for _, p := range m.live {
		most = max(most, p.Memory)
	}
	if len(m.live) == 0 || need <= most {
		return ""
	}
	return fmt.Sprintf("a task of its smallest batch needs %d MiB of memory, and no prover has more than %d MiB for tasks; "+
		"cut it into more slices, or give the provers more memory", need>>20, most>>20)
}

func (m *Machine) tendTrial(v *version) {
	if v.layout == nil {
		return
	}
	// With no work there are no new measurements, so one bad spell could otherwise
	// leave an idle cluster busy for good.
	if v.trial == nil && v.wanted.After(v.tried) && m.now.Sub(v.tried) >= retrialEvery &&
		v.units > 0 && len(m.open) == 0 && len(m.batches) == 0 && m.Warm() && m.room(v).Free < 1 {
		m.Try(m.now, v.model)
	}
	t := v.trial
	if t == nil {
		return
	}
	var complaint string
	able := false
	for _, p := range m.live {
		why, broken := p.Broken[v.model]
		if able = able || !broken; broken {
			complaint = fmt.Sprintf("%s can't load the model: %s", p.name, why)
		}
	}
	if able {
		t.attended = m.now
	}
	switch {
	case m.misfit(v) != "":
		m.endTrial(v, m.misfit(v))
	case m.now.Sub(t.attended) >= trialPatience && complaint != "":
		m.endTrial(v, complaint)
	case m.now.Sub(t.attended) >= trialPatience:
		m.endTrial(v, "there are no provers")
	case m.now.Sub(t.started) >= trialLimit:
		m.endTrial(v, fmt.Sprintf("it was not done after %v", trialLimit))
	case t.batch == nil && able:
		m.openTrial(v, &v.layout.Classes[0])
	}
}

func (m *Machine) openTrial(v *version, c *Class) {
	v.trial.batch = m.openBatch(v, c, nil)
	m.emit(Open{v.trial.batch.Batch})
}

// trialProved goes on to the smallest class in which rows cost as much as all
// the rest, or the largest that takes under a sixth of the deadline.
func (m *Machine) trialProved(v *version) {
	m.forecast(v)
	var next *Class
	for _, f := range v.forecasts[1:] {
		if f.span > m.mark(1.0/6) {
			break
		}
		if next = f.Class; next.coreSeconds() >= 2*v.layout.Classes[0].coreSeconds() {
			break
		}
	}
	if v.trial.second || next == nil || next.Rows <= v.times.largest() {
		m.endTrial(v, "")
		return
	}
	v.trial.second = true
	m.openTrial(v, next)
}

// trialSetBack ends a trial if a task has now failed wherever it was tried. No
// few provers can make it fail, since each failure sends the task to another.
func (m *Machine) trialSetBack(t *task, why string) {
	v := t.batch.version
	if !t.batch.Trial() || t.failures < 3 {
		return
	}
	untried := slices.ContainsFunc(m.live, func(p *prover) bool {
		_, broken := p.Broken[v.model]
		return !broken && !slices.Contains(t.shunned, p)
	})
	if !untried || len(t.shunned) >= trialWitnesses {
		m.endTrial(v, fmt.Sprintf("%v: %s", t, why))
	}
}

func (m *Machine) endTrial(v *version, failure string) {
	if b := v.trial.batch; b != nil && !b.ended {
		m.end(b)
		m.emit(Drop{b.Batch})
	}
	v.trial, v.tried = nil, m.now
	m.emit(Tried{v.model, slices.Clone(v.times), failure})
}
