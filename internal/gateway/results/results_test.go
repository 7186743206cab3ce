package results

import (
	"context"
	"testing"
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

func TestAnOldSegmentDoesNotTakeTheRoomOfTheNew(t *testing.T) {
	r := readerAt(2 + maxLag)
	for number, kept := range map[uint64]bool{1: false, 2: true} {
		_, err := r.payload(t.Context(), number)
		if err != nil || r.segments.Has(number) != kept {
			t.Errorf("segment %d: kept is %v: %v", number, !kept, err)
		}
	}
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
