package recovery

import (
	"cmp"
	"fmt"
	"hash/maphash"
	"math/bits"
	"slices"
)

// This file adds the rules of even.go to the model, in the order of package member's calls.

// The model's terms are small numbers, so its epochs are short.
const modelEpoch = 16

func realTerm(term int8) uint64  { return uint64(term/modelEpoch)*epochTerms + uint64(term%modelEpoch) }
func modelTerm(term uint64) int8 { return int8(term/epochTerms*modelEpoch + term%epochTerms) }

// An intent is an Intent in less room.
type intent struct{ term, counter int8 }

func (i intent) real() Intent  { return Intent{realTerm(i.term), uint64(i.counter)} }
func intentOf(i Intent) intent { return intent{modelTerm(i.Term), int8(i.Counter)} }

// A process is what a store's process knows of its disk.
type process struct {
	memory Memory
	intent intent
}

func (m *member) knownIntent() Intent { return m.intent.real().With(m.process.intent.real()) }

// stopVoter remembers what a running voter has synced.
func (w *world) stopVoter(m *member) {
	if Even(w.n) && m.voting {
		m.process.memory = Remember(m.log.position(), realTerm(m.term))
	}
}

func (w *world) reportEven(m *member, report *LogReport) {
	report.Term = realTerm(m.term)
	held := m.process.memory.Holds()
	m.process.memory.Check(report.Log, report.Term)
	report.Remembers = m.process.memory.Holds() || w.flaw == anyMajority
	report.Established, report.Intent = m.established, m.knownIntent()
	if held && w.flaw == remembersAgain {
		m.process.memory = Remember(report.Log, report.Term)
	}
}

func (w *world) noteIntent(m *member, c Call) Intent {
	next := c.Intent().With(m.knownIntent())
	written := next
	switch w.flaw {
	case nextTerm:
		written.Term = 0
	case goOnUnwritten:
		written.Counter = 0
	}
	m.intent, m.process.intent = intentOf(written), intent{}
	return next
}

func (w *world) startEven(r int, c Call) bool {
	m, best, reported := &w.stores[c.Store], &w.stores[c.Best], w.recoveries[r].logs
	switch {
	case !m.gate.Open(c.Nonce):
		return false
	case c.Copy && (!best.gate.Holds(c.Nonce) || best.log.position() != c.BestLog):
		return false
	case !c.Copy && m.log.position().Before(reported[c.Store].Log): // as voter.Disk.Start checks
		return false
	}
	if c.Copy && m.in != best.in {
		w.enter(m, best.in, w.floor(r, c))
	}
	if c.Copy && w.flaw != ownLog {
		m.log, m.established = best.log, best.established
	} else if m.log.length == 0 {
		m.log = best.log.prefix(1)
	}
	if floor := w.floor(r, c); floor.length > m.log.length {
		m.log = floor
	}
	c.Term = uint64(modelTerm(c.Term))
	if w.flaw == nextTerm {
		c.Term = uint64(modelTerm(slices.MaxFunc(reported[:], func(a, b LogReport) int { return cmp.Compare(a.Term, b.Term) }).Term) + 1)
	}
	if c.Copy {
		m.term, m.vote = int8(c.Term), 0
	}
	m.intent, m.process = intent{}, process{}
	w.start(m, c)
	return true
}

// hasRival reports whether another store leads, in no earlier term, without what a leader has just committed. It would overwrite that.
func (w *world) hasRival(leader int) bool {
	return slices.ContainsFunc(w.stores[:w.n], func(m member) bool {
		return m.leads && m.in == w.live && m.term >= w.stores[leader].term && !m.log.extends(w.committed)
	})
}

// evenSteps are the steps that an even cluster adds. Its recoveries may leave out any of the given sets, or with none any minority.
func evenSteps(n int, sets ...Set) (all []step) {
	for _, absent := range orEveryMinority(n, sets) {
		all = append(all, step{fmt.Sprint("a recovery begins without ", members(absent)), func(w *world) bool {
			r := slices.Index(w.active[:], false)
			return w.beginPartial(absent) && w.call(r)
		}})
	}
	for i := range n {
		all = append(all,
			step{fmt.Sprint(i, " comes back with its first disk"), func(w *world) bool { return w.goBackToFirst(i) }},
			step{fmt.Sprint(i, " goes back while it runs"), func(w *world) bool { return w.goBackLive(i) }},
			step{fmt.Sprint(i, " campaigns in a high term"), func(w *world) bool { return w.campaignHigh(i) }})
	}
	return all
}

func orEveryMinority(n int, sets []Set) []Set {
	for s, all := Set(1), sets == nil; all && s < 1<<n; s++ {
		if bits.OnesCount8(uint8(s)) <= Minority(n) {
			sets = append(sets, s)
		}
	}
	return sets
}

func (w *world) beginPartial(absent Set) bool {
	r := slices.Index(w.active[:], false)
	if r < 0 || !spend(&w.left.recoveries) {
		return false
	}
	w.active[r], w.recoveries[r] = true, Partial(w.n, absent)
	return true
}

// goBackToFirst lets several stores have old disks at once, though the world keeps only one backup.
func (w *world) goBackToFirst(i int) bool {
	if w.left.losses == 0 {
		return false
	}
	first := newWorld(w.n, budget{}, sound).stores[i].disk
	was := w.stores[i].disk
	w.stores[i].disk = first
	return was != first && w.lose(i)
}

// goBackLive puts a store's files back to their backup under its process. A running voter does not read them, so it stops first.
func (w *world) goBackLive(i int) bool {
	m := &w.stores[i]
	if w.backupOf != int8(i) || w.backup.in != m.in || w.backup == m.disk {
		return false
	}
	if w.stopVoter(m); m.voting {
		m.memory = memory{}
	}
	m.process.intent = intentOf(m.knownIntent())
	m.disk, w.backup = w.backup, m.disk
	return spend(&w.left.rollbacks) && w.impair(i)
}

// campaignHigh stands for the last of several elections that have come to nothing.
func (w *world) campaignHigh(i int) bool {
	const failed = 3
	m := &w.stores[i]
	if !m.voting || m.leads || m.term%modelEpoch > failed {
		return false
	}
	m.hear(m.term + failed)
	return w.campaign(i)
}

// Six stores have too many schedules to explore call by call. So a coarse world takes each recovery as one step, which may be cut short before
// any Start, and takes two worlds for one if they differ only in how the stores are numbered. Between equal logs a recovery chooses by number,
// so only one such choice is explored. Four stores are explored call by call, and six are sampled so.

// coarseSteps replace the recoveries' single calls.
func coarseSteps(n int) (all []step) {
	for _, s := range sortedSteps(n, evenSteps(n, []Set{}...)...) {
		if s.name[0] != 'r' {
			all = append(all, s)
		}
	}
	for _, absent := range append(orEveryMinority(n, nil), 0) {
		for starts := range Majority(n) + 1 {
			name := fmt.Sprint("a recovery without ", members(absent), " starts ", starts)
			if starts == Majority(n) {
				name, starts = fmt.Sprint("a recovery without ", members(absent), " runs to its end"), n
			}
			all = append(all, step{name, func(w *world) bool { return w.recoverAtOnce(absent, starts) }})
		}
	}
	return all
}

func (w *world) recoverAtOnce(absent Set, starts int) bool {
	if w.left.recoveries == 0 {
		return false
	}
	if absent != 0 {
		w.beginPartial(absent)
	}
	for started := 0; w.call(0); {
		if w.recoveries[0].verb == Start {
			if started++; started > starts {
				break
			}
		}
	}
	w.active[0], w.recoveries[0], w.floors[0] = false, Recovery{}, [MaxStores]log{}
	for i := range w.n {
		w.stores[i].gate.Open(1) // which the recovery will not use any more
	}
	return true
}

// hashUpToNumbering is for a coarse world. It sorts the stores by what does not depend on their numbers, and then renumbers them.
// Stores that tie may be left in either order, which only costs time.
func (w *world) hashUpToNumbering(seed maphash.Seed) uint64 {
	type unnumbered struct {
		member
		voted, backedUp   bool
		votedFor, matched int8 // by the other stores' records
	}
	var keys [MaxStores]uint64
	order := []int{0, 1, 2, 3, 4, 5}[:w.n]
	for i, m := range w.stores[:w.n] {
		u := unnumbered{member: m, voted: m.vote != 0, backedUp: w.backupOf == int8(i)}
		u.vote, u.votes, u.match = 0, min(m.votes, 1), [MaxStores]int8{} // no step asks for whom a store has voted
		for k := range w.n {
			u.votedFor, u.matched = u.votedFor+w.stores[k].votes>>i&1, u.matched+w.stores[k].match[i]
		}
		keys[i] = maphash.Comparable(seed, u)
	}
	slices.SortFunc(order, func(i, j int) int { return cmp.Compare(keys[i], keys[j]) })

	var renumbered struct {
		stores [MaxStores]struct {
			key   uint64
			votes int8
			match [MaxStores]int8
		}
		left               budget
		committed          log
		backup             disk
		commitTerm, lastID int8
	}
	for to, from := range order {
		m, s := &w.stores[from], &renumbered.stores[to]
		s.key = keys[from]
		for k, other := range order {
			s.votes, s.match[k] = s.votes|(m.votes>>other&1)<<k, m.match[other]
		}
	}
	renumbered.left, renumbered.committed, renumbered.backup = w.left, w.committed, w.backup
	renumbered.backup.vote = min(w.backup.vote, 1)
	renumbered.commitTerm, renumbered.lastID = w.commitTerm, w.lastID
	return maphash.Comparable(seed, renumbered)
}
