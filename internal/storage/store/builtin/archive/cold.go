package archive

// This file reads from the cold bucket, and keeps track of what is wrong with it.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/cold"
)

var (
	errNoTier = errors.New("the configuration names no cold bucket")
	errSilent = errors.New("it has stopped answering")
)

// readCold does not wait for a bucket that is known to be silent, since a tenant's new results queue behind its old ones.
// Probe, or cold.ProbeBackups, finds out when it is back.
func (a *Archive) readCold(ctx context.Context, s *Stub) (data []byte, err error) {
	tier, err := s.tier(a.tier)
	if err == nil && tier.Silent() {
		err = errSilent
	} else if err == nil {
		data, err = tier.Read(ctx, s.Pack, s.Head())
		a.trouble.noteRead(ctx, s, err)
	}
	return data, noVerdict(err)
}

// noVerdict makes store.ErrCold of any failure that does not show a loss.
func noVerdict(err error) error {
	if err == nil || errors.Is(err, store.ErrColdLost) {
		return err
	}
	return unanswered{fmt.Errorf("%w: %v", store.ErrCold, err)}
}

type unanswered struct{ error }

func (e unanswered) Unwrap() []error { return []error{e.error, store.ErrUnavailable} }

// Probe reads one cold segment that is known to be lost, or else one at random, so that Cold is up to date though nobody reads.
func (a *Archive) Probe(ctx context.Context) {
	moved, _ := a.Cold()
	lost := a.trouble.anyLost()
	if k, _ := a.committed(a.dir.walk(), cmp.Or(lost, 1+rand.N(max(moved, 1)))); k.stub != nil && k.stub.Backup == nil {
		data, err := a.tier.Read(ctx, k.stub.Pack, k.Head())
		if a.trouble.noteRead(ctx, k.stub, err); err == nil && lost > 0 { // whoever has put it back may have had an old version
			a.thinAgain(lost)
		}
		a.noteForm(kept{Heading: k.Heading, data: data})
	} else if a.tier.Silent() || a.trouble.down() {
		_, err := a.tier.List(ctx, moved)
		a.trouble.noteList(err)
	}
}

// Cold returns the last segment that has been moved, and what is wrong with the bucket, if anything.
func (a *Archive) Cold() (moved uint64, trouble error) { return a.moved.Load(), a.trouble.worst() }

// beginFiling is for a change to the stubs, or to the files that they replace.
func (a *Archive) beginFiling() (end func()) {
	a.filing.Lock()
	return func() { a.findMoved(); a.filing.Unlock() }
}

func (a *Archive) findMoved() {
	last, _ := a.dir.lastStub(math.MaxUint64)
	a.moved.Store(last)
}

// Tier returns nil if the archive has none.
func (a *Archive) Tier() *cold.Tier { return a.tier }

// troubles are the cold bucket's.
type troubles struct {
	mu              sync.Mutex
	moving, reading error // how the last attempt ended
	lost            map[cold.Pack]loss
	givenUp         store.GivenUp // the keyring's, which are no trouble
}

func (t *troubles) excuse(g store.GivenUp) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.givenUp = g
	maps.DeleteFunc(t.lost, func(_ cold.Pack, l loss) bool { return g.Has(l.segment) })
}

type loss struct {
	segment uint64
	err     error
}

func (t *troubles) noteMove(err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.moving = nil; err != nil {
		t.moving = fmt.Errorf("old results can't be moved to the cold bucket: %w", err)
	}
}

func (t *troubles) noteRead(ctx context.Context, s *Stub, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if s.Backup != nil { // whose answers say nothing of the cold bucket. CopyBack reports them
		defer func(before error) { t.reading = before }(t.reading)
	}
	switch {
	case err == nil:
		if t.reading = nil; t.lost[s.Pack].segment == s.Number { // a damaged pack may still give its other segments
			delete(t.lost, s.Pack)
		}
	case errors.Is(err, store.ErrColdLost) && (s.isSpent() || t.givenUp.Has(s.Number)):
		t.reading = nil
	case errors.Is(err, store.ErrColdLost):
		t.reading, t.lost[s.Pack] = nil, loss{s.Number, err}
	case ctx.Err() == nil:
		t.reading = noVerdict(err)
	}
}

// anyLost returns a segment's number, or 0.
func (t *troubles) anyLost() uint64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, l := range t.lost {
		return l.segment
	}
	return 0
}

func (t *troubles) noteLoss(s *Stub, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.givenUp.Has(s.Number) {
		t.lost[s.Pack] = loss{s.Number, err}
	}
}

func (t *troubles) lostPacks() []cold.Pack {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Collect(maps.Keys(t.lost))
}

func (t *troubles) forgetLoss(p cold.Pack) {
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(t.lost, p)
}

// down reports whether the last read got no answer.
func (t *troubles) down() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.reading != nil
}

// noteList is for a listing that was not cancelled.
func (t *troubles) noteList(err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.reading = noVerdict(err)
}

func (t *troubles) worst() error {
	t.mu.Lock()
	defer t.mu.Unlock()
	var first loss
	for _, l := range t.lost {
		if first.err == nil || l.segment < first.segment {
			first = l
		}
	}
	return cmp.Or(first.err, t.reading, t.moving)
}
