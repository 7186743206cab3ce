package prover

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/proof"
	"github.com/sliceproof/sliceproof/internal/role/proverapi"
	"github.com/sliceproof/sliceproof/internal/role/proverapi/duty"
	"github.com/sliceproof/sliceproof/internal/zk/hash"
)

// maxKeptBytes bounds the answers that are kept in case the scheduler dies.
const maxKeptBytes = 128 << 20

// stackIndex is the Index under which a stack is kept among its first batch's tasks.
const stackIndex = -1

// An attempt is one order, from fetching its input to delivering its result.
type attempt struct {
	*node
	proverapi.Order
	ref      proverapi.Ref
	version  *version // nil if it isn't loaded
	watchdog *watchdog
}

// A computation is what an attempt starts. It outlives the attempt if the scheduler is replaced, and its
// result is kept until its batch's results are stored.
type computation struct {
	input   [32]byte // a digest of all that decides the result
	members []string // a stack's batches
	cancel  context.CancelFunc
	done    chan struct{}
	// These belong to the node's lock. An orphaned one has no attempt waiting for it.
	result   *proverapi.Result
	orphaned bool
}

func (a *attempt) run(ctx context.Context) {
	result := &proverapi.Result{Error: "the version is not loaded"}
	if a.version != nil || a.Stack {
		in, err := a.input(ctx)
		if err != nil {
			return
		}
		if result = a.answer(ctx, in); ctx.Err() != nil {
			return
		}
	}
	a.watchdog.expect(handOver)
	result = a.tamper(result)
	if a.faults.happens(a.faults.Stall) {
		// It is sent even if it has been cancelled, as a real straggler's might be.
		if process.Sleep(a.ctx, a.faults.Hold) && ctx.Err() != nil {
			late, cancel := context.WithTimeout(a.ctx, 5*time.Second)
			defer cancel()
			proverapi.ResultOf(a.ref).Call(late, a.credentials, a.currentScheduler(), result)
		}
	}
	// The scheduler would refuse this unread, however often it was sent.
	if size := int64(len(result.Data) + len(result.Hashes)); size > proverapi.ResultCall.MaxRequest-1024 {
		result = &proverapi.Result{Error: fmt.Sprintf("its result has %d bytes, which is more than a message may", size)}
	}
	a.watchdog.rest()
	call(ctx, a.node, proverapi.ResultOf(a.ref), result) // which fails only if the result is no longer wanted
}

func (a *attempt) input(ctx context.Context) (*proverapi.Input, error) {
	if a.Input != nil {
		return a.Input, nil
	}
	return call(ctx, a.node, proverapi.InputOf(a.ref), &a.ref)
}

// answer's result is of no use if the attempt has been cancelled.
func (a *attempt) answer(ctx context.Context, in *proverapi.Input) *proverapi.Result {
	if len(a.Members) > 0 {
		a.Task = duty.TaskID{Batch: a.Members[0], Index: stackIndex}
	}
	result := a.await(ctx, a.start(ctx, in, a.Resume))
	if result != nil && result.Error != "" && a.Resume {
		// The kept work failed, probably because it still needed the last scheduler. Start it afresh.
		result = a.await(ctx, a.start(ctx, in, false))
	}
	return result
}

// start returns the work for an input, which is new unless there is some to resume.
func (a *attempt) start(ctx context.Context, in *proverapi.Input, resume bool) *computation {
	digest := inputDigest(in)
	a.mu.Lock()
	defer a.mu.Unlock()
	old := a.computations[a.Task]
	if old != nil && resume && old.input == digest {
		a.metrics.resumed.Inc()
		old.orphaned = false
		return old
	}
	if old != nil && old.orphaned {
		old.cancel()
	}
	// Proving continues until the work is cancelled. Steps that need the scheduler also stop when the attempt is.
	proving, cancel := context.WithCancel(service.WithLane(a.ctx, a.Lane))
	w := &computation{input: digest, members: a.Members, cancel: cancel, done: make(chan struct{}), orphaned: a.ref.Term != a.term}
	a.computations[a.Task] = w
	a.running.Go(func() {
		defer cancel()
		result := a.compute(proving, ctx, in)
		a.mu.Lock()
		defer a.mu.Unlock()
		w.result = result
		if a.computations[a.Task] == w && (result.Data == nil || a.keptBytes() > maxKeptBytes) {
			delete(a.computations, a.Task)
		}
		close(w.done)
	})
	return w
}

// inputDigest leaves out who holds the boundaries, and the rows, which the batch
// root binds.
func inputDigest(in *proverapi.Input) [32]byte {
	canonical := proverapi.Input{Claims: in.Claims, Task: in.Task, Sources: slices.Clone(in.Sources), Children: in.Children, Members: in.Members}
	for i := range canonical.Sources {
		canonical.Sources[i].Holders = nil
	}
	return hash.SHA256(codec.Marshal(canonical))
}

// await returns nil if the attempt is cancelled first.
func (a *attempt) await(ctx context.Context, w *computation) *proverapi.Result {
	select {
	case <-w.done:
	case <-ctx.Done():
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if ctx.Err() == nil {
		return w.result
	}
	if a.ref.Term == a.term {
		w.cancel()
	}
	return nil
}

// compute does a task, and turns whatever goes wrong into its result.
func (a *attempt) compute(ctx, ordered context.Context, in *proverapi.Input) (result *proverapi.Result) {
	kind, start := "run", time.Now()
	var err error
	defer func() {
		if p := recover(); p != nil {
			err = fmt.Errorf("panic: %v", p)
		}
		outcome := "done"
		if d, ok := errors.AsType[dispute](err); ok {
			result, outcome = &proverapi.Result{Dispute: new(int(d))}, "disputed"
		} else if err != nil {
			result, outcome = &proverapi.Result{Error: err.Error()}, "failed"
		}
		if err != nil && (ctx.Err() != nil || ordered.Err() != nil) {
			outcome = "cancelled"
		} else if err != nil {
			a.log.Warn("a task failed", "batch", a.Task.Batch, "kind", kind, "index", a.Task.Index, "error", err)
		}
		a.metrics.computed(kind, outcome, time.Since(start))
		a.log.Debug("task", "batch", a.Task.Batch, "kind", kind, "index", a.Task.Index, "outcome", outcome, "took", time.Since(start))
	}()

	need := min(max(a.Memory, 0), a.machine.Memory)
	free, err := a.memory.enter(ctx, need, a.Yields)
	if err != nil {
		return nil
	}
	defer free()
	defer a.watchdog.rest()
	a.cores.compute(ctx, a.Attempt, duty.Takes(a.Memory, a.Narrow), func(ctx context.Context) {
		result, err = a.work(proof.WithBackground(a.watched(ctx), a.buildKey), ordered, in, &kind)
	})
	return result
}

// work does a task that has its memory and its cores. It names the task's kind before anything can fail.
func (a *attempt) work(ctx, ordered context.Context, in *proverapi.Input, kind *string) (result *proverapi.Result, err error) {
	witness := a.witnesses.take(a.Task, in.Sources)
	if witness != nil {
		defer witness.Release()
	}
	a.giveWay()
	lie := a.faults.happens(a.faults.Lie)
	if a.Stack {
		*kind = "stack"
		return a.proveStack(ctx, in, lie)
	}
	if a.Task.Run && len(in.Sources) > 0 {
		return a.runLeg(ctx, ordered, in, lie)
	}
	if a.Task.Run {
		if lie {
			corruptOne(in.Claims[0])
		}
		return a.runChunk(ctx, in)
	}
	node := a.version.manifest.Tree(in.Task.Slices)[in.Task.Node]
	*kind, result = node.Kind.String(), &proverapi.Result{HadMemo: a.borrowMemo(ordered, a.version.manifest, in.Task)}
	if !result.HadMemo {
		defer a.lendMemo(a.version.manifest, in.Task)
	}
	switch node.Kind {
	case proof.Slice:
		lie = lie || a.faults.happens(a.faults.Forge)
		if witness != nil && !lie {
			a.metrics.witnessed.Inc()
			if result.Data, err = prove(func() ([]byte, error) { return witness.Prove(ctx, in.Task) }); err != nil && ctx.Err() == nil {
				err = cmp.Or(a.audit(ordered, in), err)
			}
			break
		}
		tensors, recomputed, gatherErr := a.gather(ordered, in)
		if gatherErr != nil {
			return nil, gatherErr
		}
		if result.Recomputed = recomputed; lie {
			corruptOne(tensors[node.Reads[0]].Codes)
		}
		result.Data, err = prove(func() ([]byte, error) { return a.version.prover.ProveSlice(ctx, in.Task, tensors) })
		if err != nil && ctx.Err() == nil {
			err = cmp.Or(a.audit(ordered, in), err)
		}
	case proof.Ends:
		if lie {
			corruptOne(in.Rows[0].Claim.Codes)
		}
		result.Data, err = a.version.prover.ProveEnds(ctx, in.Task, in.Rows)
	default:
		result.Data, err = a.version.prover.ProveJoin(ctx, in.Task, in.Children)
	}
	return result, err
}

// kept lists the tasks that are done or being done. It needs the node's lock, as
// do keptStacks, keptBytes and forgetAllBut.
func (n *node) kept() (ids []duty.TaskID) {
	for id := range n.computations {
		if len(ids) < proverapi.MaxKept && id.Index != stackIndex {
			ids = append(ids, id)
		}
	}
	return ids
}

func (n *node) keptStacks() (stacks [][]string) {
	room := proverapi.MaxKept
	for _, w := range n.computations {
		if room -= len(w.members); len(w.members) > 0 && room >= 0 {
			stacks = append(stacks, w.members)
		}
	}
	return stacks
}

func (n *node) keptBytes() (total int) {
	for _, w := range n.computations {
		if w.result != nil {
			total += len(w.result.Data)
		}
	}
	return total
}

// forgetAllBut keeps the answers of the finishing batches too, but not their boundaries and witnesses, which are large.
func (n *node) forgetAllBut(batches, finishing []string) {
	for id, w := range n.computations {
		if stillWanted := slices.Contains(batches, id.Batch) || w.result != nil && slices.Contains(finishing, id.Batch); !stillWanted {
			w.cancel()
			delete(n.computations, id)
		}
	}
	n.boundaries.forgetAllBut(batches)
	n.witnesses.forgetAllBut(batches)
}
