// Package results follows the log of outcomes for a gateway, and lets calls wait on it.
//
// It promises that a Result is returned only after this process has verified its seal, and only for
// the request that its row holds. It may import catalog.
package results

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/sliceproof/sliceproof/internal/base/cache"
	"github.com/sliceproof/sliceproof/internal/role/gateway/catalog"
	"github.com/sliceproof/sliceproof/internal/role/gateway/latest"
	"github.com/sliceproof/sliceproof/internal/role/gateway/limit"
	"github.com/sliceproof/sliceproof/internal/role/gateway/quota"
	"github.com/sliceproof/sliceproof/internal/storage/body"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/receipt"
)

// Config is what a Reader needs.
type Config struct {
	Stores store.Store
	// Open is the vault's.
	Open func(context.Context, *store.Segment) (*body.Body, error)
	// Index is the vault, or nil if every segment can be read.
	Index Index
	// StoredKeys is the vault's. If it is nil, or returns nil, a wait reads each segment with an outcome of its tenant.
	StoredKeys func(tenant string, ids []string) []store.Key
	// OnHeading, if it is set, is given each announced heading before any wait hears of that segment.
	OnHeading func(store.Heading)
	// Retention is the vault too, or nil if nothing expires.
	Retention Retention
	Catalog   *catalog.Catalog
	Log       *slog.Logger
	// VerifySeal is receipt.Statement's Verify, except in tests.
	VerifySeal func(s receipt.Statement, proof []byte) error
	// Stopping is closed to end every wait but those that are WaitingOut, and Stopped to end those.
	Stopping, Stopped <-chan struct{}
}

// An Index knows where the outcomes are, and which have been given up, without reading their segments.
type Index interface {
	Places(ctx context.Context, tenant string, ids []string, atOnce int) ([]store.Status, error)
	GivenUp(context.Context) store.GivenUp
}

// Retention says whether what has been cached of a segment may still be served.
type Retention interface {
	Young(context.Context, time.Time) bool
	CheckKept(context.Context, *store.Segment) error
}

// maxWorkers bounds the cores and the memory that callers can take by asking for old results, or for open lines.
const maxWorkers = 4

// A Reader finds outcomes in the log. Its waits end early only while Follow runs.
type Reader struct {
	Config

	segments  *cache.Cache[uint64, *segment] // by number
	drops     atomic.Uint64                  // counts the calls of DropCaches
	slow      atomic.Pointer[storedRead]     // the one that has outlasted its callers
	outlines  outlines
	holding   *semaphore.Weighted // counts the bytes of each Hold
	released  released
	withheld  atomic.Int64
	verifiers chan struct{} // holds a token for each ordinary batch that is being verified from the cache

	head   atomic.Uint64         // the last segment that is known of
	asked  atomic.Bool           // whether AskHead has ever succeeded
	asking *latest.Value[uint64] // shares a reading of the head among AskHead's callers
	waits  atomic.Int64

	announced announcements
	watches   watches
	// grown tells of each new head. unforeseen tells all the waits of what rings no watch: a segment that was not announced, or a lost track.
	grown, unforeseen changes

	inLineReads  *semaphore.Weighted // counts the bytes of the in-line segments that are being read
	atHand, cold *queue              // for the other segments that are not cached
	verifying    quota.Loads[batchName, verifiedBatch]
	searching    quota.TenantLock // held while one segment is searched

	lineIndexes *cache.Cache[jobNumber, lineIndex]
	indexing    quota.Loads[jobNumber, lineIndex]
	finding     quota.TenantLock    // held while a piece is read for one line
	finders     *semaphore.Weighted // counts those of all tenants
}

// NewReader returns a Reader that knows nothing of the log yet.
func NewReader(config Config) *Reader {
	r := &Reader{
		Config:      config,
		asking:      latest.New(20*time.Millisecond, func(ctx context.Context) (uint64, error) { return config.Stores.Head(ctx) }),
		segments:    cache.New[uint64, *segment](limit.SegmentCacheBytes, limit.StoreTime),
		lineIndexes: cache.New[jobNumber, lineIndex](limit.LineIndexBytes, lineIndexTime),
		holding:     semaphore.NewWeighted(limit.HeldSegmentBytes),
		finders:     semaphore.NewWeighted(maxWorkers),
		atHand:      newQueue(true),
		cold:        newQueue(false),
		verifiers:   make(chan struct{}, maxWorkers),
		inLineReads: semaphore.NewWeighted(limit.InLineReadBytes),
	}
	r.grown.tell(false)
	r.unforeseen.tell(false)
	return r
}

// Released returns the status of a result that was released lately, without asking the stores.
func (r *Reader) Released(key store.Key) (store.Status, bool) {
	found := r.released.find(key)
	if found == nil || found.drops != r.drops.Load() || r.Retention != nil && !r.Retention.Young(context.Background(), found.decided) {
		return store.Status{}, false
	}
	return found.Status, true
}

// Withheld counts the times that a stored result did not verify.
func (r *Reader) Withheld() int64 { return r.withheld.Load() }

// CachedBytes estimates the size of the segments in memory.
func (r *Reader) CachedBytes() int { return r.segments.Size() }

// Idle reports whether nobody is waiting.
func (r *Reader) Idle() bool { return r.waits.Load() == 0 }

// DropCaches forgets all that has been read of the segments. A call that still has a segment brings nothing of it back.
func (r *Reader) DropCaches() {
	r.drops.Add(1)
	r.segments.Clear()
	r.lineIndexes.Clear()
	r.outlines.clear()
}

func (r *Reader) read(ctx context.Context, key store.Key) (store.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, limit.StoreTime)
	defer cancel()
	return r.Stores.Read(ctx, key)
}
