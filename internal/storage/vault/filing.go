package vault

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/storage/body"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// FileJobs moves one segment's worth of ended jobs from the ledger into the log, if the ledger has so many. It returns how many it has moved.
func (v *Vault) FileJobs(ctx context.Context, atLeast int) (int, error) {
	ended, err := v.EndedJobs(ctx, atLeast)
	if err != nil || len(ended) == 0 {
		return 0, err
	}
	if err := v.decideNow(ctx, body.Draft{Filed: ended}); err != nil {
		return 0, err
	}
	return len(ended), nil
}

// KeepJobsFiled files jobs whenever store.FileAt have ended, until ctx ends. Two processes that do so at once only file some jobs twice.
func (v *Vault) KeepJobsFiled(ctx context.Context, leads func() bool, log *slog.Logger) {
	const idle, busy = 2 * time.Second, 200 * time.Millisecond // a backlog leaves the log to the results most of the time
	for pause := idle; process.Sleep(ctx, pause); {
		if pause = idle; !leads() {
			continue
		}
		soon, cancel := context.WithTimeout(ctx, time.Minute)
		filed, err := v.FileJobs(soon, store.FileAt)
		cancel()
		if filed > 0 {
			pause = busy
		} else if err != nil && !errors.Is(err, store.ErrUnavailable) && !errors.Is(err, store.ErrInvalid) { // which an expiry may cause
			log.Warn("can't move the records of ended jobs into the log", "error", err)
		}
	}
}
