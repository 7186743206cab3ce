// Package twice finds the requests that have two outcomes, in one pass over a log. It sorts the decisions by a hash of their
// keys. Those that don't fit in memory are dealt to temporary files by that hash, a byte at a time, and take 32 bytes each.
//
// It promises to hold at most AtOnce of them in memory. It imports only package store.
package twice

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"slices"

	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// A decision is the hash of a key, the first line and the line after the last, and the segment that decides them.
// A lone request is line 0. Decisions sort as their bytes do.
type decision [hashSize + 4 + 4 + 8]byte

const hashSize = 16

// A Hash stands for a tenant and an ID. A collision could only raise a false alarm.
type Hash [hashSize]byte

// HashOf returns that of a request or a job.
func HashOf(key store.Key) Hash {
	hash := sha256.Sum256([]byte(key.Tenant + "\x00" + key.ID))
	return Hash(hash[:])
}

func (d *decision) key() Hash       { return Hash(d[:]) }
func (d *decision) first() uint32   { return binary.BigEndian.Uint32(d[hashSize:]) }
func (d *decision) end() uint32     { return binary.BigEndian.Uint32(d[hashSize+4:]) }
func (d *decision) segment() uint64 { return binary.BigEndian.Uint64(d[hashSize+8:]) }

// AtOnce decisions take 32 MiB. Tests lower it.
var AtOnce = 1 << 20

// fanOut leaves most of a process's 1,024 files free, at any depth that a log can need.
const fanOut = 64

// A Sorter holds decisions. Its zero value is ready for use, and must be closed.
type Sorter struct {
	depth  int // of the bytes by which their hashes were dealt alike
	held   []decision
	files  []*os.File
	dealer []*bufio.Writer
}

// Add notes that a segment decides some lines of a job.
func (s *Sorter) Add(key Hash, lines store.Span, segment uint64) error {
	var d decision
	copy(d[:], key[:])
	binary.BigEndian.PutUint32(d[hashSize:], uint32(lines.First))
	binary.BigEndian.PutUint32(d[hashSize+4:], uint32(lines.End()))
	binary.BigEndian.PutUint64(d[hashSize+8:], segment)
	s.held = append(s.held, d)
	return s.spillIfFull()
}

// AddRequest is Add for a request that is known by its own key.
func (s *Sorter) AddRequest(key Hash, segment uint64) error {
	return s.Add(key, store.Span{Count: 1}, segment)
}

func (s *Sorter) spillIfFull() error {
	if len(s.held) < AtOnce || s.depth == hashSize {
		return nil
	}
	for len(s.files) < fanOut {
		file, err := os.CreateTemp("", "sliceproof-decisions-")
		if err != nil {
			return err
		}
		os.Remove(file.Name()) // where that is allowed, so that a kill leaves nothing
		s.files, s.dealer = append(s.files, file), append(s.dealer, bufio.NewWriter(file))
	}
	return s.deal()
}

func (s *Sorter) deal() (err error) {
	for i := range s.held {
		s.dealer[s.held[i][s.depth]%fanOut].Write(s.held[i][:])
	}
	for _, w := range s.dealer {
		err = cmp.Or(err, w.Flush())
	}
	s.held = s.held[:0]
	return err
}

// Close deletes its files.
func (s *Sorter) Close() {
	for _, file := range s.files {
		file.Close()
		os.Remove(file.Name())
	}
}

// Overlaps gives found the two segments of each pair of decisions that share a request.
func (s *Sorter) Overlaps(ctx context.Context, found func(key Hash, earlier, later uint64)) error {
	if s.files == nil {
		slices.SortFunc(s.held, func(a, b decision) int { return bytes.Compare(a[:], b[:]) })
		var furthest decision // of those so far with this key
		for _, d := range s.held {
			if d.key() == furthest.key() && d.first() < furthest.end() {
				found(d.key(), min(d.segment(), furthest.segment()), max(d.segment(), furthest.segment()))
			}
			if d.key() != furthest.key() || d.end() >= furthest.end() {
				furthest = d
			}
		}
		return ctx.Err()
	}
	if err := s.deal(); err != nil {
		return err
	}
	for _, file := range s.files {
		share := Sorter{depth: s.depth + 1, held: s.held}
		err := share.addFile(file)
		if err == nil {
			err = share.Overlaps(ctx, found)
		}
		if share.Close(); err != nil {
			return err
		}
	}
	return nil
}

func (s *Sorter) addFile(file *os.File) error {
	_, err := file.Seek(0, io.SeekStart)
	var d decision
	for r := bufio.NewReader(file); err == nil; {
		if _, err = io.ReadFull(r, d[:]); err == nil {
			s.held = append(s.held, d)
			err = s.spillIfFull()
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}
