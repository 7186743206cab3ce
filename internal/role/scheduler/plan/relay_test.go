package plan

import (
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/command"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/dispute"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/shape"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/workload"
)

const (
	relayRate   = 400
	relayTarget = 10 * time.Second
)

// newRelays is a cluster whose live batches are worth relaying. ran is called with every answer before it is given.
func newRelays(t *testing.T, ran func(*simProver, *workload.Attempt) *dispute.Answer) *sim {
	s := newCluster(t, 1, Config{Deadline: deadline, Target: relayTarget}, separate(8, 4))
	s.mustPublish(inCuts(1, 2, 0.005, 4))
	s.run(relayRate, time.Minute)
	for _, p := range s.provers {
		p.spoil = func(a *workload.Attempt) *dispute.Answer { return ran(p, a) }
	}
	s.reset()
	return s
}

func TestALiveBatchRunsTheModelOnce(t *testing.T) {
	t.Parallel()
	var legs, chunks, fromWitnesses, slices int
	var s *sim
	s = newRelays(t, func(p *simProver, a *workload.Attempt) *dispute.Answer {
		if _, isLeg := a.Leg(); isLeg {
			legs++
		} else if a.Kind == shape.Run {
			chunks++
		} else if a.Kind == shape.Slice {
			if slices++; p.witnessSaves(s.models[0], a.Order) > 0 {
				fromWitnesses++
			}
		}
		return nil
	})
	s.run(relayRate, 2*time.Minute)
	if t.Log(s); legs == 0 || chunks > 0 || fromWitnesses != slices || s.quantile(1) > relayTarget.Seconds() {
		t.Errorf("%d legs and %d chunks were run, %d of %d slices had their witnesses, or a result was late", legs, chunks, fromWitnesses, slices)
	}
}

// The legs after a false one name false tensors too, though their provers are honest.
func TestOnlyTheFirstFalseLegIsBlamed(t *testing.T) {
	t.Parallel()
	for name, nextFails := range map[string]bool{"the relay goes on": false, "the next leg fails": true} {
		t.Run(name, func(t *testing.T) {
			var s *sim
			var liar string
			var spoiled *workload.Batch
			s = newRelays(t, func(p *simProver, a *workload.Attempt) *dispute.Answer {
				if _, isLeg := a.Leg(); !isLeg || liar != "" || a.Batch.Ledger.LegsDone() != 1 {
					return nil
				}
				liar, spoiled = p.name, a.Batch
				return s.models[0].pretend(a.Order, 7)
			})
			for _, p := range s.provers {
				p.fails = func(a *workload.Attempt) bool {
					_, isLeg := a.Leg()
					return nextFails && isLeg && a.Batch == spoiled
				}
			}
			s.run(relayRate, time.Minute)
			s.keptPromises()
			if cheats := s.incidents[command.Cheated]; len(cheats) != 1 || cheats[liar] == 0 {
				t.Errorf("%s lied, and %v were blamed", liar, cheats)
			}
		})
	}
}

func TestABatchDoesNotWaitForALegThatNeverAnswers(t *testing.T) {
	t.Parallel()
	s := newRelays(t, func(*simProver, *workload.Attempt) *dispute.Answer { return nil })
	held := 0
	for _, p := range s.provers {
		p.delay = func(a *workload.Attempt) time.Time {
			if _, isLeg := a.Leg(); isLeg && a.Batch.Ledger.LegsDone() == 2 {
				held++
				return never(a)
			}
			return s.now
		}
	}
	s.run(relayRate, 2*time.Minute)
	if s.keptPromises(); held == 0 || len(s.incidents[command.Cheated]) > 0 || s.quantile(1) > relayTarget.Seconds() {
		t.Errorf("%d legs were held, and somebody was blamed or a result was late: %v", held, s)
	}
}
