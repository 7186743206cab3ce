package plan

import (
	"strconv"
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

// A pause may cost time, but never an answer. These requests can be proved in a few seconds once the provers are back.
func TestAnOutageOfTheProversFailsNoRequest(t *testing.T) {
	s := newCluster(t, 1, prompt, separate(4, 4))
	s.mustPublish(inCuts(1, 3.3, 0.008, 2, 8, 32))
	for range 20 {
		s.submit(0, s.models[0])
	}
	s.kill(s.provers...)
	s.run(0, 2*deadline+2*time.Second)
	s.join(s.provers...)
	s.drain()
	if s.failed > 0 || len(s.latencies) != 20 {
		t.Errorf("of 20 requests, %d failed and %d have a result", s.failed, len(s.latencies))
	}
}

// expectFailureIn checks that the story's one request fails, once, after so long and not before. Its provers answer nothing.
func (s *story) expectFailureIn(d time.Duration) {
	s.Helper()
	s.wait(d - time.Second)
	s.expect(len(commands[command.Expire](s)) == 0, "it failed early")
	s.wait(2 * time.Second)
	expired := commands[command.Expire](s)
	s.expect(len(expired) == 1 && len(s.planner.work.Attempts) == 0, "it should have failed, once")
}

// withoutQuorum has the scheduler's term last through an outage of the stores.
func (s *story) withoutQuorum(d time.Duration) {
	s.planner.SetQuorum(false)
	s.wait(d)
	s.planner.SetQuorum(true)
}

// withoutScheduler ends the term, and starts the next after so long.
func (s *story) withoutScheduler(d time.Duration) {
	s.now = s.now.Add(d)
	s.elect()
	s.planner.Accept(s.now, s.accepted...)
}

func TestTimeWithOnlyABannedProverDoesNotCountTowardsFailure(t *testing.T) {
	s := newStory(t, "a")
	s.accept(1)
	for range 3 * deadline / time.Second {
		for ban, _ := s.prover("a").Suspension(s.now); ban == 0; ban, _ = s.prover("a").Suspension(s.now) {
			s.catch(s.prover("a"))
		}
		s.wait(time.Second)
	}
	s.expect(len(commands[command.Expire](s)) == 0, "it should wait for an honest prover")
}

func TestAProverThatDeliversNothingFailsNoRequestWhileTheOtherIsAway(t *testing.T) {
	awayBesideAStaller(t, false)
}

func TestNorDoesItUnderANewScheduler(t *testing.T) {
	awayBesideAStaller(t, true)
}

func awayBesideAStaller(t *testing.T, election bool) {
	s := newCluster(t, 1, prompt, separate(2, 4))
	s.mustPublish(scorer(1))
	s.provers[0].delay = never
	s.submit(0, s.models[0])
	s.kill(s.provers[1])
	if election {
		s.failOver(0)
	}
	s.run(0, 5*deadline)
	s.join(s.provers[1])
	s.drain()
	if s.failed > 0 || len(s.latencies) != 1 {
		t.Error(s)
	}
}

// The first prover never helps a request to its result. For five deadlines the second gets no chance to.
func TestNoRequestFailsBeforeEveryProverHasHadItsChance(t *testing.T) {
	for name, outage := range map[string]func(s *sim, bad, good *simProver){
		"it was rested before it fell silent": func(s *sim, _, good *simProver) {
			for p := s.planner.fleet.Prover(good.name); !p.Doubtful(); {
				p.Miss(s.now)
			}
			s.kill(good)
		},
		"it stalls too, for a while": func(s *sim, _, good *simProver) {
			good.delay = never
			s.run(0, deadline)
			s.kill(good)
		},
		"it is slow to load the version": func(_ *sim, _, good *simProver) {
			good.forge = func(o *fleet.Offer) { o.Loaded = nil }
		},
		"the other delivers all but slices, and schedulers come and go": func(s *sim, bad, good *simProver) {
			bad.delay = func(a *workload.Attempt) time.Time {
				if a.Order.Kind == shape.Slice {
					return never(a)
				}
				return s.now
			}
			s.kill(good)
			for range 3 {
				s.run(0, deadline/2)
				s.failOver(0)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newCluster(t, 1, prompt, separate(2, 4))
			s.mustPublish(scorer(1))
			bad, good := s.provers[0], s.provers[1]
			bad.delay = never
			s.submit(0, s.models[0])
			outage(s, bad, good)
			s.run(0, 5*deadline)
			if good.forge, good.delay = nil, nil; good.dead {
				s.join(good)
			}
			s.drain()
			if s.failed > 0 || len(s.latencies) != 1 {
				t.Error(s)
			}
		})
	}
}

func TestARequestDoesNotFailWhileItWaitsForSeals(t *testing.T) {
	s := newStory(t, "a")
	s.storesStall = true
	s.accept(1)
	s.finish()
	s.accept(2)
	s.wait(3 * deadline)
	s.expect(len(commands[command.Expire](s)) == 0, "one is proved, and the other waits behind it")
	s.storesStall = false // and yet no outcome comes, as when the seal has failed
	s.wait(37*deadline + time.Second)
	s.expect(len(commands[command.Expire](s)) > 0, "they should fail now")
}

func TestARequestThatItsProverNeverFinishesFailsAtFortyDeadlines(t *testing.T) {
	s := newStory(t, "a")
	s.accept(1)
	s.expectFailureIn(40 * deadline)
}

// brief has a deadline of which forty are soon simulated.
var brief = Config{Deadline: 10 * time.Second, Target: time.Second}

// Each of these leaves a cluster of two provers unable to finish anything, and returns what mends that.
var shortages = map[string]func(*sim) (mend func()){
	"no prover": func(s *sim) func() {
		s.kill(s.provers...)
		return func() { s.join(s.provers...) }
	},
	"a prover that is too small": func(s *sim) func() {
		s.kill(s.provers[0])
		s.provers[1].memory = 1 << 20
		return func() { s.join(s.provers[0]) }
	},
	"a prover that loads nothing": func(s *sim) func() {
		s.kill(s.provers[0])
		s.provers[1].forge = func(o *fleet.Offer) { o.Loaded = nil }
		return func() { s.join(s.provers[0]) }
	},
	"no sealer": func(s *sim) func() {
		s.noSealer = true
		return func() { s.noSealer = false }
	},
}

func TestNoWorkFailsWhileNobodyCouldFinishIt(t *testing.T) {
	for name, shortage := range shortages {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newCluster(t, 1, brief, separate(2, 4))
			s.mustPublish(smallModel(1))
			failing := true // as provers often are just before they are lost
			for _, p := range s.provers {
				p.fails = func(a *workload.Attempt) bool { return failing && !a.Order.Batch.Trial() }
			}
			s.mustSubmitJob(0, service.Bulk, 10, night)
			s.run(0, time.Second)
			s.mustSubmitJob(1, service.Standard, 5000, brief.Deadline)
			s.submit(2, s.models[0])
			s.run(0, 2*brief.Deadline)
			mend := shortage(s)
			s.run(0, brief.Deadline)
			failing = false
			s.run(0, 45*brief.Deadline)
			s.failOver(0)
			s.run(0, 45*brief.Deadline)
			mend()
			if s.run(0, 10*brief.Deadline); s.failed > 0 || len(s.latencies) != 5011 {
				t.Error(s)
			}
		})
	}
}

func TestABatchThatCannotBeProvedFailsWhileAnotherVersionHasNoProver(t *testing.T) {
	t.Parallel()
	s := newCluster(t, 1, brief, separate(3, 4))
	s.mustPublish(smallModel(1), smallModel(2))
	s.steadily(brief.Deadline, 1, 1)
	s.drain()
	stranded := s.submit(1, s.models[1])
	for _, p := range s.provers {
		p.fails = func(*workload.Attempt) bool { return true }
		p.forge = func(o *fleet.Offer) { o.Loaded = []shape.Digest{s.models[0].digest} }
	}
	hopeless := s.mustSubmitJob(0, service.Standard, 9000, brief.Deadline)
	if s.run(0, 39*brief.Deadline); s.failed > 0 {
		t.Fatal("lines failed early:", s)
	}
	if s.run(0, 2*brief.Deadline); s.failed != hopeless.lines || s.open[stranded.Key] == nil {
		t.Error("the job should have failed, and nothing else:", s)
	}
}

// One small prover is left, and works without a pause.
func TestARequestDoesNotFailWhileItWaitsItsTurn(t *testing.T) {
	t.Parallel()
	s := newCluster(t, 1, brief, separate(1, 1))
	s.mustPublish(newSimModel(1, chain(8, 9, costs{slice: 0.02, sliceRow: 0.02, join: 0.1}, 16)))
	for i := range 4000 {
		r := queue.Request{Key: queue.Key{ID: strconv.Itoa(i)}, Model: s.models[0].digest, Accepted: s.now, Expires: s.planner.Grant(1).Expires}
		s.open[r.Key] = &simRequest{Request: r}
		s.planner.Accept(s.now, r)
	}
	if s.run(0, 200*brief.Deadline); s.failed > 0 || len(s.open) > 0 || s.quantile(1) < 41*brief.Deadline.Seconds() {
		t.Error("no request should fail, though some take over forty deadlines:", s)
	}
}

// What is left of the fleet needs many deadlines for the work that was accepted.
func TestABacklogThatIsBeingWorkedOffFailsNoRequest(t *testing.T) {
	t.Parallel()
	s := newCluster(t, 1, prompt, separate(8, 2))
	s.mustPublish(scorer(1))
	s.run(6000, 2*time.Minute)
	s.reset()
	s.kill(s.provers[1:]...)
	s.run(0, 6*deadline)
	s.drain()
	if s.failed > 0 || s.quantile(1) < 2*deadline.Seconds() {
		t.Error("no request should fail, though some take over twice the deadline:", s)
	}
}

func TestNorDoesAnElectionWhileItIsWorkedOff(t *testing.T) {
	t.Parallel()
	s := newCluster(t, 1, prompt, separate(8, 2))
	s.mustPublish(scorer(1))
	s.run(6000, 2*time.Minute)
	s.reset()
	s.bias = 6
	s.run(0, 2*deadline)
	left := len(s.open)
	s.failOver(0)
	s.run(0, 6*deadline)
	s.drain()
	if s.failed > 0 || left == 0 {
		t.Error(left, "requests were left, and none should fail:", s)
	}
}

// In each of these the scheduler can't have stored a result for so long.
var outages = map[string]func(*story, time.Duration){
	"the term lasts":          (*story).withoutQuorum,
	"the term ends":           (*story).withoutScheduler,
	"the scheduler is paused": func(s *story, d time.Duration) { s.now = s.now.Add(d) },
	"the term ends in a pause": func(s *story, d time.Duration) {
		s.now = s.now.Add(d)
		s.planner.Want(s.now, theModel)
		s.withoutScheduler(0)
	},
}

// The provers are honest and at work, but so slow that no task ends within two deadlines. That may cost time, but no answer.
func TestProversThatFinishNoTaskInTwoDeadlinesFailNoRequest(t *testing.T) {
	s := newCluster(t, 1, prompt, separate(2, 4))
	s.mustPublish(scorer(1))
	s.submit(0, s.models[0])
	for _, p := range s.provers {
		p.host.speed /= 5000
	}
	s.run(0, 5*deadline)
	for _, p := range s.provers {
		p.host.speed *= 5000
	}
	s.drain()
	if s.failed > 0 || len(s.latencies) != 1 {
		t.Error(s)
	}
}

// The prover is healthy, and does a task every quarter of a deadline from when the stores return.
func TestABacklogOutlastsALongOutageOfTheStores(t *testing.T) {
	s := newStory(t, "a")
	s.accept(1)
	s.withoutScheduler(40 * deadline)
	for range 5 {
		s.wait(deadline / 4)
		s.expect(len(commands[command.Expire](s)) == 0, "it is being proved, and should not fail")
		s.do("")
	}
	s.finish()
}

func TestAnOutageDoesNotCount(t *testing.T) {
	for name, outage := range outages {
		t.Run(name, func(t *testing.T) {
			s := newStory(t, "a")
			s.accept(1)
			s.wait(39 * deadline)
			outage(s, 50*deadline)
			s.expectFailureIn(deadline)
		})
	}
}

func TestARequestEndsThoughSchedulersAndQuorumsNeverLast(t *testing.T) {
	for _, name := range []string{"the term lasts", "the term ends"} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t, "a")
			s.accept(1)
			for range 40*9 - 1 {
				s.wait(deadline / 9)
				outages[name](s, deadline/9)
			}
			s.expectFailureIn(deadline / 9)
		})
	}
}

func TestOnlyItsStampFailsARequest(t *testing.T) {
	const lifespan = 40 * deadline
	for name, c := range map[string]struct {
		accepted       time.Duration // by the wall clock, from now
		expires, fails time.Duration // in served time
	}{
		"the clocks were set forward":                 {-100 * lifespan, lifespan, lifespan},
		"the clocks were set back":                    {100 * lifespan, lifespan, lifespan},
		"it was accepted under a shorter deadline":    {0, 3 * deadline, 3 * deadline},
		"it was restored, and the counter began anew": {0, 100 * lifespan, lifespan + clock.Warmup},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t, "a")
			s.planner.Accept(s.now, queue.Request{Key: queue.Key{ID: "1"}, Model: theModel, Accepted: s.now.Add(c.accepted), Expires: c.expires})
			s.expectFailureIn(c.fails - s.planner.Served())
		})
	}
}

// Only that release can prove it, so it must stay open until the operator has started that one again.
func TestARequestOfTheFirstReleaseNeverFails(t *testing.T) {
	s := newStory(t)
	s.planner.Accept(s.now, queue.Request{Key: queue.Key{ID: "1"}, Model: theModel, Accepted: s.now})
	s.wait(81 * deadline)
	s.expect(len(commands[command.Expire](s)) == 0, "it should stay open")
}

// A backup has the stamps and not the counter.
func TestARestoredRequestEndsThoughSchedulersNeverLast(t *testing.T) {
	s := newStory(t, "a")
	s.accepted = []queue.Request{{Key: queue.Key{ID: "1"}, Model: theModel, Accepted: s.now, Expires: 4000 * deadline}}
	s.planner = nil
	failed := 0
	for _, want := range []int{0, 1} {
		s.withoutScheduler(0)
		s.wait(21 * deadline)
		failed += len(commands[command.Expire](s))
		s.expect(failed == want, "its prover never finishes it, so it should fail at forty deadlines")
	}
}
