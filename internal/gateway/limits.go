package gateway

import (
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/sliceproof/sliceproof/internal/gateway/limit"
	"github.com/sliceproof/sliceproof/internal/gateway/quota"
)

// limits is what the tenants have in progress at this gateway.
type limits struct {
	budget *quota.Budget
	// The turns to parse a body, and to compute the log's hashes.
	parsing, hashing quota.Turns
	// parseRoom is in bytes. Bodies wait for it in order, one for each tenant.
	parseRoom *semaphore.Weighted
	// The calls in progress are counted only for the metrics.
	calls, waits atomic.Int64
}

func newLimits() *limits {
	return &limits{budget: quota.NewBudget(limit.TenantBytes, 1), parseRoom: semaphore.NewWeighted(limit.ParseBytes)}
}

// divide gives a reserve to each tenant, and one to the admin.
func (l *limits) divide(tenants int) { l.budget.Divide(tenants + 1) }
