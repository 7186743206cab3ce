package plan

import (
	"slices"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/demand"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/queue"
)

// The autoscaler here is Kubernetes' without its delay: every 15 s it sets the number of provers to the metric.
func TestAnAutoscalerFollowsTheTraffic(t *testing.T) {
	t.Parallel()
	spare := separate(200, 2)
	s := newPromptSim(t, spare[:1])
	live, spare := spare[:1:1], spare[1:]
	for _, phase := range []struct {
		rate        float64
		least, most int
		p99         float64 // no number of these provers keeps the target of 5 s at 1,600 a second
	}{{400, 10, 12, 5}, {1600, 24, 36, 10}, {100, 6, 7, 5}} {
		var counts []int
		for step := range 32 {
			if step == 20 {
				s.drain()
				s.reset()
			}
			s.run(phase.rate, 15*time.Second)
			wanted := s.planner.Snapshot().ProversWanted
			for ; len(live) < wanted; live, spare = append(live, spare[0]), spare[1:] {
				s.join(spare[0])
			}
			for ; len(live) > wanted; live = live[:len(live)-1] {
				s.kill(live[len(live)-1])
			}
			counts = append(counts, wanted)
		}
		s.keptPromises()
		t.Logf("at %v a second: %v provers, and then a p99 of %.1f s", phase.rate, counts, s.quantile(0.99))
		if last := counts[len(counts)-1]; last < phase.least || last > phase.most || sum(s.refused) > 0 || s.quantile(0.99) > phase.p99 {
			t.Errorf("at %v a second it settled on %d provers, and refused %v", phase.rate, last, sum(s.refused))
		}
	}
}

// newSmallExchange has the 60M model and two small ones, and has settled on the provers for 100 requests a second.
func newSmallExchange(t *testing.T, declared int) *autoscaled {
	t.Parallel()
	a := newAutoscaled(t, following, 2, 3, 4, prompt.Target, declared)
	a.steady(2*time.Minute, 100)
	a.reset()
	return a
}

func (a *autoscaled) idle(d time.Duration) {
	a.play(d, func(float64) { a.run(0, time.Second) })
}

func TestTheFigureIsSteadyUnderASteadyLoadAndFallsAfterIt(t *testing.T) {
	a := newSmallExchange(t, 0)
	a.steady(10*time.Minute, 100)
	if changes := len(slices.Compact(slices.Clone(a.figures))) - 1; changes > 2 || slices.Max(a.figures) > slices.Min(a.figures)+2 {
		t.Errorf("the figure changed %d times: %v", changes, a)
	}
	if a.idle(4 * time.Minute); len(a.bought) != 1 {
		t.Errorf("an idle cluster keeps %d provers", len(a.bought))
	}
}

func TestANewSchedulerAsksForAsManyProvers(t *testing.T) {
	a := newSmallExchange(t, 0)
	before := following(a.planner)
	a.handOver()
	if first := following(a.planner); first != before || before < 3 {
		t.Errorf("the figure went from %d to %d at the election", before, first)
	}
	if a.steady(3*time.Minute, 100); slices.Min(a.figures) < before-1 || slices.Max(a.figures) > before+2 {
		t.Errorf("the figure was %d, and then: %v", before, a)
	}
}

func TestRefusalsBringProversBackFromNone(t *testing.T) {
	a := newSmallExchange(t, 0)
	a.soldOut = true
	a.lose(a.bought...)
	a.idle(4 * time.Minute)
	a.handOver()
	a.soldOut = false
	a.steady(startTime-time.Second, 1000)
	if len(a.bought) < 3 || sum(a.refused) == 0 {
		t.Errorf("with every request refused: %v", a)
	}
	a.steady(3*time.Minute, 1000)
	a.reset()
	if a.steady(time.Minute, 1000); sum(a.refused) > 0 || a.live().p99 > prompt.Target.Seconds() {
		t.Errorf("four minutes later: %v", a)
	}
}

func TestAShortTargetAsksForMoreProvers(t *testing.T) {
	t.Parallel()
	wanted := func(within time.Duration) int {
		s := newExchange(t, 6, 6, 4)
		for end := s.now.Add(40 * time.Second); s.now.Before(end); s.advance() {
			for range s.arrivals(120) {
				s.submitAs(s.rand.IntN(tenants), s.models[1+s.rand.IntN(6)], service.Live, within)
			}
		}
		return following(s.planner)
	}
	if short, long := wanted(time.Second), wanted(20*time.Second); short < 3*long {
		t.Errorf("it wants %d provers at a target of 1 s, and %d at 20 s", short, long)
	}
}

func TestARefusedFloodBuysABoundedNumberOfProvers(t *testing.T) {
	a := newSmallExchange(t, 0)
	before := following(a.planner)
	a.play(8*time.Minute, func(float64) {
		a.planner.Refused(a.now, a.models[0].digest, 1_000_000)
		if a.submitJob(0, a.models[0], service.Standard, 10_000_000, deadline) != nil {
			t.Fatal("a job of 17 core-hours was admitted as standard")
		}
		a.trade(time.Second, 40, 60)
	})
	if most := slices.Max(a.figures); most <= before || most > 2*before+7 {
		t.Errorf("the figure was %d, and then: %v", before, a)
	}
}

func TestJobsThatAGatewayTakesBackBuyNothing(t *testing.T) {
	a := newSmallExchange(t, 4000)
	before := following(a.planner)
	a.play(time.Minute, func(float64) {
		ask := service.Ask{Tenant: "0", Model: a.models[0].digest, Class: service.Bulk, Count: 50_000_000, Within: time.Hour, Job: "over its rate"}
		if verdict := a.planner.AdmitJob(a.now, ask); !verdict.Admitted {
			t.Fatal("there was no room for the job")
		}
		a.trade(time.Second, 40, 60)
		a.planner.ReleaseJob(queue.Key{Tenant: ask.Tenant, ID: ask.Job})
	})
	if slices.Max(a.figures) > before+2 {
		t.Errorf("the figure was %d, and then: %v", before, a)
	}
}

func TestARefusedJobAsksForTheProversThatItNeeds(t *testing.T) {
	a := newSmallExchange(t, 0)
	a.idle(4 * time.Minute)
	var job *simJob
	refusals := 0
	a.play(12*time.Minute, func(float64) {
		if job == nil && a.now.Unix()%60 == 0 { // the longest Retry-After
			if job = a.submitJob(0, a.models[0], service.Bulk, 150_000, 5*time.Minute); job == nil {
				refusals++
			}
		}
		a.run(0, time.Second)
	})
	if refusals == 0 || job == nil || job.ended.IsZero() || job.ended.After(job.Due) {
		t.Errorf("after %d refusals the job is %+v: %v", refusals, job, a)
	}
}

func (a *autoscaled) finished(jobs []*simJob) {
	a.Helper()
	for _, j := range jobs {
		if j.ended.IsZero() || j.ended.After(j.Due) {
			a.Errorf("job %s had %d of %d lines done when it was due: %v", j.Key.ID, j.decided, j.lines, a)
		}
	}
}

func TestBulkWorkIsAdmittedAgainstTheDeclaredCores(t *testing.T) {
	const within, declared = 7 * time.Minute, 80
	a := newSmallExchange(t, declared)
	jobs := a.submitBulk(100, within)
	present := newAutoscaled(t, following, 2, len(a.bought), 4, prompt.Target, 0)
	present.steady(5*time.Second, 100)
	if few := len(present.submitBulk(100, within)); len(jobs) <= few || len(jobs) == 100 {
		t.Fatalf("%d jobs were admitted on the declared cores, and %d on the present ones", len(jobs), few)
	}
	a.steady(within, 100)
	if a.finished(jobs); sum(a.refused) > 0 || slices.Max(a.figures)*4 > declared {
		t.Errorf("other work was refused, or too much was bought: %v", a)
	}
	t.Log(len(jobs), "jobs:", a)
}

func TestBulkWorkIsAdmittedWithNoProversIfCoresAreDeclared(t *testing.T) {
	for name, declared := range map[string]int{"declared": 40, "undeclared": 0} {
		t.Run(name, func(t *testing.T) {
			a := newSmallExchange(t, declared)
			a.drain()
			a.lose(a.bought...)
			a.run(0, 10*time.Second)
			a.handOver()
			a.run(0, 2*time.Second)
			jobs := a.submitBulk(2, 6*time.Minute)
			if want := min(declared, 2); len(jobs) != want {
				t.Fatalf("%d jobs were admitted, want %d", len(jobs), want)
			}
			a.idle(6 * time.Minute)
			a.finished(jobs)
		})
	}
}

func TestDeclaredCoresThatDoNotComeAreReportedAndNotCountedOn(t *testing.T) {
	a := newSmallExchange(t, 400)
	a.soldOut = true
	if len(a.submitBulk(200, time.Hour)) < 200 {
		t.Fatal("the jobs were refused")
	}
	missing := func() int { return a.planner.Summary().ProversMissing }
	if a.steady(demand.Lead, 100); missing() > 0 || sum(a.refused) > 0 {
		t.Errorf("%d provers are missing before they are due: %v", missing(), a)
	}
	a.steady(demand.Lead+5*time.Second, 100)
	a.handOver()
	a.steady(5*time.Second, 100)
	if missing() == 0 || len(a.submitBulk(1, time.Hour)) > 0 {
		t.Errorf("%d provers are missing, or another job was admitted on them: %v", missing(), a)
	}
	a.soldOut = false
	if a.steady(2*time.Minute, 100); missing() > 0 || len(a.submitBulk(1, time.Hour)) == 0 {
		t.Errorf("%d provers are still missing, or a job was refused: %v", missing(), a)
	}
}

func TestTheFigureKeepsTheProversThatHoldTheVersions(t *testing.T) {
	t.Parallel()
	a := newAutoscaled(t, following, 0, 9, 4, 20*time.Second, 0)
	for id := range byte(8) {
		m := smallModel(1 + id)
		m.Resident = a.provers[0].offer().VersionMemory * 9 / 20
		a.mustPublish(m)
	}
	inTurn := func(float64) {
		a.submit(0, a.models[1+int(a.now.Unix()%8)])
		a.run(0, time.Second)
	}
	a.play(10*time.Second, inTurn) // until the gateways have a grant for each
	a.reset()
	a.play(6*time.Minute, inTurn)
	if sum(a.refused) > 0 || len(a.bought) < 4 || len(a.bought) > 6 {
		t.Error(a)
	}
}
