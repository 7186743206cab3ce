// Package coalesce sends concurrent calls to a store as one, since a transaction costs about as much for
// one request as for fifty. It promises that no call joins a group that has been sent, which keeps reads
// linearizable. It imports only package store.
package coalesce

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/sliceproof/sliceproof/internal/store"
)

// MaxGroup is how many requests make a group full. Its last call may be of several, and take it past that.
const MaxGroup = 256

// A group stays open while calls keep arriving, and is sent at the first of these limits.
const (
	groupLull  = 15 * time.Millisecond  // no call has arrived for this long, plus twice Coalescer.gap
	groupAge   = 200 * time.Millisecond // the group is this old
	groupBytes = 1 << 20                // the group is this large
)

// Sending more to stores that are slow only makes them slower. So a group also waits, and goes
// on growing, while others are in flight. One that is full can gain nothing by waiting, and has more leeway.
// Each slow answer takes some of that away, and each quick one gives some back: results are committed one segment at a
// time, each behind all the groups in flight, so with a long queue the stores would accept much and finish little.
const (
	maxInFlight     = 2
	maxFullInFlight = 8
	slowAnswer      = 250 * time.Millisecond
)

// A Coalescer gathers calls of one kind. A call that finds it idle goes at once.
type Coalescer[In, Out any] struct {
	Size func(In) int
	// Count, unless it is nil, says how many requests a call is of.
	Count func(In) int
	Send  func(context.Context, []In) (*[]Out, error)
	// Paced, unless it is nil, shortens the time for which a call lets its group stay open.
	Paced func(In, time.Duration) time.Duration
	// Patience, unless it is zero, is how long a group may wait to be sent before it fails with store.ErrBusy.
	Patience time.Duration

	mu       sync.Mutex
	unsent   []*group[In, Out] // oldest first; all but the last are full
	inFlight int
	withheld int // of maxFullInFlight
	lastSent time.Time
	// gap is the longest recent pause between two calls of one group. Callers who were all waiting for the
	// previous group arrive together, and keep it short. Independent callers keep it long, so groups wait longer
	// for them.
	gap      time.Duration
	lastCall time.Time
}

type group[In, Out any] struct {
	in      []In
	count   int
	bytes   int
	opened  time.Time
	closes  time.Time   // when it is as old as its most urgent call allows
	due     time.Time   // when it may go, if it is not full
	timer   *time.Timer // fires when it is due, and when patience runs out
	waiting int         // when this falls to zero, the group is abandoned
	ctx     context.Context
	abandon context.CancelFunc

	done chan struct{}
	out  *[]Out
	err  error
}

// Do returns the answer to one call, from the group that it went in.
func (c *Coalescer[In, Out]) Do(ctx context.Context, in In) (out Out, err error) {
	mine, index := c.add(in)
	select {
	case <-mine.done:
		if mine.err != nil {
			return out, mine.err
		}
		return (*mine.out)[index], nil
	case <-ctx.Done():
		c.mu.Lock()
		defer c.mu.Unlock()
		if mine.waiting--; mine.waiting == 0 {
			mine.abandon()
			c.withdraw(mine)
		}
		return out, store.Unavailable(context.Cause(ctx))
	}
}

func (g *group[In, Out]) full() bool { return g.count >= MaxGroup || g.bytes >= groupBytes }

func (c *Coalescer[In, Out]) add(in In) (_ *group[In, Out], index int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	if len(c.unsent) == 0 || c.unsent[len(c.unsent)-1].full() {
		g := &group[In, Out]{opened: now, closes: now.Add(groupAge), done: make(chan struct{})}
		g.ctx, g.abandon = context.WithCancel(context.Background())
		g.timer = time.AfterFunc(groupLull, func() { c.onTimer(g) })
		c.unsent, c.gap = append(c.unsent, g), c.gap*3/4
	} else {
		c.gap = max(c.gap, min(now.Sub(c.lastCall), groupAge))
	}
	g := c.unsent[len(c.unsent)-1]
	g.in, g.bytes, g.waiting = append(g.in, in), g.bytes+c.Size(in), g.waiting+1
	if c.Count == nil {
		g.count++
	} else {
		g.count += c.Count(in)
	}
	age := groupAge
	if c.Paced != nil {
		age = c.Paced(in, age)
	}
	if closes := g.opened.Add(age); closes.Before(g.closes) {
		g.closes = closes
	}
	wait := min(groupLull+2*c.gap, g.closes.Sub(now))
	if len(g.in) == 1 && now.Sub(c.lastSent) > age {
		wait = 0
	}
	g.due, c.lastCall = now.Add(wait), now
	g.timer.Reset(wait)
	c.dispatch()
	return g, len(g.in) - 1
}

// onTimer is called by a group's timer.
func (c *Coalescer[In, Out]) onTimer(g *group[In, Out]) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.dispatch()
	if c.Patience == 0 || !slices.Contains(c.unsent, g) || time.Now().Before(g.due) {
		return
	}
	if left := c.Patience - time.Since(g.opened); left > 0 {
		g.timer.Reset(left)
		return
	}
	c.withdraw(g)
	g.abandon()
	g.err = store.ErrBusy
	close(g.done)
}

// withdraw takes a group out of the queue, if it is there. It needs c.mu.
func (c *Coalescer[In, Out]) withdraw(g *group[In, Out]) {
	g.timer.Stop()
	c.unsent = slices.DeleteFunc(c.unsent, func(other *group[In, Out]) bool { return other == g })
}

// dispatch sends the groups that may go. It needs c.mu.
func (c *Coalescer[In, Out]) dispatch() {
	for len(c.unsent) > 0 {
		g := c.unsent[0]
		mayGo := c.inFlight < maxInFlight && !time.Now().Before(g.due) || c.inFlight < maxFullInFlight-c.withheld && g.full()
		if !mayGo {
			return
		}
		c.withdraw(g)
		c.inFlight, c.lastSent = c.inFlight+1, time.Now()
		go c.send(g)
	}
}

func (c *Coalescer[In, Out]) send(g *group[In, Out]) {
	sent := time.Now()
	g.out, g.err = c.Send(g.ctx, g.in)
	if g.err == nil && len(*g.out) != len(g.in) {
		g.err = store.Unavailable(errors.New("a store gave the wrong number of answers"))
	}
	g.abandon()
	c.mu.Lock()
	defer c.mu.Unlock()
	close(g.done)
	if c.inFlight--; time.Since(sent) > slowAnswer {
		c.withheld = min(c.withheld+1, maxFullInFlight-maxInFlight)
	} else {
		c.withheld = max(c.withheld-1, 0)
	}
	c.dispatch()
}
