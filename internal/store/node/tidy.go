package node

import (
	"context"
	"encoding/binary"
	"slices"
	"time"

	etcd "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/internal/store/replica"
)

const (
	pruneEvery = time.Second
	// compactEvery is also the least history that a follower can count on.
	compactEvery = 10
	// etcd reuses its free pages, so only a file that a backlog has blown up is rewritten.
	defragmentAbove = 64 << 20
)

// tidy keeps etcd the size of the open work. The leader does most of it, to save
// effort: any store could, at any time.
func (n *node) tidy(ctx context.Context, s *replica.Server) {
	// Both lag by a turn. Pruning a segment makes stores whose archives lack it
	// retry their transactions, and compaction makes followers start again.
	var head store.Head
	var revision int64
	for turn := 1; cluster.Sleep(ctx, pruneEvery); turn++ {
		compact := turn%compactEvery == 0
		if s.Leads() {
			ctx, cancel := context.WithTimeout(ctx, callLimit)
			err := n.prune(ctx, s, head.Number)
			if err == nil && compact {
				err = n.dropDeadBatches(ctx, s)
			}
			if compact && revision > s.Local().FirstRev() {
				s.Compact(ctx, revision) // if this fails, the next one does its work
			}
			if cancel(); err != nil {
				n.log.Debug("pruning", "error", err)
			}
		}
		head, _ = n.archive.Head()
		if !compact {
			continue
		}
		revision = s.Local().Rev()
		if file, used := s.Size(); file > defragmentAbove && used < file/8 && !n.full.Load() {
			n.log.Info("defragmenting etcd", "file_bytes", file, "used_bytes", used, "error", s.Defragment())
		}
	}
}

// prune deletes the open records of the segments up to last. It raises the pruned
// mark first, which stops their keys from being accepted again.
func (n *node) prune(ctx context.Context, s *replica.Server, last uint64) error {
	mark, err := s.Local().Range(ctx, []byte(sweptKey), nil, mvcc.RangeOptions{})
	if err != nil || len(mark.KVs) == 0 {
		return err
	}
	swept := binary.BigEndian.Uint64(mark.KVs[0].Value)
	for swept < last {
		var deletes []etcd.Op
		for swept < last && len(deletes) < replica.MaxTxnOps {
			swept++
			keys, err := n.decidedBy(swept)
			if err != nil {
				return err
			}
			for _, key := range keys {
				deletes = append(deletes, etcd.OpDelete(openKey(key)))
			}
		}
		ops := slices.Concat([]etcd.Op{raise(prunedKey, swept)}, deletes, []etcd.Op{raise(sweptKey, swept)})
		for chunk := range slices.Chunk(ops, replica.MaxTxnOps/2) {
			if _, err := s.Txn(ctx).Then(chunk...).Commit(); err != nil {
				return err
			}
		}
	}
	return nil
}

func raise(key string, to uint64) etcd.Op {
	return etcd.OpTxn([]etcd.Cmp{etcd.Compare(etcd.Value(key), "<", ordered(to))}, []etcd.Op{etcd.OpPut(key, ordered(to))}, nil)
}

// dropDeadBatches drops the batches that were left behind, as by a deposed scheduler.
func (n *node) dropDeadBatches(ctx context.Context, s *replica.Server) error {
	reply, err := s.Get(ctx, batchPrefix, etcd.WithPrefix())
	if err != nil {
		return err
	}
	batches, err := decodeAll[store.Batch](reply.Kvs)
	if err != nil {
		return err
	}
	for _, b := range batches {
		alive := slices.ContainsFunc(b.Members, func(key store.Key) bool {
			record, err := s.Local().Range(ctx, []byte(openKey(key)), nil, mvcc.RangeOptions{})
			return err != nil || len(record.KVs) > 0
		})
		if !alive {
			if _, err := s.Delete(ctx, batchPrefix+b.ID); err != nil {
				return err
			}
		}
	}
	return nil
}
