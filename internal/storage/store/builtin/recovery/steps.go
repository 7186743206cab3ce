package recovery

import (
	"cmp"
	"errors"
	"slices"
)

// A LogReport is a store's answer to Freeze: its voter is off, and its log will stay
// as described for as long as its gate holds Nonce.
type LogReport struct {
	Nonce       Nonce
	Incarnation Incarnation
	Generations Generations
	Log         Position // the log's last entry
	Applied     Position // the last entry that the state has applied
	// Hidden takes the place of Log while the disk returns errors, and says how far the log may go. Such a disk has lost
	// nothing, so it is not among the minority that may be impaired, and its log may be the only one with some entry.
	Hidden   Position
	Term     uint64 // the highest term that the store has seen
	Segments uint64 // the length of the archive
	Full     bool   // the disk has no room for new work
	// Beginning says that a recovery has moved this log into its incarnation, and has not started this store. This store is
	// started last, so the incarnation has committed nothing, and the operator's act has yet to be completed.
	Beginning bool
	// Spares is the absent stores that this store, as a guarantor, vouches a recovery can do without. Only the answer to Confirm counts, since
	// a frozen guarantor may still release a store that has yet to be frozen.
	Spares Set
	// Unused says that the log has only the entry with which every cluster is founded, and has had no leader.
	Unused bool `cbor:",omitempty"`

	// Only an Even cluster uses the rest.

	// Remembers says that the store's Memory holds, so its disk is not an old one.
	Remembers bool `cbor:",omitempty"`
	// Established says that the state has applied the first command of the store's incarnation, which has therefore had a leader.
	Established bool `cbor:",omitempty"`
	// Intent is what the store's disk says that a recovery was about to do. The answer to Confirm has the new Intent.
	Intent Intent `cbor:",omitzero"`
	// SeenVoting has, for each store, the latest generation that this store's process has seen vote, or that its state says has voted.
	SeenVoting Generations `cbor:",omitzero"`
}

// A Verb is a kind of call in a recovery.
type Verb uint8

const (
	// Freeze stops a store's voter, claims its gate, and returns a LogReport.
	Freeze Verb = iota
	// Confirm fails unless the gate still holds the nonce. Once all stores have
	// confirmed, there was an instant at which all their log reports were true at once.
	// In an Even cluster the store also writes down the recovery's Intent.
	Confirm
	// Begin moves the best log into a new incarnation, if the recovery may undo what was committed.
	// The best log goes first, so that a recovery that is cut short leaves no worse log ahead of it.
	// For the same reason the best log's store first copies the longest archive, which no longer counts afterwards.
	Begin
	// Start opens the gate, raises the store's term, and starts its voter.
	Start
	// Done means that there are no more calls.
	Done
)

// A Call is one step of a recovery.
type Call struct {
	Verb  Verb
	Store int
	Nonce Nonce
	// Term is above every term that ever had a leader. If a term were used twice, a disk restored later could show
	// a longer log of the same term that lacks what has been committed since.
	Term uint64
	// Incarnation is the history in which the stores start.
	Incarnation Incarnation
	// Best is the store with the best log.
	Best int
	// Copy says that the store to be started can't use its own log, and must first copy the state of Best.
	Copy bool
	// Longest is the store with the longest archive of the history that the recovery keeps. All of that archive was
	// committed, so the log of outcomes goes on from its end, even if the best log is behind.
	Longest int
	// Without is the absent stores of a recovery in a pact. It is zero in any other recovery.
	Without Set
	// Through says that the recovery must start a certain store, which reaches all the others.
	Through bool `cbor:",omitempty"`
	// Begins says that the recovery is going to begin Incarnation. It is set from when that is decided.
	Begins bool `cbor:",omitempty"`
	// BestLog is where the best log ends. A store that must Copy takes that log up to there, applied or not.
	// It is set only in an Even cluster, and where a store gives up its own log by the rules of rollback.go.
	BestLog Position `cbor:",omitzero"`

	// Only an Even cluster uses the rest.

	// Partial says that the recovery leaves some stores out, and undoes nothing.
	Partial bool `cbor:",omitempty"`
	// Remembers says that the store to be started has forgotten nothing.
	Remembers bool `cbor:",omitempty"`
}

// Intent returns what a store of an Even cluster writes down at Confirm.
func (c Call) Intent() Intent { return Intent{c.Term, c.Incarnation.Counter} }

var (
	ErrTooFewStores = errors.New("a majority of the stores must take part: start empty ones in place of those that are lost")
	ErrTooFewLogs   = errors.New("most of the stores have lost their logs")
	ErrNoLog        = errors.New("no store has a log")
	ErrHiddenLog    = errors.New("may hold the newest log, on a disk that returns errors: mend that store's disk, or start that store with an empty one")
	ErrSplit        = errors.New("the stores hold two histories that were begun apart: stop those that hold the wrong one, " +
		"and move their data aside")
	ErrUntold         = errors.New("some stores have yet to hear that one has been replaced")
	ErrPartlyRestored = errors.New("a backup has been restored on some stores only: restore it on the others too, " +
		"which refuses if they hold anything newer")
)

// A Recovery restarts a cluster that has no quorum. The coordinator makes each Call in turn, reports the answer with Succeeded, and abandons
// the recovery if a call fails. Any store may coordinate at any time: a later Freeze replaces the nonce, so the earlier recovery's next call fails.
type Recovery struct {
	stores  int
	forced  bool            // the recovery may undo commits, and so begins an incarnation
	partial bool            // set by Partial
	without Set             // set by InPact
	bridge  [MaxStores]bool // set by Through
	shunned Set             // set by Shunning
	logs    [MaxStores]LogReport
	gaps    [MaxStores]gap // set by Compare
	// overruled are the stores whose logs count as empty by the rules of rollback.go, and dissenters is for Dissenters.
	overruled, dissenters Set
	// next is the incarnation to begin, if the recovery needs a new one. After decide, next is the incarnation in which the stores start.
	next     Incarnation
	longest  int // the store with the longest archive
	counting Set // the stores of the history that the recovery keeps
	// term is the Raft term in which the stores start. It is zero until the recovery has been decided.
	term uint64

	verb  Verb
	step  int            // how many calls of this verb are done
	order [MaxStores]int // the stores to call
	count int            // the length of order
}

// OfAll returns a recovery that needs every store, and logs on a majority. Then
// the best log holds all that was committed, unless a majority lost their disks.
// If the stores have been restored, or a recovery that began an incarnation was cut short, it begins one with the given
// random value.
func OfAll(stores int, value uint64) Recovery {
	r := recoveryWithout(stores, 0)
	r.next.Value = value
	return r
}

func recoveryWithout(stores int, without Set) Recovery {
	r := Recovery{stores: stores}
	for i := range stores {
		if !without.Has(i) {
			r.order[r.count] = i
			r.count++
		}
	}
	return r
}

// Through makes a recovery choose a store that reaches all the others. Any bare majority that includes the best log is safe, but
// one without that store may be unable to talk.
func (r Recovery) Through(store int) Recovery {
	r.bridge[store] = true
	return r
}

// Shunning makes a recovery start some stores only if it can't do without them, as after they have failed to start.
func (r Recovery) Shunning(stores Set) Recovery {
	r.shunned = stores
	return r
}

// Forced returns the recovery of `store go-on`, by which an operator goes on without some stores, and with as little as one log. That
// loses whatever only the absent stores knew, so the recovery begins the incarnation next. The counter is raised above every store's.
func Forced(stores int, without []int, next Incarnation) (Recovery, error) {
	var out Set
	for _, i := range without {
		out |= 1 << i
	}
	r := recoveryWithout(stores, out)
	r.forced, r.next = true, next
	if r.count < Majority(stores) {
		return Recovery{}, ErrTooFewStores
	}
	return r, nil
}

// Call returns the next call to make.
func (r *Recovery) Call() Call {
	if r.verb == Done {
		return Call{Verb: Done}
	}
	c := Call{Verb: r.verb, Store: r.order[r.step], Without: r.without, Through: r.bridge != [MaxStores]bool{}, Partial: r.partial}
	if r.term != 0 {
		c.Term, c.Incarnation, c.Begins = r.term, r.next, r.forced
	}
	if r.verb >= Begin {
		c.Best, c.Longest = r.order[r.count-1], r.longest
		if r.verb == Begin {
			c.Store = c.Best
		}
		c.Copy, c.Remembers = r.mustCopy(c.Store, c.Best), r.remembers(c.Store)
		if Even(r.stores) || r.overruled != 0 || r.logs[c.Store].Log != (Position{}) && r.mustRealign(c.Store, c.Best) {
			c.BestLog = r.logs[c.Best].Log
		}
	}
	c.Nonce = r.logs[c.Store].Nonce
	return c
}

// mustCopy reports whether a store can't start with its own log.
func (r *Recovery) mustCopy(store, best int) bool {
	own := r.logs[store]
	switch {
	case store == best:
		return false
	case own.Incarnation != r.next || own.Log == Position{} || r.mustRealign(store, best):
		return true
	case Even(r.stores):
		return !r.remembers(store) && own.Log.Before(r.logs[best].Log)
	}
	return r.without != 0 && own.Log.Before(r.logs[best].Applied)
}

// Succeeded records that the call was made. Only Freeze and Confirm return anything.
func (r *Recovery) Succeeded(reply LogReport) error {
	switch own := &r.logs[r.order[r.step]]; r.verb {
	case Freeze:
		*own = reply
	case Confirm:
		own.Spares, own.Intent = reply.Spares, reply.Intent
	}
	r.step++
	if r.step < r.count && r.verb != Begin {
		return nil
	}
	r.step = 0
	r.verb++
	switch {
	case r.verb == Confirm && Even(r.stores):
		return r.decideEarly()
	case r.verb == Begin:
		return r.confirmed()
	}
	return nil
}

// decideEarly decides before Confirm, which must carry the Intent. A recovery that could not succeed leaves no Intent behind.
func (r *Recovery) decideEarly() error {
	if err := r.decide(); err != nil {
		return err
	}
	trial := *r
	return trial.choose()
}

// confirmed chooses the stores to start, once all that take part have confirmed.
func (r *Recovery) confirmed() error {
	if Even(r.stores) {
		recorded := 0
		for _, report := range r.logs {
			recorded += rank(report.Intent.Term >= r.term)
		}
		if recorded < Majority(r.stores) {
			return errUnrecorded
		}
	} else if err := r.decide(); err != nil {
		return err
	}
	if !r.forced {
		r.verb = Start
	}
	return r.choose()
}

// decide finds from the log reports whether the recovery may go on, and in which incarnation and term.
func (r *Recovery) decide() error {
	reported := r.logs
	census := r.discount()
	generationsDiffer := r.some(func(i int) bool { return reported[i].Generations != reported[r.order[0]].Generations })
	switch {
	case generationsDiffer:
		return ErrUntold
	case census.Split, r.forced && r.outranksMost(reported, census):
		return ErrSplit
	case r.some(func(i int) bool { return r.passesOver(reported[i], census) }):
		return ErrPartlyRestored
	case r.partial:
		r.next = census.Newest
		if err := r.checkPartial(census); err != nil {
			return err
		}
	case r.without != 0:
		isGuarantor := func(i int) bool { return r.logs[i].Spares == r.without && r.logs[i].Log != Position{} }
		if !r.some(isGuarantor) {
			return ErrNoGuarantor
		}
		r.next = census.Newest
	case r.forced || census.Restoring || r.wasCutShort():
		r.forced, r.next.Counter = true, max(r.next.Counter, census.Highest+1)
	default:
		r.next = census.Newest
	}
	if !census.Restoring { // or else the logs are backups, which the operator has chosen
		if err := r.overrule(); err != nil {
			return err
		}
	}
	var highest uint64
	for _, report := range r.logs {
		highest = max(highest, report.Term, report.Intent.Term)
	}
	if r.term = highest + 1; Even(r.stores) {
		r.term = EpochStart(highest) + epochTerms
	}
	return nil
}

// Counts reports whether a store's archive is of the history that the recovery keeps. It is false until the recovery has been decided.
func (r *Recovery) Counts(store int) bool { return r.counting.Has(store) }

// some reports whether f holds of any store that takes part.
func (r *Recovery) some(f func(store int) bool) bool {
	return slices.ContainsFunc(r.order[:r.count], f)
}

// passesOver reports whether the recovery would give up a store's archive, though that archive is the longest and the operator has not
// accepted its loss. A restore that accepted no loss may give up no archive. A forced recovery may give up no backup that was restored in
// the present incarnation.
func (r *Recovery) passesOver(p LogReport, census Census) bool {
	switch {
	case p.Segments <= r.logs[r.longest].Segments:
		return false
	case r.forced:
		return p.Incarnation.Restored() && p.Incarnation.Counter >= census.Newest.Counter
	}
	return census.Restoring && !census.MayUndo
}

// outranksMost reports whether the highest counter would have a forced recovery give up the outcomes of an incarnation that a
// majority are in. That majority may have been rolled back. Or their incarnation may be the later one, begun by a clock that was behind.
// Only an operator can tell.
func (r *Recovery) outranksMost(reported [MaxStores]LogReport, census Census) bool {
	if census.Restoring || r.some(func(i int) bool { return reported[i].Beginning && census.Counts(reported[i].Incarnation) }) {
		return false // the operator has chosen already
	}
	return r.some(func(i int) bool {
		in, holders := reported[i].Incarnation, 0
		for _, p := range reported {
			holders += rank(p.Incarnation == in)
		}
		outcomesGivenUp := in.Begun() && !census.Counts(in) && reported[i].Segments > 0
		return outcomesGivenUp && holders >= Majority(r.stores)
	})
}

// wasCutShort reports whether an earlier recovery began an incarnation, and left too few logs in it for an ordinary recovery.
func (r *Recovery) wasCutShort() bool {
	logs, beginning := 0, false
	for _, p := range r.logs {
		if p.Log != (Position{}) {
			logs, beginning = logs+1, beginning || p.Beginning
		}
	}
	return beginning && logs < Majority(r.stores)
}

// discount empties the log reports of the stores that belong to another history, and finds
// the longest archive among the rest.
func (r *Recovery) discount() Census {
	var incarnations [MaxStores]Incarnation
	var unused Set
	for i, p := range r.logs {
		incarnations[i], unused = p.Incarnation, unused|Set(rank(p.Unused))<<i
	}
	census := censusBeside(unused, incarnations[:r.stores])
	for i := range r.stores {
		if p := &r.logs[i]; !census.Counts(p.Incarnation) {
			p.Log, p.Hidden, p.Segments = Position{}, Position{}, 0
		} else {
			r.counting |= 1 << i
		}
	}
	r.longest = slices.MaxFunc(r.order[:r.count], func(i, j int) int {
		p, q := r.logs[i], r.logs[j]
		// An empty archive of the kept history wins over another history's, which only counts as empty: the recovery goes on from the winner's real head.
		return cmp.Or(cmp.Compare(p.Segments, q.Segments), rank(census.Counts(p.Incarnation))-rank(census.Counts(q.Incarnation)))
	})
	return census
}

// choose narrows the order to the stores that start, with the best log last, so that the best log is still frozen while other stores copy it.
//
// A bare majority start. In an odd cluster, one store more could outvote the best log. An Even cluster also starts every store that
// remembers, which costs nothing. Any other store joins later, so that the cluster does not wait for its copy.
func (r *Recovery) choose() error {
	byLog := func(i, j int) int {
		p, q := r.logs[i].Log, r.logs[j].Log
		return rank(p.Before(q)) - rank(q.Before(p))
	}
	byRoom := func(i, j int) int { return rank(r.logs[i].Full) - rank(r.logs[j].Full) }
	lost := func(i int) int { return rank(r.logs[i].Log == Position{}) }
	ready := func(i int) int { return rank(r.remembers(i) && !r.logs[i].Full && !r.shunned.Has(i)) }
	byFailure := func(i, j int) int { return rank(r.shunned.Has(i)) - rank(r.shunned.Has(j)) }

	stores := r.order[:r.count]
	slices.SortStableFunc(stores, func(i, j int) int { return cmp.Or(byLog(i, j), byFailure(i, j), byRoom(i, j), ready(j)-ready(i)) })
	slices.SortStableFunc(stores[1:], func(i, j int) int { return cmp.Or(byFailure(i, j), lost(i)-lost(j), byRoom(i, j), ready(j)-ready(i)) })
	empty, free := 0, 1
	for _, i := range stores[1:] {
		empty, free = empty+lost(i)-rank(r.overruled.Has(i)), free+ready(i)
	}
	r.count = max(Majority(r.stores), free)
	switch {
	case lost(stores[0]) == 1:
		return ErrNoLog
	case empty > Minority(r.stores) && !r.forced && r.without == 0:
		return ErrTooFewLogs
	case r.Hider() >= 0:
		return ErrHiddenLog
	}
	slices.SortStableFunc(stores[1:], func(i, j int) int { return rank(r.bridge[j]) - rank(r.bridge[i]) })
	slices.Reverse(stores[:r.count])
	return nil
}

// Hider returns a store whose disk may hide a later log than any that was reported, or -1. Not even a forced recovery
// gives that log up, unless the operator leaves the store out.
func (r *Recovery) Hider() int {
	return slices.IndexFunc(r.logs[:], func(hider LogReport) bool {
		return !slices.ContainsFunc(r.logs[:], func(p LogReport) bool { return !p.Log.Before(hider.Hidden) })
	})
}

// rank is 1 for true, and 0 for false.
func rank(b bool) int {
	if b {
		return 1
	}
	return 0
}
