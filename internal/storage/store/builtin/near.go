package builtin

// Between regions, a call is quickest at a store in the caller's own region. That store's way to the leader and back is no longer than the
// caller's would be, and a read of the archive then crosses no link at all. The scheduler makes the calls that most waits go through, so
// the lead moves to a store beside the scheduler. Moving the scheduler instead would interrupt every batch.
//
// Distance is measured, so on one site none of this happens. No promise rests on which store is asked, or on which one leads.

import (
	"context"
	"sync"
	"time"

	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// LeadCall names the stores that are near the elected scheduler. Unless one of those leads, the store that is called asks for the
// lead, provided that the store is fit. The reply says whether the store has asked.
var LeadCall = call[[]string, bool]("lead", 4<<10, 16)

const (
	// A client that has left the near stores tries them again at once, and then once in returnEvery.
	returnEvery = time.Second
	// A new scheduler first asks for the lead after inviteEvery, since a change of leader would add to the fault that it has come to mend.
	inviteEvery = 3 * time.Second
	// The pause doubles with each move of the lead in one term, up to maxInvitePause. So a near store that can't keep the lead gets it seldom.
	maxInvitePause = 10 * time.Minute
)

// homing is when a client next looks after its distances.
type homing struct {
	mu                 sync.Mutex
	returnAt, inviteAt time.Time
	term               store.Term // for which inviteAt and invitePause hold
	invitePause        time.Duration
}

func (c *Client) nearStores() []bool { return c.credentials.Near(c.credentials.Stores()) }

// prefer makes the store that has answered a call the first to be asked. But a near store that has refused the call keeps its place:
// a refusal costs no time, and every store refuses during a long election.
func (c *Client) prefer(answered, askedFirst int, firstRefused bool) {
	if answered != askedFirst && !(firstRefused && c.nearStores()[askedFirst]) {
		c.preferred.CompareAndSwap(int32(askedFirst), int32(answered))
	}
}

// returnToNearStore prefers a near store again once that store has shown, in a call which nobody waits for, that it is up to date.
func (c *Client) returnToNearStore() {
	h := &c.homing
	h.mu.Lock()
	defer h.mu.Unlock()
	if time.Now().Before(h.returnAt) {
		return
	}
	near, stores := c.nearStores(), c.credentials.Stores()
	if near[int(c.preferred.Load())%len(near)] {
		return
	}
	h.returnAt = time.Now().Add(returnEvery)
	for i := range near {
		if near[i] {
			go func() {
				ctx, cancel := context.WithTimeout(context.Background(), quick)
				defer cancel()
				if _, err := HeadCall.Call(ctx, c.fence, stores[i], new(uint64(0))); err == nil {
					c.preferred.Store(int32(i))
				}
			}()
		}
	}
}

// inviteLeader is called whenever the stores confirm this node's term as the scheduler.
func (c *Client) inviteLeader(term store.Term) {
	h := &c.homing
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.term != term {
		h.term, h.inviteAt, h.invitePause = term, time.Now().Add(inviteEvery), inviteEvery
	}
	near, stores := c.nearStores(), c.credentials.Stores()
	preferred := int(c.preferred.Load()) % len(near)
	if time.Now().Before(h.inviteAt) || !near[preferred] {
		return
	}
	h.inviteAt = time.Now().Add(inviteEvery)
	var names []string
	for i := range near {
		if near[i] {
			names = append(names, stores[i].Name)
		}
	}
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), inviteEvery)
		defer cancel()
		if asked, err := LeadCall.Call(ctx, c.fence, stores[preferred], &names); err == nil && *asked {
			h.mu.Lock()
			defer h.mu.Unlock()
			h.invitePause = min(2*h.invitePause, maxInvitePause)
			h.inviteAt = time.Now().Add(h.invitePause)
		}
	}()
}
