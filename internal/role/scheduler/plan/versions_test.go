package plan

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/role/proverapi/duty"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/catalog"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/fleet"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/report"
)

// BenchmarkTwoHundredVersions times the planner in one refresh's worth of an exchange's traffic, on 48 provers.
func BenchmarkTwoHundredVersions(b *testing.B) {
	s := newCluster(b, 1, prompt, separate(48, 4))
	s.commitTime = time.Millisecond
	for i := range 200 {
		m := inCuts(byte(i), 0.5, 0.0002, 2)
		m.Resident = 1 << 20
		s.mustPublish(m)
	}
	s.reset()
	for b.Loop() {
		for range 500 {
			s.submit(0, s.models[199-s.rand.IntN(12)])
		}
		s.run(0, catalog.RefreshEvery)
	}
	b.ReportMetric(s.thinking.Seconds()*1000/float64(b.N), "planner-ms/op")
}

// Each prover holds three of them. Between them they need over half of the cores.
func TestMoreProversHoldMoreVersions(t *testing.T) {
	t.Parallel()
	s, rates := newExchange(t, 0, 24, 4), slices.Repeat([]float64{700}, 12)
	s.models[0].Resident = 645 << 20
	for id := range byte(len(rates) - 1) {
		m := sixtyMillion(1 + id)
		m.Resident = 645 << 20
		s.mustPublish(m)
	}
	s.steadily(30*time.Second, slices.Repeat([]float64{100}, len(rates))...)
	s.steadily(2*time.Minute, rates...)
	s.keptPromises()
}

func TestAnActivationMustFitOrMakeNothingWorse(t *testing.T) {
	s := newStory(t, "a", "b")
	s.model.Resident = storyMemory / 3
	models := s.describe(8)
	s.expect(s.planner.WhyNoRoom(models[:5], models[:6]) == "", "two provers hold six")
	s.expect(strings.Contains(s.planner.WhyNoRoom(models[:6], models[:7]), "349526 MiB more are needed"), "the seventh should be refused, with what it needs")
	s.expect(s.planner.WhyNoRoom(models[:7], models[1:]) == "", "one version may always replace another of its size")
}

// The provers restarted while the version was retired, and failed to load it a moment before it was published again.
func TestATrialWaitsForAProverToTryAgain(t *testing.T) {
	for _, mended := range []bool{true, false} {
		s := newCluster(t, 1, prompt, separate(2, 4))
		m := smallModel(0)
		s.mustPublish(m)
		s.run(5, 10*time.Second)
		retry := s.now.Add(duty.ReloadAfter + time.Second)
		for _, p := range s.provers {
			p.forge = func(o *fleet.Offer) {
				if len(o.Loaded) > 0 && (!mended || s.now.Before(retry)) {
					o.Loaded, o.Broken = nil, map[duty.Digest]string{m.digest: "its weights are lost"}
				}
			}
		}
		s.idle(2 * time.Second)
		m.published = false
		s.planner.Try(s.now, m.digest)
		s.idle(time.Minute)
		onTrial := slices.ContainsFunc(s.planner.Snapshot().Batches, func(b report.BatchView) bool { return b.Trial })
		if m.published != mended || onTrial {
			t.Errorf("the weights are back: %t; it is published: %t; it is still on trial: %t", mended, m.published, onTrial)
		}
	}
}
