package plan

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"
)

// A story drives a Machine by hand. Its model has three slices, and every task
// is expected to take a second:
//
//	ends 0, slice 1, slice 2 → join 4 ┐
//	                 slice 3 → join 5 ┴ join 6 → root 7
type story struct {
	*testing.T
	m     *Machine
	now   time.Time
	shape Shape
	// beating are the provers that send heartbeats.
	beating []string
	told    []Command
}

func newStory(t *testing.T, provers ...string) *story {
	s := &story{T: t, now: epoch, shape: chain(3, 3, costs{slice: 1, join: 1, runRow: 1.0 / 2}, 2, 16), beating: provers}
	s.elect()
	s.wait(Warmup)
	for _, p := range s.m.live {
		p.proven = true
	}
	return s
}

func (s *story) elect() {
	var times Times
	for kind := range kinds {
		times = append(times, Timing{kind, 2, 1e6, 1e6, 1e6, s.now})
	}
	s.m = New(s.now, deadline)
	s.m.Describe(s.now, theModel, s.shape, times)
}

const storyMemory = 1 << 40

// offer is that of a prover which loads at once whatever it is told to.
func (s *story) offer(name string, session uint64) Offer {
	return Offer{
		Session: session, Slots: 2, Memory: storyMemory, VersionMemory: storyMemory, HostMemory: 4 * storyMemory, Host: name,
		Loaded: append([]Digest{theModel}, s.m.Orders(name).Load...),
	}
}

func (s *story) hear(name string, kept ...Part) {
	offer := s.offer(name, 0)
	offer.Kept = kept
	s.m.Hear(s.now, name, offer)
}

func (s *story) wait(d time.Duration) {
	for end := s.now.Add(d); s.now.Before(end); {
		s.now = s.now.Add(TickEvery)
		for _, name := range s.beating {
			s.hear(name)
		}
		s.m.Tick(s.now)
	}
}

func (s *story) accept(id int) {
	s.m.Accept(s.now, Request{Key{"insurer", strconv.Itoa(id)}, theModel, s.now})
	s.wait(TickEvery)
}

// attempts are those on order for a task, such as "slice 2".
func (s *story) attempts(task string) (all []*Attempt) {
	for _, p := range s.m.live {
		for _, a := range p.attempts {
			if strings.HasPrefix(fmt.Sprint(a.Kind, " ", a.Index), task) {
				all = append(all, a)
			}
		}
	}
	slices.SortFunc(all, func(a, b *Attempt) int { return int(a.ID) - int(b.ID) })
	return all
}

// latest is the last attempt on order for a task.
func (s *story) latest(task string) *Attempt {
	s.Helper()
	all := s.attempts(task)
	if len(all) == 0 {
		s.Fatal("nobody is working on", task)
	}
	return all[len(all)-1]
}

func (s *story) deliver(a *Attempt) *Attempt {
	s.Helper()
	s.expect(s.m.Deliver(s.now, a.prover.name, a.ID) != nil, "the answer should be wanted")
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
	s.m.Answered(s.now, a, pretend(s.shape, a, lie))
	return a.prover.name
}

// finish lets everyone be honest until the batch is proved.
func (s *story) finish() {
	s.Helper()
	for len(s.m.batches) > 0 {
		s.do("")
	}
	s.expect(len(commands[Finish](s)) > 0, "the batch should be finished")
}

func (s *story) referee() {
	s.Helper()
	calls := commands[Referee](s)
	s.expect(len(calls) == 1, "the referee should have been called once")
	s.m.Refereed(s.now, calls[0].Batch, calls[0].Chunk, pretend(s.shape, &Attempt{Kind: Run}, 0))
}

func commands[C Command](s *story) (all []C) {
	s.told = append(s.told, s.m.Commands()...)
	for _, command := range s.told {
		if c, ok := command.(C); ok {
			all = append(all, c)
		}
	}
	return all
}

// only checks that something has happened to just these provers, in this order.
func (s *story) only(what Event, provers ...string) {
	s.Helper()
	var got []string
	for _, i := range commands[Incident](s) {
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

func (s *story) room() int { return s.m.Grant(1).Rooms[theModel].Free }
