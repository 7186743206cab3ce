package cluster

import (
	"context"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"
)

// A store is replaced under its old name, so that the set of voters never changes.
// The new one has the next generation, and nodes that know of it refuse the old
// one's certificate: two machines must never vote as one store.

var (
	replacedCall = Method[Peer, struct{}]{Path: "/cluster/replaced", Callers: []Role{Admin}}
	pingCall     = Method[struct{}, struct{}]{Path: "/cluster/ping", Callers: []Role{Admin}}
)

// Stores returns the stores as this node now knows them, in their fixed order.
func (c *Credentials) Stores() []Peer {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.stores
}

// withReplacement adds to h the calls that every node answers, and shuts out replaced stores.
func (c *Credentials) withReplacement(h http.Handler) http.Handler {
	mux := http.NewServeMux()
	pingCall.Handle(mux, func(context.Context, Identity, *struct{}) (*struct{}, error) { return &struct{}{}, nil })
	clockCall.Handle(mux, func(context.Context, Identity, *struct{}) (*time.Time, error) { return new(c.wallClock()), nil })
	replacedCall.Handle(mux, func(_ context.Context, _ Identity, p *Peer) (*struct{}, error) {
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
		if Caller(r).Role == Store {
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
	return slices.ContainsFunc(c.Stores(), func(p Peer) bool { return p.Name == subject.CommonName && p.Generation > generation })
}

// learn notes a store's replacement, in the node's configuration file as well.
func (c *Credentials) learn(p Peer) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.stores = withStore(c.stores, p)
	if t := c.transports[p.Name]; t != nil {
		t.CloseIdleConnections()
		delete(c.transports, p.Name)
	}
	return editConfig(c.configPath, p)
}

func withStore(stores []Peer, p Peer) []Peer {
	stores = slices.Clone(stores)
	for i, old := range stores {
		if old.Name == p.Name && old.Generation < p.Generation {
			stores[i] = p
		}
	}
	return stores
}

func editConfig(path string, p Peer) error {
	var c Config
	if err := readJSON(path, &c); err != nil {
		return err
	}
	c.Stores = withStore(c.Stores, p)
	return writeJSON(path, &c)
}
