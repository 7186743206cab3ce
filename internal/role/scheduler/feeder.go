package scheduler

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/command"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/queue"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// A feeder tells the planner of the open jobs, and loads their lines when it asks for them. So a line takes no memory
// while it waits. Its methods need the term's lock, unless they say otherwise.
type feeder struct {
	*tenure
	step     stepper
	library  *library
	requests map[queue.Key]*store.Request // the term's, to which it adds the lines that it has loaded

	jobs  map[queue.Key]*job
	lines int // in requests
}

// A job is an open one, and what has been loaded of it.
type job struct {
	store.JobStatus
	planned queue.Job                         // with its times on the planner's clock
	loaded  map[store.Digest][]*store.Request // by piece, the lines that have no outcome
	failed  map[store.Digest]int              // by piece, the reads that have failed
}

// inTurn lists its pieces with those that have failed last, so that a lost one holds up no other.
func (j *job) inTurn() []store.Piece {
	return slices.SortedStableFunc(slices.Values(j.Pieces), func(a, b store.Piece) int { return j.failed[a.Hash] - j.failed[b.Hash] })
}

// unloaded counts a piece's lines that have no outcome, and are not loaded.
func (j *job) unloaded(p store.Piece) int { return j.Undecided(p.Span) - len(j.loaded[p.Hash]) }

// A load is the lines of one piece.
type load struct {
	job   store.Job
	piece store.Piece
	lines []store.Request // nil until it has been read
}

// A feeder reads piecesAtOnce for one job, and gives them pieceTime.
const piecesAtOnce, pieceTime = 4, 30 * time.Second

// apply takes the stores' news, which may be nil. agreed is now, by the wall clock.
func (f *feeder) apply(p *plan.Planner, now, agreed time.Time, news *store.JobNews) {
	if news == nil {
		return
	}
	for _, status := range news.Changed {
		key := planKey(status.Key)
		if f.jobs[key] == nil {
			accepted, due := planTimes(now, agreed, status.Accepted, status.Due)
			planned := queue.Job{Key: key, Model: service.QueueOf(status.Model, status.Length), Class: status.Class, Accepted: accepted, Due: due, Expires: status.Expires}
			for _, piece := range status.Pieces {
				planned.InputBytes = max(planned.InputBytes, piece.Bytes/max(1, piece.Count))
			}
			f.jobs[key] = &job{planned: planned, loaded: map[store.Digest][]*store.Request{}, failed: map[store.Digest]int{}}
		}
		j := f.jobs[key]
		j.JobStatus = status
		p.Decide(now, f.forget(j, func(r *store.Request) bool { return j.Decided(r.Line) })...)
		p.SetJob(now, f.describe(j))
	}
	slices.Sort(news.Open)
	for key, j := range f.jobs {
		if _, open := slices.BinarySearch(news.Open, j.Number); !open {
			p.Decide(now, f.forget(j, func(*store.Request) bool { return true })...)
			p.SetJob(now, j.planned)
			delete(f.jobs, key)
		}
	}
}

// forget lets go of some of a job's loaded lines, and returns them.
func (f *feeder) forget(j *job, ended func(*store.Request) bool) (keys []queue.Key) {
	for piece, lines := range j.loaded {
		j.loaded[piece] = slices.DeleteFunc(lines, func(r *store.Request) bool {
			if !ended(r) {
				return false
			}
			keys = append(keys, planKey(r.Header.Key))
			return true
		})
	}
	for _, key := range keys {
		delete(f.requests, key)
	}
	f.lines -= len(keys)
	return keys
}

// unload carries out that command.
func (f *feeder) unload(c command.Unload) {
	lines, jobs := map[*store.Request]bool{}, map[*job]bool{}
	for _, key := range c.Keys {
		r := f.requests[key]
		lines[r], jobs[f.jobs[planKey(r.Header.Key.Job())]] = true, true
	}
	for j := range jobs {
		f.forget(j, func(r *store.Request) bool { return lines[r] })
	}
}

// describe returns a job as the planner is to know it, and has the library find its version.
func (f *feeder) describe(j *job) queue.Job {
	f.library.version(j.Model)
	planned := j.planned
	planned.Cancelled = j.Cancelled
	for _, piece := range j.Pieces {
		planned.Unloaded += j.unloaded(piece)
	}
	return planned
}

// feed carries out that command.
func (f *feeder) feed(c command.Feed) {
	var loads []load
	ended := queue.Job{Key: c.Job}
	if j := f.jobs[c.Job]; j != nil {
		ended = j.planned
		for _, piece := range j.inTurn() {
			if lines := j.unloaded(piece); lines > 0 && len(loads) < piecesAtOnce && (c.Lines > 0 || loads == nil) {
				loads, c.Lines = append(loads, load{job: j.Job, piece: piece}), c.Lines-lines
			}
		}
	}
	go func() {
		ctx, cancel := context.WithTimeout(f.ctx, pieceTime)
		defer cancel()
		if err := f.read(ctx, loads); err != nil && f.ctx.Err() == nil {
			if f.logLimiter.Allow() {
				f.Log.Error("can't read a job's lines", "tenant", c.Job.Tenant, "error", err)
			}
			process.Sleep(f.ctx, time.Second)
		}
		if f.ctx.Err() != nil {
			return
		}
		f.step(func(p *plan.Planner, now time.Time) {
			f.accept(p, now, loads)
			if j := f.jobs[c.Job]; j != nil {
				p.Fed(now, f.describe(j))
			} else {
				p.Fed(now, ended)
			}
		})
	}()
}

// read fills in the lines of as many loads as it can. It needs no lock.
func (f *feeder) read(ctx context.Context, loads []load) error {
	var reading errgroup.Group
	reading.SetLimit(piecesAtOnce)
	for i, l := range loads {
		reading.Go(func() error {
			data, err := f.Store.Piece(ctx, l.job.Key.Tenant, l.piece.Hash)
			if err == nil {
				loads[i].lines, err = l.job.Requests(l.piece, data)
			}
			return err
		})
	}
	return reading.Wait()
}

// accept gives the planner the lines that have been read, unless they have been decided meanwhile.
func (f *feeder) accept(p *plan.Planner, now time.Time, loads []load) {
	for _, l := range loads {
		j := f.jobs[planKey(l.job.Key)]
		if j == nil || j.Upload != l.job.Upload {
			continue
		}
		if l.lines == nil {
			j.failed[l.piece.Hash]++
			continue
		}
		open, v := j.loaded[l.piece.Hash], f.library.version(j.Model)
		var planned []queue.Request
		for i := range l.lines {
			r, of := &l.lines[i], j.planned
			if key := planKey(r.Header.Key); !j.Decided(r.Line) && f.requests[key] == nil {
				f.requests[key], open = r, append(open, r)
				planned = append(planned, queue.Request{
					Key: key, Job: of.Key.ID, Model: v.queueOf(r.Codes), Class: of.Class, Accepted: of.Accepted, Due: of.Due, Expires: of.Expires,
				})
			}
		}
		j.loaded[l.piece.Hash], f.lines = open, f.lines+len(planned)
		p.Accept(now, planned...)
	}
}

// readRecorded reads the pieces that a listing's batches need, and returns a function that gives their lines to a planner
// which has had the listing. It needs no lock. A batch whose piece can't be read in time is dropped.
func (f *feeder) readRecorded(ctx context.Context, listing store.Change, reading *sync.WaitGroup) func(*plan.Planner, time.Time) {
	needed := map[store.Digest]bool{}
	for _, b := range listing.Batches {
		for _, hash := range b.Pieces {
			needed[hash] = true
		}
	}
	var loads []load
	for _, j := range cmp.Or(listing.Jobs, new(store.JobNews)).Changed {
		for _, piece := range j.Pieces {
			if needed[piece.Hash] {
				loads = append(loads, load{job: j.Job, piece: piece})
			}
		}
	}
	reading.Go(func() { f.read(ctx, loads) })
	return func(p *plan.Planner, now time.Time) {
		f.accept(p, now, loads)
		for _, j := range f.jobs {
			p.SetJob(now, f.describe(j))
		}
	}
}

// piecesOf lists the pieces that have lines among some requests.
func (f *feeder) piecesOf(requests []*store.Request) (pieces []store.Digest) {
	for _, r := range requests {
		if r.Line == 0 {
			continue
		}
		if j := f.jobs[planKey(r.Header.Key.Job())]; j != nil {
			if piece, open := j.Piece(r.Line); open && !slices.Contains(pieces, piece.Hash) {
				pieces = append(pieces, piece.Hash)
			}
		}
	}
	return pieces
}
