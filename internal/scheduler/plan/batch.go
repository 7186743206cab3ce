package plan

import (
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/sliceproof/sliceproof/internal/proverapi/duty"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan/dispute"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan/fleet"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan/queue"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan/shape"
)

// A Batch is requests that are proved together. It never changes.
type Batch struct {
	ID           string
	Model        Digest
	Rows, Slices int
	// Members are in the order of their acceptance. A trial has none: the driver makes up
	// as many claims as Requests says.
	Members  []queue.Key
	Requests int
	Chunks   []shape.Chunk
}

// Trial reports whether the batch is one of made-up claims.
func (b *Batch) Trial() bool { return len(b.Members) == 0 }

// A Part is how a prover names a task whose answer it has kept.
type Part = duty.Part

type batch struct {
	*Batch
	version *version
	class   *shape.Class
	members *queue.Group // nil for a trial
	ledger  *dispute.Ledger

	tasks       []*task // the runs and then the nodes
	runs, nodes []*task

	oldest, closed   time.Time
	forecast         time.Duration
	recovered, ended bool
	// capacity is that of the provers that have the memory for the batch. As of the last tick, they need `left`
	// seconds to finish it, and `before` seconds for the more urgent batches.
	capacity, left, before float64
	// work is the work that remained at that tick, and part is the same as a fraction of the batch's total.
	work, part float64
}

type task struct {
	shape.Task
	batch  *batch
	load   shape.Load
	memory int64
	tries
}

// tries are the attempts at a task under the current forward pass.
type tries struct {
	// attempts are those under way, oldest first, and copies counts all that were
	// started because others were late.
	attempts []*Attempt
	copies   int
	// abandoned is the last attempt whose prover vanished. It may yet answer.
	abandoned *Attempt
	// keepers are the provers that report a result from the previous term, and have yet to be asked for it.
	// Such reports are ignored once the task has been assigned, or a prover could get to check its own work.
	keepers []*fleet.Prover
	// turns counts how often each prover has been given the task.
	turns    map[*fleet.Prover]int
	failures int
	retry    time.Time
}

func (t *task) String() string { return fmt.Sprintf("%v of batch %s", t.Task, t.batch.ID) }

func (t *task) answer() *dispute.Answer {
	answer, _ := t.batch.ledger.Answer(t.Task)
	return answer
}

func (b *batch) task(t shape.Task) *task {
	if t.Kind == shape.Run {
		return b.runs[t.Index]
	}
	return b.nodes[t.Index]
}

// openBatch starts on a group of requests, or on a trial if that is nil.
func (w *workload) openBatch(v *version, c *shape.Class, members *queue.Group) *batch {
	w.serial++
	v.closed++
	// No two schedulers start in the same nanosecond.
	id := strconv.FormatInt(w.started.UnixNano(), 36) + "-" + strconv.FormatUint(w.serial, 10)
	b := &batch{
		// A trial leaves a row free, so that padding is tried too.
		Batch:   &Batch{ID: id, Model: v.model, Rows: c.Rows, Slices: c.Cut.Slices, Requests: max(1, c.Rows-1)},
		version: v, class: c, members: members, oldest: w.now, closed: w.now, part: 1,
	}
	if members != nil {
		b.Members, b.Requests, b.oldest = members.Keys, len(members.Keys), members.Oldest
	}
	b.Chunks = v.shape.Chunks(b.Requests, b.Rows)
	b.ledger = dispute.NewLedger(c.Cut, len(b.Chunks))
	for i, chunk := range b.Chunks {
		load, memory := c.Chunk(chunk)
		b.tasks = append(b.tasks, &task{Task: shape.Task{Kind: shape.Run, Index: i}, batch: b, load: load, memory: memory})
	}
	for i := range c.Cut.Nodes {
		load, memory := c.Node(i)
		b.tasks = append(b.tasks, &task{Task: c.Cut.Task(i), batch: b, load: load, memory: memory})
	}
	b.runs, b.nodes = b.tasks[:len(b.Chunks)], b.tasks[len(b.Chunks):]
	b.revise()
	b.work, _ = w.workLeft(b)
	w.batches = append(w.batches, b)
	slices.SortStableFunc(w.batches, func(a, b *batch) int { return a.oldest.Compare(b.oldest) })
	return b
}

// Recover goes on with a batch that an earlier scheduler recorded, so that the proofs made for it
// are not wasted. It needs the record's ID, model, class and members. It returns nil, and leaves
// the members to new batches, unless all of them are still queued.
func (p *Planner) Recover(now time.Time, record Batch) *Batch {
	p.now = now
	v := p.catalog.version(record.Model)
	if v.shape == nil || len(record.Members) > record.Rows {
		return nil
	}
	class := v.shape.Class(record.Rows, record.Slices)
	if class == nil {
		return nil
	}
	members := p.requests.Regroup(v.model, record.Members)
	if members == nil {
		return nil
	}
	b := p.work.openBatch(v, class, members)
	b.ID, b.recovered = record.ID, true
	return b.Batch
}

// noteKept sends each task that a prover says it has done, or is doing, back to
// that prover. Its answer is then checked like any other, so taking over needs no
// trust and no path of its own.
func (b *batch) noteKept(prover *fleet.Prover, kept []Part) {
	for _, part := range kept {
		tasks := b.nodes
		if part.Run {
			tasks = b.runs
		}
		if !b.recovered || part.Batch != b.ID || part.Index < 0 || part.Index >= len(tasks) {
			continue
		}
		if t := tasks[part.Index]; t.turns == nil && !slices.Contains(t.keepers, prover) {
			t.keepers = append(t.keepers, prover)
		}
	}
}

// forgetKept stops believing a prover that has failed to deliver what it said it had kept.
func (b *batch) forgetKept(prover *fleet.Prover) {
	for _, t := range b.tasks {
		t.keepers = remove(t.keepers, prover)
	}
}

// dropUnneeded gives up the batches none of whose members is still being worked for.
func (w *workload) dropUnneeded() {
	for _, b := range slices.Clone(w.batches) {
		if b.members != nil && !b.members.Needed() {
			w.drop(b)
		}
	}
}

func (w *workload) drop(b *batch) {
	w.end(b)
	w.emit(Drop{b.Batch})
}

// end stops all work on a batch.
func (w *workload) end(b *batch) {
	for _, t := range b.tasks {
		w.cancelAll(t)
	}
	if b.members != nil {
		b.members.End()
	}
	w.batches, b.ended = remove(w.batches, b), true
}

// inFlight returns nil if the batch has ended.
func (w *workload) inFlight(of *Batch) *batch {
	for _, b := range w.batches {
		if b.Batch == of {
			return b
		}
	}
	return nil
}
