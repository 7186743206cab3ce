package node

import (
	"context"

	"go.etcd.io/etcd/api/v3/mvccpb"
	etcd "go.etcd.io/etcd/client/v3"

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

// readFrom gets the open records and the head at one instant. A request whose
// record had been pruned by then is in a segment up to that head.
func (n *node) readFrom(ctx context.Context, s *replica.Server, keys []store.Key) ([]store.Status, error) {
	ops := []etcd.Op{etcd.OpGet(headKey)}
	for _, key := range keys {
		ops = append(ops, etcd.OpGet(openKey(key)))
	}
	reply, err := s.Txn(ctx).Then(ops...).Commit()
	if err != nil {
		return nil, err
	}
	head, _, err := decode[store.Head](found(reply.Responses[0])...)
	if err != nil {
		return nil, err
	}
	statuses := make([]store.Status, len(keys))
	for i := range keys {
		if statuses[i], err = openStatus(found(reply.Responses[1+i])); err != nil {
			return nil, err
		}
	}
	return n.withOutcomes(ctx, keys, statuses, head)
}

func openStatus(kvs []*mvccpb.KeyValue) (store.Status, error) {
	if len(kvs) == 0 {
		return store.Status{}, nil
	}
	r, _, err := decode[store.Request](kvs...)
	return store.Status{State: store.Open, Header: r.Header, Accepted: r.Accepted}, err
}

// withOutcomes replaces the statuses of the requests that were decided by head.
func (n *node) withOutcomes(ctx context.Context, keys []store.Key, statuses []store.Status, head store.Head) ([]store.Status, error) {
	outcomes, _, err := n.keeper.lookup(ctx, keys, head)
	if err != nil {
		return nil, err
	}
	for i, outcome := range outcomes {
		if outcome.State == store.Decided {
			statuses[i] = outcome
		}
	}
	return statuses, nil
}

// archived returns the outcomes that this store has. Absent means nothing here.
func (n *node) archived(_ context.Context, keys []store.Key) ([]store.Status, error) {
	if len(keys) > store.MaxGroup {
		return nil, errTooMany
	}
	statuses, _, err := n.archive.Lookup(keys)
	return statuses, err
}
