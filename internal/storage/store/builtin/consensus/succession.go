package consensus

// When the leader dies, Raft alone waits one to two seconds: each follower refuses to vote for a second after it last heard the
// leader, and stands after a random time more. No request is accepted meanwhile. Shorter ticks would cut that, but would also
// make a distant or busy leader step down. So the ticks stay, and the failure detector hurries only the followers:
//
//  1. A follower that finds the leader silent forgets the leader, which lets the follower grant pre-votes.
//  2. The follower then asks for pre-votes at every tick, until the term changes or Raft's own time-out is due.
//  3. A pre-vote changes nothing until a majority grants it, so no single follower can depose a leader.
//  4. Followers find the leader silent at about the same moment, and would split the votes. Six members need four votes of five, so two
//     candidates are enough for that. So a follower backs only the best contender that it has heard of: the one with the latest log,
//     and among equal logs the lowest member. A follower that has heard of a better contender than itself gives up its own pre-vote.
//     If the best contender can't lead, as when its disk is full, Raft's own election follows.
//
// Raft is safe whenever members stand and whichever messages are lost, and no read here relies on a leader's lease.

import (
	"context"
	"errors"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/sliceproof/sliceproof/internal/base/pulse"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/recovery"
)

// A succession is a follower's watch on its leader. It belongs to the node's lock.
type succession struct {
	pulse pulse.Pulse
	heard bool // whether a leader's message has come since the last tick
	// term is the Raft term whose leader was found silent.
	term uint64
	// ticksLeft is how much longer this member hurries to replace that leader.
	ticksLeft int
	// favourite is the member that this member backs while it hurries.
	favourite contender
}

// A contender is a member that asks for pre-votes, and the end of its log.
type contender struct {
	id  uint64
	log recovery.Position
}

func (c contender) beats(other contender) bool {
	return other.log.Before(c.log) || c.log == other.log && c.id < other.id
}

// watchLeader is called at every tick. It needs n.mu.
func (n *Node[R]) watchLeader(now time.Time) {
	s, status := &n.succession, n.raw.BasicStatus()
	s.pulse.Beat(now)
	following := status.RaftState == raft.StateFollower && status.Lead != raft.None
	if following && !s.heard {
		s.pulse.Ask(now)
	}
	if s.heard = false; following && s.pulse.Silent() {
		n.config.Logger.Info("the stores' leader has fallen silent", "limit", s.pulse.Limit().Round(time.Millisecond))
		n.raw.ForgetLeader()
		s.term, s.ticksLeft, s.favourite = status.GetTerm(), electionTicks, contender{id(n.config.Self), n.Synced()}
	}
	if !following {
		s.pulse.Withdraw()
	}
	if n.hurrying() {
		backsItself, diskIdle := s.favourite.id == id(n.config.Self), n.writingSince.Load() == nil
		if s.ticksLeft--; backsItself && diskIdle {
			n.raw.Campaign()
		}
	}
}

// hurrying reports whether this member has lately found its leader silent, and no election has begun since. It needs n.mu.
func (n *Node[R]) hurrying() bool {
	status := n.raw.BasicStatus()
	return n.succession.ticksLeft > 0 && status.GetTerm() == n.succession.term && status.Lead == raft.None
}

// admit is shown each message from another member, and reports whether Raft is to get the message. It needs n.mu.
func (n *Node[R]) admit(m *pb.Message) bool {
	s := &n.succession
	switch m.GetType() {
	case pb.MsgHeartbeat, pb.MsgApp, pb.MsgSnap:
		if m.GetTerm() >= n.raw.BasicStatus().GetTerm() {
			s.pulse.Answer(time.Now())
			s.heard = true
		}
	case pb.MsgPreVote:
		if !n.hurrying() {
			return true
		}
		rival := contender{m.GetFrom(), recovery.Position{Term: m.GetLogTerm(), Index: m.GetIndex()}}
		if s.favourite.beats(rival) {
			return false
		}
		s.favourite = rival
	case pb.MsgPreVoteResp:
		hasGivenUp := n.hurrying() && s.favourite.id != id(n.config.Self)
		return !hasGivenUp || m.GetReject() // a refusal may tell of a later term
	}
	return true
}

// electionTime is how long after the loss of its leader a member expects the next leader.
const electionTime = electionTicks * tick

// OutlastElection takes the error of a Propose or a Sync. If a change of leader caused the error, OutlastElection waits for the new leader, and
// reports true. It reports false once the member has had no leader for electionTime, since the member may then be cut off.
func (n *Node[R]) OutlastElection(ctx context.Context, err error) bool {
	if !errors.Is(err, ErrNoLeader) && !errors.Is(err, errLeaderChanged) {
		return false
	}
	n.mu.Lock()
	led, newLeader, lost := n.leader != raft.None, n.newLeader, n.leaderLost
	n.mu.Unlock()
	if led {
		return true
	}
	select {
	case <-newLeader:
		return true
	case <-time.After(electionTime - time.Since(lost)):
	case <-n.life.Done():
	case <-ctx.Done():
	}
	return false
}
