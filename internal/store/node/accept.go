package node

import (
	"context"
	"fmt"

	etcd "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/internal/store/replica"
)

var errTooMany = fmt.Errorf("%w: more than %d requests", store.ErrInvalid, store.MaxGroup)

// accept records each request whose key is new and whose version is active.
func (n *node) accept(ctx context.Context, group []store.Submission) ([]store.Answer, error) {
	if len(group) > store.MaxGroup {
		return nil, errTooMany
	}
	// A transaction may write a key once, so copies share the first one's fate.
	var keys []store.Key
	var distinct []store.Submission
	place := map[store.Key]int{}
	for _, s := range group {
		key := s.Request.Header.Key
		if _, seen := place[key]; !seen {
			place[key] = len(keys)
			keys, distinct = append(keys, key), append(distinct, s)
		}
	}

	room := n.roomForWork()
	statuses, err := withQuorum(ctx, n, func(ctx context.Context, s *replica.Server) ([]store.Status, error) {
		if !room {
			return n.readFrom(ctx, s, keys)
		}
		select {
		case n.recording <- struct{}{}:
			defer func() { <-n.recording }()
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		if err := s.AwaitApplied(ctx); err != nil {
			return nil, err
		}
		return n.record(ctx, s, keys, distinct)
	})
	if err != nil {
		return nil, err
	}
	answers := make([]store.Answer, len(group))
	for i, s := range group {
		status := &statuses[place[s.Request.Header.Key]]
		answers[i] = store.Answer{Status: *status, Full: !room && status.State == store.Absent}
		status.Fresh = false
	}
	return answers, nil
}

// record is one transaction. A key is new if it is not in the archive up to some
// segment, is not open, and no later segment's open records can have been pruned.
func (n *node) record(ctx context.Context, s *replica.Server, keys []store.Key, group []store.Submission) ([]store.Status, error) {
	var atLeast store.Head
	for {
		statuses, checked, err := n.keeper.lookup(ctx, keys, atLeast)
		if err != nil {
			return nil, err
		}
		ops, undecided := []etcd.Op{etcd.OpGet(headKey)}, []int(nil)
		for i := range group {
			if statuses[i].State == store.Absent {
				ops, undecided = append(ops, recordOp(ctx, s, &group[i])), append(undecided, i)
			}
		}
		if len(undecided) == 0 {
			return statuses, nil
		}
		reply, err := s.Txn(ctx).
			If(etcd.Compare(etcd.Value(prunedKey), "<", ordered(checked.Number+1))).
			Then(ops...).Else(ops[0]).Commit()
		if err != nil {
			return nil, err
		}
		if atLeast, _, err = decode[store.Head](found(reply.Responses[0])...); err != nil {
			return nil, err
		}
		if !reply.Succeeded {
			continue
		}

		duplicates := false
		for j, i := range undecided {
			mine, response := &group[i].Request, reply.Responses[1+j]
			if outer := response.GetResponseTxn(); outer != nil {
				response = outer.Responses[0]
			}
			if response.GetResponseRange() != nil {
				duplicates = true
				if statuses[i], err = openStatus(found(response)); err != nil {
					return nil, err
				}
				// The record may be that of another copy of this very call.
				statuses[i].Fresh = statuses[i].Header == mine.Header && statuses[i].Accepted.Equal(mine.Accepted)
			} else if response.GetResponseTxn().Succeeded {
				statuses[i] = store.Status{State: store.Open, Header: mine.Header, Accepted: mine.Accepted, Fresh: true}
				n.metrics.accepted.Inc()
			}
		}
		if !duplicates {
			return statuses, nil
		}
		return n.withOutcomes(ctx, keys, statuses, atLeast)
	}
}

// recordOp looks for a duplicate before it looks at the version. A duplicate that this
// store has already seen is only read: otherwise slow stores would be made slower by
// the retries, each of which would put the request in Raft's log again.
func recordOp(ctx context.Context, server *replica.Server, s *store.Submission) etcd.Op {
	h := &s.Request.Header
	key, active := openKey(h.Key), activePrefix+h.ModelName
	if seen, err := server.Local().Range(ctx, []byte(key), nil, mvcc.RangeOptions{}); err == nil && len(seen.KVs) > 0 {
		return etcd.OpGet(key)
	}
	put := etcd.OpTxn(
		[]etcd.Cmp{
			etcd.Compare(etcd.ModRevision(active), "=", s.Since),
			etcd.Compare(etcd.Value(active), "=", encode(h.Model)),
		},
		[]etcd.Op{etcd.OpPut(key, encode(&s.Request))}, nil)
	return etcd.OpTxn([]etcd.Cmp{absent(key)}, []etcd.Op{put}, []etcd.Op{etcd.OpGet(key)})
}

func absent(key string) etcd.Cmp { return etcd.Compare(etcd.CreateRevision(key), "=", 0) }
