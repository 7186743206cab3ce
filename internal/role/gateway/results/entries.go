package results

// An outcome that was decided may be gone: it has expired, its tenant has been erased, or the operator has given up its segment, which may
// yet come back. Whoever reads more than one outcome goes through the log as entries, and so meets each of those as a gap. A gap ends the
// claims that were in it, and never the listing, the job or the wait. A segment that merely can't be read now is an error.

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/role/gateway/limit"
	"github.com/sliceproof/sliceproof/internal/storage/body"
	"github.com/sliceproof/sliceproof/internal/storage/keyring"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// An Entry is a tenant's part of a segment, or the gap where that was.
type Entry struct {
	// Gap is store.ErrExpired, keyring.ErrErased or store.ErrGivenUp, or else nil.
	Gap  error
	Rows []body.Row
	Time time.Time
}

// GapOf returns the Gap that an error shows, or nil.
func GapOf(err error) error {
	for _, gap := range []error{store.ErrExpired, keyring.ErrErased, store.ErrGivenUp} {
		if errors.Is(err, gap) {
			return gap
		}
	}
	return nil
}

// visit gives read a segment, or returns the gap. A segment's rows are opened only as they are read, so read may meet a gap too.
func (r *Reader) visit(ctx context.Context, tenant string, number uint64, read func(*segment) error) (gap, _ error) {
	s, err := r.segment(ctx, tenant, number)
	if err == nil {
		err = read(s)
	}
	if gap := GapOf(err); gap != nil {
		return gap, nil
	}
	return nil, err
}

// Positions yields those of a tenant's segments from one on, and asks the stores for so many at once. An error ends them.
func (r *Reader) Positions(ctx context.Context, tenant string, from store.Position, atOnce int) iter.Seq2[store.Position, error] {
	return func(yield func(store.Position, error) bool) {
		for more := true; more; {
			asking, cancel := context.WithTimeout(ctx, limit.StoreTime)
			positions, err := r.Stores.Positions(asking, tenant, from, atOnce)
			if cancel(); err != nil {
				yield(from, err)
				return
			}
			for _, p := range positions {
				if !yield(p, nil) {
					return
				}
				from = store.Position{Time: p.Time, Segment: p.Segment + 1}
			}
			more = len(positions) == atOnce
		}
	}
}

// Entry reads a tenant's part of a segment.
func (r *Reader) Entry(ctx context.Context, tenant string, number uint64) (e Entry, err error) {
	e.Gap, err = r.visit(ctx, tenant, number, func(s *segment) (err error) {
		e.Time = s.Time
		e.Rows, err = s.Rows(tenant)
		return err
	})
	return e, err
}

// A RunEntry has the Lines of a job's Run, or a Gap.
type RunEntry struct {
	Run   store.Run
	Gap   error
	Lines []store.Status
}

// Runs yields a job's decided lines from one on, up to the first that is undecided. before is called before each run is read.
// An error ends them.
func (r *Reader) Runs(ctx context.Context, job *store.JobStatus, line int, before func(store.Run) error) iter.Seq2[RunEntry, error] {
	return func(yield func(RunEntry, error) bool) {
		gaps := map[uint64]error{} // since a segment may have thousands of the job's runs
		var expired store.Position // so that the segments up to there need not be read
		for run, decided := job.Run(line); decided; run, decided = job.Run(line) {
			run.Span, line = store.Span{First: line, Count: run.End() - line}, run.End()
			e, err := RunEntry{Run: run, Gap: gaps[run.Segment]}, before(run)
			if run.Segment <= expired.Segment {
				e.Gap = store.ErrExpired
			} else if e.Gap == nil && err == nil {
				e, err = r.run(ctx, job.Key, run)
				if gaps[run.Segment] = e.Gap; e.Gap == store.ErrExpired {
					expired = r.expired(ctx)
				}
			}
			if !yield(e, err) || err != nil {
				return
			}
		}
	}
}

// expired returns the zero value if the stores don't answer.
func (r *Reader) expired(ctx context.Context) store.Position {
	ctx, cancel := context.WithTimeout(ctx, limit.StoreTime)
	defer cancel()
	expired, _ := r.Stores.Expired(ctx)
	return expired
}

// run reads some consecutive lines of a job that one segment decides.
func (r *Reader) run(ctx context.Context, job store.Key, run store.Run) (RunEntry, error) {
	ctx, cancel := context.WithTimeout(ctx, limit.StoreTime)
	defer cancel()
	e, err := r.Entry(ctx, job.Tenant, run.Segment)
	if err != nil || e.Gap != nil {
		return RunEntry{Run: run, Gap: e.Gap}, err
	}
	lines := make([]store.Status, run.Count)
	for i := range e.Rows {
		if row := &e.Rows[i]; row.Line >= run.First && row.Line < run.End() && row.Header.Key.Job() == job {
			lines[row.Line-run.First] = row.Status(run.Segment)
		}
	}
	if i := slices.IndexFunc(lines, func(line store.Status) bool { return !line.Known() }); i >= 0 {
		err = fmt.Errorf("segment %d lacks line %d of a job", run.Segment, run.First+i)
	}
	return RunEntry{Run: run, Lines: lines}, err
}

// placeOnly is the status of a request that a search has found in a given-up segment. It has no row, and of its header only the key.
func placeOnly(segment uint64, key store.Key) store.Status {
	status := store.DecidedIn(segment, key)
	status.Row = -1
	return status
}

func isPlaceOnly(s store.Status) bool { return s.Row < 0 }
