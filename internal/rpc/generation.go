package rpc

import (
	"context"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/pki"
)

// A store is replaced under its old name, so that the set of voters never changes.
// The new one has the next generation, and nodes that know of it refuse the old
// one's certificate: two machines must never vote as one store.

// Every node answers these calls.
var (
	// ReplacedCall tells a node of a store's next generation.
	ReplacedCall = Method[cluster.Peer, struct{}]{Path: "/cluster/replaced", Callers: []cluster.Role{cluster.Admin}}
	// PingCall shows whether a node is running.
	PingCall = Method[struct{}, struct{}]{Path: "/cluster/ping", Callers: []cluster.Role{cluster.Admin}}
	// ClockCall reads a node's wall clock.
	ClockCall = Method[struct{}, time.Time]{Path: "/cluster/clock", Callers: []cluster.Role{cluster.Gateway, cluster.Store}, MaxRequest: 16}
)

// Stores returns the stores as this node now knows them, in their fixed order.
func (c *Credentials) Stores() []cluster.Peer {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.stores
}

// withReplacement adds to h the calls that every node answers, and shuts out replaced stores.
func (c *Credentials) withReplacement(h http.Handler) http.Handler {
	mux := http.NewServeMux()
	PingCall.Handle(mux, func(context.Context, pki.Identity, *struct{}) (*struct{}, error) { return &struct{}{}, nil })
	ClockCall.Handle(mux, func(context.Context, pki.Identity, *struct{}) (*time.Time, error) { return new(c.WallClock()), nil })
	ReplacedCall.Handle(mux, func(_ context.Context, _ pki.Identity, p *cluster.Peer) (*struct{}, error) {
		err := c.learn(*p)
		// Raft's streams last for good, so those that are open must be cut.
		for r := range c.callers.Range {
			if r := r.(*http.Request); c.fromReplaced(r) {
				r.Context().Value(connKey{}).(net.Conn).Close()
			}
		}
		return &struct{}{}, err
	})
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if Caller(r).Role == cluster.Store {
			c.callers.Store(r, nil)
			defer c.callers.Delete(r)
			if c.fromReplaced(r) {
				http.Error(w, "this store has been replaced", http.StatusForbidden)
				return
			}
		}
		if strings.HasPrefix(r.URL.Path, "/cluster/") {
			mux.ServeHTTP(w, r)
		} else {
			h.ServeHTTP(w, r)
		}
	})
}

// connKey finds a request's connection in its context.
type connKey struct{}

func (c *Credentials) fromReplaced(r *http.Request) bool {
	subject := r.TLS.VerifiedChains[0][0].Subject
	generation, _ := strconv.Atoi(subject.SerialNumber)
	return slices.ContainsFunc(c.Stores(), func(p cluster.Peer) bool { return p.Name == subject.CommonName && p.Generation > generation })
}

// learn notes a store's replacement, in the node's configuration file as well.
func (c *Credentials) learn(p cluster.Peer) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.stores = cluster.WithStore(c.stores, p)
	if t := c.transports[p.Name]; t != nil {
		t.CloseIdleConnections()
		delete(c.transports, p.Name)
	}
	return cluster.SaveStore(c.configPath, p)
}

// WallClock reads this node's own wall clock.
func (c *Credentials) WallClock() time.Time { return c.now().Round(0) }
