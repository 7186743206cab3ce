package plan

import (
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/capacity"
	"github.com/sliceproof/sliceproof/test/knownbug"
)

// Each test in this file shows a bug that is still open. When one is fixed, its test moves to its subject's file.

// markIfKnown marks the worlds of make check-worlds that show an open bug. Every other world must pass.
func markIfKnown(t *testing.T) {
	switch t.Name() {
	case "TestWorldsWithClasses/31603":
		knownbug.Expect(t, "K9")
	case "TestWorldsWithClasses/31349", "TestWorldsWithClasses/31995": // each refuses a few light requests in most draws
		knownbug.ByChance(t, "K9")
	case "TestWorldsWithClasses/31589": // one small prover under a flood refuses a sixth of a light tenant's standard requests
		knownbug.ByChance(t, "K9")
	case "TestWorlds/31012": // fifty versions' requests are left to a prover of 0.62 cores
		knownbug.ByChance(t, "C10")
	}
}

// Requests wait for the sealers or the stores, beside an idle prover.
func TestAWorldWithSlowStoresLeavesNoProverIdle(t *testing.T) {
	knownbug.Expect(t, "K9")
	playWithClasses(t, 31603)
}

// These are the three seeds of the first thirty that still fail.
func TestEveryFloodUnderAShortDeadlineRefusesNoLightTenant(t *testing.T) {
	knownbug.Expect(t, "P8")
	floodUnderAShortDeadline(t, 6, 7, 14)
}

// The world has a full queue, and loses all but the slowest of its three provers. Thirty versions' fixed costs are too much for the last.
func TestAWorldThatLosesNearlyAllItsCapacitySoonRecovers(t *testing.T) {
	knownbug.Expect(t, "C10")
	w := drawWorld(t, 31045)
	w.publish()
	w.offer(w.within(2, 1), w.config.Deadline)
	w.kill(w.provers[1:]...)
	w.calm()
}

// With no job, the same prover refuses none of 200 requests a second.
func TestTheLargestBulkJobHasNoLiveWorkRefused(t *testing.T) {
	knownbug.Expect(t, "KN28")
	s := newExchange(t, 0, 1, 4)
	s.fillWithBulk(6 * time.Minute)
	if s.trade(6*time.Minute, 150, 0); sum(s.refused) > 0 {
		t.Error("live work was refused:", s)
	}
}

// The provers have an eighth of a core between them, which is enough for the load. The scheduler has lost their
// measurements, and takes new ones while their host is slower still.
func TestAStarvedClusterSoonTakesItsLoadAgainAfterASlowStart(t *testing.T) {
	knownbug.Expect(t, "KN21")
	for seed := uint64(0); seed < 100 && !t.Failed(); seed++ { // about one in eight shows it
		startAStarvedClusterSlowly(t, seed)
	}
}

func startAStarvedClusterSlowly(t *testing.T, seed uint64) {
	const speed = 0.06
	provers := crowd(4, 2)
	host := provers[0].host
	host.speed = speed
	s := newCluster(t, seed, Config{Deadline: 40 * time.Second, Target: 5 * time.Second}, provers)
	s.sealTime, s.sealers, s.wiring = 3*time.Second, make([]time.Time, 2), 0.12
	s.elect()
	s.mustPublish(smallModel(0).withKeys(0.3))
	refusedAfterAMinute := func() float64 {
		s.run(20, time.Minute)
		s.reset()
		s.run(20, 30*time.Second)
		return sum(s.refused) / sum(s.offered)
	}
	usually := refusedAfterAMinute()
	s.record, s.models[0].costs = capacity.Record{}, capacity.Costs{}
	s.kill(provers...)
	s.join(provers...)
	s.elect()
	for range 4 {
		host.speed = speed / between(s.rand, 1, 40)
		s.run(20, 10*time.Second)
	}
	host.speed = speed
	if refused := refusedAfterAMinute(); refused > usually+0.01 {
		t.Errorf("a minute later it refuses %.0f%% of its load, where it refused %.0f%%", 100*refused, 100*usually)
	}
}

func TestEveryFirstFileIsQuickAndHasNoLiveWorkRefused(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "KNO35")
	for seed := uint64(1); seed <= 32; seed++ { // about one in four shows it
		if s := firstFile(t, seed); s != nil {
			t.Fatal("it was slow, or had live work refused:", s)
		}
	}
}

// The figure takes a jump from nothing to go on, and then holds the provers that it has asked for.
func TestALoadThatComesAllAtOnceAsksForFewProvers(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "KNO36")
	for seed := uint64(2); seed <= 32; seed++ { // over half show it
		a, s := drawDay(t, seed, 400)
		a.day(s, time.Minute)
		a.reset()
		if a.day(s, 30*time.Second); s.inLine().p99 > 1 || len(a.bought) > 6 {
			t.Fatalf("on %d provers: %v", len(a.bought), s.inLine())
		}
	}
}
