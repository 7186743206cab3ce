package core

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/role/gateway/caller"
	"github.com/sliceproof/sliceproof/internal/role/gateway/intake"
	"github.com/sliceproof/sliceproof/internal/role/gateway/problem"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/receipt"
)

var (
	errNoJob   = problem.New(problem.NotFound, "you have no job of that name").WithCode(problem.NoJob)
	errJobLost = problem.New(problem.RequestFailed,
		"the job was given up when the operator went on from a loss of storage; send its file again under another name").WithCode("job_lost")
)

// A Job is one that is being submitted. The core sets its Key's tenant, and all that comes from its caller.
type Job = intake.Job

// ownJob is ownKey for a job.
func ownJob(c *caller.Caller, name string) (store.Key, error) {
	if receipt.CheckID(name) != nil {
		return store.Key{}, problem.New(problem.Invalid, "job: must be %s", receipt.IDRule)
	}
	return ownKey(c, name)
}

// shown refuses a job of which nothing can be shown.
func shown(job *store.JobStatus, err error) (*store.JobStatus, error) {
	switch {
	case errors.Is(err, store.ErrNotFound):
		return nil, errNoJob
	case err == nil && job.Lost:
		return nil, errJobLost
	}
	return job, err
}

// SubmitJob records a job as its body streams in, or finds that it was recorded before. It then waits as FindJob does.
func (co *Core) SubmitJob(c *caller.Caller, j *Job) (_ *store.JobStatus, err error) {
	j.OwnSalts = c.OwnSalts
	if j.Key, err = ownJob(c, j.Key.ID); err != nil {
		return nil, err
	}
	j.Charge, j.Parsing, j.CheckToken = &c.BodyCharge, c.Parsing(), c.CheckToken
	done, hasRoom := c.CountJob()
	j.Crowded = !hasRoom
	job, err := shown(co.intake.SubmitJob(c.Context(), j))
	done()
	if c.BodyCharge.Release(); err != nil || c.Wait == 0 {
		return job, err
	}
	return co.AwaitLine(c, job, 0, time.Now().Add(c.Wait))
}

// FindJob returns one of the caller's jobs, once that has ended or the caller may wait no longer.
func (co *Core) FindJob(c *caller.Caller, name string) (*store.JobStatus, error) {
	job, err := co.Job(c, name)
	if err != nil || c.Wait == 0 {
		return job, err
	}
	return co.AwaitLine(c, job, 0, time.Now().Add(c.Wait))
}

// Job returns the caller's job that has a name now. An expiry frees the name, so a call must look it up only once.
func (co *Core) Job(c *caller.Caller, name string) (*store.JobStatus, error) {
	return shown(co.jobEvenIfLost(c, name))
}

func (co *Core) jobEvenIfLost(c *caller.Caller, name string) (*store.JobStatus, error) {
	key, err := ownJob(c, name)
	if err != nil {
		return nil, err
	}
	ctx, cancel := c.StoreContext()
	defer cancel()
	job, err := co.intake.Stores.Job(ctx, key)
	if errors.Is(err, store.ErrNotFound) {
		return nil, errNoJob
	}
	return job, cmp.Or(err, c.CheckToken())
}

// AwaitLine returns the same job, once one of its lines is decided, or it has ended, or the time is up.
func (co *Core) AwaitLine(c *caller.Caller, job *store.JobStatus, line int, until time.Time) (*store.JobStatus, error) {
	if !job.Open() || job.Decided(line) {
		return job, nil
	}
	job, err := shown(co.results.AwaitLine(c.Context(), job, line, until))
	return job, cmp.Or(err, c.CheckToken())
}

// CancelJob has the lines of a job fail that have not started. It then waits as FindJob does.
// The job is the one that was accepted at that time, or with no time the one that has the name now.
func (co *Core) CancelJob(c *caller.Caller, name string, accepted time.Time) (*store.JobStatus, error) {
	job, err := co.Job(c, name)
	if err != nil {
		return nil, err
	}
	ctx, cancel := c.StoreContext()
	defer cancel()
	job, err = shown(co.intake.Stores.CancelJob(ctx, job.Key, cmp.Or(accepted, job.Accepted)))
	if err != nil || c.Wait == 0 {
		return job, err
	}
	return co.AwaitLine(c, job, 0, time.Now().Add(c.Wait))
}

// cursorAt stands for a job in the list. Its number would tell a tenant how many jobs the others send.
func cursorAt(j *store.JobStatus) string { return fmt.Sprint(j.Key.ID, "~", j.Accepted.UnixMicro()) }

// numberAt inverts cursorAt.
func (co *Core) numberAt(c *caller.Caller, cursor string) (uint64, error) {
	name, _, ok := strings.Cut(cursor, "~")
	if cursor == "" {
		return 0, nil
	} else if !ok || receipt.CheckID(name) != nil {
		return 0, problem.New(problem.Invalid, "after: is no cursor of this list")
	}
	job, err := co.Job(c, name)
	if errors.Is(err, errNoJob) || errors.Is(err, errJobLost) || err == nil && cursorAt(job) != cursor {
		return 0, problem.New(problem.RequestFailed, "after: that cursor's job is gone; list again from the start").WithCode("cursor_expired")
	} else if err != nil {
		return 0, err
	}
	return job.Number, nil
}

// ListJobs returns up to so many of the caller's jobs that were accepted after a cursor, if there is one.
func (co *Core) ListJobs(c *caller.Caller, after string, most int) (page api.Page[api.Job], _ error) {
	number, err := co.numberAt(c, after)
	if err := cmp.Or(err, admit(c), c.Hold(most*jobBytes)); err != nil {
		return page, err
	}
	ctx, cancel := c.StoreContext()
	defer cancel()
	page = api.Page[api.Job]{Data: []api.Job{}, After: after}
	for { // a few at a time, since one with many runs is large
		const atOnce = 100
		jobs, err := co.intake.Stores.ListJobs(ctx, c.Tenant, number, atOnce)
		for _, j := range jobs {
			if number = j.Number; j.Lost {
				continue
			}
			if page.HasMore = len(page.Data) == most; page.HasMore {
				return page, nil
			}
			page.Data, page.After = append(page.Data, Describe(&j)), cursorAt(&j)
		}
		if len(jobs) < atOnce {
			return page, err
		}
	}
}

// jobBytes is about what a job takes while it is listed.
const jobBytes = 2 << 10

// Describe says how far a job has come. Once it has ended, that never changes.
func Describe(j *store.JobStatus) api.Job {
	described := api.Job{
		ID: j.Key.ID, Status: api.Done, Model: j.ModelName, ModelCommitment: j.Model, ServiceClass: j.Class,
		Accepted: j.Accepted.UTC(), Deadline: j.Due.UTC(), Cancelled: j.Cancelled, Counts: api.Counts{Total: j.Lines, Done: j.Done, Failed: j.Failed},
	}
	if details, err := intake.DetailsOf(j); err == nil {
		described.More = details.More
	}
	if j.Open() {
		described.Status = api.Pending
	}
	return described
}

// JobAcceptance returns the signed note that a job was accepted.
func (co *Core) JobAcceptance(c *caller.Caller, j *store.JobStatus) (string, error) {
	details, err := intake.DetailsOf(j)
	if err != nil {
		return "", err
	}
	note, err := co.signer.JobAcceptance(c.Context(), &j.Job, details.Digest)
	return string(note), err
}

// FindLine is Find for one of a job's lines. One that is decided outlasts the loss of its job.
func (co *Core) FindLine(c *caller.Caller, name, id string) (store.Status, error) {
	until := time.Now().Add(c.Wait)
	key, err := ownKey(c, id)
	if err != nil {
		return store.Status{}, err
	}
	key.ID = receipt.LineID(name, id)
	job, err := co.jobEvenIfLost(c, name)
	if err != nil {
		return store.Status{}, err
	}
	job.Key.ID = name // which a lost record lacks
	number, status, err := co.results.Line(c.Context(), job, key)
	if err == nil && status.State == store.Open && c.Wait > 0 {
		if job, err = co.AwaitLine(c, job, number, until); err == nil && job.Decided(number) {
			_, status, err = co.results.Line(c.Context(), job, key)
		}
	}
	if err == nil && number == 0 && job.Lost {
		err = errJobLost
	} else if err == nil && number == 0 {
		err = problem.New(problem.NotFound, "the job has no line with that ID").WithCode(problem.NoRequest)
	}
	return status, cmp.Or(err, c.CheckToken())
}
