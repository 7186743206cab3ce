package consensus

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// newStorage gives Raft a log. What the state has applied is all that is known to be committed:
// the rest is learned again from the leader.
func newStorage(l *Log, members int) (*raft.MemoryStorage, error) {
	voters := &pb.ConfState{}
	for member := range members {
		voters.Voters = append(voters.Voters, id(member))
	}
	s := raft.NewMemoryStorage()
	base := &pb.SnapshotMetadata{Index: new(l.base.Index), Term: new(l.base.Term), ConfState: voters}
	return s, errors.Join(
		s.ApplySnapshot(&pb.Snapshot{Metadata: base}),
		s.SetHardState(&pb.HardState{Term: new(l.Vote.Term), Vote: new(l.Vote.For), Commit: new(l.applied.Index)}),
		s.Append(l.entries),
	)
}

// runAppender does all the appends that are waiting with one fsync. saved is the vote on disk.
func (n *Node[R]) runAppender(saved Vote) error {
	for {
		messages, err := n.appends.take(n.life)
		if err != nil {
			return err
		}
		n.writingSince.Store(new(time.Now()))
		if saved, err = n.append(messages, saved); err != nil {
			return err
		}
		n.syncedTerm.Store(saved.Term)
		n.writingSince.Store(nil)
		n.drive(func() {
			for _, m := range messages {
				n.deliver(m.Responses)
			}
		})
	}
}

func (n *Node[R]) append(messages []*pb.Message, saved Vote) (Vote, error) {
	batch := n.config.DB.NewBatch()
	defer batch.Close()
	vote := saved
	last, err := n.storage.LastIndex()
	for _, m := range messages {
		if m.GetTerm() != 0 {
			vote = Vote{m.GetTerm(), m.GetVote()}
		}
		for _, e := range m.Entries {
			if _, command := splitEntry(e.GetData()); n.config.Appending != nil {
				n.config.Appending(command)
			}
			data, marshalErr := proto.Marshal(e)
			err = errors.Join(err, marshalErr, batch.Set(entryKey(e.GetIndex()), data, nil))
		}
		if len(m.Entries) > 0 { // which replace all from their first on
			end := m.Entries[len(m.Entries)-1].GetIndex()
			for ; last > end; last-- {
				err = errors.Join(err, batch.Delete(entryKey(last), nil))
			}
			last = end
		}
	}
	if vote != saved {
		err = errors.Join(err, vote.Save(batch))
	}
	if err == nil && !batch.Empty() {
		err = batch.Commit(pebble.Sync)
	}
	if err == nil && n.config.DiskErr != nil {
		err = n.config.DiskErr()
	}
	if err != nil {
		return saved, err
	}
	for _, m := range messages {
		err = errors.Join(err, n.storage.Append(m.Entries))
	}
	return vote, err
}

func (n *Node[R]) runApplier(inMemory, onDisk *retention) error {
	for {
		messages, err := n.applies.take(n.life)
		if err != nil {
			return err
		}
		for _, m := range messages {
			if err := n.apply(m); err != nil {
				return err
			}
			inMemory.add(m.Entries)
			onDisk.add(m.Entries)
			if err := errors.Join(n.trimMemory(inMemory), n.trimDisk(onDisk)); err != nil {
				return err
			}
		}
	}
}

func (n *Node[R]) apply(m *pb.Message) error {
	entries, proposals := make([]Entry, len(m.Entries)), make([]uint64, len(m.Entries))
	for i, e := range m.Entries {
		entries[i].Position = position(e)
		proposals[i], entries[i].Command = splitEntry(e.GetData())
	}
	results, err := n.config.Apply(entries)
	if err != nil {
		return err
	}
	n.drive(func() {
		for i, number := range proposals {
			answer(n.proposals, number, results[i])
		}
		close(n.progress)
		n.applied, n.progress = entries[len(entries)-1].Position.Index, make(chan struct{})
		n.deliver(m.Responses)
	})
	return nil
}

// The log keeps some of what has been applied, for followers that lag. The entries in memory must cover the time
// that it takes to copy the state, or a store would be behind again as soon as it had its copy. The entries on
// disk are needed only after a restart. They are kept few, so that most entries are deleted before Pebble has
// written them to a table.
const keptEntries, bytesInMemory, bytesOnDisk = 1500, 384 << 20, 4 << 20

// A retention tracks the applied entries that the log still has.
type retention struct {
	base         uint64 // the entry before the first
	sizes        []int
	bytes, limit int
}

func newRetention(l *Log, limit int) *retention {
	r := &retention{base: l.base.Index, limit: limit}
	r.add(l.entries[:l.applied.Index-l.base.Index])
	return r
}

func (r *retention) add(entries []*pb.Entry) {
	for _, e := range entries {
		r.sizes, r.bytes = append(r.sizes, len(e.GetData())), r.bytes+len(e.GetData())
	}
}

// trim drops the oldest entries once a limit is exceeded by an eighth. It returns the previous base.
func (r *retention) trim() (was uint64) {
	was = r.base
	if len(r.sizes) >= keptEntries*9/8 || r.bytes >= r.limit*9/8 {
		for len(r.sizes) > keptEntries || r.bytes > r.limit {
			r.base, r.bytes, r.sizes = r.base+1, r.bytes-r.sizes[0], r.sizes[1:]
		}
	}
	return was
}

func (n *Node[R]) trimMemory(r *retention) error {
	if was := r.trim(); was == r.base {
		return nil
	}
	_, err := n.storage.CreateSnapshot(r.base, nil, nil)
	return errors.Join(err, n.storage.Compact(r.base))
}

// trimDisk leaves the base itself, since Raft needs its term.
func (n *Node[R]) trimDisk(r *retention) error {
	batch := n.config.DB.NewBatch()
	defer batch.Close()
	for index := r.trim(); index < r.base; index++ {
		batch.Delete(entryKey(index), nil)
	}
	return batch.Commit(pebble.NoSync)
}

// A queue holds Raft's messages for a local goroutine. It has no limit, since Raft can't wait and
// these may not be lost.
type queue struct {
	mu       sync.Mutex
	messages []*pb.Message
	filled   chan struct{}
}

func newQueue() *queue { return &queue{filled: make(chan struct{}, 1)} }

func (q *queue) push(m *pb.Message) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.messages = append(q.messages, m)
	select {
	case q.filled <- struct{}{}:
	default:
	}
}

// take returns all that is waiting, which may be nothing.
func (q *queue) take(ctx context.Context) ([]*pb.Message, error) {
	select {
	case <-q.filled:
	case <-ctx.Done():
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	messages := q.messages
	q.messages = nil
	return messages, ctx.Err()
}
