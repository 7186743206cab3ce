package scheduler

import (
	"cmp"
	"context"
	"math/bits"
	"sync"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/role/proverapi"
)

const (
	// A call was held up if it took heldUpBy longer than its peer's best.
	heldUpBy = 300 * time.Millisecond
	// A link is full if most calls were held up in fullFor of the last eight seconds.
	fullFor = 5
)

// A link tells from small calls whether a scheduler's own link is full. They then wait behind its proofs, whoever they are
// to. Gateways and sealers must both be affected, since a load can slow all of one role. With two hosts, half of those are
// held up whichever link is full, so the storage settles a tie. It is safe for concurrent use.
type link struct {
	mu     sync.Mutex
	probes map[cluster.Peer]probe
	recent uint8 // a bit for each second
}

// A probe is a peer's last answer.
type probe struct {
	role     cluster.Role
	heldUp   bool
	best     time.Duration
	answered time.Time
}

// watchLink counts a scheduler whose link is full as starved, until ctx ends.
func (c *Candidate) watchLink(ctx context.Context) {
	l := link{probes: map[cluster.Peer]probe{}}
	watch := func(role cluster.Role, peers func() []cluster.Peer, call func(context.Context, cluster.Peer) error) {
		go proverapi.Greet(ctx, peers, func(ctx context.Context, peer cluster.Peer) {
			if asked := time.Now(); call(ctx, peer) == nil {
				l.note(peer, role, asked, time.Now())
			}
		})
	}
	askTime := func(ctx context.Context, peer cluster.Peer) error {
		_, err := rpc.ClockCall.Call(ctx, c.Credentials, peer, &struct{}{})
		return err
	}
	watch(cluster.Gateway, c.Credentials.Gateways, askTime)
	watch(cluster.Sealer, c.seals.Live, askTime)
	watch(cluster.Store, c.Credentials.Stores, askTime)
	if c.Database != nil {
		watch(cluster.Store, func() []cluster.Peer { return []cluster.Peer{{Name: "database"}} }, func(ctx context.Context, _ cluster.Peer) error {
			_, err := c.Database.Time(ctx)
			return err
		})
	}
	for was := false; process.Sleep(ctx, time.Second); {
		full := l.full(time.Now())
		if full && c.Leads() { // a standby sends no proofs, so what holds up its calls says nothing against it
			c.starvation.Prolong(time.Now())
		}
		if full && !was {
			c.Log.Warn("this scheduler's network link is full")
		}
		was = full
	}
}

func (l *link) note(peer cluster.Peer, role cluster.Role, asked, answered time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	took := answered.Sub(asked)
	best := took
	if last, known := l.probes[peer]; known {
		best = min(took, last.best+time.Millisecond) // so that a longer route becomes the usual one
	}
	l.probes[peer] = probe{role, took > best+heldUpBy, best, answered}
}

// full must be called once a second.
func (l *link) full(now time.Time) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	heldUp, prompt := map[cluster.Role]int{}, map[cluster.Role]int{}
	for peer, p := range l.probes {
		switch age := now.Sub(p.answered); {
		case age > time.Minute:
			delete(l.probes, peer)
		case age > proverapi.GreetingLasts:
		case p.heldUp:
			heldUp[p.role]++
		default:
			prompt[p.role]++
		}
	}
	lead := func(role cluster.Role) int { return heldUp[role] - prompt[role] }
	most := cmp.Or(lead(cluster.Gateway)+lead(cluster.Sealer), lead(cluster.Store)) > 0
	if l.recent <<= 1; most && heldUp[cluster.Gateway] > 0 && heldUp[cluster.Sealer] > 0 {
		l.recent++
	}
	return bits.OnesCount8(l.recent) >= fullFor
}
