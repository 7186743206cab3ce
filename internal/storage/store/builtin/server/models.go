package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/consensus"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/copies"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/member"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/state"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/voter"
	"github.com/sliceproof/sliceproof/internal/storage/store/sweep"
)

func (s *server) putBlob(ctx context.Context, data []byte) (builtin.None, error) {
	if err := s.checkRoom(ctx); err != nil {
		return builtin.None{}, err
	}
	return builtin.None{}, s.syncer.StageOnMajority(ctx, copies.Staging{Data: data})
}

// linkFile names blobs that a majority hold, as finish does a segment.
func (s *server) linkFile(ctx context.Context, list builtin.FileBlobs) (builtin.None, error) {
	return member.WithQuorum(ctx, s.member, func(ctx context.Context, v *voter.Voter) (none builtin.None, _ error) {
		for {
			link := &state.Link{Epoch: v.Machine().Meta().Epoch, List: list, NoteReplaced: true}
			if err := s.syncer.HoldOnMajority(ctx, list.Blobs); err != nil && !isDropped(v, list.File) {
				return none, err
			}
			result, err := v.Propose(ctx, state.Command{Link: link})
			if !result.Refused {
				return none, err
			}
		}
	})
}

// isDropped reports whether a retirement has overtaken a file's upload. The state will not keep that file, and sweepWeights may have deleted its blobs already.
func isDropped(v *voter.Voter, file store.ModelKey) bool {
	catalog, err := voter.Read(v, (*state.View).Catalog)
	return err == nil && catalog.Lives[file.Model].Drops(file.Name)
}

// listFile falls back on the archive's own list, since an outcome is of no use
// without its model's card. Only a quorum can say that there is no such file.
func (s *server) listFile(ctx context.Context, name store.ModelKey) ([]store.Digest, error) {
	blobs, err := query(ctx, s, func(view *state.View) ([]store.Digest, error) { return view.File(name) })
	if err != nil && !errors.Is(err, store.ErrNotFound) {
		for _, list := range s.syncer.Wanted().Files {
			if list.File == name {
				return list.Blobs, nil
			}
		}
	}
	return blobs, err
}

func (s *server) getBlob(_ context.Context, hash store.Digest) ([]byte, error) {
	return s.archive.Blob(hash)
}

func (s *server) cached(ctx context.Context, value builtin.CachedValue) ([]byte, error) {
	if len(value.Data) == 0 {
		read := func(view *state.View) ([]byte, error) { return view.Cached(value.Name) }
		data, err := query(ctx, s, read)
		// The values of no model are the transparency log's, without which an outcome can't be proved. Each is named by a
		// hash that fixes it, and is computed again if it is absent, so an old state will do.
		if errors.Is(err, consensus.ErrNoLeader) && value.Name.Model == (store.Digest{}) {
			return member.ReadStale(ctx, s.member, read)
		}
		return data, err
	}
	_, err := s.propose(ctx, state.Command{Cached: &value})
	return nil, err
}

// catalog makes an update, if there is one, and returns the catalog after it.
func (s *server) catalog(ctx context.Context, u builtin.CatalogUpdate) (store.Catalog, error) {
	if u.Name != "" {
		result, err := s.propose(ctx, state.Command{Catalog: &u})
		if result.Overtaken {
			err = store.ErrSwitched
		} else if result.Refused {
			err = fmt.Errorf("%w: %x has not been published as %q", store.ErrNotFound, u.Model, u.Name)
		}
		if err != nil {
			return store.Catalog{}, err
		}
	}
	return query(ctx, s, (*state.View).Catalog)
}

func (s *server) tokens(ctx context.Context, changes store.Tokens) (store.Tokens, error) {
	if !changes.Empty() {
		if _, err := s.propose(ctx, state.Command{Tokens: &changes}); err != nil {
			return store.Tokens{}, err
		}
	}
	return query(ctx, s, (*state.View).Tokens)
}

// elect writes only for a request that may win. Every scheduler that is not elected asks all the time.
func (s *server) elect(ctx context.Context, request store.ElectRequest) (store.LeaderRecord, error) {
	// A request that would win by this store's own state goes straight into the log, which decides it anyway. That saves a takeover a Sync.
	known, unread := member.ReadStale(ctx, s.member, (*state.View).Leader)
	if _, seemsToWin := request.Wins(known); request.Stale != store.NeverStale && (unread != nil || !seemsToWin) {
		current, err := query(ctx, s, (*state.View).Leader)
		if _, wins := request.Wins(current); err != nil || !wins {
			return current, err
		}
	}
	result, err := s.propose(ctx, state.Command{Elect: &request})
	return result.Leader, err
}

func (s *server) changeLife(ctx context.Context, change store.LifeChange) (builtin.None, error) {
	result, err := s.propose(ctx, state.Command{Life: &change})
	return builtin.None{}, cmp.Or(err, result.Err)
}

// sweepWeights deletes this store's copies of the retired versions' blobs, until ctx ends.
func (s *server) sweepWeights(ctx context.Context) {
	for process.Sleep(ctx, sweep.Period/3) {
		// An old state will do: it has only what was committed, and a blob that is dropped stays so.
		dropped, err := member.ReadStale(ctx, s.member, (*state.View).DroppedBlobs)
		if err != nil {
			continue
		}
		for _, hash := range dropped {
			if err := s.archive.DeleteBlob(hash); err != nil {
				s.log.Warn("can't delete a retired version's weights", "error", err)
			}
		}
	}
}
