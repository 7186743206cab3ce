// Package results follows the log of outcomes for a gateway, and lets calls wait on it.
//
// It promises that a Batch is returned only after this process has verified its seal, and only for
// the request that its row holds. It may import catalog.
package results

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/sliceproof/sliceproof/internal/cache"
	"github.com/sliceproof/sliceproof/internal/gateway/catalog"
	"github.com/sliceproof/sliceproof/internal/gateway/latest"
	"github.com/sliceproof/sliceproof/internal/gateway/limit"
	"github.com/sliceproof/sliceproof/internal/gateway/quota"
	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/receipt"
)

// Config is what a Reader needs.
type Config struct {
	Stores  store.Store
	Catalog *catalog.Catalog
	Log     *slog.Logger
	// VerifySeal is receipt.Card's, except in tests.
	VerifySeal func(card *receipt.Card, rows, slices int, root receipt.Digest, proof []byte) error
	// Stopping is closed to end every wait.
	Stopping <-chan struct{}
}

// A Reader finds outcomes in the log. Its waits end early only while Follow runs.
type Reader struct {
	Config

	// These are by the number of a segment, and head is the last that is known of.
	segments *cache.Cache[uint64, *store.Segment]
	indexes  *cache.Cache[uint64, index]
	batches  *cache.Cache[uint64, *Batch]
	head     atomic.Uint64
	asked    atomic.Bool           // whether AskHead has ever succeeded
	asking   *latest.Value[uint64] // shares a reading of the head among AskHead's callers
	waiters  waiters
	released released
	withheld atomic.Int64

	// The tenants' turns to load what is not cached, and to search the log.
	loading, searching quota.Turns
}

// NewReader returns a Reader that knows nothing of the log yet.
func NewReader(config Config) *Reader {
	return &Reader{
		Config:   config,
		asking:   latest.New(20*time.Millisecond, func(ctx context.Context) (uint64, error) { return config.Stores.Head(ctx) }),
		segments: cache.New[uint64, *store.Segment](limit.SegmentCacheBytes, limit.StoreTime),
		indexes:  cache.New[uint64, index](limit.IndexCacheBytes, limit.StoreTime),
		batches:  cache.New[uint64, *Batch](limit.BatchCacheBytes, limit.StoreTime),
	}
}

// Released returns the status of a result that was released lately, without asking the stores.
func (r *Reader) Released(key store.Key) (store.Status, bool) { return r.released.find(key) }

// Withheld counts the times that a stored result did not verify.
func (r *Reader) Withheld() int64 { return r.withheld.Load() }

// BatchBytes estimates the size of the verified batches in memory.
func (r *Reader) BatchBytes() int { return r.batches.Size() }

// Idle reports whether nobody is waiting.
func (r *Reader) Idle() bool { return r.waiters.empty() }

// DropCaches forgets all that has been read of the segments.
func (r *Reader) DropCaches() {
	r.segments.Clear()
	r.indexes.Clear()
	r.batches.Clear()
	r.released.clear()
}

func (r *Reader) read(ctx context.Context, key store.Key) (store.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, limit.StoreTime)
	defer cancel()
	return r.Stores.Read(ctx, key)
}

// segment returns a segment of the log, which is read once for all that need it.
func (r *Reader) segment(ctx context.Context, number uint64) (*store.Segment, error) {
	return r.segments.Get(ctx, number, func(ctx context.Context) (*store.Segment, int, error) {
		s, err := r.Stores.Segment(ctx, number)
		if err != nil {
			return nil, 0, err
		}
		const perOutcome = 256
		return s, len(s.Payload) + perOutcome*len(s.Outcomes), nil
	})
}

// payload reads an old segment apart, or it would push out the new ones that the waits need.
func (r *Reader) payload(ctx context.Context, number uint64) ([]byte, error) {
	if !r.segments.Has(number) && number+maxLag < r.head.Load() {
		s, err := r.Stores.Segment(ctx, number)
		if err != nil {
			return nil, err
		}
		return s.Payload, nil
	}
	s, err := r.segment(ctx, number)
	if err != nil {
		return nil, err
	}
	return s.Payload, nil
}
