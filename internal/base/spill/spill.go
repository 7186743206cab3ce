// Package spill sorts more records than fit in memory, in the order of their bytes.
//
// It promises to hold one run of them, and a small buffer for each run that it has written. Its file is in the folder that
// TMPDIR names, and is unlinked where that is allowed, so that a kill leaves nothing. It imports nothing of the project.
package spill

import (
	"bufio"
	"bytes"
	"cmp"
	"container/heap"
	"encoding/binary"
	"fmt"
	"io"
	"iter"
	"os"
	"slices"
)

// runBytes of records are sorted in memory at a time. Each also takes a slice's header, of overhead bytes.
const runBytes, overhead = 16 << 20, 24

// A Sorter holds records. Its zero value is ready for use, and must be closed. It keeps its first error for Sorted to yield.
type Sorter struct {
	held [][]byte
	size int
	file *os.File
	ends []int64 // of the runs in the file
	err  error
}

// Add keeps a record, which the caller must not change.
func (s *Sorter) Add(record []byte) {
	if s.err != nil {
		return
	}
	s.held, s.size = append(s.held, record), s.size+cap(record)+overhead
	if s.size >= runBytes {
		s.err = s.writeRun()
	}
}

func (s *Sorter) writeRun() (err error) {
	if s.file == nil {
		if s.file, err = os.CreateTemp("", "sliceproof-sorting-"); err != nil {
			return err
		}
		os.Remove(s.file.Name())
	}
	slices.SortFunc(s.held, bytes.Compare)
	w := bufio.NewWriterSize(s.file, 1<<20)
	for _, record := range s.held {
		w.Write(binary.AppendUvarint(w.AvailableBuffer(), uint64(len(record))))
		w.Write(record) // Flush has any error
	}
	if err := w.Flush(); err != nil {
		return err
	}
	end, err := s.file.Seek(0, io.SeekCurrent)
	s.held, s.size, s.ends = nil, 0, append(s.ends, end)
	return err
}

// Sorted yields the records in order, and the caller may keep them. An error ends them.
func (s *Sorter) Sorted() iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		if s.file != nil && s.err == nil {
			s.err = s.writeRun()
		}
		if s.file != nil && s.err == nil {
			s.err = s.merge(yield)
		}
		if s.err != nil {
			yield(nil, fmt.Errorf("sorting needs room in the folder that TMPDIR names: %w", s.err))
			return
		}
		slices.SortFunc(s.held, bytes.Compare)
		for _, record := range s.held {
			if !yield(record, nil) {
				return
			}
		}
	}
}

func (s *Sorter) merge(yield func([]byte, error) bool) error {
	var open runs
	start := int64(0)
	for _, end := range s.ends {
		if end > start {
			r := &run{rest: bufio.NewReaderSize(io.NewSectionReader(s.file, start, end-start), 16<<10)}
			if err := r.advance(); err != nil {
				return err
			}
			heap.Push(&open, r)
		}
		start = end
	}
	for len(open) > 0 && yield(open[0].least, nil) {
		switch err := open[0].advance(); err {
		case nil:
			heap.Fix(&open, 0)
		case io.EOF:
			heap.Pop(&open)
		default:
			return err
		}
	}
	return nil
}

// Close frees the records.
func (s *Sorter) Close() {
	if s.file != nil {
		s.file.Close()
		os.Remove(s.file.Name())
	}
	*s = Sorter{err: cmp.Or(s.err, os.ErrClosed)}
}

// A run is some sorted records in the file.
type run struct {
	least []byte // the first record that has not been yielded
	rest  *bufio.Reader
}

func (r *run) advance() error {
	size, err := binary.ReadUvarint(r.rest)
	if err != nil {
		return err
	}
	r.least = make([]byte, size)
	_, err = io.ReadFull(r.rest, r.least)
	return err
}

// runs are a heap, by their least records.
type runs []*run

func (h runs) Len() int           { return len(h) }
func (h runs) Less(i, j int) bool { return bytes.Compare(h[i].least, h[j].least) < 0 }
func (h runs) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *runs) Push(r any)        { *h = append(*h, r.(*run)) }
func (h *runs) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
