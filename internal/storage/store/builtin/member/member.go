// Package member decides when a store's voter runs, by doing what package recovery advises.
//
// A store's voter is its member of Raft. A store starts with the voter off, and turns the voter on by joining a quorum, or by being chosen in a
// recovery. The voter then settles: it confirms its state with a majority, and commits a barrier entry. Only then does WithQuorum let callers
// use the voter. The voter is turned off when it fails, when its disk is damaged, or when the cluster has begun an incarnation without it.
//
// It promises that no answer comes from a voter whose disk may have forgotten something. It imports packages
// voter, copies, peers, state, consensus, archive, incarnation, recovery, builtin, store, rpc and cluster.
package member

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/consensus"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/copies"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/peers"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/recovery"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/state"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/voter"
)

// ErrOvertaken ends a recovery or a join, which may be tried again.
var ErrOvertaken error = &rpc.Error{Code: "round-overtaken", Message: "the store has restarted, or been claimed by another recovery"}

// A Config is what a Member works with.
type Config struct {
	Disk   *voter.Disk
	Syncer *copies.Syncer
	Peers  *peers.Set
	Log    *slog.Logger
	// Full reports whether the store has no room for new work.
	Full func() bool
	// Starved reports whether the store is short of processor time.
	Starved func() bool
	// Started is told of each start of the voter, and how that was allowed.
	Started func(how string)
}

// A Member is safe for concurrent use.
type Member struct {
	Config
	process uint64     // random, to tell this process from another with the same keys
	fatal   chan error // holds the reason for the store to stop
	pact    lockedPact
	shunned recovery.Set // the stores that have failed to start in this store's last recoveries; only Run uses it

	// lifecycle is held to turn the voter on or off, and to use the fields below or the disk.
	lifecycle sync.Mutex
	gate      recovery.Gate
	stopped   bool
	floor     floor          // how far the archives reached in the last recovery
	duties    sync.WaitGroup // the goroutine that runs attend

	// running is nil while the voter is off. It becomes settled once it may answer calls.
	running, settled atomic.Pointer[voter.Voter]
	needsRecovery    atomic.Pointer[voter.Voter] // a voter that can't settle on what its recovery has told it
	hasLog, copying  atomic.Bool
	intact           atomic.Pointer[recovery.LogReport] // the log when a pact's recovery turned the voter off; see resume.go
	unused           atomic.Bool                        // the log has only the founding entry, and has had no leader
	established      atomic.Bool                        // the state has applied the first command of the store's incarnation
	operatorCalled   atomic.Pointer[time.Time]          // when a forced recovery last called this store
	started          atomic.Pointer[time.Time]          // when the voter last started
	coordinating     atomic.Bool
	outdoes          atomic.Bool           // the voters have stopped, and this store has a later state; see rollback.go
	detail           atomic.Value          // a string: why the store is not answering
	noLog            atomic.Value          // a string: why readLog last found no log
	unreadable       atomic.Pointer[error] // why the log could not be read, if that may pass
}

// New reads the disk, and returns a member whose voter is off.
func New(c Config) (*Member, error) {
	m := &Member{Config: c, process: rand.Uint64(), fatal: make(chan error, 1)}
	_, _, err := m.readLog()
	return m, err
}

func freshNonce() recovery.Nonce { return recovery.Nonce(rand.Uint64() | 1) }

// claim takes the gate, for a pact's recovery if without is not zero. Like readLog, turnOn and turnOff, it needs m.lifecycle.
func (m *Member) claim(without recovery.Set) recovery.Nonce {
	nonce := freshNonce()
	if m.gate.Claim(nonce); without == 0 || without != m.Pact().Out() {
		m.intact.Store(nil)
	}
	m.pact.do(func(p *recovery.Pact) { p.Claimed(m.Peers.Count, without, nonce) })
	return nonce
}

// readLog returns the position of the log while the voter is off: none if it is damaged.
func (m *Member) readLog() (recovery.Position, uint64, error) {
	last, term, err := m.Disk.Position()
	m.unused.Store(last == state.Founded)
	m.established.Store(err == nil && m.Disk.Meta().Incarnation == m.Peers.Incarnation().Incarnation)
	if m.unreadable.Store(nil); voter.MayPass(err) {
		m.unreadable.Store(&err)
	}
	if errors.Is(err, voter.ErrNoLog) {
		m.lose(err)
		return last, term, nil
	}
	m.Peers.NoteVoted(m.Disk.Meta().Voted)
	m.hasLog.Store(true)
	m.noLog.Store("")
	return last, term, err
}

// lose records that this store has no log that it can use. A store with no peer has nothing to
// copy, so if its log is damaged it stops, and leaves its files as they are.
func (m *Member) lose(reason error) {
	m.hasLog.Store(false)
	if m.Peers.Count > 1 || !m.Disk.Exists() || voter.MayPass(reason) {
		if text := reason.Error(); m.noLog.Swap(text) != text {
			m.Log.Warn("this store has no log that it can use", "reason", reason)
		}
		return
	}
	select {
	case m.fatal <- fmt.Errorf("the only store's state is damaged, so restore a backup: %w", reason):
	default:
	}
}

// turnOn starts the voter, in that term or a later one.
func (m *Member) turnOn(how string, term uint64, floor floor) error {
	if m.stopped {
		return voter.ErrOff
	}
	v, err := m.Disk.Start(term, func(ctx context.Context, store int) (net.Conn, error) {
		conn, err := m.Peers.OpenStream(ctx, store, RaftPath)
		return unlessShutOut{conn, m, store}, err
	})
	if err != nil {
		return err
	}
	m.floor = floor
	m.started.Store(new(time.Now()))
	m.unused.Store(false)
	m.operatorCalled.Store(nil)
	m.hasLog.Store(true)
	m.unreadable.Store(nil)
	m.running.Store(v)
	m.detail.Store("")
	m.noLog.Store("")
	m.Started(how)
	m.duties.Go(func() {
		v.Use(context.Background(), func(ctx context.Context) error { return m.attend(ctx, v, floor) })
	})
	return nil
}

func (m *Member) turnOff() {
	v := m.running.Swap(nil)
	if v == nil {
		return
	}
	v.Stop()
	m.duties.Wait()
	m.settled.Store(nil)
	if v.Damage() != nil {
		m.readLog() // which meets the damage again, unless that was an error that has passed
	}
}

// WithQuorum runs f if this store may answer and knows of a leader. It is up to f to prove the quorum,
// by Propose or Sync.
func WithQuorum[T any](ctx context.Context, m *Member, f func(context.Context, *voter.Voter) (T, error)) (result T, _ error) {
	v := m.settled.Load()
	err := v.Use(ctx, func(ctx context.Context) (err error) {
		if !v.Status().Led {
			return consensus.ErrNoLeader
		}
		result, err = f(ctx, v)
		return cmp.Or(v.Damage(), err)
	})
	return result, err
}

// ReadStale reads the state of a settled voter with no quorum. It is committed, and may be far behind.
func ReadStale[T any](ctx context.Context, m *Member, f func(*state.View) (T, error)) (result T, _ error) {
	v := m.settled.Load()
	err := v.Use(ctx, func(context.Context) (err error) {
		result, err = voter.Read(v, f)
		return cmp.Or(v.Damage(), err)
	})
	return result, err
}

// Voter returns the running voter, settled or not, or nil. It is for reporting on.
func (m *Member) Voter() *voter.Voter { return m.running.Load() }

// Ready reports whether this store votes, and holds all that it knows to be committed. It allows the archive a moment to follow.
// The next store may be stopped at once, so in a pact this one must be a guarantor, and the gateways must have had time to renew their leases.
func (m *Member) Ready(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, 800*time.Millisecond)
	defer cancel()
	in := m.Peers.Incarnation()
	wanted := m.Syncer.Wanted()
	pact, started := m.Pact(), m.started.Load()
	return m.settled.Load() != nil && wanted.Revision > 0 && pact.Spares() == pact.Out() && started != nil && time.Since(*started) > store.LeaseTime &&
		m.awaitArchive(ctx, in, wanted) == nil && m.Syncer.NewSearchOfAll(ctx).AwaitRepairs(ctx) == nil
}

// Phase returns one of the phases of store.StoreHealth, and the latest reason why the store is not answering.
func (m *Member) Phase() (phase, detail string) {
	detail, _ = m.detail.Load().(string)
	switch v := m.running.Load(); {
	case v != nil && !v.Status().Led:
		return store.Voting, cmp.Or(detail, consensus.ErrNoLeader.Error())
	case v != nil:
		return store.Voting, detail
	case m.copying.Load():
		return store.Joining, detail
	}
	if err := m.unreadable.Load(); err != nil && m.Disk.Fault() == nil {
		detail = fmt.Sprintf("the disk returns errors, so this store can't read its log: %v; %s", *err, detail)
	}
	return store.Waiting, detail
}

// Report answers peers.ReportCall.
func (m *Member) Report(context.Context, builtin.None) (recovery.Report, error) {
	return m.report(), nil
}

func (m *Member) report() recovery.Report {
	running := m.running.Load()
	return recovery.Report{
		Incarnation: m.Peers.Incarnation().Incarnation, Generations: m.Peers.Generations(),
		Voting: running != nil, Leaderless: running != nil && !running.Status().Led,
		Led: m.settled.Load().Status().Led, HasLog: m.hasLog.Load(), Full: m.Full(), Starved: m.Starved(),
		Coordinating: m.coordinating.Load() || m.inForcedRecovery(), Beginning: m.Disk.Carried(), Process: m.process,
		Spares: m.Pact().Spares(), Unused: m.unused.Load(), Failing: m.Disk.Fault() != nil || m.unreadable.Load() != nil,
		Remembers: running != nil || m.Disk.Remembers(), Established: m.established.Load(), Intent: m.Disk.Intent(),
		SeenVoting: m.Peers.SeenVoting(),
	}
}

// RaftPath is where ServeRaft takes the other stores' streams.
const RaftPath = "/peer/raft"

func (m *Member) ServeRaft(w http.ResponseWriter, r *http.Request) {
	caller, running := rpc.Caller(r), m.running.Load()
	from := slices.IndexFunc(m.Peers.Stores(), func(p cluster.Peer) bool { return p.Name == caller.Name })
	switch {
	case caller.Role != cluster.Store || from < 0:
		rpc.Refuse(w, rpc.ErrForbidden)
	case running == nil || r.Header.Get(builtin.IncarnationHeader) != m.Peers.Incarnation().Stamp():
		// The incarnation is read after the voter, since it changes only while that is off.
		rpc.Refuse(w, voter.ErrOff)
	default:
		if conn, err := m.Peers.AcceptStream(w, r); err == nil {
			m.Log.Debug("a stream of Raft's has ended", "from", caller.Name, "reason", running.Receive(unlessShutOut{conn, m, from}, from))
		}
	}
}
