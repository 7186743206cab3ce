package history_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"runtime/metrics"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/admin"
	"github.com/sliceproof/sliceproof/internal/storage/store/history"
)

// A madeUp cluster is one that has decided some segments of 4,096 requests. It makes each again when it is asked.
type madeUp struct{ heads []store.Head }

func (h *madeUp) segment(number uint64) ([]byte, store.Head) {
	s := store.Segment{Number: number, Parent: h.heads[number-1].Hash, Outcomes: make([]store.Outcome, 4096)}
	for i := range s.Outcomes {
		s.Outcomes[i].Header.Key = store.Key{Tenant: "t", ID: fmt.Sprint(number, "-", i)}
	}
	s.Root = s.Leaves().Root()
	return s.Encode()
}

func (h *madeUp) Get(_ context.Context, item store.Blob) ([]byte, error) {
	data, _ := h.segment(item.Number)
	return data, nil
}

func (h *madeUp) Contents(context.Context) (*store.Contents, error) {
	return &store.Contents{Cluster: "c", Head: h.heads[len(h.heads)-1]}, nil
}

// peakOfRestore returns the largest live heap during the restore of a backup of so many segments.
func peakOfRestore(t *testing.T, segments uint64) (peak uint64) {
	h, dir := &madeUp{heads: []store.Head{{}}}, t.TempDir()
	defer os.RemoveAll(dir)
	for number := uint64(1); number <= segments; number++ {
		_, head := h.segment(number)
		h.heads = append(h.heads, head)
	}
	m, err := history.Take(t.Context(), filepath.Join(dir, "backup"), h)
	if err != nil {
		t.Fatal(err)
	}
	config := &cluster.Config{Name: "store-1", Cluster: "c", Data: filepath.Join(dir, "data"), Stores: []cluster.Peer{{Name: "store-1"}}}
	done := make(chan error)
	runtime.GC()
	go func() { done <- m.Restore(t.Context(), "c", &admin.Stopped{Stores: []*cluster.Config{config}}, false) }()
	for sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}; ; {
		select {
		case err := <-done:
			if err != nil {
				t.Fatal(err)
			}
			return peak
		case <-time.After(10 * time.Millisecond):
			runtime.GC()
			metrics.Read(sample)
			peak = max(peak, sample[0].Value.Uint64())
		}
	}
}

// A restore runs on a store's host, which has 2 GiB, and an archive gains three million results a day for years.
func TestARestoreNeedsNoMemoryForEachResult(t *testing.T) {
	const few, many = 10, 300
	small, large := peakOfRestore(t, few), peakOfRestore(t, many)
	each := (float64(large) - float64(small)) / ((many - few) * 4096)
	t.Logf("live heap: %d MiB for %d results, and %d MiB for %d", small>>20, few*4096, large>>20, many*4096)
	if each > 16 {
		t.Errorf("a restore holds %.0f bytes for each result: %.0f GiB after a year at three million a day", each, each*3e6*365/(1<<30))
	}
}

func (*madeUp) StopIfLacking(context.Context, *store.Contents) error { return nil }
