package external

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/external/blobs"
	"github.com/sliceproof/sliceproof/internal/storage/store/sweep"
)

// jobCalls are those of store.Jobs.
type jobCalls struct {
	*ledger
	lost *lossWatch
}

func (s *jobCalls) BeginUpload(ctx context.Context, tenant string) (store.Upload, error) {
	u := store.UploadRecord{Upload: store.Upload{Tenant: tenant}, Pieces: map[store.Digest]int{}}
	var held holding
	err := s.decide(ctx, s.transactFor(tenant), func(t *txn) error {
		if held.jobs >= store.MaxOpenJobs {
			return store.ErrTooMuch
		}
		t.Jobs++
		u.Number = t.Jobs
		t.putUpload(&u)
		return nil
	}, held.read(tenant))
	return u.Upload, err
}

// decide runs a transaction whose function may refuse the call.
func (s *jobCalls) decide(ctx context.Context, run runner, f func(*txn) error, reads ...read) error {
	var verdict error
	err := run(ctx, func(t *txn) { verdict = f(t) }, reads...)
	return cmp.Or(err, verdict)
}

// PutPiece has the database name the piece before the bucket has it.
func (s *jobCalls) PutPiece(ctx context.Context, u store.Upload, data []byte) (store.Digest, error) {
	if len(data) > store.MaxPiece {
		return store.Digest{}, fmt.Errorf("%w: a piece of %d bytes", store.ErrInvalid, len(data))
	}
	hash := sha256.Sum256(data)
	var held holding
	var found []store.UploadRecord
	err := s.decide(ctx, s.transactFor(u.Tenant), func(t *txn) error {
		if len(found) == 0 {
			return store.ErrUploadGone
		}
		if held.bytes+int64(len(data)-found[0].Pieces[hash]) > store.MaxWaitingBytes {
			return store.ErrTooMuch
		}
		found[0].Pieces[hash] = len(data)
		t.putUpload(&found[0])
		return nil
	}, held.read(u.Tenant), readUpload(&found, u.Number))
	if err != nil {
		return store.Digest{}, err
	}
	return hash, retry(ctx, func() error { return s.bucket.Put(ctx, blobs.PieceName(hash), data) })
}

func (s *jobCalls) DropUpload(ctx context.Context, u store.Upload) error {
	return s.transact(ctx, func(t *txn) { t.Queue(dropUpload, u.Number) })
}

func (s *jobCalls) AcceptJob(ctx context.Context, j store.Job, v store.Version) (*store.JobStatus, error) {
	if err := store.CheckJob(j, v); err != nil {
		return nil, err
	}
	var held holding
	var upload []store.UploadRecord
	var active store.Active
	return s.withJob(ctx, j.Key, s.transactFor(j.Key.Tenant), func(t *txn, status *store.JobStatus) (*store.JobStatus, error) {
		if status != nil {
			if len(upload) > 0 { // a late copy of this call could take the name once the first job has expired
				t.Queue(dropUpload, j.Upload)
			}
			return status, nil
		}
		if len(upload) > 0 {
			status = upload[0].Accept(j, t.Expired)
		}
		switch {
		case v.Since == 0 || active.For(j.ModelName, j.Key.Tenant) != v:
			return nil, store.ErrSwitched
		case status == nil:
			return nil, store.ErrUploadGone
		case upload[0].Refused, held.jobs >= store.MaxOpenJobs:
			upload[0].Refused = true
			t.putUpload(&upload[0])
			return nil, store.ErrTooMuch
		}
		t.Queue(dropUpload, j.Upload)
		t.putJob(status)
		t.Changes++
		return status, nil
	}, held.read(j.Key.Tenant), readUpload(&upload, j.Upload), readActiveFor(&active, store.Header{Key: j.Key, ModelName: j.ModelName}))
}

func (s *jobCalls) Job(ctx context.Context, key store.Key) (*store.JobStatus, error) {
	return s.withJob(ctx, key, s.look, func(_ *txn, j *store.JobStatus) (*store.JobStatus, error) { return j, nil })
}

func (s *jobCalls) CancelJob(ctx context.Context, key store.Key, accepted time.Time) (*store.JobStatus, error) {
	return s.withJob(ctx, key, s.transactFor(key.Tenant), func(t *txn, j *store.JobStatus) (*store.JobStatus, error) {
		if j == nil || !j.Accepted.Equal(accepted) {
			return nil, store.ErrNotFound
		}
		if j.Open() && !j.Cancelled {
			j.Cancelled = true
			t.putJob(j)
			t.Changes++
		}
		return j, nil
	})
}

// withJob gives f a job's status in a transaction, or nil if there is none, and returns what f makes of it.
func (s *jobCalls) withJob(
	ctx context.Context, key store.Key, run runner, f func(*txn, *store.JobStatus) (*store.JobStatus, error), reads ...read,
) (status *store.JobStatus, _ error) {
	if err := s.noticeGoOnLately(ctx); err != nil {
		return nil, err
	}
	var known map[store.Key]*store.JobStatus
	var seen state
	err := s.decide(ctx, run, func(t *txn) (err error) {
		status, err = f(t, known[key])
		seen = t.state
		return err
	}, append(reads, readJobs(&known, []store.Key{key}))...)
	if err != nil || status == nil {
		return nil, cmp.Or(err, error(store.ErrNotFound))
	}
	if err := s.confirmJob(ctx, seen, status); err != nil {
		return nil, err
	}
	return status, nil
}

// markAll returns once the bucket has marked all that an answer from some state could show.
func (s *ledger) markAll(ctx context.Context, seen state) error {
	if err := s.ensureMarker(ctx, seen.Head); err != nil {
		return err
	}
	return s.markChanges(ctx, seen)
}

func (s *jobCalls) ListJobs(ctx context.Context, tenant string, after uint64, limit int) (jobs []store.JobStatus, _ error) {
	var seen state
	err := s.look(ctx, func(t *txn) { seen = t.state },
		readRecords(&jobs, `SELECT record FROM jobs WHERE tenant = $1 AND number > $2 ORDER BY number LIMIT $3`, []byte(tenant), after, limit))
	if err != nil {
		return nil, err
	}
	return jobs, s.markAll(ctx, seen)
}

func (s *jobCalls) Piece(ctx context.Context, _ string, hash store.Digest) (data []byte, _ error) {
	err := retry(ctx, func() (err error) {
		data, err = s.bucket.ReadPiece(ctx, hash)
		if s.lost.reportLoss(ctx, blobs.PieceName(hash), err); errors.Is(err, store.ErrNotFound) {
			return fmt.Errorf("the bucket lacks %s", blobs.PieceName(hash))
		}
		return err
	})
	return data, err
}

// bucketPieces is a sweep.Storage.
type bucketPieces struct {
	*blobs.Bucket
	*jobCalls
}

func (s bucketPieces) Named(ctx context.Context) (named sweep.Named, _ error) {
	var open []store.JobStatus
	var seen state
	err := s.look(ctx, func(t *txn) { seen = t.state }, readOpenJobs(&open), readRecords(&named.Uploads, `SELECT record FROM uploads`))
	if err != nil {
		return named, err
	}
	named.Pieces = store.PiecesOf(open)
	return named, s.ensureMarker(ctx, seen.Head) // or a database that went back could open lines again, unnoticed
}

// sweepPieces deletes from the bucket those that nothing names, until ctx ends.
func (s *ledger) sweepPieces(ctx context.Context) {
	sweeper := sweep.Sweeper{Storage: bucketPieces{s.bucket, &jobCalls{ledger: s}}}
	sweeper.Run(ctx, func(err error) { s.objects.log.Warn("can't delete the pieces that no job needs", "error", err) })
}
