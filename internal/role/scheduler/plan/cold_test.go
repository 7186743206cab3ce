package plan

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/fleet"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/shape"
)

// These clusters have just started, so their provers have hashed no keys, and all that is known of them comes from trials.

// coldSixtyMillion has the 60M model's cuts, joins and keys. A prover's first slice of a small batch takes five times as long as its next.
func coldSixtyMillion() *simModel {
	sizes := []int{1, 4, 16, 32, 64, 128, 256, 512, 1024, 2048, 4096, 8192, 16384}
	var cuts [][]*shape.Class
	for i, n := range []float64{2, 4, 8, 17, 64} {
		c := costs{slice: 0.1 + 1.5/n, sliceRow: 0.006 / n * (1 + n/150), endsRow: 0.0003, runRow: 0.0007, join: 0.15 + 0.14*min(n, 8)}
		cut := chain(int(n), 9, c, sizes[:min(10+i, len(sizes))]...)
		if n == 2 {
			cut = flat(2, c, func(rows int) int { return 6 + int(math.Log2(float64(rows))/2.2) }, sizes[:10]...)
		}
		for _, class := range cut {
			if class.Nodes[0].CoreSeconds = 0.04 + c.endsRow*float64(class.Rows); n > 2 {
				class.Units, class.Nodes[len(class.Nodes)-1] = 2, simStacks.For(2).Stack
			}
		}
		cuts = append(cuts, cut)
	}
	return newSimModel(0, cuts...).withKeys(6)
}

// newMachine has the provers of the benchmark's scenes, at a speed relative to a Zen 5's, and the twelve busy versions.
func newMachine(tb testing.TB, speed, taskCores float64) *sim {
	return drawMachine(tb, 1, speed, taskCores)
}

func drawMachine(tb testing.TB, seed uint64, speed, taskCores float64) *sim {
	provers := with(faults{stall: 0.005}, separate(6, 5))
	for i, p := range provers {
		p.zone, p.taskCores, p.host.speed, p.host.paging = fmt.Sprint(i%3), taskCores, speed, 0.5
	}
	s := newCluster(tb, seed, Config{Deadline: deadline, Target: 4 * time.Second}, provers)
	s.sealTime, s.sealers, s.commitTime = time.Duration(170/speed)*time.Millisecond, make([]time.Time, 3), 20*time.Millisecond
	for id := range byte(11) {
		s.mustPublish(smallModel(1 + id))
	}
	s.mustPublish(coldSixtyMillion())
	s.models[0], s.models[11] = s.models[11], s.models[0]
	return s
}

// firstFile requires that a file is accepted, which needs about 10 s of the provers' time. The live work nearly fills the machine.
// It returns the run in which the file took over half of the deadline, or live work was refused, or else nil.
func firstFile(t *testing.T, seed uint64) (strained *sim) {
	for _, after := range []time.Duration{2 * time.Second, 5 * time.Second} {
		s := drawMachine(t, seed, 0.25, 2.5)
		s.trade(after, 200, 0)
		j := s.mustSubmitJob(2, service.Standard, 5000, deadline)
		if s.trade(deadline/2, 200, 0); j.ended.IsZero() || sum(s.refused) > 0 {
			strained = s
		}
	}
	return strained
}

// No seed should be strained, which TestEveryFirstFileIsQuickAndHasNoLiveWorkRefused requires. This test keeps that bug from growing.
func TestTheFirstFileOnASlowMachineIsAccepted(t *testing.T) {
	t.Parallel()
	var strained []*sim
	for seed := uint64(1); seed <= seeds; seed++ {
		if s := firstFile(t, seed); s != nil {
			strained = append(strained, s)
		}
	}
	if len(strained) > seeds/2 {
		t.Error("for most seeds it was slow, or had live work refused:", strained)
	}
}

// This is the hardest case of TestAFloodFromTheStartOnProversThatShareCoresInSecret. One seed in sixteen once took 55 s of 40.
func TestAColdFloodOnSharedCoresIsOnTimeWhateverTheSeed(t *testing.T) {
	t.Parallel()
	for seed := range uint64(16) {
		provers, host := separate(6, 2), &simHost{name: "shared", cores: 2, speed: 1, hidden: true}
		for _, p := range provers {
			p.host = host
		}
		s := newCluster(t, seed, brisk, provers)
		s.mustPublish(inCuts(1, 4, 0.008, 2, 4, 16).withKeys(4))
		s.run(800, time.Minute)
		s.expectOnTime()
	}
}

// The planner expects a first slice to hash its key. If it did not hear otherwise, it would think the version cheaper than it is.
func TestAKeyThatWasHashedAheadDoesNotSkewItsTrial(t *testing.T) {
	t.Parallel()
	fixedCost := func(ahead bool) float64 {
		m := inCuts(1, 4, 0.008, 4).withKeys(10).withMemos()
		for node := range 4 {
			m.memos[simKey{m.digest, 4, node, false}], m.memos[simKey{m.digest, 4, node, true}] = ahead, ahead
		}
		s := newCluster(t, 1, brisk, separate(2, 2))
		s.mustPublish(m)
		return s.planner.catalog.Version(m.digest).Rates[shape.Slice].Fixed / s.planner.meter.Speed("none")
	}
	cold, ahead := fixedCost(false), fixedCost(true)
	if t.Log(cold, ahead); ahead < 0.8*cold {
		t.Errorf("a slice's fixed cost seems %.2f, and not %.2f", ahead, cold)
	}
}

// Admission keeps time for the keys of cold provers, and none for those of warm ones.
func TestNoTimeIsKeptForAWarmProversKeys(t *testing.T) {
	t.Parallel()
	m, provers := inCuts(1, 4, 0.008, 4).withKeys(10), separate(2, 2)
	s := newCluster(t, 1, brisk, provers)
	s.mustPublish(m)
	v := s.planner.catalog.Version(m.digest)
	seconds := []float64{v.ColdStart()}
	for _, p := range provers {
		p.forge = func(o *fleet.Offer) { o.Warm = []shape.Digest{m.digest} }
		for end := s.now.Add(2 * time.Second); s.now.Before(end); {
			s.advance()
		}
		seconds = append(seconds, v.ColdStart())
	}
	if !(seconds[0] > seconds[1] && seconds[1] > 0 && seconds[2] == 0) {
		t.Error("with no, one and both provers warm, the seconds kept are", seconds)
	}
}

func TestAFloodUnderAShortDeadlineRefusesNoLightTenant(t *testing.T) {
	floodUnderAShortDeadline(t, 0, 1, 2, 3)
}

// floodUnderAShortDeadline has one tenant flood the cluster. Another asks for a small part of its share, and must not be refused.
func floodUnderAShortDeadline(t *testing.T, seeds ...uint64) {
	for _, seed := range seeds {
		provers := separate(3, 1)
		for _, p := range provers {
			p.host.paging = 2.5
		}
		s := newCluster(t, seed, Config{Deadline: 15 * time.Second, Target: 5 * time.Second}, provers)
		s.mustPublish(sixteenLayers())
		for end := s.now.Add(30 * time.Second); s.now.Before(end); s.advance() {
			for tenant, rate := range []float64{2000, 5} {
				for range s.arrivals(rate) {
					s.submit(tenant, s.models[0])
				}
			}
		}
		if 100*s.refused[1] > s.offered[1] {
			t.Errorf("seed %d: the light tenant had %d of %d refused, and the other had %d accepted: %s", seed, s.refused[1], s.offered[1], s.offered[0]-s.refused[0], s.whyRefused[1])
		}
	}
}
