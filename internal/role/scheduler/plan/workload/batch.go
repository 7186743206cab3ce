package workload

import (
	"slices"
	"strconv"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/role/proverapi/duty"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/capacity"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/catalog"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/clock"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/command"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/dispute"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/fleet"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/queue"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/shape"
)

// A Batch is one that has closed, and how far its proving has got.
type Batch struct {
	*command.Batch
	Version *catalog.Version
	Class   *shape.Class
	Ledger  *dispute.Ledger

	Tasks       []*Task // the runs and then the nodes
	Runs, Nodes []*Task

	// Oldest is when its first request was accepted, or when a trial last joined the end of the line.
	Oldest time.Time
	// Due is when its most urgent request should have its result, and so its place in line. Service is that request's class.
	Due     time.Time
	Service service.Class
	// Convoy is nil unless the batch closed with one.
	Convoy *Convoy
	// Recovered says that an earlier scheduler closed it, and Ended that it has been proved or given up.
	Recovered, Ended bool
	// Passed says that it is stuck, and that a younger batch has been proved since.
	Passed bool
	// As of the last tick, Work remained of it, and the provers needed Before seconds for the more urgent batches
	// and Left for that work.
	Work, Before, Left float64
	// Tail is that of its class.
	Tail float64
	// Advanced is when one of its tasks was last done.
	Advanced time.Time

	members *queue.Group // nil for a trial
	// ofCosts says that it is a trial which measures its version, and not only new provers.
	ofCosts  bool
	closed   time.Time
	forecast time.Duration
	// lead is the seconds that its convoy expected it to take before the stack.
	lead float64
	// narrow says that it is in a convoy, and that its class's forecast was Narrow.
	narrow bool
	// legs is nil unless it is being pipelined, or has been. They are not among its Tasks.
	legs []*Task
	// keepUntil is zero unless it is Whole or has legs.
	keepUntil time.Time
	// stuckSince is zero unless it is stuck. Its repeats have had so many setbacks since a task was done, and wait until retry.
	stuckSince, retry time.Time
	setbacks          int
	// suspectSince is since when it has been stuck with no batch of its version proved. It is zero once a younger one has been.
	suspectSince time.Time
	// capacity is that of the provers that have the memory for the batch. Work is this fraction of the batch's total.
	capacity, fraction float64
	// stacking is its share of a stack's work, and storing of the sealers' or the stores' time.
	stacking, storing float64
}

// Task returns one of the batch's tasks.
func (b *Batch) Task(t shape.Task) *Task {
	if t.Kind == shape.Run {
		return b.Runs[t.Index]
	}
	return b.Nodes[t.Index]
}

// LastJoin is the task that is done in a stack.
func (b *Batch) LastJoin() *Task { return b.Nodes[len(b.Nodes)-1] }

// Patient reports whether the batch is of standard or bulk work. A flood's or a trial is not, though it waits as long.
func (b *Batch) Patient() bool { return b.members != nil && b.members.Tier >= queue.Standard }

// Overrun is how long a batch that nothing has passed has outlasted its forecast.
func (b *Batch) Overrun(now time.Time) time.Duration {
	if b.forecast == 0 || b.Service != service.Live || b.Stuck() {
		return 0
	}
	return max(0, now.Sub(b.closed)-b.forecast)
}

// Began is when the batch's first request was accepted, or when a trial was opened.
func (b *Batch) Began() time.Time {
	if b.Trial() {
		return b.closed
	}
	return b.Oldest
}

// Open starts on a group of a version's requests, in the forecast's class. If it is thrifty, it may be left to one prover.
// If the cluster has room, it may be pipelined.
func (w *Workload) Open(v *catalog.Version, f *capacity.Forecast, members *queue.Group, thrifty, hasRoom bool) *Batch {
	var keepUntil time.Time
	if thrifty {
		keepUntil = w.keepUntil(v, f, members.Due)
	}
	b := w.add(v, f.Class, members, keepUntil)
	w.closed.Add(w.clock.Now, f.Class.CoreSeconds())
	if b.Service != service.Bulk {
		w.notBulk.Add(w.clock.Now, f.Class.CoreSeconds())
	}
	if b.Service == service.Live {
		w.live.Add(w.clock.Now, float64(b.Requests))
	}
	b.Before = w.BacklogBefore(w.PlaceOf(b))
	b.Left, b.forecast = f.Work/f.Pool.Capacity, clock.Duration(b.Before+f.Makespan)
	if hasRoom {
		w.planPipeline(b, f)
	}
	// The next scheduler does not go on with in-line batches. Each version has two or three, which are small, so it would pay for
	// several stacks and seals just when it has a backlog. Their requests cost less, and end sooner, in the backlog's own batches.
	w.out.Emit(command.Open{Batch: b.Batch, Record: b.Lane == service.Ordinary})
	return b
}

// OpenTrial starts on a batch of made-up claims. Its timings measure the version if ofCosts is set, and otherwise the provers.
func (w *Workload) OpenTrial(v *catalog.Version, c *shape.Class, ofCosts bool) *Batch {
	b := w.add(v, c, nil, time.Time{})
	b.ofCosts = ofCosts
	w.out.Emit(command.Open{Batch: b.Batch})
	return b
}

// Recover goes on with a batch that an earlier scheduler recorded. It returns nil, and leaves the members
// to new batches, unless the version has the record's class and all the members are still queued.
func (w *Workload) Recover(record command.Batch, requests *queue.Table) *command.Batch {
	v := w.catalog.Version(record.Model)
	if v.Shape == nil || len(record.Members) > record.Rows {
		return nil
	}
	class := v.Shape.Class(record.Rows, record.Slices)
	if class == nil {
		return nil
	}
	var shorter []shape.Digest
	for _, length := range v.Lengths()[:slices.Index(v.Lengths(), v)] {
		shorter = append(shorter, length.Model)
	}
	requests.Gather(w.clock.Now, record.Members, shorter, v.Model)
	members := requests.Regroup(v.Model, record.Members)
	if members == nil {
		return nil
	}
	b := w.add(v, class, members, time.Time{})
	recovered := *b.Batch
	recovered.ID = record.ID
	b.Batch, b.Recovered = &recovered, true
	return b.Batch
}

// add makes a batch of a group of requests, or a trial if that is nil.
func (w *Workload) add(v *catalog.Version, c *shape.Class, members *queue.Group, keepUntil time.Time) *Batch {
	w.serial++
	v.CountBatch()
	// No two schedulers start in the same nanosecond.
	id := strconv.FormatInt(w.clock.Started.UnixNano(), 36) + "-" + strconv.FormatUint(w.serial, 10)
	// A trial leaves a row free, so that padding is tried too.
	keys, requests, oldest := []queue.Key(nil), max(1, c.Rows-1), w.clock.Now
	if members != nil {
		keys, requests, oldest = members.Keys, len(members.Keys), members.Oldest
	}
	lane := service.Ordinary
	if members != nil && members.Tier == queue.InLine {
		lane = service.InLine
	}
	chunks, whole := v.Shape.Chunks(requests, c.Rows), !keepUntil.IsZero()
	if whole {
		chunks = []shape.Chunk{{Hi: chunks[len(chunks)-1].Hi}}
	}
	b := &Batch{
		Batch: &command.Batch{
			ID: id, Model: v.Commitment, Rows: c.Rows, Slices: c.Cut.Slices, Cut: c.Cut.Number,
			Members: keys, Requests: requests, Chunks: chunks, Lane: lane, Whole: whole,
		},
		Version: v, Class: c, Oldest: oldest, members: members, closed: w.clock.Now, keepUntil: keepUntil, fraction: 1,
	}
	b.Due, b.Service = w.catalog.EndOfLine(), service.Standard
	if members != nil {
		b.Due, b.Service = members.Due, members.Class
	}
	b.Ledger = dispute.NewLedger(c.Cut, len(b.Chunks))
	for i, chunk := range b.Chunks {
		load, memory := c.Chunk(chunk)
		b.Tasks = append(b.Tasks, &Task{Task: shape.Task{Kind: shape.Run, Index: i}, Batch: b, Memory: memory, load: load})
	}
	for i := range c.Cut.Nodes {
		load, memory := c.Node(i)
		b.Tasks = append(b.Tasks, &Task{Task: c.Cut.Task(i), Batch: b, Memory: memory, load: load})
	}
	b.Runs, b.Nodes = b.Tasks[:len(b.Chunks)], b.Tasks[len(b.Chunks):]
	w.revise(b)
	b.Work, _ = w.workLeft(b)
	w.Batches = append(w.Batches, b)
	w.sort()
	return b
}

// Restart forgets all earlier attempts at the batch's nodes, once its forward pass has been replaced.
// None may be under way.
func (b *Batch) Restart() {
	for _, t := range b.Nodes {
		t.progress = progress{}
	}
}

// AddKept takes the tasks that a prover says it has done, or is doing, for an earlier scheduler. Each is sent back to
// that prover. Its answer is then checked like any other, so taking over needs no trust and no path of its own.
func (w *Workload) AddKept(prover *fleet.Prover, kept []duty.TaskID) {
	for _, b := range w.Batches {
		for _, id := range kept {
			tasks := b.Nodes[:len(b.Nodes)-1] // a stack is packed afresh
			if id.Run {
				tasks = b.Runs
			}
			if !b.Recovered || id.Batch != b.ID || id.Index < 0 || id.Index >= len(tasks) {
				continue
			}
			if t := tasks[id.Index]; !t.Assigned() && !slices.Contains(t.ResumeOn, prover) {
				t.ResumeOn = append(t.ResumeOn, prover)
			}
		}
	}
}

// ForgetKept stops believing a prover that has failed to deliver what it said it had kept.
func (w *Workload) ForgetKept(prover *fleet.Prover) {
	for _, b := range w.Batches {
		for _, t := range b.Tasks {
			t.ResumeOn = remove(t.ResumeOn, prover)
		}
	}
}

// DropUnneeded gives up the batches none of whose members is still being worked for.
func (w *Workload) DropUnneeded() {
	for _, b := range slices.Clone(w.Batches) {
		if b.members != nil && !b.members.Needed() {
			w.Drop(b)
		}
	}
}

// Drop gives up a batch.
func (w *Workload) Drop(b *Batch) {
	w.end(b)
	w.out.Emit(command.Drop{Batch: b.Batch})
}

// Requeue gives up a batch, and leaves its requests to new ones.
func (w *Workload) Requeue(b *Batch) {
	b.members.Disband()
	w.end(b)
	w.out.Emit(command.Drop{Batch: b.Batch, Requeued: true})
}

// end stops all work on a batch.
func (w *Workload) end(b *Batch) {
	for _, t := range slices.Concat(b.Tasks, b.legs) {
		w.CancelAll(t)
	}
	if b.members != nil {
		b.members.End()
	}
	w.Batches, b.Ended = remove(w.Batches, b), true
}

// InFlight returns nil if the batch has ended.
func (w *Workload) InFlight(of *command.Batch) *Batch {
	for _, b := range w.Batches {
		if b.Batch == of {
			return b
		}
	}
	return nil
}
