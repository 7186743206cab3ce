package results

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sliceproof/sliceproof/internal/role/gateway/limit"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// A heavyLog's segments take a while to read, and the cache holds fewer than eight. Each decides one ID, its number, of every tenant.
type heavyLog struct {
	store.Store
	readTime time.Duration
	reads    atomic.Int64
}

var (
	heavyPayload = make([]byte, limit.SegmentCacheBytes/16)
	tenants      = []string{"a", "b", "c", "d", "e", "f", "g", "h"}
)

func (l *heavyLog) Segment(_ context.Context, number uint64) (*store.Segment, error) {
	l.reads.Add(1)
	time.Sleep(l.readTime)
	s := &store.Segment{Number: number, Payload: heavyPayload}
	for _, tenant := range tenants {
		s.Outcomes = append(s.Outcomes, store.Outcome{Header: store.Header{Key: store.Key{Tenant: tenant, ID: fmt.Sprint(number)}}})
	}
	return s, nil
}

func (l *heavyLog) readerAt(head uint64) *Reader {
	r := NewReader(Config{Open: inTheClear, Stores: l})
	r.noteHead(head)
	return r
}

func waitFor(ctx context.Context, r *Reader, tenant string, segment, after uint64) (uint64, []store.Status, error) {
	return r.Query(tenant, []string{fmt.Sprint(segment)}).Wait(ctx, after, time.Now().Add(time.Minute))
}

// If each read the log for itself, they would push each other's segments out of the cache and never catch up.
func TestWaitsThatHaveFallenBehindShareTheirReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const head, apart = 100, 30
		l := &heavyLog{readTime: 20 * time.Millisecond}
		r := l.readerAt(head)
		var waits sync.WaitGroup
		var failed atomic.Int64
		for i := range uint64(head - apart) {
			for j, tenant := range tenants {
				after := (i*37 + uint64(j)*11) % (head - apart)
				waits.Go(func() {
					for found := []store.Status(nil); len(found) == 0; {
						var err error
						if _, found, err = waitFor(t.Context(), r, tenant, after+apart, after); err != nil {
							failed.Add(1)
							return
						}
					}
				})
			}
		}
		waits.Wait()
		// Alone they would make 16,800 reads.
		if failed.Load() > 0 || l.reads.Load() > 15*head {
			t.Errorf("%d waits failed, and %d segments took %d reads", failed.Load(), head, l.reads.Load())
		}
	})
}

func TestAWaitThatHasFallenBehindHoldsUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const head = 1000
		l := &heavyLog{readTime: time.Second}
		r := l.readerAt(head)
		var behind sync.WaitGroup
		defer behind.Wait()
		for i := range uint64(5) {
			behind.Go(func() { waitFor(t.Context(), r, "a", head, 100*i) })
			synctest.Wait()
		}
		// The tenant's next wait needs the same segment as another tenant's, so it need not wait for its turn.
		behind.Go(func() {
			start := time.Now()
			if _, found, err := waitFor(t.Context(), r, "a", head, head-1); len(found) == 0 || time.Since(start) > l.readTime {
				t.Errorf("after %v it has %d outcomes: %v", time.Since(start), len(found), err)
			}
		})
		synctest.Wait()
		waitFor(t.Context(), r, "b", head, head-1)
	})
}

func TestASearchThatRunsOutOfTimeKeepsItsProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const head = 100
		r := (&heavyLog{readTime: limit.StoreTime / 10}).readerAt(head)
		for after := uint64(0); ; {
			next, found, err := waitFor(t.Context(), r, "a", head, after)
			if err != nil || next <= after || (len(found) > 0) != (next == head) {
				t.Fatalf("from %d it came to %d, with %d outcomes: %v", after, next, len(found), err)
			}
			if after = next; after == head {
				return
			}
		}
	})
}

// Most tenants are in few segments, and their waits begin far back.
func TestAWaitThatIsBehindReadsNoSegmentAgainThatLacksItsTenant(t *testing.T) {
	const head = 100
	l := &heavyLog{}
	r := l.readerAt(head)
	for i := range 50 {
		if after, _, err := r.Query(fmt.Sprint("small-", i), []string{"1"}).Search(t.Context(), 0, head); after != head || err != nil {
			t.Fatalf("the search came to %d: %v", after, err)
		}
	}
	if l.reads.Load() != head {
		t.Errorf("%d segments took %d reads", head, l.reads.Load())
	}
	if after, found, err := r.Query("c", []string{"7"}).Search(t.Context(), 0, head); after != 7 || len(found) != 1 {
		t.Errorf("a tenant that is in them came to %d, with %d outcomes: %v", after, len(found), err)
	}
}
