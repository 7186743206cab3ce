package recovery

// The rest of this package assumes that at most a minority of the disks are old. This file is for when most were.
//
// The failure. A and B commit a request while C is down. Both then go back to old disks, and C returns. Nobody remembers the request, so they
// recover, and commit new entries in a higher term, until a gateway stops them. The operator puts the newer disks of A and B back.
// By Raft's order C now has the best log, and the recovery would overwrite the only copies of the request.
//
// So each log comes with its History, which says exactly which promises the log has. A Point is proven if it was committed: because a store
// has applied it, or because a gateway has stopped the stores for it. The rules are:
//
//  1. If the best log has every proven point that some log has, the recovery goes on as usual.
//  2. Otherwise it overrules the best log, by the latest log that has those points and all the best log's own promises. Every other store
//     copies that log. This needs all the stores, or a new incarnation, since an absent store could be elected with the overruled log.
//  3. If there is no such log, both sides have made promises. Nothing starts, and only an operator can choose.
//  4. A store that has a proven point which the voters lack does not join them. It stops them, and holds a recovery.
//     No store joins voters that have been stopped.
//  5. A store whose last restart is not the best log's copies that log before it starts. The store may have applied entries of another
//     history, with no promise among them. Raft never overwrites an applied entry, so a bare majority with that store would never settle.
//
// A store's word proves nothing against a log that has had no other restart since. Their histories can't have parted, so one of the two states
// is wrong, as after an error of the memory. Copying that state could spread the error, so the stores' digests must decide.
//
// docs/design/recovery.md and journal/disks-that-go-back.md have the argument, and rollback_test.go the model.

import "errors"

// A Point names a state by the promises that it has made.
//
// A count alone would not do, since stores that have gone back count on from where they were. But they can do so only after they have all
// restarted, and each store commits a random number before it answers. That begins a new branch. So within one branch, there is only one history.
type Point struct {
	Branch   uint64 // in which the last promise was made
	Promises uint64 // in all branches
}

// A History is what a log says of the promises that it has made, or will have made once all of it is applied.
type History struct {
	// Ends has, for each branch with a promise, the count of promises when that branch ended, or when the log does.
	Ends map[uint64]uint64
	// Committed is the last point that the store knows to be committed. Last is that of the log's end.
	Committed, Last Point
	// Missed is the point for lack of which the stores were stopped, if the log has such an entry.
	Missed Point
	// Restart is the random number that a store has committed last.
	Restart uint64
}

// Has reports whether the history has made every promise up to a point. Every history has the zero Point.
func (h History) Has(p Point) bool { return p.Promises <= h.Ends[p.Branch] }

// Outdoes reports whether a store must hold a recovery, and not join the voters. lacking says that their state lacks this history's
// Committed, and missed is what they have been stopped for.
func (h History) Outdoes(lacking bool, missed Point) bool {
	return lacking || missed != Point{} && h.Has(missed)
}

// ErrWentBack ends a recovery that leaves some stores out.
var ErrWentBack = errors.New("most of the stores have gone back to old disks, and one has a later state: " +
	"start every store, or see `sliceproof store go-on --without`")

// A gap says whose points one log lacks, for each of a History's points, and whose Restart is another.
type gap struct{ committed, last, missed, restart Set }

// Compare tells the recovery each store's history, or the zero History for a store that has yet to report. Call it before each Freeze succeeds.
func (r *Recovery) Compare(histories []History) {
	for i, own := range histories {
		r.gaps[i] = gap{}
		for j, other := range histories {
			r.gaps[i].committed |= Set(rank(!own.Has(other.Committed))) << j
			r.gaps[i].last |= Set(rank(!own.Has(other.Last))) << j
			r.gaps[i].missed |= Set(rank(!own.Has(other.Missed))) << j
			r.gaps[i].restart |= Set(rank(own.Restart != other.Restart)) << j
		}
	}
}

// Dissenters returns, after ErrSplit, the stores that have promises which the best log lacks.
func (r *Recovery) Dissenters() Set { return r.dissenters }

// overrule empties the log reports of the stores that must copy another's log, though their own may be later by Raft's order.
func (r *Recovery) overrule() error {
	logs := r.where(func(i int) bool { return r.logs[i].Log != Position{} })
	// A log that has been stopped lacks its own Missed.
	refuted := logs & r.where(func(stopped int) bool {
		return r.gaps[stopped].missed.Has(stopped) && logs&r.where(func(i int) bool { return !r.gaps[i].missed.Has(stopped) }) != 0
	})
	complete := logs & r.where(func(i int) bool {
		// A restart that was cut short has left only a new term.
		mayHaveParted := r.gaps[i].restart | r.where(func(j int) bool { return r.logs[j].Log.Term != r.logs[i].Log.Term })
		return r.gaps[i].committed&mayHaveParted&logs == 0 && r.gaps[i].missed&refuted == 0
	})

	r.overruled = refuted // an old disk may have a Stop that the other stores have left behind
	if best := r.latestOf(logs); best&^complete != 0 {
		heirs := r.latestOf(complete & r.where(func(i int) bool { return r.gaps[i].last&best == 0 }))
		switch {
		case heirs == 0:
			r.dissenters = logs & r.where(func(i int) bool {
				return best&r.where(func(b int) bool { return r.gaps[b].last.Has(i) }) != 0
			})
			return ErrSplit
		case r.partial || r.without != 0:
			return ErrWentBack
		}
		r.overruled = logs &^ (heirs & -heirs) // all but the first heir, since equal positions may be of different histories
	}
	for i := range r.stores {
		if r.overruled.Has(i) {
			r.logs[i].Log = Position{}
		}
	}
	return nil
}

// mustRealign is rule 5. A pact's stores have been voting together, and one that has gone back since is behind what the best log has applied.
func (r *Recovery) mustRealign(store, best int) bool {
	return r.without == 0 && r.gaps[store].restart.Has(best)
}

// where returns the stores of which f holds.
func (r *Recovery) where(f func(store int) bool) (s Set) {
	for i := range r.stores {
		s |= Set(rank(f(i))) << i
	}
	return s
}

// latestOf returns those of some stores whose logs are the latest by Raft's order.
func (r *Recovery) latestOf(s Set) Set {
	return s & r.where(func(i int) bool {
		return s&r.where(func(j int) bool { return r.logs[i].Log.Before(r.logs[j].Log) }) == 0
	})
}
