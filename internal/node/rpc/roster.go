package rpc

import (
	"context"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/pki"
)

// Nodes are added and revoked while the others run. The stores keep those changes beside the tokens. So gateways and
// schedulers hear of them with each lease, and provers and sealers ask those.

var rosterCall = Method[struct{}, cluster.Roster]{Path: "/cluster/roster", Callers: []cluster.Role{cluster.Prover, cluster.Sealer}, MaxRequest: 16}

var errRevoked = &Error{ErrForbidden.Code, "the caller's certificate has been revoked"}

const askRosterEvery = time.Second

// Roster returns the nodes as this one now knows them. The caller must not change it.
func (c *Credentials) Roster() *cluster.Roster { return c.roster.Load() }

// Gateways returns those of the Roster.
func (c *Credentials) Gateways() []cluster.Peer { return c.Roster().Peers(cluster.Gateway) }

// Schedulers returns those of the Roster.
func (c *Credentials) Schedulers() []cluster.Peer { return c.Roster().Peers(cluster.Scheduler) }

// Revoked reports whether this node has heard that another has been, or that it has itself.
func (c *Credentials) Revoked(id pki.Identity) bool { return c.Roster().Bars(id.Name, id.Role) }

// Hear adds to the Roster. Once it returns, this node neither calls nor answers a node that the news revokes.
func (c *Credentials) Hear(news cluster.Roster) {
	c.mu.Lock()
	before := c.Roster()
	after := before.With(news)
	c.roster.Store(&after)
	c.mu.Unlock()
	if len(after.Revoked) > len(before.Revoked) {
		c.hangUp()
	}
}

// tellRoster leaves out the members that a prover or a sealer does not greet.
func (c *Credentials) tellRoster(context.Context, pki.Identity, *struct{}) (*cluster.Roster, error) {
	told := *c.Roster()
	told.Members = slices.DeleteFunc(slices.Clone(told.Members), func(m cluster.Member) bool {
		return m.Role() != cluster.Gateway && m.Role() != cluster.Scheduler
	})
	return &told, nil
}

// FollowRoster is for a node that has no way to the stores. It asks the schedulers and the gateways in turn until ctx ends.
func (c *Credentials) FollowRoster(ctx context.Context) {
	for turn, ok := 0, true; ok; turn, ok = turn+1, process.Sleep(ctx, askRosterEvery) {
		if sources := slices.Concat(c.Schedulers(), c.Gateways()); len(sources) > 0 && c.Keys().Node != nil {
			soon, cancel := context.WithTimeout(ctx, 2*time.Second)
			if news, err := rosterCall.Call(soon, c, sources[turn%len(sources)], &struct{}{}); err == nil {
				c.Hear(*news)
			}
			cancel()
		}
	}
}
