package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"net/http"
	"net/http/httptrace"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/receipt/logproof"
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
	members   map[string]chan news // by ID
	cancel    context.CancelFunc
	fruitless bool

	// These concern the members that the call in progress does not ask for.
	after     uint64      // where in the log their outcomes may begin, or math.MaxUint64
	interrupt func()      // ends that call, unless its answer has begun
	gathering *time.Timer // calls interrupt
}

// news is what a shared poll tells one of its members. If it is empty, the member must ask alone.
type news struct {
	decision *api.Decision
	segment  *logproof.Proved // some inclusion file of the decision's segment, if the answer had a sound one
	err      error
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
		p = &sharedPoll{began: time.Now(), members: map[string]chan news{}, cancel: cancel, after: s.after, interrupt: gathered}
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
	for turn := 0; err == nil && len(p.members) > 0 && time.Now().Before(until); turn++ {
		asking, end := context.WithCancel(ctx)
		wanted := api.Wanted{After: min(after, p.after), IDs: slices.Collect(maps.Keys(p.members))}
		asking, p.interrupt = untilAnswered(asking, end)
		p.after, p.gathering, p.fruitless = math.MaxUint64, nil, turn >= maxFruitless
		ps.mu.Unlock()

		var reply api.Decisions
		if reply, err = c.askTogether(asking, wanted, turn, until); err != nil && asking.Err() != nil {
			reply, err = api.Decisions{}, nil
		}
		end()
		segments := c.segmentsOf(reply.Outcomes)

		ps.mu.Lock()
		if after = max(wanted.After, reply.After); p.tell(reply, segments) {
			turn, until = -1, time.Now().Add(pollTime)
		}
	}
	// The members now ask alone, unless no gateway could be reached. In that case they get the error,
	// since asking alone would only make each of them time out again.
	if !errors.Is(err, ErrUnreachable) || !time.Now().Before(until) {
		err = nil
	}
	for _, told := range p.members {
		told <- news{err: err}
	}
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

// segmentsOf returns for each outcome the latest inclusion file up to that outcome, or nil if that file is not sound.
func (c *Client) segmentsOf(outcomes []api.Decision) []*logproof.Proved {
	segments := make([]*logproof.Proved, len(outcomes))
	var latest *logproof.Proved
	for i, d := range outcomes {
		if c.log != nil && d.Inclusion != "" {
			latest, _ = c.log.key.Open([]byte(d.Inclusion))
		}
		segments[i] = latest
	}
	return segments
}

// tell passes on an answer's news, and reports whether it had any.
func (p *sharedPoll) tell(reply api.Decisions, segments []*logproof.Proved) bool {
	before := len(p.members)
	tell := func(id string, n news) {
		if told := p.members[id]; told != nil {
			told <- n
			delete(p.members, id)
		}
	}
	for i, d := range reply.Outcomes {
		tell(d.ID, news{decision: &d, segment: segments[i]})
	}
	for _, id := range reply.Withheld {
		tell(id, news{})
	}
	return len(p.members) < before
}

func (c *Client) askTogether(ctx context.Context, wanted api.Wanted, turn int, until time.Time) (reply api.Decisions, _ error) {
	body, err := json.Marshal(wanted)
	if err != nil {
		return reply, err
	}
	hold := time.Until(until).Truncate(time.Second) + time.Second
	asked, path := time.Now(), fmt.Sprintf("/v1/receipts?card=omit&inclusion=%t&wait=%.0f", c.log != nil, hold.Seconds())
	a, err := c.call(ctx, call{
		method: http.MethodPost, path: path, unheld: "/v1/receipts?card=omit&wait=0", about: wanted.IDs[0], body: body, extraTime: hold,
		turn: turn, until: until, optional: true, allSegments: true,
	})
	if err != nil {
		return reply, err
	}
	// A list of empty outcomes would take twenty times its size to decode.
	if bytes.Count(a.body, []byte(",")) > 16*len(wanted.IDs) {
		return reply, errors.New("the gateway's answer has more outcomes than were wanted")
	}
	if err := a.decode(&reply); err != nil {
		return reply, err
	}
	if !slices.ContainsFunc(reply.Outcomes, func(d api.Decision) bool { return slices.Contains(wanted.IDs, d.ID) }) {
		process.Sleep(ctx, jitter(time.Second)-time.Since(asked)) // as in waitAlone
	}
	return reply, nil
}
