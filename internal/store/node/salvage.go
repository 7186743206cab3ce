package node

import (
	"context"
	"errors"
	"fmt"

	etcd "go.etcd.io/etcd/client/v3"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/internal/store/archive"
	"github.com/sliceproof/sliceproof/internal/store/builtin"
	"github.com/sliceproof/sliceproof/internal/store/recovery"
	"github.com/sliceproof/sliceproof/internal/store/replica"
)

var errLost = errors.New("a majority of the stores lack it")

// salvage is an incarnation's first write. If an operator went on from old copies of disks, the state may name
// segments and chunks that no store has. Waiting for those would stop the cluster for good, so they are given up.
func (n *node) salvage(ctx context.Context, s *replica.Server) error {
	record := n.incarnation()
	reply, err := s.Txn(ctx).Then(etcd.OpGet(incarnationKey), etcd.OpGet(headKey), etcd.OpGet(partPrefix, etcd.WithPrefix())).Commit()
	if err != nil {
		return err
	}
	salvaged, revision, err := decode[recovery.Incarnation](found(reply.Responses[0])...)
	if err != nil || salvaged == record.Incarnation {
		return err
	}
	head, _, err := decode[store.Head](found(reply.Responses[1])...)
	if err != nil {
		return err
	}
	parts, err := decodeAll[builtin.PartList](found(reply.Responses[2]))
	if err != nil {
		return err
	}
	ops := []etcd.Op{etcd.OpPut(incarnationKey, encode(record.Incarnation))}
	switch err := n.secureChain(ctx, head, record.Start); {
	case errors.Is(err, errLost):
		n.log.Warn("segments are lost", "head", head.Number, "going_on_from", record.Start.Number)
		ops = append(ops, etcd.OpPut(headKey, encode(record.Start)))
	case err != nil:
		return err
	}
	for _, part := range parts {
		switch err := n.secureChunks(ctx, part.Chunks); {
		case errors.Is(err, errLost):
			n.log.Warn("a model's file is lost, and must be published again", "model", fmt.Sprintf("%x", part.Part.Model))
			ops = append(ops, etcd.OpDelete(partKey(part.Part)))
		case err != nil:
			return err
		}
	}
	// If this fails, another store has done the same.
	_, err = s.Txn(ctx).If(etcd.Compare(etcd.ModRevision(incarnationKey), "=", revision)).Then(ops...).Commit()
	return err
}

// secureChain stages the segments after start, up to head.
func (n *node) secureChain(ctx context.Context, head, start store.Head) error {
	for head.Number > start.Number {
		data, err := n.secure(ctx, head)
		if err != nil {
			return err
		}
		if head, err = parentOf(head, data); err != nil {
			return err
		}
	}
	return nil
}

func (n *node) secureChunks(ctx context.Context, chunks []store.Digest) error {
	for _, hash := range chunks {
		if !n.archive.HasChunk(hash) {
			if _, err := n.secure(ctx, archive.Item{Hash: hash}); err != nil {
				return err
			}
		}
	}
	return nil
}

// secure returns an item, and keeps a copy. It returns errLost only if a majority of the stores say that they
// lack it and no other gives it. That can't be so of anything committed, unless disks have been lost.
func (n *node) secure(ctx context.Context, item archive.Item) ([]byte, error) {
	if data, err := n.archive.Get(item); err == nil {
		return data, nil
	}
	lacking := 1
	for _, peer := range n.answering(0) {
		data, err := fetchCall.Call(ctx, n.peers(), peer, &item)
		if err == nil {
			return *data, n.archive.Stage(item.Number, *data)
		}
		if errors.Is(err, archive.ErrMissing) {
			lacking++
		}
	}
	if lacking < recovery.Majority(n.count) {
		return nil, fmt.Errorf("no store that answers has item %d %x", item.Number, item.Hash)
	}
	return nil, errLost
}

func parentOf(head store.Head, data []byte) (store.Head, error) {
	var segment struct{ Parent store.Digest } // the rest takes long to parse
	err := cluster.Unmarshal(data, &segment)
	return store.Head{Number: head.Number - 1, Hash: segment.Parent}, err
}
