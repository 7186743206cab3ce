package node

import (
	"context"
	"encoding/hex"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	etcd "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/internal/store/builtin"
	"github.com/sliceproof/sliceproof/internal/store/replica"
)

// All that etcd holds.
const (
	bundlePrefix = "work/bundle/" // by a random name, a bundle, until it is spent
	headKey      = "work/head"    // a store.Head

	// epochKey is written whenever a store begins to vote. See replicate.
	epochKey = "epoch"

	// incarnationKey is the last recovery.Incarnation whose first write has been made. See salvage.
	incarnationKey = "incarnation"

	batchPrefix = "batch/"    // a store.Batch
	seatKey     = "scheduler" // a store.Seat
	partPrefix  = "part/"     // a builtin.PartList
	notePrefix  = "note/"     // whatever was put

	publishedPrefix = "published/" // a builtin.CatalogUpdate
	activePrefix    = "active/"    // a model commitment
	switchPrefix    = "switch/"    // a builtin.CatalogUpdate that has been made

	tokenPrefix   = "token/"
	issuedPrefix  = tokenPrefix + "issued/"  // by a token's hash, its tenant
	revokedPrefix = tokenPrefix + "revoked/" // by a token's hash, nothing
)

// A bundle is the requests that one transaction recorded. Those who don't need the
// inputs read each as an openset.Record.
type bundle[Request any] struct {
	// Checked is a segment up to which none of them has an outcome.
	Checked  uint64
	Requests []Request
}

func partKey(p builtin.PartName) string {
	return partPrefix + hex.EncodeToString(p.Model[:]) + "/" + p.Name
}

func noteKey(p builtin.PartName) string {
	return notePrefix + hex.EncodeToString(p.Model[:]) + "/" + p.Name
}

func publishedKey(name string, model store.Digest) string {
	return publishedPrefix + hex.EncodeToString(model[:]) + "/" + name
}

func encode(v any) string { return string(cluster.Marshal(v)) }

func absent(key string) etcd.Cmp { return etcd.Compare(etcd.CreateRevision(key), "=", 0) }

// localGet reads a key from this store's own copy.
func localGet(ctx context.Context, s *replica.Server, key string) ([]*mvccpb.KeyValue, error) {
	result, err := s.Local().Range(ctx, []byte(key), nil, mvcc.RangeOptions{})
	if err != nil {
		return nil, err
	}
	return result.KVs, nil
}

// found returns the keys that an operation of a transaction read.
func found(op *etcdserverpb.ResponseOp) []*mvccpb.KeyValue { return op.GetResponseRange().GetKvs() }

// decode returns the value of the first key and the revision that last changed it,
// or zeros if there is none.
func decode[T any](kvs ...*mvccpb.KeyValue) (v T, revision int64, err error) {
	if len(kvs) > 0 {
		revision, err = kvs[0].ModRevision, cluster.Unmarshal(kvs[0].Value, &v)
	}
	return v, revision, err
}

func decodeAll[T any](kvs []*mvccpb.KeyValue) ([]T, error) {
	values := make([]T, len(kvs))
	for i, kv := range kvs {
		if err := cluster.Unmarshal(kv.Value, &values[i]); err != nil {
			return nil, err
		}
	}
	return values, nil
}
