package server

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/member"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/state"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/voter"
)

var errTooMany = fmt.Errorf("%w: too many requests for one call", store.ErrInvalid)

// A lookup is what this store knows of some requests.
type lookup struct {
	statuses []store.Status
	// meta is that of the state that was read. The requests that are Absent had no entry
	// there, and no outcome in the segments up to checked.
	meta    state.Meta
	checked uint64
}

// lookUp reads this store's own state, and then its archive for the requests that are not open.
func (s *server) lookUp(ctx context.Context, v *voter.Voter, keys []store.Key) (lookup, error) {
	l, err := voter.Read(v, func(view *state.View) (l lookup, err error) {
		l = lookup{statuses: make([]store.Status, len(keys)), meta: view.Meta}
		if s.checkConverted(l.meta) != nil { // any index serves while gateways look for IDs in the clear too, as in a second migration
			var ring store.Keyring
			ring, err = view.Keyring()
			l.meta.Converted = !ring.PlainIDs
		}
		for i := 0; i < len(keys) && err == nil; i++ {
			l.statuses[i], err = view.Status(keys[i])
		}
		return l, err
	})
	if err != nil {
		return l, err
	}
	var notOpen []store.Key
	needed := l.meta.Horizon
	for i, status := range l.statuses {
		if status.State != store.Open {
			notOpen, needed = append(notOpen, keys[i]), max(needed, status.Segment)
		}
	}
	if len(notOpen) == 0 {
		return l, nil
	}
	unconverted := s.checkConverted(l.meta)
	outcomes, checked, err := s.syncer.Lookup(ctx, notOpen, needed)
	if err := cmp.Or(err, unconverted, s.checkConverted(l.meta)); err != nil {
		return l, err
	}
	for i, status := range l.statuses {
		if status.State == store.Open {
			continue
		}
		if status.State == store.Decided && outcomes[0].Segment != status.Segment {
			return l, fmt.Errorf("the archive's index lacks an outcome of segment %d", status.Segment)
		}
		if l.statuses[i], outcomes = outcomes[0], outcomes[1:]; l.statuses[i].Segment <= l.meta.Expired.Segment {
			l.statuses[i] = store.Status{}
		}
	}
	l.checked = checked
	return l, nil
}

func (s *server) read(ctx context.Context, keys []store.Key) ([]store.Status, error) {
	if len(keys) > builtin.MaxGroup {
		return nil, errTooMany
	}
	return member.WithQuorum(ctx, s.member, func(ctx context.Context, v *voter.Voter) ([]store.Status, error) {
		// An outcome is final until it expires, so only the other answers need a round among the stores.
		statuses, _, err := s.archive.Lookup(keys)
		expired, givenUp := v.Machine().Meta().Expired.Segment, s.archive.Keyring().GivenUp
		mayBeFree := func(s store.Status) bool { return s.Segment <= expired || givenUp.Frees(s.Segment) }
		if err == nil && !slices.ContainsFunc(statuses, mayBeFree) {
			return statuses, nil
		}
		return s.readLatest(ctx, v, keys)
	})
}

// readLatest is linearizable.
func (s *server) readLatest(ctx context.Context, v *voter.Voter, keys []store.Key) ([]store.Status, error) {
	if err := v.Sync(ctx); err != nil {
		return nil, err
	}
	l, err := s.lookUp(ctx, v, keys)
	return l.statuses, err
}

func allDecided(statuses []store.Status) bool {
	return !slices.ContainsFunc(statuses, func(s store.Status) bool { return s.State != store.Decided })
}

// archived returns the outcomes that this store has. Absent means nothing here.
func (s *server) archived(_ context.Context, keys []store.Key) ([]store.Status, error) {
	if len(keys) > builtin.MaxGroup {
		return nil, errTooMany
	}
	statuses, _, err := s.archive.Lookup(keys)
	return statuses, err
}
