package results

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/role/gateway/limit"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// AwaitLine reads a job's status again, and whenever its tenant has new outcomes, until a line is decided, the job has ended,
// or the time is up. If the job expires meanwhile it returns store.ErrNotFound, though another may have its name.
func (r *Reader) AwaitLine(ctx context.Context, job *store.JobStatus, line int, until time.Time) (*store.JobStatus, error) {
	key, number := job.Key, job.Number
	err := r.AwaitTenant(ctx, key.Tenant, until, func(ctx context.Context) (_ bool, err error) {
		if job, err = r.Stores.Job(ctx, key); err == nil && job.Number != number {
			err = store.ErrNotFound
		}
		return err == nil && (!job.Open() || job.Decided(line)), err
	})
	return job, err
}

// A lineIndex has a hash of each of a job's IDs, in the order of the lines. The stores keep no such index, since few callers ask for one line.
type lineIndex []uint32

// A jobNumber names a job for good, whereas its name may be used again. After a go-on, two tenants' jobs may have one number.
type jobNumber struct {
	tenant string
	number uint64
}

var lineSeed = maphash.MakeSeed()

// lostLine is in the place of a line whose segment has been given up. It is no ID's hash.
const lostLine = 2

func hashLine(id string) uint32 { return uint32(maphash.String(lineSeed, id)) | 1 }

// lineIndexTime allows for reading all of a large job's segments and pieces. The reading outlasts a caller who gives up.
const lineIndexTime = 5 * time.Minute

// Line returns the number and the status of the line that has some key, or 0 if the job has none. A lost job has only its decided lines.
func (r *Reader) Line(ctx context.Context, job *store.JobStatus, key store.Key) (int, store.Status, error) {
	index, err := r.lineIndex(ctx, job)
	if err != nil {
		return 0, store.Status{}, err
	}
	for after := 0; ; {
		i := slices.Index(index[after:], hashLine(key.ID))
		if i < 0 && slices.Contains(index, lostLine) { // so the job may have had that ID
			return 0, store.Status{}, store.ErrGivenUp
		} else if i < 0 {
			return 0, store.Status{}, nil
		}
		after += i + 1
		if status, err := r.lineIfAt(ctx, job, key, after); err != nil || status.Header.Key == key {
			return after, status, err
		}
	}
}

// lineIfAt returns a line's status if it has that number. Otherwise it may return any other.
func (r *Reader) lineIfAt(ctx context.Context, job *store.JobStatus, key store.Key, number int) (status store.Status, _ error) {
	ctx, cancel := context.WithTimeout(ctx, limit.StoreTime)
	defer cancel()
	run, decided := job.Run(number)
	if !decided && job.Lost {
		return status, nil
	} else if !decided {
		err := r.finding.Do(ctx, key.Tenant, func() error {
			if err := r.finders.Acquire(ctx, 1); err != nil {
				return err
			}
			defer r.finders.Release(1)
			first, lines, err := r.linesAround(ctx, job, number)
			if err == nil {
				status = lines[number-first]
			}
			return err
		})
		return status, err
	}
	s, err := r.segment(ctx, key.Tenant, run.Segment)
	if err != nil {
		return status, err
	}
	row, err := s.Find(key)
	if row != nil {
		status = row.Status(run.Segment)
	}
	return status, err
}

func (r *Reader) lineIndex(ctx context.Context, job *store.JobStatus) (lineIndex, error) {
	key := jobNumber{job.Key.Tenant, job.Number}
	get := func(ctx context.Context) (lineIndex, error) {
		return r.lineIndexes.Get(ctx, key, func(ctx context.Context) (lineIndex, int, error) {
			index, err := r.indexLines(ctx, job)
			return index, 512 + 4*len(index), err
		})
	}
	if r.lineIndexes.Has(key) {
		return get(ctx)
	}
	return r.indexing.Do(ctx, job.Key.Tenant, key, get)
}

func (r *Reader) indexLines(ctx context.Context, job *store.JobStatus) (lineIndex, error) {
	count := job.Lines
	for _, run := range job.Runs { // since a lost job may not know how many lines it had
		count = max(count, run.End()-1)
	}
	index, known := make(lineIndex, count), make([]bool, count)
	for i := range index {
		if known[i] || job.Lost && !job.Decided(i+1) {
			continue
		}
		first, lines, err := r.linesAround(ctx, job, i+1)
		if run, decided := job.Run(i + 1); decided && (errors.Is(err, store.ErrExpired) || errors.Is(err, store.ErrGivenUp)) {
			if errors.Is(err, store.ErrGivenUp) {
				index[i] = lostLine
			}
			copy(known[run.First-1:], slices.Repeat([]bool{true}, run.Count))
			continue
		}
		if err != nil {
			return nil, err
		}
		for j, status := range lines {
			index[first+j-1], known[first+j-1] = hashLine(status.Header.Key.ID), true
		}
	}
	return index, nil
}

// linesAround returns the statuses of a line's run, or else of its piece, and the number of the first.
func (r *Reader) linesAround(ctx context.Context, job *store.JobStatus, line int) (first int, lines []store.Status, err error) {
	if run, decided := job.Run(line); decided {
		lines, err = r.Run(ctx, job.Key, run)
		return run.First, lines, err
	}
	ctx, cancel := context.WithTimeout(ctx, limit.StoreTime)
	defer cancel()
	piece, _ := job.Piece(line)
	data, err := r.Stores.Piece(ctx, job.Key.Tenant, piece.Hash)
	if err != nil {
		return 0, nil, err
	}
	requests, err := job.Requests(piece, data)
	for _, request := range requests {
		lines = append(lines, store.Status{State: store.Open, Header: request.Header, Accepted: request.Accepted})
	}
	return piece.First, lines, err
}

// Run returns the statuses of some consecutive lines of a job that one segment decides.
func (r *Reader) Run(ctx context.Context, job store.Key, run store.Run) ([]store.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, limit.StoreTime)
	defer cancel()
	s, err := r.segment(ctx, job.Tenant, run.Segment)
	if err != nil {
		return nil, err
	}
	rows, err := s.Rows(job.Tenant)
	lines := make([]store.Status, run.Count)
	for i := range rows {
		if row := &rows[i]; row.Line >= run.First && row.Line < run.End() && row.Header.Key.Job() == job {
			lines[row.Line-run.First] = row.Status(run.Segment)
		}
	}
	for i := 0; i < len(lines) && err == nil; i++ {
		if !lines[i].Known() {
			err = fmt.Errorf("segment %d lacks line %d of a job", run.Segment, run.First+i)
		}
	}
	return lines, err
}
