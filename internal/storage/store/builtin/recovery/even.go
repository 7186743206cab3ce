package recovery

// A cluster of four or six stores can recover while some stores are away. It needs no Pact and no clock.
//
// The failure. Stores A, B and C are running, with D, while the region of E and F is silent. A crashes and comes back. Just before the
// crash, A may have committed an entry with E and F, and A's disk may since have gone back to an older state. With five stores A, E and F
// are a majority, so that entry would be on no store that answers. With six, a majority is four, so B, C or D has the entry too.
//
// The rule. A recovery may leave stores out if the rest are Enough: if every majority has a store among the rest that can't have forgotten
// anything. A store can't have forgotten if its process has watched its log ever since its voter last ran, which is to Remember. Of the
// other stores, at most a minority have lost anything.
//
//	stores   must take part if one has restarted   if all have
//	4        3                                     3
//	6        4                                     5
//
// The stores that are left out may still be voting, and nobody can tell them to stop. Four more rules make that safe. Each has the story
// of what is lost without it, which even_test.go finds again in the model.
//
//  1. A store that may have forgotten takes the whole best log before it votes. Suppose that it started with its own log. Two such stores,
//     started by two recoveries, and two stores that never had some entry could then elect a leader that lacks the entry.
//  2. A recovery starts in the next epoch of terms. Suppose that it started one above the highest term reported. Two stores vote for a
//     candidate in a high term, the candidate is cut off, and both voters lose their disks. The others go on in a low term, and commit.
//     The candidate needs only one more vote, and then overwrites that commit.
//  3. A majority write down the recovery's Intent before any store starts, or enters a new incarnation. So the next recovery finds the epoch,
//     however far this one got. It also finds an operator's act that was cut short. Suppose that a forced recovery has moved only one store into a new
//     incarnation, and that store falls silent. If the others went on in the old incarnation, its return would undo all that they had committed.
//  4. A store that has once been seen to forget does not remember again until its voter has run. Suppose that each reading of the log were
//     compared only with the reading before. A disk that goes back while its store is frozen would fail one recovery, and pass the next.
//
// Why that is safe. Call an entry decided if a majority ever acknowledge the entry in its own term, whether or not the leader has heard so.
// The claim is that whenever a store votes, its log is at least as late as every decided entry that the store has acknowledged, and its term
// is in no earlier epoch than any recovery that has confirmed on it and succeeded. A join gives both, by its barrier. For a recovery:
//
//   - The stores that take part leave the old epoch for good, and they are a majority. So an entry of an old epoch is decided only if it was
//     acknowledged, before the recovery, by one of them that has not forgotten. The best log is at least as late as that store's, and rule 1
//     gives the best log to each store that may have forgotten.
//   - Every earlier recovery that started a store has written its Intent on a majority, so a store that has not forgotten reports that epoch
//     or a later one. An epoch has 2^32 terms, and elections never use them up. So the new epoch is above every term that any store, present or
//     absent, has voted in. No store therefore votes twice in a term, or acknowledges an entry of an earlier term than it has voted in.
//
// Those are all that Raft's own argument asks of a voter's disk.

import (
	"errors"
	"math/bits"
)

// Even reports whether a cluster of this size follows the rules of this file.
func Even(stores int) bool { return stores%2 == 0 }

// Minority is how many stores a cluster can lose.
func Minority(stores int) int { return stores - Majority(stores) }

// Enough reports whether the stores that are present include, of every majority, one that has forgotten nothing.
// restarted is how many of the present stores don't Remember.
func Enough(stores, present, restarted int) bool {
	inEveryMajority := present - Minority(stores)
	mayHaveForgotten := min(restarted, Minority(stores))
	return present >= Majority(stores) && inEveryMajority > mayHaveForgotten
}

// epochTerms is the number of terms in an epoch.
const epochTerms = 1 << 32

// EpochStart returns the first term of a term's epoch.
func EpochStart(term uint64) uint64 { return term - term%epochTerms }

// An Intent is what a recovery is about to do. A store writes the Intent on its disk at Confirm, and keeps it until its voter next starts.
type Intent struct {
	// Term is the term in which the stores will start.
	Term uint64
	// Counter is that of the incarnation in which they will start.
	Counter uint64
}

// With returns an Intent that covers both.
func (i Intent) With(other Intent) Intent {
	return Intent{max(i.Term, other.Term), max(i.Counter, other.Counter)}
}

// A Memory is what a process knows that its disk must hold, because its voter synced that much. The zero value remembers nothing.
type Memory struct {
	log  Position
	term uint64
}

// Remember is for a voter that has stopped, unless its state was found to be wrong.
func Remember(log Position, term uint64) Memory { return Memory{log, term} }

// Check compares what has been read from the disk with the memory. If the disk has gone back, the memory is lost for good.
func (m *Memory) Check(log Position, term uint64) {
	if log.Before(m.log) || term < m.term {
		*m = Memory{}
	}
}

// Holds reports whether the disk has passed every Check.
func (m Memory) Holds() bool { return m != Memory{} }

// These end a Partial recovery. Each says why the cluster must wait for more of its stores.
var (
	ErrNotEnough      = errors.New("the stores that restarted may have forgotten something that only the missing stores know")
	ErrNotEstablished = errors.New("a cluster that is new or restored needs every store for its first start")
	ErrUnfinished     = errors.New("a restore or a go-on has been interrupted")
	errUnrecorded     = errors.New("too few stores could write to their disks")
)

// Partial returns a recovery of an Even cluster that leaves some stores out. It undoes nothing.
func Partial(stores int, absent Set) Recovery {
	r := recoveryWithout(stores, absent)
	r.partial = true
	return r
}

// checkPartial returns why the stores that have reported can't go on without the others, or nil.
func (r *Recovery) checkPartial(census Census) error {
	var present, restarted, newSuccessors int
	established := false
	for _, i := range r.order[:r.count] {
		report := r.logs[i]
		if report.Incarnation.Restored() || report.Intent.Counter > census.Newest.Counter {
			return ErrUnfinished
		}
		hasLog := report.Log != Position{}
		established = established || hasLog && report.Established
		// A disk that returns errors hides its term, and is not among the minority that may have lost something. So it does not count.
		if report.Hidden == (Position{}) {
			present, restarted = present+1, restarted+rank(!r.remembers(i))
			newSuccessors += rank(r.isNewSuccessor(i))
		}
	}
	switch {
	case !Enough(r.stores, present, restarted), present-newSuccessors < Majority(r.stores):
		return ErrNotEnough
	case r.wasCutShort():
		return ErrUnfinished
	case !established: // an absent store may hold a backup, or the log with which an incarnation is to begin
		return ErrNotEstablished
	}
	return nil
}

// isNewSuccessor reports whether a store has replaced another machine, and may never have voted. Such a store can't make up a majority.
//
// Suppose that it could. A is replaced, though its machine is still running, and the successor goes on with B, C and D. The region of E and F
// has heard nothing. D's folder then goes back to an old copy. The old A remembers, so it could go on with D, E and F in a history of their own.
// That can't happen once a majority of the other stores know of the successor, which a join requires too.
func (r *Recovery) isNewSuccessor(store int) bool {
	generation := r.logs[store].Generations[store]
	seenVoting := r.some(func(i int) bool { return r.logs[i].SeenVoting[store] >= generation })
	return generation > 0 && r.logs[store].Log == Position{} && !seenVoting
}

// remembers reports whether a store of an Even cluster can start with its own log.
func (r *Recovery) remembers(store int) bool {
	report := r.logs[store]
	return Even(r.stores) && report.Remembers && report.Log != Position{} && report.Incarnation == r.next
}

// Dispensable returns the stores that a Partial recovery would leave out: those that don't answer, can't use their disks, or hold a backup.
// It returns no stores if the cluster is not Even, or if that recovery would fail, and then says why.
func Dispensable(reports []*Report) (absent Set, _ error) {
	for i, report := range reports {
		absent |= Set(rank(report == nil || report.Failing || report.Incarnation.Restored())) << i
	}
	if !Even(len(reports)) || absent == 0 {
		return 0, nil
	}
	if bits.OnesCount8(uint8(absent)) > Minority(len(reports)) {
		return 0, ErrNotEnough
	}
	trial := Partial(len(reports), absent)
	for call := trial.Call(); call.Verb == Freeze; call = trial.Call() {
		if err := trial.Succeeded(reports[call.Store].expectedLog()); err != nil {
			return 0, err
		}
	}
	return absent, nil
}

// expectedLog returns the LogReport that a store would give, but for where its log ends.
func (r Report) expectedLog() LogReport {
	return LogReport{
		Incarnation: r.Incarnation, Generations: r.Generations, Log: Position{Index: uint64(rank(r.HasLog))},
		Beginning: r.Beginning, Unused: r.Unused, Remembers: r.Remembers, Established: r.Established, Intent: r.Intent, SeenVoting: r.SeenVoting,
	}
}
