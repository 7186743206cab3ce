package store

import (
	"context"
	"crypto/rand"
	"errors"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/base/pulse"
)

// The failure. The elected scheduler freezes, and closes no connection. A standby must take over within a second. But if only the link
// between the two schedulers has failed, or only the storage is away, a takeover would interrupt every batch for nothing.
//
// So the storage holds one LeaderRecord, which the elected scheduler renews, and which a standby replaces by compare-and-swap on its
// Heartbeat. Campaign says when a standby does so. No promise rests on the election, since the storage decides each request once.

// A Term is one scheduler's time as the elected scheduler.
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
	Holder, Token string // the caller's name, and its campaign's token
	Stale         int64  // the heartbeat after which the caller takes the elected scheduler to have stopped
	Challenge     bool   `cbor:",omitempty"` // the caller has had the greater Reach for a while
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
	// missedHeartbeats is how many pauses of heartbeatEvery, between readings that show no renewal, make a rival take over.
	// Counting the pauses, and not all time, means that an outage of the store, when nobody can renew, deposes
	// nobody, and that no clocks are compared.
	missedHeartbeats = 6
	// outreached is how many readings in a row must show the leader with less reach. Two schedulers hear of a change
	// up to a second apart.
	outreached = 10
	// doubtAfter is how long a renewal may take before the scheduler doubts that it is still the elected one.
	doubtAfter = 6 * time.Second
)

// A Watch connects a campaign to the rest of its scheduler. Any field may be nil.
type Watch struct {
	// A signal on Hurry says that the elected scheduler has vacated, or wants to be replaced. The campaign then challenges it at once.
	Hurry <-chan struct{}
	// Silent reports whether the named scheduler has stopped answering this one.
	Silent func(holder string) bool
	// Seconded reports whether the named scheduler has stopped answering a third scheduler too. It does not block.
	Seconded func(holder string) bool
	// Doubt is told true when the store has stopped confirming the term, and false whenever the store confirms it.
	Doubt func(bool)
}

// Campaign waits until the named scheduler is elected. That takes about half a second after the last one has fallen silent,
// two seconds after it has only stopped renewing, three after it has come to have less reach, and no time after it has
// vacated. Each call to the store says what standing returns. The context that Campaign returns ends when ctx does, or
// when the store names another holder or refuses the scheduler. An outage of the store does not end it.
//
// Two schedulers may both believe that they lead. That wastes work and
// harms nothing, since Finish does not rely on the election.
func Campaign(ctx context.Context, s Store, name string, standing func() Standing, w Watch) (context.Context, LeaderRecord, error) {
	request := ElectRequest{Holder: name, Token: rand.Text()} // Stale is 0, which wins if nobody has ever led
	var (
		seen          int64
		seenAt        time.Time
		missed, ahead time.Duration // the pauses for which the record has been unchanged, and has shown less reach
		paused        time.Duration
	)
	for {
		request.Standing, request.Challenge = standing(), ahead >= outreached*heartbeatEvery
		asked := time.Now()
		leader, err := s.Elect(ctx, request)
		switch {
		case err != nil:
			return nil, LeaderRecord{}, err
		case leader.Token == request.Token:
			held, resign := context.WithCancel(ctx)
			go renew(held, resign, s, leader, standing, w.Doubt)
			return held, leader, nil
		case leader.Heartbeat != seen:
			seen, seenAt, missed = leader.Heartbeat, time.Now(), 0
		default:
			missed += paused
		}
		if ahead += paused; request.Reach <= leader.Reach {
			ahead = 0
		}
		// A link between two schedulers may fail while both work. So silence deposes the holder only if a second observer agrees: a third scheduler,
		// or the store, by missing a renewal. The holder's calls to the store may take a few times as long as this scheduler's.
		silent := w.Silent != nil && w.Silent(leader.Term.Holder)
		renewalOverdue := asked.Sub(seenAt) > heartbeatEvery+pulse.Every+3*time.Since(asked)
		seconded := silent && (renewalOverdue || w.Seconded != nil && w.Seconded(leader.Term.Holder))
		stoppedRenewing, vacated := missed >= missedHeartbeats*heartbeatEvery, leader.Reach == Vacant
		leftOver := leader.Term.Holder == name // from before a restart or a resignation
		if seconded || stoppedRenewing || vacated || leftOver {
			request.Stale, paused = seen, 0
			continue
		}
		var hurried bool
		if paused, hurried = w.pause(ctx, leader.Term.Holder); hurried {
			ahead = outreached * heartbeatEvery
		}
	}
}

// pause waits for the next reading of the record, which comes sooner while the holder is silent. It returns how long it meant to wait.
func (w Watch) pause(ctx context.Context, holder string) (paused time.Duration, hurried bool) {
	for paused < heartbeatEvery {
		select {
		case <-time.After(pulse.Every):
		case <-w.Hurry:
			return paused, true
		case <-ctx.Done():
			return paused, false
		}
		if paused += pulse.Every; w.Silent != nil && w.Silent(holder) {
			break
		}
	}
	return paused, false
}

// renew outlasts an outage. A scheduler that gave up its term then would drop every proof that it could not store, though
// no rival can be elected during the outage either.
func renew(held context.Context, resign context.CancelFunc, s Store, won LeaderRecord, standing func() Standing, doubt func(bool)) {
	defer resign()
	for process.Sleep(held, heartbeatEvery) {
		ctx, cancel := context.WithTimeout(held, doubtAfter)
		leader, err := s.Elect(ctx, won.renewal(standing()))
		outage := err != nil && (ctx.Err() != nil || errors.Is(err, ErrUnavailable))
		cancel()
		if held.Err() != nil || !outage && (err != nil || leader.Token != won.Token) {
			return
		}
		if doubt != nil {
			doubt(outage)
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
