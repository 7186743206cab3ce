package vault

// This file keeps a process from serving an outcome that has expired, whose ID may have been used again.

import (
	"context"
	"errors"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/node/wallclock"
	"github.com/sliceproof/sliceproof/internal/storage/keyring"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

func (v *Vault) Expired(ctx context.Context) (store.Position, error) {
	expired, err := v.Store.Expired(ctx)
	v.expired.Store(new(expired.Max(*v.expired.Load()))) // which is only a hint, so a race does no harm
	return expired, err
}

// Young reports whether a segment of some time can't have expired. Two nodes that trust their clocks agree to within the margin.
func (v *Vault) Young(ctx context.Context, t time.Time) bool {
	const margin = 2*wallclock.MaxSkew + time.Second
	if expired := v.expired.Load(); expired.Segment > 0 && store.PositionAt(t, 0).Time <= expired.Time { // under a shorter retention
		return false
	}
	if v.Retention == 0 || v.Clock == nil {
		return v.Retention == 0
	}
	now, err := v.Clock.Now(ctx)
	return err == nil && v.neverBack(now).Sub(t) < v.Retention-margin
}

var started = time.Now()

// neverBack returns what the clocks would say if they had never been set back. What has expired stays so when they are.
func (v *Vault) neverBack(now time.Time) time.Time {
	elapsed := time.Since(started)
	if start := now.Add(-elapsed).UnixMilli(); start > v.started.Load() {
		v.started.Store(start)
	}
	return time.UnixMilli(v.started.Load()).Add(elapsed)
}

// CheckKept returns store.ErrExpired if a segment had expired before the call. It asks the stores only about one that is not Young.
func (v *Vault) CheckKept(ctx context.Context, s *store.Segment) (err error) {
	expired := *v.expired.Load()
	if s.Number > expired.Segment && !v.Young(ctx, s.Time) {
		expired, err = v.Expired(ctx)
	}
	if err == nil && s.Number <= expired.Segment {
		return store.ErrExpired
	}
	return err
}

// Positions leaves out the segments that have expired.
func (v *Vault) Positions(ctx context.Context, tenant string, from store.Position, limit int) ([]store.Position, error) {
	first, err := v.Expired(ctx)
	if err != nil {
		return nil, err
	}
	if first.Segment++; from.Time < first.Time || from.Time == first.Time && from.Segment < first.Segment {
		from = first
	}
	return v.Store.Positions(ctx, tenant, from, limit)
}

// untilUnexpired repeats a call that has raced with an expiry, or been answered by a store that had yet to hear of one.
func untilUnexpired[T any](ctx context.Context, call func() (T, error)) (T, error) {
	for pause := time.Duration(0); ; pause = 20 * time.Millisecond {
		answer, err := call()
		if !errors.Is(err, store.ErrExpired) {
			return answer, err
		}
		if !process.Sleep(ctx, pause) {
			return answer, store.Unavailable(err)
		}
	}
}

// inputPeriod returns the second of a time, or else the first period that the stores are known to take.
func (v *Vault) inputPeriod(ring *keyring.Ring, t time.Time) store.Period {
	p := ring.Period(t.Truncate(time.Second))
	p.Time = max(p.Time, ring.FirstInputs(), v.expired.Load().Time)
	return p
}
