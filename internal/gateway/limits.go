package gateway

import (
	"sync/atomic"
	"time"

	"github.com/sliceproof/sliceproof/internal/gateway/quota"
)

// A gateway's 2 GiB are divided once, here, so that its bounds hold all at the same time.
// With the log's 32 MiB these come to 1,136. The scheduler's open requests take at most about 640 more.
// Its seals are not in that sum: each takes about 280 while it is made, so its gateway needs 2.5 GiB.
const (
	budgetBytes   = 640 << 20 // the tenants' connections, calls, bodies and answers
	strangerBytes = 256 << 20 // the connections that no tenant pays for

	cardCacheBytes    = 16 << 20
	batchCacheBytes   = 128 << 20
	segmentCacheBytes = 48 << 20
	indexCacheBytes   = 16 << 20
)

// What each thing is charged, besides the bytes of its headers and body.
const (
	callBytes = 20 << 10 // a goroutine's stack, a request and its answer's buffer
	connBytes = 64 << 10 // two goroutines, the buffers of TLS and HTTP, and a head that is being read
	// An HTTP/2 connection may also hold a window of unread bodies, and maxUnpaid streams.
	http2Window    = 256 << 10
	http2ConnBytes = 512 << 10
)

// The bounds of one call. docs/api.md repeats these.
const (
	maxBody = 1 << 20 // one request, after any decompression
	// A submission that states its length and is not compressed may be longer, as an image's is.
	maxSubmission = 8 << 20
	maxModel      = 1 << 30
	maxManifest   = 64 << 20
	maxHeaders    = 8 << 10
	// Each line of a head takes over a hundred bytes once parsed, however short it is.
	maxHeadLines = 100

	headerTime = 10 * time.Second
	bodyTime   = 20 * time.Second
	writeTime  = 30 * time.Second
	idleTime   = 2 * time.Minute
	uploadTime = 30 * time.Minute
	maxWait    = 10 * time.Minute
)

type limits struct {
	budget *quota.Budget
	// The turns to parse a body, to load a batch that is not cached, to search the log, and to compute its hashes.
	parsing, loading, searching, hashing quota.Turns
	// The calls in progress are counted only for the metrics.
	calls, waits atomic.Int64
}

func newLimits() *limits { return &limits{budget: quota.NewBudget(budgetBytes, 1)} }

// divide gives a reserve to each tenant, and one to the admin.
func (l *limits) divide(tenants int) { l.budget.Divide(tenants + 1) }
