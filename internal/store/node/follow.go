package node

import (
	"context"
	"errors"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	etcd "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/internal/store/replica"
)

// pageBytes is about the size of a page of open requests.
const pageBytes = 4 << 20

// follow returns the next page of a listing, or the changes since a revision. A
// follower whose revision has been compacted away gets a new listing.
func (n *node) follow(ctx context.Context, at store.Cursor) (store.Page, error) {
	return withQuorum(ctx, n, func(ctx context.Context, s *replica.Server) (page store.Page, err error) {
		// After this read the local copy has all that the follower has seen elsewhere.
		now, err := s.Get(ctx, headKey)
		if err != nil {
			return page, err
		}
		switch {
		case at.Revision == 0 || at.Revision > now.Header.Revision:
			err = mvcc.ErrCompacted
		case at.After != "":
			page, err = n.list(ctx, s, at)
		default:
			page, err = n.changes(ctx, s, at.Revision)
		}
		if errors.Is(err, mvcc.ErrCompacted) {
			return n.list(ctx, s, store.Cursor{Revision: now.Header.Revision})
		}
		return page, err
	})
}

func (n *node) list(ctx context.Context, s *replica.Server, at store.Cursor) (page store.Page, err error) {
	page.Next.Revision, page.Change.Reset = at.Revision, at.After == ""
	scan := func(from, prefix string, limit int64) []*mvccpb.KeyValue {
		result, e := s.Local().Range(ctx, []byte(from), []byte(etcd.GetPrefixRangeEnd(prefix)), mvcc.RangeOptions{Rev: at.Revision, Limit: limit})
		if e != nil {
			err = e
			return nil
		}
		return result.KVs
	}
	heads, batches := scan(headKey, headKey, 1), []*mvccpb.KeyValue(nil)
	if page.Change.Reset {
		batches = scan(batchPrefix, batchPrefix, 0)
	}
	var records []*mvccpb.KeyValue
	for after, size := max(at.After, openPrefix), 0; ; {
		more := scan(after+"\x00", openPrefix, 128)
		for _, kv := range more {
			records, after, size = append(records, kv), string(kv.Key), size+len(kv.Value)
		}
		if size >= pageBytes {
			page.Next.After = after
		}
		if size >= pageBytes || len(more) == 0 {
			break
		}
	}
	if err != nil {
		return page, err
	}

	head, _, err := decode[store.Head](heads...)
	if err != nil {
		return page, err
	}
	if page.Change.Batches, err = decodeAll[store.Batch](batches); err != nil {
		return page, err
	}
	requests, err := decodeAll[store.Request](records)
	if err != nil {
		return page, err
	}
	keys := make([]store.Key, len(requests))
	for i, r := range requests {
		keys[i] = r.Header.Key
	}
	statuses, _, err := n.keeper.lookup(ctx, keys, head)
	if err != nil {
		return page, err
	}
	for i, r := range requests {
		// One that was decided after this revision will be named by a later change.
		if statuses[i].State != store.Decided || statuses[i].Segment > head.Number {
			page.Change.Accepted = append(page.Change.Accepted, r)
		}
	}
	return page, nil
}

func (n *node) changes(ctx context.Context, s *replica.Server, since int64) (store.Page, error) {
	page := store.Page{Next: store.Cursor{Revision: since}}
	stream := s.Local().NewWatchStream()
	defer stream.Close()
	id, err := stream.Watch(ctx, 1, []byte(workPrefix), []byte(etcd.GetPrefixRangeEnd(workPrefix)), since+1, isDelete)
	if err != nil {
		return page, err
	}
	var news mvcc.WatchResponse
	select {
	case news = <-stream.Chan():
	case <-time.After(store.PollTime):
		// Move the follower on, or a quiet spell would leave it behind the compaction.
		stream.RequestProgress(id)
		select {
		case news = <-stream.Chan():
		default:
			return page, nil
		}
	case <-ctx.Done():
		return page, ctx.Err()
	}
	if news.CompactRevision != 0 {
		return page, mvcc.ErrCompacted
	}
	if len(news.Events) == 0 {
		page.Next.Revision = max(since, news.Revision)
	}

	size := 0
	for _, event := range news.Events {
		kv := event.Kv
		if size >= pageBytes && kv.ModRevision != page.Next.Revision {
			break
		}
		page.Next.Revision, size = kv.ModRevision, size+len(kv.Value)
		if strings.HasPrefix(string(kv.Key), openPrefix) {
			r, _, err := decode[store.Request](kv)
			if err != nil {
				return page, err
			}
			page.Change.Accepted = append(page.Change.Accepted, r)
			continue
		}
		head, _, err := decode[store.Head](kv)
		if err != nil {
			return page, err
		}
		if err := n.keeper.await(ctx, head); err != nil {
			return page, err
		}
		decided, err := n.decidedBy(head.Number)
		if err != nil {
			return page, err
		}
		page.Change.Decided, size = append(page.Change.Decided, decided...), size+64*len(decided)
	}
	return page, nil
}

func isDelete(e *mvccpb.Event) bool { return e.Type == mvccpb.Event_DELETE }

// decidedBy returns the keys that a committed segment decides.
func (n *node) decidedBy(number uint64) ([]store.Key, error) {
	data, err := n.archive.Segment(number)
	if err != nil {
		return nil, err
	}
	segment, err := store.ParseSegment(data)
	if err != nil {
		return nil, err
	}
	keys := make([]store.Key, len(segment.Outcomes))
	for i, o := range segment.Outcomes {
		keys[i] = o.Header.Key
	}
	return keys, nil
}
