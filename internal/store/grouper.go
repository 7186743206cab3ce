package store

import (
	"context"
	"errors"
	"sync"
	"time"
)

// A transaction costs the stores about as much for one request as for fifty. So a
// group waits while calls keep coming, but not for callers who are waiting on it.
const (
	groupLull  = 15 * time.Millisecond  // a group goes when no call has come for this long, and two gaps,
	groupAge   = 200 * time.Millisecond // or when it is this old,
	groupBytes = 1 << 20                // or this large
)

// A grouper sends concurrent calls as one. A call that finds it idle goes at
// once, and no call joins a group that has been sent, which keeps reads linearizable.
type grouper[In, Out any] struct {
	size func(In) int
	send func(context.Context, []In) (*[]Out, error)

	mu       sync.Mutex
	filling  *group[In, Out]
	lastSent time.Time
	// gap is the longest that a group has lately waited for a call that did come. Callers
	// who wait on the last group come together, so only independent ones keep it long.
	gap      time.Duration
	lastCall time.Time
}

type group[In, Out any] struct {
	in      []In
	bytes   int
	opened  time.Time
	timer   *time.Timer
	waiting int // when this falls to zero, the group is abandoned
	ctx     context.Context
	abandon context.CancelFunc

	done chan struct{}
	out  *[]Out
	err  error
}

func (g *grouper[In, Out]) do(ctx context.Context, in In) (out Out, err error) {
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
			g.flush(mine)
		}
		return out, unavailable(context.Cause(ctx))
	}
}

func (g *grouper[In, Out]) add(in In) (_ *group[In, Out], place int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	f := g.filling
	if f == nil {
		f = &group[In, Out]{opened: time.Now(), done: make(chan struct{})}
		f.ctx, f.abandon = context.WithCancel(context.Background())
		f.timer = time.AfterFunc(groupLull, func() {
			g.mu.Lock()
			defer g.mu.Unlock()
			g.flush(f)
		})
		g.filling, g.gap = f, g.gap*3/4
	} else {
		g.gap = max(g.gap, time.Since(g.lastCall))
	}
	g.lastCall = time.Now()
	f.in, f.bytes, f.waiting = append(f.in, in), f.bytes+g.size(in), f.waiting+1
	if idle := len(f.in) == 1 && time.Since(g.lastSent) > groupAge; idle || len(f.in) == MaxGroup || f.bytes >= groupBytes {
		g.flush(f)
	} else {
		f.timer.Reset(min(groupLull+2*g.gap, groupAge-time.Since(f.opened)))
	}
	return f, len(f.in) - 1
}

// flush sends a group, unless it has gone. It needs g.mu.
func (g *grouper[In, Out]) flush(f *group[In, Out]) {
	if g.filling != f {
		return
	}
	g.filling, g.lastSent = nil, time.Now()
	f.timer.Stop()
	go func() {
		defer f.abandon()
		defer close(f.done)
		if f.out, f.err = g.send(f.ctx, f.in); f.err == nil && len(*f.out) != len(f.in) {
			f.err = unavailable(errors.New("a store gave the wrong number of answers"))
		}
	}()
}
