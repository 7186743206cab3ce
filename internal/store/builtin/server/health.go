package server

import (
	"context"
	"errors"
	"time"

	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/internal/store/builtin"
	"github.com/sliceproof/sliceproof/internal/store/builtin/member"
	"github.com/sliceproof/sliceproof/internal/store/builtin/recovery"
	"github.com/sliceproof/sliceproof/internal/store/builtin/voter"
)

// health proves what it reports: it reads through a quorum, waits a moment for the archive
// to hold all that it read, and compares its state with the others'.
func (s *server) health(ctx context.Context, none builtin.None) (store.StoreHealth, error) {
	ctx, cancel := context.WithTimeout(ctx, 1500*time.Millisecond)
	defer cancel()
	record, standing := s.peers.Standing()
	h := store.StoreHealth{Name: s.name, Incarnation: record.Counter, Full: s.full(), Sound: s.syncer.Sound()}
	h.Phase, h.Detail = s.member.Phase()
	if errors.Is(standing, recovery.ErrSplit) {
		h.Detail = standing.Error()
	}
	if committed, err := s.member.Inventory(ctx, none); err == nil {
		h.Quorum, h.Detail = true, ""
		h.CaughtUp = s.syncer.AwaitAll(ctx, committed.Incarnation, committed.Inventory) == nil
		_, err := member.WithQuorum(ctx, s.member, func(ctx context.Context, v *voter.Voter) (builtin.None, error) {
			return none, s.member.CompareDigests(ctx, v)
		})
		if err != nil {
			h.Sound, h.Detail = false, err.Error()
		}
	}
	head, _ := s.archive.Head()
	h.Segments = head.Number
	return h, nil
}
