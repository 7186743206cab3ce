package store

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"
)

const (
	// groupEvery spaces out calls under load. A transaction costs the stores
	// about the same for one request as for twenty.
	groupEvery = 20 * time.Millisecond
	groupBytes = 1 << 20
)

// A grouper sends concurrent calls as one. A call that finds it idle goes at
// once, and no call joins a group that has been sent, which keeps reads linearizable.
type grouper[In, Out any] struct {
	size func(In) int
	send func(context.Context, []In) (*[]Out, error)

	mu       sync.Mutex
	filling  *group[In, Out]
	lastSent time.Time
}

type group[In, Out any] struct {
	in      []In
	bytes   int
	waiting int // when this falls to zero, the group is abandoned
	abandon context.CancelFunc

	done chan struct{}
	out  *[]Out
	err  error
}

func (g *grouper[In, Out]) do(ctx context.Context, in In) (out Out, err error) {
	g.mu.Lock()
	if f := g.filling; f == nil || f.waiting == 0 || len(f.in) == MaxGroup || f.bytes >= groupBytes {
		g.open()
	}
	mine, place := g.filling, len(g.filling.in)
	mine.in, mine.bytes = append(mine.in, in), mine.bytes+g.size(in)
	mine.waiting++
	g.mu.Unlock()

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
		}
		return out, unavailable(context.Cause(ctx))
	}
}

// open starts a new group, and arranges for it to be sent.
func (g *grouper[In, Out]) open() {
	ctx, abandon := context.WithCancel(context.Background())
	next := &group[In, Out]{abandon: abandon, done: make(chan struct{})}
	g.filling = next
	time.AfterFunc(groupEvery-time.Since(g.lastSent), func() {
		defer abandon()
		defer close(next.done)
		g.mu.Lock()
		if g.filling == next {
			g.filling = nil
		}
		g.lastSent = time.Now()
		in := slices.Clip(next.in)
		g.mu.Unlock()
		if next.out, next.err = g.send(ctx, in); next.err == nil && len(*next.out) != len(in) {
			next.err = unavailable(errors.New("a store gave the wrong number of answers"))
		}
	})
}
