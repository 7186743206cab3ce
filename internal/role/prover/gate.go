package prover

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/role/proverapi/duty"
)

// A gate lets tasks in while their predicted memory fits. The scheduler counts that too, but it can't know of the tasks that it
// has cancelled or never ordered, nor of all else that the prover holds. A task that would be alone always fits.
//
// Suppose that a bulk slice waits here for another to end. An in-line task that came next would wait for seconds too, though it needs
// little. So in-line tasks have duty.InLineMemory to themselves, and only what they need beyond that counts with the other tasks.
// In-line tasks go first, and tasks that yield go last. Otherwise tasks go in the order of their coming.
type gate struct {
	budget
	heap func() int64 // what the runtime needs now

	mu      sync.Mutex
	taken   [service.Lanes]int64
	waiting []*ticket // in the order of their going
}

// A ticket is a task's place at the gate.
type ticket struct {
	lane   service.Lane
	yields bool
	need   int64
	opened chan struct{}
}

func (t *ticket) precedes(other *ticket) bool {
	if t.lane != other.lane {
		return t.lane == service.InLine
	}
	return !t.yields && other.yields
}

func newGate(b budget) *gate {
	return &gate{budget: b, heap: func() int64 { return leastLimit(process.ReadMemory()) }}
}

// enter waits for so much memory in the lane of ctx. Unless it fails, the caller must call leave.
func (g *gate) enter(ctx context.Context, need int64, yields bool) (leave func(), _ error) {
	t := &ticket{service.LaneOf(ctx), yields, need, make(chan struct{})}
	g.change(func() {
		place := slices.IndexFunc(g.waiting, t.precedes)
		if place < 0 {
			place = len(g.waiting)
		}
		g.waiting = slices.Insert(g.waiting, place, t)
	})
	leave = func() {
		g.change(func() {
			if place := slices.Index(g.waiting, t); place >= 0 {
				g.waiting = slices.Delete(g.waiting, place, place+1)
			} else {
				g.taken[t.lane] -= need
			}
		})
	}
	for {
		select {
		case <-t.opened:
			return leave, nil
		case <-time.After(time.Second):
			g.change(func() {}) // the heap may have shrunk
		case <-ctx.Done():
			leave()
			return nil, ctx.Err()
		}
	}
}

// change calls f with the lock, and then lets in the tasks whose turn it is.
func (g *gate) change(f func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for f(); len(g.waiting) > 0 && g.add(g.waiting[0].lane, g.waiting[0].need); {
		close(g.waiting[0].opened)
		g.waiting = slices.Delete(g.waiting, 0, 1)
	}
}

// add counts a task's memory if that fits. It needs the lock.
func (g *gate) add(lane service.Lane, need int64) (fits bool) {
	shared := func(taken [service.Lanes]int64) int64 {
		return taken[service.Ordinary] + max(0, taken[service.InLine]-duty.InLineMemory(g.tasks))
	}
	with := g.taken
	with[lane] += need
	before, after := shared(g.taken), shared(with)
	if fits = before == 0 || after == before || after <= min(g.tasks, g.aim-g.heap()); fits {
		g.taken = with
	}
	return fits
}

// take is enter for ordinary work that has no place in the queue, and so keeps no task waiting. It reports whether the memory fits now.
func (g *gate) take(need int64) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.add(service.Ordinary, need)
}

// leave undoes take.
func (g *gate) leave(need int64) { g.change(func() { g.taken[service.Ordinary] -= need }) }

func (g *gate) inUse() int64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.taken[service.Ordinary] + g.taken[service.InLine]
}
