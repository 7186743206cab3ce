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
			accept := &state.AcceptJob{Epoch: v.Machine().Meta().Epoch, NewJob: j, NoteRefusal: true}
			// An upload that is gone stays so. Its pieces may be gone too, and the command will say what became of it.
			whole, err := query(ctx, s, func(view *state.View) (bool, error) { return view.HasUpload(j.Job.Upload) })
			if err != nil {
				return store.JobStatus{}, err
			}
			accept.Checked = v.Machine().Meta().Filed
			known, err := s.jobs(ctx, v, []store.Key{j.Job.Key})
			if first := known[j.Job.Key]; first != nil && !whole {
				return *first, nil
			} else if first != nil { // a late copy of this call could take the name once the first job has expired
				if _, err := s.dropUpload(ctx, store.Upload{Number: j.Job.Upload}); err != nil {
					return store.JobStatus{}, err
				}
				continue
			}
			if whole && err == nil {
				err = s.syncer.HoldPiecesOnMajority(ctx, store.PiecesOf([]store.JobStatus{{Job: j.Job}}))
			}
			if err != nil {
				return store.JobStatus{}, err
			}
			result, err := v.Propose(ctx, state.Command{AcceptJob: accept})
			if anotherWasFirst := result.Job != nil && result.Job.Upload != j.Job.Upload; !result.Refused && !anotherWasFirst {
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

// jobs returns those of some jobs that are known: to this store's own state, or else to its archive.
func (s *server) jobs(ctx context.Context, v *voter.Voter, keys []store.Key) (map[store.Key]*store.JobStatus, error) {
	var meta state.Meta
	known, err := voter.Read(v, func(view *state.View) (map[store.Key]*store.JobStatus, error) {
		meta = view.Meta
		return view.Jobs(keys)
	})
	for i := 0; i < len(keys) && err == nil && meta.Filed > meta.Expired.Segment; i++ {
		if known[keys[i]] == nil {
			known[keys[i]], err = s.syncer.FiledJob(ctx, meta.Filed, keys[i], meta.Expired.Segment)
		}
	}
	return known, err
}

func (s *server) job(ctx context.Context, key store.Key) (store.JobStatus, error) {
	return member.WithQuorum(ctx, s.member, func(ctx context.Context, v *voter.Voter) (none store.JobStatus, _ error) {
		if err := v.Sync(ctx); err != nil {
			return none, err
		}
		known, err := s.jobs(ctx, v, []store.Key{key})
		if known[key] == nil {
			return none, cmp.Or[error](err, store.ErrNotFound)
		}
		return *known[key], nil
	})
}

// wholeJob looks in this store's state, whether or not the store votes, and then in its archive.
func (s *server) wholeJob(ctx context.Context, key store.Key) (known builtin.WholeJob, err error) {
	if ended := s.member.Disk.EndedJobs(); ended != nil {
		known = builtin.WholeJob{Job: ended.Whole[key], Expired: ended.Expired}
	} else if v := s.member.Voter(); v != nil {
		err = v.Use(ctx, func(context.Context) (err error) {
			known, err = voter.Read(v, func(view *state.View) (builtin.WholeJob, error) {
				jobs, err := view.Jobs([]store.Key{key})
				return builtin.WholeJob{Job: jobs[key], Expired: view.Meta.Expired.Segment}, err
			})
			return err
		})
	}
	if err == nil && (known.Job == nil || !known.Job.Whole()) {
		known.Job, err = s.archive.FiledJob(0, key, known.Expired)
	}
	return known, err
}

func (s *server) cancelJob(ctx context.Context, c builtin.Cancellation) (store.JobStatus, error) {
	j, err := jobOf(s.propose(ctx, state.Command{CancelJob: &c}))
	if !errors.Is(err, store.ErrNotFound) {
		return j, err
	}
	if j, err = s.job(ctx, c.Job); err == nil && (j.Open() || !j.Accepted.Equal(c.Accepted)) { // the job may have been filed
		return store.JobStatus{}, store.ErrNotFound
	}
	return j, err
}

// listJobs merges the state's jobs with the archive's. The archive may be ahead, and so have some of the state's too, or later ones.
func (s *server) listJobs(ctx context.Context, l builtin.JobListing) ([]store.JobStatus, error) {
	var meta state.Meta
	jobs, err := query(ctx, s, func(view *state.View) ([]store.JobStatus, error) {
		meta = view.Meta
		return view.ListJobs(l)
	})
	if err != nil || meta.Filed <= meta.Expired.Segment {
		return jobs, err
	}
	if _, err := s.syncer.Reach(ctx, meta.Filed); err != nil {
		return nil, err
	}
	filed, err := s.archive.ListFiled(meta.Filed, l, meta.Expired.Segment)
	jobs = slices.DeleteFunc(append(jobs, filed...), func(j store.JobStatus) bool { return j.Number > meta.Jobs })
	slices.SortStableFunc(jobs, func(a, b store.JobStatus) int { return cmp.Compare(a.Number, b.Number) })
	jobs = slices.CompactFunc(jobs, func(a, b store.JobStatus) bool { return a.Number == b.Number })
	return jobs[:min(len(jobs), max(l.Limit, 0))], err
}

func (s *server) endedJobs(ctx context.Context, atLeast int) ([]store.JobStatus, error) {
	whole, err := query(ctx, s, (*state.View).WholeJobs)
	return store.ToFile(whole, atLeast), err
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
