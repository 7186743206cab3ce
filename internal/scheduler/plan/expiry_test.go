package plan

import (
	"slices"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/scheduler/plan/catalog"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan/command"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan/queue"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan/shape"
	"github.com/sliceproof/sliceproof/test/knownbug"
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

func TestOnlyTimeWithAQuorumAndAProverCountsTowardsFailure(t *testing.T) {
	for name, outage := range map[string]func(*story){
		"no quorum": func(s *story) {
			s.planner.SetQuorum(false)
			s.wait(3 * deadline)
			s.planner.SetQuorum(true)
		},
		"no prover": func(s *story) {
			s.beating = nil
			s.planner.Leave(s.now, "a", 0)
			s.wait(3 * deadline)
			s.beating = []string{"a"}
		},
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
	} {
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
	knownbug.Expect(t, "P17")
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
