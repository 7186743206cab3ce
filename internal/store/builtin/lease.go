package builtin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/process"
	"github.com/sliceproof/sliceproof/internal/store"
)

// Confirm implements store.Store. A majority begins an incarnation, and a majority logs each change of tokens, so any
// other majority has a store that knows of both. The stores answer from memory, whether they are voting or not.
//
// Only a quorum can tell stores that have gone back from one that lags. So seen goes with the later calls that need one.
func (c *Client) Confirm(ctx context.Context, seen store.Mark) (*store.Lease, error) {
	c.fence.show(seen)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		*Confirmation
		err error
	}
	stores := c.credentials.Stores()
	answers := make(chan answer, len(stores))
	for _, peer := range stores {
		go func() {
			confirmation, err := c.confirmAt(ctx, peer)
			answers <- answer{confirmation, err}
		}()
	}
	var lease store.Lease
	var failures []error
	for confirmed := 0; 2*confirmed <= len(stores); {
		if a := <-answers; a.err == nil {
			lease.Tokens.Merge(a.Tokens)
			lease.Pending.Merge(a.Pending)
			confirmed++
		} else if failures = append(failures, a.err); 2*len(failures) >= len(stores) {
			return nil, fmt.Errorf("%w: %w", store.ErrUnavailable, errors.Join(failures...))
		}
	}
	if lease.Mark = c.fence.mark(); lease.Mark.Incarnation != c.fence.current() {
		return nil, fmt.Errorf("%w: this gateway has seen %v", store.ErrWentBack, lease.Mark)
	}
	return &lease, nil
}

// confirmAt asks one store, which sends its tokens only if they have changed.
func (c *Client) confirmAt(ctx context.Context, peer cluster.Peer) (*Confirmation, error) {
	kept, _ := c.confirmations.LoadOrStore(peer.Name, new(Confirmation))
	last := kept.(*Confirmation)
	reply, err := ConfirmCall.Call(ctx, c.fence, peer, &last.Sum)
	if err != nil {
		return nil, err
	}
	if reply.Sum == last.Sum {
		return last, nil
	}
	c.confirmations.Store(peer.Name, reply)
	return reply, nil
}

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
	stores := c.credentials.Stores()
	missing := make([]string, len(stores))
	var wg sync.WaitGroup
	for i, peer := range stores {
		wg.Go(func() {
			for !c.hasApplied(ctx, peer, entries) {
				if !process.Sleep(ctx, 50*time.Millisecond) {
					missing[i] = peer.Name
					return
				}
			}
		})
	}
	wg.Wait()
	if missing = slices.DeleteFunc(missing, func(name string) bool { return name == "" }); len(missing) > 0 {
		return &store.NotFinal{Missing: missing}
	}
	return nil
}

// hasApplied reports whether a store has applied some revocations, which it does only once its own disk has them.
func (c *Client) hasApplied(ctx context.Context, peer cluster.Peer, entries map[string]bool) bool {
	confirmation, err := c.confirmAt(ctx, peer)
	for entry := range entries {
		if err != nil || !confirmation.Tokens.Revoked[entry] {
			return false
		}
	}
	return true
}
