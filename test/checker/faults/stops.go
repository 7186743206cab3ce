//go:build linux

package faults

import (
	"context"
	"net"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/sliceproof/sliceproof/test/checker/history"
)

// In these faults nodes are stopped with SIGTERM, as for an upgrade. Each must exit with the status 0.

// stopStores restarts them one at a time, or several at once, or one that has lost its disk and is catching up.
func stopStores(s *scene) {
	switch order := s.shuffled(s.stores); s.rng.IntN(3) {
	case 0:
		for _, name := range order {
			s.terminate(name)
			s.start(name)
			s.awaitRedundancy()
		}
	case 1:
		stopped := s.some(order, len(order))
		s.letWorkHappen()
		s.terminate(stopped...)
		s.linger(0, 2)
		s.start(stopped...)
	case 2:
		s.terminate(order[0])
		s.forget(order[0])
		s.start(order[0])
		s.linger(0, 2)
		s.terminate(order[0])
		s.start(order[0])
	}
}

// stopWorkers stops the scheduler and some provers with work in hand. At times nobody reads their logs, or they are cut off.
func stopWorkers(s *scene) {
	s.demandAcceptance()
	stopped := slices.Concat([]string{s.scheduler(), s.shuffled(s.gateways)[0], s.shuffled(s.sealers)[0]}, s.some(s.provers, len(s.provers)/2))
	heal := func() {}
	switch s.rng.IntN(3) {
	case 1:
		s.each("stall the log of", stopped, func(n *node) error { n.StallLog(); return nil })
	case 2:
		heal = s.isolate(stopped...)
	}
	s.terminate(stopped...)
	heal()
	s.linger(0, 4)
	s.start(stopped...)
}

// stopAll shuts the cluster down with work open, and then switches its machines off.
func stopAll(s *scene) {
	s.letWorkHappen()
	s.demandAcceptance()
	s.terminate(s.all()...)
	s.cutAllPower()
}

// terminate signals the nodes together. It first waits until they listen, since before that the signal may simply kill them.
func (s *scene) terminate(names ...string) {
	s.each("await the port of", names, func(n *node) error {
		return s.clients.Demand(s.ctx, history.Recovery, "a node listens", func(ctx context.Context) error {
			conn, err := new(net.Dialer).DialContext(ctx, "tcp", n.port)
			if err != nil {
				return err
			}
			return conn.Close()
		})
	})
	var stopping errgroup.Group
	s.stopped(names...)
	s.each("send SIGTERM to", names, func(n *node) error {
		stopping.Go(func() error {
			return s.clients.DemandOnce(s.ctx, history.Recovery, "a node stops cleanly", n.Terminate)
		})
		return nil
	})
	s.do("await their exits", stopping.Wait)
}
