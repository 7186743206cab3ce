package retention

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/storage/keyring"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/vault"
)

// A Probe tells a gateway whether it can read the outcomes that are kept. Its stopwatch runs only then.
type Probe struct {
	until atomic.Pointer[time.Time] // nil if the last read failed
	lost  atomic.Uint64             // the segment that it found missing, if any
}

// Loss says which segment holds up the ageing of all, if one is missing.
func (p *Probe) Loss() error {
	if segment := p.lost.Load(); segment > 0 {
		return lostError(segment)
	}
	return nil
}

// Readable is false while a read is overdue, since that may never end.
func (p *Probe) Readable() bool {
	until := p.until.Load()
	return until != nil && time.Now().Before(*until)
}

// Run reads as often as a Keeper makes its passes, until ctx ends.
func (p *Probe) Run(ctx context.Context, v *vault.Vault, log *slog.Logger) {
	sometimes := rate.Sometimes{Interval: time.Minute}
	for start, wait := time.Now(), time.Duration(0); process.Sleep(ctx, wait); {
		wait = pause(v.Retention, time.Since(start))
		if err := p.try(ctx, v, wait); err != nil && ctx.Err() == nil && v.Retention > 0 {
			sometimes.Do(func() { log.Warn("no outcome ages while they can't be read", "error", err) })
		}
	}
}

func (p *Probe) try(ctx context.Context, v *vault.Vault, next time.Duration) error {
	ctx, cancel := context.WithTimeout(store.Unasked(ctx), passTime)
	defer cancel()
	err := readOldest(ctx, v)
	lost, _ := errors.AsType[lostError](err)
	if p.lost.Store(uint64(lost)); err != nil {
		p.until.Store(nil)
		return err
	}
	p.until.Store(new(time.Now().Add(next + next/2)))
	return nil
}

// readOldest takes the keyring, and the oldest segment that is kept, which is the first to move to a cold bucket.
// A bucket that says that it lacks that one may yet have it back, so only an operator lets the time run on without it.
func readOldest(ctx context.Context, v *vault.Vault) error {
	head, noHead := v.Head(ctx)
	expired, err := v.Expired(ctx)
	if err = cmp.Or(noHead, err); err != nil || expired.Segment >= head {
		return err
	}
	for _, read := range []func(context.Context) (*keyring.Ring, error){v.Ring, v.StoredRing} { // the second knows of all that has been given up
		ring, locked := read(ctx)
		oldest := expired.Segment + 1
		if ring != nil {
			oldest = ring.Record().GivenUp.Next(oldest)
		}
		if locked != nil || oldest > head {
			return locked
		}
		if _, err = v.Segment(ctx, oldest); !store.IsLoss(err) {
			return err
		}
		err = lostError(oldest)
	}
	return err
}

// A lostError is the number of the segment.
type lostError uint64

func (e lostError) Error() string {
	return fmt.Sprintf("no outcome ages while segment %d is missing: put it back, or give it up with `store give-up`", uint64(e))
}
