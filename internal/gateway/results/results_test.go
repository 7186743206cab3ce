package results

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sliceproof/sliceproof/internal/store"
)

// emptySegments is a log whose segments decide nothing.
type emptySegments struct{ store.Store }

func (emptySegments) Segment(_ context.Context, number uint64) (*store.Segment, error) {
	return &store.Segment{Number: number}, nil
}

func readerAt(head uint64) *Reader {
	r := NewReader(Config{Stores: emptySegments{}})
	r.noteHead(head)
	return r
}

// One small call can search 256 segments for 1,024 IDs each.
func TestATenantSearchesOnOneCore(t *testing.T) {
	r := readerAt(1)
	r.searching.Do(t.Context(), "alice", func() error {
		if after, _, err := r.Search(t.Context(), "bob", nil, 0, MaxSearch); after != 1 {
			t.Errorf("her search holds up his: %v", err)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		if after, _, _ := r.Search(ctx, "alice", nil, 0, MaxSearch); after > 0 {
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
		r := NewReader(Config{Stores: &stores})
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
