package scheduler

import (
	"maps"
	"sync"
	"time"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/pki"
	"github.com/sliceproof/sliceproof/internal/proverapi"
)

// The election asks for a heartbeat through the stores, and for one number: the reach. Every gateway, sealer and prover
// greets every scheduler, so each knows whom it could serve, and one that could serve more takes over. Comparing them needs
// no majority, so the last gateway is still served, and a fault that all schedulers share causes no election.
//
// Provers count only as some or none, since anyone with the enrolment token can pass for many.

const (
	// workersReach is worth more than any number of gateways.
	workersReach = 1000
	// A scheduler has no reach once a write of outcomes has been stuck for stuckLimit, which allows for a large one and its retry.
	stuckLimit = 20 * time.Second
)

func (c *Candidate) reach() int {
	if t := c.serving.Load(); t != nil && t.recorder.writes.stuckFor(time.Now()) > stuckLimit {
		return 0
	}
	gateways, anyProver := c.callers.count()
	if anyProver && len(c.seals.Live()) > 0 {
		return 1 + gateways + workersReach
	}
	return 1 + gateways
}

// callers is when each gateway, and any prover, last called.
type callers struct {
	mu       sync.Mutex
	gateways map[string]time.Time
	prover   time.Time
}

func (c *callers) hear(from pki.Identity) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch from.Role {
	case cluster.Prover:
		c.prover = time.Now()
	case cluster.Gateway:
		if c.gateways == nil {
			c.gateways = map[string]time.Time{}
		}
		c.gateways[from.Name] = time.Now()
	}
}

func (c *callers) count() (gateways int, anyProver bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.gateways, func(_ string, heard time.Time) bool { return time.Since(heard) >= proverapi.GreetingLasts })
	return len(c.gateways), time.Since(c.prover) < proverapi.GreetingLasts
}
