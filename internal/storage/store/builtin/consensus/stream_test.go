package consensus

import (
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
)

func TestABurstOfProbesIsSentOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSender(nil)
		burst := func(what string, kind pb.MessageType, term, index uint64, entries, want int) {
			t.Helper()
			before := len(s.outbox)
			for range 100 {
				s.send(&pb.Message{Type: kind.Enum(), Term: &term, Index: &index, Entries: make([]*pb.Entry, entries)})
			}
			if got := len(s.outbox) - before; got != want {
				t.Errorf("%s: %d of 100 are sent, want %d", what, got, want)
			}
		}
		burst("probes", pb.MsgApp, 1, 7, 3, 1)
		burst("appends with no entries", pb.MsgApp, 1, 7, 0, 100)
		burst("proposals", pb.MsgProp, 0, 0, 1, 100)
		time.Sleep(tick)
		burst("probes a tick later", pb.MsgApp, 1, 7, 3, 1)
		burst("later entries", pb.MsgApp, 1, 10, 3, 1)
		burst("another term", pb.MsgApp, 2, 10, 3, 1)
	})
}
