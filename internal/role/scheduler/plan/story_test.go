package plan

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/role/proverapi/duty"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/capacity"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/clock"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/command"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/fleet"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/queue"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/shape"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/workload"
)

// A story drives a Planner by hand. Its model has three slices, and every task
// is expected to take a second:
//
//	ends 0, slice 1, slice 2 → join 4 ┐
//	                 slice 3 → join 5 ┴ join 6 → stack 7
type story struct {
	*testing.T
	planner *Planner
	now     time.Time
	model   *simModel
	record  capacity.Record
	// beating are the provers that send heartbeats.
	beating  []string
	told     []command.Command
	accepted []queue.Request
	// Unless storesStall, a proved batch is stored by the next tick.
	storesStall bool
}

var theModel = shape.Digest{1}

func newStory(t *testing.T, provers ...string) *story {
	s := &story{T: t, now: epoch, beating: provers}
	s.model = newSimModel(1, chain(3, 3, costs{slice: 1, join: 1, runRow: 1.0 / 2}, 2, 16))
	s.model.costs.Proved = true
	s.record.Provers = map[string]capacity.Speed{"a": {Shown: 1}, "b": {Shown: 1}, "c": {Shown: 1}, "d": {Shown: 1}}
	s.elect()
	s.wait(clock.Warmup)
	for _, p := range s.planner.fleet.Live() {
		p.Proven = true
	}
	return s
}

func (s *story) elect() {
	config := prompt
	config.Stacks = simStacks
	if s.planner != nil {
		config.Served = s.planner.Served()
	}
	if len(s.accepted) > 0 {
		config.FirstStamp = s.accepted[0].Expires
	}
	s.planner = New(s.now, config, s.record)
	s.planner.Describe(s.now, theModel, s.model.Model, s.model.costs)
}

func (s *story) prover(name string) *fleet.Prover { return s.planner.fleet.Prover(name) }

const storyMemory = 1 << 40

// offer is that of a prover which loads at once whatever it is told to.
func (s *story) offer(name string, session uint64) fleet.Offer {
	return fleet.Offer{
		Session: session, Slots: 2, Memory: storyMemory, VersionMemory: storyMemory, HostMemory: 4 * storyMemory, Host: name,
		Loaded: append([]shape.Digest{theModel}, s.planner.Orders(name).Load...),
	}
}

func (s *story) hear(name string, kept ...duty.TaskID) {
	s.planner.Hear(s.now, name, s.offer(name, 0), kept...)
}

func (s *story) wait(d time.Duration) {
	for end := s.now.Add(d); s.now.Before(end); {
		s.now = s.now.Add(TickEvery)
		for _, name := range s.beating {
			s.hear(name)
		}
		s.planner.Tick(s.now)
		if !s.storesStall {
			s.store()
		}
	}
}

func (s *story) accept(id int) {
	r := queue.Request{Key: queue.Key{Tenant: "insurer", ID: strconv.Itoa(id)}, Model: theModel, Accepted: s.now, Expires: s.planner.Grant(1).Expires}
	s.accepted = append(s.accepted, r)
	s.planner.Accept(s.now, r)
	s.wait(2 * TickEvery)
}

// attempts are those on order for a task, such as "slice 2".
func (s *story) attempts(task string) (all []*workload.Attempt) {
	for _, p := range s.planner.fleet.Live() {
		for _, a := range s.planner.work.Ordered(p) {
			if strings.HasPrefix(a.Task.Task.String(), task) {
				all = append(all, a)
			}
		}
	}
	slices.SortFunc(all, func(a, b *workload.Attempt) int { return int(a.Order.ID) - int(b.Order.ID) })
	return all
}

// latest is the last attempt on order for a task.
func (s *story) latest(task string) *workload.Attempt {
	s.Helper()
	all := s.attempts(task)
	if len(all) == 0 {
		s.Fatal("nobody is working on", task)
	}
	return all[len(all)-1]
}

// wanted delivers an attempt's answer in a prover's name, and reports whether the planner will look at it.
func (s *story) wanted(prover string, a *workload.Attempt) bool {
	delivered, _ := s.planner.Deliver(s.now, prover, a.Order.ID)
	return delivered != nil
}

// catch has a prover's proof for another batch turn out to be invalid.
func (s *story) catch(prover *fleet.Prover) {
	s.planner.judge.Conclude(&command.Attempt{Prover: prover.Name, Batch: &command.Batch{}}, command.Result{Invalid: "in another batch"})
}

func (s *story) deliver(a *workload.Attempt) *workload.Attempt {
	s.Helper()
	s.expect(s.wanted(a.Prover.Name, a), "the answer should be wanted")
	return a
}

// do answers tasks honestly, and lie answers one on wrong activations. Both
// return who answered last.
func (s *story) do(tasks ...string) (who string) {
	s.Helper()
	for _, task := range tasks {
		who = s.lie(task, 0)
	}
	return who
}

func (s *story) lie(task string, lie uint64) string {
	s.Helper()
	a := s.deliver(s.latest(task))
	s.planner.Conclude(s.now, a.Order, answering(a.Order, s.model.pretend(a.Order, lie)))
	return a.Prover.Name
}

// finish lets everyone be honest until the batch is proved.
func (s *story) finish() {
	s.Helper()
	for len(s.planner.work.Batches) > 0 {
		s.do("")
	}
	s.expect(len(commands[command.Finish](s)) > 0, "the batch should be finished")
}

func (s *story) referee() {
	s.Helper()
	calls := commands[command.Referee](s)
	s.expect(len(calls) == 1, "the referee should have been called once")
	s.planner.Refereed(s.now, calls[0], pretendRun(calls[0].Batch, 0))
}

// arbitrate answers the last call for arbitration.
func (s *story) arbitrate() {
	s.Helper()
	calls := commands[command.Arbitrate](s)
	s.expect(len(calls) > 0, "the scheduler should have been told to arbitrate")
	s.planner.Arbitrated(s.now, calls[len(calls)-1], pretendVerdict(calls[len(calls)-1]))
}

func commands[C command.Command](s *story) (all []C) {
	s.told = append(s.told, s.planner.Commands()...)
	for _, told := range s.told {
		if c, ok := told.(C); ok {
			all = append(all, c)
		}
	}
	return all
}

// only checks that something has happened to just these provers, in this order.
func (s *story) only(what command.Event, provers ...string) {
	s.Helper()
	var got []string
	for _, i := range commands[command.Incident](s) {
		if i.What == what {
			got = append(got, i.Prover)
		}
	}
	s.expect(slices.Equal(got, provers), fmt.Sprint(what, ": ", got, ", want ", provers))
}

func (s *story) expect(ok bool, what string) {
	s.Helper()
	if !ok {
		s.Fatal(what)
	}
}

// store stores the first batch that waits for it, if any does.
func (s *story) store() {
	if waiting := s.planner.work.Sealing; len(waiting) > 0 {
		s.planner.Sealed(s.now, waiting[0].Stack, 0)
	}
	if waiting := s.planner.work.Storing; len(waiting) > 0 {
		s.planner.Stored(s.now, waiting[0].Stack, 1000)
	}
}

// roomFor is how many more requests for a version a light tenant could have admitted.
func (s *story) roomFor(model shape.Digest) int {
	terms := s.planner.Grant(1).Terms[model]
	if terms.Price == 0 || terms.Live.Headroom < 0 {
		return 0
	}
	return 1 + int(terms.Live.Headroom/terms.Price)
}

func (s *story) room() int { return s.roomFor(theModel) }
