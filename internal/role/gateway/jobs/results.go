package jobs

import (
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

// addLines adds the decided lines from one on, and returns the first that it has not added. A gap ends the answer.
// Its refusal counts the lines in a row that are gone for the same reason, so that the caller can ask for the later ones.
func (a *answer) addLines(job *store.JobStatus, next int) (int, error) {
	var gap error
	gone := 0
	for e, err := range a.Results.Runs(a.call.Context(), job, next, func(run store.Run) error { return a.hold(run.Count, 0) }) {
		if gap != nil && (err != nil || e.Gap != gap) {
			break
		} else if err != nil {
			return next, err
		}
		if gap = e.Gap; gap != nil && a.count > 0 { // the answer has begun, so only the next call can be refused
			break
		} else if gap != nil {
			gone += e.Run.Count
			continue
		}
		next = e.Run.End()
		if err := a.add(e.Lines, func(_ store.Status, line api.Line) any { return line }); err != nil {
			return next, err
		}
	}
	if gap == nil {
		return next, nil
	}
	p := *problem.Explain(gap)
	switch gap {
	case store.ErrExpired:
		p.ExpiredLines = gone
	case store.ErrGivenUp:
		p.LostLines = gone
	}
	return next, &p
}
