package server

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"io/fs"
	"slices"

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/member"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/state"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/voter"
	"github.com/sliceproof/sliceproof/internal/storage/store/sweep"
)

func (s *server) beginUpload(ctx context.Context, tenant string) (store.Upload, error) {
	if err := s.checkRoom(ctx); err != nil {
		return store.Upload{}, err
	}
	result, err := s.propose(ctx, state.Command{Upload: &state.Upload{BeginFor: tenant}})
	return result.Upload, cmp.Or(err, result.Err)
}

// putPiece has the state name the piece before any archive has it.
func (s *server) putPiece(ctx context.Context, p builtin.NewPiece) (store.Digest, error) {
	if err := s.checkRoom(ctx); err != nil {
		return store.Digest{}, err
	}
	piece := &store.Piece{Hash: sha256.Sum256(p.Data), Bytes: len(p.Data)}
	result, err := s.propose(ctx, state.Command{Upload: &state.Upload{Number: p.Upload, Piece: piece}})
	if err := cmp.Or(err, result.Err); err != nil {
		return store.Digest{}, err
	}
	return piece.Hash, s.syncer.StagePieceOnMajority(ctx, p.Data)
}

func (s *server) dropUpload(ctx context.Context, u store.Upload) (builtin.None, error) {
	_, err := s.propose(ctx, state.Command{Upload: &state.Upload{Number: u.Number}})
	return builtin.None{}, err
}

// acceptJob names pieces that a majority hold, as linkFile does a file's blobs.
func (s *server) acceptJob(ctx context.Context, j builtin.NewJob) (store.JobStatus, error) {
	return member.WithQuorum(ctx, s.member, func(ctx context.Context, v *voter.Voter) (store.JobStatus, error) {
		for {
			accept := &state.AcceptJob{Epoch: v.Machine().Meta().Epoch, NewJob: j}
			// An upload that is gone stays so. Its pieces may be gone too, and the command will say what became of it.
			whole, err := query(ctx, s, func(view *state.View) (bool, error) {
				uploads, err := view.Uploads()
				return slices.ContainsFunc(uploads, func(u store.UploadRecord) bool { return u.Number == j.Job.Upload }), err
			})
			if whole && err == nil {
				err = s.syncer.HoldPiecesOnMajority(ctx, store.PiecesOf([]store.JobStatus{{Job: j.Job}}))
			}
			if err != nil {
				return store.JobStatus{}, err
			}
			if result, err := v.Propose(ctx, state.Command{AcceptJob: accept}); !result.Refused {
				return jobOf(result, err)
			}
		}
	})
}

func jobOf(result state.Result, err error) (store.JobStatus, error) {
	if err := cmp.Or(err, result.Err); err != nil {
		return store.JobStatus{}, err
	}
	return *result.Job, nil
}

func (s *server) job(ctx context.Context, key store.Key) (store.JobStatus, error) {
	return query(ctx, s, func(view *state.View) (store.JobStatus, error) { return view.Job(key) })
}

func (s *server) cancelJob(ctx context.Context, key store.Key) (store.JobStatus, error) {
	return jobOf(s.propose(ctx, state.Command{CancelJob: &key}))
}

func (s *server) listJobs(ctx context.Context, l builtin.JobListing) ([]store.JobStatus, error) {
	return query(ctx, s, func(view *state.View) ([]store.JobStatus, error) { return view.ListJobs(l) })
}

// sweepPieces deletes this store's copies of the pieces that nothing names, until ctx ends.
func (s *server) sweepPieces(ctx context.Context) {
	sweeper := sweep.Sweeper{Storage: ownPieces{s}}
	sweeper.Run(ctx, func(err error) {
		if _, fromDisk := errors.AsType[*fs.PathError](err); fromDisk { // a lack of quorum is logged elsewhere
			s.log.Warn("can't delete a job's piece", "error", err)
		}
	})
}

// ownPieces is a sweep.Storage.
type ownPieces struct{ *server }

func (s ownPieces) ListPieces(context.Context) ([]store.Digest, error) {
	return s.archive.ListPieces(), nil
}

func (s ownPieces) Named(ctx context.Context) (sweep.Named, error) {
	return query(ctx, s.server, func(view *state.View) (sweep.Named, error) {
		if view.Meta.Stop != (state.Stop{}) {
			return sweep.Named{}, store.ErrWentBack // and a later state, which names more, may yet be found
		}
		pieces, unread := view.Pieces()
		uploads, err := view.Uploads()
		return sweep.Named{Pieces: pieces, Uploads: uploads}, cmp.Or(unread, err)
	})
}

func (s ownPieces) DeletePiece(_ context.Context, hash store.Digest) error {
	return s.archive.DeletePiece(hash)
}

func (s ownPieces) DropUpload(ctx context.Context, u store.Upload) error {
	_, err := s.dropUpload(ctx, u)
	return err
}
