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

// MaxGroup bounds the calls in a group.
const MaxGroup = 256

// A group stays open while calls keep arriving, and is sent at the first of these limits.
const (
	groupLull  = 15 * time.Millisecond  // no call has arrived for this long, plus twice Coalescer.gap
	groupAge   = 200 * time.Millisecond // the group is this old
	groupBytes = 1 << 20                // the group is this large
)

// Sending more to stores that are slow only makes them slower. So a group also waits, and goes
// on growing, while others are in flight. One that is full can gain nothing by waiting, and has more leeway.
const (
	maxInFlight     = 2
	maxFullInFlight = 8
)

// A Coalescer gathers calls of one kind. A call that finds it idle goes at once.
type Coalescer[In, Out any] struct {
	Size func(In) int
	Send func(context.Context, []In) (*[]Out, error)
	// Patience, unless it is zero, is how long a group may wait to be sent before it fails with store.ErrBusy.
	Patience time.Duration

	mu       sync.Mutex
	unsent   []*group[In, Out] // oldest first; all but the last are full
	inFlight int
	lastSent time.Time
	// gap is the longest recent pause between two calls of one group. Callers who were all waiting for the
	// previous group arrive together, and keep it short. Independent callers keep it long, so groups wait longer
	// for them.
	gap      time.Duration
	lastCall time.Time
}

type group[In, Out any] struct {
	in      []In
	bytes   int
	opened  time.Time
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
func (g *Coalescer[In, Out]) Do(ctx context.Context, in In) (out Out, err error) {
	mine, place := g.add(in)
	select {
	case <-mine.done:
		if mine.err != nil {
			return out, mine.err
		}
		return (*mine.out)[place], nil
	case <-ctx.Done():
		g.mu.Lock()
		defer g.mu.Unlock()
		if mine.waiting--; mine.waiting == 0 {
			mine.abandon()
			g.withdraw(mine)
		}
		return out, store.Unavailable(context.Cause(ctx))
	}
}

func (f *group[In, Out]) full() bool { return len(f.in) == MaxGroup || f.bytes >= groupBytes }

func (g *Coalescer[In, Out]) add(in In) (_ *group[In, Out], place int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	now := time.Now()
	if len(g.unsent) == 0 || g.unsent[len(g.unsent)-1].full() {
		f := &group[In, Out]{opened: now, done: make(chan struct{})}
		f.ctx, f.abandon = context.WithCancel(context.Background())
		f.timer = time.AfterFunc(groupLull, func() { g.attend(f) })
		g.unsent, g.gap = append(g.unsent, f), g.gap*3/4
	} else {
		g.gap = max(g.gap, min(now.Sub(g.lastCall), groupAge))
	}
	f := g.unsent[len(g.unsent)-1]
	f.in, f.bytes, f.waiting = append(f.in, in), f.bytes+g.Size(in), f.waiting+1
	wait := min(groupLull+2*g.gap, groupAge-now.Sub(f.opened))
	if len(f.in) == 1 && now.Sub(g.lastSent) > groupAge {
		wait = 0
	}
	f.due, g.lastCall = now.Add(wait), now
	f.timer.Reset(wait)
	g.dispatch()
	return f, len(f.in) - 1
}

// attend is called by a group's timer.
func (g *Coalescer[In, Out]) attend(f *group[In, Out]) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.dispatch()
	if g.Patience == 0 || !slices.Contains(g.unsent, f) || time.Now().Before(f.due) {
		return
	}
	if left := g.Patience - time.Since(f.opened); left > 0 {
		f.timer.Reset(left)
		return
	}
	g.withdraw(f)
	f.abandon()
	f.err = store.ErrBusy
	close(f.done)
}

// withdraw takes a group out of the queue, if it is there. It needs g.mu.
func (g *Coalescer[In, Out]) withdraw(f *group[In, Out]) {
	f.timer.Stop()
	g.unsent = slices.DeleteFunc(g.unsent, func(other *group[In, Out]) bool { return other == f })
}

// dispatch sends the groups that may go. It needs g.mu.
func (g *Coalescer[In, Out]) dispatch() {
	for len(g.unsent) > 0 {
		f := g.unsent[0]
		mayGo := g.inFlight < maxInFlight && !time.Now().Before(f.due) || g.inFlight < maxFullInFlight && f.full()
		if !mayGo {
			return
		}
		g.withdraw(f)
		g.inFlight, g.lastSent = g.inFlight+1, time.Now()
		go g.fly(f)
	}
}

func (g *Coalescer[In, Out]) fly(f *group[In, Out]) {
	f.out, f.err = g.Send(f.ctx, f.in)
	if f.err == nil && len(*f.out) != len(f.in) {
		f.err = store.Unavailable(errors.New("a store gave the wrong number of answers"))
	}
	f.abandon()
	g.mu.Lock()
	defer g.mu.Unlock()
	close(f.done)
	g.inFlight--
	g.dispatch()
}
