package rpc

import (
	"context"
	"crypto/x509"
	"net/http"
	"slices"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/pki"
)

// A store is replaced under its old name, so that the set of voters never changes.
// The new one has the next generation, and nodes that know of it refuse the old
// one's certificate: two machines must never vote as one store.

// ReplacedCall tells any node of a store's next generation. A store passes the news on to those that missed it,
// with the operator's signature.
var ReplacedCall = Method[cluster.Peer, struct{}]{Path: "/cluster/replaced", Callers: []cluster.Role{cluster.Admin, cluster.Store}}

// ErrSuperseded answers a ReplacedCall that is out of date.
var ErrSuperseded error = &Error{Code: "superseded", Message: "a later replacement of that store is known"}

// storesCall asks a node for its Stores.
var storesCall = Method[struct{}, []cluster.Peer]{Path: "/cluster/stores", Callers: []cluster.Role{cluster.Gateway, cluster.Scheduler}, MaxRequest: 16, MaxReply: 64 << 10}

// AskOfReplacements takes the replacements that another node knows of and this one has missed, if the operator has signed them.
// Only a gateway may ask. One that can't be saved is asked for again after a restart.
func (c *Credentials) AskOfReplacements(ctx context.Context, other cluster.Peer) {
	stores, err := storesCall.Call(ctx, c, other, &struct{}{})
	if err != nil {
		return
	}
	for _, p := range *stores {
		if known := c.Stores(); !slices.Equal(cluster.WithStore(known, p), known) && c.Keys().SignedSuccessor(p) {
			c.replaced(ctx, pki.Identity{}, &p)
		}
	}
}

// Stores returns the stores as this node now knows them, in their fixed order.
func (c *Credentials) Stores() []cluster.Peer {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.stores
}

func (c *Credentials) replaced(_ context.Context, from pki.Identity, p *cluster.Peer) (*struct{}, error) {
	if from.Role != cluster.Admin && !c.Keys().SignedSuccessor(*p) {
		return nil, ErrForbidden
	}
	if slices.ContainsFunc(c.Stores(), func(q cluster.Peer) bool { return q.Name == p.Name && q.Generation > p.Generation }) {
		return nil, ErrSuperseded
	}
	c.learn(*p)
	// Raft's streams never end by themselves, so the replaced store's open connections must be closed.
	c.hangUp()
	for r := range c.callers.Range {
		if r := r.(*http.Request); c.fromReplaced(r) {
			connOf(r).Close()
		}
	}
	c.disk.Lock()
	defer c.disk.Unlock()
	return &struct{}{}, cluster.SaveStore(c.config.Path, *p)
}

func (c *Credentials) fromReplaced(r *http.Request) bool {
	return c.isReplaced(r.TLS.VerifiedChains[0][0])
}

func (c *Credentials) isReplaced(leaf *x509.Certificate) bool {
	return slices.ContainsFunc(c.Stores(), func(p cluster.Peer) bool {
		return p.Name == leaf.Subject.CommonName && p.Generation > pki.Generation(leaf)
	})
}

// learn notes a store's replacement.
func (c *Credentials) learn(p cluster.Peer) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.stores = cluster.WithStore(c.stores, p)
	if l := c.links[p.Name]; l != nil {
		l.closeIdle()
		delete(c.links, p.Name)
	}
}
