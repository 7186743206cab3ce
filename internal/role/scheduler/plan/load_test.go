package plan

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/command"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/shape"
)

// layouts are clusters that can carry 400 requests a second of the large model.
var layouts = map[string]func() []*simProver{
	"8 provers sharing 16 cores": func() []*simProver { return crowd(8, 16) },
	"8 provers sharing 32 cores": func() []*simProver { return crowd(8, 32) },
	"8 provers of 4 cores":       func() []*simProver { return separate(8, 4) },
	"16 provers of 8 cores":      func() []*simProver { return separate(16, 8) },
	"4 provers of 4 cores":       func() []*simProver { return separate(4, 4) },
	"60 provers of 4 cores":      func() []*simProver { return separate(60, 4) },
	"200 provers of 1 core":      func() []*simProver { return separate(200, 1) },
}

func eachLayout(t *testing.T, f func(t *testing.T, provers func() []*simProver)) {
	for name, provers := range layouts {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f(t, provers)
		})
	}
}

func TestColdClusterTakesThePeakInLargeBatches(t *testing.T) {
	t.Parallel()
	eachLayout(t, func(t *testing.T, provers func() []*simProver) {
		s := newSim(t, large, 1, with(faults{stall: 0.005}, provers()))
		s.run(400, 5*time.Minute)
		if s.padding > 0 {
			t.Errorf("%d rows of padding under sustained load", s.padding)
		}
		s.keptPromises()
		if s.cost() > 0.021 {
			t.Error("batches were smaller than they could have been")
		}
	})
}

func TestWrongPredictionsAreMeasuredAway(t *testing.T) {
	t.Parallel()
	for _, bias := range []float64{0.2, 5} {
		s := newSim(t, large, bias, separate(int(20*bias), 4))
		s.run(400, 5*time.Minute)
		s.keptPromises()
	}
}

func TestDailyAverageStepsToThePeak(t *testing.T) {
	t.Parallel()
	eachLayout(t, func(t *testing.T, provers func() []*simProver) {
		s := newSim(t, large, 1, provers())
		s.run(35, 5*time.Minute+40*time.Second)
		t.Log(s)
		if s.cost() > 0.05 {
			t.Error("idle cores were filled with small batches")
		}
		s.run(400, 3*time.Minute)
		s.keptPromises()
	})
}

func TestLoneRequestStartsAtOnce(t *testing.T) {
	t.Parallel()
	s := newSim(t, large, 1, crowd(8, 32))
	for range 3 {
		s.submit(0, s.models[0])
		s.drain()
	}
	s.keptPromises()
	if s.quantile(1) > 2.5 {
		t.Error("a lone request waited")
	}
}

func TestClientThatWaitsForItsResultsIsNotKeptWaiting(t *testing.T) {
	t.Parallel()
	s := newSim(t, large, 1, crowd(8, 32))
	for range 3 {
		s.run(1000, 200*time.Millisecond)
		s.drain()
	}
	s.keptPromises()
	if s.quantile(1) > 4 {
		t.Error("a burst waited for requests that were not coming")
	}
}

func TestTrickleOnTwoCores(t *testing.T) {
	t.Parallel()
	s := newSim(t, large, 1, crowd(8, 2))
	s.run(1, 10*time.Minute)
	s.keptPromises()
}

// throughput is the capacity that a cluster says it has once it has been under load.
func throughput(t *testing.T, provers []*simProver) float64 {
	s := newSim(t, large, 1, provers)
	s.run(5000, 3*time.Minute)
	return s.planner.Snapshot().Models[0].Capacity
}

func TestStallsHardlyMoveTheTail(t *testing.T) {
	t.Parallel()
	provers := func() []*simProver { return separate(8, 2) }
	rate := 0.8 * throughput(t, provers())
	var p99 []float64
	for _, stall := range []float64{0, 0.005} {
		s := newSim(t, large, 1, with(faults{stall: stall}, provers()))
		s.run(rate, 10*time.Minute)
		s.keptPromises()
		p99 = append(p99, s.quantile(0.99))
	}
	if p99[1] > 1.25*p99[0] {
		t.Errorf("p99 went from %.1f s to %.1f s", p99[0], p99[1])
	}
}

func TestSchedulerAndATenthOfTheProversDie(t *testing.T) {
	t.Parallel()
	rate := 0.8 * throughput(t, separate(10, 2))
	for after := 100 * time.Second; after < 125*time.Second; after += 4 * time.Second {
		t.Run(fmt.Sprint(after), func(t *testing.T) {
			t.Parallel()
			s := newSim(t, large, 1, with(faults{stall: 0.005}, separate(10, 2)))
			s.run(rate, after)
			s.kill(s.provers[3])
			s.failOver(rate)
			s.run(rate, 5*time.Minute-after)
			s.drain()
			t.Log(s)
			if s.failed > 0 || s.quantile(0.99) >= deadline.Seconds() || sum(s.refused) > 0.01*sum(s.offered) {
				t.Error("work was refused, failed or late")
			}
		})
	}
}

func TestTenfoldOverload(t *testing.T) {
	t.Parallel()
	for name, provers := range map[string]func() []*simProver{
		"shared":   func() []*simProver { return crowd(8, 8) },
		"separate": func() []*simProver { return separate(8, 2) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rate := throughput(t, provers())
			s := newSim(t, large, 1, with(faults{stall: 0.005}, provers()))
			s.run(10*rate, 2*time.Minute)
			t.Log(s)
			if s.quantile(0.99) >= deadline.Seconds() {
				t.Error("a cold cluster accepted too much")
			}
			s.reset()
			s.run(10*rate, 10*time.Minute)
			delivered := float64(len(s.latencies)) / 600
			t.Logf("%.0f of %.0f a second: %v", delivered, rate, s)
			if delivered < 0.9*rate || s.quantile(0.99) >= deadline.Seconds() {
				t.Error("too little was delivered on time")
			}
			// Here every tenant asks for more than a fortieth, so all should get the same.
			for tenant := range tenants {
				if got := float64(s.offered[tenant]-s.refused[tenant]) / 600; got < 0.75*rate/tenants {
					t.Errorf("tenant %d got %.1f a second", tenant, got)
				}
			}
		})
	}
}

func TestBulkUploadShutsNobodyOut(t *testing.T) {
	t.Parallel()
	s := newSim(t, large, 1, separate(4, 2))
	const bulkRate = 4000
	for range 5 * time.Minute / step {
		for range bulkRate * step / time.Second {
			s.submit(0, s.models[0])
		}
		s.run(100, step)
	}
	s.drain()
	t.Log(s)
	if sum(s.refused) > float64(s.refused[0]) || s.quantile(0.99) >= deadline.Seconds() {
		t.Errorf("refusals by tenant: %v", s.refused)
	}
}

func TestEveryProverCheatsALittle(t *testing.T) {
	t.Parallel()
	s := newSim(t, large, 1, with(faults{stall: 0.005, corrupt: 0.02, lie: 0.01}, separate(8, 4)))
	s.run(400, 10*time.Minute)
	s.keptPromises()
}

func TestCheatsAreBannedAndNobodyElseIsBlamed(t *testing.T) {
	t.Parallel()
	provers := separate(12, 4)
	provers[0].faults, provers[5].faults, provers[6].faults = faults{lie: 1}, faults{lie: 0.5}, faults{corrupt: 1}
	provers[9].faults = faults{stall: 1}
	s := newSim(t, large, 1, provers)
	s.run(400, 10*time.Minute)
	s.keptPromises()
	for i, p := range provers {
		if cheats := i == 0 || i == 5 || i == 6; cheats != (s.incidents[command.Cheated][p.name] > 0) || cheats != (s.incidents[command.Banned][p.name] > 0) {
			t.Errorf("%s was blamed %d times and banned %d", p.name, s.incidents[command.Cheated][p.name], s.incidents[command.Banned][p.name])
		}
	}
}

// BenchmarkThousandProvers is a simulation: task times stand in for proving. It
// reports the share of a core that the state machine takes at 400 requests a
// second, which leaves out the network and verifying.
func BenchmarkThousandProvers(b *testing.B) {
	for b.Loop() {
		s := newSim(b, large, 1, with(faults{stall: 0.005}, separate(1000, 1)))
		s.run(400, 5*time.Minute)
		b.ReportMetric(s.thinking.Seconds()/300, "cores")
		s.keptPromises()
	}
}

func TestLatenessDoesNotShrinkBatches(t *testing.T) {
	t.Parallel()
	s := newSim(t, large, 1, separate(4, 2))
	s.run(200, 2*time.Minute)
	s.bias = 3 // something else takes two thirds of the cores
	s.reset()
	s.run(200, 5*time.Minute)
	s.drain()
	t.Log(s)
	if s.failed > 0 || s.classes[16]+s.classes[64]+s.classes[256] > 2 || s.cost() > 0.095 {
		t.Error("the cluster spent itself on fixed costs")
	}
}

func TestTaskThatNeedsAProverToItselfDoesNotRuleOutLargerBatches(t *testing.T) {
	t.Parallel()
	s := newSim(t, large, 1, separate(4, 2))
	for _, c := range s.models[0].Classes {
		c.Memory, c.Nodes[len(c.Nodes)-2].Memory = 9<<29, 9<<29
	}
	s.run(100, 2*time.Minute)
	s.keptPromises()
}

func TestDeadlineThatOneBatchNearlyFills(t *testing.T) {
	t.Parallel()
	s := newSim(t, large, 1, separate(200, 1))
	s.reconfigure(16 * time.Second)
	s.run(400, 2*time.Minute)
	s.keptPromises()
}

// BenchmarkCapacityPerCore is a simulation too.
func BenchmarkCapacityPerCore(b *testing.B) {
	// Tasks cost twice what is predicted, which is about what the 60M model does.
	for _, provers := range []int{50, 200} {
		b.Run(fmt.Sprint(provers), func(b *testing.B) {
			for b.Loop() {
				s := newSim(b, large, 2, with(faults{stall: 0.005}, separate(provers, 1)))
				s.run(40*float64(provers), 2*time.Minute)
				s.reset()
				s.run(40*float64(provers), 5*time.Minute)
				b.Log(s)
				b.ReportMetric(float64(len(s.latencies))/300/float64(provers), "results/core-s")
			}
		})
	}
}

func TestLightTenantsRideOutASurge(t *testing.T) {
	t.Parallel()
	for _, limit := range []time.Duration{20 * time.Second, deadline} {
		s := newSim(t, costs{slice: 0.02, sliceRow: 0.00002, join: 0.1}, 1, separate(1, 2))
		s.reconfigure(limit)
		s.run(100, limit)
		rate := s.planner.Snapshot().Models[0].Capacity
		s.reset()
		// The provers' speed wanders by a fifth, as on a shared machine.
		for range 16 {
			s.bias = 0.8 + 0.4*s.rand.Float64()
			s.run(2*rate, limit/4)
		}
		// The light are those who asked for under two thirds of an equal part of what was admitted.
		var offered, refused int
		for tenant := range tenants {
			if float64(s.offered[tenant]) < (sum(s.offered)-sum(s.refused))/tenants*2/3 {
				offered, refused = offered+s.offered[tenant], refused+s.refused[tenant]
			}
		}
		t.Logf("deadline %v: %d of the light tenants' %d refused; the heaviest got %d of %.0f", limit, refused, offered, s.offered[0]-s.refused[0], sum(s.offered)-sum(s.refused))
		t.Log(s)
		if refused > offered/100 {
			t.Fail()
		}
	}
}

func TestOverloadOfAClusterThatIsSlowAndErratic(t *testing.T) {
	t.Parallel()
	s := newSim(t, costs{slice: 0.35, sliceRow: 0.00013, join: 1.5}, 1, with(faults{stall: 0.005}, separate(3, 1)))
	for range 60 {
		s.bias = 0.8 + 0.6*s.rand.Float64()
		s.run(1000, 20*time.Second)
	}
	t.Log(s)
	if s.classes[16]+s.classes[64]+s.classes[256]+s.classes[512] > 0 || s.quantile(0.99) >= deadline.Seconds() {
		t.Error("batches were small, or late")
	}
}

// Here the trial, which is all fixed cost, makes rows seem four times as dear as they are.
func TestCapacityIsLearnedFromAMisleadingTrial(t *testing.T) {
	t.Parallel()
	s, m := newCluster(t, 1, thrifty, with(faults{stall: 0.005}, separate(8, 4))), newSimModel(1, chain(64, 5, large, allSizes[2:]...))
	m.bias, m.surcharge = 2, 3
	s.mustPublish(m)
	s.run(1000, 3*time.Minute)
	t.Log(s)
	s.reset()
	s.run(1000, 10*time.Minute)
	// The largest class costs 0.044 core-seconds a result.
	t.Log(s)
	if s.cost() > 0.05 || s.quantile(0.99) >= deadline.Seconds() {
		t.Error("batches stayed small, or were late")
	}
}

func TestClusterRecoversFromASlowSpell(t *testing.T) {
	t.Parallel()
	for _, slow := range []float64{4, 6, 8} {
		s := newSim(t, costs{slice: 0.3, sliceRow: 0.0002, endsRow: 0.001, join: 1.5, runRow: 0.001}, 1, separate(8, 4))
		s.reconfigure(30 * time.Second)
		s.run(400, time.Minute)
		s.bias = slow
		s.run(400, time.Minute)
		s.bias = slow / 2
		s.reset()
		s.run(400, 2*time.Minute)
		t.Log(s)
		if s.classes[16]+s.classes[64] > 2 {
			t.Errorf("slowed %v times and then half that, it proved batches of 16", slow)
		}
		s.bias = 1
		s.run(400, 45*time.Second)
		s.reset()
		s.run(400, time.Minute)
		s.keptPromises()
	}
}

func TestTheQueueLeftByAnOverloadIsProvedInLargeBatches(t *testing.T) {
	t.Parallel()
	s := newSim(t, large, 0.5, separate(24, 1))
	// With no larger batches than these, much of the backlog is still queued when the load stops.
	s.models[0].Classes = slices.DeleteFunc(s.models[0].Classes, func(c *shape.Class) bool { return c.Rows > 4096 })
	s.elect()
	s.run(4000, 150*time.Second)
	s.reset()
	s.drain()
	t.Log(s)
	if s.failed > 0 || s.quantile(1) >= deadline.Seconds() || s.classes[16]+s.classes[64]+s.classes[256] > 2 {
		t.Error("it was nibbled at")
	}
}

// A real scheduler for 200 provers did little but collect garbage once 335,000 requests were open.
func TestOverloadOfALargeClusterFitsTheSchedulersMemory(t *testing.T) {
	t.Parallel()
	s := newSim(t, large, 1, separate(50, 8))
	for range 25 {
		if s.run(40_000, time.Second); len(s.open) > 250_000 {
			t.Fatalf("%d requests are open", len(s.open))
		}
	}
	if len(s.open) < 100_000 {
		t.Errorf("only %d requests are open", len(s.open))
	}
}

// The backlog must level off, and not creep up for as long as the overload lasts.
func TestOverloadOfTwoHundredProversLevelsOff(t *testing.T) {
	t.Parallel()
	s := newCluster(t, 1, prompt, with(faults{stall: 0.005}, separate(200, 1)))
	s.bias, s.commitTime = 4, time.Second
	s.mustPublish(newSimModel(1, chain(64, 5, large, allSizes[2:]...)))
	var worst []float64
	for range 3 {
		s.reset()
		s.run(10_000, 90*time.Second)
		t.Log(s)
		if worst = append(worst, s.quantile(1)); s.failed > 0 || s.quantile(0.99) >= deadline.Seconds() {
			t.Error("accepted work was late")
		}
	}
	if worst[2] > 1.1*worst[1] {
		t.Error("the latency was still rising:", worst)
	}
}
