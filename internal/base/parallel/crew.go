package parallel

// Go lets a goroutine keep its core for 10 ms, and a small proof is hundreds of loops that are far shorter. Beside a large
// proof its helpers would never start in time. So after each call of a body, every helper turns to the newest loop.

import (
	"math"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"
)

// crew is the loops that want helpers, in the whole process.
var crew offers

type offers struct {
	mu        sync.Mutex
	open      []*offer      // the oldest first
	lingering int           // helpers that are awake, and have no loop
	opened    atomic.Uint64 // counts the offers ever made
	// limited counts the helpers that are in loops which have a Limit.
	limited atomic.Int32
}

// An offer is a loop that so many helpers may join.
type offer struct {
	*loop
	seats atomic.Int32 // that are free
	busy  sync.RWMutex // which each helper holds for reading
	// labels are the caller's, and each helper takes them on. So a loop within a body has the same limit, which may be nil.
	labels  unsafe.Pointer
	limit   *Limit
	hurried bool
}

// share runs a loop with at most so many helpers. It starts that many, and its caller works on no other loop. So no loop
// waits for a body of another.
func (c *offers) share(l *loop, helpers int) {
	o := &offer{loop: l, labels: labels()}
	o.limit, o.hurried = limitOf(o.labels)
	o.seats.Store(int32(helpers))
	c.mu.Lock()
	c.open = append(c.open, o)
	c.opened.Add(1)
	awake := c.lingering
	c.mu.Unlock()
	defer c.close(o)
	for range min(helpers, c.room(o)) - awake {
		go c.help()
	}
	l.finish()
}

// room is how many more helpers an offer's limit allows. It is negative if there are too many.
func (c *offers) room(o *offer) int {
	if o.limit == nil || o.limit.lifts.Load() > 0 {
		return math.MaxInt
	}
	return int(o.limit.helpers.Load() - c.limited.Load())
}

// recruit starts helpers for the loops that a limit has kept short of them.
func (c *offers) recruit() {
	if o := c.newest(func(*offer) {}); o != nil {
		for range min(Cores()-1, c.room(o)) {
			go c.help()
		}
	}
}

// close withdraws an offer, and waits for its helpers to leave.
func (c *offers) close(o *offer) {
	c.mu.Lock()
	c.open = slices.DeleteFunc(c.open, func(other *offer) bool { return other == o })
	c.mu.Unlock()
	if o.busy.TryLock() || o.hurried && spin(tailTime, o.busy.TryLock) {
		return
	}
	if o.limit != nil { // The caller's core is free while it waits.
		c.limited.Add(-1)
		defer c.limited.Add(1)
		c.recruit()
	}
	o.busy.Lock()
}

func (c *offers) help() {
	for mayLinger := false; ; {
		opened := c.opened.Load()
		o := c.newest(c.join)
		if o == nil && !mayLinger {
			return
		}
		if o == nil {
			c.linger(opened)
			mayLinger = false
			continue
		}
		mayLinger = o.hurried
		c.work(o, opened)
		if c.newest(func(*offer) {}) != nil {
			runtime.Gosched() // the caller of the loop just left may be waiting for this core
		}
	}
}

// newest returns the newest loop that has a seat, work and room, if there is one. It first calls found, with the lock held.
func (c *offers) newest(found func(*offer)) *offer {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, o := range slices.Backward(c.open) {
		if o.seats.Load() > 0 && o.next.Load() < o.n && c.room(o) > 0 {
			found(o)
			return o
		}
	}
	return nil
}

func (c *offers) join(o *offer) {
	o.seats.Add(-1)
	o.busy.RLock()
	if o.limit != nil {
		c.limited.Add(1)
	}
}

// work calls the body until more than so many offers have been opened, or the limit is passed. It then gives up the seat.
func (c *offers) work(o *offer, opened uint64) {
	defer o.busy.RUnlock()
	defer o.seats.Add(1)
	if o.limit != nil {
		defer c.limited.Add(-1)
	}
	setLabels(o.labels)
	for o.step() && c.opened.Load() == opened && c.room(o) >= 0 {
	}
}
