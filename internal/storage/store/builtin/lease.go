package builtin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

var errReplaced = errors.New("a store has been replaced, and this node has yet to hear of its successor")

// Confirm implements store.Store. A majority begins an incarnation, and a majority logs each change of tokens, so any
// other majority has a store that knows of both. The stores answer from memory, whether they are voting or not.
//
// A machine does not count if another knows it to be replaced. Machines that were replaced in turn could otherwise be a
// majority that has missed all that came since. A successor joins only through a majority that know of it, so one of them knows.
//
// Only a quorum can tell stores that have gone back from one that lags. So seen goes with the later calls that need one.
func (c *Client) Confirm(ctx context.Context, seen store.Mark) (*store.Lease, error) {
	c.fence.show(seen)
	ctx, cancel := context.WithCancel(service.WithLane(ctx, service.InLine)) // no call is answered without a lease
	defer cancel()
	type answer struct {
		*Confirmation
		from cluster.Peer
		err  error
	}
	stores := c.credentials.Stores()
	answers := make(chan answer, len(stores))
	for _, peer := range stores {
		go func() {
			confirmation, err := c.confirmAt(ctx, peer)
			answers <- answer{confirmation, peer, err}
		}()
	}
	var lease store.Lease
	told := map[uint64]*Confirmation{}
	var failures []error
	var confirming []cluster.Peer
	for awaited, latest := len(stores), stores; 2*len(confirming) <= len(stores); awaited-- {
		if 2*(len(confirming)+awaited) <= len(stores) {
			return nil, fmt.Errorf("%w: %w", store.ErrUnavailable, cmp.Or(errors.Join(failures...), errReplaced))
		}
		a := <-answers
		if a.err != nil {
			failures = append(failures, a.err)
			continue
		}
		told[a.Sum] = a.Confirmation
		lease.Partial = lease.Partial || !a.Voting
		lease.LossSerial = max(lease.LossSerial, a.LossSerial)
		for _, peer := range a.Stores {
			latest = cluster.WithStore(latest, peer)
		}
		confirming = slices.DeleteFunc(append(confirming, a.from), func(p cluster.Peer) bool { return !slices.Contains(latest, p) })
	}
	if lease.Mark = c.fence.mark(); lease.Mark.Incarnation != c.fence.current() {
		return nil, fmt.Errorf("%w: this gateway has seen %v", store.ErrWentBack, lease.Mark)
	}
	for sum, one := range told {
		if len(told) == 1 { // as nearly always, so that a renewal does not cost more with each token that there has been
			lease.Tokens, lease.Pending, lease.Sum = one.Tokens, one.Pending, sum
			break
		}
		lease.Tokens.Merge(one.Tokens)
		lease.Pending.Merge(one.Pending)
	}
	return &lease, nil
}

// confirmAt asks one store, which sends only what has changed of its tokens.
func (c *Client) confirmAt(ctx context.Context, peer cluster.Peer) (*Confirmation, error) {
	kept, _ := c.confirmations.LoadOrStore(peer.Name, new(Confirmation))
	last := kept.(*Confirmation)
	known := last.Sum
	if last.TellsNews {
		known = ^known
	}
	reply, err := ConfirmCall.Call(ctx, c.fence, peer, &known)
	if err == nil && !reply.complete(last) {
		reply, err = ConfirmCall.Call(ctx, c.fence, peer, new(uint64))
	}
	if err != nil {
		return nil, err
	}
	c.confirmations.Store(peer.Name, reply)
	return reply, nil
}

// RemainingTokens returns those that any store has applied. It needs no quorum, and so may miss some.
func (c *Client) RemainingTokens(ctx context.Context) (all store.Tokens) {
	stores := c.credentials.Stores()
	answers := make(chan *Confirmation)
	for _, peer := range stores {
		go func() {
			confirmation, _ := c.confirmAt(ctx, peer)
			answers <- cmp.Or(confirmation, &Confirmation{})
		}()
	}
	for range stores {
		all.Merge((<-answers).Tokens)
	}
	return all
}

// Tokens implements store.Store. A lease has only the limits that a store has applied, since the state may refuse them. So
// a change of those is done only once a majority have applied it.
func (c *Client) Tokens(ctx context.Context, changes store.Tokens) (all *store.Tokens, err error) {
	for _, part := range changes.Parts() {
		if all, err = ask(ctx, c, TokensCall, &part, quick); err != nil {
			return nil, err
		}
	}
	if len(changes.Limits) == 0 {
		return all, nil
	}
	limits, minority := store.Tokens{Limits: all.Limits}, (len(c.credentials.Stores())-1)/2
	if missing := c.awaitApplied(ctx, limits, minority); len(missing) > minority {
		return nil, store.Unavailable(fmt.Errorf("%s have yet to apply the limits", strings.Join(missing, " and ")))
	}
	return all, nil
}

// RestrictionsFile has, in a store's data, the store.Tokens.Restrictions that it was restored with, until a quorum has them.
const RestrictionsFile = "restrictions.json"

// revokePatience is how long Revoke waits for the stores that a commit did not need.
const revokePatience = 5 * time.Second

// Revoke implements store.Store. A majority is not enough: one of them could come back with an old disk, and grant a
// lease together with a store that never had the revocation.
func (c *Client) Revoke(ctx context.Context, entries map[string]bool) error {
	if _, err := c.Tokens(ctx, store.Tokens{Revoked: entries}); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, revokePatience)
	defer cancel()
	if missing := c.awaitApplied(ctx, store.Tokens{Revoked: entries}, 0); len(missing) > 0 {
		return &store.NotFinal{Missing: missing}
	}
	return nil
}

// awaitApplied waits until all but so many stores have applied some changes, or ctx ends, and returns those that have not. A store
// applies a change only once its own disk has it.
func (c *Client) awaitApplied(ctx context.Context, changes store.Tokens, spare int) (missing []string) {
	return c.awaitConfirmed(ctx, spare, func(told *Confirmation) bool { return new(changes.Beyond(told.Tokens)).Empty() })
}

// awaitConfirmed waits until all but so many stores have given a Confirmation that is enough, or ctx ends, and returns those that have not.
func (c *Client) awaitConfirmed(ctx context.Context, spare int, enough func(*Confirmation) bool) (missing []string) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stores := c.credentials.Stores()
	applied := make(chan string, len(stores))
	for _, peer := range stores {
		missing = append(missing, peer.Name)
		go func() {
			for ok := true; ok; ok = process.Sleep(ctx, 50*time.Millisecond) {
				if confirmation, err := c.confirmAt(ctx, peer); err == nil && enough(confirmation) {
					applied <- peer.Name
					return
				}
			}
		}()
	}
	for len(missing) > spare && ctx.Err() == nil {
		select {
		case name := <-applied:
			missing = slices.DeleteFunc(missing, func(other string) bool { return other == name })
		case <-ctx.Done():
		}
	}
	return missing
}
