package gateway

import (
	"cmp"
	"container/list"
	"context"
	"crypto/tls"
	"net"
	"sync"
)

// A listener bounds its connections without letting idle ones keep others out.
// When it is full it closes the oldest that has never shown a token, or else the
// one that has been idle longest. Slow sockets then displace each other, and not
// the tenants.
type listener struct {
	net.Listener
	limit, strangerLimit int
	share                *share // of the connections that are safe from eviction

	mu              sync.Mutex
	open            int
	strangers, idle list.List // oldest first
}

type conn struct {
	net.Conn
	l *listener

	// Guarded by l.mu.
	place  *list.Element // nil while protected, and once closed
	calls  int           // in progress, that protect it
	holder string        // the tenant whose share pays for that
	closed bool
}

func (l *listener) Accept() (net.Conn, error) {
	inner, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := &conn{Conn: inner, l: l}
	var victim *conn
	l.mu.Lock()
	if l.open++; l.open > l.limit || l.strangers.Len() >= l.strangerLimit {
		if oldest := cmp.Or(l.strangers.Front(), l.idle.Front()); oldest != nil {
			victim = oldest.Value.(*conn)
		}
	}
	c.place = l.strangers.PushBack(c)
	l.mu.Unlock()
	if victim != nil {
		victim.Close()
	}
	return c, nil
}

func (c *conn) Close() error {
	c.l.mu.Lock()
	if !c.closed {
		c.closed = true
		c.l.open--
		c.unlist()
	}
	c.l.mu.Unlock()
	return c.Conn.Close()
}

// CloseWrite lets net/http finish an error's answer before it hangs up on a
// caller that is still sending.
func (c *conn) CloseWrite() error {
	if tcp, ok := c.Conn.(*net.TCPConn); ok {
		return tcp.CloseWrite()
	}
	return nil
}

func (c *conn) unlist() {
	if c.place != nil {
		c.l.strangers.Remove(c.place) // a list ignores another's element
		c.l.idle.Remove(c.place)
		c.place = nil
	}
}

// protect keeps c from eviction until release is called, if the tenant's share of
// the connections allows.
func (c *conn) protect(tenant string) (release func()) {
	c.l.mu.Lock()
	defer c.l.mu.Unlock()
	if c.calls == 0 {
		if !c.l.share.take(tenant, 1) {
			return func() {}
		}
		c.holder = tenant
		c.unlist()
	}
	c.calls++
	return func() {
		c.l.mu.Lock()
		defer c.l.mu.Unlock()
		if c.calls--; c.calls == 0 {
			c.l.share.give(c.holder, 1)
			if !c.closed {
				c.place = c.l.idle.PushBack(c)
			}
		}
	}
}

type connKey struct{}

// withConn is an http.Server's ConnContext.
func withConn(ctx context.Context, c net.Conn) context.Context {
	if secure, ok := c.(*tls.Conn); ok {
		c = secure.NetConn()
	}
	return context.WithValue(ctx, connKey{}, c)
}
