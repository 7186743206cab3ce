// Package jobs answers the calls that deal in many outcomes at once: those of jobs, the listing, and usage.
//
// It promises that every result which it sends has been verified by package results, and that neither a job's body nor its results
// are ever held whole. It may import call, core, results and translog, but no other handlers.
package jobs

import (
	"cmp"
	"net/http"
	"strings"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/role/gateway/call"
	"github.com/sliceproof/sliceproof/internal/role/gateway/caller"
	"github.com/sliceproof/sliceproof/internal/role/gateway/core"
	"github.com/sliceproof/sliceproof/internal/role/gateway/jobfile"
	"github.com/sliceproof/sliceproof/internal/role/gateway/quota"
	"github.com/sliceproof/sliceproof/internal/role/gateway/results"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/translog"
	"github.com/sliceproof/sliceproof/receipt"
)

// A Handler answers those calls.
type Handler struct {
	Core    *core.Core
	Results *results.Reader
	Log     *translog.Log
	Stores  store.Store

	hashing, counting quota.TenantLock
}

// Put submits a job and, if the caller asked to, waits for its end.
func (h *Handler) Put(c *call.Call) (err error) {
	q := c.Query()
	j, withAcceptance := readJob(q), q.Flag("acceptance")
	j.Key.ID, j.Parse = c.R.PathValue("job"), call.ParseRequest
	more := cmp.Or(c.R.Header.Get(api.HeaderMore), "false")
	if j.More = more == "true"; !j.More && more != "false" {
		q.Refuse(api.HeaderMore, "must be true or false")
	}
	j.Body, err = c.StreamBody(api.MaxJobBytes, jobfile.ErrTooLarge)
	if err := cmp.Or(c.CheckTenant(), q.Err(), err); err != nil {
		return err
	}
	job, err := h.Core.SubmitJob(c.Caller, j)
	if err != nil {
		return err
	}
	return h.send(c, job, withAcceptance || job.Open())
}

func readJob(q *call.Query) *core.Job {
	j := &core.Job{Class: service.Standard}
	if j.ModelName, _ = q.Text("model"); j.ModelName == "" {
		q.Refuse("model", "missing from the query")
	}
	if name, given := q.Text("service_class"); given {
		if j.Class, _ = service.Parse(name); j.Class == service.Live {
			q.Refuse("service_class", "a job's must be standard or bulk")
		}
	}
	if _, j.Deadline = q.Time("deadline"); !j.Deadline.IsZero() && j.Class != service.Bulk {
		q.Refuse("deadline", "only a bulk job has its own: add service_class=bulk")
	}
	if joined, given := q.Text("commitments"); given {
		for text := range strings.SplitSeq(joined, ",") {
			commitment, err := receipt.ParseDigest(strings.TrimSpace(text))
			if err != nil {
				q.Refuse("commitments", "must be one or more model commitments, joined by commas")
			}
			j.Commitments = append(j.Commitments, commitment)
		}
	}
	return j
}

// Get says how far a job has come.
func (h *Handler) Get(c *call.Call) error { return h.answer(c, h.Core.FindJob) }

// Cancel has a job's lines fail that have not started.
func (h *Handler) Cancel(c *call.Call) error {
	accepted, _ := c.Query().Time("accepted")
	return h.answer(c, func(c *caller.Caller, name string) (*store.JobStatus, error) {
		return h.Core.CancelJob(c, name, accepted)
	})
}

func (h *Handler) answer(c *call.Call, do func(*caller.Caller, string) (*store.JobStatus, error)) error {
	q := c.Query()
	withAcceptance := q.Flag("acceptance")
	if err := q.Err(); err != nil {
		return err
	}
	job, err := do(c.Caller, c.R.PathValue("job"))
	if err != nil {
		return err
	}
	return h.send(c, job, withAcceptance)
}

func (h *Handler) send(c *call.Call, job *store.JobStatus, withAcceptance bool) (err error) {
	described := core.Describe(job)
	if withAcceptance {
		if described.Acceptance, err = h.Core.JobAcceptance(c.Caller, job); err != nil {
			return err
		}
	}
	if job.Open() {
		return c.SendJSON(http.StatusAccepted, described)
	}
	return c.SendJSON(http.StatusOK, described)
}

// List sends a page of the tenant's jobs, oldest first.
func (h *Handler) List(c *call.Call) error {
	q := c.Query()
	after, _ := q.Text("after")
	most := readLimit(q)
	if err := q.Err(); err != nil {
		return err
	}
	page, err := h.Core.ListJobs(c.Caller, after, most)
	if err != nil {
		return err
	}
	return c.SendJSON(http.StatusOK, page)
}

func readLimit(q *call.Query) int { return min(q.Count("limit", 1, api.MaxPage), api.MaxPage) }
