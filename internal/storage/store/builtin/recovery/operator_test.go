package recovery

import (
	"strings"
	"testing"
)

// This file adds to the model the archives, and the two ways in which an operator may undo what was
// committed: going on without some stores, and restoring a backup. What must then hold is that
//
//  1. the new incarnation keeps every segment in the archives from which it began, even if its recovery is cut short,
//  2. nothing that it commits is lost, whatever a store of an older one does,
//  3. no store that votes in it has a segment that is off its chain, and
//  4. nothing is undone by a restore that accepted no loss.

// A label is an Incarnation in less room.
type label struct {
	counter, value int8
	mayUndo        bool
}

// Recovery r gives an incarnation the value firstValue + r.
const firstValue = 2

func (l label) incarnation() Incarnation {
	return Incarnation{uint64(l.counter), uint64(l.value), l.mayUndo}
}

func labelOf(i Incarnation) label { return label{int8(i.Counter), int8(i.Value), i.MayUndo} }

func (w *world) hears(a, b *member) bool { return a.in == b.in || w.flaw == noFence }

// archive follows a commit. An archive never takes a segment that does not extend it.
func (w *world) archive(stores ...*member) {
	for _, m := range stores {
		if w.archives && m.log.extends(m.archive) {
			m.archive = m.log
		}
	}
}

// undone reports whether a log has only entries from before the live incarnation began. An older
// incarnation may still count acknowledgements that were on their way, but can commit nothing new.
func (w *world) undone(l log) bool { return l.entries[l.length-1].id <= w.begunAt }

func (w *world) servesUndone(m *member) bool {
	return m.voting && m.in == w.live && !w.committed.extends(m.archive)
}

// goOn makes recovery r the operator's.
func (w *world) goOn(r int) bool {
	if w.active[r] || r > 0 && !w.active[r-1] || !spend(&w.left.goOns) {
		return false
	}
	var without []int
	for i := range w.n {
		if w.without>>i&1 == 1 {
			without = append(without, i)
		}
	}
	// The operator's folder remembers the last counter.
	next := Incarnation{Counter: uint64(w.live.counter + 1), Value: uint64(firstValue + r)}
	w.recoveries[r], _ = Forced(w.n, without, next)
	w.active[r] = true
	return true
}

// restoreBackup puts the first entry, as a backup, in place of a stopped store's data.
// Until a majority have been restored, that is a loss like any other.
func (w *world) restoreBackup(i int) bool {
	m, backup := &w.stores[i], w.committed.prefix(1)
	if m.in.incarnation().Restored() || w.live.counter > 1 || !spend(&w.left.restores) {
		return false
	}
	if w.lossRefused && m.archive.length > backup.length {
		return false
	}
	m.disk = disk{log: backup, term: 1, in: label{counter: w.live.counter, mayUndo: !w.lossRefused || w.flaw == anyMark}, archive: backup}
	m.memory, m.process, m.amnesiac = memory{}, process{}, true
	return w.count(func(k int) bool { return w.stores[k].memory != memory{} }) == 0
}

// floor is the archive from which a recovery goes on.
func (w *world) floor(r int, c Call) log {
	floor := w.floors[r][c.Longest]
	for _, other := range w.floors[r] {
		if w.flaw == anyArchive && other.length > floor.length {
			floor = other
		}
	}
	return floor
}

// begin takes the best log into a new incarnation. All else may be undone, so every other store is impaired.
func (w *world) begin(m *member, c Call, floor log) {
	if w.flaw != sameIncarnation {
		m.in = labelOf(c.Incarnation)
	}
	if m.carried, m.established = true, false; w.flaw != floorLeftBehind {
		m.archive = floor
	}
	// No disk is lost in these worlds once an operator has acted, so only the first act may give anything up.
	w.broken = !floor.extends(w.kept) || w.lossRefused && !floor.extends(w.committed)
	w.live, w.begunAt, w.commitTerm, w.kept = m.in, w.lastID, 0, floor
	w.committed = floor
	for k := range w.n {
		w.stores[k].amnesiac = true
	}
}

// enter moves a store into an incarnation, in which it has no log.
func (w *world) enter(m *member, in label, chain log) {
	m.in, m.log, m.carried, m.established = in, log{}, false, false
	for w.flaw != keepSegments && !chain.extends(m.archive) {
		m.archive = m.archive.prefix(m.archive.length - 1)
	}
}

// copyAndRaise gives a chosen store its log. If the floor is longer, the head is raised to it.
func (w *world) copyAndRaise(m *member, c Call, floor log) {
	if best := &w.stores[c.Best]; c.Copy {
		w.enter(m, best.in, floor)
		m.log, m.term = best.log.prefix(1), 1 // the least that the best store can have applied
	}
	if floor.length > m.log.length {
		m.log = floor
	}
}

// disaster returns a cluster that has stopped. Its first store has an old disk, its second an empty one,
// and its third, which the operator will leave out, has two entries more in its log and its archive.
func disaster(left budget, f flaw) world {
	w := newWorld(3, left, f)
	w.archives, w.without, w.lastID = true, 1<<2, 3
	w.committed = log{4, [maxLog]entry{{1, 0}, {1, 1}, {1, 2}, {1, 3}}}
	w.stores[0] = member{disk: w.stores[0].disk, amnesiac: true}
	w.stores[0].archive = w.committed.prefix(2) // ahead of its log
	w.stores[1] = member{amnesiac: true}
	w.stores[2].log, w.stores[2].archive = w.committed, w.committed
	return w
}

// survivorLeads is a disaster whose third store has never stopped, and believes that it leads.
func survivorLeads(left budget, f flaw) world {
	w := disaster(left, f)
	w.stores[2].memory = memory{voting: true, leads: true, commit: 4}
	return w
}

// stopped returns a cluster that has committed more since its backup, and has been stopped for a restore.
func stopped(left budget, f flaw) world {
	w := disaster(left, f)
	w.stores[2].memory = memory{}
	w.stores[0], w.stores[1] = w.stores[2], w.stores[2]
	return w
}

// archiveApart is a disaster whose second store has lost only its log, and has the longest archive that takes part.
func archiveApart(left budget, f flaw) world {
	w := disaster(left, f)
	w.stores[1].in, w.stores[1].archive = w.live, w.committed.prefix(3)
	return w
}

// twoDisksLost is a stopped cluster whose operator restores without accepting any loss, which the third store refuses.
func twoDisksLost(left budget, f flaw) world {
	w := stopped(left, f)
	w.stores[0], w.stores[1], w.lossRefused = member{amnesiac: true}, member{amnesiac: true}, true
	return w
}

func TestEveryScheduleAfterAnOperatorsAct(t *testing.T) {
	for _, c := range []struct {
		name   string
		start  func(budget, flaw) world
		flaw   flaw
		budget budget
	}{
		{"a go-on begins an incarnation", disaster, sameIncarnation, budget{elections: 2, writes: 2, crashes: 1, joins: 1, recoveries: 1, goOns: 1}},
		{"an older archive is not gone on from", disaster, anyArchive, budget{elections: 2, writes: 1, crashes: 2, recoveries: 1, goOns: 1}},
		{"a survivor sets its segments aside", disaster, keepSegments, budget{elections: 1, writes: 2, crashes: 1, joins: 2, goOns: 1}},
		{"a survivor's messages are refused", survivorLeads, noFence, budget{elections: 3, writes: 2, crashes: 1, joins: 1, goOns: 1}},
		{"a go-on is cut short and repeated", disaster, keepSegments, budget{elections: 1, writes: 2, crashes: 2, joins: 1, goOns: 2}},
		{"a restore begins an incarnation", stopped, keepSegments, budget{elections: 2, writes: 2, crashes: 1, joins: 1, recoveries: 2, restores: 3}},
		{"the longest archive goes with the best log", archiveApart, floorLeftBehind, budget{elections: 1, writes: 1, crashes: 2, recoveries: 1, goOns: 2}},
		{"a restore that was refused undoes nothing", twoDisksLost, anyMark, budget{elections: 1, writes: 1, crashes: 1, joins: 1, recoveries: 2, restores: 3}},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			if _, story := explore(c.start(c.budget, c.flaw)); story == nil {
				t.Error("the flaw was not caught")
			} else {
				t.Logf("with the flaw: %s", strings.Join(story, "; "))
			}
			states, story := explore(c.start(c.budget, sound))
			t.Logf("%d states", states)
			if story != nil {
				t.Errorf("a rule is broken when: %s", strings.Join(story, "; "))
			}
		})
	}
}

func TestTwoIncarnationsWithOneCounterWaitForTheOperator(t *testing.T) {
	logs := []Incarnation{{Counter: 2, Value: 7}, {Counter: 2, Value: 7}, {Counter: 2, Value: 9}}
	reports, run := make([]*Report, 3), OfAll(3, 1)
	for i, in := range logs {
		reports[i] = &Report{Incarnation: in, HasLog: true}
	}
	reports[0].Voting, reports[0].Led = true, true
	for i := range reports {
		if action, _ := Next(i, reports); action != Wait {
			t.Errorf("store %d does not wait", i)
		}
	}
	var err error
	for err == nil && run.Call().Verb != Done {
		err = run.Succeeded(LogReport{Nonce: 1, Incarnation: logs[run.Call().Store], Log: Position{1, 1}})
	}
	if err != ErrSplit {
		t.Errorf("a recovery ends with %v", err)
	}
}

func TestARestoreIsCompletedWhereverItsRecoveryIsCutShort(t *testing.T) {
	for calls := range 10 {
		w := stopped(budget{restores: 2, recoveries: 1}, sound)
		w.restoreBackup(0)
		w.restoreBackup(1)
		for range calls {
			w.call(0)
		}
		for i := range w.n {
			w.stores[i].memory = memory{}
		}
		if !w.heal() {
			t.Errorf("no recovery from a power cut after %d calls", calls)
		}
	}
}

// outcomeOf makes a recovery's calls, and returns how it ends.
func outcomeOf(run Recovery, logs ...LogReport) (err error) {
	for err == nil && run.Call().Verb != Done {
		err = run.Succeeded(logs[run.Call().Store])
	}
	return err
}

func TestRecoveriesThatMustNotStart(t *testing.T) {
	in := func(i Incarnation, segments uint64) LogReport {
		return LogReport{Incarnation: i, Log: Position{1, 1}, Segments: segments}
	}
	live, mark, accepted := Incarnation{Counter: 2, Value: 7}, Incarnation{Counter: 2}, Incarnation{Counter: 1, MayUndo: true}
	hiding := func(log Position) LogReport { return LogReport{Incarnation: live, Hidden: log} }
	told := in(live, 1)
	told.Generations[1] = 1
	goOn, _ := Forced(3, nil, Incarnation{Counter: 3, Value: 9})
	for name, c := range map[string]struct {
		run  Recovery
		logs []LogReport
		want error
	}{
		"a failing disk hides a later log":         {OfAll(3, 9), []LogReport{hiding(Position{1, 2}), in(live, 1), in(live, 1)}, ErrHiddenLog},
		"it hides one that was never read":         {OfAll(3, 9), []LogReport{in(live, 1), in(live, 1), hiding(Unknown)}, ErrHiddenLog},
		"it hides no more than the others have":    {OfAll(3, 9), []LogReport{hiding(Position{1, 1}), in(live, 1), in(live, 1)}, nil},
		"a go-on would give up a hidden log":       {goOn, []LogReport{hiding(Position{1, 2}), in(live, 1), {}}, ErrHiddenLog},
		"one store has missed a replacement":       {OfAll(3, 9), []LogReport{told, told, in(live, 1)}, ErrUntold},
		"loss was accepted before the incarnation": {OfAll(3, 9), []LogReport{in(accepted, 1), in(accepted, 1), in(live, 2)}, ErrTooFewLogs},
		"a longer archive has lost its record":     {OfAll(3, 9), []LogReport{in(mark, 1), in(mark, 1), {Segments: 2}}, ErrPartlyRestored},
		"a go-on would pass over a newer backup":   {goOn, []LogReport{in(mark, 2), {}, in(live, 1)}, ErrPartlyRestored},
	} {
		if err := outcomeOf(c.run, c.logs...); err != c.want {
			t.Errorf("when %s, the recovery ends with %v", name, err)
		}
	}
}
