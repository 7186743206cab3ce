package scheduler

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/base/pulse"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/pki"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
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
	if change(&n.office); n.office != before {
		n.answerHeld()
	}
}

// answerHeld needs n.mu.
func (n *notice) answerHeld() {
	if n.changed != nil {
		close(n.changed)
		n.changed = nil
	}
}

// rouse answers the waiting calls, so that every node which still runs calls again at once.
func (c *Candidate) rouse() {
	c.callers.noteRoused()
	c.notice.mu.Lock()
	defer c.notice.mu.Unlock()
	c.notice.answerHeld()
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

// silentCall asks a standby whether the named scheduler has stopped answering that standby.
var silentCall = rpc.Method[string, bool]{Path: "/scheduler/silent", Callers: []cluster.Role{cluster.Scheduler}, MaxRequest: 512}

// pulseOf returns a pulse that awaits no answer, if there is no such scheduler.
func (c *Candidate) pulseOf(scheduler string) *pulse.Pulse {
	rivals := c.Credentials.Schedulers()
	if i := slices.IndexFunc(rivals, func(rival cluster.Peer) bool { return rival.Name == scheduler }); i >= 0 {
		return c.Credentials.Pulse(rivals[i])
	}
	return new(pulse.Pulse)
}

// A holderWatch is one campaign's watch on the elected scheduler. It is safe for concurrent use.
//
// When a region is lost with both leaders, the stores can miss no renewal until they have a leader again. A third scheduler has
// noticed by then, so its word saves over half a second.
type holderWatch struct {
	*Candidate
	mu sync.Mutex
	// holder is the last that the campaign has asked about. answered says that it has answered during the campaign, and secondedAt is
	// when a question was put that another standby answered by calling it silent.
	holder     string
	answered   bool
	secondedAt time.Time
}

// run asks the other standbys whenever this one finds the holder silent, until ctx ends. The campaign may be waiting for the stores meanwhile.
func (w *holderWatch) run(ctx context.Context) {
	for silent := false; process.Sleep(ctx, pulse.Every/2); {
		w.mu.Lock()
		holder, answered := w.holder, w.answered
		w.mu.Unlock()
		wasSilent := silent
		if silent = answered && w.pulseOf(holder).Silent(); !silent {
			continue
		}
		if !wasSilent {
			w.rouse() // so that a term knows from its start which provers are left
		}
		for _, rival := range w.Credentials.Schedulers() {
			if rival.Name != holder && rival.Name != w.Node.Name {
				go w.ask(ctx, rival, holder)
			}
		}
	}
}

func (w *holderWatch) ask(ctx context.Context, rival cluster.Peer, holder string) {
	ctx, cancel := context.WithTimeout(ctx, pulse.MinLimit)
	defer cancel()
	asked := time.Now()
	silent, err := silentCall.Call(ctx, w.Credentials, rival, &holder)
	w.mu.Lock()
	defer w.mu.Unlock()
	if err == nil && *silent && w.holder == holder {
		w.secondedAt = asked
	}
}

// silent is store.Watch.Silent. A holder counts as silent only if it has answered during the campaign. Otherwise two schedulers
// with a broken link between them, on storage whose writes are slow, could depose each other in turn.
func (w *holderWatch) silent(holder string) bool {
	p := w.pulseOf(holder)
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.holder != holder {
		w.holder, w.answered, w.secondedAt = holder, false, time.Time{}
	}
	w.answered = w.answered || p.Prompt()
	return w.answered && p.Silent()
}

// seconded is store.Watch.Seconded.
func (w *holderWatch) seconded(holder string) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.holder == holder && time.Since(w.secondedAt) < pulse.MinLimit
}
