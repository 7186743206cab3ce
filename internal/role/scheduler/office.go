package scheduler

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/pki"
	"github.com/sliceproof/sliceproof/internal/role/proverapi"
)

// A notice is the Office that a scheduler shows to gateways and provers. It is safe for concurrent use.
//
// While the stores are away, the elected scheduler can't tell an outage from being cut off and replaced. The scheduler
// keeps its term and its work, and says that it is in doubt. Provers then leave for any scheduler that is not in doubt, and
// otherwise keep their answers for this one. Gateways get nothing from a scheduler in doubt.
type notice struct {
	mu      sync.Mutex
	office  proverapi.Office
	changed chan struct{}        // closed when office changes
	held    map[pki.Identity]int // how many calls of each node are waiting for a change
}

// maxHeld bounds one node's waiting calls, since provers are not trusted.
const maxHeld = 4

var errTooManyHeld = errors.New("this node has too many calls waiting already")

// hold counts a waiting call in, with 1, or out, with -1. It returns the node's count.
func (n *notice) hold(from pki.Identity, by int) (count int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.held == nil {
		n.held = map[pki.Identity]int{}
	}
	if n.held[from] += by; n.held[from] == 0 {
		delete(n.held, from)
	}
	return n.held[from]
}

func (n *notice) update(change func(*proverapi.Office)) {
	n.mu.Lock()
	defer n.mu.Unlock()
	before := n.office
	if change(&n.office); n.office != before && n.changed != nil {
		close(n.changed)
		n.changed = nil
	}
}

// serve shows a term.
func (n *notice) serve(number int64) {
	n.update(func(o *proverapi.Office) { o.Term = number })
}

func (n *notice) doubt(inDoubt bool) {
	n.update(func(o *proverapi.Office) { o.InDoubt = inDoubt })
}

// shownTo returns the Office as a node of some role is to see it, and a channel that is closed when that may have changed.
func (n *notice) shownTo(role cluster.Role) (proverapi.Office, <-chan struct{}) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.changed == nil {
		n.changed = make(chan struct{})
	}
	if n.office.Term == 0 || n.office.InDoubt && role == cluster.Gateway {
		return proverapi.Office{}, n.changed
	}
	return n.office, n.changed
}

// tellOffice answers proverapi.OfficeCall.
func (c *Candidate) tellOffice(ctx context.Context, from pki.Identity, known *proverapi.Office) (*proverapi.Office, error) {
	c.callers.hear(from)
	office, changed := c.notice.shownTo(from.Role)
	if office == *known {
		defer c.notice.hold(from, -1)
		if c.notice.hold(from, 1) > maxHeld {
			return nil, errTooManyHeld
		}
		select {
		case <-changed:
		case <-time.After(proverapi.GreetEvery):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		office, _ = c.notice.shownTo(from.Role)
	}
	return &office, nil
}

// watchHolder returns one campaign's store.Watch.Silent. A holder counts as silent only if it has answered during the campaign.
// Otherwise two schedulers with a broken link between them, on storage whose writes are slow, could depose each other in turn.
func (c *Candidate) watchHolder() func(name string) bool {
	var answered string
	return func(name string) bool {
		rivals := c.Credentials.Schedulers()
		i := slices.IndexFunc(rivals, func(rival cluster.Peer) bool { return rival.Name == name })
		if i < 0 {
			return false
		}
		holder := c.Credentials.Pulse(rivals[i])
		if holder.Prompt() {
			answered = name
		}
		return answered == name && holder.Silent()
	}
}
