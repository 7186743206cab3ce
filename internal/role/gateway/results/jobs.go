package results

import (
	"context"
	"hash/maphash"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/role/gateway/limit"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// AwaitLine reads a job's status again, and whenever it may have new outcomes, until a line is decided, the job has ended,
// or the time is up. If the job expires meanwhile it returns store.ErrNotFound, though another may have its name.
func (r *Reader) AwaitLine(ctx context.Context, job *store.JobStatus, line int, until time.Time) (*store.JobStatus, error) {
	key, number := job.Key, job.Number
	err := r.readAsLogGrows(ctx, r.interestIn(key.Tenant, []string{key.ID}), until, func(ctx context.Context) (_ bool, err error) {
		if job, err = r.Stores.Job(ctx, key); err == nil && job.Number != number {
			err = store.ErrNotFound
		}
		return err == nil && (!job.Open() || job.Decided(line)), err
	})
	return job, err
}

// A lineIndex has a hash of each of a job's IDs, in the order of the lines. The stores keep no such index, since few callers ask for one line.
type lineIndex struct {
	hashes []uint32
	// givenUp are the segments whose lines it lacks, and which may come back.
	givenUp []uint64
}

// A jobNumber names a job for good, whereas its name may be used again. After a go-on, two tenants' jobs may have one number.
type jobNumber struct {
	tenant string
	number uint64
}

var lineSeed = maphash.MakeSeed()

// hashLine is never 0, which stands for a line that is gone.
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
		i := slices.Index(index.hashes[after:], hashLine(key.ID))
		if i < 0 {
			return r.lineAmong(ctx, key, index.givenUp)
		}
		after += i + 1
		if status, err := r.lineIfAt(ctx, job, key, after); err != nil || status.Header.Key == key {
			return after, status, err
		}
	}
}

// lineAmong is Line for the segments that were given up when the job's index was made. While any still is, the job may have had the ID.
func (r *Reader) lineAmong(ctx context.Context, key store.Key, segments []uint64) (number int, status store.Status, lost error) {
	ctx, cancel := context.WithTimeout(ctx, limit.StoreTime)
	defer cancel()
	for _, in := range segments {
		gap, err := r.visit(ctx, key.Tenant, in, func(s *segment) error {
			row, err := s.Find(key)
			if row != nil {
				number, status = row.Line, row.Status(in)
			}
			return err
		})
		if err != nil || number > 0 {
			return number, status, err
		}
		if gap == store.ErrGivenUp {
			lost = gap
		}
	}
	return 0, status, lost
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
			first, lines, err := r.pieceAround(ctx, job, number)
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
			return index, 512 + 4*len(index.hashes) + 8*len(index.givenUp), err
		})
	}
	if r.lineIndexes.Has(key) {
		return get(ctx)
	}
	return r.indexing.Do(ctx, job.Key.Tenant, key, get)
}

func (r *Reader) indexLines(ctx context.Context, job *store.JobStatus) (index lineIndex, _ error) {
	count := job.Lines
	for _, run := range job.Runs { // since a lost job may not know how many lines it had
		count = max(count, run.End()-1)
	}
	index.hashes = make([]uint32, count)
	enter := func(first int, lines []store.Status) {
		for i, status := range lines {
			index.hashes[first+i-1] = hashLine(status.Header.Key.ID)
		}
	}
	for line := 1; line <= count; line++ {
		switch {
		case index.hashes[line-1] != 0:
		case job.Decided(line):
			for e, err := range r.Runs(ctx, job, line, func(store.Run) error { return nil }) {
				if err != nil {
					return index, err
				}
				if e.Gap == store.ErrGivenUp && !slices.Contains(index.givenUp, e.Run.Segment) {
					index.givenUp = append(index.givenUp, e.Run.Segment)
				}
				enter(e.Run.First, e.Lines)
				line = e.Run.End() - 1
			}
		case !job.Lost:
			first, lines, err := r.pieceAround(ctx, job, line)
			if err != nil {
				return index, err
			}
			enter(first, lines)
		}
	}
	return index, nil
}

// pieceAround returns the lines of an undecided line's piece, all as open, and the number of the first.
func (r *Reader) pieceAround(ctx context.Context, job *store.JobStatus, line int) (first int, lines []store.Status, _ error) {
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
