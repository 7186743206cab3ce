package rpc

import (
	"context"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
)

// Suppose that a gateway is sending a job's pieces to a store 70 ms away. Megabytes of them fill the connection's window and the
// socket's buffer, and HTTP/2 can't put another call ahead of those bytes. So a node has one connection to a peer for each lane, and a
// call takes the one that its context names.

// laneHeader marks a call of the in-line lane.
const laneHeader = "Sliceproof-In-Line"

const (
	idleLimit = 100 * time.Second
	// warmEvery is well within idleLimit.
	warmEvery = 30 * time.Second
)

// warmCall does nothing but use a connection.
var warmCall = Method[struct{}, struct{}]{
	Path: "/cluster/warm", Callers: []cluster.Role{cluster.Gateway, cluster.Scheduler, cluster.Store, cluster.Sealer, cluster.Prover}, MaxRequest: 16,
}

// A link is this node's connections to one peer.
type link struct {
	owner *Credentials
	peer  string
	lanes [service.Lanes]*http.Transport
	// keptWarm says that ordinary calls keep the in-line connection open too, since opening it takes two round trips.
	keptWarm bool
	// warmUntil is when the in-line connection must next be used, or nil if it may never have been opened.
	warmUntil atomic.Pointer[time.Time]
}

func (c *Credentials) newLink(to cluster.Peer) *link {
	betweenProvers := c.config.Role == cluster.Prover && !slices.ContainsFunc(c.Schedulers(), func(s cluster.Peer) bool { return s.Name == to.Name })
	// A prover may call hundreds of others, but in-line work is given to only a few, which are near each other.
	l := &link{owner: c, peer: to.Name, keptWarm: !betweenProvers && slices.Contains(warmCall.Callers, c.config.Role)}
	for lane := range service.Lanes {
		l.lanes[lane] = &http.Transport{
			DialTLSContext: func(ctx context.Context, _, addr string) (net.Conn, error) {
				if lane == service.Ordinary {
					l.warmUntil.Store(nil) // the peer may have restarted
				}
				return c.dial(ctx, to, addr)
			},
			IdleConnTimeout:    idleLimit,
			ForceAttemptHTTP2:  true,
			DisableCompression: true,
			HTTP2:              http2(betweenProvers),
		}
	}
	return l
}

// RoundTrip changes the request's header, so the request must be a copy.
func (l *link) RoundTrip(r *http.Request) (*http.Response, error) {
	lane := service.LaneOf(r.Context())
	if lane == service.InLine {
		r.Header.Set(laneHeader, "1")
	}
	response, err := l.lanes[lane].RoundTrip(r)
	if err == nil && l.keptWarm && lane == service.Ordinary && !isCommon(r) {
		l.warm(r.URL.Host)
	}
	return response, err
}

// warm uses the in-line connection in the background, if that is due.
func (l *link) warm(addr string) {
	until, now := l.warmUntil.Load(), time.Now()
	if until != nil && now.Before(*until) || !l.warmUntil.CompareAndSwap(until, new(now.Add(warmEvery))) {
		return
	}
	go func() {
		ctx, cancel := context.WithTimeout(service.WithLane(context.Background(), service.InLine), warmEvery)
		defer cancel()
		warmCall.Call(ctx, l.owner, cluster.Peer{Name: l.peer, Addr: addr}, &struct{}{}) // if it fails, the first in-line call dials
	}()
}

func (l *link) closeIdle() {
	for _, t := range l.lanes {
		t.CloseIdleConnections()
	}
}

// withCallersLane gives a call's context the lane that its caller named. A prover is not trusted to name one: the handler must find
// the lane of a prover's call from the task that the call is about.
func withCallersLane(r *http.Request) *http.Request {
	if r.Header.Get(laneHeader) == "" || Caller(r).Role == cluster.Prover {
		return r
	}
	return r.WithContext(service.WithLane(r.Context(), service.InLine))
}
