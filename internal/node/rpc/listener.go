package rpc

import (
	"crypto/tls"
	"crypto/x509"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/base/turns"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/pki"
)

const (
	maxProverConns   = 8   // from each, which needs one for each lane
	maxProverStreams = 128 // on each connection to a node that provers call
	maxMetricsConns  = 32
	// maxStrangerBytes bounds what is read from a caller that has shown no certificate. A handshake takes 5 KiB, and
	// an enrolment 1 KiB more. TLS alone would hold half a megabyte for a certificate that never ends.
	maxStrangerBytes = 16 << 10
)

// strangerLimit bounds the connections to a node's port that have yet to show a certificate.
// It lets a thousand provers arrive at once, if the process may open 8,000 files.
func strangerLimit() int { return min(process.MaxFiles()/8, 4096) }

// A listener keeps untrusted callers from using up the process's file descriptors, which would stop a store. When
// strangers, or one prover, have too many connections, it closes their oldest. Refusing the newest would let them
// keep others out. One token gives any number of replicas' names, so there it is the newest name that is refused.
type listener struct {
	net.Listener
	strangerLimit int
	replicaLimit  int  // of names
	secure        bool // whether callers are to show certificates
	handshakes    *turns.Queue

	mu       sync.Mutex
	held     map[pki.Identity][]*conn // oldest first; strangers have the zero Identity
	replicas int                      // the names among those that are replicas'
	// verified has the chains that each open connection's caller has shown.
	verified map[*conn][][]*x509.Certificate
}

type conn struct {
	net.Conn
	l          *listener
	adminCalls sync.Map // the paths that have been logged
	known      atomic.Bool
	handshake  turns.Handshake
	chains     [][]*x509.Certificate // set in the handshake, and void unless that succeeds
	early      int                   // the bytes that were read before the caller was known
	gone       chan struct{}         // closed with the connection

	// Guarded by l.mu.
	holder pki.Identity
	closed bool
	expiry *time.Timer // nil for a stranger
}

func limitStrangers(l net.Listener, limit int) *listener {
	return &listener{
		handshakes: new(turns.Queue),
		Listener:   l, strangerLimit: limit, held: map[pki.Identity][]*conn{}, verified: map[*conn][][]*x509.Certificate{},
	}
}

// connKey finds a request's connection in its context.
type connKey struct{}

func connOf(r *http.Request) *conn { return r.Context().Value(connKey{}).(*tls.Conn).NetConn().(*conn) }

func (l *listener) Accept() (net.Conn, error) {
	inner, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := &conn{Conn: inner, l: l, gone: make(chan struct{})}
	// A node soon gives up a handshake and begins another, so it is better served at once now and then than always late.
	c.handshake.Queue, c.handshake.Who = l.handshakes, turns.Caller{Stranger: turns.StrangerAt(inner.RemoteAddr()), NewestFirst: true}
	l.mu.Lock()
	defer l.mu.Unlock()
	c.list(l.strangerLimit)
	return c, nil
}

func (c *conn) Read(p []byte) (int, error) {
	if !c.l.secure || c.known.Load() {
		return c.Conn.Read(p)
	}
	c.handshake.Pause()
	if c.early == maxStrangerBytes {
		return 0, io.ErrUnexpectedEOF
	}
	n, err := c.Conn.Read(p[:min(len(p), maxStrangerBytes-c.early)])
	// A handshake waits its turn, or a flood of them would starve the node's own work.
	if n > 0 {
		if who, cost := c.handshake.NextTurn(); !c.l.handshakes.Take(who, cost, c.gone) {
			return 0, net.ErrClosed
		}
		c.handshake.Resume()
	}
	c.early += n
	return n, err
}

func (c *conn) Write(p []byte) (int, error) {
	if c.l.secure && !c.known.Load() {
		c.handshake.Pause()
		defer c.handshake.Resume()
	}
	return c.Conn.Write(p)
}

// withChains adds the chains that serverTLS verified to the state of a handshake.
func (c *conn) withChains(state tls.ConnectionState) *tls.ConnectionState {
	if state.HandshakeComplete {
		state.VerifiedChains = c.chains
	}
	return &state
}

// identify is an http.Server's ConnState. A connection becomes active after its handshake and before
// any stream, so it is counted even if net/http refuses all of its requests by itself.
func (c *Credentials) identify(secure net.Conn, state http.ConnState) {
	if state != http.StateActive {
		return
	}
	conn := secure.(*tls.Conn).NetConn().(*conn)
	conn.handshake.End()
	handshake := conn.withChains(secure.(*tls.Conn).ConnectionState())
	caller := pki.IdentityOf(handshake)
	if c.config.Role == cluster.Store && caller.Role == cluster.Prover {
		caller.Name = "" // a store refuses every prover, so they all share one quota of connections
	}
	conn.known.Store(caller.Role != "")
	if !conn.heldBy(caller, handshake.VerifiedChains) {
		c.crowded.Do(func() {
			c.log.Warn("a replica was refused, since max_replicas are connected", "prover", caller.Name, "max_replicas", conn.l.replicaLimit)
		})
	}
	// The authority may have been retired during the handshake.
	if caller.Role != "" && !c.Keys().Trusted.Anchor(handshake.VerifiedChains) {
		conn.Close()
	}
}

// closeUntrusted closes the connections whose callers were certified by none of the roots.
func (l *listener) closeUntrusted(roots pki.Roots) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for c, chains := range l.verified {
		if !roots.Anchor(chains) {
			c.close()
		}
	}
}

// heldBy closes the connection, and reports false, if its caller is one replica too many.
func (c *conn) heldBy(caller pki.Identity, chains [][]*x509.Certificate) bool {
	c.l.mu.Lock()
	defer c.l.mu.Unlock()
	if c.holder == caller || c.closed {
		return true
	}
	if pki.IsReplica(caller.Name) && len(c.l.held[caller]) == 0 && c.l.replicas >= c.l.replicaLimit {
		c.close()
		return false
	}
	c.unlist()
	c.l.verified[c], c.expiry = chains, closeAtExpiry(c, chains)
	if c.holder = caller; caller.Role == cluster.Prover {
		c.list(maxProverConns)
	}
	return true
}

func (c *conn) Close() error {
	c.l.mu.Lock()
	defer c.l.mu.Unlock()
	return c.close()
}

// The rest need the listener's lock.

func (c *conn) list(limit int) {
	if held := c.l.held[c.holder]; len(held) >= limit {
		held[0].close()
	}
	if len(c.l.held[c.holder]) == 0 && pki.IsReplica(c.holder.Name) {
		c.l.replicas++
	}
	c.l.held[c.holder] = append(c.l.held[c.holder], c)
}

func (c *conn) unlist() {
	switch held, i := c.l.held[c.holder], slices.Index(c.l.held[c.holder], c); {
	case i < 0:
	case len(held) > 1:
		c.l.held[c.holder] = slices.Delete(held, i, i+1)
	default:
		delete(c.l.held, c.holder)
		if pki.IsReplica(c.holder.Name) {
			c.l.replicas--
		}
	}
}

func (c *conn) close() error {
	if !c.closed {
		close(c.gone)
	}
	c.closed = true
	if c.expiry != nil {
		c.expiry.Stop()
	}
	delete(c.l.verified, c)
	c.unlist()
	return c.Conn.Close()
}
