//go:build linux

package faults

import (
	"net/http"

	"github.com/sliceproof/sliceproof/test/checker/clients"
	"github.com/sliceproof/sliceproof/test/checker/history"
	"github.com/sliceproof/sliceproof/test/checker/lab"
)

func killStores(s *scene) {
	lost := s.some(s.stores, s.minority())
	s.kill(lost...)
	s.audit("with a minority of the stores dead")
	s.demandAnswer(history.Recovery, "work is accepted with a minority of the stores dead", http.StatusAccepted)
	s.linger(0, 4)
	s.start(lost...)
}

func pauseStores(s *scene) {
	paused := s.some(s.stores, len(s.stores))
	s.pause(paused...)
	s.linger(0.5, 10)
	s.resume(paused...)
}

// wakeStoresLate has stores wake with old calls in hand, long after those were
// answered 503 and made again.
func wakeStoresLate(s *scene) {
	order := s.shuffled(s.stores)
	s.pause(order...)
	s.linger(6, 12)
	s.resume(order[s.minority():]...)
	s.linger(6, 12)
	s.resume(order[:s.minority()]...)
}

// partitionStores leaves the gateways in reach of both sides, so that a deposed
// leader is still asked.
func partitionStores(s *scene) {
	side := s.some(s.stores, s.minority())
	heal := s.anyCut(side, without(s.stores, side...))
	s.linger(3, 10)
	heal()
}

// splitBrain gives each side of the stores a gateway and a scheduler of its own.
func splitBrain(s *scene) {
	side := append(s.some(s.stores, s.minority()), s.shuffled(s.gateways)[0], s.shuffled(s.schedulers)[0])
	heal := s.anyCut(side, without(s.all(), side...))
	s.linger(4, 12)
	heal()
}

// bridgeStores leaves one store that hears two sides which don't hear each other.
func bridgeStores(s *scene) {
	order := s.shuffled(s.stores)
	heal := s.partition(order[:s.minority()], order[s.minority()+1:], lab.BothWays)
	s.linger(3, 10)
	heal()
}

func powerOffStores(s *scene) {
	off := s.some(s.stores, len(s.stores))
	s.letWorkHappen()
	s.powerOff(off...)
	s.linger(0, 2)
	s.start(off...)
}

func wipeStore(s *scene) {
	name := s.shuffled(s.stores)[0]
	s.kill(name)
	s.wipe(name)
	s.start(name)
}

func rollBackStores(s *scene) {
	old := s.some(s.stores, s.minority())
	s.backUp(old...)
	s.letWorkHappen()
	s.kill(old...)
	s.rollBack(old...)
	s.start(old...)
}

func damageArchives(s *scene) {
	damaged := s.some(s.stores, s.minority())
	s.kill(damaged...)
	for _, name := range damaged {
		s.damage(name)
	}
	s.start(damaged...)
	s.audit("while archives are repaired")
}

func wipeMinority(s *scene) {
	lost := s.shuffled(s.stores)[:s.minority()]
	s.letWorkHappen()
	s.kill(lost...)
	s.wipe(lost...)
	s.start(lost...)
	s.audit("with a minority of the disks lost")
}

func wipeInTurn(s *scene) {
	for _, name := range s.shuffled(s.stores) {
		s.kill(name)
		s.wipe(name)
		s.start(name)
		s.awaitRedundancy()
	}
	s.audit("after every disk was wiped")
}

// leaveKeepers has work done by a bare majority. It returns the keepers of that majority, and the others, whose memory is about to be taken.
// With the stores that were cut off, those others are all but the keepers, and have never heard of the work. An odd cluster has one keeper.
// An even cluster has two, and can do without either, so half the time only one is returned.
func leaveKeepers(s *scene) (keepers, forgetful []string, heal func()) {
	order, count := s.shuffled(s.stores), len(s.stores)-2*s.minority()
	keepers, forgetful = order[:count], order[count:count+s.minority()]
	if count > 1 {
		keepers = s.some(keepers, count)
	}
	s.backUp(forgetful...)
	heal = s.isolate(order[count+s.minority():]...)
	s.letWorkHappen()
	return keepers, forgetful, heal
}

// hideKeeper is the first of the cases in which plain Raft loses data.
func hideKeeper(s *scene) {
	keepers, forgetful, heal := leaveKeepers(s)
	reveal := func() { s.resume(keepers...) }
	if s.rng.IntN(2) == 0 {
		s.pause(keepers...)
	} else {
		reveal = s.isolate(keepers...)
	}
	s.kill(forgetful...)
	s.forget(forgetful...)
	s.start(forgetful...)
	heal()
	s.linger(8, 14)
	reveal()
}

// startKeeperLast is the second.
func startKeeperLast(s *scene) {
	keepers, forgetful, heal := leaveKeepers(s)
	s.powerOff(s.stores...)
	s.forget(forgetful...)
	heal()
	s.start(without(s.stores, keepers...)...)
	s.linger(4, 10)
	s.start(keepers...)
}

// rebootBesideSilence is for an even cluster. A region falls silent, and each other store in turn loses its power. The first is down for longer than
// an odd cluster can bridge, and as many as may be come back old or empty. Work must go on after each.
func rebootBesideSilence(s *scene) {
	order := s.shuffled(s.stores)
	region, others := order[:s.minority()], order[s.minority():]
	s.backUp(others[:s.minority()]...)
	s.letWorkHappen()
	heal := s.isolate(region...)
	for i, name := range others {
		s.powerOff(name)
		if i < s.minority() {
			s.forget(name)
		}
		if i == 0 {
			s.linger(35, 40)
		}
		s.start(name)
		s.demandResult("after a reboot beside a silent region")
		s.await("the next store may restart", func(status clients.Status) bool { return status.Restartable })
	}
	s.audit("after reboots beside a silent region")
	heal()
}

// startWithoutOne is for an even cluster, which needs no more than all but one of its stores after a full stop.
func startWithoutOne(s *scene) {
	order := s.shuffled(s.stores)
	forgetful := order[1 : 1+s.minority()]
	s.backUp(forgetful...)
	s.letWorkHappen()
	s.powerOff(s.stores...)
	s.forget(forgetful...)
	s.start(order[1:]...)
	s.demandResult("after a full stop, with a store missing")
	s.audit("after a full stop, with a store missing")
	s.start(order[0])
}

func powerOffRejoin(s *scene) {
	name := s.shuffled(s.stores)[0]
	s.kill(name)
	s.forget(name)
	s.start(name)
	for range 2 {
		off := [][]string{{name}, s.stores}[s.rng.IntN(2)]
		s.linger(0.1, 2.5)
		s.powerOff(off...)
		s.start(off...)
	}
}

// fillDisks leaves room to finish the accepted work, as a disk that fills slowly does.
func fillDisks(s *scene) {
	s.suffer(history.Impaired, s.stores...)
	s.each("fill the disk of", s.stores, func(n *node) error { return n.disk.Fill(48 << 20) })
	s.demandAnswer(history.Recovery, "full disks refuse new work", http.StatusTooManyRequests, http.StatusServiceUnavailable)
	s.audit("with full disks")
	s.linger(2, 6)
	s.each("free the disk of", s.stores, func(n *node) error { return n.disk.Free() })
}

func replaceStore(s *scene) {
	name := s.shuffled(s.stores)[0]
	s.kill(name)
	s.wipe(name)
	s.do("replace "+name, func() error { return s.clients.Run(s.ctx, nil, "store", "replace", name, "--dir", s.clients.Dir) })
	s.start(name)
}
