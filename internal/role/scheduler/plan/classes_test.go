package plan

import (
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/admission"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/clock"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/command"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/fleet"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/shape"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/workload"
)

const night = 24 * time.Hour

// mustSubmitJob submits a job for the first model.
func (s *sim) mustSubmitJob(tenant int, class service.Class, lines int, within time.Duration) *simJob {
	s.Helper()
	j := s.submitJob(tenant, s.models[0], class, lines, within)
	if j == nil {
		s.Fatalf("a %v job of %d lines was refused", class, lines)
	}
	return j
}

func TestOneTenantsWorkKeepsNoOthersLiveRequestsWaiting(t *testing.T) {
	t.Parallel()
	flood := func(class service.Class, within time.Duration) func(*sim) {
		return func(s *sim) {
			for range s.arrivals(20_000) {
				s.submitAs(0, s.models[0], class, within)
			}
		}
	}
	files := func(class service.Class, within time.Duration) func(*sim) {
		return func(s *sim) {
			for range s.arrivals(1) {
				s.submitJob(0, s.models[0], class, 20_000, within)
			}
		}
	}
	for name, more := range map[string]func(*sim){
		"live requests": flood(service.Live, prompt.Target), "standard requests": flood(service.Standard, deadline),
		"live jobs": files(service.Live, prompt.Target), "standard jobs": files(service.Standard, deadline), "bulk jobs": files(service.Bulk, night),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newExchange(t, 2, 9, 4)
			s.trade(10*time.Second, 100, 0)
			for range 2 * time.Minute / step {
				more(s)
				s.trade(step, 100, 0)
			}
			others, own := s.waits(func(k kind) bool { return k.tenant != "0" }), s.waits(func(k kind) bool { return k.tenant == "0" })
			t.Logf("the others: %v; its own: %v; %v", others, own, s)
			if others.p99 > prompt.Target.Seconds() || sum(s.refused) > float64(s.refused[0]) {
				t.Error("the others were late or refused")
			}
			// Its rows alone would take all 36 cores at 6,000 a second.
			if own.n < 3000*120 || own.slowest > deadline.Seconds() && name != "bulk jobs" {
				t.Error("its own work was slow or late")
			}
		})
	}
}

// On the two provers, a live task can't avoid the bulk ones, so those must be paused.
func TestBulkWorkHardlyMovesLiveWaits(t *testing.T) {
	t.Parallel()
	newMachine(t, 2, 4).addBulkToLive(2000)
	newExchange(t, 2, 2, 8).addBulkToLive(1000)
}

// addBulkToLive expects so many bulk results a second.
func (s *sim) addBulkToLive(rate int) {
	measure := func() waits {
		s.trade(20*time.Second, 200, 0)
		s.reset()
		s.trade(time.Minute, 200, 0)
		return s.waitsOf(service.Live)
	}
	alone := measure()
	for range 5 {
		s.mustSubmitJob(0, service.Bulk, 100_000, night)
	}
	beside := measure()
	if s.Log(alone, beside, s); beside.p50 > 1.05*alone.p50 || beside.p99 > 1.1*alone.p99 || s.waitsOf(service.Bulk).n < rate*60 {
		s.Error("live work was slowed, or bulk work starved")
	}
}

func TestATenantsFilesDoNotHaveItsOwnLiveRequestsRefused(t *testing.T) {
	t.Parallel()
	s, refused := newExchange(t, 0, 3, 4), 0
	for range 90 {
		for tenant := range 3 {
			if s.submitJob(tenant, s.models[0], service.Standard, 5000, deadline) == nil {
				refused++
			}
		}
		s.steadily(time.Second, 100)
	}
	files := map[string]int{}
	for _, j := range s.jobs {
		files[j.Key.Tenant]++
	}
	if s.keptPromises(); refused == 0 || 2*min(files["0"], files["1"], files["2"]) < max(files["0"], files["1"], files["2"]) {
		t.Errorf("%d files were refused, and the tenants got %v", refused, files)
	}
}

func TestStandardWorkWaitsForLargeBatches(t *testing.T) {
	t.Parallel()
	var cost [service.Classes]float64
	for class, rates := range map[service.Class][2]float64{service.Live: {35, 0}, service.Standard: {0, 35}} {
		s := newExchange(t, 0, 8, 4)
		for end := s.now.Add(3 * time.Minute); s.now.Before(end); s.advance() {
			for range s.arrivals(rates[class]) {
				s.submitAs(0, s.models[0], class, 0)
			}
		}
		s.keptPromises()
		cost[class] = s.cost()
	}
	// Live batches have grown too, so the cost of standard work has a bound of its own.
	if 3*cost[service.Standard] > cost[service.Live] || cost[service.Standard] > 0.0115 {
		t.Error("core-seconds by class:", cost)
	}
}

func TestLaterRowsFillALiveBatchsPadding(t *testing.T) {
	t.Parallel()
	s := newPromptSim(t, separate(8, 4))
	for end := s.now.Add(time.Minute); s.now.Before(end); s.advance() {
		if s.now.Sub(epoch)%(2*time.Second) == 0 {
			for range 50 {
				s.submit(0, s.models[0])
			}
		}
		s.submitAs(1, s.models[0], service.Standard, deadline)
	}
	if t.Log(s); s.classes[64] < 25 || s.padding > 64 {
		t.Error("live batches were padded while standard requests waited")
	}
}

func TestAFileOnAnIdleClusterStartsAtOnce(t *testing.T) {
	t.Parallel()
	s := newExchange(t, 0, 8, 4)
	for class, within := range []time.Duration{prompt.Target, deadline, night} {
		for _, lines := range []int{1, 300, 5000} {
			j := s.mustSubmitJob(0, service.Class(class), lines, within)
			if s.run(0, 8*time.Second); j.ended.IsZero() {
				t.Errorf("%d of a %v job's %d lines are done", j.decided, j.Class, lines)
			}
		}
	}
}

// A batch for each would take two minutes.
func TestManySmallFilesAreChargedOneBatch(t *testing.T) {
	t.Parallel()
	s := newExchange(t, 0, 1, 4)
	for range 200 {
		s.mustSubmitJob(0, service.Standard, 3, deadline)
	}
	s.keptPromises()
}

func TestTenMillionLinesWaitInFlatMemoryAndStarveNoOtherFile(t *testing.T) {
	t.Parallel()
	s := newExchange(t, 1, 8, 4)
	for range 100 {
		s.mustSubmitJob(0, service.Bulk, 100_000, night)
	}
	s.run(0, 20*time.Second)
	same, other := s.mustSubmitJob(1, service.Bulk, 40_000, night), s.submitJob(2, s.models[1], service.Bulk, 100_000, night)
	for range time.Minute / step {
		if s.run(0, step); len(s.open) > 100_000 {
			t.Fatal(len(s.open), "lines are loaded")
		}
	}
	if t.Log(s); same.ended.IsZero() || other.ended.IsZero() || s.jobs[0].ended.IsZero() || s.planner.Snapshot().Open < 9_500_000 {
		t.Errorf("the first jobs of the tenants have %d, %d and %d lines done", s.jobs[0].decided, same.decided, other.decided)
	}
}

func TestBulkJobsShareFullBatches(t *testing.T) {
	t.Parallel()
	s := newExchange(t, 1, 8, 4)
	for range 10 {
		s.mustSubmitJob(0, service.Bulk, 5000, night)
		s.steadily(5*time.Second, 0, 50)
	}
	s.steadily(15*time.Second, 0, 50)
	if t.Log(s); s.classes[4096]+2*s.classes[8192] < 50_000/4096-1 {
		t.Error("each job's last lines had a batch of their own")
	}
}

// A row takes 0.006 core-seconds, a tenth of which is for running it a second time.
func TestABusyClusterRunsBulkRowsOnce(t *testing.T) {
	t.Parallel()
	s := newExchange(t, 0, 4, 4)
	for range 5 {
		s.mustSubmitJob(0, service.Bulk, 100_000, night)
	}
	s.run(0, 40*time.Second)
	s.reset()
	s.run(0, 2*time.Minute)
	if t.Log(s); s.cost() > 0.0063 || s.coreSeconds < 0.9*16*120 {
		t.Error("it was dearer than that, or provers were idle")
	}
}

func TestAKeeperCannotHoldItsBatch(t *testing.T) {
	t.Parallel()
	s := newExchange(t, 0, 4, 4)
	hoarder := s.provers[0]
	hoarder.delay = func(a *workload.Attempt) time.Time {
		if a.Batch.Whole && a.Kind == shape.Slice {
			return s.now.Add(time.Hour)
		}
		return s.now
	}
	for range 30 {
		s.mustSubmitJob(0, service.Standard, 5000, deadline)
		s.run(0, 5*time.Second)
	}
	if s.keptPromises(); s.incidents[command.Straggled][hoarder.name] < 3 || s.quantile(1) > deadline.Seconds()/2 {
		t.Error("it kept no batch, or made one overdue")
	}
}

func TestABulkJobThatIsDueSoonGoesFirst(t *testing.T) {
	t.Parallel()
	s := newExchange(t, 0, 3, 4)
	for tenant := range 5 {
		s.mustSubmitJob(tenant, service.Bulk, 100_000, night)
	}
	s.run(0, 20*time.Second)
	if s.submitJob(5, s.models[0], service.Bulk, 100_000, 30*time.Second) != nil {
		t.Error("a job was admitted that needs a minute, and is due in half of one")
	}
	j := s.mustSubmitJob(5, service.Bulk, 100_000, 3*time.Minute)
	if s.submitJob(6, s.models[0], service.Bulk, 70_000, 165*time.Second) != nil {
		t.Error("a job was admitted that would make another late")
	}
	if s.run(0, 2*time.Minute); j.ended.IsZero() {
		t.Errorf("%d of its lines were done in time", j.decided)
	}
}

// Each job is about the largest that is admitted beside a light live load.
func TestAnAcceptedBulkJobIsOnTimeThoughTheOtherClassesGrow(t *testing.T) {
	t.Parallel()
	const within = 4 * time.Minute
	for _, class := range []service.Class{service.Live, service.Standard} {
		s := newExchange(t, 0, 3, 2)
		s.trade(time.Minute, 10, 0)
		most := s.planner.AdmitJob(s.now, service.Ask{Tenant: "0", Job: "all", Class: service.Bulk, Count: 1_000_000, Within: within}).Busy.Fit
		j := s.mustSubmitJob(0, service.Bulk, most*95/100, within)
		for s.reset(); s.now.Before(j.Due); s.trade(step, 10, 0) {
			for range s.arrivals(1500) {
				s.submitAs(1, s.models[0], class, 0)
			}
		}
		if t.Log(j.lines, j.Due.Sub(j.ended), s); j.ended.IsZero() {
			t.Errorf("beside a %v flood, %d of %d lines were done in time", class, j.decided, j.lines)
		}
		if sum(s.refused) > float64(s.refused[1]) || s.refused[1] == s.offered[1] {
			t.Errorf("beside a %v flood, light live work was refused, or all of the flood", class)
		}
	}
}

func TestABulkJobThatCannotBeOnTimeHasNothingRefused(t *testing.T) {
	t.Parallel()
	s := newExchange(t, 0, 6, 1)
	s.run(500, 30*time.Second)
	s.drain()
	s.run(0, 2*time.Minute)
	s.mustSubmitJob(0, service.Bulk, 100_000, 6*time.Minute)
	s.kill(s.provers[1:]...)
	s.run(0, 2*fleet.Silence)
	s.mustSubmitJob(1, service.Standard, 100, deadline)
}

func TestBulkFailsOnlyIfItCannotBeProved(t *testing.T) {
	t.Parallel()
	s := newCluster(t, 1, Config{Deadline: 10 * time.Second, Target: time.Second}, separate(2, 4))
	s.mustPublish(smallModel(1))
	lifespan := (clock.FailMark + 2) * s.config.Deadline
	bulk, standard := s.mustSubmitJob(0, service.Bulk, 50_000, time.Minute), s.mustSubmitJob(0, service.Standard, 9000, s.config.Deadline)
	s.kill(s.provers...)
	if s.run(0, lifespan); s.failed > 0 {
		t.Errorf("with no provers, %d lines failed", s.failed)
	}
	s.join(s.provers...)
	if s.run(0, time.Minute); s.failed > 0 || standard.ended.IsZero() || bulk.ended.IsZero() {
		t.Errorf("%d of the late job's lines are done", bulk.decided)
	}
	for _, p := range s.provers {
		p.fails = func(a *workload.Attempt) bool { return !a.Order.Batch.Trial() }
	}
	hopeless := s.mustSubmitJob(0, service.Bulk, 10, night)
	if s.run(0, lifespan); hopeless.ended.IsZero() {
		t.Error("lines that can't be proved have no outcome")
	}
}

// Provers often straggle or fail a task just before they are lost.
func TestStuckBulkOutlastsTheLossOfItsProvers(t *testing.T) {
	t.Parallel()
	s := newCluster(t, 1, Config{Deadline: 10 * time.Second, Target: time.Second}, separate(2, 4))
	s.mustPublish(smallModel(1))
	failing := true
	for _, p := range s.provers {
		p.fails = func(a *workload.Attempt) bool { return failing && !a.Order.Batch.Trial() }
	}
	bulk := s.mustSubmitJob(0, service.Bulk, 10, night)
	s.run(0, 2*s.config.Deadline)
	s.kill(s.provers...)
	s.run(0, (clock.FailMark+2)*s.config.Deadline)
	failing = false
	s.join(s.provers...)
	if s.run(0, time.Minute); s.failed > 0 || bulk.ended.IsZero() {
		t.Errorf("%d lines have an outcome, and %d failed", bulk.decided, s.failed)
	}
}

func TestCancellingFailsTheLinesThatHaveNotStarted(t *testing.T) {
	t.Parallel()
	s := newExchange(t, 0, 3, 4)
	j := s.mustSubmitJob(0, service.Bulk, 100_000, night)
	s.run(0, 5*time.Second)
	started := j.decided
	for _, b := range s.recorded {
		started += b.Requests
	}
	j.Cancelled = true
	s.planner.SetJob(s.now, j.Job)
	if s.run(0, 20*time.Second); started == 0 || len(s.latencies) != started || s.failed != j.lines-started || s.planner.Snapshot().Open > 0 {
		t.Errorf("%d lines had started: %v", started, s)
	}
}

func TestAJobThatCannotBeReadHoldsUpNoOther(t *testing.T) {
	t.Parallel()
	s := newExchange(t, 0, 3, 4)
	s.mustSubmitJob(0, service.Bulk, 10_000, night).unreadable = true
	j := s.mustSubmitJob(0, service.Bulk, 10_000, night)
	if s.run(0, 20*time.Second); j.ended.IsZero() {
		t.Errorf("%d of its lines are done", j.decided)
	}
}

func TestAJobKeepsItsRoomOnlyUntilItShouldHaveBeenRecorded(t *testing.T) {
	t.Parallel()
	s := newExchange(t, 0, 3, 4)
	admit := func(job string, lines int) *admission.Verdict {
		return s.planner.AdmitJob(s.now, service.Ask{Tenant: job, Job: job, Model: s.models[0].digest, Class: service.Standard, Count: lines, Within: deadline})
	}
	most := admit("too large", 1_000_000).Busy.Fit * 9 / 10
	if !admit("a", most).Admitted || admit("b", most).Admitted || !admit("a", most).Admitted {
		t.Error("the first job should have the room, however often it asks")
	}
	if s.run(0, admission.Lifetime+time.Second); !admit("b", most).Admitted {
		t.Error("the room of a job that was never recorded is still taken")
	}
}

func TestAFullClusterMayLoseAZone(t *testing.T) {
	t.Parallel()
	for _, class := range []service.Class{service.Live, service.Standard} {
		s := newExchange(t, 0, 8, 2)
		for i, p := range s.provers {
			p.zone = []string{"large", "small"}[i/6]
		}
		for i := range 4 * time.Minute / step {
			if i == 2*time.Minute/step {
				s.kill(s.provers[:6]...)
			}
			for range s.arrivals(6000) {
				s.submitAs(s.rand.IntN(2), s.models[0], class, 0)
			}
			s.trade(step, 20, 0)
		}
		if s.expectOnTime(); s.quantile(1) > deadline.Seconds() {
			t.Error("some", class, "work was late")
		}
	}
}

func TestQuietVersionsGiveWayAndAreQuickOnceTheyAreBusy(t *testing.T) {
	t.Parallel()
	s, rates := newExchange(t, 39, 3, 4), make([]float64, 40)
	for i := range rates {
		rates[i] = 0.5
	}
	p99 := func(model byte) float64 {
		s.steadily(time.Minute, rates...)
		s.reset()
		s.steadily(time.Minute, rates...)
		t.Log(s.waits(func(k kind) bool { return k.model == model }), s)
		return s.waits(func(k kind) bool { return k.model == model }).p99
	}
	for _, model := range []byte{1, 2} {
		if rates[model] = 200; p99(model) > prompt.Target.Seconds() || s.quantile(1) > 5*prompt.Target.Seconds() || sum(s.refused) > 0 {
			t.Error("a busy version missed the target, or a quiet one was refused or waited too long")
		}
	}
}

func TestALongerTargetMakesAQuietVersionCheaper(t *testing.T) {
	t.Parallel()
	var cost []float64
	for _, within := range []time.Duration{prompt.Target, 20 * time.Second} {
		s := newExchange(t, 1, 3, 4)
		for range 100 {
			s.submitAs(0, s.models[1], service.Live, within)
			s.run(0, 2*time.Second)
		}
		if s.keptPromises(); s.quantile(1) > within.Seconds() {
			t.Error("a request waited for over", within)
		}
		cost = append(cost, s.cost())
	}
	if 4*cost[1] > cost[0] {
		t.Error("core-seconds:", cost)
	}
}

// A padding row costs what a request does, and the sizes here are far apart.
func TestPaddedBatchesAreNotClosedFasterThanTheyCanBeProved(t *testing.T) {
	t.Parallel()
	s := newCluster(t, 1, Config{Deadline: deadline, Target: 2 * time.Second}, separate(4, 4))
	s.mustPublish(newSimModel(1, chain(8, 9, costs{slice: 0.02, sliceRow: 0.002, join: 0.3}, 1024, 4096)))
	s.steadily(2*time.Minute, 150)
	if s.keptPromises(); float64(s.padding)*0.016 > 0.5*16*120 {
		t.Error("padding took over half of the provers' time")
	}
}

func TestAFileIsLoadedThoughLaterRequestsFillItsLane(t *testing.T) {
	t.Parallel()
	s := newCluster(t, 1, prompt, separate(2, 4))
	s.mustPublish(newSimModel(1, chain(8, 9, costs{slice: 0.02, sliceRow: 0.001, join: 0.2}, 16, 256)))
	var j *simJob
	for i := range 2 * deadline / step {
		if i == deadline/step {
			j = s.mustSubmitJob(1, service.Standard, 100, deadline)
		}
		for range s.arrivals(2000) {
			s.submitAs(0, s.models[0], service.Standard, deadline)
		}
		s.advance()
	}
	if j.ended.IsZero() {
		t.Error("the file was late")
	}
}

// The only prover can hold one of the two versions.
func TestBulkWorkTakesNoMemoryFromALiveVersion(t *testing.T) {
	t.Parallel()
	s := newCluster(t, 1, prompt, separate(1, 4))
	s.provers[0].forge = func(o *fleet.Offer) { o.VersionMemory, o.PairMemory = 150<<20, 150<<20 }
	s.mustPublish(scorer(0), scorer(1))
	s.steadily(time.Minute, 1)
	j := s.mustSubmitJob(0, service.Bulk, 100_000, night)
	s.steadily(30*time.Second, 0, 1)
	s.reset()
	s.steadily(2*deadline, 0, 1)
	if sum(s.refused) > 0 || s.waitsOf(service.Live).slowest > deadline.Seconds() {
		t.Error("live work was refused or late:", s)
	}
	if s.steadily(10 * time.Minute); j.ended.IsZero() || s.failed > 0 {
		t.Errorf("%d of the job's lines are done", j.decided)
	}
}
