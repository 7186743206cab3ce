package submit

// This file collects several jobs at once, while later ones are sent, and joins their results in the input's order.

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"time"

	"golang.org/x/sync/errgroup"
)

// collectors is how many jobs are collected at once. One job's lines are read and compressed by one core each.
const collectors = 4

// runJobs sends the input, if there is one, and collects the results.
func (r *run) runJobs(ctx context.Context, found []sentJob) error {
	if r.Detach {
		return r.sendJobs(ctx, r.input, func(sentJob) {})
	}
	const mostOpen = 1 << 12 // is more than the network lets a tenant have
	jobs, parts := make(chan sentJob, max(mostOpen, len(found))), make(chan *part, collectors-1)
	for _, job := range found {
		r.summary.Requests += job.Lines
		r.summary.MarksUnknown = r.summary.MarksUnknown || job.Marked == nil
		r.noteJob(&job.JobSubmission)
		jobs <- job
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		defer close(jobs)
		if r.input == nil {
			return nil
		}
		return r.sendJobs(ctx, r.input, func(job sentJob) { offer(ctx, jobs, job) })
	})
	var begun []*part
	group.Go(func() error {
		defer close(parts)
		first := 0
		for job := range jobs {
			p := newPart(r, job, first)
			if !offer(ctx, parts, p) {
				break
			}
			begun, first = append(begun, p), first+job.Lines
			group.Go(func() error { return p.explain(p.collect(ctx)) })
		}
		return nil
	})
	var unjoined error
	group.Go(func() error {
		unjoined = r.replace(r.resultsFile(), func(results io.Writer) error { return r.join(ctx, parts, results) })
		if unjoined == errCutShort { // which must not take the place of its cause
			return nil
		}
		return unjoined
	})
	err := cmp.Or(group.Wait(), r.saveCheckpoint())
	for _, p := range begun {
		p.discard()
	}
	if err := cmp.Or(err, unjoined); err != nil {
		return err
	}
	r.summary.Results = r.Results
	return nil
}

var errCutShort = fmt.Errorf("not every job was collected: %w", context.Canceled)

func offer[T any](ctx context.Context, to chan<- T, value T) bool {
	select {
	case to <- value:
		return true
	case <-ctx.Done():
		return false
	}
}

// join returns nil only once it has written a line for every request. An expiry that has left no result is the run's error.
func (r *run) join(ctx context.Context, parts <-chan *part, results io.Writer) error {
	written := 0
	for p := range parts {
		if err := r.await(ctx, p); err != nil {
			return p.explain(err)
		}
		r.expiry = cmp.Or(r.expiry, p.explain(p.expiry))
		if err := p.appendTo(results); err != nil {
			return err
		}
		written += p.job.Lines
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if written < r.summary.Requests || r.input != nil && !r.input.checked.endsAt(written) {
		return errCutShort
	}
	if r.summary.Verified == 0 {
		return r.expiry
	}
	return nil
}

// await holds only the earliest open job to the WaitLimit, since the later ones may be queued behind it.
func (r *run) await(ctx context.Context, p *part) error {
	const forEver = time.Duration(1 << 62)
	for more := true; more; {
		select {
		case _, more = <-p.news:
		case <-time.After(cmp.Or(r.WaitLimit, forEver)):
			return r.overdue()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}
