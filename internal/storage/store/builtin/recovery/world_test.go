package recovery

import "fmt"

// A world is a model of a cluster: Raft, cut down to what its safety rests on, under
// this package's own Gate and Recovery. Each step is one message or one fault, so a
// store that is paused or cut off is just one that the schedule neglects.
type world struct {
	cluster
	recoveries [maxRecoveries]Recovery
	floors     [maxRecoveries][MaxStores]log // each store's archive, as it told each recovery
}

// A cluster is all of a world but for its coordinators, which are most of its bytes and change in few steps.
type cluster struct {
	n      int
	stores [MaxStores]member
	active [maxRecoveries]bool
	left   budget
	flaw   flaw
	// bridged has every recovery go through the last store.
	bridged bool
	// resuming lets a store be intact, as package member defines that.
	resuming bool
	// symmetric has a search take two worlds for one if they differ only in how the stores are numbered. See even_world_test.go.
	symmetric bool

	committed  log
	commitTerm int8
	backup     disk // a copy of one store's disk
	backupOf   int8
	lastID     int8
	broken     bool // a committed entry was lost, or an undone one came back

	// These are for the operator's acts, in operator_test.go.
	archives    bool  // whether stores archive what they know to be committed
	live        label // the last incarnation to begin, to which committed belongs
	begunAt     int8  // the last entry that was made before then
	without     int8  // the stores that a go-on leaves out, as a set
	kept        log   // the archive from which the live incarnation went on
	lossRefused bool  // the operator restores without accepting any loss
}

const maxRecoveries, maxLog = 3, 8

// A budget bounds the steps that would otherwise make the world infinite.
type budget struct{ elections, writes, crashes, losses, backups, joins, recoveries, goOns, restores, pacts, leaves, rollbacks int8 }

// A flaw leaves out one rule, to show that the rule is needed and that the check can fail.
type flaw int8

const (
	sound         flaw = iota
	trustDisk          // start on whatever is there, as plain Raft does
	noBarrier          // join with a copy of what the donor has, without a new entry
	joinUnclaimed      // join without claiming the gate
	noConfirm          // start without confirming the log reports
	startAll           // start every store of a recovery, not a bare majority
	skipOne            // hold a recovery without one store
	keepTerm           // don't raise the term

	sameIncarnation // go on without beginning an incarnation
	anyArchive      // go on from the longest archive, whatever its incarnation
	keepSegments    // enter an incarnation without setting aside the segments that are off its chain
	noFence         // let Raft's messages pass between incarnations
	floorLeftBehind // begin an incarnation before the best log's store has the longest archive
	anyMark         // let restored stores outvote the others, though no loss was accepted

	unpromised      // become a guarantor without the others' promises
	promisedOnce    // or without getting them twice
	noNewEntry      // or without a new entry
	noGuarantor     // hold a pact's recovery though no store is one
	earlyGuarantor  // take a store's word for that when it is frozen
	leaveUnasked    // leave a pact without being released
	leaveUnsettled  // leave it between its recovery and a new entry
	outlastRecovery // stay a guarantor through a recovery of all the stores
	noNewPromise    // start a store in a pact's recovery without its promise
	allIntact       // take a store for intact though it was not voting

	anyMajority    // hold a partial recovery as if no store had restarted
	ownLog         // start a store that may have forgotten without the whole best log
	nextTerm       // start one term above the highest, and not in the next epoch
	goOnUnwritten  // leave the incarnation out of the Intent
	remembersAgain // compare each reading of the log only with the one before
)

type entry struct{ term, id int8 }

type log struct {
	length  int8
	entries [maxLog]entry
}

func (l log) prefix(length int8) log {
	clear(l.entries[length:])
	l.length = length
	return l
}

func (l log) extends(p log) bool { return l.length >= p.length && l.prefix(p.length) == p }

func (l log) position() Position {
	if l.length == 0 {
		return Position{}
	}
	return Position{uint64(l.entries[l.length-1].term), uint64(l.length)}
}

type disk struct {
	log        log
	term, vote int8 // vote is a store's number plus one
	in         label
	archive    log  // the entries whose segments it has
	carried    bool // its log has begun an incarnation, and has not been started since

	// These are only for even clusters.
	intent      intent
	established bool
}

type member struct {
	disk
	// amnesiac is the fault model, which no store can see: this one has lost some of
	// its disk, and has not yet been reported redundant. Only a minority may be.
	amnesiac bool
	memory
	// A crash takes these too, and a new term does not.
	party   party
	process process
}

// memory is what a crash takes.
type memory struct {
	voting, leads bool
	votes         int8 // a set, if it is a candidate
	commit        int8
	match         [MaxStores]int8

	gate    Gate
	joining bool
	since   int8 // the last entry that was made before it began to join
	seed    log
}

// The nonces of recoveries are their numbers from 1, since each freezes a store once.
const joinNonce = 100

// newWorld returns a healthy cluster, led by store 0.
func newWorld(n int, left budget, f flaw) world {
	first := log{1, [maxLog]entry{{1, 0}}}
	w := world{cluster: cluster{n: n, left: left, flaw: f, committed: first, commitTerm: 1, backupOf: -1, live: label{counter: 1, value: 1}}}
	for i := range n {
		w.stores[i] = member{disk: disk{log: first, term: 1, vote: 1, in: w.live, established: Even(n)}, memory: memory{voting: true}}
	}
	w.stores[0].leads, w.stores[0].commit = true, 1
	return w
}

// A step changes the world, or reports that it can't be taken.
type step struct {
	name string
	take func(*world) bool
}

func steps(n int) (all []step) {
	for i := range n {
		for name, f := range map[string]func(*world, int) bool{
			"campaigns": (*world).campaign, "writes": (*world).write, "crashes": (*world).crash,
			"is backed up": (*world).backUp, "is restored": (*world).restore, "is wiped": (*world).wipe,
			"begins to join": (*world).beginJoin, "ends its join": (*world).endJoin, "trusts its disk": (*world).trust,
			"is restored by the operator": (*world).restoreBackup,
		} {
			all = append(all, step{fmt.Sprint(i, " ", name), func(w *world) bool { return f(w, i) }})
		}
		for name, f := range map[string]func(*world, int, int) bool{
			"gets the vote of": (*world).vote, "replicates to": (*world).replicate, "seeds": (*world).giveSeed,
		} {
			for j := range n {
				if i != j {
					all = append(all, step{fmt.Sprint(i, " ", name, " ", j), func(w *world) bool { return f(w, i, j) }})
				}
			}
		}
	}
	for r := range maxRecoveries {
		all = append(all, step{fmt.Sprint("recovery ", r, " makes a call"), func(w *world) bool { return w.call(r) }})
		all = append(all, step{fmt.Sprint("recovery ", r, " is a go-on"), func(w *world) bool { return w.goOn(r) }})
	}
	return all
}

func spend(left *int8) bool { *left--; return *left >= 0 }

// Raft.

func (m *member) hear(term int8) {
	if term > m.term {
		m.term, m.vote, m.memory = term, 0, memory{voting: true}
	}
}

func (w *world) campaign(i int) bool {
	m := &w.stores[i]
	if !m.voting || m.leads || !spend(&w.left.elections) {
		return false
	}
	m.hear(m.term + 1)
	m.vote, m.votes = int8(i+1), 1<<i
	return true
}

func (w *world) vote(i, j int) bool {
	candidate, voter := &w.stores[i], &w.stores[j]
	if !w.hears(candidate, voter) || w.shutOut(i, j) || candidate.votes == 0 || candidate.votes>>j&1 == 1 || !voter.voting || voter.term > candidate.term ||
		voter.term == candidate.term && voter.vote != 0 || candidate.log.position().Before(voter.log.position()) {
		return false
	}
	voter.hear(candidate.term)
	voter.vote = int8(i + 1)
	candidate.votes |= 1 << j
	if w.count(func(k int) bool { return candidate.votes>>k&1 == 1 }) >= Majority(w.n) {
		candidate.leads, candidate.votes = true, 0
		w.broken = candidate.in == w.live && candidate.term >= w.commitTerm && !candidate.log.extends(w.committed)
	}
	return true
}

func (w *world) write(i int) bool {
	m := &w.stores[i]
	if !m.leads || m.log.length == maxLog || !spend(&w.left.writes) {
		return false
	}
	w.lastID++
	m.log.entries[m.log.length] = entry{m.term, w.lastID}
	m.log.length++
	return true
}

func (w *world) replicate(i, j int) bool {
	leader, follower := &w.stores[i], &w.stores[j]
	end := leader.log.length
	if !w.hears(leader, follower) || w.shutOut(i, j) || !leader.leads || !follower.voting || follower.term > leader.term || leader.match[j] == end ||
		leader.log.entries[end-1].term != leader.term || end == 1 {
		return false
	}
	follower.hear(leader.term)
	follower.votes, follower.log, leader.match[j] = 0, leader.log, end
	if w.count(func(k int) bool { return k == i || leader.match[k] == end }) < Majority(w.n) {
		return true
	}
	leader.commit = end
	w.archive(leader, follower)
	if leader.in != w.live {
		w.broken = !w.undone(leader.log)
	} else if leader.log.extends(w.committed) {
		w.committed, w.commitTerm = leader.log, leader.term
		leader.amnesiac, follower.amnesiac = false, false
		leader.established, follower.established = Even(w.n), Even(w.n)
		w.broken = Even(w.n) && w.hasRival(i)
	} else {
		w.broken = !w.committed.extends(leader.log)
	}
	w.broken = w.broken || w.servesUndone(leader) || w.servesUndone(follower)
	return true
}

func (w *world) count(f func(int) bool) (count int) {
	for k := range w.n {
		if f(k) {
			count++
		}
	}
	return count
}

// Faults.

func (w *world) crash(i int) bool {
	was := w.stores[i]
	w.stores[i].memory, w.stores[i].party, w.stores[i].process = memory{}, party{}, process{}
	return was != w.stores[i] && spend(&w.left.crashes)
}

func (w *world) backUp(i int) bool {
	w.backup, w.backupOf = w.stores[i].disk, int8(i)
	return w.left.losses > 0 && spend(&w.left.backups)
}

// restore swaps a disk with its backup, so that a second restore returns to a
// future that the first one had undone.
func (w *world) restore(i int) bool {
	m := &w.stores[i]
	m.disk, w.backup = w.backup, m.disk
	return w.backupOf == int8(i) && m.disk != w.backup && w.lose(i)
}

func (w *world) wipe(i int) bool {
	w.stores[i].disk = disk{}
	return w.lose(i)
}

func (w *world) lose(i int) bool {
	w.stores[i].memory, w.stores[i].party, w.stores[i].process = memory{}, party{}, process{}
	return w.impair(i)
}

func (w *world) impair(i int) bool {
	w.stores[i].amnesiac = true
	return spend(&w.left.losses) && w.count(func(k int) bool { return w.stores[k].amnesiac }) <= w.n-Majority(w.n)
}

// Recovery, in the order of package member's join and TakePart.

func (w *world) trust(i int) bool {
	was := w.stores[i].voting
	w.stores[i].memory = memory{voting: true}
	return w.flaw == trustDisk && !was
}

func (w *world) beginJoin(i int) bool {
	m := &w.stores[i]
	if m.voting || m.joining || !spend(&w.left.joins) {
		return false
	}
	if w.flaw != joinUnclaimed {
		m.gate.Claim(joinNonce)
	}
	w.claimed(i, 0)
	m.joining, m.since = true, w.lastID
	return true
}

func (w *world) giveSeed(i, j int) bool {
	donor, joiner := &w.stores[i], &w.stores[j]
	if donor.commit == 0 || !joiner.joining || joiner.seed.length > 0 {
		return false
	}
	if joiner.in != donor.in {
		// It enters the donor's incarnation, and must then ask again.
		ok := !joiner.voting && (!joiner.in.incarnation().Begun() || joiner.in.counter < donor.in.counter)
		joiner.gate.Claim(joinNonce)
		joiner.since = w.lastID
		w.enter(joiner, donor.in, donor.log.prefix(donor.commit))
		return ok
	}
	joiner.seed = donor.log.prefix(donor.commit)
	return donor.log.entries[donor.commit-1].id > joiner.since || w.flaw == noBarrier
}

func (w *world) endJoin(i int) bool {
	m := &w.stores[i]
	if m.seed.length == 0 || !m.gate.Open(joinNonce) && w.flaw != joinUnclaimed {
		return false
	}
	// It stays amnesiac until it has the newest entries, as Health would have it.
	m.amnesiac = m.amnesiac && !m.seed.extends(w.committed)
	m.log, m.term, m.vote, m.memory = m.seed, int8(m.seed.position().Term), int8(i+1), memory{voting: true}
	m.carried, w.broken = false, w.servesUndone(m)
	m.intent, m.process, m.established = intent{}, process{}, Even(w.n)
	return true
}

// call makes recovery r's next call, or its first. Recoveries begin in order, at any time,
// and a coordinator that dies is a recovery that is never scheduled again.
func (w *world) call(r int) bool {
	run := &w.recoveries[r]
	if !w.active[r] {
		if r > 0 && !w.active[r-1] || !spend(&w.left.recoveries) {
			return false
		}
		w.active[r], *run = true, OfAll(w.n, uint64(firstValue+r))
		if w.bridged {
			*run = run.Through(w.n - 1)
		}
		if w.flaw == skipOne {
			*run, _ = Forced(w.n, []int{0}, Incarnation{})
			run.forced = false
		}
	}
	c := run.Call()
	if c.Verb == Done {
		return false
	}
	m, ok := &w.stores[c.Store], true
	var report LogReport
	switch c.Verb {
	case Freeze:
		w.noteIntact(m, c)
		w.stopVoter(m)
		m.memory = memory{joining: m.joining, since: m.since, seed: m.seed}
		m.gate.Claim(Nonce(r + 1))
		w.floors[r][c.Store] = m.archive
		report = LogReport{
			Nonce: Nonce(r + 1), Incarnation: m.in.incarnation(),
			Log: m.log.position(), Term: uint64(m.term), Segments: uint64(m.archive.length), Beginning: m.carried,
		}
		if w.claimed(c.Store, c.Without); c.Without != 0 {
			report.Spares, report.Applied = m.party.Spares(), w.applied(m).position()
		}
		if Even(w.n) {
			w.reportEven(m, &report)
		}
	case Confirm:
		ok = m.gate.Holds(c.Nonce) || w.flaw == noConfirm
		report.Spares = w.testimony(m, run.logs[c.Store])
		if ok && Even(w.n) {
			report.Intent = w.noteIntent(m, c)
		}
	case Begin:
		if ok = m.gate.Holds(c.Nonce); ok {
			w.begin(m, c, w.floor(r, c))
		}
	case Start:
		if Even(w.n) {
			ok = w.startEven(r, c)
		} else if ok = m.gate.Open(c.Nonce) && (!c.Copy || w.stores[c.Best].gate.Holds(c.Nonce)); ok {
			w.copyAndRaise(m, c, w.floor(r, c))
			w.start(m, c)
		}
		for k := range w.n {
			if other := &w.stores[k]; w.flaw == startAll && other.gate.Open(Nonce(r+1)) {
				w.start(other, c)
			}
		}
	}
	if !ok || run.Succeeded(report) != nil || run.Call().Verb == Done {
		*run, w.floors[r] = Recovery{verb: Done}, [MaxStores]log{}
	}
	return true
}

func (w *world) start(m *member, c Call) {
	m.memory, m.carried = memory{voting: true}, false
	m.party.intact = m.party.intact && !c.Copy
	if c.Without != 0 || w.resuming {
		m.party.settlesAt = w.lastID + 1
	}
	if w.flaw != keepTerm {
		m.hear(int8(c.Term))
	}
}
