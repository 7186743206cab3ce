//go:build linux

package faults

import (
	"net/http"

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

// leaveOneKeeper has work done by a bare majority. It returns one store of that
// majority, and the others, whose memory is about to be taken. With the stores that
// were cut off, those others are a majority that has never heard of the work.
func leaveOneKeeper(s *scene) (keeper string, forgetful []string, heal func()) {
	order := s.shuffled(s.stores)
	keeper, forgetful = order[0], order[1:1+s.minority()]
	s.backUp(forgetful...)
	heal = s.isolate(order[1+s.minority():]...)
	s.letWorkHappen()
	return keeper, forgetful, heal
}

// hideKeeper is the first of the cases in which plain Raft loses data.
func hideKeeper(s *scene) {
	keeper, forgetful, heal := leaveOneKeeper(s)
	reveal := func() { s.resume(keeper) }
	if s.rng.IntN(2) == 0 {
		s.pause(keeper)
	} else {
		reveal = s.isolate(keeper)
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
	keeper, forgetful, heal := leaveOneKeeper(s)
	s.powerOff(s.stores...)
	s.forget(forgetful...)
	heal()
	s.start(without(s.stores, keeper)...)
	s.linger(4, 10)
	s.start(keeper)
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
