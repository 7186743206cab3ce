package member

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/consensus"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/peers"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/recovery"
)

// coordinatorStagger is how much longer each store waits than the one before it, before it coordinates a recovery.
const coordinatorStagger = 3 * time.Second

// firstPatience is how long a store that is not voting waits for the voters to elect a leader. The wait doubles with each recovery
// until there is a leader, in case the elections are only slow.
const firstPatience = 5 * time.Second

// Run does what package recovery advises, until ctx ends or the store must stop. It then hands over the
// lead, which needs the store's port, and turns the voter off for good.
func (m *Member) Run(ctx context.Context) error {
	ctx, stop := context.WithCancel(ctx)
	var beside sync.WaitGroup
	defer func() {
		stop()
		beside.Wait()
		m.shutDown()
	}()
	beside.Go(func() { m.keepPact(ctx) })
	beside.Go(func() { m.keepRenewing(ctx) })
	beside.Go(func() { m.yieldWhenStarved(ctx) })
	// A copy is made beside this loop, since it may take long, and surveys must go on.
	failures := 0 // in a row
	startCopy := func(doing string, copy func(context.Context, cluster.Peer) error, donor int) {
		if m.copying.CompareAndSwap(false, true) {
			beside.Go(func() {
				defer m.copying.Store(false)
				err := copy(ctx, m.Peers.Stores()[donor])
				m.explain(ctx, doing, err)
				if err == nil {
					failures = 0
					return
				}
				process.Sleep(ctx, time.Duration(min(failures, 10))*200*time.Millisecond) // each attempt costs the donor a copy
				failures++
			})
		}
	}
	var readAgainAt time.Time
	var silent recovery.Set // in the last survey
	lastFine, lastWhole, patience := time.Now(), time.Now(), firstPatience
	for pause := time.Duration(0); process.Sleep(ctx, pause); {
		m.turnOffIfUnfit()
		if len(m.fatal) > 0 {
			return <-m.fatal
		}
		reports := m.Peers.Survey(ctx, m.report)
		// A survey waits for a silent store. Suppose that B answers and dies, and that C then wakes and answers. The survey shows all the
		// stores, but a recovery of all would fail, after stopping this store's voter. So two surveys in a row must agree on who is silent.
		// An even cluster needs no such care, since its next recovery starts the voter again without B.
		steady := recovery.Silent(reports) == silent || recovery.Even(m.Peers.Count)
		silent = recovery.Silent(reports)
		own := reports[m.Peers.Self]
		pause = 100 * time.Millisecond
		if own.Led {
			pause, patience = time.Second, firstPatience
		}
		if !recovery.Parted(m.Peers.Self, reports) {
			lastWhole = time.Now()
		}
		run := recovery.OfAll(m.Peers.Count, incarnationValue())
		if out := recovery.Spared(reports); out != 0 {
			run = recovery.InPact(m.Peers.Count, out)
		} else if absent, _ := recovery.Dispensable(reports); absent != 0 {
			run = recovery.Partial(m.Peers.Count, absent)
		}
		action, donors := recovery.Next(m.Peers.Self, reports)
		if action != recovery.Coordinate || slices.ContainsFunc(reports, coordinating) {
			lastFine = time.Now()
		}
		offButIntact := !own.Voting && m.intact.Load() != nil
		switch status, fault := m.running.Load().Status(), m.Disk.Retry(); {
		case m.Syncer.Diverged() != nil:
		case fault != nil: // this store still takes part in another store's recovery
			m.explain(ctx, "waiting", fault)
		case action != recovery.Coordinate && offButIntact && recovery.Returned(m.Peers.Self, m.Pact().Out(), reports):
			m.explain(ctx, "resuming", m.resume())
		case action == recovery.Join && silent == 0 && !slices.ContainsFunc(reports, coordinating) && m.outdoes.Swap(false):
			m.explain(ctx, "coordinating", m.holdRecovery(ctx, recovery.OfAll(m.Peers.Count, incarnationValue())))
		case action == recovery.Join:
			startCopy("joining", m.join, donors[rand.IntN(len(donors))])
		case action == recovery.Coordinate:
			// The first store that answers coordinates. The other stores step in later, in case the first can't reach everyone. Recoveries
			// spoil each other, so no store begins a recovery while another store says that it coordinates, however long that takes.
			before := m.others((1<<m.Peers.Self - 1) &^ recovery.Silent(reports))
			if steady && time.Since(lastFine) >= pause+time.Duration(len(before))*coordinatorStagger {
				m.explain(ctx, "coordinating", m.holdRecovery(ctx, run))
				lastFine = time.Now()
			}
		case time.Since(lastWhole) > patience:
			m.explain(ctx, "coordinating", m.holdRecovery(ctx, run.Through(m.Peers.Self)))
			lastWhole, patience = time.Now(), min(2*patience, 5*time.Minute)
		case status.Led && status.Behind:
			startCopy("catching up", m.catchUp, status.Leader)
		case !own.Voting && !m.copying.Load():
			if !own.HasLog && time.Now().After(readAgainAt) {
				took := process.Time(m.readLogAgain)
				readAgainAt = time.Now().Add(max(2*time.Second, 20*took))
			}
			m.explain(ctx, "waiting", m.whyWait(reports))
		}
	}
	return nil
}

// holdRecovery coordinates a recovery. The other stores wait meanwhile, so this store must be able to call every store that takes part.
// The survey has called the other stores, which leaves this store's own address.
func (m *Member) holdRecovery(ctx context.Context, run recovery.Recovery) error {
	stores := m.Peers.Stores()
	if _, err := peers.ReportCall.Call(ctx, m.Peers, stores[m.Peers.Self], &builtin.None{}); err != nil {
		return fmt.Errorf("this store can't reach its own address: %w", err)
	}
	m.Log.Info("no quorum: coordinating a recovery")
	m.coordinating.Store(true)
	defer m.coordinating.Store(false)
	err := coordinate(ctx, m.Peers, stores, run.Shunning(m.shunned), nil)
	if failed, ok := errors.AsType[failedStart](err); !ok {
		m.shunned = 0
	} else if m.shunned.Has(failed.store) { // so every other choice has failed too, and those get another turn
		m.shunned = 1 << failed.store
	} else {
		m.shunned |= 1 << failed.store
	}
	return err
}

// inForcedRecovery reports whether `store go-on` may still be making its calls. The command can't say when it has been killed.
func (m *Member) inForcedRecovery() bool {
	const patience = 10 * time.Second
	called := m.operatorCalled.Load()
	return called != nil && time.Since(*called) < patience
}

func coordinating(r *recovery.Report) bool { return r != nil && r.Coordinating }

func (m *Member) turnOffIfUnfit() {
	unfit := func() error {
		switch v := m.running.Load(); {
		case v == nil:
			return nil
		case m.Peers.LeftOut():
			return errors.New("the cluster has begun a new incarnation")
		case m.settled.Load() == nil && m.intact.Load() == nil && recovery.Stranded(m.Pact().Out(), m.Peers.Reports()):
			return errors.New("the stores that were away have returned during a recovery without them")
		case v == m.needsRecovery.Load():
			return errors.New("a segment's file could not be read in the last recovery")
		default:
			return cmp.Or(v.Err(), m.Syncer.Diverged())
		}
	}
	if unfit() == nil {
		return
	}
	m.lifecycle.Lock()
	defer m.lifecycle.Unlock()
	if reason := unfit(); reason != nil {
		m.Log.Warn("this store stops voting", "reason", reason)
		m.intact.Store(nil)
		m.turnOff()
	}
}

// readLogAgain finds a log that only seemed to be lost, as while the disk gave errors.
func (m *Member) readLogAgain() {
	m.lifecycle.Lock()
	defer m.lifecycle.Unlock()
	if m.running.Load() == nil {
		m.readLog()
	}
}

func (m *Member) shutDown() {
	m.pact.do(func(*recovery.Pact) { m.pact.stopping = true })
	m.leaveGuarantors()
	if v := m.running.Load(); v != nil {
		v.HandOver(consensus.AnyMember)
	}
	m.lifecycle.Lock()
	defer m.lifecycle.Unlock()
	m.stopped = true
	m.turnOff()
}

// explain logs an obstacle once, keeps it for Phase, and backs off.
func (m *Member) explain(ctx context.Context, doing string, err error) {
	if err == nil || ctx.Err() != nil {
		return
	}
	detail := doing + ": " + err.Error()
	if m.detail.Swap(detail) != detail {
		m.Log.Warn("not answering", "while", doing, "reason", err)
	}
	process.Sleep(ctx, 200*time.Millisecond)
}

func (m *Member) whyWait(reports []*recovery.Report) error {
	var silent []string
	voting, restored, census := 0, false, recovery.CensusOf(reports)
	for i, r := range reports {
		if r == nil {
			silent = append(silent, m.Peers.Stores()[i].Name)
		} else if r.Voting && census.Counts(r.Incarnation) {
			voting++
		} else if r.Incarnation.Restored() {
			restored = true
		}
	}
	_, obstacle := recovery.Dispensable(reports)
	switch {
	case census.Split:
		return recovery.ErrSplit
	case voting >= m.Peers.Majority():
		return nil // they are electing a leader
	case len(silent) > 0 && (obstacle == recovery.ErrUnfinished || obstacle == recovery.ErrNotEstablished):
		return fmt.Errorf("%w, and there is no answer from %s: start every store, or see `sliceproof store go-on --without %s`",
			obstacle, strings.Join(silent, ", "), strings.Join(silent, ","))
	case len(silent) > 0:
		return fmt.Errorf("there is no quorum, and no answer from %s, which may hold the newest log: start every store, "+
			"with an empty disk if its own is lost, or see `sliceproof store go-on --without %s`",
			strings.Join(silent, ", "), strings.Join(silent, ","))
	case restored && !census.Restoring:
		return fmt.Errorf("%w; to keep what they hold instead, see `sliceproof store go-on`", recovery.ErrPartlyRestored)
	}
	if own, _ := m.noLog.Load().(string); own != "" {
		return fmt.Errorf("%w: unless their disks can be mended, see `sliceproof store go-on`; this store has %s", recovery.ErrTooFewLogs, own)
	}
	return fmt.Errorf("%w: see `sliceproof store go-on`", recovery.ErrTooFewLogs)
}
