package prover

import (
	"context"
	"sync"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/process"
)

// A gate lets tasks in, in the order of their coming, while their predicted memory fits. The
// scheduler counts that too, but it can't know of the tasks that it has cancelled or never
// ordered, nor of all else that the prover holds. A task that would be alone always fits.
//
// Suppose that a bulk slice waits here for another to end. An in-line task that came next would wait for seconds too, though it needs
// little. So small tasks pass the queue, up to passingShare of the tasks' memory together. Predictions are too high by more than that.
type gate struct {
	budget
	heap func() int64 // what the runtime needs now
	// first holds a token for the task whose turn it is, and left one if any task has left.
	first, left chan struct{}

	mu sync.Mutex
	// taken is the memory of the tasks that came through the queue, and passing that of the tasks that passed it.
	taken, passing int64
}

// A task is small if it needs at most half of the share.
const passingShare = 1.0 / 8

func newGate(b budget) *gate {
	heap := func() int64 { return leastLimit(process.ReadMemory()) }
	return &gate{budget: b, heap: heap, first: make(chan struct{}, 1), left: make(chan struct{}, 1)}
}

func (g *gate) enter(ctx context.Context, need int64) (leave func(), _ error) {
	if g.pass(need) {
		return func() { g.pass(-need) }, nil
	}
	return func() { g.leave(need) }, g.awaitTurn(ctx, need)
}

// pass adds to the memory of the tasks that have passed the queue, unless that would be too much.
func (g *gate) pass(need int64) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	most := int64(passingShare * float64(g.tasks))
	if 2*need > most || g.passing+need > most {
		return false
	}
	g.passing += need
	return true
}

func (g *gate) awaitTurn(ctx context.Context, need int64) error {
	select {
	case g.first <- struct{}{}:
		defer func() { <-g.first }()
	case <-ctx.Done():
		return ctx.Err()
	}
	for !g.take(need) {
		select {
		case <-g.left:
		case <-time.After(time.Second): // the heap may have shrunk
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func (g *gate) take(need int64) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.taken > 0 && g.taken+need > min(g.tasks, g.aim-g.heap()) {
		return false
	}
	g.taken += need
	return true
}

func (g *gate) inUse() int64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.taken + g.passing
}

func (g *gate) leave(need int64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.taken -= need
	select {
	case g.left <- struct{}{}:
	default:
	}
}
