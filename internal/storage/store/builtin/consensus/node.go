// Package consensus replicates a log of commands among a fixed set of members, with go.etcd.io/raft.
//
// That library is a state machine with no I/O. A Node feeds it ticks, proposals and messages under one lock,
// and hands what it asks for to three kinds of goroutine, none of which it ever waits for:
//
//	the appender   writes entries and votes with fsync, and only then sends the replies that rest on them
//	the applier    applies committed entries, and answers their proposers
//	the senders    each keep one stream to another member
//
// So a slow disk delays commits, and never a heartbeat. Raft's snapshots carry no data here. A member that
// lacks entries which the leader has dropped says that it is Behind, and its owner starts it again from a copy.
//
// It promises that Propose and Sync are linearizable, provided that no member is started on a disk that has
// forgotten something. Package recovery sees to that. It imports packages recovery and rpc.
package consensus

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/recovery"
)

var (
	ErrNoLeader      = errors.New("this store knows of no leader")
	errLeaderChanged = errors.New("the leader has changed")
	errStopped       = errors.New("this store has stopped voting")
)

const (
	// Raft replaces a dead leader in one to two seconds. succession.go does so sooner.
	tick, electionTicks = 100 * time.Millisecond, 10
	// maxSlowing bounds how often the time of an election is doubled.
	maxSlowing = 5
	// proposalTime is how long a proposal is waited for. Raft may drop one silently.
	proposalTime = 7 * time.Second
	// stallTime is how long a leader's disk may take over one write before another member is asked to lead.
	stallTime = 5 * time.Second
	// readAgainAfter is how soon an unanswered ReadIndex is sent again. Repeating one is harmless.
	readAgainAfter = 500 * time.Millisecond
)

// A Config describes one member. R is the type of a command's result.
type Config[R any] struct {
	Self, Count int // members are numbered from 0
	DB          *pebble.DB
	Log         *Log // as read from DB
	// DiskErr, unless it is nil, says whether the writes that DB has returned from may have failed.
	DiskErr func() error
	// Apply applies committed entries to DB, in one write, and returns a result for each.
	Apply func([]Entry) ([]R, error)
	// Appending, unless it is nil, is shown each command before it enters this member's log.
	Appending func(command []byte)
	// Dial opens a stream to another member, which passes its end to Receive.
	Dial   func(ctx context.Context, member int) (net.Conn, error)
	Logger *slog.Logger
}

// An Entry is a committed entry. A new leader's first has no command.
type Entry struct {
	Position recovery.Position
	Command  []byte
}

// id is a member's name in Raft, where zero means nobody.
func id(member int) uint64 { return uint64(member) + 1 }

// A Node is a running member. It is safe for concurrent use.
type Node[R any] struct {
	config  Config[R]
	storage *raft.MemoryStorage // the entries that have been synced to disk

	life context.Context // ends, with its cause, when the node stops or fails
	end  context.CancelCauseFunc
	work sync.WaitGroup

	appends, applies *queue
	senders          map[uint64]*sender
	writingSince     atomic.Pointer[time.Time] // nil while the appender is idle
	syncedTerm       atomic.Uint64             // that of the vote on disk

	mu         sync.Mutex
	raw        *raft.RawNode
	leader     uint64
	newLeader  chan struct{} // closed when leader changes
	leaderLost time.Time     // when the member last ceased to know of a leader
	behind     bool
	succession succession
	ticks      uint64
	ledTerm    uint64 // the last term in which it knew of a leader, or the one that it started in
	applied    uint64
	progress   chan struct{} // closed when applied grows
	proposals  map[uint64]chan R
	reads      map[uint64]chan uint64
}

// Start runs a member until Stop is called or it fails.
func Start[R any](c Config[R]) (*Node[R], error) {
	storage, err := newStorage(c.Log, c.Count)
	if err != nil {
		return nil, err
	}
	raw, err := raft.NewRawNode(&raft.Config{
		ID: id(c.Self), Storage: storage, Applied: c.Log.applied.Index, Logger: raftLogger{c.Logger},
		ElectionTick: electionTicks, HeartbeatTick: 1, PreVote: true, CheckQuorum: true, AsyncStorageWrites: true,
		// An entry may hold a megabyte of inputs, so every limit that matters is in bytes.
		MaxSizePerMsg: 1 << 20, MaxInflightMsgs: 512, MaxInflightBytes: 32 << 20,
		MaxCommittedSizePerReady: 16 << 20, MaxUncommittedEntriesSize: 128 << 20,
	})
	if err != nil {
		return nil, err
	}
	n := &Node[R]{
		config: c, storage: storage, appends: newQueue(), applies: newQueue(), senders: map[uint64]*sender{},
		raw: raw, newLeader: make(chan struct{}), applied: c.Log.applied.Index, progress: make(chan struct{}),
		proposals: map[uint64]chan R{}, reads: map[uint64]chan uint64{}, ledTerm: c.Log.Vote.Term,
	}
	n.syncedTerm.Store(c.Log.Vote.Term)
	n.life, n.end = context.WithCancelCause(context.Background())
	for member := range c.Count {
		if member != c.Self {
			n.senders[id(member)] = newSender(func(ctx context.Context) (net.Conn, error) { return c.Dial(ctx, member) })
		}
	}
	for to, s := range n.senders {
		n.work.Go(func() { s.run(n.life, func() { n.drive(func() { n.raw.ReportUnreachable(to) }) }) })
	}
	log := n.config.Log
	n.config.Log = nil // or its entries could never be freed
	n.work.Go(func() { n.end(n.runAppender(log.Vote)) })
	inMemory, onDisk := newRetention(log, bytesInMemory), newRetention(log, bytesOnDisk)
	n.work.Go(func() { n.end(n.runApplier(inMemory, onDisk)) })
	n.work.Go(func() {
		for process.Sleep(n.life, tick) {
			n.drive(n.tick)
		}
	})
	return n, nil
}

// tick needs n.mu. A leader whose disk has stalled hands over the lead. It could still commit on its followers'
// disks, but it could apply nothing, and would soon refuse all proposals.
func (n *Node[R]) tick() {
	n.watchLeader(time.Now())
	if n.mayTick() {
		n.raw.Tick()
	}
	if since := n.writingSince.Load(); since != nil && time.Since(*since) > stallTime {
		n.transferLead(AnyMember)
	}
}

// mayTick slows Raft's clock while there is no leader. A vote takes an fsync, which may outlast an election. So each
// election that came to nothing doubles the time of the next, and a member does not stand while its own vote is being
// written. It needs n.mu.
func (n *Node[R]) mayTick() bool {
	status := n.raw.BasicStatus()
	if n.leader != raft.None {
		n.ledTerm = status.GetTerm()
		return true
	}
	// A recovery may have moved the term to a new epoch, which is no sign of failed elections.
	failed := max(status.GetTerm()-max(n.ledTerm, recovery.EpochStart(status.GetTerm())), 1) - 1
	n.ticks++
	return n.writingSince.Load() == nil && n.ticks%(1<<min(failed, maxSlowing)) == 0
}

// drive calls f, which may use n.raw, and then does what Raft asks for. It does nothing once the node has stopped.
func (n *Node[R]) drive(f func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.life.Err() != nil {
		return
	}
	defer func() {
		if r := recover(); r != nil { // how Raft reports that a member has forgotten something
			n.end(fmt.Errorf("raft: %v", r))
		}
	}()
	f()
	for n.raw.HasReady() {
		ready := n.raw.Ready()
		if ready.SoftState != nil && ready.Lead != n.leader {
			close(n.newLeader)
			n.leader, n.newLeader = ready.Lead, make(chan struct{})
			switch n.leader {
			case id(n.config.Self):
				n.config.Logger.Info("this store now leads the stores")
			case raft.None:
				n.leaderLost = time.Now()
			}
		}
		for _, read := range ready.ReadStates {
			answer(n.reads, binary.BigEndian.Uint64(read.RequestCtx), read.Index)
		}
		n.deliver(ready.Messages)
	}
}

// answer wakes the caller that waits under a number, if any does.
func answer[T any](waiting map[uint64]chan T, number uint64, v T) {
	if c, ok := waiting[number]; ok {
		c <- v
		delete(waiting, number)
	}
}

// deliver passes messages on without blocking. It needs n.mu.
func (n *Node[R]) deliver(messages []*pb.Message) {
	for _, m := range messages {
		switch to := m.GetTo(); to {
		case raft.LocalAppendThread:
			n.appends.push(m)
		case raft.LocalApplyThread:
			n.applies.push(m)
		case id(n.config.Self):
			n.raw.Step(m)
		default:
			if !n.senders[to].send(m) {
				n.raw.ReportUnreachable(to)
			}
			if m.GetType() == pb.MsgSnap { // the follower fetches a copy by itself, so Raft is to go on probing it
				n.raw.ReportSnapshot(to, raft.SnapshotFailure)
			}
		}
	}
}

// step takes a message from another member. It needs n.mu.
func (n *Node[R]) step(m *pb.Message) {
	if !n.admit(m) {
		return
	}
	if m.GetType() != pb.MsgSnap {
		n.raw.Step(m) // Raft may ignore any message
		return
	}
	// A snapshot says that the leader's log now begins after this committed entry. Pass that to Raft as an empty
	// append, which commits the entry if this member has it. If it doesn't, the member is behind.
	at := m.GetSnapshot().GetMetadata()
	n.raw.Step(&pb.Message{
		Type: pb.MsgApp.Enum(), From: m.From, To: m.To, Term: m.Term, Index: at.Index, LogTerm: at.Term, Commit: at.Index,
	})
	status := n.raw.BasicStatus()
	if status.GetTerm() == m.GetTerm() {
		n.behind = status.GetCommit() < at.GetIndex()
	}
}

// Propose returns a command's result once this member has applied it. After an error it may yet be applied.
func (n *Node[R]) Propose(ctx context.Context, command []byte) (R, error) {
	return n.ProposeThen(ctx, command, func() {})
}

// ProposeThen is Propose, but calls sent once Raft has the command, which must not block. A command that this member
// proposes after that comes later in the log, unless a message is lost or the leader changes.
func (n *Node[R]) ProposeThen(ctx context.Context, command []byte, sent func()) (R, error) {
	ctx, cancel := context.WithTimeout(ctx, proposalTime)
	defer cancel()
	number := rand.Uint64() | 1
	data := joinEntry(number, command)
	return ask(ctx, n, n.proposals, number, func() error {
		err := n.raw.Propose(data)
		if err == nil {
			sent()
		}
		return err
	})
}

// Sync returns once this member has applied all that was committed before the call.
func (n *Node[R]) Sync(ctx context.Context) error {
	number := rand.Uint64()
	question := func() error {
		n.raw.ReadIndex(binary.BigEndian.AppendUint64(nil, number))
		return nil
	}
	for {
		asking, cancel := context.WithTimeout(ctx, readAgainAfter)
		index, err := ask(asking, n, n.reads, number, question)
		cancel()
		if err == nil {
			return n.awaitApplied(ctx, index)
		}
		if ctx.Err() != nil || !errors.Is(err, context.DeadlineExceeded) {
			return err
		}
	}
}

// ask sends a proposal or a read to the leader, and waits for the answer that bears its number. A change of leader
// ends the wait, since the old leader will never answer and the caller should retry at once.
func ask[T, R any](ctx context.Context, n *Node[R], waiting map[uint64]chan T, number uint64, send func() error) (none T, _ error) {
	reply, err := make(chan T, 1), errStopped
	var newLeader chan struct{}
	n.drive(func() {
		err, newLeader = ErrNoLeader, n.newLeader
		if n.leader != raft.None {
			waiting[number], err = reply, send()
		}
	})
	defer func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		delete(waiting, number)
	}()
	if err != nil {
		return none, err
	}
	select {
	case v := <-reply:
		return v, nil
	case <-newLeader:
		return none, errLeaderChanged
	case <-n.life.Done():
		return none, context.Cause(n.life)
	case <-ctx.Done():
		return none, ctx.Err()
	}
}

func (n *Node[R]) awaitApplied(ctx context.Context, index uint64) error {
	for {
		n.mu.Lock()
		applied, progress := n.applied, n.progress
		n.mu.Unlock()
		if applied >= index {
			return nil
		}
		select {
		case <-progress:
		case <-n.life.Done():
			return context.Cause(n.life)
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
