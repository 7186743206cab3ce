package plan

import (
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/shape"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/workload"
)

// These are the cases in which counting provers and requests, and not work, went wrong on real clusters.

var brisk = Config{Deadline: 40 * time.Second, Target: 5 * time.Second}

// steadily offers each model's rate, as the tenant of the same number.
func (s *sim) steadily(d time.Duration, rates ...float64) {
	for end := s.now.Add(d); s.now.Before(end); s.advance() {
		for i, rate := range rates {
			for range s.arrivals(rate) {
				s.submit(i, s.models[i])
			}
		}
	}
}

func (s *sim) expectOnTime() {
	s.Helper()
	s.drain()
	s.Log(s)
	if s.failed > 0 || s.quantile(0.99) >= s.config.Deadline.Seconds() {
		s.Error("accepted work was late")
	}
}

// expectSlack asks for a tenth of the deadline to spare, since real tasks' times vary more than simulated ones.
func (s *sim) expectSlack() {
	s.Helper()
	s.expectOnTime()
	if !s.hasSlack() {
		s.Error("nothing was accepted, or there was no time to spare")
	}
}

func (s *sim) hasSlack() bool {
	return len(s.latencies) > 0 && s.quantile(0.99) < 0.9*s.config.Deadline.Seconds()
}

func TestSmallProversBesideALargeOneMakeNothingLate(t *testing.T) {
	t.Parallel()
	for _, burst := range []time.Duration{time.Second, 6 * time.Second} {
		s := newCluster(t, 1, brisk, separate(1, 4))
		s.mustPublish(inCuts(1, 4, 0.01, 64))
		s.steadily(45*time.Second, 100)
		s.join(separate(4, 1)...)
		s.steadily(3*time.Second, 0)
		s.steadily(burst, 48_000/burst.Seconds())
		s.expectOnTime()
	}
}

// With nothing left to prove, the newcomers have not been timed when the burst comes.
func TestSmallProversThatJoinAnIdleClusterMakeNothingLate(t *testing.T) {
	t.Parallel()
	s := newCluster(t, 1, brisk, separate(1, 4))
	s.mustPublish(inCuts(1, 4, 0.01, 64))
	s.steadily(45*time.Second, 100)
	s.drain()
	s.join(separate(4, 1)...)
	s.steadily(3*time.Second, 0)
	s.steadily(6*time.Second, 8000)
	s.expectOnTime()
}

func TestProversThatShareCoresInSecretMakeNothingLate(t *testing.T) {
	t.Parallel()
	for _, provers := range [][]*simProver{crowd(8, 8), crowd(24, 8), crowd(24, 2), crowd(8, 1), crowd(10, 1), crowd(24, 1)} {
		provers[0].host.hidden = true
		s := newCluster(t, 1, brisk, provers)
		s.mustPublish(inCuts(1, 2, 0.01, 2))
		for range 3 {
			s.steadily(2*time.Minute, 1)
			s.steadily(3*time.Second, 20_000)
			s.expectOnTime()
		}
	}
}

// A coarse cut's tasks are long, and they slow down as each further prover starts on one.
func TestAFloodFromTheStartOnProversThatShareCoresInSecret(t *testing.T) {
	t.Parallel()
	flood := func(seed uint64, fixed, row float64) *sim {
		provers, host := separate(6, 2), &simHost{name: "shared", cores: 2, speed: 1, hidden: true}
		for _, p := range provers {
			p.host = host
		}
		s, m := newCluster(t, seed, brisk, provers), inCuts(1, fixed, row, 2, 4, 16)
		m.withKeys(fixed)
		s.mustPublish(m)
		s.run(800, 2*time.Minute)
		return s
	}
	const mostFixed, mostRow = 4, 0.008
	for _, fixed := range []float64{1, 2, mostFixed} {
		for _, row := range []float64{0.002, 0.003, 0.005, mostRow} {
			if fixed < mostFixed || row < mostRow {
				flood(1, fixed, row).expectSlack()
			}
		}
	}
	// The dearest model leaves less than a tenth to spare for one seed in twenty. It must be on time for all.
	const runs = 24
	tight := 0
	for seed := range uint64(runs) {
		s := flood(seed, mostFixed, mostRow)
		if s.expectOnTime(); !s.hasSlack() {
			tight++
		}
	}
	if tight > runs/8 {
		t.Errorf("%d seeds of %d had no time to spare", tight, runs)
	}
}

func TestAFloodOnThreeProversOfOneCoreUnderAShortDeadline(t *testing.T) {
	t.Parallel()
	for _, fixed := range []float64{2, 3, 4} {
		for _, row := range []float64{0.002, 0.003, 0.005} {
			s := newCluster(t, 1, Config{Deadline: 20 * time.Second, Target: 5 * time.Second}, separate(3, 1))
			a, b := inCuts(1, fixed, row, 2, 4, 8), inCuts(2, fixed, row, 2, 4, 8)
			s.mustPublish(a.withKeys(fixed), b.withKeys(fixed))
			for range 9 {
				s.steadily(5*time.Second, 1000, 0)
				s.steadily(5*time.Second, 0, 1000)
			}
			s.expectSlack()
		}
	}
}

// A prover's first slice in a large class hashes a key and touches new memory, which can take as long as the proof.
// The costs are those measured for 16 layers of 2,048 on a new virtual machine, and the speeds those of others.
func TestAFloodFromColdOnNewMachines(t *testing.T) {
	t.Parallel()
	for _, deadline := range []time.Duration{15 * time.Second, 20 * time.Second, 30 * time.Second} {
		for _, speed := range []float64{0.8, 1, 1.25, 1.6, 2} {
			for seed := range uint64(12) {
				provers := separate(3, 1)
				for _, p := range provers {
					p.host.speed, p.host.paging = speed, 2.5*speed
				}
				s := newCluster(t, seed, Config{Deadline: deadline, Target: 5 * time.Second}, provers)
				s.mustPublish(sixteenLayers())
				s.run(1500, 50*time.Second)
				s.expectOnTime()
			}
		}
	}
}

func sixteenLayers() *simModel {
	var classes [][]*shape.Class
	for _, n := range []float64{2, 4, 8, 16} {
		c := costs{slice: 0.1 + 1.2/n, sliceRow: 0.004 / n, endsRow: 0.0001, join: 0.45 + 0.15*min(n, 8), runRow: 0.0004}
		classes = append(classes, chain(int(n), 9, c, allSizes...))
	}
	return newSimModel(1, classes...).withKeys(2.2)
}

func TestAFullClusterMayLoseAFifthOfItsProvers(t *testing.T) {
	t.Parallel()
	s := newCluster(t, 1, prompt, with(faults{stall: 0.005}, separate(10, 2)))
	s.mustPublish(inCuts(1, 6, 0.01, 8, 64))
	s.run(10_000, 3*time.Minute)
	s.kill(s.provers[:2]...)
	s.reset()
	s.run(10_000, 2*time.Minute)
	s.expectOnTime()
}

func TestAVersionThatWasSlowOnceIsMeasuredAgainBesideOtherTraffic(t *testing.T) {
	t.Parallel()
	s := newCluster(t, 1, brisk, separate(2, 4))
	s.mustPublish(inCuts(1, 1, 0.001, 2))
	with(faults{stall: 1, hold: 8 * time.Second}, s.provers)
	s.mustPublish(inCuts(2, 1, 0.001, 2))
	with(faults{}, s.provers)
	s.steadily(time.Minute, 20, 0)
	s.steadily(time.Minute, 20, 1)
	s.reset()
	s.steadily(time.Minute, 20, 1)
	s.keptPromises()
}

func TestAFloodOfADearModelLeavesRoomForACheapOne(t *testing.T) {
	t.Parallel()
	s := newCluster(t, 1, brisk, separate(2, 4))
	s.mustPublish(inCuts(1, 2, 0.056, 8), inCuts(2, 1, 0.001, 2))
	s.steadily(3*time.Minute, 1000, 400)
	s.expectOnTime()
	if s.refused[1] > 0 {
		t.Errorf("a tenant that uses a twentieth of the capacity had %d of %d refused", s.refused[1], s.offered[1])
	}
}

// A gateway of one core takes over a second for a seal.
func TestFortyModelsAreServedOnTime(t *testing.T) {
	t.Parallel()
	for _, seal := range []time.Duration{100 * time.Millisecond, 1200 * time.Millisecond} {
		s, rates := newCluster(t, 1, prompt, separate(2, 4)), make([]float64, 40)
		s.commitTime = seal
		for i := range rates {
			m := inCuts(byte(i), 2, 0.0002, 2)
			m.Resident, rates[i] = 1<<20, 35.0/40
			s.mustPublish(m)
		}
		s.steadily(5*time.Minute, rates...)
		s.keptPromises()
	}
}

// Admission makes no room for a trial. This one has a third of a deadline's work, in long tasks.
func TestATrialDoesNotOvertakeAFullQueue(t *testing.T) {
	t.Parallel()
	s, rates := newCluster(t, 1, Config{Deadline: 40 * time.Second, Target: 5 * time.Second}, separate(1, 4)), make([]float64, 12)
	for i := range rates {
		rates[i] = 5
		s.mustPublish(inCuts(byte(i), 8, 0.01, 8))
	}
	s.steadily(time.Minute, rates...)
	s.reset()
	s.startPublishing(inCuts(99, 60, 0.01, 8))
	s.steadily(2*time.Minute, rates...)
	s.expectOnTime()
	if !s.models[len(rates)].published {
		t.Error("the trial never had its turn")
	}
}

// Requests are admitted behind a trial by its predicted cost, and only the trial shows how wrong that is.
func TestATrialThatIsDearerThanPredictedMakesNoRequestLate(t *testing.T) {
	t.Parallel()
	publishDear(t, separate(3, 4), 5, inCuts(2, 75, 0.01, 32), 16)
}

// publishDear publishes a model that costs so many times its prediction, beside a steady load of which none may be late.
func publishDear(t *testing.T, provers []*simProver, rate float64, dear *simModel, bias float64) {
	s := newCluster(t, 1, prompt, provers)
	s.mustPublish(scorer(1))
	s.steadily(30*time.Second, rate)
	dear.bias = bias
	s.startPublishing(dear)
	s.steadily(8*time.Minute, rate)
	if s.failed > 0 || s.quantile(1) > deadline.Seconds() || !dear.published {
		t.Errorf("published: %v; %v", dear.published, s)
	}
}

// Each of these batches is at risk in its turn, since its provers answer nothing.
func TestRequestsThatCannotBeProvedStopNoTrial(t *testing.T) {
	t.Parallel()
	s := newCluster(t, 1, prompt, separate(3, 4))
	s.mustPublish(scorer(1))
	for _, p := range s.provers {
		p.delay = func(a *workload.Attempt) time.Time {
			if a.Order.Kind == shape.Stack && !a.Order.Batch.Trial() {
				return never(a)
			}
			return s.now
		}
	}
	s.steadily(deadline, 0.05)
	s.startPublishing(inCuts(2, 5, 0.01, 32))
	s.steadily(4*deadline, 0.05)
	if !s.models[1].published {
		t.Error("the trial never had its turn")
	}
}

// One task of this trial takes the only core for most of a deadline, and is not interrupted.
func TestATrialsLongTaskMakesNoRequestLate(t *testing.T) {
	publishDear(t, separate(1, 1), 2, inCuts(99, 37.5, 0.01, 2), 8)
}
