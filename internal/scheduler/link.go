package scheduler

import (
	"context"
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/process"
	"github.com/sliceproof/sliceproof/internal/proverapi"
	"github.com/sliceproof/sliceproof/internal/rpc"
)

const (
	// A call was held up if it took heldUpBy longer than its peer's best.
	heldUpBy = 300 * time.Millisecond
	// A link is full if most calls were held up in fullFor of the last eight seconds.
	fullFor = 5
)

// A link tells from small calls whether a scheduler's own link is full. They then wait behind its proofs, whoever they are
// to. Gateways and sealers must both be affected, since a load can slow all of one role. It is safe for concurrent use.
type link struct {
	mu     sync.Mutex
	probes map[cluster.Peer]probe
	recent uint8 // a bit for each second
}

// A probe is a peer's last answer.
type probe struct {
	gateway, heldUp bool
	best            time.Duration
	answered        time.Time
}

// watchLink counts a scheduler whose link is full as starved, until ctx ends.
func (c *Candidate) watchLink(ctx context.Context) {
	l := link{probes: map[cluster.Peer]probe{}}
	peers := func() []cluster.Peer { return slices.Concat(c.Credentials.Gateways(), c.seals.Live()) }
	go proverapi.Greet(ctx, peers, func(ctx context.Context, peer cluster.Peer) {
		asked := time.Now()
		if _, err := rpc.ClockCall.Call(ctx, c.Credentials, peer, &struct{}{}); err == nil {
			l.note(peer, slices.Contains(c.Credentials.Gateways(), peer), asked, time.Now())
		}
	})
	for was := false; process.Sleep(ctx, time.Second); {
		full := l.full(time.Now())
		if full {
			c.starvation.prolong(time.Now())
		}
		if full && !was {
			c.Log.Warn("this scheduler's network link is full")
		}
		was = full
	}
}

func (l *link) note(peer cluster.Peer, gateway bool, asked, answered time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	took := answered.Sub(asked)
	best := took
	if last, known := l.probes[peer]; known {
		best = min(took, last.best+time.Millisecond) // so that a longer route becomes the usual one
	}
	l.probes[peer] = probe{gateway, took > best+heldUpBy, best, answered}
}

// full must be called once a second.
func (l *link) full(now time.Time) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	var gateways, sealers, prompt int
	for peer, p := range l.probes {
		switch age := now.Sub(p.answered); {
		case age > time.Minute:
			delete(l.probes, peer)
		case age > proverapi.GreetingLasts:
		case !p.heldUp:
			prompt++
		case p.gateway:
			gateways++
		default:
			sealers++
		}
	}
	if l.recent <<= 1; gateways > 0 && sealers > 0 && gateways+sealers > prompt {
		l.recent++
	}
	return bits.OnesCount8(l.recent) >= fullFor
}
