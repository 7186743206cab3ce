package member

// This file makes the calls that keep a pact's promises from lapsing. recovery/lapse.go has the rules.

import (
	"context"
	"errors"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/peers"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/recovery"
)

// RenewCall names its caller. It is answered in any incarnation.
var RenewCall = rpc.Method[recovery.Set, recovery.Renewal]{Path: "/peer/renew", Callers: peers.StoresOnly}

// PromiseDuration is how long work stops if a store of a pact is lost and the absent stores return. A store that crashes while
// the absent stores stay silent has nearly as long to come back. Only tests change the duration, since all stores must agree on it.
var PromiseDuration = 30 * time.Second

func (m *Member) keepRenewing(ctx context.Context) {
	for process.Sleep(ctx, min(PromiseDuration/10, time.Second)) {
		if out := m.Pact().Spares(); out != 0 {
			m.getRenewals(ctx, out) // after a failure, the next renewal finds out whether a promise has lapsed
		}
	}
}

func (m *Member) getRenewals(ctx context.Context, out recovery.Set) (failures error) {
	for i, peer := range m.others(^out) {
		asked := time.Now()
		soon, cancel := context.WithTimeout(ctx, pactTime/2)
		renewal, err := RenewCall.Call(soon, m.Peers, peer, new(recovery.Set(1<<m.Peers.Self)))
		cancel()
		m.pact.do(func(p *recovery.Pact) {
			if err == nil && m.pact.renewals.Add(i, *renewal, asked, time.Now(), PromiseDuration) {
				p.Release()
			} else if !m.pact.renewals.ForGood(i) {
				failures = errors.Join(failures, err)
			}
		})
	}
	return failures
}

// Renew answers RenewCall.
func (m *Member) Renew(_ context.Context, holder recovery.Set) (r recovery.Renewal, _ error) {
	m.pact.do(func(p *recovery.Pact) {
		m.pact.noteAsked(holder, time.Now())
		// A store that has stopped can't vote again without the holder, so a lapse would gain nothing.
		if allAbsentHaveStopped := p.Out()&^m.pact.stopped == 0; allAbsentHaveStopped {
			p.Bind()
		}
		needsRecovery := p.Out() == 0 && m.running.Load() == nil
		r = recovery.Renewal{Clock: time.Now().UnixNano(), ForGood: p.ForGood() || m.pact.stopping || needsRecovery}
		if p.Out() != 0 { // which also stops a lapse that is under way
			r.Nonce = p.Promise(holder, p.Out(), freshNonce())
		}
	})
	return r, nil
}

func (l *lockedPact) noteAsked(holder recovery.Set, when time.Time) {
	for i := range l.asked {
		if holder.Has(i) {
			l.asked[i] = when
		}
	}
}

// untilLapse returns how long a promise will bind this store if its holder asks no more, or pactTime if pactTime is less.
func (m *Member) untilLapse(holder int) time.Duration {
	left := pactTime
	m.pact.do(func(p *recovery.Pact) {
		if asked := m.pact.asked[holder]; !asked.IsZero() && !p.ForGood() {
			left = min(left, PromiseDuration-min(time.Since(asked), time.Since(*m.started.Load())))
		}
	})
	return left
}
