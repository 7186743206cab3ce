package node

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"

	etcd "go.etcd.io/etcd/client/v3"

	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/internal/store/builtin"
	"github.com/sliceproof/sliceproof/internal/store/replica"
)

var errTooMany = fmt.Errorf("%w: more than %d requests", store.ErrInvalid, builtin.MaxGroup)

// accept records each request whose key is new and whose version is active.
func (n *node) accept(ctx context.Context, group []builtin.Submission) ([]builtin.Answer, error) {
	if len(group) > builtin.MaxGroup {
		return nil, errTooMany
	}
	// A bundle has each key once, so copies share the first one's fate.
	var keys []store.Key
	var distinct []builtin.Submission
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
		return n.record(ctx, s, keys, distinct)
	})
	if err != nil {
		return nil, err
	}
	answers := make([]builtin.Answer, len(group))
	for i, s := range group {
		status := &statuses[place[s.Request.Header.Key]]
		answers[i] = builtin.Answer{Status: *status, Full: !room && status.State == store.Absent}
		status.Fresh = false
	}
	return answers, nil
}

// record appends the requests that seem new, and then reads what came of them. It
// need not be right about that: of all the records of a key, only the first counts.
func (n *node) record(ctx context.Context, s *replica.Server, keys []store.Key, group []builtin.Submission) ([]store.Status, error) {
	// A request that this store has already seen is only read: otherwise slow stores would
	// be made slower by the retries, each of which would put it in Raft's log again.
	if err := s.AwaitApplied(ctx); err != nil {
		return nil, err
	}
	v := n.view.Load()
	before, checked, err := v.lookup(ctx, keys, s.Local().Rev())
	if err != nil {
		return nil, err
	}
	var unseen []builtin.Submission
	for i, status := range before {
		if status.State == store.Absent {
			unseen = append(unseen, group[i])
		}
	}
	if !slices.ContainsFunc(before, func(s store.Status) bool { return s.State != store.Decided }) {
		return before, nil
	}
	revision, err := appendBundle(ctx, s, unseen, checked)
	if err != nil {
		return nil, err
	}
	statuses, _, err := v.lookup(ctx, keys, revision)
	if err != nil {
		return nil, err
	}
	for i := range statuses {
		status, mine := &statuses[i], &group[i].Request
		// The record may be that of another copy of this very call. An outcome keeps no time.
		inTime := status.Accepted.Equal(mine.Accepted) || status.State == store.Decided && before[i].State == store.Absent
		status.Fresh = inTime && status.Header == mine.Header
		if status.Fresh && before[i].State == store.Absent {
			n.metrics.accepted.Inc()
		}
	}
	return statuses, nil
}

// An activation is a name's version, as a submission takes it to be.
type activation struct {
	key, model string
	since      int64
}

func activationOf(s *builtin.Submission) activation {
	return activation{activePrefix + s.Request.Header.ModelName, encode(s.Request.Header.Model), s.Since}
}

// appendBundle writes, as one key, the submissions whose versions are active at that
// instant. It returns a revision that is as late, and as late as the call.
func appendBundle(ctx context.Context, s *replica.Server, group []builtin.Submission, checked uint64) (int64, error) {
	for len(group) > 0 {
		content := bundle[*store.Request]{Checked: checked}
		var versions []activation
		var conditions []etcd.Cmp
		var reads []etcd.Op
		for i := range group {
			content.Requests = append(content.Requests, &group[i].Request)
			if a := activationOf(&group[i]); !slices.Contains(versions, a) {
				versions, reads = append(versions, a), append(reads, etcd.OpGet(a.key))
				conditions = append(conditions,
					etcd.Compare(etcd.ModRevision(a.key), "=", a.since),
					etcd.Compare(etcd.Value(a.key), "=", a.model),
				)
			}
		}
		reply, err := s.Txn(ctx).If(conditions...).Then(etcd.OpPut(bundlePrefix+rand.Text(), encode(content))).Else(reads...).Commit()
		if err != nil {
			return 0, err
		}
		if reply.Succeeded {
			return reply.Header.Revision, nil
		}
		group = slices.DeleteFunc(group, func(s builtin.Submission) bool {
			a := activationOf(&s)
			active := found(reply.Responses[slices.Index(versions, a)])
			return len(active) == 0 || active[0].ModRevision != a.since || string(active[0].Value) != a.model
		})
	}
	now, err := s.Get(ctx, headKey)
	if err != nil {
		return 0, err
	}
	return now.Header.Revision, nil
}
