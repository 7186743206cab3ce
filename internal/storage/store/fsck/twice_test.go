package fsck

import (
	"context"
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/twice"
)

// A chain is a log in memory, which counts its reads.
type chain struct {
	segments [][]byte
	head     store.Head
	reads    int
}

func (c *chain) add(outcomes ...store.Outcome) {
	s := store.Segment{Number: c.head.Number + 1, Parent: c.head.Hash, Outcomes: outcomes}
	s.Root = s.Leaves().Root()
	data, head := s.Encode()
	c.segments, c.head = append(c.segments, data), head
}

func (c *chain) Get(_ context.Context, blob store.Blob) ([]byte, error) {
	c.reads++
	return c.segments[blob.Number-1], nil
}

func outcome(id any, line int) store.Outcome {
	return store.Outcome{Header: store.Header{Key: store.Key{Tenant: "acme", ID: fmt.Sprint(id)}}, Line: line}
}

func TestSecondOutcomesAreFoundInOnePassHoweverLittleFitsInMemory(t *testing.T) {
	defer func(usual int) { twice.AtOnce = usual }(twice.AtOnce)
	t.Setenv("TMPDIR", t.TempDir())
	var c chain
	for i := range 500 {
		c.add(outcome(i, 0), outcome("job", 3*i+1), outcome("job", 3*i+2), outcome("job", 3*i+3))
	}
	c.add(outcome(6, 0), outcome("job", 0), outcome("another job", 1))
	c.add(outcome("job", 29))
	want := []string{"segment 501 decides a request of segment 7 a second time", "segment 502 decides a request of segment 10 a second time"}
	for _, twice.AtOnce = range []int{20, 300, twice.AtOnce} {
		f := New(c.head.Number)
		f.Twice, c.reads = true, 0
		err := f.CheckLog(t.Context(), &c, c.head, nil)
		if slices.Sort(f.Problems); err != nil || !slices.Equal(f.Problems, want) || c.reads != len(c.segments) {
			t.Errorf("with room for %d, found %q in %d reads: %v", twice.AtOnce, f.Problems, c.reads, err)
		}
	}
	if left, _ := os.ReadDir(os.TempDir()); len(left) > 0 {
		t.Errorf("%d files are left", len(left))
	}
}
