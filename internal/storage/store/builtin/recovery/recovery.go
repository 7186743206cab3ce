// Package recovery decides when a store may vote. It promises that no committed entry is lost while at
// most a minority of the disks are lost or out of date.
//
// The failure. A and B commit a request while C lags. A restarts with an old copy of its disk, which A can't tell from a crash. If A simply voted,
// A and C could elect a leader that lacks the request. Raft is safe only if voters remember what they acknowledged. So a store starts with its voter
// off, and turns the voter on in one of two ways:
//
//   - The store joins, if the other stores have a leader. They commit a new entry without the store, which then copies their state.
//   - Otherwise the store is chosen in a Recovery. The stores stop voting and report their logs, and a majority start again from the best log.
//     A recovery needs every store, unless the cluster is Even or has made a Pact.
//
// An operator may override these rules, by a restore or by going on without some stores. That begins a new Incarnation, in which the logs of older
// incarnations count as empty.
//
// The set of members never changes. The arguments are below, in even.go, pact.go and rollback.go, and the model in world_test.go checks them. The package
// does no I/O and imports nothing of the project.
package recovery

// Why joining is safe. The entry that the other stores commit is the barrier. The joiner copies their archive, and their state from after the
// barrier, and counts as having voted in that copy's term. The joiner had stopped voting before the barrier was proposed. So the copy has every entry
// that the joiner ever acknowledged and that can still be committed. The joiner may also have voted for a candidate who has not yet won. That
// candidate lacks the barrier, so the majority that hold the barrier will refuse their votes.
//
// Why a recovery of all the stores is safe. A committed entry was on a majority, and at most a minority have lost their disks, so some store reports
// a log with the entry. Then the best log has the entry, by Raft's own argument for elections. In an odd cluster only a bare majority start, so a
// candidate needs every vote, the best log's included. Some store also remembers each term that had a leader. The stores start in a higher term than
// any that was reported, so no term is used twice.
//
// A recovery needs logs on a majority, so empty disks never found a cluster. If an archive goes beyond the best log, a majority were
// rolled back, and the stores commit those segments again before they answer.

import "math"

// MaxStores is the size of the largest cluster.
const MaxStores = 6

// Majority is the size of a quorum of n stores.
func Majority(n int) int { return n/2 + 1 }

// A Position is the last entry of a Raft log. The zero Position means no log.
type Position struct{ Term, Index uint64 }

// Unknown stands for a log that may end anywhere.
var Unknown = Position{math.MaxUint64, math.MaxUint64}

// Before is Raft's order of logs.
func (p Position) Before(q Position) bool {
	return p.Term < q.Term || p.Term == q.Term && p.Index < q.Index
}

// A Nonce names one unbroken period in which a store's voter is off and its log unchanged. It is never zero, and
// is never kept on disk.
type Nonce uint64

// A Gate is the right to turn on one store's voter. At most one party, a recovery or
// the store's own attempt to join, holds it, and for one use.
type Gate struct{ nonce Nonce }

// Claim gives the gate to the holder of a fresh nonce. The voter must be off.
func (g *Gate) Claim(fresh Nonce) { g.nonce = fresh }

// Holds reports whether nothing has happened since nonce was issued.
func (g *Gate) Holds(nonce Nonce) bool { return nonce != 0 && g.nonce == nonce }

// Open spends nonce, and reports whether the voter may start.
func (g *Gate) Open(nonce Nonce) bool {
	if !g.Holds(nonce) {
		return false
	}
	g.nonce = 0
	return true
}

// Generations say which machine is each store, as far as one store has been told. A replaced store's old machine may
// still be running, so stores work together only while their Generations are equal. Otherwise a leader that had
// missed a replacement could count the old machine in one majority, while the new machine counted in another.
type Generations [MaxStores]int

// With returns the later of two generations for each store.
func (g Generations) With(other Generations) Generations {
	for i := range g {
		g[i] = max(g[i], other[i])
	}
	return g
}

// A Report is what a store tells whoever asks. A report may be stale by the time that it is read, so reports only guide what a store
// tries. Safety rests on LogReports.
type Report struct {
	Incarnation Incarnation
	Generations Generations
	Process     uint64 // a random number that is drawn at each start of the process

	Voting       bool // the voter is on
	Leaderless   bool // the voter is on, and knows of no leader
	Led          bool // the voter knows of a leader, and has confirmed its state with a majority
	HasLog       bool // the disk has a Raft log that can be used
	Full         bool // the disk has no room for new work
	Coordinating bool // the store is making a recovery's calls, or is in a forced recovery
	Failing      bool // the disk returns errors
	Starved      bool // the store is short of processor time

	// These predict the fields of a LogReport that have the same names.
	Beginning, Unused      bool
	Spares                 Set
	Remembers, Established bool        `cbor:",omitempty"`
	Intent                 Intent      `cbor:",omitzero"`
	SeenVoting             Generations `cbor:",omitzero"`
}

// An Action is what a store should try next.
type Action int

const (
	Wait       Action = iota
	Join              // copy the state of a store that has a leader
	Coordinate        // make the calls of a Recovery
)

// Next says what a store should try, given every store's report, nil for those
// that did not answer. For Join it also lists the stores to copy from.
func Next(self int, reports []*Report) (Action, []int) {
	var answered, voting, logs int
	var donors []int
	beginning := false
	census := CensusOf(reports)
	for i, r := range reports {
		if r == nil {
			continue
		}
		answered++
		if !census.Counts(r.Incarnation) {
			continue
		}
		if r.HasLog {
			logs, beginning = logs+1, beginning || r.Beginning
		}
		if r.Voting {
			voting++
		}
		if r.Led && i != self {
			donors = append(donors, i)
		}
	}
	n := len(reports)
	dispensable, _ := Dispensable(reports)
	enoughLogs := logs >= Majority(n) || census.Restoring && logs > 0 || beginning
	allCanRecover := answered == n && enoughLogs
	// A store that reports a leader may form a majority with stores that this store can't reach.
	noLeader := len(donors) == 0 && !reports[self].Led
	someCanRecover := dispensable != 0 && noLeader
	pactCanRecover := Spared(reports) != 0
	switch {
	case voting < Majority(n) && (allCanRecover || someCanRecover || pactCanRecover):
		return Coordinate, nil
	case !reports[self].Voting && len(donors) > 0:
		return Join, donors
	}
	return Wait, nil
}

// Parted reports whether the voters may be unable to talk to each other. Suppose that A and B vote, the link between them has failed, and C
// has just started. C reaches both, but can't join, since there is no leader. So if that lasts, C should coordinate a recovery Through itself.
func Parted(self int, reports []*Report) bool {
	voting := 0
	dispensable, _ := Dispensable(reports)
	for i, r := range reports {
		if r == nil && dispensable.Has(i) {
			continue
		}
		if r == nil || r.Coordinating || r.Voting && !r.Leaderless {
			return false
		}
		voting += rank(r.Voting)
	}
	return voting >= Majority(len(reports)) && !reports[self].Voting && !reports[self].Failing
}
