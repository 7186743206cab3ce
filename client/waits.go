package client

import (
	"context"
	"errors"
	"maps"
	"math"
	"net/http/httptrace"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sliceproof/sliceproof/internal/api"
)

const (
	// Beyond fewWaits, a tenant's waits share one call. A new one is added to it within gatherTime.
	fewWaits   = 32
	gatherTime = time.Second / 2
	// A submission that is older than recentTime joins no shared poll. Its outcome may lie far back in the log, and the
	// gateway would have to search from there for the whole poll.
	recentTime = 10 * time.Second
	// A poll takes members only for openTime, or new ones' outcomes could hide for good that an old one's was missed.
	openTime = time.Minute
	// Nor does it after so many calls in a row with no news. Each new member cuts a call short, so a slow gateway could never answer.
	maxFruitless = 6
)

// sharedPolls are long polls that each wait for many requests. They are only an optimization: if a shared poll
// misses an outcome, the caller who wants it asks again alone.
type sharedPolls struct {
	mu    sync.Mutex
	waits int
	open  map[string]*sharedPoll // the latest, by token
}

type sharedPoll struct {
	began     time.Time
	members   members
	cancel    context.CancelFunc
	fruitless bool

	// These concern the members that the call in progress does not ask for.
	after     uint64      // where in the log their outcomes may begin, or math.MaxUint64
	interrupt func()      // ends that call, unless its answer has begun
	gathering *time.Timer // calls interrupt
}

// count adds to the number of waits in progress.
func (ps *sharedPolls) count(n int) int {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	ps.waits += n
	return ps.waits
}

// waitTogether waits for a submission's outcome in a shared poll.
func (c *Client) waitTogether(ctx context.Context, s Submission) news {
	ps := &c.sharedPolls
	ps.mu.Lock()
	p := ps.open[c.token]
	switch {
	case p == nil || len(p.members) == 0 || len(p.members) == api.MaxWanted || time.Since(p.began) > openTime || p.fruitless:
		asking, cancel := context.WithCancel(context.Background())
		gathering, gathered := context.WithCancel(asking)
		p = &sharedPoll{began: time.Now(), members: members{}, cancel: cancel, after: s.after, interrupt: gathered}
		ps.open[c.token] = p
		context.AfterFunc(gathering, func() { c.lead(asking, p) })
	case p.members[s.ID] != nil:
		ps.mu.Unlock()
		return news{}
	}
	told := make(chan news, 1)
	if p.members[s.ID], p.after = told, min(p.after, s.after); p.gathering == nil {
		p.gathering = time.AfterFunc(gatherTime, p.interrupt)
	}
	ps.mu.Unlock()

	select {
	case n := <-told:
		return n
	case <-ctx.Done():
		ps.mu.Lock()
		defer ps.mu.Unlock()
		if p.members[s.ID] == told {
			delete(p.members, s.ID)
		}
		if len(p.members) == 0 {
			p.cancel()
		}
		return news{err: ctx.Err()}
	}
}

// lead asks for a shared poll's outcomes until it has them all, ctx ends, or it has had no news for pollTime.
func (c *Client) lead(ctx context.Context, p *sharedPoll) {
	defer p.cancel()
	ps := &c.sharedPolls
	ps.mu.Lock()
	defer ps.mu.Unlock()
	var err error
	after, until := p.after, time.Now().Add(pollTime)
	// A call that was cut short counts as fruitless, but says nothing against its gateway. So the next goes to the same one.
	for turn, fruitless := 0, 0; err == nil && len(p.members) > 0 && time.Now().Before(until); fruitless++ {
		asking, end := context.WithCancel(ctx)
		wanted := api.Wanted{After: min(after, p.after), IDs: slices.Collect(maps.Keys(p.members))}
		asking, p.interrupt = untilAnswered(asking, end)
		p.after, p.gathering, p.fruitless = math.MaxUint64, nil, fruitless >= maxFruitless
		ps.mu.Unlock()

		var reply decisions
		if reply, err = c.askTogether(asking, wanted, turn, until); err != nil && asking.Err() != nil {
			reply, err = decisions{}, nil
		} else {
			turn++
		}
		end()

		ps.mu.Lock()
		if after = max(wanted.After, reply.After); p.members.tell(reply) {
			turn, fruitless, until = 0, -1, time.Now().Add(pollTime)
		}
	}
	// The members now ask alone, unless no gateway could be reached. In that case they get the error,
	// since asking alone would only make each of them time out again.
	if !errors.Is(err, ErrUnreachable) || !time.Now().Before(until) {
		err = nil
	}
	p.members.dismiss(err)
	if ps.open[c.token] == p {
		delete(ps.open, c.token)
	}
}

// untilAnswered returns a function that calls end, unless an answer has begun. On a slow link, a call
// that cut one short would only ask for the same bytes again.
func untilAnswered(ctx context.Context, end func()) (context.Context, func()) {
	var answered, wanted atomic.Bool
	trace := &httptrace.ClientTrace{GotFirstResponseByte: func() { answered.Store(true) }}
	trace.GetConn = func(string) { // of a further attempt, after a refusal
		if answered.Store(false); wanted.Load() {
			end()
		}
	}
	return httptrace.WithClientTrace(ctx, trace), func() {
		if wanted.Store(true); !answered.Load() {
			end()
		}
	}
}
