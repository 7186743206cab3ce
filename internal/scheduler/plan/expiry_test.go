package plan

import (
	"slices"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/scheduler/plan/catalog"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan/clock"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan/command"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan/fleet"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan/queue"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan/shape"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan/workload"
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
func (s *story) expectFailureIn(d time.Duration, unserved bool) {
	s.Helper()
	s.wait(d - time.Second)
	s.expect(len(commands[command.Expire](s)) == 0, "it failed early")
	s.wait(2 * time.Second)
	expired := commands[command.Expire](s)
	s.expect(len(expired) == 1 && expired[0].Unserved == unserved && len(s.planner.work.Attempts) == 0, "it should have failed, once")
}

// withoutQuorum has the scheduler's term last through an outage of the stores.
func (s *story) withoutQuorum(d time.Duration) {
	s.planner.SetQuorum(false)
	s.wait(d)
	s.planner.SetQuorum(true)
}

// withoutScheduler ends the term, and starts the next after so long from what was counted.
func (s *story) withoutScheduler(d time.Duration) {
	times, ended := s.planner.Times(), s.now
	s.now = s.now.Add(d)
	s.elect()
	for key, had := range times {
		s.planner.Accept(s.now, queue.Request{Key: key, Model: theModel, Accepted: ended.Add(-had.Age), Had: had})
	}
}

// withoutProver has the only prover stop, and return after so long.
func (s *story) withoutProver(d time.Duration) {
	s.beating = nil
	s.planner.Leave(s.now, "a", 0)
	s.wait(d)
	s.beating = []string{"a"}
}

// outages add nothing to a request's served time, and take nothing from it.
var outages = map[string]func(*story){
	"no quorum":   func(s *story) { s.withoutQuorum(3 * deadline) },
	"no prover":   func(s *story) { s.withoutProver(3 * deadline) },
	"an election": func(s *story) { s.withoutScheduler(0) },
	"a prover with too little memory": func(s *story) {
		s.beating = nil
		for range 3 * deadline / catalog.RefreshEvery {
			offer := s.offer("a", 0)
			offer.Memory = 1
			s.planner.Hear(s.now, "a", offer)
			s.wait(catalog.RefreshEvery)
		}
		s.beating = []string{"a"}
	},
}

func TestOnlyTimeWithAQuorumAndAProverCountsTowardsFailure(t *testing.T) {
	for name, outage := range outages {
		t.Run(name, func(t *testing.T) {
			s := newStory(t, "a")
			s.accept(1)
			s.wait(deadline / 2)
			outage(s)
			s.expectFailureIn(2*deadline-deadline/2, false)
		})
	}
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

func TestAProverIsAwaitedForFortyDeadlinesUnderAnySchedulers(t *testing.T) {
	s := newStory(t, "a", "b")
	s.beating = []string{"a"}
	s.planner.Leave(s.now, "b", 0)
	for range 4 {
		s.expect(s.planner.Roster()["b"] > 0, "it should be awaited")
		s.wait(10 * deadline)
		roster := s.planner.Roster()
		s.elect()
		s.planner.Await(s.now, roster)
	}
	s.wait(time.Second)
	s.accept(1)
	s.expectFailureIn(2*deadline, false)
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
	s.wait(2*deadline + time.Second)
	s.expect(len(commands[command.Expire](s)) > 0, "they should fail now")
}

// The request has waited for over two deadlines, while its tasks were done one by one.
func TestAnOutageDoesNotUseUpTheTimeThatProgressHasGiven(t *testing.T) {
	for name, outage := range outages {
		t.Run(name, func(t *testing.T) {
			s := newStory(t, "a")
			s.accept(1)
			for range 3 {
				s.wait(deadline - time.Second)
				s.do("")
			}
			s.wait(deadline / 2)
			outage(s)
			s.expectFailureIn(2*deadline-deadline/2, false)
		})
	}
}

func TestAPauseOfTheSchedulerCountsForOneTick(t *testing.T) {
	s := newStory(t, "a")
	s.accept(1)
	s.now = s.now.Add(3 * deadline)
	s.expectFailureIn(2*deadline-maxTick, false)
}

func TestWithNoProverARequestFailsAtFortyDeadlines(t *testing.T) {
	s := newStory(t)
	s.accept(1)
	s.expectFailureIn(40*deadline, true)
}

func TestAnOldRequestGetsAWholeDeadlineWithAQuorum(t *testing.T) {
	for _, provers := range [][]string{nil, {"a"}} {
		s := newStory(t, provers...)
		s.planner.SetQuorum(false)
		s.accept(1)
		s.wait(41 * deadline)
		s.planner.SetQuorum(true)
		s.expectFailureIn(deadline, true)
	}
}

func TestAPlannerGoesOnFromWhatWasCounted(t *testing.T) {
	s := newStory(t, "a")
	accepted := s.now
	s.accept(1)
	s.wait(deadline)
	key := queue.Key{Tenant: "insurer", ID: "1"}
	had := s.planner.Times()[key]
	s.elect()
	s.planner.Accept(s.now, queue.Request{Key: key, Model: theModel, Accepted: accepted, Had: had})
	s.expectFailureIn(deadline, false)
}

func TestAVersionWithNoProverDelaysNoOtherFailure(t *testing.T) {
	s := newStory(t, "a")
	s.planner.Accept(s.now, queue.Request{Key: queue.Key{ID: "unserved"}, Model: shape.Digest{2}, Accepted: s.now})
	s.accept(1)
	s.expectFailureIn(2*deadline, false)
	s.expect(slices.Equal(commands[command.Expire](s)[0].Keys, []queue.Key{{Tenant: "insurer", ID: "1"}}), "only the one that had a prover should fail")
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

// The next scheduler goes on from the counts, and knows nothing else of the last one's progress.
func TestNorDoesAnElectionWhileItIsWorkedOff(t *testing.T) {
	t.Parallel()
	s := newCluster(t, 1, prompt, separate(8, 2))
	s.mustPublish(scorer(1))
	s.run(6000, 2*time.Minute)
	s.reset()
	s.bias = 6
	s.run(0, 2*deadline)
	for key, had := range s.planner.Times() {
		s.open[key].Had = had
	}
	left := len(s.open)
	s.failOver(0)
	s.run(0, 6*deadline)
	s.drain()
	if s.failed > 0 || left == 0 {
		t.Error(left, "requests were left, and none should fail:", s)
	}
}

// The request's one deadline with a quorum passes while its prover is away. It never has both until the stores return.
func TestALongOutageOfTheStoresFailsNoRequestAsTheyReturn(t *testing.T) {
	s := newStory(t, "a")
	s.accept(1)
	s.beating = nil
	s.planner.Leave(s.now, "a", 0)
	s.wait(deadline + deadline/3)
	key := queue.Key{Tenant: "insurer", ID: "1"}
	had := s.planner.Times()[key]
	accepted := s.now.Add(-had.Age)
	s.now = s.now.Add(40 * deadline) // with no quorum there is no scheduler
	s.beating = []string{"a"}
	s.elect()
	s.planner.Accept(s.now, queue.Request{Key: key, Model: theModel, Accepted: accepted, Had: had})
	s.wait(deadline / 2)
	s.expect(len(commands[command.Expire](s)) == 0, "it should be given time to be proved")
}

// In each of these the scheduler can't have stored a result for so long.
var breaks = map[string]func(*story, time.Duration){
	"the term lasts":          (*story).withoutQuorum,
	"the term ends":           (*story).withoutScheduler,
	"the scheduler is paused": func(s *story, d time.Duration) { s.now = s.now.Add(d) },
	"the term ends in a pause": func(s *story, d time.Duration) {
		s.now = s.now.Add(d)
		s.planner.Want(s.now, theModel)
		s.withoutScheduler(0)
	},
}

func TestTheLastDeadlineIsAnUnbrokenOneAfterTheOutage(t *testing.T) {
	for name, outage := range breaks {
		t.Run(name, func(t *testing.T) {
			s := newStory(t)
			s.accept(1)
			s.wait(2 * deadline)
			outage(s, 39*deadline)
			for range 3 {
				s.wait(deadline - 2*time.Second)
				outage(s, deadline/4)
			}
			s.expectFailureIn(deadline, true)
		})
	}
}

func TestARequestThatWasAboutToFailGetsADeadlineAfterAnOutageToo(t *testing.T) {
	for name, outage := range breaks {
		t.Run(name, func(t *testing.T) {
			s := newStory(t, "a")
			s.accept(1)
			s.wait(2*deadline - 2*time.Second)
			outage(s, deadline/4)
			s.expectFailureIn(deadline, false)
		})
	}
}

func TestElectionsDoNotPutOffTheFailureAtFortyDeadlines(t *testing.T) {
	s := newStory(t)
	s.accept(1)
	s.withoutScheduler(40 * deadline)
	for range 3 {
		s.wait(deadline / 4)
		s.withoutScheduler(maxElection + deadline/SavesPerDeadline)
	}
	s.expectFailureIn(deadline/4, true)
}

func TestARequestEndsThoughTheQuorumNeverLastsForADeadline(t *testing.T) {
	for _, name := range []string{"the term lasts", "the term ends"} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t)
			s.accept(1)
			s.wait(deadline / 4)
			for range 2*clock.FarMark - 1 {
				breaks[name](s, deadline/4)
				s.wait(deadline / 2)
			}
			breaks[name](s, deadline/4)
			s.expectFailureIn(deadline/4, true)
		})
	}
}

func TestATaskThatIsDoneBeforeTheDeadlineCountsAsProgress(t *testing.T) {
	s := newStory(t, "a")
	s.accept(1)
	s.wait(deadline - time.Second)
	s.do("")
	s.expectFailureIn(2*deadline, false)
}

func TestProgressCountsForTheRequestsBehindIt(t *testing.T) {
	s := newStory(t, "a")
	s.accept(1)
	s.planner.Accept(s.now, queue.Request{Key: queue.Key{ID: "behind"}, Model: theModel, Accepted: s.now})
	s.wait(deadline - time.Second)
	s.expect(s.latest("").Order.Batch.Requests == 1, "the younger request should not be in that batch")
	s.do("")
	s.expectFailureIn(2*deadline, false)
	s.expect(len(commands[command.Expire](s)[0].Keys) == 2, "they should fail together")
}

func TestProgressOutlastsAnElectionThatFollowsItAtOnce(t *testing.T) {
	s := newStory(t, "a")
	s.accept(1)
	s.wait(deadline - time.Second)
	s.do("")
	s.withoutScheduler(0)
	s.expectFailureIn(2*deadline, false)
}

// No prover can prove the first request's slices, while all the later requests are proved on time.
func TestYoungerTrafficKeepsNoRequestOpen(t *testing.T) {
	s := newCluster(t, 1, prompt, separate(2, 4))
	s.mustPublish(scorer(1))
	stuck := s.submit(0, s.models[0]).Key
	for _, p := range s.provers {
		p.delay = func(a *workload.Attempt) time.Time {
			if a.Order.Kind == shape.Slice && slices.Contains(a.Task.Batch.Members, stuck) {
				return never(a)
			}
			return s.now
		}
	}
	s.run(0, time.Second)
	s.run(1, 2*deadline+5*time.Second)
	if s.failed != 1 || len(s.latencies) < 100 {
		t.Error("only the first should have failed:", s)
	}
}
