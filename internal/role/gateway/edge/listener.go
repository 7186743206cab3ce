package edge

import (
	"bufio"
	"container/list"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/sliceproof/sliceproof/internal/base/turns"
	"github.com/sliceproof/sliceproof/internal/role/gateway/limit"
	"github.com/sliceproof/sliceproof/internal/role/gateway/quota"
)

// A listener charges every connection to somebody. It begins as a stranger's, and moves to
// a tenant's budget when it shows a token, if there is room. When the strangers hold too much,
// the oldest is closed of the share of addresses that has most. Refusing the newest would hand the gateway to
// whoever connects fastest.
type listener struct {
	net.Listener
	secure *tls.Config // nil on loopback
	budget *quota.Budget
	turns  *turns.Queue
	known  addresses
	// backlogs is the pool of limit.BacklogBytes.
	backlogs *semaphore.Weighted
	// A tenant's or a stranger's connection costs at least this much. That keeps
	// a process that may open few files from running out of them before it runs out of bytes.
	tenantFloor, strangerFloor int
	files                      int
	openWork                   time.Duration // limit.OpenWork, except in tests

	begin    sync.Once
	arrivals chan arrival
	closed   <-chan struct{}
	end      func()

	mu            sync.Mutex
	lobby         lobby
	opened        int               // the connections that have left the lobby, and are not yet closed
	strangers     [shares]list.List // oldest first
	strangersHold int
	unknownHold   int            // of that, in the shares of the addresses that no tenant has called from
	firsts        map[string]int // by tenant: see limit.FirstConns
	sureConns     int
}

// NewListener gives the tenants half of the process's files, and strangers a quarter. The rest
// are for the other nodes, so that the public can't cut the gateway off from the stores or the scheduler.
func NewListener(inner net.Listener, secure *tls.Config, budget *quota.Budget, queue *turns.Queue, files int) net.Listener {
	if secure != nil {
		secure = secure.Clone()
		secure.NextProtos = []string{"h2", "http/1.1"}
		secure.CurvePreferences = turns.Curves
	}
	life, end := context.WithCancel(context.Background())
	return &listener{
		files: files, openWork: limit.OpenWork, arrivals: make(chan arrival), closed: life.Done(), end: end,
		Listener: inner, secure: secure, budget: budget, turns: queue, firsts: map[string]int{}, backlogs: semaphore.NewWeighted(limit.BacklogBytes),
		tenantFloor: limit.TenantBytes / (files / 2), strangerFloor: limit.StrangerBytes / (files / 4),
	}
}

// A conn is plain text to net/http, which tells HTTP/2 by its preface. TLS lies
// below it, because the gate has to see the frames.
type conn struct {
	net.Conn
	socket  net.Conn
	l       *listener
	gate    *gate
	idle    *time.Timer
	share   uint8                        // of the strangers, by its address
	caller  atomic.Pointer[turns.Caller] // whose turns its bytes take
	waiting atomic.Bool                  // for a turn
	opening atomic.Int64                 // the work of opening it, as a time.Duration

	examined     chan struct{} // closed once its first call's token has been
	markExamined func()

	// Guarded by l.mu. An open connection is either in the list of strangers or has a charge.
	stranger *list.Element
	renewed  time.Time // when it became the newest of them
	shown    time.Time // when it first showed a token
	closed   bool
	bytes    int // which it holds among the strangers
	charge   quota.Charge
	firstOf  string // the tenant, if l.firsts counts it
	sure     bool   // whether it is one of limit.SureConns
}

// swamped reports whether a new connection could only take the place of one in its own share that is being served.
// That would serve nobody sooner.
func (l *listener) swamped(share uint8) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	own := &l.strangers[share]
	if l.strangersHold+max(limit.ConnBytes, l.strangerFloor) <= limit.StrangerBytes || own != l.largestShare() {
		return false
	}
	oldest := own.Front().Value.(*conn)
	if oldest.caller.Load().Tenant != "" {
		return time.Since(oldest.shown) < limit.UnpaidTime // after which it is known to be surplus, and a newcomer is not
	}
	return oldest.waiting.Load() || share >= turns.Strangers && time.Since(oldest.renewed) < limit.FirstCallTime
}

// largestShare needs l.mu. While the unknown addresses hold over half of what the strangers may, it is one of theirs.
// Spread over all their shares they have few in each, and a tenant that opens many at once would close only its own.
func (l *listener) largestShare() *list.List {
	among := l.strangers[:]
	if l.unknownHold > limit.StrangerBytes/2 {
		among = among[:turns.Strangers]
	}
	most := &among[0]
	for i := range among {
		if among[i].Len() > most.Len() {
			most = &among[i]
		}
	}
	return most
}

func (l *listener) open(socket net.Conn, share uint8) *conn {
	c := &conn{socket: socket, l: l, share: share, examined: make(chan struct{})}
	c.markExamined = sync.OnceFunc(func() { close(c.examined) })
	c.caller.Store(&turns.Caller{Stranger: c.share})
	c.opening.Store(int64(l.openWork))
	paced := &pacedSocket{Conn: socket, c: c}
	c.Conn = paced
	if l.secure != nil {
		c.Conn = newSecureConn(paced, l.secure)
	}
	// Each read of the socket waits for a turn, and net/http allows a greeting 2 s. So the gate's many short ones share a buffer.
	c.gate = newGate(bufio.NewReader(c.Conn), c.becomeHTTP2)
	c.idle = time.AfterFunc(limit.IdleTime, func() { c.Close() })
	l.mu.Lock()
	defer l.mu.Unlock()
	l.opened++
	c.stranger, c.renewed = l.strangers[c.share].PushBack(c), time.Now()
	c.holdAsStranger(limit.ConnBytes)
	return c
}

func (c *conn) Read(p []byte) (int, error) { return c.gate.Read(p) }

// becomeHTTP2 charges the strangers for a connection of HTTP/2, unless its first call makes it a tenant's.
func (c *conn) becomeHTTP2(called bool) {
	if called {
		select {
		case <-c.examined:
		case <-c.gate.life.Done():
		case <-time.After(time.Second): // a malformed call reaches no handler
		}
	}
	c.l.mu.Lock()
	defer c.l.mu.Unlock()
	if c.stranger != nil {
		c.holdAsStranger(limit.HTTP2ConnBytes)
	}
}

// holdAsStranger sets what c holds, and closes the oldest strangers to make room. It needs l.mu.
func (c *conn) holdAsStranger(bytes int) {
	l := c.l
	c.setBytes(max(bytes, l.strangerFloor))
	for l.strangersHold > limit.StrangerBytes {
		oldest := l.largestShare().Front().Value.(*conn)
		oldest.leaveStrangers()
		oldest.gate.close()
		oldest.socket.Close() // unlike closing TLS, this never waits for the peer
	}
}

// setBytes needs l.mu.
func (c *conn) setBytes(bytes int) {
	c.l.strangersHold += bytes - c.bytes
	if c.share < turns.Strangers {
		c.l.unknownHold += bytes - c.bytes
	}
	c.bytes = bytes
}

// renew makes c the newest of the strangers. Its first turn comes when it is the oldest, and next to be closed.
func (c *conn) renew() {
	c.l.mu.Lock()
	defer c.l.mu.Unlock()
	if c.stranger != nil {
		c.l.strangers[c.share].MoveToBack(c.stranger)
		c.renewed = time.Now()
	}
}

// leaveStrangers needs l.mu.
func (c *conn) leaveStrangers() {
	if c.stranger != nil {
		c.l.strangers[c.share].Remove(c.stranger)
		c.stranger = nil
		c.setBytes(0)
	}
}

// adopt has a tenant pay for a stranger's connection until it closes, if the tenant has room.
// If not, and its place is wanted, this is its last call. It might otherwise be closed in the middle of one.
func (c *conn) adopt(tenant string, w http.ResponseWriter, r *http.Request) {
	bytes := limit.ConnBytes
	if r.ProtoMajor == 2 {
		bytes = limit.HTTP2ConnBytes
	}
	c.l.mu.Lock()
	defer c.l.mu.Unlock()
	if c.stranger == nil {
		return
	}
	if c.shown.IsZero() {
		c.shown = time.Now()
	}
	c.charge = c.l.budget.Charge(tenant)
	first := r.ProtoMajor == 2 && c.l.firsts[tenant] < limit.FirstConns && !c.l.budget.Reserves(bytes, quota.Lasting)
	sure := first && c.l.firsts[tenant] < limit.SureConns && c.l.sureConns < limit.MaxSureConns
	priority := quota.Lasting
	if first {
		bytes = limit.ConnBytes
	}
	if sure {
		priority = quota.Brief
	}
	if c.charge.Grow(max(bytes, c.l.tenantFloor), priority) {
		if c.leaveStrangers(); first {
			c.firstOf, c.sure = tenant, sure
			c.countFirst(1)
			c.gate.backlog.borrowFrom(c.l.backlogs)
		}
	} else if c.l.lobby.sockets[c.share].Len() > 0 || r.ProtoMajor == 2 && c.l.strangersHold > limit.StrangerBytes/2 {
		w.Header().Set("Connection", "close")
	}
}

// countFirst needs l.mu.
func (c *conn) countFirst(n int) {
	if c.firstOf != "" {
		c.l.firsts[c.firstOf] += n
	}
	if c.sure {
		c.l.sureConns += n
	}
}

// Close gives back the connection's bytes only once it is closed, which may take TLS a few seconds.
func (c *conn) Close() error {
	c.gate.close()
	c.idle.Stop()
	err := c.Conn.Close()
	c.l.mu.Lock()
	defer c.l.mu.Unlock()
	c.leaveStrangers()
	c.charge.Release()
	if !c.closed {
		c.closed = true
		c.l.opened--
		c.countFirst(-1)
	}
	return err
}

// CloseWrite lets net/http finish an error's answer before it hangs up on a
// caller that is still sending.
func (c *conn) CloseWrite() error { return closeWrite(c.Conn) }

func closeWrite(c net.Conn) error {
	if half, ok := c.(interface{ CloseWrite() error }); ok {
		return half.CloseWrite()
	}
	return nil
}

// noteState is an http.Server's ConnState. It stands in for IdleTimeout, whose timer net/http sets
// again when an HTTP/2 connection is closed with a stream open, and which then keeps all of its buffers.
func noteState(nc net.Conn, state http.ConnState) {
	switch c := nc.(*conn); state {
	case http.StateActive:
		c.idle.Stop()
	case http.StateIdle:
		c.idle.Reset(limit.IdleTime)
		c.gate.headLines.Store(0)
	}
}

type connKey struct{}

// withConn is an http.Server's ConnContext.
func withConn(ctx context.Context, c net.Conn) context.Context {
	return context.WithValue(ctx, connKey{}, c)
}

// connOf returns nil for a request that came through no listener.
func connOf(r *http.Request) *conn {
	c, _ := r.Context().Value(connKey{}).(*conn)
	return c
}
