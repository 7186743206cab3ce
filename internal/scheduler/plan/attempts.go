package plan

import (
	"fmt"
	"slices"
	"time"
)

// An Attempt is one prover's go at one task. Its exported fields never change.
type Attempt struct {
	ID     uint64
	Batch  *Batch
	Kind   Kind
	Index  int // of the chunk or the node
	Memory int64
	// Resume says that the prover may answer with what it kept.
	Resume bool
	// Pass is nil for a run. Holders, for a slice, says who has each chunk's
	// boundaries. Children are the proofs to be joined.
	Pass     *Pass
	Holders  [][]Holder
	Children [][]byte

	task      *task
	prover    *prover
	started   time.Time
	delivered time.Time
	service   float64
	late      bool
	// atypical says that its time would mislead.
	atypical bool
}

// A Holder is a prover that should have some boundaries.
type Holder struct{ Name, Addr string }

// An Answer is a task's result, checked as far as it can be alone.
type Answer struct {
	// Data is a proof, which verifies unless it is Unchecked, or a chunk's outputs.
	Data []byte
	// Links is by tensor: the commitments that the proof exposes, or the hashes of
	// the chunk's boundaries.
	Links map[int]Digest
	// Recomputed lists the chunks whose boundaries a slice's prover could not fetch.
	Recomputed []int
	// Unchecked says that the proof has only been read, and may not verify: see Trusts.
	Unchecked bool
}

func (m *Machine) assign(t *task, p *prover) {
	m.assigned++
	b := t.batch
	a := &Attempt{
		ID: m.assigned, Batch: b.Batch, Kind: t.kind, Index: t.index, Memory: t.cost.Memory,
		Resume: t.keeper == p, task: t, prover: p, started: m.now, atypical: t.keeper == p,
	}
	if t.kind != Run {
		a.Pass = b.pass
		for _, child := range b.version.layout.Nodes[t.index].Children {
			a.Children = append(a.Children, b.nodes[child].answer.Data)
		}
	}
	if t.kind == Slice {
		a.Holders = m.holders(b)
	}
	if t.turns == nil {
		t.turns = map[*prover]int{}
	}
	t.turns[p]++
	p.host.serve(m.now)
	t.keeper, t.begun, m.attempts[a.ID] = nil, true, a
	t.attempts, p.attempts = append(t.attempts, a), append(p.attempts, a)
	m.wake(p)
}

// release takes an attempt off its prover's orders.
func (m *Machine) release(a *Attempt) {
	if p := a.prover; slices.Contains(p.attempts, a) {
		p.host.serve(m.now)
		p.attempts = remove(p.attempts, a)
		m.wake(p)
	}
}

// cancel forgets an attempt. Its answer will be dropped unread.
func (m *Machine) cancel(a *Attempt) {
	m.release(a)
	delete(m.attempts, a.ID)
	if a.task.attempts = remove(a.task.attempts, a); a.task.abandoned == a {
		a.task.abandoned = nil
	}
}

func (m *Machine) cancelAll(t *task) {
	for len(t.attempts) > 0 {
		m.cancel(t.attempts[0])
	}
	if t.abandoned != nil {
		m.cancel(t.abandoned)
	}
}

// abandonAll gives a prover's tasks to others, but will still take its answers
// if they come first. No lease is needed: any proof that verifies will do.
func (m *Machine) abandonAll(p *prover) {
	for len(p.attempts) > 0 {
		a := p.attempts[len(p.attempts)-1]
		if a.task.abandoned != nil {
			m.cancel(a.task.abandoned)
		}
		m.release(a)
		a.task.attempts, a.task.abandoned, a.atypical = remove(a.task.attempts, a), a, true
	}
}

// Attempt returns one of a prover's attempts, or nil if its answer is not wanted.
func (m *Machine) Attempt(name string, id uint64) *Attempt {
	if a := m.attempts[id]; a != nil && a.prover.name == name && a.delivered.IsZero() {
		return a
	}
	return nil
}

// Deliver says that an attempt's answer has come. Unless it returns nil, which it
// does for all but an attempt's first answer, the driver must check the answer and
// call one of Answered, Rejected, Failed and Disputed.
func (m *Machine) Deliver(now time.Time, name string, id uint64) *Attempt {
	m.now = now
	a := m.Attempt(name, id)
	if a != nil {
		m.release(a)
		a.delivered = now
		m.dispatch()
	}
	return a
}

// conclude ends a delivered attempt, and reports whether it was still wanted.
func (m *Machine) conclude(now time.Time, a *Attempt) bool {
	m.now = now
	wanted := m.attempts[a.ID] == a
	m.cancel(a)
	return wanted
}

// Answered takes an answer that has passed its checks. The first wins.
func (m *Machine) Answered(now time.Time, a *Attempt, answer *Answer) {
	if !m.conclude(now, a) {
		return
	}
	defer m.dispatch()
	t := a.task
	if !t.batch.joins(t, answer) {
		m.blame(a.prover, badSlice, fmt.Sprintf("%v: it joined other proofs than it was given", t))
		m.setBack(a, "it joined other proofs than it was given")
		return
	}
	m.measure(a)
	a.prover.commend()
	a.prover.graced = false
	for _, loser := range slices.Clone(t.attempts) {
		if loser.late && loser.delivered.IsZero() && loser.started.Before(a.started) {
			m.miss(loser.prover)
		}
	}
	m.cancelAll(t)
	if t.kind == Run {
		m.ran(t, a.prover, answer)
		return
	}
	t.answer, t.author = answer, a.prover
	switch {
	case t.index == len(t.batch.nodes)-1:
		m.proved(t.batch)
	case t.kind == Slice || t.kind == Ends:
		m.noteRecomputed(a, answer.Recomputed)
		if t.kind == Slice && !answer.Unchecked {
			a.prover.record++
		} else if a.prover.record < goodRecord { // it was caught while this answer was being read
			m.check(t)
		}
		m.reviewChecked(t.batch)
	}
	t.batch.shed()
}

// Rejected says that an answer was malformed, or its proof did not verify for the
// attempt's statement.
func (m *Machine) Rejected(now time.Time, a *Attempt, why string) {
	wanted := m.conclude(now, a)
	m.blame(a.prover, badProof, fmt.Sprintf("%v: %s", a.task, why))
	if wanted {
		m.setBack(a, why)
	}
	m.dispatch()
}

// Failed says that the prover gave up.
func (m *Machine) Failed(now time.Time, a *Attempt, why string) {
	if m.conclude(now, a) {
		m.emit(Incident{a.prover.name, Failed, fmt.Sprintf("%v: %s", a.task, why)})
		// A join that was given a false proof has no choice.
		if !m.check(a.task.batch.children(a.task)...) {
			m.miss(a.prover)
		}
		m.setBack(a, why)
		m.dispatch()
	}
}

// setBack has a task tried again, elsewhere if possible. However often it fails,
// only the clock fails a request: otherwise provers could.
func (m *Machine) setBack(a *Attempt, why string) {
	t := a.task
	t.shun(a.prover)
	if t.failures++; t.failures >= 3 {
		t.retry = m.now.Add(min(time.Duration(t.failures)*50*time.Millisecond, 2*time.Second))
	}
	m.trialSetBack(t, why)
}

func (t *task) shun(p *prover) {
	if !slices.Contains(t.shunned, p) {
		t.shunned = append(t.shunned, p)
	}
}

func (m *Machine) measure(a *Attempt) {
	t, p := a.task, a.prover
	if a.atypical || t.cost.CoreSeconds <= 0 {
		return
	}
	if t.kind != Run {
		m.hop += (m.age(a.delivered) - m.hop) / 16
	}
	v := t.batch.version
	if expected := t.cost.CoreSeconds * t.pace().service; v.times.largest() > 0 && expected > 0 {
		p.slowness += (min(max(a.service/expected, 0.25), 4) - p.slowness) / 8
	}
	perBatch := v.layout.count[t.kind]
	if t.kind == Run {
		perBatch = len(t.batch.runs)
	}
	if perBatch == 1 && a.delivered.Sub(a.started).Seconds() > t.cost.CoreSeconds*t.pace().wall {
		v.laggards[t.kind] = p
	}
	v.times.add(Timing{t.kind, t.batch.Rows, t.cost.CoreSeconds, a.delivered.Sub(a.started).Seconds(), a.service, m.now}, perBatch)
}
