package member

// This file keeps a store with a later state from joining voters that have gone back. recovery/rollback.go has the rules.

import (
	"context"
	"fmt"
	"time"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/peers"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/recovery"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/state"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/voter"
)

// KnockCall comes before a store gives up its state, and from a backup that has more than the cluster. It is answered in any incarnation.
var KnockCall = rpc.Method[Knock, KnockReply]{Path: "/peer/knock", Callers: peers.StoresAndAdmin}

// A Knock says what its sender knows to be committed.
type Knock struct {
	Name        string
	Incarnation recovery.Incarnation
	Committed   recovery.Point
	Restart     uint64
}

// A KnockReply says whether the voters have been stopped, and whether their state lacks what the caller knows.
type KnockReply struct {
	Stop    state.Stop
	Lacking bool
}

// Admit answers KnockCall.
func (m *Member) Admit(ctx context.Context, k Knock) (KnockReply, error) {
	return WithQuorum(ctx, m, func(ctx context.Context, v *voter.Voter) (reply KnockReply, err error) {
		if meta := v.Machine().Meta(); k.Incarnation == meta.Incarnation && k.Restart != meta.Restart() {
			reply.Lacking, err = m.StopIfLacking(ctx, v, k.Name, k.Committed)
		}
		reply.Stop = v.Machine().Meta().Stop
		return reply, err
	})
}

// StopIfLacking stops the stores if they lack a point of their incarnation that some node has seen. A store that only
// lags has caught up by then, so no minority can cause that.
func (m *Member) StopIfLacking(ctx context.Context, v *voter.Voter, node string, seen recovery.Point) (lacking bool, _ error) {
	for synced := false; ; synced = true {
		own := v.Machine().Meta().Point()
		if seen.Branch == own.Branch && seen.Promises <= own.Promises { // as nearly always, which needs no read
			return false, nil
		}
		if has, err := voter.Read(v, func(view *state.View) (bool, error) { return view.Has(seen) }); has || err != nil {
			return false, err
		}
		if synced && seen.Promises > own.Promises {
			return true, m.Stop(ctx, v, seen, fmt.Sprintf("%s had seen %d changes, and the stores have %d", node, seen.Promises, own.Promises))
		} else if synced {
			return true, m.Stop(ctx, v, seen, fmt.Sprintf("%s had seen %d changes, and the stores have made others", node, seen.Promises))
		}
		if err := v.Sync(ctx); err != nil {
			return false, err
		}
	}
}

// Stop commits a state.Stop.
func (m *Member) Stop(ctx context.Context, v *voter.Voter, missed recovery.Point, reason string) error {
	meta := v.Machine().Meta()
	if meta.Stop != (state.Stop{}) {
		return nil
	}
	m.Log.Error("the stores have gone back to an older state, so they stop", "reason", reason)
	stop := &state.Stop{Incarnation: meta.Incarnation, Reason: reason}
	if meta.OnlyOurs() {
		stop.Missed = missed
	}
	_, err := v.Propose(ctx, state.Command{Stop: stop})
	return err
}

// KnockAt makes a KnockCall.
func KnockAt(ctx context.Context, dialer rpc.Dialer, peer cluster.Peer, k *Knock) (*KnockReply, error) {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	return KnockCall.Call(ctx, dialer, peer, k)
}

func (m *Member) knock(ctx context.Context, at cluster.Peer, committed recovery.Point, restart uint64) (*KnockReply, error) {
	return KnockAt(ctx, m.Peers, at, &Knock{m.Peers.Stores()[m.Peers.Self].Name, m.Peers.Incarnation().Incarnation, committed, restart})
}

// standsAside ends a voter whose leader says that it lacks some of the voter's promises. Such a voter was only cut off while the other
// stores went back. Once the voter is off, its store asks to join like any other.
func (m *Member) standsAside(ctx context.Context, v *voter.Voter) bool {
	status, meta := v.Status(), v.Machine().Meta()
	if !status.Led || status.Leader == m.Peers.Self {
		return false
	}
	reply, err := m.knock(ctx, m.Peers.Stores()[status.Leader], meta.Point(), meta.Restart())
	if err != nil || !reply.Lacking {
		return false
	}
	v.MarkDamaged(reply.Stop.Err()) // which leaves the files as they are
	return true
}

// askToJoin returns nil if this store may give up its state for a donor's.
func (m *Member) askToJoin(ctx context.Context, donor cluster.Peer) error {
	own, in := m.Disk.History(), m.Peers.Incarnation().Incarnation
	reply, err := m.knock(ctx, donor, own.Committed, own.Restart)
	if err != nil || reply.Stop == (state.Stop{}) {
		return err
	}
	m.outdoes.Store(reply.Stop.Incarnation == in && own.Outdoes(reply.Lacking, reply.Stop.Missed))
	if m.outdoes.Load() {
		return fmt.Errorf("%w: %s. This store has a later state, and they go on from it once every store answers", store.ErrWentBack, reply.Stop.Reason)
	}
	return reply.Stop.Err()
}
