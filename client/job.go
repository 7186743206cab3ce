package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/receipt/logproof"
)

// MaxJobLines bounds a job's requests.
const MaxJobLines = api.MaxJobLines

// recordTime is how long a gateway may take to store a job's last pieces and its record.
const recordTime = 30 * time.Second

// A Job is requests that are accepted whole, for one version, or not at all.
type Job struct {
	ID, Model string
	// ServiceClass is "standard", which is the default, or "bulk". A bulk job is due by its Deadline, by default in 24 hours.
	ServiceClass string
	Deadline     time.Time
	// More says that the caller's input goes on in another job. The job's status repeats it.
	More bool
	// Requests have different IDs. In its receipt, and for its salt, each has the ID "JOB/ID".
	Requests []*receipt.Request
}

// A JobStatus is a gateway's word of how far a job has come. Nothing proves it.
type JobStatus = api.Job

// A JobSubmission says what an accepted job's receipts must prove. Its JSON can be kept in place of the
// requests, and is a line for an audit's --acceptances.
type JobSubmission struct {
	Tenant string `json:"tenant"`
	ID     string `json:"job"`
	// ModelName is the model that was asked for, and Model the version that accepted.
	ModelName string         `json:"model"`
	Model     receipt.Digest `json:"model_commitment"`
	// Digest is the logproof.LinesDigest of so many Lines.
	Lines  int            `json:"lines"`
	Digest receipt.Digest `json:"digest"`
	// Acceptance is the operator's note. Its signature has been checked if the client has a LogKey.
	Acceptance string `json:"acceptance"`
	// Saturated lists the values that the model clamps, by "JOB/ID". It says something of the claims, so it is not in the JSON.
	Saturated map[string]receipt.Saturations `json:"-"`

	lines []sentLine // nil unless SubmitJob has returned it
	// misreadings counts the times that Outcomes has ended with ErrOtherLines.
	misreadings int
}

type sentLine struct {
	id                 string // as in its receipt
	input, fingerprint receipt.Digest
}

// SubmitJob returns once the job is durably accepted, now or by an earlier call. It uploads no job that the network has.
// While the network is busy it tries again, as Submit does.
func (c *Client) SubmitJob(ctx context.Context, job Job) (s *JobSubmission, err error) {
	if job, err = c.completeJob(job); err != nil {
		return nil, err
	}
	// Whatever else the answer is, the upload gets a better one.
	a, err := c.call(ctx, call{method: http.MethodGet, path: jobPath(job.ID) + "?acceptance=true"})
	if errors.Is(err, ErrUnreachable) {
		return nil, err
	}
	if err == nil {
		if s, err := c.confirmJob(ctx, job, a); err == nil {
			return s, nil
		}
	}
	body, err := c.encodeJob(job)
	if err != nil {
		return nil, err
	}
	err = c.untilRoom(ctx, func() (err error) {
		s, err = c.putJob(ctx, job, body)
		return err
	})
	return s, err
}

// TrySubmitJob is SubmitJob, but returns ErrBusy or ErrTryLater rather than wait for room.
func (c *Client) TrySubmitJob(ctx context.Context, job Job) (_ *JobSubmission, err error) {
	if c.backlog.holdsBack(ctx) {
		return nil, errBehind
	}
	if job, err = c.completeJob(job); err != nil {
		return nil, err
	}
	body, err := c.encodeJob(job)
	if err != nil {
		return nil, err
	}
	return c.putJob(ctx, job, body)
}

func jobPath(id string) string { return "/v1/jobs/" + url.PathEscape(id) }

// completeJob returns the job as it is sent. Each request has a salt, and nothing that the job says for all.
func (c *Client) completeJob(job Job) (Job, error) {
	if err := receipt.CheckID(job.ID); err != nil {
		return job, fmt.Errorf("the job's %w", err)
	}
	if len(job.Requests) == 0 || len(job.Requests) > MaxJobLines {
		return job, fmt.Errorf("a job has 1 to %d requests, and this has %d", MaxJobLines, len(job.Requests))
	}
	given := job.Requests
	job.Requests = make([]*receipt.Request, len(given))
	return job, c.eachLine(len(given), func(i int) error {
		r := *given[i]
		if r.Model = cmp.Or(r.Model, job.Model); r.Model != job.Model || r.ServiceClass != "" && r.ServiceClass != cmp.Or(job.ServiceClass, "standard") {
			return errors.New("it names another model or class of service than the job's")
		}
		sent, err := c.complete(&r, receipt.LineID(job.ID, r.ID))
		if err == nil {
			job.Requests[i] = &receipt.Request{ID: r.ID, Inputs: r.Inputs, Salt: sent.Salt, LeastLength: sent.LeastLength}
		}
		return err
	})
}

// eachLine calls do on all cores, and returns the error of the first line that has one.
func (c *Client) eachLine(lines int, do func(i int) error) error {
	errs := make([]error, lines)
	c.cores.each(lines, func(i int) {
		if err := do(i); err != nil {
			errs[i] = fmt.Errorf("line %d: %w", i+1, err)
		}
	})
	return cmp.Or(errs...)
}

func (c *Client) encodeJob(j Job) ([]byte, error) {
	lines := make([][]byte, len(j.Requests)+1)
	err := c.eachLine(len(j.Requests), func(i int) (err error) {
		lines[i], err = encode(*j.Requests[i])
		return err
	})
	return bytes.Join(lines, []byte("\n")), err
}

func (c *Client) putJob(ctx context.Context, job Job, body []byte) (s *JobSubmission, _ error) {
	var pins []string
	for _, version := range c.pinned[job.Model] {
		pins = append(pins, version.String())
	}
	query := url.Values{"model": {job.Model}, "commitments": {strings.Join(pins, ",")}, "acceptance": {"true"}}
	if job.ServiceClass != "" {
		query.Set("service_class", job.ServiceClass)
	}
	if !job.Deadline.IsZero() {
		query.Set("deadline", job.Deadline.UTC().Format(time.RFC3339))
	}
	err := c.send(ctx, call{path: jobPath(job.ID) + "?" + query.Encode(), contentType: "application/jsonl", body: body, more: job.More, class: cmp.Or(job.ServiceClass, service.Standard.String()), upload: true, extraTime: recordTime, check: func(a *answer) (err error) {
		s, err = c.checking().confirmJob(ctx, job, a)
		return err
	}})
	return s, err
}

// confirmJob checks a gateway's word that it has accepted a job.
func (c *Client) confirmJob(ctx context.Context, job Job, a *answer) (*JobSubmission, error) {
	s, err := c.readJob(job.ID, a)
	if err != nil {
		return nil, err
	}
	if s.ModelName != job.Model {
		return nil, errUnasked
	}
	if err := c.checkPinned(Submission{ModelName: s.ModelName, Model: s.Model}); err != nil {
		return nil, err
	}
	v, err := c.version(ctx, s.Model, "job", job.ID)
	if err != nil {
		return nil, denied(err)
	}
	return c.tie(s, job, v.card)
}

// MatchJob is SubmitJob for a job whose submission has been kept, and makes no call. The card is that of its version.
// It returns ErrConflict unless that submission is of these very requests.
func (c *Client) MatchJob(job Job, kept JobSubmission, card *receipt.Card) (*JobSubmission, error) {
	job, err := c.completeJob(job)
	if err != nil {
		return nil, err
	}
	if s, err := c.tie(&kept, job, card); err == nil && s.ID == job.ID && s.ModelName == job.Model && s.Model == card.Commitment() {
		return s, nil
	}
	return nil, ErrConflict
}

// tie gives a submission its lines, if its digest is of them.
func (c *Client) tie(s *JobSubmission, job Job, card *receipt.Card) (*JobSubmission, error) {
	claims := make([]receipt.Claim, len(job.Requests))
	if c.eachLine(len(claims), func(i int) (err error) { claims[i], err = card.Quantize(job.Requests[i]); return err }) != nil {
		return nil, errOtherInputs
	}
	s.lines, s.Saturated = make([]sentLine, len(claims)), map[string]receipt.Saturations{}
	c.cores.ranges(len(claims), 256, func(lo, hi int) {
		for i, commitment := range receipt.Commitments(claims[lo:hi]) {
			s.lines[lo+i] = sentLine{receipt.LineID(job.ID, job.Requests[lo+i].ID), commitment, claims[lo+i].Fingerprint()}
		}
	})
	var digest logproof.LinesDigest
	for i, line := range s.lines {
		if digest.Add(job.Requests[i].ID, line.input); len(claims[i].Saturated) > 0 {
			s.Saturated[line.id] = claims[i].Saturated
		}
	}
	if s.Lines != len(s.lines) || s.Digest != digest.Sum() {
		return nil, errOtherInputs
	}
	return s, nil
}

var errOtherInputs = fmt.Errorf("%w: the gateway recorded other inputs than were sent", ErrUnverified)

// readJob returns what the acceptance in an answer says.
func (c *Client) readJob(id string, a *answer) (*JobSubmission, error) {
	var status JobStatus
	if err := a.decode(&status); err != nil {
		return nil, err
	}
	open := logproof.ReadJobAcceptance
	if c.log != nil {
		open = c.log.key.OpenJobAcceptance
	}
	signed, err := open([]byte(status.Acceptance))
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnverified, err)
	}
	if signed.Job != id || signed.Tenant != cmp.Or(c.tenant, signed.Tenant) || signed.Lines < 1 || signed.Lines > MaxJobLines || receipt.CheckID(status.Model) != nil {
		return nil, fmt.Errorf("%w: the acceptance is for another job", ErrUnverified)
	}
	return &JobSubmission{
		Tenant: signed.Tenant, ID: id, ModelName: status.Model, Model: signed.Model, Lines: signed.Lines, Digest: signed.Digest, Acceptance: status.Acceptance,
	}, nil
}

// FindJob returns a job as the operator says that it was accepted, or ErrNotFound. It is for a caller who has
// neither the requests nor what SubmitJob returned, so nothing ties the results to the claims that were sent.
func (c *Client) FindJob(ctx context.Context, id string) (s *JobSubmission, _ error) {
	_, err := c.call(ctx, call{method: http.MethodGet, path: jobPath(id) + "?acceptance=true", owed: true, expected: ErrNotFound, check: func(a *answer) (err error) {
		s, err = c.readJob(id, a)
		return err
	}})
	return s, err
}

// JobStatus asks how far a job has come.
func (c *Client) JobStatus(ctx context.Context, id string) (JobStatus, error) {
	return c.callJob(ctx, http.MethodGet, id, "")
}

// ListJobs yields the tenant's jobs that have not expired, oldest first. An error ends them.
func (c *Client) ListJobs(ctx context.Context) iter.Seq2[JobStatus, error] {
	return func(yield func(JobStatus, error) bool) {
		for after, more := "", true; more; {
			next := call{method: http.MethodGet, path: "/v1/jobs", owed: true}
			if after != "" {
				next.path += "?after=" + url.QueryEscape(after)
			}
			page, err := callJSON(ctx, c, next, func(p api.Page[JobStatus]) bool { return p.Data != nil && (!p.HasMore || p.After != after) })
			if err != nil {
				yield(JobStatus{}, err)
				return
			}
			for _, job := range page.Data {
				if !yield(job, nil) {
					return
				}
			}
			after, more = page.After, page.HasMore
		}
	}
}

// CancelJob fails the lines of a job that have not started.
func (c *Client) CancelJob(ctx context.Context, id string) (JobStatus, error) {
	// A gateway that has fallen silent may yet act on the call. So the call says which job it means, and spares a later job of that name.
	job, err := c.JobStatus(ctx, id)
	if err != nil {
		return job, err
	}
	return c.callJob(ctx, http.MethodPost, id, "/cancel?accepted="+job.Accepted.UTC().Format(time.RFC3339Nano))
}

func (c *Client) callJob(ctx context.Context, method, id, suffix string) (JobStatus, error) {
	return callJSON(ctx, c, call{method: method, path: jobPath(id) + suffix, owed: true, expected: ErrNotFound}, func(s JobStatus) bool { return s.ID == id })
}
