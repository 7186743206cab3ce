package recovery

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

// This file adds pacts to the model, in the order of package member's calls. Any store may propose or leave one at any time.

// A party is a Pact, and how far its store has got with its calls.
type party struct {
	Pact
	asking    Set // whom it means to shut out, while it gathers promises
	answers   int8
	nonces    [MaxStores]int8
	barrier   int8 // the first entry that is made after all the promises
	awaited   Set  // those that have yet to release it
	settlesAt int8 // the first entry that is made after a pact's recovery has started it
	intact    bool
}

func pactSteps(n int, outs ...Set) (all []step) {
	add := func(take func(*world) bool, name ...any) { all = append(all, step{fmt.Sprint(name...), take}) }
	for i := range n {
		add(func(w *world) bool { return w.getPromise(i) }, i, " gets a promise")
		add(func(w *world) bool { return w.conclude(i) }, i, " concludes")
		add(func(w *world) bool { return w.withdraw(i) }, i, " withdraws")
		add(func(w *world) bool { return w.getRelease(i) }, i, " is released")
		add(func(w *world) bool { return w.leave(i) }, i, " leaves")
		add(func(w *world) bool { return w.resume(i) }, i, " resumes")
	}
	for _, out := range outs {
		for i := range n {
			add(func(w *world) bool { return w.propose(i, out) }, i, " shuts out ", members(out))
		}
		add(func(w *world) bool { return w.pactRecovery(out) }, "a recovery begins without ", members(out))
	}
	return all
}

func members(s Set) (stores []int) {
	for i := range MaxStores {
		if s.Has(i) {
			stores = append(stores, i)
		}
	}
	return stores
}

func (w *world) shutOut(i, j int) bool {
	return w.stores[i].party.Out().Has(j) || w.stores[j].party.Out().Has(i)
}

// applied is the most that a store can have applied.
func (w *world) applied(m *member) log {
	l := m.log
	for !w.committed.extends(l) {
		l = l.prefix(l.length - 1)
	}
	return l
}

func (w *world) hasApplied(m *member, id int8) bool {
	l := w.applied(m)
	return m.voting && l.length > 0 && l.entries[l.length-1].id >= id
}

// freshNonce returns one that no store remembers of store j.
func (w *world) freshNonce(j int) Nonce {
	var last int8
	for i := range w.n {
		last = max(last, w.stores[i].party.nonces[j])
	}
	return Nonce(last + 1)
}

func (p *party) ask(out Set) { p.asking, p.answers, p.nonces, p.barrier = out, 0, [MaxStores]int8{}, 0 }

func (w *world) propose(i int, out Set) bool {
	p := &w.stores[i].party
	p.ask(out)
	return !out.Has(i) && spend(&w.left.pacts) && p.Propose(out)
}

func (w *world) promisesNeeded() int8 {
	others := int8(Majority(w.n) - 1)
	switch w.flaw {
	case unpromised:
		return 0
	case promisedOnce:
		return others
	}
	return 2 * others
}

func (w *world) getPromise(i int) bool {
	p := &w.stores[i].party
	if p.asking == 0 || p.answers == w.promisesNeeded() {
		return false
	}
	others := members((1<<w.n - 1) &^ p.asking &^ (1 << i))
	j := others[int(p.answers)%len(others)]
	nonce := int8(w.stores[j].party.Promise(1<<i, p.asking, w.freshNonce(j)))
	if nonce == 0 || p.nonces[j] != 0 && p.nonces[j] != nonce {
		p.ask(0)
		return true
	}
	if p.nonces[j], p.answers = nonce, p.answers+1; p.answers == w.promisesNeeded() {
		p.barrier = w.lastID + 1
	}
	return true
}

func (w *world) conclude(i int) bool {
	m := &w.stores[i]
	if m.party.asking == 0 || m.party.answers < w.promisesNeeded() || !w.hasApplied(m, m.party.barrier) && w.flaw != noNewEntry {
		return false
	}
	m.party.Conclude()
	m.party.ask(0)
	return true
}

func (w *world) withdraw(i int) bool {
	p := &w.stores[i].party
	p.awaited = p.Withdraw() &^ (1 << i)
	return p.Out() != 0 && spend(&w.left.leaves)
}

func (w *world) getRelease(i int) bool {
	p := &w.stores[i].party
	if p.awaited == 0 {
		return false
	}
	j := members(p.awaited)[0]
	w.stores[j].party.Release()
	p.awaited &^= 1 << j
	return true
}

func (w *world) leave(i int) bool {
	m := &w.stores[i]
	p := &m.party
	if !p.leaving || p.awaited != 0 && w.flaw != leaveUnasked || !w.hasApplied(m, p.settlesAt) && !(m.voting && p.intact) && w.flaw != leaveUnsettled {
		return false
	}
	p.Leave()
	p.settlesAt = 0
	return true
}

func (w *world) noteIntact(m *member, freeze Call) {
	p := &m.party
	p.intact = w.resuming && (freeze.Without == p.Out() && (p.intact || w.hasApplied(m, p.settlesAt)) || w.flaw == allIntact)
}

func (w *world) resume(i int) bool {
	m := &w.stores[i]
	if m.voting || !m.party.intact {
		return false
	}
	m.memory, m.party.settlesAt = memory{voting: true}, w.lastID+1
	return true
}

func (w *world) pactRecovery(out Set) bool {
	r := slices.Index(w.active[:], false)
	if r < 0 || !spend(&w.left.recoveries) {
		return false
	}
	w.active[r], w.recoveries[r] = true, InPact(w.n, out)
	return w.call(r)
}

func (w *world) claimed(i int, without Set) {
	p := &w.stores[i].party
	if w.flaw == outlastRecovery && without == 0 || w.flaw == noNewPromise && without != 0 {
		return
	}
	p.Claimed(w.n, without, w.freshNonce(i))
	p.settlesAt, p.intact = 0, p.intact && without != 0
}

func (w *world) testimony(m *member, frozen LogReport) Set {
	switch w.flaw {
	case noGuarantor:
		return m.party.Out()
	case earlyGuarantor:
		return frozen.Spares
	}
	return m.party.Spares()
}

// play takes some steps by their names.
func (w *world) play(t *testing.T, all []step, story string) {
	for name := range strings.SplitSeq(story, "; ") {
		if name != "" && !w.try(all[slices.IndexFunc(all, func(s step) bool { return s.name == name })].take) {
			t.Fatalf("%q can't be taken in: %s", name, story)
		}
	}
}

// guaranteed is the story in which a store becomes a guarantor, while store 0 leads.
func guaranteed(n, guarantor int, out Set) string {
	story := fmt.Sprint(guarantor, " shuts out ", members(out), "; ")
	story += strings.Repeat(fmt.Sprint(guarantor, " gets a promise; "), 2*(Majority(n)-1)) + "0 writes; "
	for _, j := range members((1<<n - 2) &^ out) {
		story += fmt.Sprint("0 replicates to ", j, "; ")
	}
	return story + fmt.Sprint(guarantor, " concludes; ")
}

// Each budget is explored in full from the end of a story: with a flaw, which must lose an entry, and without.
func TestEveryScheduleOfAPact(t *testing.T) {
	last, each, lastTwo := []Set{4}, []Set{1, 2, 4}, []Set{24}
	one := guaranteed(3, 1, 4)
	both := "0 is backed up; " + one + guaranteed(3, 0, 4)
	for _, c := range []struct {
		name   string
		n      int
		outs   []Set
		story  string
		flaw   flaw
		budget budget
		deep   bool
	}{
		{"a guarantor needs promises", 3, last, "", unpromised, budget{elections: 1, writes: 2, losses: 1, recoveries: 1, pacts: 1}, false},
		{"it needs a new entry", 3, last, "", noNewEntry, budget{elections: 1, writes: 2, losses: 1, recoveries: 1, pacts: 1}, false},
		{"a recovery needs a guarantor", 3, each, "", noGuarantor, budget{elections: 1, writes: 1, losses: 1, recoveries: 1, pacts: 1}, false},
		{"which must still be one", 3, last, both, earlyGuarantor, budget{elections: 2, writes: 1, losses: 1, recoveries: 1, leaves: 1}, false},
		{"nobody leaves unasked", 3, last, one, leaveUnasked, budget{elections: 1, writes: 2, losses: 1, recoveries: 1, pacts: 1, leaves: 1}, false},
		{"nobody leaves unsettled", 3, last, both, leaveUnsettled, budget{elections: 2, writes: 1, losses: 1, recoveries: 1, leaves: 2}, false},
		{"only an intact store resumes", 3, last, both, allIntact, budget{elections: 2, writes: 1, losses: 1, recoveries: 1, leaves: 1}, false},
		{"it resumes between two losses", 3, last, both, allIntact, budget{elections: 2, writes: 1, losses: 2, recoveries: 2, leaves: 1}, true},
		{"two of five resume", 5, lastTwo, "0 is backed up; " + guaranteed(5, 2, 24), allIntact, budget{elections: 1, writes: 1, losses: 2, recoveries: 1, leaves: 1}, true},
		{"a recovery of all ends a pact", 3, last, one, outlastRecovery, budget{elections: 2, writes: 2, crashes: 1, losses: 1, joins: 1, recoveries: 2}, true},
		{"a restarted store promises again", 3, last, both, noNewPromise, budget{elections: 2, writes: 1, crashes: 1, losses: 1, joins: 1, recoveries: 1}, false},
		{"each restarts in turn", 3, last, both, noNewPromise, budget{elections: 2, writes: 1, losses: 2, recoveries: 2, pacts: 1}, true},
		{"a pact is made and left", 3, last, "", leaveUnasked, budget{elections: 1, writes: 2, losses: 1, recoveries: 1, pacts: 2, leaves: 1}, true},
		{"another store is shut out next", 3, each, one, leaveUnasked, budget{elections: 1, writes: 2, losses: 1, joins: 1, recoveries: 1, pacts: 1, leaves: 1}, true},
		{"promises are got twice", 5, lastTwo, "2 shuts out [3 4]; 2 gets a promise; 0 crashes; 1 campaigns; 1 gets the vote of 3; 1 gets the vote of 4; " +
			"0 begins to join; 1 writes; 1 replicates to 3; 1 replicates to 4; 1 seeds 0; 0 ends its join; " +
			"0 campaigns; 0 gets the vote of 3; 0 gets the vote of 4", promisedOnce, budget{elections: 1, writes: 2, losses: 1, recoveries: 1}, true},
		{"two of five lose their disks", 5, lastTwo, "0 is backed up; " + guaranteed(5, 2, 24), noNewPromise, budget{elections: 1, writes: 1, losses: 2, recoveries: 1, leaves: 1}, true},
	} {
		t.Run(c.name, func(t *testing.T) {
			if c.deep && !*deep {
				t.Skip("needs -deep")
			}
			t.Parallel()
			more := pactSteps(c.n, c.outs...)
			for _, f := range []flaw{c.flaw, sound} {
				w := newWorld(c.n, plenty, f)
				w.play(t, sortedSteps(c.n, more...), c.story)
				w.left, w.resuming = c.budget, c.flaw == allIntact
				states, story := explore(w, more...)
				if t.Logf("flaw %d, %d states: %s", f, states, strings.Join(story, "; ")); (story == nil) != (f == sound) {
					t.Errorf("with flaw %d, an entry is lost: %v", f, story != nil)
				}
			}
		})
	}
}

var plenty = budget{elections: 8, writes: 7, crashes: 3, losses: 3, backups: 3, joins: 4, recoveries: 3, pacts: 5, leaves: 3}

func TestRandomSchedulesOfPacts(t *testing.T) {
	for n, outs := range map[int][]Set{3: {4, 2, 1}, 5: {24, 12, 3}} {
		t.Run(fmt.Sprint(n), func(t *testing.T) {
			t.Parallel()
			schedules := 5_000
			if *deep {
				schedules = 500_000
			}
			all, random := sortedSteps(n, pactSteps(n, outs...)...), rand.New(rand.NewPCG(2, uint64(n)))
			for i := range 2 * schedules {
				w := newWorld(n, plenty, sound)
				w.resuming = i >= schedules
				w.play(t, all, "0 is backed up; "+guaranteed(n, random.IntN(2), outs[0])) // few would get so far by themselves
				w.left.crashes, w.left.losses = int8(random.IntN(3)), int8(random.IntN(4))
				w.wander(t, all, random)
			}
		})
	}
}
