package results

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/role/gateway/limit"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// unwanted has an outcome of each tenant, so that no search can pass over its segment.
var unwanted = []store.Outcome{{Header: store.Header{Key: store.Key{Tenant: "alice"}}}, {Header: store.Header{Key: store.Key{Tenant: "bob"}}}}

// emptySegments is a log whose segments have no payload.
type emptySegments struct{ store.Store }

func (emptySegments) Segment(_ context.Context, number uint64) (*store.Segment, error) {
	return &store.Segment{Number: number, Outcomes: unwanted}, nil
}

func readerAt(head uint64) *Reader {
	r := NewReader(Config{Open: inTheClear, Stores: emptySegments{}})
	r.noteHead(head)
	return r
}

// largeSegments is a log whose segments each take twice their payload in the cache.
type largeSegments struct {
	store.Store
	payload []byte
	reads   int
}

func (s *largeSegments) Segment(_ context.Context, number uint64) (*store.Segment, error) {
	s.reads++
	return &store.Segment{Number: number, Outcomes: unwanted, Payload: s.payload}, nil
}

const lastSegment = 1000

// readerOfLargeSegments has read the newest segments, as the waits do. The function returned reads more for a tenant.
func readerOfLargeSegments(t *testing.T, payload int) (*Reader, *largeSegments, func(after, until uint64)) {
	stores := &largeSegments{payload: make([]byte, payload)}
	r := NewReader(Config{Open: inTheClear, Stores: stores})
	r.noteHead(lastSegment)
	search := func(after, until uint64) {
		if _, _, err := r.Query("alice", nil).Search(t.Context(), after, until); err != nil {
			t.Fatal(err)
		}
	}
	search(lastSegment-newSegments, lastSegment)
	return r, stores, search
}

func TestAnOldSegmentDoesNotTakeTheRoomOfTheNew(t *testing.T) {
	r, stores, search := readerOfLargeSegments(t, limit.SegmentCacheBytes/newSegments/4-1024) // they fill half of the cache
	search(0, lastSegment-newSegments)
	stores.reads = 0
	search(lastSegment-newSegments, lastSegment)
	if stores.reads > 0 || r.CachedBytes() > limit.SegmentCacheBytes {
		t.Errorf("%d of the newest %d segments were read again, and the cache holds %d bytes", stores.reads, newSegments, r.CachedBytes())
	}
}

// The waits that have fallen behind must still share their readings.
func TestTheNewSegmentsLeaveRoomForOldOnes(t *testing.T) {
	_, stores, search := readerOfLargeSegments(t, limit.SegmentCacheBytes/newSegments)
	search(0, 4)
	stores.reads = 0
	search(0, 4)
	if stores.reads > 0 {
		t.Errorf("%d of 4 old segments were read again", stores.reads)
	}
}

// One small call can search 256 segments for 1,024 IDs each.
func TestATenantSearchesOnOneCore(t *testing.T) {
	r := readerAt(1)
	r.searching.Do(t.Context(), "alice", func() error {
		if after, _, err := r.Query("bob", nil).Search(t.Context(), 0, MaxSearch); after != 1 {
			t.Errorf("her search holds up his: %v", err)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		if after, _, _ := r.Query("alice", nil).Search(ctx, 0, MaxSearch); after > 0 {
			t.Error("she searches twice at once")
		}
		return nil
	})
}

type countedHeads struct {
	store.Store
	calls atomic.Int64
}

func (s *countedHeads) Head(context.Context) (uint64, error) {
	s.calls.Add(1)
	return 7, nil
}

// Any tenant may ask for the checkpoint, and a database commits once for each reading of the head.
func TestCallersShareAReadingOfTheHead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var stores countedHeads
		r := NewReader(Config{Open: inTheClear, Stores: &stores})
		var callers sync.WaitGroup
		for range 1000 {
			callers.Go(func() { r.AskHead(t.Context()) })
		}
		callers.Wait()
		if stores.calls.Load() > 2 || r.Head() != 7 {
			t.Errorf("%d readings gave the head %d", stores.calls.Load(), r.Head())
		}
	})
}

// slowSegments take a minute each.
type slowSegments struct{ emptySegments }

func (s slowSegments) Segment(ctx context.Context, number uint64) (*store.Segment, error) {
	if !process.Sleep(ctx, time.Minute) {
		return nil, ctx.Err()
	}
	return s.emptySegments.Segment(ctx, number)
}

func TestASegmentThatTakesLongerThanAnyCallIsStillRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := NewReader(Config{Open: inTheClear, Stores: slowSegments{}})
		for number, pause := range map[uint64]time.Duration{1: 0, 2: 2 * time.Minute} {
			for start := time.Now(); ; time.Sleep(pause) {
				began := time.Now()
				if _, err := r.Body(t.Context(), "alice", number); err == nil {
					break
				} else if time.Since(began) > limit.StoreTime || time.Since(start) > 2*time.Minute {
					t.Fatalf("after %v, a call ends in %v: %v", time.Since(start), time.Since(began), err)
				}
			}
		}
	})
}
