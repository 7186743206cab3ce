package scheduler

import (
	"cmp"
	"context"
	"maps"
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

	jobs map[queue.Key]*job
	// numbered has the same jobs by their numbers, by which the stores say that they have ended.
	numbered map[uint64]*job
	lines    int // in requests
}

// A job is an open one, and what has been loaded of it.
type job struct {
	store.JobStatus
	planned queue.Job                         // with its times on the planner's clock
	loaded  map[store.Digest][]*store.Request // by piece, the lines that have no outcome
	failed  map[store.Digest]int              // by piece, the reads that have failed
	// arriving counts the lines that a read in progress has loaded. The planner counts them as unloaded too until the read ends,
	// since it takes a read that leaves that count unchanged to have failed.
	arriving int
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

// hear takes a change's news of jobs. It needs no lock, and only one goroutine at a time may call it.
func (f *feeder) hear(change store.Change) {
	agreed, ok := f.agreedTime()
	if !ok {
		return
	}
	dated := time.Now()
	var decided []queue.Key
	inSteps(f.step, change.Jobs.Changed, jobsPerStep, func(p *plan.Planner, now time.Time, changed []store.JobStatus) {
		for _, status := range changed {
			j := f.jobs[planKey(status.Key)]
			if j == nil {
				j = newJob(status, now, agreed.Add(now.Sub(dated)))
				f.jobs[j.planned.Key] = j
			} else if !j.Accepted.Equal(status.Accepted) {
				f.resign(errBehind)
				return
			}
			if f.numbered[j.Number] == j { // a go-on may have given the job another number
				delete(f.numbered, j.Number)
			}
			j.JobStatus, f.numbered[status.Number] = status, j
			decided = j.takeOut(decided, func(r *store.Request) bool { return j.Decided(r.Line) })
			p.SetJob(now, f.describe(j))
		}
	})
	inSteps(f.step, f.ended(change), jobsPerStep, func(p *plan.Planner, now time.Time, ended []*job) {
		for _, j := range ended {
			decided = j.takeOut(decided, func(*store.Request) bool { return true })
			p.SetJob(now, j.planned)
			delete(f.jobs, j.planned.Key)
			delete(f.numbered, j.Number)
		}
	})
	inSteps(f.step, decided, requestsPerStep, func(p *plan.Planner, now time.Time, keys []queue.Key) {
		f.forget(keys)
		p.Decide(now, keys...)
	})
}

// ended lists the jobs that a change shows to have ended. It needs no lock, since only hear adds, changes or deletes a job's status.
func (f *feeder) ended(change store.Change) (ended []*job) {
	if change.Reset {
		unlisted := maps.Clone(f.jobs)
		for _, status := range change.Jobs.Changed {
			delete(unlisted, planKey(status.Key))
		}
		return slices.Collect(maps.Values(unlisted))
	}
	for _, number := range change.Jobs.Ended {
		if j := f.numbered[number]; j != nil {
			ended = append(ended, j)
		}
	}
	return ended
}

// newJob returns a job of which nothing is loaded. agreed is now, by the wall clock.
func newJob(status store.JobStatus, now, agreed time.Time) *job {
	accepted, due := planTimes(now, agreed, status.Accepted, status.Due)
	planned := queue.Job{
		Key: planKey(status.Key), Model: service.QueueOf(status.Model, status.Length), Class: status.Class, Accepted: accepted, Due: due, Expires: status.Expires,
	}
	for _, piece := range status.Pieces {
		planned.InputBytes = max(planned.InputBytes, piece.Bytes/max(1, piece.Count))
	}
	return &job{planned: planned, loaded: map[store.Digest][]*store.Request{}, failed: map[store.Digest]int{}}
}

// takeOut takes some lines from the job's loaded lines, and appends their keys. The caller must have the feeder forget those.
func (j *job) takeOut(keys []queue.Key, ended func(*store.Request) bool) []queue.Key {
	for piece, lines := range j.loaded {
		j.loaded[piece] = slices.DeleteFunc(lines, func(r *store.Request) bool {
			if !ended(r) {
				return false
			}
			keys = append(keys, planKey(r.Header.Key))
			return true
		})
	}
	return keys
}

// forget lets go of some lines that have been taken out of their jobs.
func (f *feeder) forget(keys []queue.Key) {
	for _, key := range keys {
		delete(f.requests, key)
	}
	f.lines -= len(keys)
}

// unload carries out that command. Some of its lines may have been taken out already, and hear will forget those.
func (f *feeder) unload(c command.Unload) {
	lines, jobs := map[*store.Request]bool{}, map[*job]bool{}
	for _, key := range c.Keys {
		r := f.requests[key]
		lines[r], jobs[f.jobs[planKey(r.Header.Key.Job())]] = true, true
	}
	delete(jobs, nil)
	for j := range jobs {
		f.forget(j.takeOut(nil, func(r *store.Request) bool { return lines[r] }))
	}
}

// describe returns a job as the planner is to know it, and has the library find its version.
func (f *feeder) describe(j *job) queue.Job {
	f.library.version(j.Model)
	planned := j.planned
	planned.Cancelled = j.Cancelled
	planned.Unloaded = j.arriving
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
		f.accept(loads)
		f.step(func(p *plan.Planner, now time.Time) {
			if j := f.jobs[c.Job]; j != nil {
				j.arriving = 0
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

// accept gives the planner the lines that have been read, unless they have been decided meanwhile. It needs no lock.
func (f *feeder) accept(loads []load) {
	for _, l := range loads {
		openJob := func() *job {
			if j := f.jobs[planKey(l.job.Key)]; j != nil && j.Upload == l.job.Upload {
				return j
			}
			return nil
		}
		if l.lines == nil {
			f.step(func(*plan.Planner, time.Time) {
				if j := openJob(); j != nil {
					j.failed[l.piece.Hash]++
				}
			})
		}
		planned := make([]queue.Request, 0, requestsPerStep)
		inSteps(f.step, l.lines, requestsPerStep, func(p *plan.Planner, now time.Time, lines []store.Request) {
			j := openJob()
			if j == nil {
				return
			}
			open, v := j.loaded[l.piece.Hash], f.library.version(j.Model)
			planned = planned[:0]
			for i := range lines {
				r, of := &lines[i], &j.planned
				if key := planKey(r.Header.Key); !j.Decided(r.Line) && f.requests[key] == nil {
					f.requests[key], open = r, append(open, r)
					planned = append(planned, queue.Request{
						Key: key, Job: of.Key.ID, Model: v.queueOf(r.Codes), Class: of.Class, Accepted: of.Accepted, Due: of.Due, Expires: of.Expires,
					})
				}
			}
			j.loaded[l.piece.Hash], j.arriving, f.lines = open, j.arriving+len(planned), f.lines+len(planned)
			p.Accept(now, planned...)
		})
	}
}

// readRecorded reads the pieces that a listing's batches need, and returns a function that gives their lines to a planner
// which has had the listing. Neither needs a lock. A batch whose piece can't be read in time is dropped.
func (f *feeder) readRecorded(ctx context.Context, listing store.Change, reading *sync.WaitGroup) func() {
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
	return func() {
		f.accept(loads)
		f.step(func(p *plan.Planner, now time.Time) {
			for _, j := range f.jobs {
				j.arriving = 0
				p.SetJob(now, f.describe(j))
			}
		})
	}
}

// piecesOf lists the pieces that have lines among some requests.
func (f *feeder) piecesOf(requests []*store.Request) (pieces []store.Digest) {
	var lastJob store.Key
	var last store.Piece
	for _, r := range requests {
		if r.Line == 0 || last.Compare(r.Line) == 0 && r.Header.Key.Job() == lastJob {
			continue
		}
		if j := f.jobs[planKey(r.Header.Key.Job())]; j != nil {
			if piece, open := j.Piece(r.Line); open && !slices.Contains(pieces, piece.Hash) {
				pieces, last, lastJob = append(pieces, piece.Hash), piece, j.Key
			}
		}
	}
	return pieces
}
