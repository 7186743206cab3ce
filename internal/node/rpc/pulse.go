package rpc

import (
	"context"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/pulse"
	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/pki"
)

// pulseLinger outlasts the pauses between a running node's calls to one peer.
const pulseLinger = 5 * time.Second

// Pulse tells whether a peer still answers this gateway or scheduler. The first question starts to probe the peer, until the
// questions stop. Other roles make few calls and can wait, so they suspect nobody.
func (c *Credentials) Pulse(peer cluster.Peer) *pulse.Pulse {
	if !slices.Contains(probeCall.Callers, c.config.Role) {
		return new(pulse.Pulse)
	}
	return c.pulses.Of(peer)
}

// probe takes the in-line lane, or a peer that is being sent much would seem slow to answer.
func (c *Credentials) probe(ctx context.Context, peer cluster.Peer) error {
	starved, err := probeCall.Call(service.WithLane(ctx, service.InLine), c, peer, &struct{}{})
	if err == nil && *starved {
		return pulse.ErrStarved
	}
	return err
}

// TellIfStarved has this node's peers turn to others of its role, for as long as starved reports true. It must come before the node serves.
func (c *Credentials) TellIfStarved(starved func() bool) { c.starved = starved }

func (c *Credentials) answerProbe(context.Context, pki.Identity, *struct{}) (*bool, error) {
	return new(c.starved != nil && c.starved()), nil
}

var probeCall = Method[struct{}, bool]{
	Path: "/cluster/pulse", Callers: []cluster.Role{cluster.Gateway, cluster.Scheduler}, MaxRequest: 16,
}

// Suspects is pulse.Suspects for some of this node's peers.
func (c *Credentials) Suspects(peers []cluster.Peer) []bool { return pulse.Suspects(c.pulsesOf(peers)) }

// Distance is that of a peer's Pulse.
func (c *Credentials) Distance(peer cluster.Peer) time.Duration { return c.Pulse(peer).Distance() }

// Near is pulse.Near for some of this node's peers.
func (c *Credentials) Near(peers []cluster.Peer) []bool { return pulse.Near(c.pulsesOf(peers)) }

func (c *Credentials) pulsesOf(peers []cluster.Peer) []*pulse.Pulse {
	pulses := make([]*pulse.Pulse, len(peers))
	for i, peer := range peers {
		pulses[i] = c.Pulse(peer)
	}
	return pulses
}
