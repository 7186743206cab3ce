package history

// This file is what a follower does beside its updates. A check or a sweep of ten years takes minutes, for which the newest results must not wait.

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/storage/store/history/locked"
)

// An Upkeep judges and sweeps a backup now and then. It is safe for concurrent use.
type Upkeep struct {
	w     *locked.Writer
	scope Scope // of the first check
	warn  func(error)
	// Each of these has the last finished update, until the job that it is for takes that.
	toJudge, toSweep chan locked.Report
	damage           atomic.Pointer[error]
}

// NewUpkeep starts nothing.
func NewUpkeep(w *locked.Writer, first Scope, warn func(error)) *Upkeep {
	u := &Upkeep{w: w, scope: first, warn: warn, toJudge: make(chan locked.Report, 1), toSweep: make(chan locked.Report, 1)}
	u.damage.Store(new(error))
	return u
}

// After follows each finished update. Only one goroutine may call it.
func (u *Upkeep) After(finished Update) {
	for _, latest := range []chan locked.Report{u.toJudge, u.toSweep} {
		select {
		case <-latest:
		default:
		}
		latest <- finished.Report
	}
}

// Damage returns what the last check found, or nil.
func (u *Upkeep) Damage() error { return *u.damage.Load() }

// Run returns when ctx ends.
func (u *Upkeep) Run(ctx context.Context) {
	var jobs sync.WaitGroup
	jobs.Go(func() { u.repeat(ctx, u.toJudge, u.judge) })
	jobs.Go(func() { u.repeat(ctx, u.toSweep, u.sweep) })
	jobs.Wait()
}

// repeat runs a job after an update, once the pause that the job has asked for is over. It tries a job that fails again at once, and then ever more seldom.
func (u *Upkeep) repeat(ctx context.Context, updates <-chan locked.Report, job func(context.Context, locked.Report) (pause time.Duration, _ error)) {
	for pause, backoff := time.Duration(0), time.Duration(0); process.Sleep(ctx, min(pause, u.w.Lock/4)); {
		select {
		case <-ctx.Done():
		case last := <-updates:
			var err error
			if pause, err = job(ctx, last); err == nil || ctx.Err() != nil {
				backoff = 0
				continue
			}
			u.warn(err)
			pause, backoff = backoff, min(2*backoff+time.Second, time.Hour)
		}
	}
}

// checkRate is how many bytes a second the checks fetch on average. So they cost under a dollar a day, and a large backup has one in three hours.
const checkRate = 100_000

// judge fails for damage too, so that its mending is soon seen.
func (u *Upkeep) judge(ctx context.Context, _ locked.Report) (time.Duration, error) {
	verdict, err := JudgeBucket(ctx, u.w, u.scope)
	if err != nil {
		err = fmt.Errorf("the backup could not be checked: %w", err)
	}
	if verdict == nil {
		return 0, err
	}
	var damage error
	if u.scope = (Scope{}); len(verdict.All()) > 0 {
		damage = fmt.Errorf("the backup is not whole, and the next update mends what the cluster has: %s", strings.Join(verdict.All(), "; "))
	}
	u.damage.Store(&damage)
	return time.Duration(verdict.Locked.Cost/checkRate) * time.Second, errors.Join(damage, err)
}

func (u *Upkeep) sweep(ctx context.Context, last locked.Report) (time.Duration, error) {
	if !last.MaySweep() {
		return 0, nil
	}
	if _, err := u.w.Sweep(ctx, last); err != nil {
		return 0, fmt.Errorf("the versions whose locks have ended can't be deleted: %w", err)
	}
	return u.w.Lock / 4, nil
}
