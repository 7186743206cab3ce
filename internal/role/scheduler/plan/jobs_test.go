package plan

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/clock"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/command"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/fleet"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/queue"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/shape"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/workload"
)

// expectDoneInTime lets time pass until a job has ended or is due.
func (s *sim) expectDoneInTime(j *simJob, meanwhile func(time.Duration)) {
	s.Helper()
	if j == nil {
		s.Fatal("the job was refused")
	}
	for j.ended.IsZero() && s.now.Before(j.Due) {
		meanwhile(time.Second)
	}
	if j.ended.IsZero() || s.failed > 0 {
		s.Errorf("%d of %d lines were done in time: %v", j.decided, j.lines, s)
	}
}

func (s *sim) idle(d time.Duration) { s.run(0, d) }

// fillWithBulk submits about the largest bulk job that is admitted.
func (s *sim) fillWithBulk(within time.Duration) *simJob {
	ask := service.Ask{Tenant: "0", Job: "all", Model: s.models[0].digest, Class: service.Bulk, Count: 10_000_000, Within: within}
	return s.mustSubmitJob(0, service.Bulk, s.planner.AdmitJob(s.now, ask).Busy.Fit*95/100, within)
}

// A new scheduler finds the jobs before it has read their version's manifest.
func TestCancelledJobsAreReadAFewAtATime(t *testing.T) {
	for name, c := range map[string]struct{ jobs, lines, bytes int }{"wide": {4800, 16, 600 << 10}, "many": {18_000, 2, 100}} {
		t.Run(name, func(t *testing.T) {
			s, jobs := newStory(t), map[queue.Key]*queue.Job{}
			for i := range c.jobs {
				key := queue.Key{Tenant: strconv.Itoa(i % 20), ID: strconv.Itoa(i)}
				jobs[key] = &queue.Job{Key: key, Model: shape.Digest{2}, Class: service.Bulk, Unloaded: c.lines, InputBytes: c.bytes, Cancelled: true}
				s.planner.SetJob(s.now, *jobs[key])
			}
			for loaded, failed := 0, 0; failed < 5000; s.wait(TickEvery) {
				feeds := commands[command.Feed](s)
				for _, expired := range commands[command.Expire](s) {
					s.planner.Decide(s.now, expired.Keys...)
					failed += len(expired.Keys)
				}
				s.told = nil
				for _, feed := range feeds {
					loaded += feed.Lines
				}
				if bytes := (loaded - failed) * c.bytes; len(feeds) > 64 || bytes > 65<<20 || s.now.Sub(epoch) > time.Minute {
					t.Fatalf("%d reads at once, %d MiB of lines, and %d lines failed", len(feeds), bytes>>20, failed)
				}
				for _, feed := range feeds {
					j := jobs[feed.Job]
					for range feed.Lines {
						key := queue.Key{Tenant: j.Key.Tenant, ID: j.Key.ID + "/" + strconv.Itoa(j.Unloaded)}
						s.planner.Accept(s.now, queue.Request{Key: key, Job: j.Key.ID, Model: j.Model, Class: j.Class})
						j.Unloaded--
					}
					s.planner.Fed(s.now, *j)
				}
			}
		})
	}
}

// Each of these halts the first version, and no other.
var halts = map[string]func(*sim, *simProver){
	"no prover has it": func(s *sim, p *simProver) {
		p.forge = func(o *fleet.Offer) { o.Loaded = []shape.Digest{s.models[1].digest} }
	},
	"its tasks fail": func(s *sim, p *simProver) {
		p.fails = func(a *workload.Attempt) bool { return a.Order.Batch.Model == s.models[0].digest }
	},
}

func TestAHaltedVersionTakesNoBulkJobAndHoldsUpNoOther(t *testing.T) {
	for name, halt := range halts {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, wide := newCluster(t, 1, prompt, separate(3, 4)), scorer(0)
			wide.RowBytes = 16 << 10 // so three pieces take all the memory for lines
			s.mustPublish(wide, smallModel(1))
			stranded := s.mustSubmitJob(0, service.Bulk, 100_000, night)
			s.idle(4 * time.Second)
			for _, p := range s.provers {
				halt(s, p)
			}
			if s.steadily(deadline/3, 0, 2); s.submitJob(2, wide, service.Bulk, 10, night) != nil {
				t.Error("it took a job")
			}
			patient := s.submitJob(2, s.models[1], service.Bulk, 5000, night)
			s.expectDoneInTime(s.submitJob(1, s.models[1], service.Bulk, 500, 20*time.Second), s.idle)
			if s.idle(deadline / 2); patient.ended.IsZero() {
				t.Error("a job that is not urgent was held up")
			}
			for _, p := range s.provers {
				p.forge, p.fails = nil, nil
			}
			s.expectDoneInTime(stranded, s.idle)
		})
	}
}

func TestWithNoSealerABulkJobIsBusy(t *testing.T) {
	s := newStory(t, "a")
	for _, sealers := range []float64{0, 1} {
		s.planner.SetSealers(sealers)
		verdict := s.planner.AdmitJob(s.now, service.Ask{Job: "j", Model: theModel, Class: service.Bulk, Count: 10, Within: night})
		s.expect(verdict.Admitted == (sealers > 0), "it should be admitted only with a sealer")
	}
}

func TestASmallBulkJobIsOnTimeBehindANightsJob(t *testing.T) {
	t.Parallel()
	s := newMachine(t, 2, 2)
	s.mustSubmitJob(0, service.Bulk, 400_000, night)
	for _, within := range []time.Duration{20 * time.Second, 40 * time.Second, 10 * time.Second} {
		s.run(1, 20*time.Second)
		s.expectDoneInTime(s.mustSubmitJob(1, service.Bulk, 10, within), s.idle)
	}
}

func TestAnAcceptedBulkJobOutlastsTheLargestProverOrZone(t *testing.T) {
	for name, zones := range map[string][]string{"prover": {"", ""}, "zone": {"a", "a", "a", "b"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newExchange(t, 0, len(zones), 4)
			for i, p := range s.provers {
				p.zone = zones[i]
			}
			light := func(d time.Duration) { s.trade(d, 1, 0) }
			s.mustSubmitJob(1, service.Bulk, 2_000_000, night)
			light(2 * time.Minute)
			j := s.fillWithBulk(5 * time.Minute)
			s.kill(s.provers[:len(zones)-1]...)
			s.expectDoneInTime(j, light)
		})
	}
}

func TestReadsThatHangHoldUpNoOtherTenantsJob(t *testing.T) {
	t.Parallel()
	s := newExchange(t, 0, 3, 4)
	for i := range 200 {
		j := s.mustSubmitJob(0, service.Bulk, []int{20, 10_000}[i%2], night)
		j.unreadable, j.hangs = true, 30*time.Second
	}
	for range 5 {
		s.expectDoneInTime(s.mustSubmitJob(1, service.Bulk, 20, 20*time.Second), s.idle)
		s.idle(11 * time.Second)
	}
}

// The only prover can hold one of the two versions.
func TestABulkJobGetsMemoryInTime(t *testing.T) {
	for _, election := range []bool{false, true} {
		s := newCluster(t, 1, prompt, separate(1, 4))
		s.provers[0].forge = func(o *fleet.Offer) { o.VersionMemory, o.PairMemory = 150<<20, 150<<20 }
		s.mustPublish(scorer(0), scorer(1))
		s.steadily(time.Minute, 1)
		j := s.mustSubmitJob(0, service.Bulk, 50_000, 15*time.Minute)
		if s.steadily(time.Minute, 0, 1); election {
			s.failOver(0)
		}
		s.expectDoneInTime(j, func(d time.Duration) { s.steadily(d, 0, 1) })
		if s.drain(); s.waitsOf(service.Live).slowest > deadline.Seconds() {
			t.Error("live work was late:", s)
		}
	}
}

func TestBulkJobsGetMemoryByTheirDeadlines(t *testing.T) {
	s := newCluster(t, 1, prompt, separate(1, 4))
	s.provers[0].forge = func(o *fleet.Offer) { o.VersionMemory, o.PairMemory = 150<<20, 150<<20 }
	s.mustPublish(scorer(0), scorer(1))
	s.steadily(time.Minute, 0, 1)
	first := s.submitJob(1, s.models[1], service.Bulk, 20_000, 10*time.Minute)
	s.steadily(2*time.Minute, 0.2)
	second := s.fillWithBulk(30 * time.Minute)
	for _, j := range []*simJob{first, second} {
		s.expectDoneInTime(j, func(d time.Duration) { s.steadily(d, 0.2) })
	}
}

func TestAVersionThatFitsNoProverIsNotActivated(t *testing.T) {
	s, large := newStory(t, "a"), newSimModel(2, chain(3, 3, costs{slice: 1}, 2))
	large.Classes[0].Memory = 2 * storyMemory
	s.planner.Describe(s.now, large.digest, large.Model, large.costs)
	fits, tooLarge := []shape.Digest{theModel}, []shape.Digest{large.digest}
	s.expect(strings.Contains(s.planner.WhyNoRoom(fits, tooLarge), "smallest batch needs"), "it should be refused, with what it needs")
	s.expect(s.planner.WhyNoRoom(tooLarge, slices.Concat(fits, tooLarge)) == "", "it should stop no other switch")
	s.expect(s.planner.WhyNoRoom(slices.Concat(tooLarge, fits), tooLarge) != "", "its canary should not be promoted")
}

// The only prover can hold one of the two versions.
func TestAJobThatCannotBeReadKeepsNoVersionOut(t *testing.T) {
	for class, within := range map[service.Class]time.Duration{service.Standard: deadline, service.Bulk: 3 * time.Minute} {
		t.Run(class.String(), func(t *testing.T) {
			s := newCluster(t, 1, prompt, separate(1, 4))
			s.provers[0].forge = func(o *fleet.Offer) { o.VersionMemory, o.PairMemory = 150<<20, 150<<20 }
			s.mustPublish(scorer(0), scorer(1))
			s.steadily(time.Minute, 1)
			lost := s.mustSubmitJob(0, class, 1000, within)
			lost.unreadable = true
			s.steadily(2*time.Minute, 0, 1)
			s.expectDoneInTime(s.submitJob(1, s.models[1], service.Bulk, 20_000, 10*time.Minute), s.idle)
			s.idle((clock.FailMark + 1) * deadline)
			lost.unreadable = false
			if s.steadily(2*deadline, 0, 1); lost.ended.IsZero() || s.failed > 0 {
				t.Errorf("once its piece was back, %d lines had an outcome, and %d failed", lost.decided, s.failed)
			}
		})
	}
}

func TestAJobThatCannotBeReadTakesNoHeadroom(t *testing.T) {
	s := newExchange(t, 0, 3, 4)
	ask := service.Ask{Tenant: "0", Job: "all", Model: s.models[0].digest, Class: service.Standard, Count: 1_000_000, Within: deadline}
	most := s.planner.AdmitJob(s.now, ask).Busy.Fit * 9 / 10
	s.mustSubmitJob(0, service.Standard, most, deadline).unreadable = true
	s.idle(deadline + 2*time.Second)
	if s.trade(deadline, 100, 0); sum(s.refused) > 0 || s.quantile(0.99) > 2*prompt.Target.Seconds() {
		t.Error("live work was refused or slow:", s)
	}
}

// The job is accepted in an idle cluster. No tenant then floods, but together they ask for more than it leaves.
func TestAnAcceptedBulkJobIsOnTimeThoughLiveWorkFillsTheCluster(t *testing.T) {
	for _, c := range []struct {
		provers int
		rate    float64
	}{{1, 20}, {1, 100}, {1, 1000}, {3, 1350}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			s := newExchange(t, 0, c.provers, 4)
			s.expectDoneInTime(s.fillWithBulk(6*time.Minute), func(d time.Duration) { s.trade(d, c.rate, 0) })
			t.Log(s.waitsOf(service.Live), s)
			if s.drain(); s.waitsOf(service.Live).slowest > deadline.Seconds() {
				t.Error("live work was late:", s)
			}
		})
	}
}

func TestAnAcceptedBulkJobOutlastsAZoneThatIsLostAfterAFlood(t *testing.T) {
	for _, class := range []service.Class{service.Live, service.Standard} {
		t.Run(class.String(), func(t *testing.T) {
			t.Parallel()
			s := newExchange(t, 0, 3, 4)
			j := s.fillWithBulk(10 * time.Minute)
			s.expectDoneInTime(j, func(d time.Duration) {
				for range d / step {
					for range s.arrivals(3000) {
						s.submitAs(1, s.models[0], class, 0)
					}
					s.advance()
				}
				if j.Due.Sub(s.now) < 5*time.Minute {
					s.kill(s.provers[0])
				}
			})
		})
	}
}

func TestSmallBulkJobsThatAreDueSoonHaveNoLiveWorkRefused(t *testing.T) {
	t.Parallel()
	s := newExchange(t, 0, 8, 4)
	for i := range time.Duration(300) {
		s.submitJob(0, s.models[0], service.Bulk, 10, (2+i%20)*time.Second)
		s.trade(time.Second, 400, 0)
	}
	if s.keptPromises(); len(s.jobs) < 50 {
		t.Error("jobs accepted:", len(s.jobs))
	}
}

func TestASmallBulkJobIsOnTimeThoughLiveWorkFillsTheCluster(t *testing.T) {
	t.Parallel()
	s := newExchange(t, 0, 3, 4)
	j := s.mustSubmitJob(0, service.Bulk, 3000, time.Minute)
	s.expectDoneInTime(j, func(d time.Duration) { s.trade(d, 6000, 0) })
}

func TestTheClustersOpenJobsAreBoundedAndNoTenantIsShutOut(t *testing.T) {
	for name, c := range map[string]struct{ tenants, jobs, lineBytes int }{"many": {24, 1000, 100}, "large": {30, 16, 1 << 30}} {
		s := newStory(t, "a")
		for i := range c.tenants * c.jobs {
			key := queue.Key{Tenant: strconv.Itoa(i % c.tenants), ID: strconv.Itoa(i)}
			s.planner.SetJob(s.now, queue.Job{Key: key, Model: theModel, Class: service.Bulk, Due: s.now.Add(100 * night), Unloaded: 1, InputBytes: c.lineBytes})
		}
		for tenant, want := range map[string]bool{"0": false, "another": true} {
			verdict := s.planner.AdmitJob(s.now, service.Ask{Tenant: tenant, Job: "j", Model: theModel, Class: service.Bulk, Count: 1, Within: 100 * night})
			if verdict.Admitted != want {
				t.Errorf("beside %s jobs, tenant %s got %+v", name, tenant, verdict)
			}
		}
	}
}

// The only prover can hold one of the two versions.
func TestASwitchThatABulkJobWouldShutOutIsRefused(t *testing.T) {
	s := newCluster(t, 1, prompt, separate(1, 4))
	s.provers[0].forge = func(o *fleet.Offer) { o.VersionMemory, o.PairMemory = 150<<20, 150<<20 }
	s.mustPublish(scorer(0), scorer(1))
	s.steadily(time.Minute, 1)
	old, next := []shape.Digest{s.models[0].digest}, []shape.Digest{s.models[1].digest}
	j := s.mustSubmitJob(0, service.Bulk, 100_000, night)
	whyNoRoom := func(before, after []shape.Digest) string {
		s.planner.Describe(s.now, next[0], s.models[1].Model, s.models[1].costs)
		return s.planner.WhyNoRoom(before, after)
	}
	s.idle(time.Second)
	if why := whyNoRoom(old, next); !strings.Contains(why, "bulk jobs") || whyNoRoom(next, old) != "" {
		t.Errorf("only the switch away from the job's version should be refused: %q", why)
	}
	for j.decided < 80_000 {
		s.idle(time.Second)
	}
	if why := whyNoRoom(old, next); why != "" {
		t.Error("the job is nearly done, but:", why)
	}
}

func TestABulkJobKeepsItsRoomWhileItsVersionIsLoading(t *testing.T) {
	s := newCluster(t, 1, prompt, separate(1, 4))
	s.mustPublish(scorer(0), scorer(1))
	s.fillWithBulk(10 * time.Minute)
	s.idle(time.Second)
	halts["no prover has it"](s, s.provers[0])
	if s.idle(3 * time.Second); s.submitJob(1, s.models[1], service.Bulk, s.jobs[0].lines/2, 10*time.Minute) != nil {
		t.Error("its time was given to another")
	}
}

func TestABulkJobWithTheSoonestDeadlineThatIsAcceptedIsOnTime(t *testing.T) {
	for _, provers := range []int{1, 8} {
		t.Run(fmt.Sprint(provers), func(t *testing.T) { sendTightJobs(t, provers) })
	}
}

func sendTightJobs(t *testing.T, provers int) {
	t.Parallel()
	s := newExchange(t, 2, provers, 4)
	others := func(d time.Duration) { s.trade(d, 2, 20) }
	for range 100 {
		j := s.submitTightJob()
		if others(j.Due.Sub(s.now)); j.ended.IsZero() {
			t.Fatal("a job was late that was due in", j.Due.Sub(j.Accepted))
		}
	}
}

func TestABulkJobWithTheSoonestDeadlineOutlastsAStall(t *testing.T) {
	s := newCluster(t, 1, prompt, separate(1, 4))
	s.mustPublish(smallModel(0))
	s.provers[0].delay = func(a *workload.Attempt) time.Time {
		if a.Kind == shape.Stack && a.Task.Copies == 0 {
			return never(a)
		}
		return s.now
	}
	j := s.submitTightJob()
	if s.idle(j.Due.Sub(s.now)); j.ended.IsZero() {
		t.Error("a job was late that was due in", j.Due.Sub(j.Accepted))
	}
}

func (s *sim) submitTightJob() (j *simJob) {
	for within := step; j == nil; within += 4 * step {
		j = s.submitJob(0, s.version(), service.Bulk, 10, within)
	}
	return j
}

func TestTheLargestBulkJobHasNoLightLiveLoadRefused(t *testing.T) {
	for _, c := range []struct {
		provers     int
		cores, rate float64
		away        time.Duration
	}{{1, 1, 1, 0}, {1, 1, 1, 50 * time.Second}, {1, 4, 20, 0}, {8, 4, 400, 0}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			s := newExchange(t, 0, c.provers, c.cores)
			for lines := 1_000_000; s.submitJob(0, s.models[0], service.Bulk, lines, 2*time.Minute) == nil; {
				lines = lines * 99 / 100
			}
			if c.away > 0 {
				s.kill(s.provers...)
				s.idle(c.away)
				s.join(s.provers...)
				s.idle(5 * time.Second)
			}
			if s.trade(2*time.Minute, c.rate, 0); sum(s.refused) > 0 {
				t.Error("live work was refused:", cmp.Or(s.whyRefused[:]...), s)
			}
		})
	}
}

func TestAJobKeepsItsRoomWhileReadsFail(t *testing.T) {
	for class, within := range map[service.Class]time.Duration{service.Standard: deadline, service.Bulk: 10 * time.Minute} {
		s := newExchange(t, 0, 3, 4)
		ask := service.Ask{Tenant: "0", Job: "all", Model: s.models[0].digest, Class: class, Count: 10_000_000, Within: within}
		j := s.mustSubmitJob(0, class, s.planner.AdmitJob(s.now, ask).Busy.Fit*9/10, within)
		j.unreadable = true
		if s.idle(40 * time.Second); s.submitJob(1, s.models[0], class, j.lines*3/4, within-time.Minute) != nil {
			t.Errorf("a %v job's time was given to another", class)
		}
	}
}
