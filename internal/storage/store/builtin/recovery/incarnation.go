package recovery

import "slices"

// An Incarnation is one unbroken history of a cluster. Suppose that an operator restores a backup while store C is down. C returns with
// a longer log than the restored stores have, and Raft would prefer that log to all that they have committed since. So each restore or forced
// recovery begins a new incarnation, and logs and archives are compared only within one incarnation.
//
// A store with no readable record has the zero Incarnation. A store that has been restored from a
// backup has a Counter and no Value, until a recovery makes a new incarnation of it.
//
// A new counter exceeds each running gateway's, and the time in seconds, since an old disk may know of an incarnation that nobody
// else does. With a wrong clock and a lost folder, a restore's counter may still be below a gateway's high-water mark. The gateway then
// stops the stores until a forced recovery.
type Incarnation struct {
	Counter uint64 // grows from one incarnation to the next
	Value   uint64 // random, to tell apart two that were begun without knowledge of each other
	// MayUndo says of a restored store that the operator has accepted the loss of all that came after the backup.
	MayUndo bool `cbor:",omitempty"`
}

// Begun reports whether this is an incarnation in which stores may vote.
func (i Incarnation) Begun() bool { return i.Value != 0 }

// Restored reports whether the store holds a backup from which nothing has started yet.
func (i Incarnation) Restored() bool { return i.Value == 0 && i.Counter > 0 }

// A Census is what the incarnations of some stores add up to.
type Census struct {
	// Newest is the begun incarnation with the highest counter.
	Newest Incarnation
	// Split says that a second incarnation has the same counter as Newest. Only an operator can then say which history is to be kept.
	Split bool
	// Restoring says that the cluster is to start from a backup: a majority of its stores have
	// been restored and MayUndo holds, or some have been restored and no other is in an incarnation.
	Restoring bool
	// MayUndo says that a restore has leave to undo the newest incarnation. Leave that was given before that
	// incarnation began does not count.
	MayUndo bool
	// Highest is the highest counter of all.
	Highest uint64
}

// TakeCensus surveys a cluster. Stores that did not answer have the zero Incarnation.
func TakeCensus(stores []Incarnation) (c Census) {
	restored := 0
	for _, i := range stores {
		c.Highest = max(c.Highest, i.Counter)
		switch {
		case i.Restored():
			restored++
		case i.Counter > c.Newest.Counter:
			c.Newest, c.Split = i, false
		case i.Counter == c.Newest.Counter && i != c.Newest:
			c.Split = true
		}
	}
	c.MayUndo = slices.ContainsFunc(stores, func(i Incarnation) bool { return i.MayUndo && i.Counter >= c.Newest.Counter })
	replacesHistory := restored >= Majority(len(stores)) && c.MayUndo
	onlyBackups := restored > 0 && !c.Newest.Begun()
	c.Restoring = replacesHistory || onlyBackups
	c.Split = c.Split && !c.Restoring
	return c
}

// Counts reports whether a store in incarnation i is part of the history that the cluster keeps. The log and the
// archive of any other store are treated as empty.
func (c Census) Counts(i Incarnation) bool {
	if c.Restoring {
		return i.Restored()
	}
	return i.Begun() && i == c.Newest && !c.Split
}

// CensusOf is TakeCensus for reports, which are nil for the stores that did not answer.
func CensusOf(reports []*Report) Census {
	stores := make([]Incarnation, len(reports))
	var unused Set
	for i, r := range reports {
		if r != nil {
			stores[i], unused = r.Incarnation, unused|Set(rank(r.Unused))<<i
		}
	}
	return censusBeside(unused, stores)
}

// censusBeside counts the stores that have never been used as empty, if any store has been restored. The unused stores would otherwise outvote
// the backup, and found a cluster without it.
func censusBeside(unused Set, stores []Incarnation) Census {
	for i, in := range stores {
		neverUsed := unused.Has(i) && in.Begun() && in.Counter == 1
		if neverUsed && slices.ContainsFunc(stores, Incarnation.Restored) {
			stores[i] = Incarnation{}
		}
	}
	return TakeCensus(stores)
}

// Confirms reports whether a majority of the stores are in an incarnation. Any later incarnation is begun by a
// majority too, so a store that was left out while it was down finds out before it answers anything.
func Confirms(reports []*Report, i Incarnation) bool {
	count := 0
	for _, r := range reports {
		if r != nil && r.Incarnation == i {
			count++
		}
	}
	return i.Begun() && count >= Majority(len(reports))
}
