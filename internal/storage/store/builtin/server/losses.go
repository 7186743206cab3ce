package server

// This file answers the calls in builtin/losses.go.

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/archive"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/state"
)

func (s *server) lacking(ctx context.Context, q builtin.HeadingsQuery) ([]store.LostSegment, error) {
	if err := store.CheckHeadings(q.First, q.Count); err != nil {
		return nil, err
	}
	return s.archive.Lacking(ctx, q.First, q.First+uint64(q.Count)-1)
}

// salvage falls back on the state, which has the IDs of the latest segments. A store whose index stops at the segment may be unable to vote.
func (s *server) salvage(ctx context.Context, h store.Heading) (builtin.Salvage, error) {
	found, err := s.archive.Salvage(ctx, h)
	if found.HasIDs = found.Complete; err != nil || found.HasCopy || found.Complete || found.Pending || s.member.Voter() == nil {
		return found, err
	}
	return query(ctx, s, func(view *state.View) (_ builtin.Salvage, err error) {
		found.Remains.Keys, found.HasIDs, err = view.DecidedBy(h.Number)
		found.AskedState = true
		// The state does not keep the names that a filing took from it. Those whose lines are lost too become free.
		mayHaveFiled := h.MayFile() && len(found.Remains.Keys) == 0 && h.Number <= view.Meta.Filed
		found.HasIDs = found.HasIDs && !mayHaveFiled || h.Number <= view.Meta.Expired.Segment // which were free already
		return found, err
	})
}

func (s *server) lackingPieces(_ context.Context, pieces []store.Digest) (lacking []store.Digest, _ error) {
	for _, hash := range pieces {
		if _, err := s.archive.Blob(hash); errors.Is(err, archive.ErrMissing) {
			lacking = append(lacking, hash)
		} else if err != nil {
			return nil, err
		}
	}
	return lacking, nil
}

// bury needs no vote, since a store may be waiting for that very segment to join.
func (s *server) bury(_ context.Context, r store.Remains) (none builtin.None, _ error) {
	if !s.syncer.Wanted().Keyring.GivenUp.Has(r.Heading.Number) {
		return none, fmt.Errorf("this store has not heard that segment %d is given up", r.Heading.Number)
	}
	return none, s.archive.Bury(r)
}

// adopt gives a lost record to each job that a lost segment may have filed.
func (s *server) adopt(ctx context.Context, segment uint64) (none builtin.None, _ error) {
	meta, err := query(ctx, s, func(view *state.View) (state.Meta, error) { return view.Meta, nil })
	if err != nil || segment == 0 || segment > meta.Filed {
		return none, err
	}
	orphans, err := s.syncer.Orphans(ctx, segment-1, segment-1, meta.Reach, meta.Expired.Segment)
	if err != nil {
		return none, err
	}
	// A job that the state has now may be filed before the command is applied, and must not get a second record then.
	orphans, err = query(ctx, s, func(view *state.View) ([]store.JobStatus, error) {
		return slices.DeleteFunc(orphans, func(j store.JobStatus) bool {
			_, unknown := view.Job(j.Key)
			filed, _ := s.archive.FiledJob(0, j.Key, meta.Expired.Segment)
			return unknown == nil || filed != nil
		}), nil
	})
	if err == nil && len(orphans) > 0 {
		_, err = s.propose(ctx, state.Command{GiveUp: &state.GiveUp{Orphans: orphans}})
	}
	return none, err
}

func (s *server) giveUpJobs(ctx context.Context, lost []store.Digest) (builtin.None, error) {
	_, err := s.propose(ctx, state.Command{GiveUp: &state.GiveUp{Pieces: lost}})
	return builtin.None{}, err
}
