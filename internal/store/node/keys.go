package node

import (
	"encoding/binary"
	"encoding/hex"
	"strconv"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/store"
)

// All that etcd holds. One watch of workPrefix sees requests come and go.
const (
	workPrefix = "work/"
	openPrefix = "work/open/" // a store.Request, until it is pruned
	headKey    = "work/head"  // a store.Head

	// Open records of segments up to pruned may be gone, and up to swept are.
	prunedKey = "pruned"
	sweptKey  = "swept"
	// epochKey is written whenever a store begins to vote. See replicate.
	epochKey = "epoch"

	batchPrefix = "batch/"    // a store.Batch
	seatKey     = "scheduler" // a store.Seat
	partPrefix  = "part/"     // a store.PartList

	publishedPrefix = "published/" // a store.CatalogUpdate
	activePrefix    = "active/"    // a model commitment
	switchPrefix    = "switch/"    // a store.CatalogUpdate that has been made

	issuedPrefix  = "token/issued/"  // by a token's hash, its tenant
	revokedPrefix = "token/revoked/" // by a token's hash, nothing
)

func openKey(k store.Key) string {
	return openPrefix + strconv.Itoa(len(k.Tenant)) + "/" + k.Tenant + "/" + k.ID
}

func partKey(p store.PartName) string {
	return partPrefix + hex.EncodeToString(p.Model[:]) + "/" + p.Name
}

func publishedKey(name string, model store.Digest) string {
	return publishedPrefix + hex.EncodeToString(model[:]) + "/" + name
}

func encode(v any) string { return string(cluster.Marshal(v)) }

// ordered encodes a mark so that etcd's comparison of bytes is that of numbers.
func ordered(number uint64) string { return string(binary.BigEndian.AppendUint64(nil, number)) }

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
