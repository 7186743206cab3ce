package copies

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/archive"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/cold"
)

// coldPause is drawn anew each time, so that the stores seldom upload the same pack at once.
func (s *Syncer) coldPause() time.Duration {
	mean := time.Second
	if tier := s.archive.Tier(); tier != nil {
		mean = min(tier.Period(), 10*time.Second)
	}
	return mean/2 + rand.N(mean)
}

// age gives each segment the keyring's form, sends what is due to any cold bucket, and copies back what a restore has left in its backup, until ctx ends. A wrong clock changes only when a segment moves.
func (s *Syncer) age(ctx context.Context) {
	var failure error
	for process.Sleep(ctx, s.coldPause()) {
		s.archive.DropOffers()
		// A store that is behind, or can't tell, would miss some of an erased tenant's rows, and make shorter packs than the others.
		wanted := s.Wanted()
		soon, cancel := context.WithTimeout(ctx, time.Second)
		_, err := s.Reach(soon, wanted.Head.Number)
		if cancel(); err != nil || wanted.Revision == 0 || s.Diverged() != nil {
			continue
		}
		s.archive.Refill(ctx, func(segment archive.Item) ([]archive.Held, error) { return s.allCopies(ctx, segment) }) // or the archive stays unsound
		for more := true; more && ctx.Err() == nil; {
			thinned, err := s.archive.Thin(ctx, wanted)
			if err != nil && failure == nil && ctx.Err() == nil {
				s.log.Warn("can't delete what has expired or been erased", "error", err)
			}
			if more, failure = thinned && err == nil, err; s.archive.Tier() != nil {
				moved, err := s.archive.Move(ctx, time.Now()) // whose failure the archive reports
				if moved && err == nil {
					more = true
					continue // since the disk may have no room for more than it must keep
				}
			}
			if began := time.Now(); s.archive.CopyBack(ctx, s.heardCopies) { // for half of the time, since tenants are sending the lost work again
				more = process.Sleep(ctx, time.Since(began))
			}
		}
	}
}

// heardCopies passes over a store that is silent, which is asked the next time.
func (s *Syncer) heardCopies(segment archive.Item) []archive.Held {
	held, _ := s.allCopies(s.life, segment)
	return held
}

// replaceLost asks the other stores for the segments whose stubs lead nowhere, until ctx ends. It spends little time on a loss that lasts.
func (s *Syncer) replaceLost(ctx context.Context) {
	const often, seldom = 250 * time.Millisecond, time.Minute
	for pause := often; process.Sleep(ctx, pause); {
		began := time.Now()
		if pause = often; s.Wanted().Revision > 0 && s.Diverged() == nil && s.archive.ReplaceLost(ctx, s.heardCopies) != nil {
			pause = min(time.Second+10*time.Since(began), seldom)
		}
	}
}

// enterReturned looks out for the segments that were given up, until ctx ends. It takes a tenth of the time at most.
func (s *Syncer) enterReturned(ctx context.Context) {
	for took := time.Duration(0); process.Sleep(ctx, time.Second+10*took); {
		took = process.Time(func() { s.archive.EnterReturned(ctx, s.heardCopies) }) // what fails is left for the next turn
	}
}

// watchBackups lets the readers know when a backup that was silent answers again, until ctx ends.
func watchBackups(ctx context.Context) {
	for process.Sleep(ctx, 250*time.Millisecond) {
		cold.ProbeBackups(ctx)
	}
}

// watchCold keeps the archive's view of the cold bucket up to date, until ctx ends.
func (s *Syncer) watchCold(ctx context.Context) {
	var before error
	for pause := time.Second; process.Sleep(ctx, pause); {
		s.archive.Probe(ctx)
		_, trouble := s.archive.Cold()
		if (trouble == nil) != (before == nil) || errors.Is(trouble, store.ErrColdLost) != errors.Is(before, store.ErrColdLost) {
			s.log.Warn("the cold bucket's state has changed", "trouble", trouble)
		}
		if before, pause = trouble, s.coldPause(); errors.Is(trouble, store.ErrCold) || s.archive.Tier().Silent() {
			pause = 250 * time.Millisecond
		}
	}
}
