package node

import (
	"context"
	"crypto/rand"

	etcd "go.etcd.io/etcd/client/v3"

	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/internal/store/replica"
)

// format numbers the layout of etcd's keys. Stores of two formats would each miss the
// other's requests, and accept their IDs again. So it is in the path of every call by
// which a store comes to vote, and to one another they are silent.
const format = "2"

// In the first format each open request had a key of its own.
const firstOpenPrefix = "work/open/"

// upgrade moves the open requests of the first format into bundles. No store answers
// until it has found none left. Several may move one at once: the copies are equal, and
// like any record they count for nothing once the request is decided.
func upgrade(ctx context.Context, s *replica.Server) error {
	for {
		old, err := s.Get(ctx, firstOpenPrefix, etcd.WithPrefix(), etcd.WithLimit(store.MaxGroup))
		if err != nil {
			return err
		}
		var content bundle[store.Request]
		var ops []etcd.Op
		size := 0
		for _, kv := range old.Kvs {
			r, _, err := decode[store.Request](kv)
			if err != nil {
				return err
			}
			content.Requests, ops = append(content.Requests, r), append(ops, etcd.OpDelete(string(kv.Key)))
			if size += len(kv.Value); size >= store.MaxCodes {
				break
			}
		}
		if len(ops) == 0 {
			return nil
		}
		ops = append(ops, etcd.OpPut(bundlePrefix+rand.Text(), encode(content)))
		if _, err := s.Txn(ctx).Then(ops...).Commit(); err != nil {
			return err
		}
	}
}
