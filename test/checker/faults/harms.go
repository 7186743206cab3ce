//go:build linux

package faults

import (
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/test/checker/history"
)

// The judge lets only the harms that are recorded here explain a delay or a 503, so each names as few nodes as it can.

// forGood is the end of a harm that is never undone.
const forGood = 1000 * time.Hour

// begin records that the nodes are harmed from now until end is first called.
func (c *Cluster) begin(kind history.HarmKind, names ...string) (end func()) {
	var first int
	c.operator.Edit(func(h *history.History) {
		first = len(h.Harms)
		for _, name := range names {
			harm := c.identities[name]
			harm.Kind, harm.Span = kind, history.Span{From: c.operator.Now(), To: forGood}
			h.Harms = append(h.Harms, harm)
		}
	})
	return func() {
		c.operator.Edit(func(h *history.History) {
			for i := range names {
				h.Harms[first+i].To = min(h.Harms[first+i].To, c.operator.Now())
			}
		})
	}
}

// identify gives each node its role and its index.
func (c *Cluster) identify() {
	c.identities = map[string]history.Harm{}
	for role, names := range map[history.Role][]string{
		history.Store: c.stores, history.Gateway: c.gateways, history.Scheduler: c.schedulers, history.Sealer: c.sealers,
		history.Prover: c.provers, history.Server: c.helpers,
	} {
		for i, name := range names {
			c.identities[name] = history.Harm{Role: role, Index: i}
		}
	}
}

// suffer records a harm, which ends with the fault at the latest.
func (s *scene) suffer(kind history.HarmKind, names ...string) (end func()) {
	if s.err != nil {
		return func() {}
	}
	end = s.begin(kind, names...)
	s.ends = append(s.ends, end)
	return end
}

// stopped records that the nodes don't run, until running is told of them.
func (s *scene) stopped(names ...string) {
	for _, name := range names {
		if s.down[name] == nil {
			s.down[name] = s.suffer(history.Stopped, name)
		}
	}
}

func (s *scene) running(names ...string) {
	for _, name := range names {
		if end := s.down[name]; end != nil && s.err == nil {
			end()
			delete(s.down, name)
		}
	}
}

// victims names those who bear a partition. The stores are not harmed by the loss of a gateway, nor either by that of
// a scheduler, nor any of those by that of a sealer or a prover.
func (c *Cluster) victims(first, second []string) []string {
	workers := slices.Concat(c.provers, c.sealers)
	for _, harmless := range [][]string{workers, slices.Concat(workers, c.schedulers), slices.Concat(workers, c.storeClients())} {
		for _, side := range [][]string{first, second} {
			if len(without(side, harmless...)) == 0 {
				return side
			}
		}
	}
	if len(first) < len(second) {
		return first
	}
	return second
}
