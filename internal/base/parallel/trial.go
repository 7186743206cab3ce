package parallel

import (
	"runtime"
	"sync/atomic"
	"time"
)

// A Trial chooses among the ways of waking helpers.
type Trial struct {
	Chain         bool
	Quantum       time.Duration // a loop recruits while it has this long to go
	Await, Linger time.Duration // how long the caller, and an idle helper, spin
	Site          bool
}

var Try Trial

var arriving, lingering atomic.Int32

var epoch = time.Now()

func now() time.Duration { return time.Since(epoch) }

var sites [1024]atomic.Int64 // a body's time, the last time

func (o *offer) wants() bool {
	left := o.n - o.next.Load()
	if left <= 0 || o.seats.Load() <= 0 {
		return false
	}
	done := o.done.Load()
	if done == 0 {
		return !Try.Site || o.guess == 0 || o.guess*left/int64(o.helpers-int(o.seats.Load())+1) > int64(Try.Quantum) || now()-o.began > Try.Quantum
	}
	return int64(now()-o.began)*left/done > int64(Try.Quantum)
}

func (c *offers) recruit(o *offer) {
	if arriving.Load() == 0 && lingering.Load() == 0 && o.wants() && arriving.CompareAndSwap(0, 1) {
		go c.chained()
	}
}

func (c *offers) chain(l *loop, helpers int) {
	o := &offer{loop: l, began: now(), helpers: helpers}
	site := &sites[l.site>>4%1021]
	o.guess = site.Load()
	o.seats.Store(int32(helpers))
	c.mu.Lock()
	c.open = append(c.open, o)
	c.opened.Add(1)
	c.mu.Unlock()
	defer c.close(o)
	c.recruit(o)
	for n := int64(1); l.step(); n++ {
		if n == 1 {
			site.Store(int64(now() - o.began))
		}
		o.done.Add(1)
		c.recruit(o)
	}
	for t := now(); int(o.seats.Load()) < helpers && now()-t < Try.Await; {
	}
}

func (c *offers) chained() {
	arriving.Store(0)
	for {
		opened := c.opened.Load()
		o := c.newest((*offer).join)
		if o == nil {
			if Try.Linger == 0 {
				return
			}
			lingering.Add(1)
			for t := now(); c.opened.Load() == opened && now()-t < Try.Linger; {
			}
			lingering.Add(-1)
			if c.opened.Load() == opened {
				return
			}
			continue
		}
		c.mu.Lock()
		for _, other := range c.open {
			c.recruit(other)
		}
		c.mu.Unlock()
		o.work(func() bool { o.done.Add(1); c.recruit(o); return c.opened.Load() == opened })
		if c.newest(func(*offer) {}) != nil {
			runtime.Gosched()
		}
	}
}
