package recovery

import (
	"cmp"
	"errors"
	"slices"
)

// A Pledge is a store's answer to Freeze: its etcd is off, and its log will stay
// as described for as long as its gate holds Ticket.
type Pledge struct {
	Ticket Ticket
	Log    Position
	Term   uint64 // the highest that it has seen
	Full   bool
}

// A Verb is a kind of call in a round.
type Verb uint8

const (
	// Freeze stops a store's etcd, claims its gate, and returns a Pledge.
	Freeze Verb = iota
	// Confirm fails unless the gate still holds the ticket. Once all stores have
	// confirmed, there was an instant at which all their pledges were true at once.
	Confirm
	// Start opens the gate, raises the store's term, and starts etcd.
	Start
	// Done means that there are no more calls.
	Done
)

// A Call is one step of a round.
type Call struct {
	Verb   Verb
	Store  int
	Ticket Ticket
	// Term is above every term that ever had a leader. Were one used twice, a disk
	// restored later could show a longer log of the same term that lacks what
	// has been committed since.
	Term uint64
	// Best is the store with the best log. If Copy is set, the store to be started
	// has no log and must first copy that one's state.
	Best int
	Copy bool
}

var (
	ErrTooFewStores = errors.New("a majority of the stores must take part: start empty ones in place of those that are lost")
	ErrTooFewLogs   = errors.New("most of the stores have lost their logs")
	ErrNoLog        = errors.New("no store has a log")
)

// A Round restarts a cluster that has no quorum. Its convener makes each Call in
// turn, reports it with Succeeded, and abandons the round if one fails. Anyone may
// convene one at any time: rounds that overlap spoil each other's tickets.
type Round struct {
	stores  int
	forced  bool
	pledges [MaxStores]Pledge

	verb  Verb
	step  int // how many calls of this verb are done
	order [MaxStores]int
	count int // the length of order
}

// NewRound returns a round that needs every store, and logs on a majority. Then
// the best log holds all that was committed, unless a majority lost their disks.
func NewRound(stores int) Round {
	r, _ := ForcedRound(stores, nil)
	r.forced = false
	return r
}

// ForcedRound returns an operator's round, which goes on without some stores, and
// with as little as one log. It loses whatever only the others knew.
func ForcedRound(stores int, without []int) (Round, error) {
	r := Round{stores: stores, forced: true}
	for i := range stores {
		if !slices.Contains(without, i) {
			r.order[r.count] = i
			r.count++
		}
	}
	if r.count < Majority(stores) {
		return Round{}, ErrTooFewStores
	}
	return r, nil
}

// Call returns the next call to make.
func (r *Round) Call() Call {
	if r.verb == Done {
		return Call{Verb: Done}
	}
	store := r.order[r.step]
	c := Call{Verb: r.verb, Store: store, Ticket: r.pledges[store].Ticket}
	if r.verb == Start {
		for _, p := range r.pledges {
			c.Term = max(c.Term, p.Term+1)
		}
		c.Best, c.Copy = r.order[r.count-1], r.pledges[store].Log == Position{}
	}
	return c
}

// Succeeded records that the call was made. Only Freeze returns a pledge.
func (r *Round) Succeeded(p Pledge) error {
	if r.verb == Freeze {
		r.pledges[r.order[r.step]] = p
	}
	if r.step++; r.step < r.count {
		return nil
	}
	r.step = 0
	if r.verb++; r.verb == Start {
		return r.choose()
	}
	return nil
}

// choose narrows the order to a bare majority, with the best log last, so that it
// is still frozen while others copy it. With one store more, the best log could be outvoted.
func (r *Round) choose() error {
	rank := func(b bool) int {
		if b {
			return 1
		}
		return 0
	}
	byLog := func(i, j int) int {
		p, q := r.pledges[i].Log, r.pledges[j].Log
		return rank(p.Before(q)) - rank(q.Before(p))
	}
	byRoom := func(i, j int) int { return rank(r.pledges[i].Full) - rank(r.pledges[j].Full) }
	lost := func(i int) int { return rank(r.pledges[i].Log == Position{}) }

	stores := r.order[:r.count]
	slices.SortStableFunc(stores, func(i, j int) int { return cmp.Or(byLog(i, j), byRoom(i, j)) })
	slices.SortStableFunc(stores[1:], func(i, j int) int { return cmp.Or(lost(i)-lost(j), byRoom(i, j)) })
	r.count = Majority(r.stores)
	switch {
	case lost(stores[0]) == 1:
		return ErrNoLog
	case lost(stores[r.count-1]) == 1 && !r.forced:
		return ErrTooFewLogs
	}
	slices.Reverse(stores[:r.count])
	return nil
}
