package retention

import (
	"cmp"
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/sliceproof/sliceproof/internal/process"
	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/internal/vault"
)

// A Probe tells a gateway whether it can read the outcomes that are kept. Its stopwatch runs only then.
type Probe struct {
	until atomic.Pointer[time.Time] // nil if the last read failed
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
	if err := readOldest(ctx, v); err != nil {
		p.until.Store(nil)
		return err
	}
	p.until.Store(new(time.Now().Add(next + next/2)))
	return nil
}

// readOldest takes the keyring, and the oldest segment that is kept, which is the first to move to a cold bucket.
// If that one is lost the middle one stands in for it, or nothing would ever age again. The newest would not be in that bucket.
func readOldest(ctx context.Context, v *vault.Vault) error {
	head, noHead := v.Head(ctx)
	expired, err := v.Expired(ctx)
	if err = cmp.Or(noHead, err); err != nil || expired.Segment >= head {
		return err
	}
	if _, err = v.Segment(ctx, expired.Segment+1); store.IsLoss(err) {
		_, err = v.Segment(ctx, (expired.Segment+head)/2+1)
	}
	_, locked := v.Ring(ctx)
	return cmp.Or(err, locked)
}
