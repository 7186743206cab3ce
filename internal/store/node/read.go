package node

import (
	"context"

	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/internal/store/builtin"
	"github.com/sliceproof/sliceproof/internal/store/replica"
)

func (n *node) read(ctx context.Context, keys []store.Key) ([]store.Status, error) {
	if len(keys) > builtin.MaxGroup {
		return nil, errTooMany
	}
	return withQuorum(ctx, n, func(ctx context.Context, s *replica.Server) ([]store.Status, error) {
		// An outcome is final, so only the other keys need a round among the stores.
		statuses, _, err := n.view.Load().lookup(ctx, keys, 0)
		var others []store.Key
		for i, status := range statuses {
			if status.State != store.Decided {
				others = append(others, keys[i])
			}
		}
		if err != nil || len(others) == 0 {
			return statuses, err
		}
		latest, err := n.readFrom(ctx, s, others)
		if err != nil {
			return nil, err
		}
		for i := range statuses {
			if statuses[i].State != store.Decided {
				statuses[i], latest = latest[0], latest[1:]
			}
		}
		return statuses, nil
	})
}

// readFrom is linearizable: it learns from a quorum how far the view must have come.
func (n *node) readFrom(ctx context.Context, s *replica.Server, keys []store.Key) ([]store.Status, error) {
	now, err := s.Get(ctx, headKey)
	if err != nil {
		return nil, err
	}
	statuses, _, err := n.view.Load().lookup(ctx, keys, now.Header.Revision)
	return statuses, err
}

// archived returns the outcomes that this store has. Absent means nothing here.
func (n *node) archived(_ context.Context, keys []store.Key) ([]store.Status, error) {
	if len(keys) > builtin.MaxGroup {
		return nil, errTooMany
	}
	statuses, _, err := n.archive.Lookup(keys)
	return statuses, err
}
