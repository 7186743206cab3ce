package recovery

import (
	"flag"
	"fmt"
	"hash/maphash"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
)

// deep takes the search up to 13,771,430 states in one budget, and 31 million in all. It is off because that takes minutes and
// gigabytes. Turn it on after a change to the rules of recovery. See journal/recovery.md.
var deep = flag.Bool("deep", false, "also explore the budgets that take minutes and gigabytes")

func sortedSteps(n int, more ...step) []step {
	all := append(steps(n), more...)
	slices.SortFunc(all, func(a, b step) int { return strings.Compare(a.name, b.name) })
	return all
}

// explore visits every state that can be reached from w. It returns their number, and
// the story of a lost entry if there is one.
func explore(w world, more ...step) (states int, story []string) {
	return exploreBy(w, sortedSteps(w.n, more...))
}

// exploreBy is explore with only the given steps.
func exploreBy(w world, all []step) (states int, story []string) {
	s := &search{steps: all, seed: maphash.MakeSeed(), idle: make(chan struct{}, runtime.GOMAXPROCS(0)-1)}
	for _, step := range all {
		s.coordinates = append(s.coordinates, strings.Contains(step.name, "recovery"))
	}
	s.visit(&w, nil)
	s.helpers.Wait()
	for i := range s.seen {
		states += len(s.seen[i].hashes)
	}
	if found := s.story.Load(); found != nil {
		story = *found
	}
	return states, story
}

// A search goes depth first, and hands a state to another goroutine whenever a processor is free. States are known by 64-bit hashes.
type search struct {
	steps       []step
	coordinates []bool // which steps may change more than the cluster
	seed        maphash.Seed
	seen        [256]struct {
		sync.Mutex
		hashes map[uint64]struct{}
	}
	idle    chan struct{} // holds a token for each helper that is at work
	helpers sync.WaitGroup
	story   atomic.Pointer[[]string]
}

func (s *search) isNew(w *world) bool {
	var hash uint64
	if w.symmetric {
		hash = w.hashUpToNumbering(s.seed)
	} else {
		hash = maphash.Comparable(s.seed, *w)
	}
	shard := &s.seen[hash%uint64(len(s.seen))]
	shard.Lock()
	defer shard.Unlock()
	if shard.hashes == nil {
		shard.hashes = map[uint64]struct{}{}
	}
	before := len(shard.hashes)
	shard.hashes[hash] = struct{}{}
	return len(shard.hashes) > before
}

var spareWorlds = sync.Pool{New: func() any { return new(world) }}

func (s *search) visit(here *world, story []string) {
	next := spareWorlds.Get().(*world)
	defer spareWorlds.Put(next)
	next.recoveries, next.floors = here.recoveries, here.floors
	for i, step := range s.steps {
		if i > 0 && s.coordinates[i-1] && !here.symmetric { // where each recovery tidies up after itself
			next.recoveries, next.floors = here.recoveries, here.floors
		}
		if next.cluster = here.cluster; !step.take(next) {
			continue
		}
		story := append(story, step.name)
		if next.broken {
			s.story.CompareAndSwap(nil, new(slices.Clone(story)))
		}
		if s.story.Load() != nil {
			return
		}
		if !s.isNew(next) {
			continue
		}
		select {
		case s.idle <- struct{}{}:
			w, story := *next, slices.Clone(story)
			s.helpers.Go(func() {
				s.visit(&w, story)
				<-s.idle
			})
		default:
			s.visit(next, story)
		}
	}
}

// Each budget is explored in full twice: with a flaw, which must lose an entry, and
// without, which must not.
func TestEverySchedule(t *testing.T) {
	for _, c := range []struct {
		name   string
		n      int
		flaw   flaw
		budget budget
		deep   bool
	}{
		{"a disk is not trusted", 3, trustDisk, budget{elections: 2, writes: 2, crashes: 1, losses: 1, backups: 1, joins: 1}, false},
		{"a join needs a barrier", 3, noBarrier, budget{elections: 1, writes: 3, crashes: 1, losses: 2, joins: 2}, false},
		{"a recovery needs every store", 3, skipOne, budget{elections: 1, writes: 2, crashes: 1, losses: 1, backups: 1, recoveries: 1}, false},
		{"only a bare majority starts", 3, startAll, budget{elections: 1, writes: 1, crashes: 2, losses: 1, backups: 1, joins: 1, recoveries: 1}, false},
		{"a join claims the gate", 3, joinUnclaimed, budget{elections: 1, writes: 2, crashes: 1, losses: 1, backups: 1, joins: 1, recoveries: 1}, false},
		{"log reports are confirmed", 3, noConfirm, budget{elections: 2, writes: 2, losses: 1, backups: 1, joins: 1, recoveries: 1}, false},
		{"recoveries overlap", 3, startAll, budget{elections: 2, writes: 2, losses: 1, backups: 1, recoveries: 2}, true},
		{"two of five are wiped", 5, noBarrier, budget{elections: 1, writes: 2, losses: 2, joins: 2}, false},
		{"five restart", 5, startAll, budget{elections: 1, writes: 1, losses: 2, backups: 1, recoveries: 1}, true},
	} {
		t.Run(c.name, func(t *testing.T) {
			if c.deep && !*deep {
				t.Skip("needs -deep")
			}
			t.Parallel()
			if _, story := explore(newWorld(c.n, c.budget, c.flaw)); story == nil {
				t.Error("the flaw was not caught")
			} else {
				t.Logf("with the flaw: %s", strings.Join(story, "; "))
			}
			states, story := explore(newWorld(c.n, c.budget, sound))
			if t.Logf("%d states", states); story != nil {
				t.Errorf("a committed entry is lost when: %s", strings.Join(story, "; "))
			}
		})
	}
}

// This story is too long for any budget that can be explored.
func TestNoTermIsUsedTwice(t *testing.T) {
	story := "1 is backed up; 1 campaigns; 1 gets the vote of 2; 1 writes; 1 is restored; " +
		strings.Repeat("recovery 0 makes a call; ", 8) +
		"0 campaigns; 0 gets the vote of 1; 0 writes; 0 replicates to 1; 1 is restored; " +
		strings.Repeat("recovery 1 makes a call; ", 8) +
		"1 campaigns; 1 gets the vote of 0"
	all := steps(3)
	for _, f := range []flaw{keepTerm, sound} {
		w := newWorld(3, budget{elections: 3, writes: 2, losses: 2, backups: 1, recoveries: 2}, f)
		for name := range strings.SplitSeq(story, "; ") {
			w.try(all[slices.IndexFunc(all, func(s step) bool { return s.name == name })].take)
		}
		if w.broken != (f == keepTerm) {
			t.Errorf("with flaw %d, an entry is lost: %v", f, w.broken)
		}
	}
}

// Budgets too large to explore are sampled. After each schedule the faults stop, and
// by following Next every store must come to vote again.
func TestRandomSchedulesAreSafeAndRecover(t *testing.T) {
	for _, n := range []int{3, 5} {
		t.Run(fmt.Sprint(n), func(t *testing.T) {
			t.Parallel()
			all, random := sortedSteps(n), rand.New(rand.NewPCG(1, uint64(n)))
			for range 20_000 {
				w := newWorld(n, budget{elections: 8, writes: 4, crashes: 4, losses: 4, backups: 3, joins: 5, recoveries: 3}, sound)
				if story := w.wander(t, all, random); !w.heal() {
					t.Fatalf("no recovery after: %s", strings.Join(story, "; "))
				}
			}
		})
	}
}

// wander takes steps at random, and returns their names. Each schedule neglects some, or faults would crowd out progress.
func (w *world) wander(t *testing.T, all []step, random *rand.Rand) (story []string) {
	chance := make([]float64, len(all))
	for i := range chance {
		chance[i] = []float64{0.02, 0.1, 1}[random.IntN(3)]
	}
	for range 50 * len(all) {
		if i := random.IntN(len(all)); random.Float64() < chance[i] && w.try(all[i].take) {
			story = append(story, all[i].name)
		}
		if w.broken {
			t.Fatalf("a committed entry is lost when: %s", strings.Join(story, "; "))
		}
	}
	return story
}

func (w *world) try(take func(*world) bool) bool {
	before := *w
	if take(w) {
		return true
	}
	*w = before
	return false
}

// heal runs the world with no more faults, and reports whether all stores vote.
func (w *world) heal() bool { return w.healWithout(0) }

// healWithout is heal while some stores stay silent.
func (w *world) healWithout(away Set) bool {
	w.left = budget{elections: 100, writes: 100, joins: 100, recoveries: 1}
	w.active = [maxRecoveries]bool{}
	each := func(f func(w *world, j int) bool) {
		for j := range w.n {
			w.try(func(w *world) bool { return !away.Has(j) && f(w, j) })
		}
	}
	for attempt := 0; attempt < 12*w.n && !w.broken; attempt++ {
		i := attempt % w.n
		reports := make([]*Report, w.n)
		for k, m := range w.stores[:w.n] {
			if !away.Has(k) {
				reports[k] = w.report(&m)
			}
		}
		if w.count(func(k int) bool { return away.Has(k) || reports[k].Voting }) == w.n {
			return true
		}
		if away.Has(i) {
			continue
		}
		if action, _ := Next(i, reports); action == Coordinate {
			if absent, _ := Dispensable(reports); absent != 0 {
				w.beginPartial(absent)
			}
			for w.call(0) {
			}
		}
		// Store i stands in a term that nobody has seen, as repeated time-outs would bring about.
		for _, m := range w.stores[:w.n] {
			if w.stores[i].voting {
				w.stores[i].hear(m.term + 1)
			}
		}
		w.try(func(w *world) bool { return w.campaign(i) })
		each(func(w *world, j int) bool { return w.vote(i, j) })
		reports[i].Led = w.stores[i].leads
		each(func(w *world, j int) bool {
			w.stores[j].joining, w.stores[j].seed = false, log{}
			action, _ := Next(j, reports)
			return action == Join && w.beginJoin(j)
		})
		w.try(func(w *world) bool { return w.write(i) })
		each(func(w *world, j int) bool { return j != i && w.replicate(i, j) })
		each(func(w *world, j int) bool { return w.giveSeed(i, j) })
		each((*world).endJoin)
	}
	return false
}

func (w *world) report(m *member) *Report {
	return &Report{
		Incarnation: m.in.incarnation(), Voting: m.voting, Led: m.leads, HasLog: m.log.length > 0, Beginning: m.carried,
		Remembers: m.voting || m.process.memory.Holds(), Established: m.established, Intent: m.knownIntent(),
	}
}
