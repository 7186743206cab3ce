package scheduler

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/clock"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/command"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/queue"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/shape"
	"github.com/sliceproof/sliceproof/internal/storage/body"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/chain"
	"github.com/sliceproof/sliceproof/receipt"
)

// A recorder stores outcomes, and knows whether it can. The planner counts towards a request's failure only the time in which
// the stores could have recorded its result.
type recorder struct {
	*tenure
	writes   writes
	noBucket atomic.Bool
	// wide holds the bytes of the large segments' outputs. A store takes about eight times a segment's size while it saves it.
	wide *semaphore.Weighted
}

// storingOverlap is how many segments the storage is sure to work on at once. A chain on the built-in stores has room for twice as
// many. On PostgreSQL about a third of a segment's steps hold up the next.
func (c *Candidate) storingOverlap() int {
	if c.Database != nil {
		return 2
	}
	return chain.MaxOpen / 2
}

// quorumLasts is how long an answer of the stores stands for a quorum. So slow stores delay failures, but can't prevent them.
const quorumLasts = 2 * time.Second

// A segment with under wideBytes of outputs waits for no other.
const wideBytes = 2 << 20

func outputBytes(d body.Draft) (bytes int64) {
	for _, m := range d.Members {
		bytes += int64(len(m.Requests) * receipt.Width(m.Card.Outputs))
	}
	return bytes
}

// decide stores some outcomes in one segment, drops the recorded batches with those IDs, and returns about how many bytes it stored.
// It keeps trying for as long as the term lasts. After that the requests are still open, and so are the next scheduler's.
func (r *recorder) decide(lane service.Lane, d body.Draft, batches ...string) (stored int, ok bool) {
	defer func() { r.metrics.archived.Add(float64(stored)) }()
	defer r.writes.begin()()
	if bytes := min(outputBytes(d), shape.MaxStackBytes); bytes > wideBytes {
		if r.wide.Acquire(r.ctx, bytes) != nil {
			return 0, false
		}
		defer r.wide.Release(bytes)
	}
	for {
		agreed, ok := r.agreedTime()
		if !ok {
			return 0, false
		}
		stored, err := r.Store.Decide(service.WithLane(r.ctx, lane), d, batches, agreed)
		if err == nil || r.ctx.Err() != nil {
			return stored, err == nil
		}
		if r.logLimiter.Allow() {
			r.Log.Error("can't store outcomes", "batches", batches, "error", err)
		}
		if errors.Is(err, store.ErrInvalid) || !process.Sleep(r.ctx, time.Second) {
			return 0, false
		}
	}
}

// expire fails requests explicitly. It needs the term's lock.
func (r *recorder) expire(c command.Expire, open map[queue.Key]*store.Request) {
	status, why := "failed", fmt.Sprintf("no proof was made within %v, forty deadlines", clock.FailMark*r.Node.Deadline.Duration)
	if c.Cancelled {
		status, why = store.Cancelled, store.Cancelled
	}
	failures := make([]body.Failure, len(c.Keys))
	for i, key := range c.Keys {
		failures[i] = body.Failure{Request: open[key], Reason: why}
	}
	go func() {
		for group := range slices.Chunk(failures, 8192) {
			r.storeFailures(group, status)
		}
	}()
}

// storeFailures stores all that the stores will take, since the planner never lists a failure again. One request that is no longer
// open, such as a line of a job that was given up, has its whole segment refused. So a refused group is halved, down to one job or request.
func (r *recorder) storeFailures(failures []body.Failure, status string) {
	if _, ok := r.decide(service.Ordinary, body.Draft{Failures: failures}); ok {
		r.Log.Warn("requests failed", "requests", len(failures), "why", failures[0].Reason)
		r.metrics.outcomes.WithLabelValues(status).Add(float64(len(failures)))
		return
	}
	byOwner := map[store.Key][]body.Failure{} // a job, or a lone request
	for _, f := range failures {
		owner := f.Request.Header.Key
		if f.Request.Line > 0 {
			owner.ID, _, _ = strings.Cut(owner.ID, "/")
		}
		byOwner[owner] = append(byOwner[owner], f)
	}
	if parts := slices.Collect(maps.Values(byOwner)); len(parts) > 1 && r.ctx.Err() == nil {
		r.storeFailures(slices.Concat(parts[:len(parts)/2]...), status)
		r.storeFailures(slices.Concat(parts[len(parts)/2:]...), status)
	}
}

// working reports whether the stores are taking outcomes.
func (r *recorder) working(now time.Time) bool {
	return r.writes.stuckFor(now) < quorumLasts && !r.noBucket.Load()
}

// watchBucket asks after the bucket while any request is late, until the term ends. A scheduler that has no result to
// store would not notice an outage otherwise. So at most a deadline of one is counted.
func (r *recorder) watchBucket(step stepper) {
	for ok := true; ok; ok = process.Sleep(r.ctx, time.Second) {
		var late bool
		step(func(p *plan.Planner, _ time.Time) { late = p.AnyLate() })
		r.noBucket.Store(late && r.Store.Health(r.ctx).NoBucket)
	}
}

// writes are the calls that store outcomes. Those can hang while the stores still answer reads, as when the bucket is down.
type writes struct {
	mu    sync.Mutex
	open  int
	moved time.Time // when the first began, or the last ended
}

func (w *writes) begin() (end func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.open++; w.open == 1 {
		w.moved = time.Now()
	}
	return func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.open, w.moved = w.open-1, time.Now()
	}
}

// stuckFor is how long writes have been open with none ending.
func (w *writes) stuckFor(now time.Time) time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.open == 0 {
		return 0
	}
	return now.Sub(w.moved)
}
