package spill

import (
	"bytes"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"
)

func TestRecordsComeBackInOrderFromMemoryOrFromRuns(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for _, count := range []int{0, 100, 3 * runBytes / 1000} {
		var s Sorter
		var want, got [][]byte
		for i := range count {
			record := make([]byte, i%2000)
			random.Read(record)
			want = append(want, record)
			if s.Add(record); s.size > runBytes {
				t.Fatalf("it holds %d bytes", s.size)
			}
		}
		for record, err := range s.Sorted() {
			if err != nil {
				t.Fatal(err)
			}
			got = append(got, record)
		}
		if slices.SortFunc(want, bytes.Compare); !slices.EqualFunc(got, want, bytes.Equal) {
			t.Errorf("%d records came back as %d, or out of order", count, len(got))
		}
		s.Close()
	}
}

func TestNoRecordIsLostInSilence(t *testing.T) {
	t.Setenv("TMPDIR", filepath.Join(t.TempDir(), "gone"))
	var s Sorter
	defer s.Close()
	s.Add(make([]byte, runBytes))
	s.Add(nil)
	var last error
	for _, last = range s.Sorted() {
	}
	if last == nil {
		t.Error("there was no error")
	}
}
