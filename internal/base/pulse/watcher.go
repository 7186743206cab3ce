package pulse

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"
)

// ErrStarved is the answer of a peer that runs, and is short of processor time.
var ErrStarved = errors.New("the peer is short of processor time")

// A Watcher keeps a Pulse for each peer that it is asked about, by probing the peer at every beat. It stops probing a peer that
// nobody has asked about for Linger, so it needs no closing. It is safe for concurrent use.
type Watcher[Peer comparable] struct {
	// Probe makes a call that takes the peer no work. Any error but ErrStarved counts as no answer.
	Probe  func(context.Context, Peer) error
	Linger time.Duration
	// Life, unless it is nil, stops all probes at once when it ends.
	Life context.Context

	mu      sync.Mutex
	watched map[Peer]*watched
}

type watched struct {
	Pulse
	wanted  time.Time // when somebody last asked about the peer
	probing bool
}

// Of returns a copy of a peer's Pulse. The first question about a peer starts to watch it.
func (w *Watcher[Peer]) Of(peer Peer) *Pulse {
	w.mu.Lock()
	defer w.mu.Unlock()
	state := w.watched[peer]
	if state == nil {
		if w.watched == nil {
			w.watched = map[Peer]*watched{}
		}
		state = &watched{}
		w.watched[peer] = state
		go w.watch(peer, state)
	}
	state.wanted = time.Now()
	return new(state.Pulse)
}

func (w *Watcher[Peer]) watch(peer Peer, state *watched) {
	ctx, cancel := context.WithCancel(cmp.Or(w.Life, context.Background()))
	defer cancel()
	for w.beat(ctx, peer, state) {
		select {
		case <-time.After(Every):
		case <-ctx.Done():
			return
		}
	}
}

// beat reports whether the peer is still to be watched.
func (w *Watcher[Peer]) beat(ctx context.Context, peer Peer, state *watched) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := time.Now()
	if now.Sub(state.wanted) > w.Linger {
		delete(w.watched, peer)
		return false
	}
	state.Beat(now)
	if !state.probing {
		state.probing = true
		state.Ask(now)
		go w.probe(ctx, peer, state, now)
	}
	return true
}

func (w *Watcher[Peer]) probe(ctx context.Context, peer Peer, state *watched, began time.Time) {
	ctx, cancel := context.WithTimeout(ctx, MaxLimit)
	defer cancel()
	err := w.Probe(ctx, peer)
	w.mu.Lock()
	defer w.mu.Unlock()
	if state.probing = false; err != nil && err != ErrStarved {
		return
	}
	state.starved = err == ErrStarved
	if state.asked.Before(began) { // an earlier probe has failed, so this one timed the end of an outage, and no round trip
		state.Withdraw()
	}
	state.Answer(time.Now())
}
