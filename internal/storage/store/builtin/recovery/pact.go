package recovery

import (
	"errors"
	"math/bits"
)

// A Set has a bit for each of some stores.
type Set uint8

// Has reports whether a store is in the set.
func (s Set) Has(store int) bool { return s>>store&1 == 1 }

// CallsForPact reports whether the stores that are left without this set need a Pact: they are a bare majority of an odd cluster.
func (s Set) CallsForPact(stores int) bool {
	return !Even(stores) && s != 0 && bits.OnesCount8(uint8(s)) == Minority(stores)
}

// ErrNoGuarantor ends a recovery in a pact.
var ErrNoGuarantor = errors.New("no store can tell that nothing was committed with those that don't answer")

// A Pact lets a bare majority of three or five stores outlast the restart of one of them.
//
// The failure. C's zone is silent, and A and B go on. A then restarts. For all that B can tell, A committed an entry with C just before, and
// has lost the entry with its disk. So a recovery needs C, and all work waits for the zone. A pact rules that entry out beforehand: A and B
// promise to exchange no Raft messages with C. B is then a guarantor, which can vouch that a recovery without C loses nothing.
//
// A store becomes a guarantor in three steps:
//
//  1. The store shuts the absent stores out of its Raft traffic, by Propose.
//  2. The store gets every other survivor's Promise to do so too, and then gets all the promises again. If no nonce has changed, there was an
//     instant at which all the promises held. Otherwise a survivor could have restarted, and joined through a survivor that had yet to promise.
//  3. The store commits a new entry, and calls Conclude.
//
// While any store is a guarantor:
//
//  1. Every survivor that votes shuts the absent stores out. A survivor that restarts forgets its promise, but has no majority to join, and a
//     recovery in a pact makes that survivor promise again.
//  2. So every committed entry has been on all the survivors, and a recovery among the survivors finds the entry.
//
// A Pact value is one store's part. It is never kept on disk, so no old disk brings a pact back. lapse.go says how a pact ends if a survivor is lost.
type Pact struct {
	out   Set   // the absent stores, which this store shuts out
	owed  Set   // the stores to which this store has given its promise
	nonce Nonce // names the unbroken time for which this store has kept its promise

	proposing bool // between Propose and Conclude, unless Release came between
	guarantor bool // this store can vouch for a recovery without out
	leaving   bool // between Withdraw and Leave, unless Promise came between
	forGood   bool // this store's promise does not lapse
}

// Out returns the stores with which this one must have no Raft traffic.
func (p Pact) Out() Set { return p.out }

// Spares returns the stores that a recovery can do without, if this one is a guarantor.
func (p Pact) Spares() Set {
	if p.guarantor {
		return p.out
	}
	return 0
}

// shut shuts a set of stores out. It reports false if a different set is shut out already.
func (p *Pact) shut(out Set) bool {
	if p.out == 0 {
		p.out = out
	}
	return p.out == out
}

// Propose begins an attempt to become a guarantor. Make one at a time.
func (p *Pact) Propose(out Set) bool {
	p.proposing = p.shut(out)
	return p.proposing
}

// Promise binds this store to shut out some stores, until every store in to has called Release. It returns zero if this store is in another pact.
func (p *Pact) Promise(to, out Set, fresh Nonce) Nonce {
	if !p.shut(out) {
		return 0
	}
	if p.nonce == 0 {
		p.nonce = fresh
	}
	p.owed, p.leaving = p.owed|to, false
	return p.nonce
}

// Bind keeps this store's promises from lapsing, for as long as it is in the pact.
func (p *Pact) Bind() { p.forGood = p.out != 0 }

// ForGood reports whether Bind has been called.
func (p Pact) ForGood() bool { return p.forGood }

// Conclude makes this store a guarantor, unless Release has been called since Propose.
func (p *Pact) Conclude() { p.guarantor, p.proposing = p.guarantor || p.proposing, false }

// Release frees the other stores from their promises to this store, which is then no guarantor.
func (p *Pact) Release() { p.guarantor, p.proposing = false, false }

// Withdraw begins to take the absent stores back. It returns the holders of this store's promise. Each holder must Release the promise, or let
// the promise lapse, before this store calls Leave.
func (p *Pact) Withdraw() (owed Set) {
	p.leaving = true
	return p.owed
}

// Leave takes the absent stores back, unless this store has promised again since Withdraw. The voter must have applied an entry from after
// its start. Until then this store may have an old log, and could outvote the best log together with the absent stores.
func (p *Pact) Leave() {
	if p.leaving {
		*p = Pact{}
	}
}

// Claimed says that the store's Gate has been claimed: by a recovery in a pact or, if without is zero, by any other
// recovery or by a join. The voter is off, so to forget another pact is no worse than to restart.
func (p *Pact) Claimed(stores int, without Set, fresh Nonce) {
	if p.out != without {
		*p = Pact{}
	}
	if without != 0 {
		p.Promise((1<<stores-1)&^without, without, fresh)
	}
}

// InPact returns a recovery among the stores of a pact, of which one must be a guarantor. It undoes nothing.
func InPact(stores int, without Set) Recovery {
	r := recoveryWithout(stores, without)
	r.without = without
	return r
}

// Silent returns the stores that have no report.
func Silent(reports []*Report) (silent Set) {
	for i, r := range reports {
		silent |= Set(rank(r == nil)) << i
	}
	return silent
}

// Spared returns the stores that a recovery in a pact can do without, if one is needed and all its stores could start.
// What becomes of a restored store is for a recovery of all to decide.
func Spared(reports []*Report) (out Set) {
	for _, r := range reports {
		if r != nil && r.Spares != 0 {
			out = r.Spares
		}
	}
	for i, r := range reports {
		if !out.Has(i) && (r == nil || r.Failing || r.Incarnation.Restored()) {
			return 0
		}
	}
	if Silent(reports) == 0 {
		return 0
	}
	return out
}

// Returned reports whether a store should leave its pact. A store that has no leader keeps its pact for a recovery, unless
// an absent store has returned and can vote at once.
func Returned(self int, out Set, reports []*Report) bool {
	for i, r := range reports {
		if out.Has(i) && r != nil && (r.Voting || reports[self].Led) {
			return true
		}
	}
	return false
}

// Stranded reports whether a store that can't yet Leave its pact should stop voting, since the other stores could go on
// without that store. The store can then join them, or take part in a recovery of all.
func Stranded(out Set, reports []*Report) bool {
	for i, r := range reports {
		if out.Has(i) && r != nil && (r.Led || Silent(reports) == 0) {
			return true
		}
	}
	return false
}
