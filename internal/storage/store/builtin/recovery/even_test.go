package recovery

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

// An evenSchedule is a budget to explore in full, from the end of a story: with its flaw, if it has one, which must lose an entry, and without.
type evenSchedule struct {
	name   string
	story  string
	flaw   flaw
	budget budget
	deep   bool
}

func (c evenSchedule) check(t *testing.T, start world, all []step) {
	if c.deep && !*deep {
		t.Skip("needs -deep")
	}
	for _, f := range slices.Compact([]flaw{c.flaw, sound}) {
		w := start
		w.flaw, w.left = f, plenty
		w.left.goOns, w.left.rollbacks = 1, 1
		w.play(t, all, c.story)
		w.left = c.budget
		states, story := exploreBy(w, all)
		if t.Logf("flaw %d, %d states: %s", f, states, strings.Join(story, "; ")); (story == nil) != (f == sound) {
			t.Errorf("with flaw %d, an entry is lost: %v", f, story != nil)
		}
	}
}

func TestEveryScheduleOfFourStores(t *testing.T) {
	goOnFrozen := "recovery 0 is a go-on" + strings.Repeat("; recovery 0 makes a call", 3)
	for _, c := range []evenSchedule{
		{"a go-on is cut short", goOnFrozen, goOnUnwritten, budget{elections: 1, writes: 1, recoveries: 1}, false},
		{"a go-on is cut short at any time", "", goOnUnwritten, budget{elections: 1, writes: 1, recoveries: 1, goOns: 1}, true},
		{"a go-on overtakes a recovery", "recovery 0 makes a call; recovery 1 is a go-on", goOnUnwritten, budget{elections: 1, writes: 1, recoveries: 1}, true},
		{"a crash, a loss and a join", "", sound, budget{elections: 1, writes: 1, crashes: 1, losses: 1, joins: 1, recoveries: 1}, true},
	} {
		t.Run(c.name, func(t *testing.T) {
			w := newWorld(4, budget{}, sound)
			w.archives, w.without = c.flaw == goOnUnwritten, 1<<3
			c.check(t, w, sortedSteps(4, evenSteps(4)...))
		})
	}
}

func TestEveryScheduleOfSixStores(t *testing.T) {
	const (
		committed = "3 is backed up; 0 writes; 0 replicates to 1; 0 replicates to 2; 0 replicates to 3"
		twoOld    = "; 0 comes back with its first disk; 1 comes back with its first disk"
		votedHigh = "5 campaigns in a high term; 5 gets the vote of 3; 5 gets the vote of 4; 3 is wiped; a recovery without [4 5] runs to its end"
	)
	for _, c := range []evenSchedule{
		{"restarted stores are counted", committed + twoOld, anyMajority, budget{elections: 1, recoveries: 1}, false},
		{"the best log is taken whole", committed + twoOld, ownLog, budget{elections: 1, recoveries: 2}, false},
		{"a disk goes back under its store", committed + "; 2 is wiped", remembersAgain, budget{elections: 1, losses: 1, rollbacks: 1, recoveries: 2}, true},
		{"a disk has gone back under its store", committed + "; 2 is wiped; 3 goes back while it runs", remembersAgain, budget{elections: 1, recoveries: 2}, false},
		{"votes are forgotten", votedHigh + "; 4 is wiped", nextTerm, budget{elections: 1, writes: 1, recoveries: 1}, false},
		{"a recovery is cut short", "0 crashes; a recovery without [4 5] starts 3", sound, budget{elections: 2, writes: 1, losses: 2, recoveries: 1}, true},

		{"with no story, the best log is taken whole", "", ownLog, budget{elections: 1, writes: 1, losses: 2, recoveries: 2}, true},
		{"with no story, a disk goes back under its store", "1 is backed up", remembersAgain,
			budget{elections: 1, writes: 1, losses: 2, rollbacks: 1, recoveries: 2}, true},
	} {
		t.Run(c.name, func(t *testing.T) {
			w := newWorld(6, budget{}, sound)
			w.symmetric = true
			c.check(t, w, coarseSteps(6))
		})
	}
}

// With two elections there are too many schedules, unless every loss is an empty disk and every recovery runs to its end.
func TestASearchWithNoStoryFindsTheForgottenVotes(t *testing.T) {
	w := newWorld(6, budget{}, sound)
	w.symmetric = true
	fewer := slices.DeleteFunc(coarseSteps(6), func(s step) bool {
		return strings.Contains(s.name, "first disk") || strings.Contains(s.name, " starts ")
	})
	evenSchedule{flaw: nextTerm, budget: budget{elections: 2, writes: 1, losses: 2, recoveries: 2}, deep: true}.check(t, w, fewer)
}

func randomSchedules() int {
	if *deep {
		return 300_000
	}
	return 2_000
}

// These go call by call. Once the faults have stopped, the stores must come to vote, and so must any that are Enough without the others.
func TestRandomSchedulesOfEvenClusters(t *testing.T) {
	for _, n := range []int{4, 6} {
		t.Run(fmt.Sprint(n), func(t *testing.T) {
			t.Parallel()
			all, random := sortedSteps(n, evenSteps(n)...), rand.New(rand.NewPCG(3, uint64(n)))
			minorities, healedWithout := orEveryMinority(n, nil), 0
			for range randomSchedules() {
				w := newWorld(n, budget{elections: 3, writes: 4, backups: 3, joins: 5, recoveries: 3}, sound)
				w.left.crashes, w.left.losses, w.left.rollbacks = int8(random.IntN(5)), int8(random.IntN(5)), int8(random.IntN(3))
				story := w.wander(t, all, random)
				if away, rest := minorities[random.IntN(len(minorities))], w; rest.areEnoughWithout(away) {
					if healedWithout++; !rest.healWithout(away) {
						t.Fatalf("no recovery without %v after: %s", members(away), strings.Join(story, "; "))
					}
				}
				if !w.heal() {
					t.Fatalf("no recovery after: %s", strings.Join(story, "; "))
				}
			}
			if healedWithout < randomSchedules()/4 {
				t.Errorf("only %d schedules left enough stores", healedWithout)
			}
		})
	}
}

func (w *world) areEnoughWithout(away Set) bool {
	restarted := w.count(func(i int) bool {
		m := &w.stores[i]
		m.process.memory.Check(m.log.position(), realTerm(m.term))
		return !away.Has(i) && !w.report(m).Remembers
	})
	return Enough(w.n, w.n-len(members(away)), restarted)
}

// A go-on may be cut short anywhere, beside recoveries that lack the stores which it has moved.
func TestRandomGoOnsOfEvenClusters(t *testing.T) {
	for _, n := range []int{4, 6} {
		t.Run(fmt.Sprint(n), func(t *testing.T) {
			t.Parallel()
			all, random := sortedSteps(n, evenSteps(n)...), rand.New(rand.NewPCG(4, uint64(n)))
			minorities := orEveryMinority(n, nil)
			for range randomSchedules() {
				w := newWorld(n, budget{elections: 3, writes: 4, crashes: int8(random.IntN(4)), joins: 5, recoveries: 2, goOns: 1}, sound)
				w.archives, w.without = true, int8(minorities[random.IntN(len(minorities))])
				w.play(t, all, "recovery 0 is a go-on"+strings.Repeat("; recovery 0 makes a call", random.IntN(2*Majority(n)+4)))
				w.wander(t, all, random)
			}
		})
	}
}

func TestHowManyStoresAreEnough(t *testing.T) {
	for _, c := range []struct{ stores, ifOneRestarted, ifAllDid int }{{3, 3, 3}, {4, 3, 3}, {5, 4, 5}, {6, 4, 5}} {
		for present := range c.stores + 1 {
			if Enough(c.stores, present, 1) != (present >= c.ifOneRestarted) || Enough(c.stores, present, present) != (present >= c.ifAllDid) {
				t.Errorf("%d of %d stores are misjudged", present, c.stores)
			}
		}
	}
}

// The model has no replaced machines, failing disks or new clusters.
func TestPartialRecoveriesThatMustNotStart(t *testing.T) {
	live := Incarnation{Counter: 2, Value: 7}
	for name, c := range map[string]struct {
		change func(first *LogReport, all []LogReport)
		want   error
	}{
		"one has an empty disk":              {func(first *LogReport, _ []LogReport) { *first = LogReport{} }, nil},
		"two have restarted":                 {func(first *LogReport, all []LogReport) { first.Remembers, all[1].Remembers = false, false }, ErrNotEnough},
		"one remembers another incarnation":  {func(first *LogReport, all []LogReport) { first.Incarnation.Counter, all[1].Remembers = 1, false }, ErrNotEnough},
		"a failing disk hides its term":      {func(first *LogReport, _ []LogReport) { first.Log, first.Hidden = Position{}, first.Log }, ErrNotEnough},
		"one has been restored":              {func(first *LogReport, _ []LogReport) { first.Incarnation.Value = 0 }, ErrUnfinished},
		"a go-on has confirmed":              {func(first *LogReport, _ []LogReport) { first.Intent.Counter = 3 }, ErrUnfinished},
		"the last go-on has left its intent": {func(first *LogReport, _ []LogReport) { first.Intent.Counter = 2 }, nil},
		"the incarnation has had no leader": {func(_ *LogReport, all []LogReport) {
			for i := range all {
				all[i].Established = false
			}
		}, ErrNotEstablished},
		"one is a new successor": {func(first *LogReport, all []LogReport) {
			*first = LogReport{}
			for i := range all {
				all[i].Generations[0] = 1
			}
		}, ErrNotEnough},
		"a successor that has voted is empty": {func(first *LogReport, all []LogReport) {
			*first, all[1].SeenVoting[0] = LogReport{}, 1
			for i := range all {
				all[i].Generations[0] = 1
			}
		}, nil},
	} {
		all := slices.Repeat([]LogReport{{Incarnation: live, Log: Position{1, 1}, Remembers: true, Established: true}}, 4)
		c.change(&all[0], all)
		if err := outcomeOfEven(Partial(6, 1<<4|1<<5), 0, all); err != c.want {
			t.Errorf("when %s, the recovery ends with %v", name, err)
		}
	}
}

func TestAMajorityMustWriteDownTheIntent(t *testing.T) {
	all := slices.Repeat([]LogReport{{Incarnation: Incarnation{Counter: 1, Value: 1}, Log: Position{1, 1}}}, 6)
	for unwritable, want := range map[Set]error{0b11: nil, 0b111: errUnrecorded} {
		if err := outcomeOfEven(OfAll(6, 9), unwritable, all); err != want {
			t.Errorf("when the stores %v can't write, the recovery ends with %v", members(unwritable), err)
		}
	}
}

func outcomeOfEven(run Recovery, unwritable Set, reports []LogReport) (err error) {
	for call := run.Call(); err == nil && call.Verb != Done; call = run.Call() {
		reply := reports[call.Store]
		if call.Verb == Confirm && !unwritable.Has(call.Store) {
			reply.Intent = reply.Intent.With(call.Intent())
		}
		err = run.Succeeded(reply)
	}
	return err
}
