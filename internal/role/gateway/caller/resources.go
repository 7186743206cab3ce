package caller

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/sliceproof/sliceproof/internal/role/gateway/limit"
	"github.com/sliceproof/sliceproof/internal/role/gateway/quota"
)

// Resources are what all of a gateway's calls draw on.
type Resources struct {
	// Lease, if not nil, returns nil once the gateway may answer.
	Lease func(context.Context) error
	// Starved reports whether the gateway is short of processor time.
	Starved func() bool
	// Budget is in bytes. Puts counts the PUTs that have yet to be recorded or refused.
	Budget, Puts *quota.Budget
	// ParseBytes is for the bodies whose tenants can't be charged for parsing them. They queue for it, one for each tenant.
	ParseBytes *semaphore.Weighted
	// The calls in progress are counted only for the metrics.
	Calls, Waits atomic.Int64

	parsers      sync.Map         // by tenant, the *turns.Tokens that are held while a submission is parsed
	lists        quota.TenantLock // held while one is parsed
	inflating    quota.TenantLock
	awaitingRoom quota.TenantLock
}

// NewResources returns a gateway's resources, all free.
func NewResources() *Resources {
	return &Resources{
		Starved:    func() bool { return false },
		Budget:     quota.NewSparingBudget(limit.TenantBytes, 1),
		Puts:       quota.NewBudget(limit.PutsPerCore*runtime.GOMAXPROCS(0), 1),
		ParseBytes: semaphore.NewWeighted(limit.ParseBytes),
	}
}

// Divide gives each of so many callers a reserve.
func (r *Resources) Divide(callers int) {
	r.Budget.Divide(callers)
	r.Puts.Divide(callers)
}
