//go:build linux

package faults

import (
	"net/http"
	"slices"

	"github.com/sliceproof/sliceproof/test/checker/clients"
	"github.com/sliceproof/sliceproof/test/checker/history"
	"github.com/sliceproof/sliceproof/test/checker/lab"
)

func killGateways(s *scene) {
	dead := s.some(s.gateways, len(s.gateways))
	s.kill(dead...)
	s.linger(0, 6)
	s.start(dead...)
}

func killScheduler(s *scene) {
	s.linger(0, 5)
	name := s.scheduler()
	s.kill(name)
	s.linger(2, 8)
	s.start(name)
}

// pauseGateway outlasts its callers' patience, so that it wakes with calls in hand
// that were given up and made again elsewhere.
func pauseGateway(s *scene) {
	name := s.shuffled(s.gateways)[0]
	s.pause(name)
	s.linger(2, 25)
	s.resume(name)
}

// wakeOldScheduler brings a scheduler back with batches in hand that its successor
// has taken over. It wakes either at once, to race, or once they are decided.
func wakeOldScheduler(s *scene) {
	s.letWorkHappen()
	s.linger(0, 6)
	old := s.scheduler()
	s.pause(old)
	s.await("the scheduler has a successor", func(status clients.Status) bool { return status.Scheduler != "" && status.Scheduler != old })
	if s.rng.IntN(2) == 0 {
		s.letWorkHappen()
	}
	s.resume(old)
}

// cutOffScheduler leaves it its provers, so that it goes on proving out of office.
func cutOffScheduler(s *scene) {
	heal := s.anyCut([]string{s.scheduler()}, s.stores)
	s.linger(5, 15)
	heal()
}

// strandGateway leaves a gateway's calls to the stores waiting in its socket buffers,
// for so long that its clients have gone on, through another, to other things.
func strandGateway(s *scene) {
	heal := s.partition(s.shuffled(s.gateways)[:1], s.stores, lab.OneWay)
	s.linger(12, 25)
	heal()
}

// strandScheduler leaves it the stores, and cuts it off from all the gateways, all the sealers or all the provers.
func strandScheduler(s *scene) {
	heal := s.anyCut([]string{s.scheduler()}, [][]string{s.gateways, s.sealers, s.provers}[s.rng.IntN(3)])
	s.linger(5, 15)
	s.demandResult("with the scheduler stranded")
	heal()
}

func killSealers(s *scene) {
	dead := s.some(s.sealers, len(s.sealers))
	s.kill(dead...)
	s.linger(1, 8)
	s.start(dead...)
}

func pauseSealer(s *scene) {
	name := s.shuffled(s.sealers)[0]
	s.pause(name)
	s.linger(3, 15)
	s.demandResult("with a sealer paused")
	s.resume(name)
}

func killProvers(s *scene) {
	dead := s.some(s.provers, len(s.provers)/2)
	s.kill(dead...)
	s.linger(1, 8)
	s.start(dead...)
}

func pauseProvers(s *scene) {
	paused := s.some(s.provers, len(s.provers)/2)
	s.pause(paused...)
	s.linger(3, 15)
	s.resume(paused...)
}

// partitionProvers cuts some off from the other provers, from the schedulers, or from both.
func partitionProvers(s *scene) {
	side := s.some(s.provers, len(s.provers)/2)
	others := without(s.provers, side...)
	heal := s.anyCut(side, [][]string{others, s.schedulers, slices.Concat(others, s.schedulers)}[s.rng.IntN(3)])
	s.linger(4, 15)
	heal()
}

func loseAllProvers(s *scene) {
	s.kill(s.provers...)
	s.demandAnswer(history.Busy, "the answer is busy with no provers", http.StatusTooManyRequests)
	s.start(s.provers...)
}

// rollOutAmongLiars publishes and activates a version while up to a third of the
// provers stall, corrupt, replay and lie.
func rollOutAmongLiars(s *scene) {
	liars := s.some(s.provers, len(s.provers)/3)
	s.kill(liars...)
	s.each("start, to cheat,", liars, func(n *node) error {
		return n.Start("--faults", "stall=0.1,hold=120s,corrupt=0.1,replay=0.15,lie=0.25")
	})
	s.running(liars...)
	s.suffer(history.Impaired, liars...)
	s.do("roll a version out", func() error { return s.clients.RollOut(s.ctx) })
	s.letWorkHappen()
	s.letWorkHappen()
	s.kill(liars...)
	s.start(liars...)
}

// blackout takes the power from every node, and gives it back in any order.
func blackout(s *scene) {
	s.letWorkHappen()
	s.cutAllPower()
}

// blackoutWithOpenWork comes just after an acceptance. A blackout comes just after a
// result, when there may be no open request to lose.
func blackoutWithOpenWork(s *scene) {
	s.letWorkHappen()
	s.demandAcceptance()
	s.cutAllPower()
}

func (s *scene) cutAllPower() {
	s.powerOff(s.all()...)
	for _, name := range s.shuffled(s.all()) {
		s.linger(0, 0.5)
		s.start(name)
	}
}

// killEachInTurn measures the gaps in acceptance: one of the stores leads the others, and
// one of the schedulers is elected. A node dies in silence, as a machine does.
func killEachInTurn(s *scene) {
	for _, name := range slices.Concat(s.stores, s.storeClients(), s.sealers[:1], s.provers[:1]) {
		heal := s.isolate(name)
		s.powerOff(name)
		s.linger(10, 10)
		heal()
		s.start(name)
		s.awaitRedundancy()
		s.linger(3, 3)
	}
}
