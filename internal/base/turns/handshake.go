package turns

import (
	"crypto/tls"
	"sync"
	"time"
)

// Curves are the only key exchanges that a node makes for a caller. Every client of TLS 1.3 has the last.
// The caller picks among them, and the others cost a node up to fifty times as much, and a replayed hello nothing.
var Curves = []tls.CurveID{tls.X25519MLKEM768, tls.X25519, tls.CurveP256}

const (
	// HandshakeWork is about what TLS takes to begin a connection. The first bytes of one wait for a turn of that cost.
	HandshakeWork = 400 * time.Microsecond
	// stepWork is for each later read, since the caller decides which of them completes a message.
	stepWork = 50 * time.Microsecond
	// dearestStep is more than any step computes. One that lasts longer was waiting for a core.
	dearestStep = 20 * time.Millisecond
)

// A Handshake charges a stranger what TLS really takes to begin one connection. That can't be estimated, since it
// depends on the caller's messages and on the node's key. So it is timed, from each use of the socket to the next.
type Handshake struct {
	Queue *Queue
	Who   Caller

	mu          sync.Mutex
	begun, over bool
	paid        time.Duration // in turns, and not yet used
	took        time.Duration
	since       time.Time // zero while TLS is not computing
}

// NextTurn returns the turn that bytes which have just been read must wait for.
func (h *Handshake) NextTurn() (Caller, time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	who, cost := h.Who, stepWork
	if !h.begun {
		h.begun, who.Handshake, cost = true, true, HandshakeWork
	}
	h.paid += cost
	return who, cost
}

// Resume is for when a read or a write returns to TLS.
func (h *Handshake) Resume() {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !h.over {
		h.since = time.Now()
	}
}

// Pause is for when TLS begins a read or a write. What it took beyond its turns is owed by both of the stranger's
// shares, so that it delays new handshakes as well as the later steps of those that have begun.
func (h *Handshake) Pause() {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.since.IsZero() {
		return
	}
	step := min(time.Since(h.since), dearestStep)
	h.paid, h.took = h.paid-step, h.took+step
	h.since = time.Time{}
	if h.paid < 0 {
		first := h.Who
		first.Handshake = true
		h.Queue.Charge(first, -h.paid)
		h.Queue.Charge(h.Who, -h.paid)
		h.paid = 0
	}
}

// End is for when the handshake is over, whether or not it has succeeded. It returns what that took.
func (h *Handshake) End() time.Duration {
	h.mu.Lock()
	h.over = true
	h.mu.Unlock()
	h.Pause()
	return h.took // which no longer changes
}
