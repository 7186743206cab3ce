package recovery

import (
	"fmt"
	"math/bits"
	"slices"
	"strings"
	"testing"
)

// A shelvedWorld is the model of rollback.go. Any number of disks may be swapped for old ones and put back, which no other world allows.
// So Raft's own guarantee does not hold here, and each commit or recovery is one step, among any stores whose links are not cut.
// What must hold is that
//
//  1. no step of the protocol takes away the last copy of a promise that a store has applied,
//  2. no join takes away the last copy of a promise that the voters have been stopped for,
//  3. a recovery keeps every promise that any of its stores has proven, and every promise of the log that Raft's order prefers,
//  4. a recovery calls for the operator only if no log has all the promises that its stores have, and
//  5. no recovery starts a store that has applied an entry which the best log lacks, since Raft could never bring that store into line.
type shelvedWorld struct {
	n             int
	disks, shelf  [4]shelvedDisk
	voting        Set
	seen, lastID  int8    // the promises that the gateway has seen last, and that was made last
	counts        [4]int8 // by a promise's ID, how many its log then had
	left          shelvedBudget
	flaw          shelvedFlaw
	brokenByRule  int8
	hasOverruled  bool
	calledForHelp bool
}

// An entry's id is that of a promise, or from firstBarrier on that of a Barrier, or for a Stop the negative of the promise that was missed.
const firstBarrier = 8

// barrier commits one, whose id no other has.
func (w *shelvedWorld) barrier(among Set) bool {
	return w.commit(among, firstBarrier+4*w.left.recoveries+w.left.joins, true)
}

type shelvedDisk struct {
	log           log
	term, applied int8
}

type shelvedBudget struct{ promises, swaps, recoveries, joins int8 }

type shelvedFlaw int8

const (
	allRules     shelvedFlaw = iota
	raftsOrder               // choose the best log by Raft's order alone
	noMissed                 // leave the gateway's mark out of the Stop
	noLast                   // overrule a log without regard to its tail
	noKnock                  // join whatever the voters lack
	joinsStopped             // join voters that have been stopped
)

// ids has a bit for each promise of a log.
func (l log) ids() (ids Set) {
	for _, e := range l.entries[:l.length] {
		if e.id > 0 && e.id < firstBarrier {
			ids |= 1 << e.id
		}
	}
	return ids
}

func (l log) missed() int8 {
	return -slices.MinFunc(l.entries[:], func(a, b entry) int { return int(a.id - b.id) }).id
}

func (d shelvedDisk) committed() Set { return d.log.prefix(d.applied).ids() }

// point gives each promise a branch of its own. Package state tests that the real branches tell histories apart as well.
func (w *shelvedWorld) point(ids Set) Point {
	last := max(bits.Len8(uint8(ids))-1, 0)
	return Point{uint64(last), uint64(w.counts[last])}
}

func (w *shelvedWorld) history(d shelvedDisk) History {
	h := History{Ends: map[uint64]uint64{}, Committed: w.point(d.committed()), Last: w.point(d.log.ids()), Missed: w.point(1 << d.log.missed())}
	for _, id := range members(d.log.ids()) {
		h.Ends[uint64(id)] = uint64(w.counts[id])
	}
	for _, e := range d.log.entries {
		if e.id >= firstBarrier {
			h.Restart = uint64(e.id)
		}
	}
	switch w.flaw {
	case raftsOrder:
		h = History{}
	case noMissed:
		h.Missed = Point{}
	case noLast:
		h.Last = Point{}
	}
	return h
}

func (w *shelvedWorld) latest(among Set) (best shelvedDisk) {
	for _, i := range members(among) {
		if best.log.position().Before(w.disks[i].log.position()) {
			best = w.disks[i]
		}
	}
	return best
}

// commit elects a leader among some voters, and has them all take its log with one more entry. Raft never overwrites what a store has applied.
func (w *shelvedWorld) commit(among Set, id int8, applied bool) bool {
	l, term := w.latest(among).log, int8(0)
	if among&^w.voting != 0 || bits.OnesCount8(uint8(among)) < Majority(w.n) || l.length == maxLog {
		return false
	}
	for _, i := range members(among) {
		if term = max(term, w.disks[i].term); !l.extends(w.disks[i].log.prefix(w.disks[i].applied)) {
			return false
		}
	}
	l.entries[l.length], l.length = entry{term, id}, l.length+1
	for _, i := range members(among) {
		w.disks[i] = shelvedDisk{l, term, l.length - int8(rank(!applied))}
	}
	return true
}

// promise is made to the gateway if the voters have all that it has seen, and otherwise to a node that knows no better.
// A power cut may take away every store's knowledge that the promise was committed.
func (w *shelvedWorld) promise(among Set, applied bool) bool {
	l := w.latest(among).log
	if l.missed() != 0 || !spend(&w.left.promises) {
		return false
	}
	w.lastID++
	if w.counts[w.lastID] = int8(bits.OnesCount8(uint8(l.ids()))) + 1; w.seen == 0 || l.ids().Has(int(w.seen)) {
		w.seen = w.lastID
	}
	return w.commit(among, w.lastID, applied)
}

// show stops the voters if they lack a promise.
func (w *shelvedWorld) show(among Set, id int8) bool {
	l := w.latest(among).log
	return id != 0 && !l.ids().Has(int(id)) && l.missed() == 0 && w.commit(among, -id, true)
}

func (w *shelvedWorld) swap(some Set) bool {
	for _, i := range members(some) {
		w.disks[i], w.shelf[i] = w.shelf[i], w.disks[i]
	}
	w.voting &^= some
	return spend(&w.left.swaps)
}

func (w *shelvedWorld) join(i int) bool {
	if w.voting.Has(i) || !spend(&w.left.joins) {
		return false
	}
	last := int8(w.point(w.disks[i].committed()).Branch)
	restarted := w.history(w.disks[i]).Restart != w.history(w.latest(w.voting)).Restart
	if w.flaw != noKnock && restarted && w.show(w.voting, last) {
		return true
	}
	if w.latest(w.voting).log.missed() != 0 && w.flaw != joinsStopped || !w.barrier(w.voting) {
		return false
	}
	w.disks[i] = w.latest(w.voting)
	w.voting |= 1 << i
	return true
}

// proven returns the promises that some stores have applied, or have been stopped for and can find on the disks of holders.
func (w *shelvedWorld) proven(stores, holders Set) (ids Set) {
	for _, i := range members(stores) {
		ids |= w.disks[i].committed() | w.held(holders)&(1<<w.disks[i].log.missed())
	}
	return ids
}

func (w *shelvedWorld) held(stores Set) (ids Set) {
	for _, i := range members(stores) {
		ids |= w.disks[i].log.ids()
	}
	return ids
}

// recover restarts the stores that are not absent. A link is cut once so many have started, and the recovery ends there.
func (w *shelvedWorld) recover(absent Set, starts int) bool {
	if !spend(&w.left.recoveries) {
		return false
	}
	run, present, histories := OfAll(w.n, 9), Set(1<<w.n-1)&^absent, make([]History, w.n)
	if absent != 0 {
		run = Partial(w.n, absent)
	}
	due, all := w.proven(present, present)|w.latest(present).log.ids(), w.held(present)
	w.voting &= absent
	for c := run.Call(); c.Verb != Done && (c.Verb != Start || starts > 0); c = run.Call() {
		d := &w.disks[c.Store]
		report := LogReport{Nonce: 1, Incarnation: Incarnation{Counter: 1, Value: 1}, Log: d.log.position(), Term: realTerm(d.term), Established: true, Intent: c.Intent()}
		switch c.Verb {
		case Freeze:
			report.Intent, histories[c.Store] = Intent{}, w.history(*d)
			run.Compare(histories)
		case Start:
			if best := w.disks[c.Best]; due&^best.log.ids() != 0 {
				w.brokenByRule = 3
			} else if c.Copy {
				*d = best
			} else if w.flaw == allRules && !best.log.extends(d.log.prefix(d.applied)) { // a flaw must show as a loss
				w.brokenByRule = 5
			}
			d.term, w.voting, starts = modelTerm(c.Term), w.voting|1<<c.Store, starts-1
			w.hasOverruled = w.hasOverruled || run.overruled != 0
		}
		if err := run.Succeeded(report); err != nil {
			w.calledForHelp = err == ErrSplit
			if w.calledForHelp && slices.ContainsFunc(members(present), func(i int) bool { return w.disks[i].log.ids() == all }) {
				w.brokenByRule = 4
			}
			break
		}
	}
	w.barrier(w.voting & present) // if a majority have started
	return true
}

type shelvedStep struct {
	name  string
	fault bool
	take  func(*shelvedWorld) bool
}

func shelvedSteps(n int) (all []shelvedStep) {
	add := func(fault bool, take func(*shelvedWorld) bool, name ...any) {
		all = append(all, shelvedStep{fmt.Sprint(name...), fault, take})
	}
	for s := Set(1); s < 1<<n; s++ {
		add(true, func(w *shelvedWorld) bool { return w.swap(s) }, members(s), " swap their disks")
		if bits.OnesCount8(uint8(s)) >= Majority(n) {
			add(false, func(w *shelvedWorld) bool { return w.promise(s, true) }, members(s), " make a promise")
			add(false, func(w *shelvedWorld) bool { return w.promise(s, false) }, members(s), " make a promise, and have yet to apply it")
			add(false, func(w *shelvedWorld) bool { return w.show(s, w.seen) }, "the gateway stops ", members(s))
		}
	}
	absences := []Set{0}
	for i := range n {
		add(true, func(w *shelvedWorld) bool { w.voting &^= 1 << i; return true }, i, " restarts")
		add(false, func(w *shelvedWorld) bool { return w.join(i) }, i, " asks to join")
		if Even(n) {
			absences = append(absences, 1<<i)
		}
	}
	for _, absent := range absences {
		for _, starts := range []int{1, n} {
			add(false, func(w *shelvedWorld) bool { return w.recover(absent, starts) }, "a recovery without ", members(absent), " starts up to ", starts)
		}
	}
	return all
}

// exploreShelved returns the story of a broken rule, if there is one, and counts the states in all, and those that rules 2 and 3 of rollback.go led to.
func exploreShelved(n int, left shelvedBudget, f shelvedFlaw) (story string, states, overruled, split int) {
	start := shelvedWorld{n: n, voting: 1<<n - 1, left: left, flaw: f}
	for i := range n {
		start.disks[i] = shelvedDisk{log{1, [maxLog]entry{{1, 0}}}, 1, 1}
	}
	start.shelf = start.disks
	steps, seen, all := shelvedSteps(n), map[shelvedWorld]bool{}, Set(1<<n-1)
	var visit func(here shelvedWorld, path []string)
	visit = func(here shelvedWorld, path []string) {
		applied, stoppedFor := here.proven(all, 0), here.proven(here.voting, all&^here.voting)
		for _, step := range steps {
			next := here
			if story != "" || !step.take(&next) {
				continue
			}
			switch kept := next.held(all); {
			case !step.fault && applied&^kept != 0:
				next.brokenByRule = 1
			case strings.HasSuffix(step.name, "join") && stoppedFor&^kept != 0:
				next.brokenByRule = 2
			}
			if next.brokenByRule != 0 {
				story = fmt.Sprint("rule ", next.brokenByRule, " is broken when ", strings.Join(append(path, step.name), "; "))
			} else if !seen[next] {
				seen[next], overruled, split = true, overruled+rank(next.hasOverruled), split+rank(next.calledForHelp)
				visit(next, append(path, step.name))
			}
		}
	}
	visit(start, nil)
	return story, len(seen), overruled, split
}

func TestEveryScheduleOfDisksThatArePutBack(t *testing.T) {
	for _, c := range []struct {
		n     int
		left  shelvedBudget
		flaws []shelvedFlaw
		deep  bool
	}{
		{3, shelvedBudget{promises: 2, swaps: 2, recoveries: 2, joins: 1}, []shelvedFlaw{raftsOrder, noMissed, noLast, noKnock, joinsStopped}, false},
		{4, shelvedBudget{promises: 1, swaps: 2, recoveries: 2, joins: 1}, []shelvedFlaw{raftsOrder, noMissed, noKnock, joinsStopped}, true},
		{3, shelvedBudget{promises: 2, swaps: 3, recoveries: 3, joins: 1}, nil, true},
		{4, shelvedBudget{promises: 2, swaps: 2, recoveries: 2, joins: 1}, []shelvedFlaw{noLast}, true},
	} {
		t.Run(fmt.Sprint(c.n, c.left), func(t *testing.T) {
			if c.deep && !*deep {
				t.Skip("needs -deep")
			}
			t.Parallel()
			for _, f := range c.flaws {
				if story, _, _, _ := exploreShelved(c.n, c.left, f); story == "" {
					t.Errorf("flaw %d was not caught", f)
				} else {
					t.Logf("with flaw %d, %s", f, story)
				}
			}
			story, states, overruled, split := exploreShelved(c.n, c.left, allRules)
			if t.Logf("%d states: %d after an overruling, %d with two histories", states, overruled, split); story != "" {
				t.Error(story)
			} else if overruled == 0 || split == 0 && c.left.promises > 1 {
				t.Error("the search did not get to every rule")
			}
		})
	}
}

func TestARecoveryPassesOverAStoreThatHasFailedToStart(t *testing.T) {
	logs := []Position{{1, 3}, {1, 2}, {}}
	var started []int
	run := OfAll(3, 1).Shunning(1 << 1)
	for call := run.Call(); call.Verb != Done; call = run.Call() {
		if call.Verb == Start {
			started = append(started, call.Store)
		}
		if err := run.Succeeded(LogReport{Nonce: 1, Incarnation: Incarnation{Counter: 1, Value: 1}, Log: logs[call.Store]}); err != nil {
			t.Fatal(err)
		}
	}
	if !slices.Equal(started, []int{2, 0}) {
		t.Errorf("it starts %v", started)
	}
}
