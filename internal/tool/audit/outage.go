package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/storage/keyring"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// ErrUnreachable says that an audit has no verdict, because its source went away.
var ErrUnreachable = errors.New("the audit could not be finished, and has found no problem so far")

const (
	// An audit asks for its source reachTries times, a second apart, and waits out at most maxOutages for one segment.
	reachTries = 6
	maxOutages = 3
)

func (f findings) unanswered() bool {
	return errors.Is(f.err, store.ErrUnavailable) || errors.Is(f.err, context.DeadlineExceeded)
}

// readPatiently repeats a read that got no answer, and returns an outage if that is why. One that gets none again, though the
// source could be reached before and after, stays a finding: the source has lost that segment, or withholds it.
// A source that admits its losses is not suspected of that, since a fault on the way may spare all but large objects. Nor is the cold bucket.
func (r reader) readPatiently(ctx context.Context, number uint64, ahead bool) (f findings, err error) {
	f = r.read(ctx, number, ahead)
	for try := 1; errors.Is(f.err, keyring.ErrLocked); try++ { // the master key has been replaced, and the new one may soon be at hand
		if try == reachTries || !process.Sleep(ctx, time.Second) {
			return findings{}, outage{f.err}
		}
		f = r.read(ctx, number, ahead)
	}
	for try := 0; try < maxOutages && f.unanswered() && r.Reach != nil; try++ {
		if err := r.awaitSource(ctx); err != nil {
			return f, outage{err}
		}
		if f = r.read(ctx, number, ahead); !f.unanswered() {
			return f, nil
		} else if r.AdmitsLoss || errors.Is(f.err, store.ErrCold) {
			err = cmp.Or(errors.Unwrap(f.err), f.err)
		} else if err = r.Reach(ctx); err == nil {
			return f, nil
		}
	}
	if err != nil || errors.Is(f.err, store.ErrCold) {
		return f, outage{cmp.Or(err, f.err)}
	}
	return f, nil
}

func (r reader) awaitSource(ctx context.Context) error {
	err := r.Reach(ctx)
	for try := 1; err != nil && try < reachTries && process.Sleep(ctx, time.Second); try++ {
		err = r.Reach(ctx)
	}
	return err
}

// An outage is a store.ErrUnavailable in its cause's own words.
type outage struct{ error }

func (o outage) Unwrap() []error { return []error{o.error, store.ErrUnavailable} }

// giveUp ends an audit that can't go on. That must not hide the problems that have been found.
func giveUp(report *Report, err error) (*Report, error) {
	if report.ProblemCount == 0 {
		return nil, fmt.Errorf("%w: %w", ErrUnreachable, err)
	}
	report.problem("stopped early: %v", err)
	return report, nil
}
