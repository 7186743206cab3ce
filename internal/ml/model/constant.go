package model

// This file is the constants, and where their values are kept. A model may be larger than the memory of whoever imports, compiles or
// proves it. So a Shelf holds only its first constants in memory, and the others on the disk. Whoever needs a constant asks for its
// Array, and drops that when the op or the slice is done.
//
// The choice is fixed, and does not follow use. Every batch reads all the constants in one order, so a cache of the most recent would never hit.

import (
	"crypto/sha256"
	"fmt"
	"sync"
	"weak"

	"github.com/sliceproof/sliceproof/internal/base/parallel"
	"github.com/sliceproof/sliceproof/internal/base/scratch"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
	"github.com/sliceproof/sliceproof/internal/zk/cpu"
)

// HeldBytes is how much of a model's constants is usually kept in memory.
const HeldBytes = 512 << 20

// A constant of up to fewBytes always stays in memory, since reading it back would cost more than its op.
const fewBytes = 16 << 10

// A Constant is a tensor that is the same for every request. It is safe for concurrent use.
type Constant struct {
	Shape tensor.Shape
	// Wide says that its values are ints, and not shorts.
	Wide bool

	span   tensor.Range        // the least that holds its values
	shards [][sha256.Size]byte // their hashes, unless the constant is small enough to be in the program

	// The values are either held, or in a file at an offset.
	held   *tensor.Array
	file   *scratch.File
	offset int64

	reading sync.Mutex
	last    weak.Pointer[tensor.Array] // as read from the file, for as long as somebody uses it
}

// Len counts the values.
func (c *Constant) Len() int { return c.Shape.Len() }

// Bytes is the memory of the constant's Array.
func (c *Constant) Bytes() int {
	if c.Wide {
		return 4 * c.Len()
	}
	return 2 * c.Len()
}

// OnDisk reports whether Array has to read the values.
func (c *Constant) OnDisk() bool { return c.held == nil }

// Array returns the values, which the caller must not change. If the disk fails, Array panics with an error that CatchDisk recovers.
func (c *Constant) Array() *tensor.Array {
	if c.held != nil {
		return c.held
	}
	c.reading.Lock()
	defer c.reading.Unlock()
	a := c.last.Value()
	if a != nil {
		return a
	}
	a = c.newArray()
	memory := a.Memory()
	parallel.Ranges(len(memory), 4<<20, func(lo, hi int) {
		cpu.LeaveVectors()
		if _, err := c.file.ReadAt(memory[lo:hi], c.offset+int64(lo)); err != nil {
			panic(diskError{err})
		}
	})
	c.last = weak.Make(a)
	return a
}

func (c *Constant) newArray() *tensor.Array {
	if c.Wide {
		return tensor.Ints(c.Shape, make([]int32, c.Len()))
	}
	return tensor.Shorts(c.Shape, make([]int16, c.Len()))
}

type diskError struct{ error }

// CatchDisk must be deferred. It makes an error of the panic of a constant that could not be read.
func CatchDisk(err *error) {
	switch p := recover().(type) {
	case nil:
	case diskError:
		*err = p.error
	default:
		panic(p)
	}
}

// Digest is the same for two constants only if they are equal. It is no part of any format.
func (c *Constant) Digest() [sha256.Size]byte {
	h := scalar{sha256.New()}
	fmt.Fprintln(h, c.Shape, c.Wide, c.span)
	if c.shards == nil {
		h.Write(c.Array().Memory())
	}
	for _, shard := range c.shards {
		h.Write(shard[:])
	}
	return [sha256.Size]byte(h.Sum(nil))
}

// A Shelf keeps the values of one model's constants. It is safe for concurrent use, and the collector closes it.
type Shelf struct {
	file *scratch.File

	mu      sync.Mutex
	room    int // the bytes that it may still hold in memory
	onDisk  int
	sharded constants
}

// NewShelf returns a Shelf that holds so many bytes in memory.
func NewShelf(memory int) *Shelf {
	return &Shelf{file: scratch.New(0), room: memory, sharded: constants{}}
}

// OnDisk counts the bytes of the constants that are not in memory.
func (s *Shelf) OnDisk() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.onDisk
}

// Err returns the first failure of the disk, in keeping a constant or in reading one back.
func (s *Shelf) Err() error { return s.file.Err() }

// Close frees the disk. The constants that were there can't be read any more.
func (s *Shelf) Close() { s.file.Close() }

// Keep returns the constant that has the values of an array of shorts or ints. Large arrays that are equal give the same constant.
func (s *Shelf) Keep(a *tensor.Array) (*Constant, error) {
	c := &Constant{Shape: a.Shape, Wide: a.Shorts == nil}
	if c.Wide {
		c.span = tensor.RangeOf(a.Ints)
	} else {
		c.span = tensor.RangeOf(a.Shorts)
	}
	if c.Len() > mostInProgram {
		c.hashShards(a)
	}
	if first := s.place(c); first != c {
		return first, nil
	}
	return c, s.fill(c, a)
}

// place decides where a constant's values go. If an equal constant has shards and came before, place returns that one.
func (s *Shelf) place(c *Constant) *Constant {
	s.mu.Lock()
	defer s.mu.Unlock()
	if c.shards != nil {
		if first := s.sharded.share(c); first != c {
			return first
		}
	}
	if c.Bytes() <= max(s.room, fewBytes) {
		s.room -= c.Bytes()
	} else {
		c.file, s.onDisk = s.file, s.onDisk+c.Bytes()
	}
	return c
}

// fill gives its values to a constant that has a place.
func (s *Shelf) fill(c *Constant, a *tensor.Array) (err error) {
	if c.file == nil {
		c.held = a
		return nil
	}
	cpu.LeaveVectors()
	c.offset, err = s.file.Append(a.Memory())
	c.last = weak.Make(a)
	return err
}

// constants finds constants by their digests.
type constants map[[sha256.Size]byte]*Constant

// share returns the first constant that was equal to c.
func (known constants) share(c *Constant) *Constant {
	digest := c.Digest()
	if known[digest] == nil {
		known[digest] = c
	}
	return known[digest]
}

func (known constants) shareAll(m *Model) {
	for i, t := range m.Tensors {
		if t.Constant != nil {
			m.Tensors[i].Constant = known.share(t.Constant)
		}
	}
}
