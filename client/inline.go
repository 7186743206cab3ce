package client

// A request that is in line has its result within a second, so it can't wait to be added to its tenant's shared poll, nor for that poll's
// large answers. It gets a short poll at once, which takes no members after it has begun.

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/base/service"
)

const (
	// inLineTime is how long such a poll lasts. A result that is later joins the shared poll, so that an overload holds no call for each request.
	inLineTime = 3 * time.Second
	// A tenant's next poll gathers members for gatherStep times the number of its open polls. So a lone request does not wait at all, and
	// results that take 0.7 s need at most 26 polls, each of which begins within 26 ms. That is long before its results come.
	gatherStep = time.Millisecond
)

// inLinePolls are safe for concurrent use.
type inLinePolls struct {
	mu      sync.Mutex
	tenants map[string]*tenantPolls // by token, while it has any
}

type tenantPolls struct {
	open      int
	gathering *inLinePoll // the one that has yet to begin, if any
}

type inLinePoll struct {
	members members
	after   uint64
}

// waitInLine returns no news if there is none within inLineTime.
func (c *Client) waitInLine(ctx context.Context, s Submission) news {
	select {
	case n := <-c.joinInLine(s):
		return n
	case <-ctx.Done():
		return news{err: ctx.Err()}
	}
}

func (c *Client) joinInLine(s Submission) <-chan news {
	ps := &c.inLinePolls
	ps.mu.Lock()
	defer ps.mu.Unlock()
	tenant := ps.tenants[c.token]
	if tenant == nil {
		tenant = &tenantPolls{}
		ps.tenants[c.token] = tenant
	}
	p := tenant.gathering
	if p == nil || len(p.members) == api.MaxWanted || p.members[s.ID] != nil {
		p = &inLinePoll{members: members{}, after: s.after}
		time.AfterFunc(time.Duration(tenant.open)*gatherStep, func() { c.leadInLine(tenant, p) })
		tenant.open, tenant.gathering = tenant.open+1, p
	}
	told := make(chan news, 1)
	p.members[s.ID], p.after = told, min(p.after, s.after)
	return told
}

func (c *Client) leadInLine(tenant *tenantPolls, p *inLinePoll) {
	ps := &c.inLinePolls
	ps.mu.Lock()
	if tenant.gathering == p {
		tenant.gathering = nil
	}
	ps.mu.Unlock()

	// The gateway ends the wait. No limit cuts an answer off, since that may have a seal for which others wait too.
	ctx := service.WithLane(context.Background(), service.InLine)
	for until := time.Now().Add(inLineTime); len(p.members) > 0 && time.Now().Before(until); {
		reply, err := c.askTogether(ctx, api.Wanted{After: p.after, IDs: slices.Collect(maps.Keys(p.members))}, 0, until)
		if err != nil {
			break
		}
		p.after = max(p.after, reply.After)
		p.members.tell(reply)
	}
	p.members.dismiss(nil)

	ps.mu.Lock()
	defer ps.mu.Unlock()
	if tenant.open--; tenant.open == 0 {
		delete(ps.tenants, c.token)
	}
}
