//go:build linux

package faults

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/sliceproof/sliceproof/test/checker/clients"
	"github.com/sliceproof/sliceproof/test/checker/history"
	"github.com/sliceproof/sliceproof/test/checker/lab"
)

// In these faults every node keeps running, on a host that has something wrong with it.

func (s *scene) setClocks(offset time.Duration, names ...string) {
	s.each(fmt.Sprintf("offset by %v the clock of", offset), names, func(n *node) error { return n.dials.SetClock(offset) })
}

// wrongClock has one node's clock jump ahead and then behind, or the reverse. The others must carry on.
// The node may restart meanwhile, so that it has never known the right time.
func (s *scene) wrongClock(name string) {
	offset := []time.Duration{3 * s.deadline, 3*s.deadline + time.Hour, 365 * 24 * time.Hour}[s.rng.IntN(3)]
	for _, sign := range s.rng.Perm(2) {
		s.demandAcceptance()
		s.suffer(history.Impaired, name)
		s.setClocks(offset*time.Duration(2*sign-1), name)
		if s.rng.IntN(3) == 0 {
			s.kill(name)
			s.start(name)
		}
		s.linger(3, 8)
		s.demandResult("with one wrong clock")
	}
	s.setClocks(0, name)
}

func jumpSchedulerClock(s *scene) { s.wrongClock(s.scheduler()) }
func jumpGatewayClock(s *scene)   { s.wrongClock(s.shuffled(s.gateways)[0]) }
func jumpProverClock(s *scene)    { s.wrongClock(s.shuffled(s.provers)[0]) }
func jumpStoreClock(s *scene)     { s.wrongClock(s.shuffled(s.stores)[0]) }

// jumpAllClocks is a time server that is wrong for a while. No node can tell by asking the others.
func jumpAllClocks(s *scene) {
	s.demandAcceptance()
	s.suffer(history.Impaired, s.all()...)()
	s.setClocks(clients.ClockSlack(s.deadline), s.all()...)
	s.linger(3, 8)
	s.demandResult("after all clocks have jumped ahead")
	s.demandAcceptance()
	s.suffer(history.Impaired, s.all()...)()
	s.setClocks(0, s.all()...)
	s.linger(3, 8)
	s.demandResult("after all clocks have jumped back")
}

func (s *scene) slowDisks(delay time.Duration, names ...string) {
	s.each(fmt.Sprintf("add %v to each fsync of", delay), names, func(n *node) error { return n.dials.SetSyncDelay(delay) })
}

// slowAllDisks must cost larger groups or busy answers. The judge counts the answers of 503.
func slowAllDisks(s *scene) {
	s.suffer(history.Slowed, s.stores...)
	s.slowDisks(300*time.Millisecond, s.stores...)
	s.linger(2, 2)
	s.do("expect definite answers", func() error { return s.clients.ExpectAnswers(s.ctx, "with 300 ms fsyncs", 20*time.Second) })
	s.demandResult("with slow disks")
	s.slowDisks(0, s.stores...)
}

func slowSomeDisks(s *scene) {
	slow := s.some(s.stores, s.minority())
	s.suffer(history.Impaired, slow...)
	s.slowDisks([]time.Duration{800 * time.Millisecond, 3 * time.Second}[s.rng.IntN(2)], slow...)
	s.linger(5, 12)
	s.demandResult("with a minority of the disks slow")
	s.slowDisks(0, slow...)
}

// crashBesideSlowDisk restarts each of the other stores in turn, so that the slow one's vote is needed for some election.
func crashBesideSlowDisk(s *scene) {
	slow := s.shuffled(s.stores)[:1]
	s.pause(slow...) // so that it does not lead
	s.linger(4, 4)
	s.resume(slow...)
	s.awaitRedundancy()
	s.suffer(history.Impaired, slow...)
	s.slowDisks(2500*time.Millisecond, slow...)
	for _, name := range s.shuffled(without(s.stores, slow...)) {
		s.linger(3, 3)
		s.kill(name)
		s.start(name)
		s.demandResult("after a crash beside a slow disk")
		s.await("every store votes", func(status clients.Status) bool { // the slow one's archive may lag, so redundancy is not owed
			return !slices.ContainsFunc(status.Stores, func(store clients.StoreStatus) bool { return store.Phase != "voting" })
		})
	}
	s.slowDisks(0, slow...)
}

// failReads lasts until the stores have looked at their files. It changes none, so all the stores may have it at once.
func failReads(s *scene) { s.failDisk(lab.Reads, s.some(s.stores, len(s.stores))) }

// failSyncs also loses what was not synced, as a kernel may after such an error.
func failSyncs(s *scene) {
	failing := s.some(s.stores, s.minority())
	s.failDisk(lab.Syncs, failing)
	s.powerOff(failing...)
	s.start(failing...)
}

func (s *scene) failDisk(calls lab.Calls, names []string) {
	s.letWorkHappen()
	s.suffer(history.Impaired, names...)
	s.each(fmt.Sprintf("fail the %v of", calls), names, func(n *node) error { return n.dials.SetFailing(calls) })
	s.linger(15, 20)
	s.each("mend the disk of", names, func(n *node) error { return n.dials.SetFailing(lab.NoCalls) })
	s.awaitRedundancy()
}

// stallLogs hangs the reader of every node's log. A prover and a store restart, which gives the rest news to log.
func stallLogs(s *scene) {
	restarted := []string{s.shuffled(s.provers)[0], s.shuffled(s.stores)[0]}
	stalled := without(s.all(), restarted...)
	s.each("stall the log of", stalled, func(n *node) error { n.StallLog(); return nil })
	s.kill(restarted...)
	s.start(restarted...)
	s.linger(3, 6)
	s.demandResult("with stalled logs")
	s.awaitRedundancy()
	s.each("read the log of", stalled, func(n *node) error { n.ResumeLog(); return nil })
}

// fillGatewayDisks revokes a token that the gateways have no room to write down. Well after room has
// returned, they restart with no store to remind them.
func fillGatewayDisks(s *scene) {
	var guest clients.Guest
	s.do("add a tenant", func() (err error) { guest, err = s.clients.Invite(s.ctx); return err })
	s.each("fill the disk of", s.gateways, func(n *node) error { return n.disk.Fill(0) })
	s.do("revoke its token", func() error { return s.clients.Expel(s.ctx, guest) })
	s.demandResult("with the gateways' disks full")
	s.each("free the disk of", s.gateways, func(n *node) error { return n.disk.Free() })
	s.linger(12, 12)
	s.pause(s.stores...)
	s.powerOff(s.gateways...)
	s.start(s.gateways...)
	// A gateway asks the silent stores for some seconds before it answers anyone.
	s.do("try the token", func() error { s.clients.KnockFor(s.ctx, guest, 12*time.Second); return nil })
	s.resume(s.stores...)
}

// throttleProvers lets each of some provers run for only a part of the time, from a half to a tenth,
// as a neighbour on its machine might. Its heartbeats go on.
func throttleProvers(s *scene) {
	ctx, stop := context.WithCancel(s.ctx)
	var throttles sync.WaitGroup
	throttled := s.some(s.provers, len(s.provers)-1)
	s.suffer(history.Impaired, throttled...)
	s.each("throttle", throttled, func(n *node) error {
		idle := time.Duration(20+s.rng.IntN(160)) * time.Millisecond
		throttles.Go(func() {
			for clients.Sleep(ctx, 20*time.Millisecond) {
				n.Pause()
				clients.Sleep(ctx, idle)
				n.Resume()
			}
		})
		return nil
	})
	s.linger(10, 20)
	s.demandResult("among unequal provers")
	stop()
	throttles.Wait()
}

// addSpareProvers starts the provers that were held back, once the first have been measured.
func addSpareProvers(s *scene) {
	s.linger(45, 45)
	s.start(s.spares...)
	s.provers, s.spares = slices.Concat(s.provers, s.spares), nil
	s.clients.Edit(func(h *history.History) { h.Provers = len(s.provers) })
}
