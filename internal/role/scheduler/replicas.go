package scheduler

import (
	"net/http"
	"strconv"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/sliceproof/sliceproof/internal/base/service"
)

// A proverLimiter bounds what one name can cost. But one holder of the enrolment token can have every replica's name,
// so the replicas also have bounds that they share. The provers with their own certificates draw on none of those.
type replicaLimits struct {
	// names paces the names that are new to this term. Package rpc bounds those that are connected.
	names *rate.Limiter
	// polls and bulk are the bytes of the calls in progress, and of their replies.
	polls, bulk *budget
	// downloading holds a token for each piece of a file that is being sent.
	downloading chan struct{}
	// building holds a token for each input that is being put together, by lane.
	building [service.Lanes]chan struct{}
}

const (
	// Each budget has so many bytes for each replica that is allowed, and no fewer than minBudget.
	bytesPerReplica = 2 << 20
	minBudget       = 64 << 20
	// pollSwell is how many times its length a poll can take once it is decoded.
	pollSwell   = 40
	maxBuilding = 8
)

func newReplicaLimits(names int) replicaLimits {
	size := max(int64(names)*bytesPerReplica, minBudget)
	return replicaLimits{
		names: rate.NewLimiter(rate.Limit(names)/60, 2*names),
		polls: &budget{semaphore.NewWeighted(size), size}, bulk: &budget{semaphore.NewWeighted(size), size},
		downloading: make(chan struct{}, maxDownloads),
		building:    [service.Lanes]chan struct{}{make(chan struct{}, maxBuilding), make(chan struct{}, maxBuilding)},
	}
}

// A budget is bytes that calls may hold. A call for which there is no room is refused, and its prover tries again.
type budget struct {
	held *semaphore.Weighted
	size int64
}

// A budgetedCall holds bytes for its request, and then for its reply, since a replica may never read that.
type budgetedCall struct {
	http.ResponseWriter
	budget *budget
	held   int64
	// built, if not nil, is called once the reply's size is known.
	built   func()
	refused bool
}

// take counts a message for at most a quarter of the budget, so that the largest can get through beside others.
func (c *budgetedCall) take(bytes int64) bool {
	bytes = min(bytes, c.budget.size/4)
	ok := c.budget.held.TryAcquire(bytes)
	if ok {
		c.held += bytes
	}
	return ok
}

func (c *budgetedCall) release() { c.budget.held.Release(c.held) }

func (c *budgetedCall) WriteHeader(status int) {
	// A short reply is sent in any case: it may say that a result has been taken.
	if size, _ := strconv.ParseInt(c.Header().Get("Content-Length"), 10, 64); size > maxShortBody && !c.take(size) {
		c.Header().Del("Content-Length")
		c.refused, status = true, http.StatusTooManyRequests
	}
	if c.built != nil {
		c.built()
	}
	c.ResponseWriter.WriteHeader(status)
}

func (c *budgetedCall) Write(p []byte) (int, error) {
	if c.refused {
		return 0, http.ErrBodyNotAllowed
	}
	return c.ResponseWriter.Write(p)
}
