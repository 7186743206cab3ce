package jobs

import (
	"cmp"
	"errors"
	"time"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/role/gateway/call"
	"github.com/sliceproof/sliceproof/internal/role/gateway/problem"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// Lines sends a job's outcomes in the file's order, up to the first that is undecided. If the caller
// asked to wait, it goes on as more are decided.
func (h *Handler) Lines(c *call.Call) error {
	q := c.Query()
	next, a := q.Count("from", 0, 0)+1, h.newAnswer(c, q, "application/x-ndjson")
	if err := q.Err(); err != nil {
		return err
	}
	job, err := h.Core.Job(c.Caller, c.R.PathValue("job"))
	if err != nil {
		return err
	}
	for until := time.Now().Add(c.Wait); ; {
		if job, err = h.Core.AwaitLine(c.Caller, job, next, until); err != nil || !job.Decided(next) {
			return a.End(err)
		}
		if next, err = a.addLines(job, next); err != nil || next > job.Lines || !time.Now().Before(until) {
			return a.End(err)
		}
		if err := a.pause(); err != nil {
			return a.End(err)
		}
	}
}

// addLines adds the decided lines from one on, and returns the first that it has not added.
func (a *answer) addLines(job *store.JobStatus, next int) (int, error) {
	for run, decided := job.Run(next); decided; run, decided = job.Run(next) {
		run.Span = store.Span{First: next, Count: run.End() - next}
		if err := a.hold(run.Count, 0); err != nil {
			return next, err
		}
		statuses, err := a.Results.Run(a.call.Context(), job.Key, run)
		if errors.Is(err, store.ErrExpired) {
			return next, a.countExpired(job, run)
		} else if err != nil {
			return next, err
		}
		next = run.End()
		if err := a.add(statuses, func(_ store.Status, line api.Line) any { return line }); err != nil {
			return next, err
		}
	}
	return next, nil
}

// countExpired returns the refusal for a run that has expired. It counts the following runs that have too.
func (a *answer) countExpired(job *store.JobStatus, first store.Run) error {
	ctx, cancel := a.call.StoreContext()
	defer cancel()
	expired, err := a.Stores.Expired(ctx)
	p := *problem.Explain(store.ErrExpired)
	p.ExpiredLines = first.Count
	for run, decided := job.Run(first.End()); decided && run.Segment <= expired.Segment; run, decided = job.Run(run.End()) {
		p.ExpiredLines += run.Count
	}
	return cmp.Or(err, error(&p))
}
