package judge

import (
	"slices"
	"strings"

	"github.com/sliceproof/sliceproof/test/checker/history"
)

// This file is the three ways in which a job's line is owed less than a lone request.

// cancelled reports whether r is a line of a job whose tenant asked for that. It may then fail at any age.
func (t *trial) cancelled(r *request) bool {
	job, _, isLine := strings.Cut(r.ID, "/")
	return isLine && slices.Contains(t.Cancelled, history.Key{Tenant: r.Tenant, ID: job})
}

// untimed reports whether r is owed no result within the deadline.
func (t *trial) untimed(r *request) bool {
	return t.cancelled(r) || slices.ContainsFunc(r.calls, func(c *history.Call) bool { return c.Bulk })
}

// withoutLostJobs leaves out each line whose job was first called lost after a loss. Any earlier, that answer counts as a failure.
func (t *trial) withoutLostJobs(requests []*request) []*request {
	return slices.DeleteFunc(requests, func(r *request) bool {
		i := slices.IndexFunc(r.calls, func(c *history.Call) bool { return c.Answer.Code == "job_lost" })
		return i >= 0 && len(t.Losses) > 0 && r.calls[i].To > t.Losses[0].To
	})
}
