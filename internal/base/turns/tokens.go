package turns

import (
	"container/list"
	"context"
	"sync"

	"github.com/sliceproof/sliceproof/internal/base/service"
)

// Tokens are a semaphore of which a part is kept for the in-line lane. A token may stand for a place, or for a byte.
//
//  1. Ordinary work never holds the kept part. In-line work may hold all.
//  2. In-line waiters go first, and each lane's waiters go in the order of their coming.
//  3. But ordinary work does not starve. When it holds nothing, and in-line work has passed it, its first waiter is next.
//
// Tokens are safe for concurrent use.
type Tokens struct {
	most [service.Lanes]int // that each lane may hold

	mu      sync.Mutex
	held    [service.Lanes]int
	waiting [service.Lanes]list.List // of *waiter
	passed  bool                     // whether in-line work has taken tokens since ordinary work last did
}

type waiter struct {
	n     int
	given chan struct{}
}

// NewTokens returns so many tokens for either lane, and so many more that are kept for the in-line lane. shared must be positive.
func NewTokens(shared, kept int) *Tokens {
	return &Tokens{most: [service.Lanes]int{service.Ordinary: shared, service.InLine: shared + kept}}
}

// Take waits for n tokens in the lane of ctx, or for as many as that lane may hold, if n is more. Unless it fails, with the cause
// of ctx's end, the caller must call release once.
func (t *Tokens) Take(ctx context.Context, n int) (release func(), _ error) {
	lane := service.LaneOf(ctx)
	w, place := t.enter(lane, n)
	select {
	case <-w.given:
	case <-ctx.Done():
	}
	if release, given := t.settle(lane, w, place); given {
		return release, nil
	}
	return nil, context.Cause(ctx)
}

// TryTake is Take for a caller that can't wait.
func (t *Tokens) TryTake(lane service.Lane, n int) (release func(), given bool) {
	w, place := t.enter(lane, n)
	return t.settle(lane, w, place)
}

func (t *Tokens) enter(lane service.Lane, n int) (*waiter, *list.Element) {
	t.mu.Lock()
	defer t.mu.Unlock()
	defer t.deal()
	w := &waiter{min(n, t.most[lane]), make(chan struct{})}
	return w, t.waiting[lane].PushBack(w)
}

// settle ends a wait, whether the tokens have been given or not.
func (t *Tokens) settle(lane service.Lane, w *waiter, place *list.Element) (release func(), given bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	select {
	case <-w.given:
		return func() { t.release(lane, w.n) }, true
	default:
		t.waiting[lane].Remove(place)
		t.deal()
		return nil, false
	}
}

func (t *Tokens) release(lane service.Lane, n int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.held[lane] -= n
	t.deal()
}

// deal gives tokens to all the waiters whose turn it is. It needs the lock.
func (t *Tokens) deal() {
	const ordinary, inLine = service.Ordinary, service.InLine
	for {
		free := t.most[inLine] - t.held[inLine] - t.held[ordinary]
		nextOrdinary, nextInLine := t.first(ordinary), t.first(inLine)
		starving := nextOrdinary != nil && t.held[ordinary] == 0 && t.passed
		owed := 0
		if starving {
			owed = nextOrdinary.n
		}
		ordinaryFits := nextOrdinary != nil && nextOrdinary.n <= min(free, t.most[ordinary]-t.held[ordinary])
		switch {
		case ordinaryFits && (starving || nextInLine == nil):
			t.give(ordinary)
		case nextInLine != nil && nextInLine.n <= free-owed:
			t.give(inLine)
		default:
			return
		}
	}
}

func (t *Tokens) first(lane service.Lane) *waiter {
	if front := t.waiting[lane].Front(); front != nil {
		return front.Value.(*waiter)
	}
	return nil
}

func (t *Tokens) give(lane service.Lane) {
	w := t.waiting[lane].Remove(t.waiting[lane].Front()).(*waiter)
	t.held[lane], t.passed = t.held[lane]+w.n, lane == service.InLine
	close(w.given)
}
