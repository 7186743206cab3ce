package node

import (
	"context"
	"errors"
	"time"

	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/internal/store/builtin"
	"github.com/sliceproof/sliceproof/internal/store/recovery"
	"github.com/sliceproof/sliceproof/internal/store/replica"
)

// health proves what it reports: it reads through a quorum, waits a moment for the archive
// to hold all that it read, and compares its state with the others'.
func (n *node) health(ctx context.Context, _ builtin.None) (store.StoreHealth, error) {
	ctx, cancel := context.WithTimeout(ctx, 1500*time.Millisecond)
	defer cancel()
	h := store.StoreHealth{Name: n.config.Name, Phase: store.Waiting, Full: n.full.Load()}
	switch {
	case n.etcd.Load() != nil:
		h.Phase = store.Voting
	case n.joining.Load():
		h.Phase = store.Joining
	}
	h.Detail, _ = n.detail.Load().(string)
	if inventory, err := n.inventory(ctx, builtin.None{}); err == nil {
		h.Quorum, h.CaughtUp, h.Detail = true, n.keeper.awaitAll(ctx, inventory) == nil, ""
		h.CaughtUp = h.CaughtUp && n.view.Load().await(ctx, inventory.Revision) == nil
	}
	record, err := n.standing()
	h.Incarnation = record.Counter
	if errors.Is(err, recovery.ErrSplit) {
		h.Detail = err.Error()
	}
	head, _ := n.archive.Head()
	h.Segments, h.Sound = head.Number, n.keeper.scrubbed.Load() && n.archive.Sound()
	if h.Sound && h.Quorum {
		_, err := withQuorum(ctx, n, func(ctx context.Context, s *replica.Server) (builtin.None, error) {
			return builtin.None{}, n.compareDigests(ctx, s)
		})
		if err != nil {
			h.Sound, h.Detail = false, err.Error()
		}
	}
	return h, nil
}
