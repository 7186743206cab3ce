package consensus

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/recovery"
	"go.etcd.io/raft/v3/tracker"
)

// A Status is what a member knows of the cluster.
type Status struct {
	// Led says that it knows of a leader, which is member number Leader.
	Led    bool
	Leader int
	// Behind says that it lacks entries which the leader no longer has.
	Behind bool
}

// Status is empty once the node has stopped.
func (n *Node[R]) Status() (s Status) {
	n.drive(func() { s = Status{Led: n.leader != raft.None, Leader: int(n.leader) - 1, Behind: n.behind} })
	return s
}

// Synced returns the end of what the node has synced to disk, which covers all that it has acknowledged.
func (n *Node[R]) Synced() recovery.Position {
	index, _ := n.storage.LastIndex() // neither call fails for the last entry
	term, _ := n.storage.Term(index)
	return recovery.Position{Term: term, Index: index}
}

// SyncedTerm returns the term that the node has synced to disk, which covers every vote that it has sent.
func (n *Node[R]) SyncedTerm() uint64 { return n.syncedTerm.Load() }

// Campaign stands for election now, instead of after a time-out.
func (n *Node[R]) Campaign() { n.drive(func() { n.raw.Campaign() }) }

// AskForLead asks the leader to hand over to this member.
func (n *Node[R]) AskForLead() { n.drive(func() { n.raw.TransferLeader(id(n.config.Self)) }) }

// HandOver spares the cluster an election, if this member leads it and is about to stop or is too slow. It chooses among the members that are fit.
func (n *Node[R]) HandOver(isFit func(member int) bool) {
	var newLeader chan struct{}
	n.drive(func() {
		if n.transferLead(isFit) {
			newLeader = n.newLeader
		}
	})
	if newLeader == nil {
		return
	}
	select {
	case <-newLeader:
		time.Sleep(tick) // for this member's vote to be saved and sent
	case <-time.After(time.Second):
	}
}

// AnyMember is for a HandOver that has no choice.
func AnyMember(int) bool { return true }

// transferLead asks the most advanced of the fit followers to lead, if this member does. It needs n.mu.
func (n *Node[R]) transferLead(isFit func(member int) bool) bool {
	var successor, match uint64
	n.raw.WithProgress(func(member uint64, _ raft.ProgressType, p tracker.Progress) {
		if member != n.leader && p.Match > match && isFit(int(member)-1) {
			successor, match = member, p.Match
		}
	})
	if n.leader != id(n.config.Self) || successor == raft.None {
		return false
	}
	n.raw.TransferLeader(successor)
	return true
}

// Err returns why the node has stopped, or nil if it is running.
func (n *Node[R]) Err() error { return context.Cause(n.life) }

// Halt makes the node say nothing more, and does not wait. It may be called from any goroutine at any time.
func (n *Node[R]) Halt(reason error) { n.end(reason) }

// Stop returns once the node no longer uses its database.
func (n *Node[R]) Stop() {
	n.end(errStopped)
	n.work.Wait()
}

// HaltFor halts a member so that its log and state can be replaced by a copy of the state as of the committed
// entry at. It returns the vote to install with that copy. It refuses if the member's log has that entry, since
// the member may then have acknowledged later ones. If the log lacks it, the log's entries from that index on
// conflict with a committed one, and are safe to discard.
func (n *Node[R]) HaltFor(at recovery.Position) (vote Vote, halted bool) {
	n.drive(func() {
		status := n.raw.BasicStatus()
		term, _ := n.storage.Term(at.Index)
		if term == at.Term || status.GetCommit() >= at.Index {
			n.behind = false
			return
		}
		vote, halted = Vote{status.GetTerm(), status.GetVote()}, true
		if vote.Term < at.Term {
			vote = Vote{Term: at.Term}
		}
		n.end(errStopped)
	})
	return vote, halted
}

// raftLogger drops Raft's account of elections, which the store reports once, and passes on its errors.
type raftLogger struct{ log *slog.Logger }

func (raftLogger) Debug(...any)            {}
func (raftLogger) Debugf(string, ...any)   {}
func (raftLogger) Info(...any)             {}
func (raftLogger) Infof(string, ...any)    {}
func (raftLogger) Warning(...any)          {}
func (raftLogger) Warningf(string, ...any) {}

func (l raftLogger) Error(v ...any)                 { l.log.Error("raft: " + fmt.Sprint(v...)) }
func (l raftLogger) Errorf(format string, v ...any) { l.Error(fmt.Sprintf(format, v...)) }
func (raftLogger) Fatal(v ...any)                   { panic(fmt.Sprint(v...)) }
func (raftLogger) Fatalf(format string, v ...any)   { panic(fmt.Sprintf(format, v...)) }
func (raftLogger) Panic(v ...any)                   { panic(fmt.Sprint(v...)) }
func (raftLogger) Panicf(format string, v ...any)   { panic(fmt.Sprintf(format, v...)) }
