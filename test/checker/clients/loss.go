package clients

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/sliceproof/sliceproof/test/checker/history"
)

// HoldChanges keeps the operator from changing versions and tokens until release is called. A restore would
// undo such changes, as documented, and the judge would then have to excuse more.
func (c *Clients) HoldChanges() (release func()) {
	c.changing.Lock()
	return c.changing.Unlock
}

// HoldSubmissions waits for those in progress, and keeps the clients from making more until release is called.
func (c *Clients) HoldSubmissions() (release func()) {
	c.submitting.Lock()
	return c.submitting.Unlock
}

// KeepReading asks about results that are done, mostly the latest, until ctx ends.
func (c *Clients) KeepReading(ctx context.Context) {
	rng := rand.New(rand.NewPCG(uint64(c.Now()), 0))
	for Sleep(ctx, 100*time.Millisecond) {
		if key, _, ok := c.ledger.anyDone(rng); ok {
			go c.get(ctx, history.Get, key)
		}
	}
}

// Lose records that the cluster may forget what it has acknowledged since from. Every node must be stopped.
func (c *Clients) Lose(from time.Duration) {
	loss := history.Span{From: from, To: c.Now()}
	c.ledger.forget(loss)
	c.Edit(func(h *history.History) { h.Losses = append(h.Losses, loss) })
}

// ReuseLostIDs submits other claims under half of the IDs that may have been forgotten, and waits for
// their outcomes. Should the abandoned history ever return, these then have two.
func (c *Clients) ReuseLostIDs(ctx context.Context) error {
	s := story{c, rand.New(rand.NewPCG(uint64(c.Now()), 0))}
	patient, cancel := context.WithTimeout(ctx, c.Patience)
	defer cancel()
	var reusing sync.WaitGroup
	for i, key := range c.ledger.lastLost() {
		sent := s.submission(key.Tenant)
		reusing.Go(func() {
			if i%2 == 0 {
				c.insist(patient, history.Call{Kind: history.Put, Key: key, Sent: sent})
			}
			c.follow(patient, key)
		})
	}
	reusing.Wait()
	return ctx.Err()
}

// ReadLostIDs asks about each of the IDs that the last loss may have freed.
func (c *Clients) ReadLostIDs(ctx context.Context, patience time.Duration) {
	patient, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var reading sync.WaitGroup
	for _, key := range c.ledger.lastLost() {
		reading.Go(func() { c.insist(patient, history.Call{Kind: history.Get, Key: key}) })
	}
	reading.Wait()
}
