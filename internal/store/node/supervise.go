package node

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/store/builtin"
	"github.com/sliceproof/sliceproof/internal/store/recovery"
)

var (
	reportCall = cluster.Method[builtin.None, recovery.Report]{Path: "/peer/report", Callers: storesOnly}

	storesAndAdmin = []cluster.Role{cluster.Store, cluster.Admin}
)

func (n *node) report(context.Context, builtin.None) (recovery.Report, error) {
	s := n.settled.Load()
	return recovery.Report{
		Incarnation: n.incarnation().Incarnation,
		Voting:      n.etcd.Load() != nil, Led: s != nil && s.Led() && !s.Failed(), HasLog: n.hasLog.Load(), Full: n.full.Load(),
	}, nil
}

// survey collects every store's report, this one's included.
func (n *node) survey(ctx context.Context) []*recovery.Report {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	reports := make([]*recovery.Report, n.count)
	var wg sync.WaitGroup
	for i, peer := range n.credentials.Stores() {
		if i != n.self {
			wg.Go(func() { reports[i], _ = reportCall.Call(ctx, n.peers(), peer, &builtin.None{}) })
		}
	}
	wg.Wait()
	own, _ := n.report(ctx, builtin.None{})
	reports[n.self] = &own
	n.newestSeen.Store(max(n.newestSeen.Load(), recovery.CensusOf(reports).Newest.Counter))
	n.reports.Store(&reports)
	if recovery.Confirms(reports, own.Incarnation) {
		n.confirmed.Store(true)
	}
	return reports
}

// supervise does what package recovery advises, until ctx ends.
func (n *node) supervise(ctx context.Context) {
	var joiner sync.WaitGroup
	defer joiner.Wait()
	lastFine := time.Now()
	for pause := time.Duration(0); cluster.Sleep(ctx, pause); {
		if s := n.etcd.Load(); s != nil && (s.Failed() || n.diverged.Load() || n.incarnation().Counter < n.newestSeen.Load()) {
			n.power.Lock()
			n.turnOff()
			n.power.Unlock()
		}
		reports := n.survey(ctx)
		if pause = 100 * time.Millisecond; reports[n.self].Led {
			pause = time.Second
		}
		action, donors := recovery.Next(n.self, reports)
		if action != recovery.Convene {
			lastFine = time.Now()
		}
		switch {
		case n.diverged.Load():
		case action == recovery.Join:
			// Beside this loop, since catching up may take long, and surveys must go on.
			if n.joining.CompareAndSwap(false, true) {
				joiner.Go(func() {
					defer n.joining.Store(false)
					n.explain(ctx, "joining", n.join(ctx, n.credentials.Stores()[donors[rand.IntN(len(donors))]]))
				})
			}
		case action == recovery.Convene:
			// The first store convenes. The others would spoil its rounds, so they
			// step in only after a quiet spell, in case it can't reach everyone.
			quiet := min(time.Since(lastFine), time.Since(*n.frozenAt.Load()))
			if quiet >= pause+time.Duration(n.self)*3*time.Second {
				n.log.Info("no quorum: convening all stores")
				n.explain(ctx, "convening", convene(ctx, n.credentials, recovery.NewRound(n.count, randomValue()), nil))
				lastFine = time.Now()
			}
		case !reports[n.self].Voting && !n.joining.Load():
			n.explain(ctx, "waiting", n.whyWait(reports))
		}
	}
}

// explain logs an obstacle once, keeps it for Health, and backs off.
func (n *node) explain(ctx context.Context, doing string, err error) {
	if err == nil || ctx.Err() != nil {
		return
	}
	if detail := doing + ": " + err.Error(); n.detail.Swap(detail) != detail {
		n.log.Warn("not voting", "while", doing, "reason", err)
	}
	cluster.Sleep(ctx, 200*time.Millisecond)
}

func (n *node) whyWait(reports []*recovery.Report) error {
	var silent []string
	voting, census := 0, recovery.CensusOf(reports)
	for i, r := range reports {
		if r == nil {
			silent = append(silent, n.config.Stores[i].Name)
		} else if r.Voting && census.Counts(r.Incarnation) {
			voting++
		}
	}
	switch {
	case census.Split:
		return recovery.ErrSplit
	case voting >= recovery.Majority(n.count):
		return nil // they are electing a leader
	case len(silent) > 0:
		return fmt.Errorf("there is no quorum, and no answer from %s, which may hold the newest log", strings.Join(silent, ", "))
	}
	return fmt.Errorf("%w: see `sliceproof store go-on`", recovery.ErrTooFewLogs)
}
