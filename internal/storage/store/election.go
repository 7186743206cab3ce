package store

import (
	"context"
	"crypto/rand"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/process"
)

// A Term is one scheduler's time as the elected one.
type Term struct {
	Holder string // empty if there has been none
	Number int64  // grows from one term to the next
}

// A Standing is what a scheduler says of itself in the election.
type Standing struct {
	// Served is the time for which the schedulers, one after another, have been able to store results. Requests expire by it.
	Served time.Duration `cbor:",omitempty"`
	// Reach measures how much of the cluster the scheduler could serve. It is Vacant once a term has been given up.
	Reach int `cbor:",omitempty"`
}

// Vacant is less than any scheduler's Reach.
const Vacant = -1

// A LeaderRecord says which scheduler is elected. It is zero until one has been.
type LeaderRecord struct {
	Term Term
	// Token tells one campaign from another by the same scheduler.
	Token string
	// Heartbeat grows whenever the record is written.
	Heartbeat int64
	Standing
}

// An ElectRequest renews the leader's record if the record has its Token. It replaces the record if its heartbeat is still
// Stale, or if it is a Challenge with a greater Reach. Otherwise, or with no Token, it only reads.
type ElectRequest struct {
	Holder, Token string
	Stale         int64
	Challenge     bool `cbor:",omitempty"`
	Standing
}

// Wins reports whether the request changes the current record, and returns the record that follows.
func (r ElectRequest) Wins(current LeaderRecord) (LeaderRecord, bool) {
	switch {
	case r.Token == "":
		return current, false
	case r.Token == current.Token:
		return LeaderRecord{current.Term, r.Token, current.Heartbeat + 1, Standing{max(current.Served, r.Served), r.Reach}}, true
	case r.Stale == current.Heartbeat, r.Challenge && r.Reach > current.Reach:
		return LeaderRecord{Term{r.Holder, current.Term.Number + 1}, r.Token, current.Heartbeat + 1, Standing{current.Served, r.Reach}}, true
	}
	return current, false
}

// NeverStale is the Stale of a request that may only renew.
const NeverStale = -1

const (
	heartbeatEvery = 300 * time.Millisecond
	// missedHeartbeats is how many readings in a row must show no renewal before a rival takes over.
	// Counting readings, not time, means that an outage of the store, when nobody can renew, deposes
	// nobody, and that no clocks are compared.
	missedHeartbeats = 6
	// outreached is how many readings in a row must show the leader with less reach. Two schedulers hear of a change
	// up to a second apart.
	outreached = 10
	// resignAfter frees the provers of a scheduler that is cut off from the store.
	resignAfter = 6 * time.Second
)

// Campaign waits until the named scheduler is elected. That takes about two seconds after the last one dies, three after
// it has come to have less reach, and no time after it has vacated. The context that Campaign returns ends when ctx does, or
// when the scheduler learns that it is deposed, or can't tell. Each call to the store says what standing returns.
// A signal on hurry, which may be nil, makes it read the record at once.
//
// Two schedulers may both believe that they lead. That wastes work and
// harms nothing, since Finish does not rely on the election.
func Campaign(ctx context.Context, s Store, name string, standing func() Standing, hurry <-chan struct{}) (context.Context, LeaderRecord, error) {
	request := ElectRequest{Holder: name, Token: rand.Text()} // Stale is 0, which wins if nobody has ever led
	var seen int64
	for missed, ahead := 0, 0; ; {
		request.Standing, request.Challenge = standing(), ahead >= outreached
		leader, err := s.Elect(ctx, request)
		switch {
		case err != nil:
			return nil, LeaderRecord{}, err
		case leader.Token == request.Token:
			held, resign := context.WithCancel(ctx)
			go renew(held, resign, s, leader, standing)
			return held, leader, nil
		case leader.Heartbeat != seen:
			seen, missed = leader.Heartbeat, 0
		default:
			missed++
		}
		if ahead++; request.Reach <= leader.Reach {
			ahead = 0
		}
		// A record in our own name is left from before a restart or a resignation.
		if missed >= missedHeartbeats || leader.Reach == Vacant || leader.Term.Holder == name {
			request.Stale = seen
			continue
		}
		select {
		case <-time.After(heartbeatEvery):
		case <-hurry:
		case <-ctx.Done():
		}
	}
}

func renew(held context.Context, resign context.CancelFunc, s Store, won LeaderRecord, standing func() Standing) {
	defer resign()
	for process.Sleep(held, heartbeatEvery) {
		ctx, cancel := context.WithTimeout(held, resignAfter)
		leader, err := s.Elect(ctx, won.renewal(standing()))
		cancel()
		if err != nil || leader.Token != won.Token {
			return
		}
	}
}

func (l LeaderRecord) renewal(s Standing) ElectRequest {
	return ElectRequest{Holder: l.Term.Holder, Token: l.Token, Stale: NeverStale, Standing: s}
}

// Vacate lets another scheduler take over at once from a term that has ended. If it fails, they notice the missing heartbeats.
func Vacate(ctx context.Context, s Store, won LeaderRecord, served time.Duration) {
	s.Elect(ctx, won.renewal(Standing{served, Vacant}))
}
