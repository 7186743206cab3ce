package plan

import (
	"fmt"
	"slices"
	"strconv"
	"time"
)

// A Batch is requests that are proved together. It never changes.
type Batch struct {
	ID           string
	Model        Digest
	Rows, Slices int
	// Members are in the order of their rows. A trial has none: the driver makes up
	// as many claims as Requests says.
	Members  []Key
	Requests int
	Chunks   []Chunk
}

// Trial reports whether the batch is one of made-up claims.
func (b *Batch) Trial() bool { return len(b.Members) == 0 }

// A Part names a task to those who keep its answer: a chunk of a batch's forward
// pass if Run is set, and otherwise a node of its tree.
type Part struct {
	Batch string
	Run   bool
	Index int
}

type batch struct {
	*Batch
	version        *version
	oldest, closed time.Time
	forecast       float64
	needed         int // by so many members
	recovered      bool
	ended          bool

	tasks       []*task // the runs and then the nodes
	runs, nodes []*task
	// pass is what the nodes are proved from: nil until every chunk has been run.
	pass *Pass
	// disputed says that two proofs have failed to meet, so that pass is in doubt.
	disputed bool
	doubted  map[*prover]int
}

type task struct {
	batch *batch
	kind  Kind
	index int
	cost  Cost

	answer *Answer // the one in use
	author *prover
	// attempts are those under way, oldest first, and copies counts all that were
	// started because others were late.
	attempts []*Attempt
	copies   int
	// abandoned is the last attempt whose prover vanished. It may yet answer.
	abandoned *Attempt
	// keeper says that it did the task for the last scheduler. It is heard only until
	// the task is begun, or it could take every copy and check of its own work too.
	keeper *prover
	begun  bool

	shunned  []*prover       // who has failed at it
	turns    map[*prover]int // how often each has been given it
	failures int
	retry    time.Time

	chunkState
	leafState
}

func (t *task) String() string { return fmt.Sprintf("%v %d of batch %s", t.kind, t.index, t.batch.ID) }

func (m *Machine) openBatch(v *version, c *Class, members []*request) *batch {
	m.opened++
	b := &batch{
		// No two schedulers start in the same nanosecond.
		Batch: &Batch{
			ID:    strconv.FormatInt(m.started.UnixNano(), 36) + "-" + strconv.FormatUint(m.opened, 10),
			Model: v.model, Rows: c.Rows, Slices: v.layout.count[Slice], Requests: len(members),
		},
		version: v, oldest: m.now, closed: m.now, needed: len(members), doubted: map[*prover]int{},
		forecast: m.backlog() + m.forecastClass(v, c).span,
	}
	for _, r := range members {
		r.batch, b.Members = b, append(b.Members, r.Key)
		if r.Accepted.Before(b.oldest) {
			b.oldest = r.Accepted
		}
	}
	if b.Trial() {
		b.Requests = max(1, c.Rows-1) // so that padding is tried too
	}
	b.Chunks = v.layout.Chunks(b.Requests, b.Rows)
	for i, chunk := range b.Chunks {
		b.tasks = append(b.tasks, &task{batch: b, kind: Run, index: i, cost: c.runCost(chunk)})
	}
	for i, node := range v.layout.Nodes {
		b.tasks = append(b.tasks, &task{batch: b, kind: node.Kind, index: i, cost: c.Nodes[i]})
	}
	b.runs, b.nodes = b.tasks[:len(b.Chunks)], b.tasks[len(b.Chunks):]
	m.batches = append(m.batches, b)
	slices.SortStableFunc(m.batches, func(a, b *batch) int { return a.oldest.Compare(b.oldest) })
	return b
}

// Recover goes on with a batch that an earlier scheduler recorded, so that the
// proofs made for it are not wasted. It returns nil, and leaves the members to
// new batches, unless all of them are still queued.
func (m *Machine) Recover(now time.Time, id string, model Digest, rows int, keys []Key) *Batch {
	m.now = now
	v := m.version(model)
	if v.layout == nil || len(keys) == 0 || len(keys) > rows {
		return nil
	}
	class := slices.IndexFunc(v.layout.Classes, func(c Class) bool { return c.Rows == rows })
	members := make([]*request, len(keys))
	for i, key := range keys {
		members[i] = m.open[key]
		if r := members[i]; class < 0 || r == nil || r.gone || r.batch != nil || r.Model != model {
			return nil
		}
	}
	b := m.openBatch(v, &v.layout.Classes[class], members)
	b.ID, b.recovered, b.forecast = id, true, 0
	v.queue = slices.DeleteFunc(v.queue, func(r *request) bool { return r.batch == b })
	return b.Batch
}

// noteKept sends each task that a prover says it has done, or is doing, back to
// that prover. Its answer is then checked like any other, so taking over needs no
// trust and no path of its own.
func (m *Machine) noteKept(p *prover, kept []Part) {
	for _, b := range m.batches {
		for _, part := range kept {
			tasks := b.nodes
			if part.Run {
				tasks = b.runs
			}
			if b.recovered && part.Batch == b.ID && part.Index >= 0 && part.Index < len(tasks) {
				if t := tasks[part.Index]; t.keeper == nil && !t.begun {
					t.keeper = p
				}
			}
		}
	}
}

func (m *Machine) proved(b *batch) {
	m.judgeDoubts(b, true)
	for _, t := range b.runs {
		for _, p := range t.holders {
			p.proven = true
		}
	}
	proof := b.nodes[len(b.nodes)-1].answer.Data
	m.emit(Finish{b.Batch, b.pass, proof, m.now.Sub(b.closed), time.Duration(b.forecast * float64(time.Second))})
	m.end(b)
	if b.Trial() {
		m.trialProved(b.version)
	} else {
		m.emit(Measured{b.Model, slices.Clone(b.version.times)})
	}
}

// end stops all work on a batch.
func (m *Machine) end(b *batch) {
	for _, t := range b.tasks {
		m.cancelAll(t)
	}
	m.batches = remove(m.batches, b)
	b.ended, b.tasks, b.runs, b.nodes, b.pass = true, nil, nil, nil, nil
}
