// Package retention deletes outcomes once they are older than the cluster's retention (docs/design/archive.md). An act has three steps:
// a notice in the log, which frees the IDs; the destruction of the keys; and the deletion of the bytes, which the stores do by themselves.
//
// It promises to delete nothing early, whatever any wall clock or any one node's setting says, and that any number of keepers may run, or be killed, at once.
// It imports vault, store, rpc and cluster.
package retention

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"time"

	"golang.org/x/time/rate"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/vault"
)

// A Keeper is for one goroutine.
type Keeper struct {
	// Vault must have its Clock and its Retention. If that is zero the keeper only measures ages, for a retention that may be set later.
	Vault *vault.Vault
	// Stopwatch is GatewaysStopwatch, except in tests.
	Stopwatch func(context.Context) (Reading, error)
	// Roster has the nodes that the cluster was laid out with. The stores know of the changes since.
	Roster cluster.Roster

	ages
	// No segment after the last that has expired, up to quiet, has an outcome. The keys of those up to keyless are gone.
	quiet, keyless uint64
}

// passTime bounds one pass.
const passTime = time.Minute

// Run makes passes until ctx ends. An outcome waits for a mark and for two passes, which makes it at most 8% late.
func (k *Keeper) Run(ctx context.Context, log *slog.Logger) {
	sometimes := rate.Sometimes{Interval: time.Minute}
	for start := time.Now(); process.Sleep(ctx, pause(k.Vault.Retention, time.Since(start))); {
		pass, cancel := context.WithTimeout(store.Unasked(ctx), passTime)
		if err := k.Pass(pass); err != nil && ctx.Err() == nil && k.Vault.Retention > 0 {
			sometimes.Do(func() { log.Warn("can't delete the outcomes that are older than the retention", "error", err) })
		}
		cancel()
	}
}

// pause is short while the keeper is new, so that a young cluster's marks suit a short retention.
func pause(retention, running time.Duration) time.Duration {
	const longest = time.Minute
	return min(cmp.Or(retention/50, longest), max(running/50, time.Second), longest)
}

// Pass does whatever is due.
func (k *Keeper) Pass(ctx context.Context) error {
	old, err := k.oldEnough(ctx)
	if err != nil {
		return err
	}
	expired, err := k.Vault.Expired(ctx)
	if done := max(expired.Segment, k.quiet); err == nil && old > done {
		expired, err = k.expire(ctx, done, old)
	}
	if err != nil || expired.Segment <= k.keyless {
		return err
	}
	return k.destroyKeys(ctx, expired)
}

// expire takes the segments after done, up to old, if the nodes' settings and the wall clocks agree that they are due. It leaves out the last ones
// that have no outcome, or each notice would call for another.
func (k *Keeper) expire(ctx context.Context, done, old uint64) (store.Position, error) {
	last, err := k.withOutcomes(ctx, old, done+1)
	now, badClock := k.Vault.Clock.Now(ctx)
	switch err = cmp.Or(err, badClock); {
	case err != nil:
	case last == nil:
		k.quiet = old
	case now.Sub(last.Time) >= k.Vault.Retention:
		if err = k.checkAgreed(ctx); err == nil {
			err = k.Vault.Expire(ctx, store.PositionAt(last.Time, last.Number), now)
		}
	}
	if err != nil {
		return store.Position{}, err
	}
	return k.Vault.Expired(ctx)
}

// checkAgreed returns an error unless the keeper's retention is the cluster's.
func (k *Keeper) checkAgreed(ctx context.Context) error {
	tokens, err := k.Vault.Tokens(ctx, store.Tokens{})
	if err != nil {
		return err
	}
	settings, err := ReadSettings(ctx, k.Vault, new(k.Roster.With(tokens.Roster())))
	if err != nil {
		return err
	}
	if agreed, err := settings.Agreed(); agreed != k.Vault.Retention {
		return cmp.Or(err, errors.New("this node has yet to declare its retention"))
	}
	return nil
}

// withOutcomes returns the heading of the first segment that has any, going from one number to another in either direction, or nil.
// Filed jobs count as outcomes, and a segment whose body is lost may have some.
func (k *Keeper) withOutcomes(ctx context.Context, from, to uint64) (*store.Heading, error) {
	for step := uint64(cmp.Compare(to, from)); ; from += step {
		if s, err := k.Vault.Segment(ctx, from); store.IsLoss(err) || err == nil && len(s.Outcomes)+len(s.Filed) > 0 {
			h, err := store.HeadingOf(ctx, k.Vault, from)
			return &h, err
		} else if err != nil || from == to {
			return nil, err
		}
	}
}

// destroyKeys takes those that nothing which is kept can need. No segment's period is before its time, and no time goes back.
// The stores record no input whose period has expired, so a listing after the expiry has all that matter.
func (k *Keeper) destroyKeys(ctx context.Context, expired store.Position) error {
	head, err := k.head(ctx)
	if err != nil || head.Number <= expired.Segment {
		return err
	}
	outcomes, inputs := head.Time, expired.Time
	switch kept, err := k.withOutcomes(ctx, expired.Segment+1, head.Number); {
	case store.IsLoss(err): // even of its header
		outcomes = time.Unix(0, expired.Time)
	case err != nil:
		return err
	case kept != nil:
		outcomes = kept.Time
	}
	open, err := store.Listing(ctx, k.Vault.Store)
	if err != nil {
		return err
	}
	ring, err := k.Vault.WritingRing(ctx)
	if err != nil {
		return err
	}
	needs := func(tenant string, p store.Period) {
		if _, erased := ring.Tenant(tenant); erased == nil && p.Time >= ring.FirstInputs() { // or else it will stay open for good
			inputs = min(inputs, p.Time)
		}
	}
	for _, r := range open.Accepted {
		needs(r.Header.Key.Tenant, r.Period)
	}
	for _, j := range cmp.Or(open.Jobs, &store.JobNews{}).Changed {
		needs(j.Key.Tenant, j.Period)
	}
	lost, err := k.isLost(ctx, ring.Record().Notices[store.OfExpiry], head.Number)
	if err != nil {
		return err
	}
	if before := store.PositionAt(outcomes, 0).Time; lost || before > ring.Record().Disposal.Before || inputs > ring.FirstInputs() {
		err = k.Vault.DestroyPeriods(ctx, before, inputs)
	}
	if err == nil {
		k.keyless = expired.Segment
	}
	return err
}

// isLost reports whether the notice of expiry that the ring names is gone, as after a go-on.
func (k *Keeper) isLost(ctx context.Context, notice, head uint64) (bool, error) {
	if notice == 0 || notice > head {
		return notice > head, nil
	}
	h, err := store.HeadingOf(ctx, k.Vault, notice)
	if store.IsLoss(err) {
		return true, nil
	}
	return err == nil && h.Expiry.Segment == 0, err
}

// head returns the zero value for an empty log.
func (k *Keeper) head(ctx context.Context) (store.Heading, error) {
	number, err := k.Vault.Head(ctx)
	if err != nil || number == 0 {
		return store.Heading{}, err
	}
	return store.HeadingOf(ctx, k.Vault, number)
}
