package node

import (
	"context"

	etcd "go.etcd.io/etcd/client/v3"

	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/internal/store/replica"
)

func (n *node) elect(ctx context.Context, r store.ElectRequest) (store.LeaderRecord, error) {
	return withQuorum(ctx, n, func(ctx context.Context, s *replica.Server) (none store.LeaderRecord, _ error) {
		for {
			reply, err := s.Get(ctx, seatKey)
			if err != nil {
				return none, err
			}
			current, revision, err := decode[store.LeaderRecord](reply.Kvs...)
			next, wins := r.Wins(current)
			if err != nil || !wins {
				return current, err
			}
			swap, err := s.Txn(ctx).If(etcd.Compare(etcd.ModRevision(seatKey), "=", revision)).Then(etcd.OpPut(seatKey, encode(next))).Commit()
			if err != nil || swap.Succeeded {
				return next, err
			}
		}
	})
}
