package edge

// All the work that the public can cause begins with bytes from a socket, or with a call. Both wait here for their
// caller's turn. What a flood sends beyond its share stays in the kernel, where it costs nothing, and TCP holds back the rest.

import (
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/base/turns"
	"github.com/sliceproof/sliceproof/internal/role/gateway/limit"
)

func (c *conn) take(who turns.Caller, cost time.Duration, cancel <-chan struct{}) bool {
	c.waiting.Store(true)
	defer c.waiting.Store(false)
	return c.l.turns.Take(who, cost, cancel)
}

// A pacedSocket lies below TLS. Its bytes take turns as the last tenant's call on it did, or else of its address.
type pacedSocket struct {
	net.Conn
	c         *conn
	begun     bool
	handshake atomic.Pointer[turns.Handshake] // nil once that is over, or without TLS
}

func (s *pacedSocket) Read(p []byte) (int, error) {
	handshake := s.handshake.Load()
	if handshake != nil {
		handshake.Pause()
		defer handshake.Resume()
	}
	n, err := s.Conn.Read(p)
	if n == 0 {
		return n, err
	}
	c := s.c
	// Short frames cost far more than their bytes, and can be counted only after they have been read.
	who, cost := *c.caller.Load(), limit.ReadWork+time.Duration(n)*limit.ByteWork+time.Duration(c.gate.frames)*limit.FrameWork
	c.gate.frames = 0
	if handshake != nil {
		who, cost = handshake.NextTurn()
	}
	if !c.take(who, cost, c.gate.life.Done()) {
		return 0, net.ErrClosed
	}
	if !s.begun {
		s.begun = true
		c.renew()
	}
	return n, err
}

func (s *pacedSocket) Write(p []byte) (int, error) {
	if handshake := s.handshake.Load(); handshake != nil {
		handshake.Pause()
		defer handshake.Resume()
	}
	s.c.l.turns.Charge(*s.c.caller.Load(), limit.WriteWork+time.Duration(len(p))*limit.SentByteWork)
	return s.Conn.Write(p)
}

func (s *pacedSocket) CloseWrite() error { return closeWrite(s.Conn) }

// SeemsLive reports whether a call is for live work, as far as its head shows. A lone submission is live unless it says otherwise.
// The answer rests on the caller's word, so it may only order that tenant's own calls.
func SeemsLive(r *http.Request) bool {
	if class := r.Header.Get(api.HeaderClass); class != "" {
		return class == service.Live.String() && !strings.HasPrefix(r.URL.Path, "/v1/jobs")
	}
	isInfer := strings.HasSuffix(r.URL.Path, "/infer") || strings.HasSuffix(r.URL.Path, "/ModelInfer")
	return isInfer || r.Method == http.MethodPut && strings.HasPrefix(r.URL.Path, "/v1/requests/")
}

// TakeTurn waits until a tenant, or with "" a stranger, may do more work for r. If r has been given up, the work is owed.
func TakeTurn(r *http.Request, tenant string, cost time.Duration) {
	who, c := turns.Caller{Tenant: tenant, Live: tenant != "" && SeemsLive(r)}, connOf(r)
	if c != nil && tenant == "" {
		who.Stranger = c.share
	}
	if c != nil && !c.take(who, cost, r.Context().Done()) {
		c.l.turns.Charge(who, cost)
	}
}

// inTurn has each call wait for the turn of its own token's holder, since a proxy may carry several tenants on one
// connection. Until then its stream is unpaid, so the connection is not read much further.
func inTurn(h http.Handler, holder func(*http.Request) string) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		c := connOf(r)
		who := turns.Caller{Tenant: holder(r)}
		if who.Tenant == "" {
			who.Stranger = c.share
		} else {
			who.Live = SeemsLive(r)
			c.adopt(who.Tenant, w, r)
			if before := c.caller.Swap(&who); before.Tenant == "" {
				c.l.known.note(hostOf(c.socket.RemoteAddr()), who.Tenant)
				// So a tenant that connects for each call queues here, and not among the handshakes, ahead of others.
				c.l.turns.Charge(who, time.Duration(c.opening.Load()))
			}
		}
		c.markExamined()
		// A call that was given up is charged to its connection, or resetting each stream at once would be a way round.
		if !c.take(who, limit.CallWork, r.Context().Done()) {
			c.l.turns.Charge(*c.caller.Load(), limit.CallWork)
		}
		h.ServeHTTP(w, r)
	})
}
