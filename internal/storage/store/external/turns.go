package external

// All transactions take turns at the state's row, so a slow commit holds up every other. A process therefore has one
// transaction at a time, and the calls that have waited meanwhile share the next. A slower database then makes the
// transactions larger, and the queue for the row no longer than there are processes.

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/storage/store/external/postgres"
)

// A call's first attempt is given up soon, since the primary may have been replaced. Later
// ones have longer, since it may only be slow.
const firstPatience, lastPatience = 3 * time.Second, postgres.LastPatience

const (
	// turnTime is how long a transaction keeps the process's next one waiting. That one may find a new primary.
	turnTime = firstPatience + time.Second
	maxJobs  = 64 // in one transaction
)

// A job is one call's part of a transaction.
type job struct {
	ctx    context.Context
	reads  []read
	f      func(*txn)
	writes bool   // whether f is likely to change anything. Otherwise its change must not follow from a read
	tenant string // whose upload or job it changes, if anyone's

	patience time.Duration
	done     chan error // the result of each attempt

	mu   sync.Mutex
	left bool
}

func newJob(ctx context.Context, f func(*txn), reads []read, writes bool) *job {
	return &job{ctx: ctx, reads: reads, f: f, writes: writes, patience: firstPatience, done: make(chan error, 1)}
}

// unlessLeft guards all that touches the caller's variables, since the transaction goes on if the caller leaves.
func (j *job) unlessLeft(f func()) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if !j.left {
		f()
	}
}

// A stage says when a job's function runs. All the reads are made first, and don't show what the transaction goes on to
// write. So the jobs that only read come before any write, and of those that write what follows from a read there is one at most.
type stage int

const (
	onlyReads stage = iota
	readsAndWrites
	readsNothing
)

func (j *job) stage() stage {
	switch {
	case len(j.reads) == 0:
		return readsNothing
	case j.writes:
		return readsAndWrites
	}
	return onlyReads
}

// A queue holds the jobs that wait for a process's next transaction.
type queue struct {
	mu      sync.Mutex
	waiting []*job
	served  bool // whether a goroutine is taking jobs

	turns      int            // how many jobs that read and write have been taken
	lastTurn   map[string]int // by their tenant, since the queue was last empty
	inLineWent bool           // whether the last of them was of the in-line lane
}

// add reports whether the caller must start a goroutine to take the jobs.
func (q *queue) add(j *job) (start bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	start, q.served, q.waiting = !q.served, true, append(q.waiting, j)
	return start
}

// nextToDecide chooses among the jobs that read and write, of which a transaction has one. The tenants take turns, so that none can hold
// up the others. Acceptances and segments are no one tenant's, and get every other turn. The in-line lane goes before all those, but
// never twice running while another job waits.
func (q *queue) nextToDecide() (next *job) {
	rank := func(j *job) int {
		if j.tenant == "" && q.lastTurn[""] < q.turns {
			return -1
		}
		return q.lastTurn[j.tenant]
	}
	var inLine *job
	for _, j := range q.waiting {
		switch {
		case j.stage() != readsAndWrites || j.ctx.Err() != nil:
		case service.LaneOf(j.ctx) == service.InLine:
			inLine = cmp.Or(inLine, j)
		case next == nil || rank(j) < rank(next):
			next = j
		}
	}
	if q.inLineWent = inLine != nil && (next == nil || !q.inLineWent); q.inLineWent {
		return inLine
	}
	if len(q.waiting) == 0 || q.lastTurn == nil {
		q.lastTurn = map[string]int{}
	}
	if next != nil {
		q.turns++
		q.lastTurn[next.tenant] = q.turns
	}
	return next
}

// take returns jobs that can share a transaction, in the order in which they run. If there are none, the goroutine must end.
func (q *queue) take() (jobs []*job) {
	q.mu.Lock()
	defer q.mu.Unlock()
	decider := q.nextToDecide()
	if decider != nil {
		jobs = append(jobs, decider)
	}
	var later []*job
	for _, j := range q.waiting {
		switch {
		case j == decider || j.ctx.Err() != nil:
		case len(jobs) == maxJobs || j.stage() == readsAndWrites:
			later = append(later, j)
		default:
			jobs = append(jobs, j)
		}
	}
	q.waiting, q.served = later, len(jobs) > 0
	slices.SortStableFunc(jobs, func(a, b *job) int { return int(a.stage() - b.stage()) })
	return jobs
}

// transact makes the reads and runs f in a transaction, and again until one is durable. An earlier run may have taken effect.
func (s *ledger) transact(ctx context.Context, f func(*txn), reads ...read) error {
	return s.transactFor("")(ctx, f, reads...)
}

// transactFor returns a transact that waits for a tenant's turn.
func (s *ledger) transactFor(tenant string) runner {
	return func(ctx context.Context, f func(*txn), reads ...read) error {
		j := newJob(ctx, f, reads, true)
		j.tenant = tenant
		return retry(ctx, func() error { return s.try(j) })
	}
}

// look is transact for a call that seldom changes anything. It takes one round trip, and not two.
func (s *ledger) look(ctx context.Context, f func(*txn), reads ...read) error {
	j := newJob(ctx, f, reads, false)
	return retry(ctx, func() error { return s.try(j) })
}

// try makes one attempt at a job, in the process's next transaction that has room for it.
func (s *ledger) try(j *job) error {
	if j.ctx.Err() != nil {
		return postgres.ErrLate
	}
	if s.queue.add(j) {
		go s.takeTurns()
	}
	select {
	case err := <-j.done:
		return err
	case <-j.ctx.Done():
		j.unlessLeft(func() { j.left = true })
		return postgres.ErrLate
	}
}

func (s *ledger) takeTurns() {
	for jobs := s.queue.take(); len(jobs) > 0; jobs = s.queue.take() {
		ended := make(chan struct{})
		go func(jobs []*job) { defer close(ended); s.share(jobs) }(jobs)
		select {
		case <-ended:
		case <-time.After(turnTime):
		}
	}
}

// share makes one transaction for some jobs. It gives that up when all their callers have left.
func (s *ledger) share(jobs []*job) {
	patience := slices.MaxFunc(jobs, func(a, b *job) int { return cmp.Compare(a.patience, b.patience) }).patience
	ctx, cancel := context.WithTimeout(context.Background(), max(patience, min(2*s.Pace(), lastPatience)))
	defer cancel()
	var gone atomic.Int32
	var reads []read
	for _, j := range jobs {
		defer context.AfterFunc(j.ctx, func() {
			if int(gone.Add(1)) == len(jobs) {
				cancel()
			}
		})()
		for _, add := range j.reads {
			reads = append(reads, func(b batch) { j.unlessLeft(func() { add(batch{b.Batch, j.unlessLeft}) }) })
		}
	}
	began, host := time.Now(), s.db.Host()
	var made *txn
	failure := s.attempt(ctx, slices.ContainsFunc(jobs, func(j *job) bool { return j.writes }), func(t *txn) error {
		made = t
		for _, j := range jobs {
			j.unlessLeft(func() { j.f(t) })
		}
		return nil
	}, reads...)
	err := postgres.Explain(failure)
	if errors.Is(ctx.Err(), context.Canceled) {
		return // the callers have left, which says nothing of the database
	}
	if s.commits.observe(err); err == nil {
		s.pace.note(made, time.Since(began))
		s.commitTime.Observe(time.Since(began).Seconds())
	}
	late := err != nil && ctx.Err() != nil
	// The server may be a deposed primary, which still takes connections and never commits. Or it may have come back empty, or old.
	unfit := postgres.IsUnfit(failure) || errors.Is(err, errOld) || errors.Is(err, errTaken)
	if late || errors.Is(err, postgres.ErrBlocked) || unfit && s.moves.Allow() {
		s.db.PassOver(host)
	}
	for _, j := range jobs {
		if late {
			j.patience = min(2*j.patience, lastPatience)
		}
		j.done <- err
	}
}
