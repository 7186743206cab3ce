package prover

import (
	"context"
	"sync"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/parallel"
)

// The scheduler takes an attempt to be late once it has run for 1.6 times as long as it should, and 0.2 s more. By then a
// caller who waits on the line has missed the target. A prover can tell much sooner that one of its own attempts has stopped,
// because a proof draws a challenge every few milliseconds. So the prover reports such an attempt, and the scheduler has it
// copied at once. The scheduler's own rule stays, for provers that are frozen or that lie.

// handOver is the most that should pass between the end of an attempt's computing and the sending of its answer.
const handOver = 50 * time.Millisecond

// A watchdog calls stalled if an attempt shows no progress for longer than was expected. A nil watchdog watches nothing.
type watchdog struct {
	stalled func()

	mu    sync.Mutex
	timer *time.Timer
}

// expect says that the attempt has made progress, and should make more within so long.
func (w *watchdog) expect(within time.Duration) {
	if w == nil {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.timer == nil {
		w.timer = time.AfterFunc(within, w.stalled)
	} else {
		w.timer.Reset(within)
	}
}

// rest says that the attempt is waiting for cores, memory or the scheduler, so that no progress is due.
func (w *watchdog) rest() {
	if w == nil {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.timer != nil {
		w.timer.Stop()
	}
}

// watch returns the watchdog of an attempt that may make no progress for maxGap, or nil if that is zero. It needs the node's lock.
func (n *node) watch(attempt uint64, maxGap time.Duration) *watchdog {
	if maxGap <= 0 {
		return nil
	}
	term := n.term
	return &watchdog{stalled: sync.OnceFunc(func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		if n.term == term && n.attempts[attempt] != nil {
			n.stalled = append(n.stalled, attempt)
			n.repoll()
		}
	})}
}

// watched starts the watchdog on an attempt's computing, and returns the context in which each challenge counts as progress.
func (a *attempt) watched(ctx context.Context) context.Context {
	expect := func() { a.watchdog.expect(a.MaxGap * time.Duration(a.cores.slowdown(a.Lane))) }
	expect()
	pause := parallel.PauseOf(ctx)
	return parallel.WithPause(ctx, func() {
		a.watchdog.rest()
		pause()
		expect()
	})
}
