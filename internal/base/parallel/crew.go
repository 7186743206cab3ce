package parallel

// Go lets a goroutine keep its core for 10 ms, and a small proof is hundreds of loops that are far shorter. Beside a large
// proof its helpers would never start in time. So after each call of a body, every helper turns to the newest loop.

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
)

// crew is the loops that want helpers, in the whole process.
var crew offers

type offers struct {
	mu     sync.Mutex
	open   []*offer      // the oldest first
	opened atomic.Uint64 // counts the offers ever made
}

// An offer is a loop that so many helpers may join.
type offer struct {
	*loop
	seats atomic.Int32 // that are free
	busy  sync.RWMutex // which each helper holds for reading
}

// share runs a loop with at most so many helpers. It starts that many, and its caller works on no other loop. So no loop
// waits for a body of another.
func (c *offers) share(l *loop, helpers int) {
	o := &offer{loop: l}
	o.seats.Store(int32(helpers))
	c.mu.Lock()
	c.open = append(c.open, o)
	c.opened.Add(1)
	c.mu.Unlock()
	defer c.close(o)
	for range helpers {
		go c.help()
	}
	l.finish()
}

// close withdraws an offer, and waits for its helpers to leave.
func (c *offers) close(o *offer) {
	c.mu.Lock()
	c.open = slices.DeleteFunc(c.open, func(other *offer) bool { return other == o })
	c.mu.Unlock()
	o.busy.Lock()
}

var Most, helping atomic.Int32

func (c *offers) help() {
	n := helping.Add(1)
	defer helping.Add(-1)
	if most := Most.Load(); most > 0 && n >= most {
		return
	}
	for {
		opened := c.opened.Load()
		o := c.newest((*offer).join)
		if o == nil {
			return
		}
		o.work(func() bool { return c.opened.Load() == opened })
		if c.newest(func(*offer) {}) != nil {
			runtime.Gosched() // the caller of the loop just left may be waiting for this core
		}
	}
}

// newest returns the newest loop that has both a seat and work, if there is one. It first calls found, with the lock held.
func (c *offers) newest(found func(*offer)) *offer {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, o := range slices.Backward(c.open) {
		if o.seats.Load() > 0 && o.next.Load() < o.n {
			found(o)
			return o
		}
	}
	return nil
}

func (o *offer) join() {
	o.seats.Add(-1)
	o.busy.RLock()
}

// work calls the body for as long as stay says, and then gives up the seat.
func (o *offer) work(stay func() bool) {
	defer o.busy.RUnlock()
	defer o.seats.Add(1)
	for o.step() && stay() {
	}
}
