package consensus

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
)

// A stream carries one member's messages to another, each after its length. The receiver sends back one byte every
// keepAlive. If those stop, the sender opens a new stream, since a member that has lost power or been cut off
// never closes the old one.
const (
	keepAlive, silence = time.Second, 4 * time.Second
	maxMessage         = 512 << 20
	// outboxSize bounds the messages that wait for a stream. Raft bounds their bytes, but for those that sender.repeats finds.
	outboxSize = 2048
)

// A sender keeps the stream to one member. It loses messages when that fails, which Raft allows.
type sender struct {
	dial   func(context.Context) (net.Conn, error)
	outbox chan *pb.Message

	// lastAppend is the last message with entries that was not a repeat, and lastAppendAt is its time. Both belong to the node's lock.
	lastAppend   struct{ term, index uint64 }
	lastAppendAt time.Time
}

func newSender(dial func(context.Context) (net.Conn, error)) *sender {
	return &sender{dial: dial, outbox: make(chan *pb.Message, outboxSize)}
}

// repeats reports whether a message has entries from the same place as one that was sent within a tick.
//
// A follower that wakes from a pause answers hundreds of old heartbeats at once. Raft, which is probing that follower, meets
// each answer with the same megabyte of entries. Between regions those copies fill the stream for many seconds, in which the
// follower confirms nothing. So repeats are dropped. If the first copy is lost, the next heartbeat's answer brings another.
func (s *sender) repeats(m *pb.Message, now time.Time) bool {
	if m.GetType() != pb.MsgApp || len(m.Entries) == 0 {
		return false
	}
	if m.GetTerm() == s.lastAppend.term && m.GetIndex() == s.lastAppend.index && now.Sub(s.lastAppendAt) < tick {
		return true
	}
	s.lastAppend.term, s.lastAppend.index, s.lastAppendAt = m.GetTerm(), m.GetIndex(), now
	return false
}

// send reports whether there was room for the message. It needs the node's lock.
func (s *sender) send(m *pb.Message) bool {
	if s.repeats(m, time.Now()) {
		return true
	}
	select {
	case s.outbox <- m:
		return true
	default:
		return false
	}
}

// run keeps a stream open until ctx ends, and calls lost when one fails. Followers say nothing to each other until an election,
// which should not wait for their handshakes. So a stream is opened at once if there is something to send, and otherwise soon.
func (s *sender) run(ctx context.Context, lost func()) {
	for {
		var first *pb.Message
		select {
		case first = <-s.outbox:
		case <-time.After(keepAlive):
		case <-ctx.Done():
			return
		}
		s.stream(ctx, first)
		for len(s.outbox) > 0 { // they are stale by now
			<-s.outbox
		}
		lost()
		process.Sleep(ctx, tick/2)
	}
}

// stream sends m unless it is nil, and then all that follow, until something fails.
func (s *sender) stream(ctx context.Context, m *pb.Message) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	conn, err := s.dial(ctx)
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	go func() {
		defer cancel()
		for conn.SetReadDeadline(time.Now().Add(silence)) == nil {
			if _, err := conn.Read(make([]byte, 16)); err != nil {
				return
			}
		}
	}()
	w := bufio.NewWriterSize(conn, 64<<10)
	for {
		if m != nil {
			size, err := protodelim.MarshalTo(w, m)
			rpc.BytesSent.Add(int64(size))
			if err != nil || len(s.outbox) == 0 && w.Flush() != nil {
				return
			}
		}
		select {
		case m = <-s.outbox:
		case <-ctx.Done():
			return
		}
	}
}

// Receive takes in another member's stream, until it fails or the node stops. It closes conn.
func (n *Node[R]) Receive(conn net.Conn, from int) error {
	ctx, cancel := context.WithCancel(n.life)
	defer cancel()
	context.AfterFunc(ctx, func() { conn.Close() })
	go func() {
		defer cancel()
		for process.Sleep(ctx, keepAlive) {
			if _, err := conn.Write([]byte{0}); err != nil {
				return
			}
		}
	}()
	r := bufio.NewReaderSize(counted{conn}, 64<<10)
	for {
		m := &pb.Message{}
		if err := (protodelim.UnmarshalOptions{MaxSize: maxMessage}).UnmarshalFrom(r, m); err != nil {
			return err
		}
		if m.GetTo() != id(n.config.Self) || m.GetFrom() != id(from) && m.GetType() != pb.MsgProp && m.GetType() != pb.MsgReadIndex {
			return errors.New("the stores' configurations list them in different orders")
		}
		n.drive(func() { n.step(m) })
	}
}

type counted struct{ io.Reader }

func (c counted) Read(p []byte) (int, error) {
	size, err := c.Reader.Read(p)
	rpc.BytesReceived.Add(int64(size))
	return size, err
}
