package scheduler

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/base/pulse"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/pki"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/role/proverapi"
	"github.com/sliceproof/sliceproof/internal/role/sealerapi"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// The election asks for a heartbeat through the stores, and for one number: the reach. Every gateway, sealer and prover
// greets every scheduler, so each knows whom it could serve, and one that could serve more takes over. Comparing them needs
// no majority, so the last gateway is still served, and a fault that all schedulers share causes no election.
//
// The elected one counts one gateway fewer while a rival hears more provers, but only if it can get no work done: anyone with the
// enrolment token can pass for many, and greet the standby alone. A starved scheduler counts half a gateway fewer, elected or not.
// So no office passes between schedulers that share a crowded host.
//
// The built-in stores move their lead to the scheduler, but a database's primary stays where it is. So a scheduler beside the primary counts a quarter of a gateway more.

const (
	// gatewayReach is for each gateway, and workersReach is worth more than any number of gateways.
	gatewayReach, workersReach = 4, 4000
	// A scheduler has no reach once a write of outcomes has been stuck for stuckLimit, which allows for a large one and its retry.
	stuckLimit = 20 * time.Second
)

func (c *Candidate) reach() int {
	if c.revoked() {
		return store.Vacant
	}
	if c.CutOff != nil && c.CutOff() { // it may still renew its office, through one store
		return 0
	}
	t := c.serving.Load()
	if t != nil && t.recorder.writes.stuckFor(time.Now()) > stuckLimit {
		return 0
	}
	gateways, provers := c.callers.count()
	working := provers > 0 && len(c.seals.Live()) > 0
	reach := gatewayReach * (1 + gateways)
	switch {
	case t != nil && working && t.halted.Load() && c.outdone.Load():
		reach -= gatewayReach
	case t != nil && c.givesWay(), t == nil && c.starvation.Short(time.Now()):
		reach -= gatewayReach / 2
	}
	if working {
		reach += workersReach
	}
	if c.NearDatabase != nil && c.NearDatabase() {
		reach++
	}
	return reach
}

// proversCall asks a rival how many provers it hears.
var proversCall = rpc.Method[proverapi.None, int]{Path: "/scheduler/provers", Callers: []cluster.Role{cluster.Scheduler}, MaxRequest: 16}

// watchRivals keeps outdone up to date while this scheduler's term is halted, until ctx ends.
func (c *Candidate) watchRivals(ctx context.Context) {
	for process.Sleep(ctx, proverapi.GreetEvery) {
		t := c.serving.Load()
		c.outdone.Store(t != nil && t.halted.Load() && c.mayHearFewerProvers(ctx))
	}
}

// mayHearFewerProvers is true too if no rival answers, since what cuts it off from those may cut it off from the provers.
func (c *Candidate) mayHearFewerProvers(ctx context.Context) bool {
	var heard []int
	for _, rival := range c.Credentials.Schedulers() {
		if rival.Name == c.Node.Name {
			continue
		}
		soon, cancel := context.WithTimeout(ctx, proverapi.GreetingLasts)
		if provers, err := proversCall.Call(soon, c.Credentials, rival, &proverapi.None{}); err == nil {
			heard = append(heard, *provers)
		}
		cancel()
	}
	_, own := c.callers.count()
	return len(heard) == 0 || slices.Max(heard) > own
}

// offer takes a sealer's greeting. A seal is a call in the other direction, so the sealer counts only if it answers one.
// The greeting succeeds either way, since a sealer's address may not resolve until it is ready.
func (c *Candidate) offer(ctx context.Context, from pki.Identity, o *sealerapi.Offer) (*proverapi.None, error) {
	peer := cluster.Peer{Name: from.Name, Addr: o.Addr}
	if o.Slots > 0 {
		if _, err := rpc.ClockCall.Call(ctx, c.Credentials, peer, &struct{}{}); err != nil {
			c.unanswered.Do(func() {
				c.Log.Warn("a sealer calls this scheduler, but can't be called", "sealer", peer.Name, "error", err)
			})
			return &proverapi.None{}, nil
		}
	}
	if t := c.serving.Load(); t != nil {
		t.bill.hearTotal(from.Name, o.CoreSeconds)
	}
	c.seals.Hear(peer, o.Slots)
	c.disputes.Hear(peer, min(o.Slots, 1))
	return &proverapi.None{}, nil
}

// callers is when each gateway and each prover last called.
type callers struct {
	mu    sync.Mutex
	since time.Time
	heard map[pki.Identity]time.Time
	// roused is when the callers were last made to call again at once.
	roused time.Time
}

func (c *callers) hear(from pki.Identity) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.heard[from] = time.Now()
}

func (c *callers) count() (gateways, provers int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	counts := map[cluster.Role]int{}
	for from, heard := range c.heard {
		if time.Since(heard) < proverapi.GreetingLasts {
			counts[from.Role]++
		} else {
			delete(c.heard, from)
		}
	}
	return counts[cluster.Gateway], counts[cluster.Prover]
}

func (c *callers) noteRoused() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.roused = time.Now()
}

// expectedProvers returns how many a new term should wait for, or 0 if they have not all had time to greet this scheduler.
//
// Provers that were lost together with the last scheduler have greeted this one only a moment before, and no work begins while the term waits for them.
// So if the provers have lately been roused, and have had time to call again, only those that have done so are expected.
func (c *callers) expectedProvers() (provers int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(c.since) <= proverapi.GreetEvery*5/4 {
		return 0
	}
	lasts := proverapi.GreetingLasts
	if age := time.Since(c.roused); age >= pulse.MinLimit {
		lasts = min(lasts, age)
	}
	for from, heard := range c.heard {
		if from.Role == cluster.Prover && time.Since(heard) < lasts {
			provers++
		}
	}
	return provers
}
