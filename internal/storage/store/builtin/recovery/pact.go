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

// A Pact lets a bare majority outlast the restart of one of them. A recovery needs every store, because the restarted one
// may have committed entries with the absent ones, and then lost them. A pact rules that out beforehand.
//
// A store becomes a guarantor in three steps:
//
//  1. It shuts the absent stores out of its Raft traffic, by Propose.
//  2. It gets each other store's Promise to do so too, and then gets them all again. If no nonce has changed, there was
//     an instant at which all held. Otherwise one store could have restarted, and joined through another that had yet to promise.
//  3. It commits a new entry, and calls Conclude.
//
// While any store is a guarantor:
//
//  1. Every store of the pact that votes shuts the others out. One that restarts forgets its promise, but it has no
//     majority to join, and a recovery in a pact makes it promise again.
//  2. So every committed entry has been on all the stores of the pact, and a recovery among them finds it.
//
// A Pact is one store's part. It is never kept on disk, so no old disk brings it back.
type Pact struct {
	out   Set
	owed  Set   // the stores that have had its promise
	nonce Nonce // names the unbroken time in which it has kept them

	proposing, guarantor, leaving, forGood bool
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

// shut shuts some stores out, unless others are.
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

// Promise binds this store until those that it promises have released it. It returns zero if it can't.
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

// Conclude makes this store a guarantor, unless it has released another since Propose.
func (p *Pact) Conclude() { p.guarantor, p.proposing = p.guarantor || p.proposing, false }

// Release frees the others from their promises to this store.
func (p *Pact) Release() { p.guarantor, p.proposing = false, false }

// Withdraw begins to take the absent stores back. It returns those that must Release this one, or let its promise lapse, before it calls Leave.
func (p *Pact) Withdraw() (owed Set) {
	p.leaving = true
	return p.owed
}

// Leave takes the absent stores back, unless this one has promised again since Withdraw. Its voter must have applied an
// entry from after it started. Until then it may have an old log, and could outvote the best one together with them.
func (p *Pact) Leave() {
	if p.leaving {
		*p = Pact{}
	}
}

// Claimed says that the store's Gate has been claimed: by a recovery without some stores or, if that is zero, by any other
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

// Returned reports whether a store should leave its pact. One that has no leader keeps it for a recovery, unless a store
// that returns can vote at once.
func Returned(self int, out Set, reports []*Report) bool {
	for i, r := range reports {
		if out.Has(i) && r != nil && (r.Voting || reports[self].Led) {
			return true
		}
	}
	return false
}

// Stranded reports whether a store that can't yet Leave its pact should stop voting, since the others could go on without
// it. It can then join them, or be in a recovery of all.
func Stranded(out Set, reports []*Report) bool {
	for i, r := range reports {
		if out.Has(i) && r != nil && (r.Led || Silent(reports) == 0) {
			return true
		}
	}
	return false
}
