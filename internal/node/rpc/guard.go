package rpc

import (
	"context"
	"net/http"
	"time"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/pki"
	"github.com/sliceproof/sliceproof/internal/node/release"
)

// Every node answers these calls.
var (
	// PingCall shows whether a node is running.
	PingCall = Method[struct{}, struct{}]{Path: "/cluster/ping", Callers: []cluster.Role{cluster.Admin}}
	// DescribeCall asks a node what it is.
	DescribeCall = Method[struct{}, Description]{Path: "/cluster/describe", Callers: []cluster.Role{cluster.Gateway}, MaxRequest: 16, MaxReply: 1 << 10}
	// ClockCall reads a node's wall clock.
	ClockCall = Method[struct{}, time.Time]{Path: "/cluster/clock", Callers: []cluster.Role{cluster.Gateway, cluster.Scheduler, cluster.Store}, MaxRequest: 16}
)

// A Description is what a running node says of itself.
type Description struct{ Zone, Release string }

// WallClock reads this node's own wall clock.
func (c *Credentials) WallClock() time.Time { return c.config.WallClock().Round(0) }

// guard adds to h the calls that every node answers. It keeps strangers, revoked nodes and replaced stores from h,
// and logs the operator's calls.
func (c *Credentials) guard(h http.Handler) http.Handler {
	strangers, common := c.strangersHandler(), http.NewServeMux()
	nothing := func(context.Context, pki.Identity, *struct{}) (*struct{}, error) { return &struct{}{}, nil }
	PingCall.Handle(common, nothing)
	probeCall.Handle(common, c.answerProbe)
	warmCall.Handle(common, nothing)
	ClockCall.Handle(common, func(context.Context, pki.Identity, *struct{}) (*time.Time, error) { return new(c.WallClock()), nil })
	DescribeCall.Handle(common, func(context.Context, pki.Identity, *struct{}) (*Description, error) {
		return &Description{c.config.Zone, release.Current}, nil
	})
	rosterCall.Handle(common, c.tellRoster)
	ReplacedCall.Handle(common, c.replaced)
	storesCall.Handle(common, func(context.Context, pki.Identity, *struct{}) (*[]cluster.Peer, error) { return new(c.Stores()), nil })
	SetKeysCall.Handle(common, c.setKeys)
	KeysCall.Handle(common, c.reportKeys)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.TLS != nil {
			r.TLS = connOf(r).withChains(*r.TLS)
		}
		from := Caller(r)
		w.Header().Set(releaseHeader, release.Span)
		switch from.Role {
		case "":
			w.Header().Set("Connection", "close")
			http.NewResponseController(w).SetReadDeadline(time.Now().Add(enrolTime))
			strangers.ServeHTTP(w, r)
			return
		case cluster.Admin:
			c.logAdmin(r)
		case cluster.Store:
			c.callers.Store(r, nil)
			defer c.callers.Delete(r)
			if c.fromReplaced(r) {
				http.Error(w, "this store has been replaced", http.StatusForbidden)
				return
			}
		}
		if c.Revoked(from) {
			Refuse(w, errRevoked)
		} else if isCommon(r) {
			common.ServeHTTP(w, r)
		} else if err := c.checkRelease(from.Name, r.Header); err != nil {
			Refuse(w, err)
		} else {
			h.ServeHTTP(w, withCallersLane(r))
		}
	})
}

// logAdmin logs a call that is made with the operator's certificate. A backup makes a call for every segment,
// so a connection's repeats of one call are left out. Each command makes its own connections.
func (c *Credentials) logAdmin(r *http.Request) {
	if _, repeated := connOf(r).adminCalls.LoadOrStore(r.URL.Path, nil); !repeated {
		c.log.Info("admin action", "call", r.URL.Path, "from", r.RemoteAddr, "certificate", r.TLS.PeerCertificates[0].SerialNumber.Text(16))
	}
}
