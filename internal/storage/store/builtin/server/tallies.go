package server

import (
	"context"

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin"
)

// reachHead waits for the archive to have all that was committed before the call, and returns how many segments that is.
func (s *server) reachHead(ctx context.Context) (uint64, error) {
	head, err := s.head(ctx, 0)
	if err == nil {
		_, err = s.syncer.Reach(ctx, head)
	}
	return head, err
}

func (s *server) positions(ctx context.Context, q builtin.PositionsQuery) ([]store.Position, error) {
	head, err := s.reachHead(ctx)
	if err != nil {
		return nil, err
	}
	return s.archive.Positions(head, q.Tenant, q.From, q.Limit)
}

func (s *server) usage(ctx context.Context, q store.UsageQuery) ([]store.Usage, error) {
	head, err := s.reachHead(ctx)
	if err != nil {
		return nil, err
	}
	return s.archive.Usage(head, q)
}
