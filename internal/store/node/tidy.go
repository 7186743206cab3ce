package node

import (
	"context"
	"errors"
	"slices"
	"time"

	etcd "go.etcd.io/etcd/client/v3"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/internal/store/replica"
)

const (
	pruneEvery = time.Second
	// The rest is done every so many turns, and compaction also when so many records have gone.
	tidyEvery, compactAfter = 10, 32 << 10
	// etcd reuses its free pages, so only a file that a backlog has blown up is rewritten.
	defragmentAbove = 64 << 20
)

// tidy keeps etcd the size of the open work. The leader does most of it, to save
// effort: any store could, at any time.
func (n *node) tidy(ctx context.Context, s *replica.Server, v *view) {
	var sparse map[string]bool
	for turn, pruned := 1, 0; cluster.Sleep(ctx, pruneEvery); turn++ {
		thorough := turn%tidyEvery == 0
		if s.Leads() {
			ctx, cancel := context.WithTimeout(ctx, callLimit)
			count, err := prune(ctx, s, v)
			if err == nil && thorough {
				sparse, err = thin(ctx, s, v, sparse)
				err = errors.Join(err, dropDeadBatches(ctx, s, v))
			}
			// Nobody needs the history: a view that has fallen behind does without.
			if pruned += count; (thorough || pruned >= compactAfter) && s.Local().Rev() > s.Local().FirstRev() {
				s.Compact(ctx, s.Local().Rev()) // if this fails, the next one does its work
				pruned = 0
			}
			if cancel(); err != nil {
				n.log.Debug("pruning", "error", err)
			}
		}
		if !thorough {
			continue
		}
		if file, used := s.Size(); file > defragmentAbove && used < file/8 && !n.full.Load() {
			n.log.Info("defragmenting etcd", "file_bytes", file, "used_bytes", used, "error", s.Defragment())
		}
	}
}

// prune deletes the bundles that are spent, which they stay, and counts their records.
func prune(ctx context.Context, s *replica.Server, v *view) (records int, _ error) {
	var deletes []etcd.Op
	bundles := v.after(0)
	for _, b := range bundles {
		if b.Spent() {
			deletes, records = append(deletes, etcd.OpDelete(b.Name)), records+b.Size
		}
	}
	for chunk := range slices.Chunk(deletes, replica.MaxTxnOps) {
		if _, err := s.Txn(ctx).Then(chunk...).Commit(); err != nil {
			return 0, err
		}
	}
	return records, nil
}

// thin cuts a bundle down to its open requests if those are few, and were last time
// too. Otherwise one request that can't be proved would keep hundreds in etcd.
func thin(ctx context.Context, s *replica.Server, v *view, before map[string]bool) (sparse map[string]bool, _ error) {
	sparse = map[string]bool{}
	var ops []etcd.Op
	size := 0
	bundles := v.after(0)
	for _, b := range bundles {
		if b.Open > b.Size/4 {
			continue
		}
		if sparse[b.Name] = true; !before[b.Name] || size > pageBytes || len(ops) == replica.MaxTxnOps/2 {
			continue
		}
		content, err := v.openIn(ctx, s, b)
		if err != nil {
			return sparse, err
		}
		if len(content.Requests) > 0 {
			// The key keeps the revision of its creation, and so its place in the order.
			value, unpruned := encode(content), etcd.Compare(etcd.CreateRevision(b.Name), "=", b.Revision)
			ops, size = append(ops, etcd.OpTxn([]etcd.Cmp{unpruned}, []etcd.Op{etcd.OpPut(b.Name, value)}, nil)), size+len(value)
		}
	}
	if len(ops) == 0 {
		return sparse, nil
	}
	_, err := s.Txn(ctx).Then(ops...).Commit()
	return sparse, err
}

// dropDeadBatches drops the batches that were left behind, as by a deposed scheduler.
func dropDeadBatches(ctx context.Context, s *replica.Server, v *view) error {
	reply, err := s.Get(ctx, batchPrefix, etcd.WithPrefix())
	if err != nil {
		return err
	}
	batches, err := decodeAll[store.Batch](reply.Kvs)
	if err != nil {
		return err
	}
	if err := v.await(ctx, reply.Header.Revision); err != nil {
		return err
	}
	for _, b := range batches {
		v.mu.RLock()
		alive := slices.ContainsFunc(b.Members, func(key store.Key) bool { return v.set.Status(key).State == store.Open })
		v.mu.RUnlock()
		if !alive {
			if _, err := s.Delete(ctx, batchPrefix+b.ID); err != nil {
				return err
			}
		}
	}
	return nil
}
