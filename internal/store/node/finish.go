package node

import (
	"context"
	"fmt"
	"time"

	etcd "go.etcd.io/etcd/client/v3"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/internal/store/builtin"
	"github.com/sliceproof/sliceproof/internal/store/replica"
)

// finish appends a segment: to a majority of archives first, and then by swapping
// the head. The swap is the one decision. A segment that loses it is never served.
func (n *node) finish(ctx context.Context, f store.Finish) (uint64, error) {
	// Two segments from one store would only make each other start again.
	select {
	case n.finishing <- struct{}{}:
		defer func() { <-n.finishing }()
	case <-ctx.Done():
		return 0, ctx.Err()
	}
	return withQuorum(ctx, n, func(ctx context.Context, s *replica.Server) (uint64, error) {
		for {
			if number, done, err := n.tryFinish(ctx, s, &f); done || err != nil {
				return number, err
			}
		}
	})
}

func (n *node) tryFinish(ctx context.Context, s *replica.Server, f *store.Finish) (number uint64, done bool, err error) {
	before, err := s.Txn(ctx).Then(etcd.OpGet(headKey), etcd.OpGet(epochKey)).Commit()
	if err != nil {
		return 0, false, err
	}
	parent, parentRevision, err := decode[store.Head](found(before.Responses[0])...)
	if err != nil {
		return 0, false, err
	}
	outcomes, err := n.undecided(ctx, f.Outcomes, before.Header.Revision)
	if err != nil {
		return 0, false, err
	}
	dropBatch := etcd.OpDelete(batchPrefix + f.Batch)
	if len(outcomes) == 0 {
		_, err := s.Do(ctx, dropBatch)
		return 0, true, err
	}

	when, err := n.notBefore(ctx, parent, f.Time)
	if err != nil {
		return 0, false, err
	}
	segment := store.Segment{Number: parent.Number + 1, Parent: parent.Hash, Time: when.UTC(), Outcomes: outcomes, Payload: f.Payload}
	segment.Era, segment.Seed = f.Era, f.Seed
	data, head := segment.Encode()
	if len(data) > store.MaxSegment {
		return 0, false, fmt.Errorf("%w: a segment of %d bytes", store.ErrInvalid, len(data))
	}
	if err := replicate(ctx, n, stageCall, n.stage, staging{head.Number, data}); err != nil {
		return 0, false, err
	}
	swap, err := s.Txn(ctx).
		If(etcd.Compare(etcd.ModRevision(headKey), "=", parentRevision), sameEpoch(found(before.Responses[1]))).
		Then(etcd.OpPut(headKey, encode(head)), dropBatch).Commit()
	if err != nil || !swap.Succeeded {
		return 0, false, err
	}
	return head.Number, true, nil
}

// notBefore returns t, or the parent segment's time if that is later. An audit refuses a
// time that goes back, since it could hide a result in a period that was already audited.
func (n *node) notBefore(ctx context.Context, parent store.Head, t time.Time) (time.Time, error) {
	if parent.Number == 0 {
		return t, nil
	}
	if err := n.view.Load().keeper.await(ctx, parent); err != nil {
		return t, err
	}
	data, err := n.archive.Get(parent)
	if err != nil {
		return t, err // another store has a sound copy
	}
	var segment struct{ Time time.Time }
	if err := cluster.Unmarshal(data, &segment); err != nil || t.After(segment.Time) {
		return t, err
	}
	return segment.Time, nil
}

// undecided keeps the outcomes of requests that have none, each once. The others must be
// open at the revision or later. If a segment has come since then, the swap will fail.
func (n *node) undecided(ctx context.Context, outcomes []store.Outcome, revision int64) ([]store.Outcome, error) {
	keys := make([]store.Key, len(outcomes))
	for i, o := range outcomes {
		keys[i] = o.Header.Key
	}
	statuses, _, err := n.view.Load().lookup(ctx, keys, revision)
	if err != nil {
		return nil, err
	}
	kept, seen := make([]store.Outcome, 0, len(keys)), make(map[store.Key]bool, len(keys))
	for i, o := range outcomes {
		if statuses[i].State == store.Decided || seen[keys[i]] {
			continue
		}
		if statuses[i].State != store.Open || statuses[i].Header != o.Header {
			return nil, fmt.Errorf("%w: %s of %s was not accepted as this outcome has it", store.ErrInvalid, keys[i].ID, keys[i].Tenant)
		}
		kept, seen[keys[i]] = append(kept, o), true
	}
	return kept, nil
}

// head returns the length of the log, after waiting a while for it to reach want.
func (n *node) head(ctx context.Context, want uint64) (uint64, error) {
	timeout := time.After(builtin.PollTime)
	for waiting := want > 0; waiting; {
		head, grown := n.archive.Head()
		if head.Number >= want {
			return head.Number, nil
		}
		select {
		case <-grown:
		case <-timeout:
			waiting = false
		case <-ctx.Done():
			return 0, ctx.Err()
		}
	}
	// No news is an answer only from a store that would have had it.
	return withQuorum(ctx, n, func(ctx context.Context, s *replica.Server) (uint64, error) {
		reply, err := s.Get(ctx, headKey)
		if err != nil {
			return 0, err
		}
		head, _, err := decode[store.Head](reply.Kvs...)
		return head.Number, err
	})
}

func (n *node) segment(_ context.Context, number uint64) ([]byte, error) {
	if number == 0 {
		return nil, store.ErrNotFound
	}
	return n.archive.Segment(number)
}

func (n *node) updateBatch(ctx context.Context, u builtin.BatchUpdate) (builtin.None, error) {
	op := etcd.OpDelete(batchPrefix + u.Drop)
	if u.Put != nil {
		op = etcd.OpPut(batchPrefix+u.Put.ID, encode(u.Put))
	}
	return withQuorum(ctx, n, func(ctx context.Context, s *replica.Server) (builtin.None, error) {
		_, err := s.Do(ctx, op)
		return builtin.None{}, err
	})
}
