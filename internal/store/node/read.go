package node

import (
	"context"

	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/internal/store/replica"
)

func (n *node) read(ctx context.Context, keys []store.Key) ([]store.Status, error) {
	if len(keys) > store.MaxGroup {
		return nil, errTooMany
	}
	return withQuorum(ctx, n, func(ctx context.Context, s *replica.Server) ([]store.Status, error) {
		return n.readFrom(ctx, s, keys)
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
	if len(keys) > store.MaxGroup {
		return nil, errTooMany
	}
	statuses, _, err := n.archive.Lookup(keys)
	return statuses, err
}
