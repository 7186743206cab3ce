package prover

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/parallel"
	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/role/proverapi/duty"
)

// cores divides the prover's cores among the work that is computing.
//
//  1. An in-line task may use them all, and keeps the part that it takes free of other work's helpers.
//  2. All other work shares the rest. Each task keeps one thread unless it is paused, so in-line tasks can't starve any that is due.
//  3. A task that yields is paused if duty.Paused says so, or while the in-line tasks take more cores than there are. It loses its
//     helpers at once, and stops at its proof's next challenge. It keeps its memory.
//  4. Work that nobody waits for has no helpers beside a task that does not yield.
type cores struct {
	count, width int

	mu       sync.Mutex
	changed  sync.Cond
	entered  []*entrant // oldest first
	yielding []uint64
	inLineAt time.Time // when an in-line task was last seen computing
}

// coresPerWidth is about how many cores one unit of duty.Width has.
const coresPerWidth = 4

// spareThreads are for the own threads of two more tasks, and for the thread that watches the network.
const spareThreads = 3

// WatchNetwork gives the process the threads with which it hears of an order at once, even while all its cores are proving.
func WatchNetwork() { parallel.AddSpareThreads(spareThreads) }

// An entrant is an attempt that is computing or paused, or some work in the background.
type entrant struct {
	attempt    uint64
	lane       service.Lane
	takes      float64 // see duty.Takes
	background bool

	limit parallel.Limit
	// These belong to the lock. helpers is what the limit was last set to.
	paused  bool
	helpers int
}

func newCores(count int) *cores {
	c := &cores{count: count, width: duty.Width(duty.SlotsFor(count))}
	c.changed.L = &c.mu
	return c
}

// setYielding lists all the attempts that yield.
func (c *cores) setYielding(attempts []uint64) { c.change(func() { c.yielding = attempts }) }

// compute runs an attempt's work, in the lane of ctx. The work is not paused once ctx has ended.
func (c *cores) compute(ctx context.Context, attempt uint64, takes float64, work func(context.Context)) {
	own := &entrant{attempt: attempt, lane: service.LaneOf(ctx), takes: takes}
	c.change(func() { own.limit.Patient = slices.Contains(c.yielding, attempt) })
	defer context.AfterFunc(ctx, func() { c.change(func() {}) })()
	pause := func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		for own.paused && ctx.Err() == nil {
			c.changed.Wait()
		}
	}
	c.run(own, func() { work(parallel.WithPause(ctx, pause)) })
}

// inBackground runs work that nobody waits for.
func (c *cores) inBackground(work func()) { c.run(&entrant{background: true}, work) }

func (c *cores) run(own *entrant, work func()) {
	c.change(func() { c.entered = append(c.entered, own) })
	defer c.change(func() { c.entered = slices.DeleteFunc(c.entered, func(e *entrant) bool { return e == own }) })
	if own.lane == service.InLine {
		parallel.Hurry(work)
	} else {
		own.limit.Do(work)
	}
}

// change calls f with the lock, and then divides the cores anew.
func (c *cores) change(f func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	f()
	var tasks []*entrant // the ordinary ones
	var uses []duty.Use
	inLine, urgent := 0.0, false
	for _, e := range c.entered {
		if e.lane == service.InLine {
			inLine, c.inLineAt = inLine+e.takes, time.Now()
		} else if !e.background {
			use := duty.Use{Takes: e.takes, Yields: slices.Contains(c.yielding, e.attempt)}
			tasks, uses, urgent = append(tasks, e), append(uses, use), urgent || !use.Yields
		}
	}
	left := c.count - int(inLine*coresPerWidth)
	crowded := left < 0
	for i, e := range tasks {
		if e.paused = duty.Paused(uses, i, c.width) || crowded && uses[i].Yields; !e.paused {
			left-- // for its own thread
		}
	}
	helpers := c.count - 1 // so that spareThreads are left
	if inLine > 0 {
		helpers = max(left, 0)
	}
	for _, e := range c.entered {
		if e.helpers = helpers; e.paused || e.background && (urgent || inLine > 0) {
			e.helpers = 0
		}
		e.limit.Set(e.helpers)
	}
	c.changed.Broadcast()
}

// slowdown is how many times longer than usual a task of a lane may take, because in-line tasks have lately been taking cores.
func (c *cores) slowdown(lane service.Lane) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	if lane == service.InLine || time.Since(c.inLineAt) > time.Second {
		return 1
	}
	return min(c.count, coresPerWidth)
}
