package plan

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"time"
)

// A Pass is a batch's forward pass: an answer for each chunk. It carries no
// proof. If it is false the slices will not meet, and it is replaced.
type Pass struct{ Chunks []*Answer }

// maxHolders bounds the provers that a slice is told to try for each chunk.
const maxHolders = 3

// chunkState is what is known of a run beyond its first answer.
type chunkState struct {
	// holders have all given the answer in use, and rivals have not.
	holders []*prover
	rivals  []rival
	// checked says that two provers agree, and refereed that the scheduler has run
	// the chunk itself.
	checked              bool
	refereeing, refereed bool
}

// A rival's answer is nil if it only said that the one in use is wrong.
type rival struct {
	prover *prover
	answer *Answer
}

func (a *Answer) equal(b *Answer) bool {
	return bytes.Equal(a.Data, b.Data) && maps.Equal(a.Links, b.Links)
}

// wantsCheck reports whether a second prover should run a chunk. The slices don't
// wait for it. A lie that only they uncover costs the whole batch, and checking
// costs a few percent, so it is done when there is any reason to expect one.
func (m *Machine) wantsCheck(t *task) bool {
	return t.answer != nil && !t.checked && !t.refereeing &&
		(t.batch.disputed || m.now.Before(m.waryUntil) || !t.author.proven)
}

func (m *Machine) ran(t *task, p *prover, answer *Answer) {
	switch {
	case t.answer == nil:
		t.answer, t.author, t.holders = answer, p, []*prover{p}
		t.batch.renewPass()
	case answer.equal(t.answer):
		t.holders, t.checked = append(t.holders, p), true
		m.judgeDoubts(t.batch, false)
	default:
		t.rivals = append(t.rivals, rival{p, answer})
		m.refer(t)
	}
}

func (b *batch) renewPass() {
	pass := &Pass{}
	for _, t := range b.runs {
		if t.answer == nil {
			return
		}
		pass.Chunks = append(pass.Chunks, t.answer)
	}
	b.pass = pass
}

// refer settles a chunk by running it on the scheduler. A third prover's vote
// would spare the scheduler a core-second, but needs three provers, two of whom
// might be in league.
func (m *Machine) refer(t *task) {
	if !t.refereeing && !t.refereed {
		t.refereeing = true
		m.cancelAll(t)
		m.emit(Referee{t.batch.Batch, t.index})
	}
}

// referUncheckable sends the referee a disputed chunk that no prover can check.
func (m *Machine) referUncheckable(b *batch) {
	if !b.disputed {
		return
	}
	crew := m.crew(b.version)
	for _, t := range b.runs {
		if m.wantsCheck(t) && len(t.attempts) == 0 && !slices.ContainsFunc(crew, func(p *prover) bool { return m.suits(t, p) }) {
			m.refer(t)
		}
	}
}

// Disputed says that a slice's prover ran a chunk itself, having failed to fetch
// its boundaries, and got others than the pass names.
func (m *Machine) Disputed(now time.Time, a *Attempt, chunk int) {
	if a.Kind != Slice || chunk < 0 || chunk >= len(a.Batch.Chunks) {
		m.Rejected(now, a, "it disputes a chunk that it does not read")
		return
	}
	if !m.conclude(now, a) {
		return
	}
	defer m.dispatch()
	a.task.shun(a.prover)
	t := a.task.batch.runs[chunk]
	if t.refereed {
		m.blame(a.prover, badProof, fmt.Sprintf("%v: it disputes a true forward pass", a.task))
		return
	}
	if !slices.Contains(t.rivals, rival{a.prover, nil}) {
		t.rivals = append(t.rivals, rival{a.prover, nil})
	}
	a.task.retry = now.Add(500 * time.Millisecond)
	m.refer(t)
}

// Refereed gives a chunk's true answer.
func (m *Machine) Refereed(now time.Time, of *Batch, chunk int, truth *Answer) {
	m.now = now
	i := slices.IndexFunc(m.batches, func(b *batch) bool { return b.Batch == of })
	if i < 0 {
		return
	}
	defer m.dispatch()
	b := m.batches[i]
	t := b.runs[chunk]
	wasTrue := t.answer.equal(truth)
	var liars []*prover
	if !wasTrue {
		// The other holders may only have said that they recomputed it.
		liars, t.holders = []*prover{t.author}, nil
	}
	for _, r := range t.rivals {
		if r.answer == nil && wasTrue || r.answer != nil && !r.answer.equal(truth) {
			liars = append(liars, r.prover)
		} else {
			t.holders = append(t.holders, r.prover)
		}
	}
	t.rivals, t.refereeing, t.refereed, t.checked = nil, false, true, true
	for _, p := range liars {
		p.proven, m.waryUntil = false, now.Add(wariness)
		m.blame(p, badRun, fmt.Sprintf("%v: its forward pass is false", t))
	}
	if wasTrue {
		m.judgeDoubts(b, false)
		return
	}
	// Every proof names the batch root, and that depends on the outputs.
	t.answer = truth
	b.renewPass()
	clear(b.doubted)
	for _, node := range b.nodes {
		m.cancelAll(node)
		*node = task{batch: b, kind: node.kind, index: node.index, cost: node.cost}
	}
}

// holders lists, for each chunk, the live provers that last had its boundaries,
// and the first that did. That one leads unless it has let others down, since anyone
// can say that it has recomputed every chunk, and then serve them all slowly.
func (m *Machine) holders(b *batch) [][]Holder {
	all := make([][]Holder, len(b.runs))
	for i, t := range b.runs {
		for j, p := range slices.Backward(t.holders) {
			switch holder := (Holder{p.name, p.Addr}); {
			case p.host == nil:
			case j == 0 && !m.now.Before(p.stingyUntil):
				all[i] = slices.Insert(all[i], 0, holder)
			case j == 0 || len(all[i]) < maxHolders-1:
				all[i] = append(all[i], holder)
			}
		}
	}
	return all
}

// noteRecomputed makes a prover a holder of the chunks that it had to run itself.
func (m *Machine) noteRecomputed(a *Attempt, chunks []int) {
	for i, holders := range a.Holders {
		if t := a.task.batch.runs[i]; slices.Contains(chunks, i) && !slices.Contains(t.holders, a.prover) {
			t.holders = append(t.holders, a.prover)
			for _, h := range holders {
				m.complain(a.prover, m.provers[h.Name])
			}
		}
	}
}
