package member

// This file makes the calls of a recovery.Pact, and chooses when. No choice of time here bears on safety.

import (
	"cmp"
	"context"
	"errors"
	"net"
	"sync"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/peers"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/recovery"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/voter"
)

var (
	PromiseCall = rpc.Method[PromiseRequest, recovery.Nonce]{Path: "/peer/promise", Callers: peers.StoresOnly}
	// ReleaseCall is answered in any incarnation.
	ReleaseCall = rpc.Method[builtin.None, builtin.None]{Path: "/peer/release", Callers: peers.StoresOnly}
	// GuaranteeCall asks a store to become a guarantor now, without the given stores.
	GuaranteeCall = rpc.Method[recovery.Set, builtin.None]{Path: "/peer/guarantee", Callers: peers.StoresOnly}
)

// A PromiseRequest has the arguments of recovery.Pact.Promise.
type PromiseRequest struct {
	To, Out recovery.Set
}

var (
	errShutOut   = errors.New("a pact shuts that store out")
	errNoPromise = errors.New("a store can't promise to shut those out")
)

// LongSilence is how long the survivors wait before they shut out a store that is silent, and so may still be voting. A pact has a price: if a
// survivor is lost and the silent store returns, work stops for PromiseDuration. A store that has stopped is shut out at once, since its
// return would need the lost survivor anyway.
//
// The pact must be made within 30 s, and the surveys before and after this wait take 8 s. Only tests change LongSilence.
var LongSilence = 20 * time.Second

// pactTime bounds an attempt to make a pact or to leave one.
const pactTime = 10 * time.Second

type lockedPact struct {
	proposing sync.Mutex

	mu       sync.Mutex
	pact     recovery.Pact
	renewals recovery.Renewals
	asked    [recovery.MaxStores]time.Time // when each store last asked for a promise that may lapse, or for its renewal
	stopped  recovery.Set                  // the stores whose hosts refused the last call
	stopping bool                          // this process will leave no pact any more
}

func (l *lockedPact) do(f func(*recovery.Pact)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	f(&l.pact)
}

// Pact returns this store's part in a pact.
func (m *Member) Pact() (pact recovery.Pact) {
	m.pact.do(func(p *recovery.Pact) { pact = *p })
	return pact
}

// keepPact makes this store a guarantor while only a bare majority answer, and leaves the pact when an absent store answers.
func (m *Member) keepPact(ctx context.Context) {
	var silentSince [recovery.MaxStores]time.Time
	for process.Sleep(ctx, 100*time.Millisecond) {
		silent, pact := recovery.Silent(m.Peers.Reports()), m.Pact()
		away := pact.Out()
		for i := range m.Peers.Count {
			if !silent.Has(i) || silentSince[i].IsZero() {
				silentSince[i] = time.Now()
			} else if time.Since(silentSince[i]) > LongSilence {
				away |= 1 << i
			}
		}
		if pact.Out() == 0 && !silent.CallsForPact(m.Peers.Count) {
			continue
		}
		reports, stopped := m.ask(ctx)
		isGuarantor, stillSilent := pact.Spares() != 0, recovery.Silent(reports) == silent
		awayOrStopped := silent&^(away|stopped) == 0
		if recovery.Returned(m.Peers.Self, pact.Out(), reports) {
			m.leavePact(ctx)
		} else if !isGuarantor && stillSilent && awayOrStopped {
			m.Guarantee(ctx, silent) // after a failure, the next turn tries again
		}
	}
}

// ask is peers.Set.Ask, and notes which stores have stopped.
func (m *Member) ask(ctx context.Context) (reports []*recovery.Report, stopped recovery.Set) {
	reports, stopped = m.Peers.Ask(ctx, m.report)
	m.pact.do(func(*recovery.Pact) { m.pact.stopped = stopped })
	return reports, stopped
}

// Guarantee answers GuaranteeCall.
func (m *Member) Guarantee(ctx context.Context, out recovery.Set) (none builtin.None, _ error) {
	m.pact.proposing.Lock()
	defer m.pact.proposing.Unlock()
	ctx, cancel := context.WithTimeout(ctx, pactTime)
	defer cancel()
	if m.Pact().Spares() == out {
		return none, m.getRenewals(ctx, out)
	}
	return WithQuorum(ctx, m, func(ctx context.Context, v *voter.Voter) (builtin.None, error) {
		proposed := out.CallsForPact(m.Peers.Count)
		if m.pact.do(func(p *recovery.Pact) { proposed = proposed && p.Propose(out) }); !proposed {
			return none, errNoPromise
		}
		if err := m.getPromises(ctx, out); err != nil {
			return none, err
		}
		if err := v.Drain(ctx); err != nil {
			return none, err
		}
		m.pact.do((*recovery.Pact).Conclude)
		m.Log.Info("this store is a guarantor, so another may restart without those that are away")
		return none, nil
	})
}

func (m *Member) getPromises(ctx context.Context, out recovery.Set) error {
	first := map[string]recovery.Nonce{}
	for pass := range 2 {
		for _, peer := range m.others(^out) {
			nonce, err := PromiseCall.Call(ctx, m.Peers, peer, &PromiseRequest{To: 1 << m.Peers.Self, Out: out})
			if err != nil {
				return err
			}
			if pass > 0 && *nonce != first[peer.Name] {
				return errNoPromise
			}
			first[peer.Name] = *nonce
		}
		if pass == 0 { // the second pass then shows that these renewals were of the same promises
			m.pact.do(func(*recovery.Pact) { m.pact.renewals.Reset(time.Now()) })
			if err := m.getRenewals(ctx, out); err != nil {
				return err
			}
		}
	}
	return nil
}

// Promise answers PromiseCall. It refuses to shut out a store that it can reach.
func (m *Member) Promise(ctx context.Context, r PromiseRequest) (nonce recovery.Nonce, _ error) {
	if m.Pact().Out() != r.Out {
		if reports, _ := m.ask(ctx); recovery.Silent(reports) != r.Out || !reports[m.Peers.Self].Led || ctx.Err() != nil {
			return 0, errNoPromise
		}
	}
	m.pact.do(func(p *recovery.Pact) {
		nonce = p.Promise(r.To, r.Out, freshNonce())
		m.pact.noteAsked(r.To, time.Now())
	})
	if nonce == 0 {
		return 0, errNoPromise
	}
	return nonce, nil
}

func (m *Member) leavePact(ctx context.Context) {
	if !m.remembers() {
		return
	}
	var owed recovery.Set
	m.pact.do(func(p *recovery.Pact) { owed = p.Withdraw() })
	for i, peer := range m.others(owed) {
		asking, cancel := context.WithTimeout(ctx, m.untilLapse(i))
		_, err := ReleaseCall.Call(asking, m.Peers, peer, &builtin.None{})
		if cancel(); err != nil && m.untilLapse(i) > 0 {
			m.explain(ctx, "taking back the stores that were away", errors.New("this store has promised "+peer.Name+
				" to go on without them: start that one, with an empty disk if its own is lost"))
			return
		}
	}
	m.pact.do(func(p *recovery.Pact) {
		if m.remembers() { // a recovery may have restarted the voter meanwhile
			p.Leave()
		}
	})
	m.detail.Store("")
}

// Release answers ReleaseCall.
func (m *Member) Release(context.Context, builtin.None) (none builtin.None, _ error) {
	m.pact.do((*recovery.Pact).Release)
	return none, nil
}

// leaveGuarantors is for a store that is about to stop. If the stop ends the quorum, the other stores can then vouch for this store's return.
func (m *Member) leaveGuarantors() {
	ctx, cancel := context.WithTimeout(context.Background(), pactTime)
	defer cancel()
	if !m.settled.Load().Status().Led && m.Pact().Out() == 0 {
		return
	}
	reports, _ := m.Peers.Ask(ctx, m.report)
	if out := cmp.Or(m.Pact().Out(), recovery.Silent(reports)); out.CallsForPact(m.Peers.Count) {
		for _, peer := range m.others(^out) {
			GuaranteeCall.Call(ctx, m.Peers, peer, &out) // it may be stopping too
		}
	}
}

// others returns the stores of a set by their indexes, but for this one.
func (m *Member) others(set recovery.Set) map[int]cluster.Peer {
	others := map[int]cluster.Peer{}
	for i, peer := range m.Peers.Stores() {
		if set.Has(i) && i != m.Peers.Self {
			others[i] = peer
		}
	}
	return others
}

// unlessShutOut is one of Raft's streams, which fails once its other end is shut out.
type unlessShutOut struct {
	net.Conn
	member *Member
	store  int
}

func (c unlessShutOut) Write(p []byte) (int, error) {
	if c.member.Pact().Out().Has(c.store) {
		return 0, errShutOut
	}
	return c.Conn.Write(p)
}

func (c unlessShutOut) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if c.member.Pact().Out().Has(c.store) {
		return 0, errShutOut
	}
	return n, err
}
