package capacity

import (
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/shape"
)

// A pair is two provers, which have each proved the same slices in the same time.
type pair struct {
	*Meter
	costs Costs
	now   time.Time
}

func newPair() *pair {
	p := &pair{now: time.Unix(1_700_000_000, 0)}
	p.Meter = NewMeter(p.now, Record{}, shape.StackSizes{{Units: 1}})
	p.costs.ResetVariance()
	for range 50 {
		p.slice("first", 0.3)
		p.slice("second", 0.3)
	}
	return p
}

func (p *pair) finish(prover string, kind shape.Kind, predicted, seconds float64) {
	started := p.now
	p.now = p.now.Add(time.Duration(seconds * float64(time.Second)))
	p.Finished(&p.costs, Timing{Prover: prover, Kind: kind, Load: shape.Load{Fixed: predicted}, Started: started, Ended: p.now, Service: seconds})
	p.Refresh(p.now, []Prover{{Name: "first", Crowding: 1}, {Name: "second", Crowding: 1}})
}

func (p *pair) slice(prover string, seconds float64) { p.finish(prover, shape.Slice, 0.3, seconds) }

func (p *pair) secondSeemsSlow() bool { return p.Speed("second")*SlowBias < p.Speed("first") }

func TestTasksThatAreAllMessagesDoNotMakeAProverSeemSlow(t *testing.T) {
	p := newPair()
	for range 200 {
		p.slice("first", 0.3)
		p.finish("first", shape.Ends, 0.001, 0.001)
		p.finish("second", shape.Ends, 0.001, 0.005)
	}
	if p.secondSeemsSlow() {
		t.Error("the speeds are", p.Speed("first"), p.Speed("second"))
	}
}

func TestAFirstTaskThatIsAllMessagesDoesNotMakeAProverSeemSlow(t *testing.T) {
	p := newPair()
	p.Forget("second")
	if p.finish("second", shape.Ends, 0.001, 0.06); p.secondSeemsSlow() {
		t.Error("the speeds are", p.Speed("first"), p.Speed("second"))
	}
}

func TestAProverThatGetsOnlySuchTasksIsTriedAgain(t *testing.T) {
	p := newPair()
	for range 50 {
		p.slice("first", 0.3)
		p.slice("second", 1.5)
	}
	if !p.secondSeemsSlow() {
		t.Fatal("its slices did not show that the prover was slow")
	}
	for end := p.now.Add(lastRetry + time.Second); p.now.Before(end); {
		p.slice("first", 0.3)
		p.finish("second", shape.Ends, 0.001, 0.005)
		// Some of those tasks stall.
		p.Overtaken(p.costs, Timing{Prover: "second", Kind: shape.Ends, Load: shape.Load{Fixed: 0.001}, Started: p.now, Ended: p.now, Service: 0.1})
	}
	if p.secondSeemsSlow() {
		t.Error("the speeds are", p.Speed("first"), p.Speed("second"))
	}
}
