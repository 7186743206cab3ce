// Package coalesce sends concurrent calls to a store as one, since a transaction costs about as much for
// one request as for fifty. It promises that no call joins a group that has been sent, which keeps reads
// linearizable, and that an in-line call waits for no ordinary one. It imports only packages store and service.
package coalesce

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// MaxGroup is how many requests make a group full. Its last call may be of several, and take it past that.
const MaxGroup = 256

// A group stays open while calls keep arriving, and is sent at the first of these limits.
const (
	groupLull  = 15 * time.Millisecond  // no call has arrived for this long, plus twice queue.gap
	groupAge   = 200 * time.Millisecond // the group is this old, if it has no urgent call
	groupBytes = 1 << 20                // the group is this large
)

// A call is urgent if its target latency is under urgentWithin. Its group then stays open for one part in urgentParts of that target.
// Each group costs every store a write to its disk, so a shorter time would cost more than the caller could feel.
const urgentWithin, urgentParts = 4 * time.Second, 40

// Sending more to stores that are slow only makes them slower. So a group also waits, and goes
// on growing, while others are in flight. One that is full can gain nothing by waiting, and has more leeway.
// So has an urgent one, since between regions several are sent within one round trip.
// Each slow answer takes some of that away, and each quick one gives some back: each segment of results is committed
// behind all the groups in flight, so with a long queue the stores would accept much and finish little.
const (
	maxInFlight       = 2
	maxFullInFlight   = 8
	maxUrgentInFlight = 16
	slowAnswer        = 250 * time.Millisecond
)

// A Coalescer gathers calls of one kind, those of each lane apart. A call that finds its lane idle goes at once.
type Coalescer[In, Out any] struct {
	Size func(In) int
	// Count, unless it is nil, says how many requests a call is of.
	Count func(In) int
	// Within, unless it is nil, gives a call's target latency.
	Within func(In) time.Duration
	// Send's context has the group's lane.
	Send func(context.Context, []In) (*[]Out, error)
	// Patience, unless it is zero, is how long a group may wait to be sent before it fails with store.ErrBusy.
	Patience time.Duration
	// OneByOne says that the store works on one group at a time, so that an urgent group would gain nothing by being sent sooner.
	OneByOne bool

	lanes [service.Lanes]queue[In, Out]
}

// A queue has one lane's groups.
type queue[In, Out any] struct {
	mu       sync.Mutex
	unsent   []*group[In, Out] // oldest first; all but the last are full
	inFlight int
	withheld int // steps of the leeway
	lastSent time.Time
	// gap is the longest recent pause between two calls of one group. Callers who were all waiting for the
	// previous group arrive together, and keep it short. Independent callers keep it long, so groups wait longer
	// for them.
	gap      time.Duration
	lastCall time.Time
}

type group[In, Out any] struct {
	lane    service.Lane
	in      []In
	count   int
	bytes   int
	opened  time.Time
	age     time.Duration // for which it may stay open
	due     time.Time     // when it may go, if it is not full
	timer   *time.Timer   // fires when it is due, and when patience runs out
	waiting int           // when this falls to zero, the group is abandoned
	ctx     context.Context
	abandon context.CancelFunc

	done chan struct{}
	out  *[]Out
	err  error
}

// Do returns the answer to one call, from the group that it went in.
func (c *Coalescer[In, Out]) Do(ctx context.Context, in In) (out Out, err error) {
	mine, index := c.add(service.LaneOf(ctx), in)
	select {
	case <-mine.done:
		if mine.err != nil {
			return out, mine.err
		}
		return (*mine.out)[index], nil
	case <-ctx.Done():
		q := &c.lanes[mine.lane]
		q.mu.Lock()
		defer q.mu.Unlock()
		if mine.waiting--; mine.waiting == 0 {
			mine.abandon()
			q.withdraw(mine)
		}
		return out, store.Unavailable(context.Cause(ctx))
	}
}

func (g *group[In, Out]) full() bool { return g.count >= MaxGroup || g.bytes >= groupBytes }

func (c *Coalescer[In, Out]) add(lane service.Lane, in In) (_ *group[In, Out], index int) {
	q := &c.lanes[lane]
	q.mu.Lock()
	defer q.mu.Unlock()
	now := time.Now()
	if len(q.unsent) == 0 || q.unsent[len(q.unsent)-1].full() {
		g := &group[In, Out]{lane: lane, opened: now, age: groupAge, done: make(chan struct{})}
		g.ctx, g.abandon = context.WithCancel(service.WithLane(context.Background(), lane))
		g.timer = time.AfterFunc(groupLull, func() { c.onTimer(g) })
		q.unsent, q.gap = append(q.unsent, g), q.gap*3/4
	} else {
		q.gap = max(q.gap, min(now.Sub(q.lastCall), groupAge))
	}
	g := q.unsent[len(q.unsent)-1]
	g.in, g.bytes, g.waiting = append(g.in, in), g.bytes+c.Size(in), g.waiting+1
	if c.Count == nil {
		g.count++
	} else {
		g.count += c.Count(in)
	}
	if c.Within != nil {
		if within := c.Within(in); within > 0 && within < urgentWithin {
			g.age = min(g.age, within/urgentParts)
		}
	}
	wait := min(groupLull+2*q.gap, g.age-now.Sub(g.opened))
	if len(g.in) == 1 && now.Sub(q.lastSent) > g.age {
		wait = 0
	}
	g.due, q.lastCall = now.Add(wait), now
	g.timer.Reset(wait)
	c.dispatch(q)
	return g, len(g.in) - 1
}

// onTimer is called by a group's timer.
func (c *Coalescer[In, Out]) onTimer(g *group[In, Out]) {
	q := &c.lanes[g.lane]
	q.mu.Lock()
	defer q.mu.Unlock()
	c.dispatch(q)
	if c.Patience == 0 || !slices.Contains(q.unsent, g) || time.Now().Before(g.due) {
		return
	}
	if left := c.Patience - time.Since(g.opened); left > 0 {
		g.timer.Reset(left)
		return
	}
	q.withdraw(g)
	g.abandon()
	g.err = store.ErrBusy
	close(g.done)
}

// withdraw takes a group out of the queue, if it is there. It needs q.mu.
func (q *queue[In, Out]) withdraw(g *group[In, Out]) {
	g.timer.Stop()
	q.unsent = slices.DeleteFunc(q.unsent, func(other *group[In, Out]) bool { return other == g })
}

// dispatch sends the groups that may go. It needs q.mu.
func (c *Coalescer[In, Out]) dispatch(q *queue[In, Out]) {
	for len(q.unsent) > 0 && q.inFlight < c.mayBeInFlight(q, q.unsent[0]) {
		g := q.unsent[0]
		q.withdraw(g)
		q.inFlight, q.lastSent = q.inFlight+1, time.Now()
		go c.send(g)
	}
}

// mayBeInFlight returns how many groups may be in flight once g has been sent. It needs q.mu.
func (c *Coalescer[In, Out]) mayBeInFlight(q *queue[In, Out], g *group[In, Out]) int {
	switch urgent := g.age < groupAge && !c.OneByOne; {
	case g.full():
		return maxFullInFlight - q.withheld
	case time.Now().Before(g.due):
		return 0
	case urgent:
		return max(maxUrgentInFlight>>q.withheld, maxInFlight)
	}
	return maxInFlight
}

func (c *Coalescer[In, Out]) send(g *group[In, Out]) {
	q, sent := &c.lanes[g.lane], time.Now()
	g.out, g.err = c.Send(g.ctx, g.in)
	if g.err == nil && len(*g.out) != len(g.in) {
		g.err = store.Unavailable(errors.New("a store gave the wrong number of answers"))
	}
	g.abandon()
	q.mu.Lock()
	defer q.mu.Unlock()
	close(g.done)
	if q.inFlight--; time.Since(sent) > slowAnswer {
		q.withheld = min(q.withheld+1, maxFullInFlight-maxInFlight)
	} else {
		q.withheld = max(q.withheld-1, 0)
	}
	c.dispatch(q)
}

// AsUrgent is the Within of reads. A read does not say how soon it is needed, and costs the stores little, so each counts as urgent.
func AsUrgent(store.Key) time.Duration { return time.Second }
