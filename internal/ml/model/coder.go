package model

import (
	"bufio"
	"encoding/binary"
	"errors"
	"math"
	"math/bits"
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/tensor"
)

// A coder either writes values or reads them, so that one function gives a type's encoding in both directions.
// Each value has one encoding, and a reader takes no other. A writer changes nothing that it is given.
type coder struct {
	out *bufio.Writer // nil in a reader

	rest []byte
	// unclaimed is how many more elements the lists may have. Each takes a byte at least, so this starts at the
	// file's length, and bounds what a reader allocates however the lists are nested.
	unclaimed int
	err       error

	// A reader's constants go on its shelf. Those that are unread have their places there, and wait for their shards.
	shelf  *Shelf
	unread []*Constant
}

var (
	errShort    = errors.New("it ends too soon")
	errSpelling = errors.New("a number is out of range, or not in its canonical form")
)

func (c *coder) reading() bool { return c.out == nil }

// fail keeps the first error. All that is read afterwards is zero or empty.
func (c *coder) fail(err error) {
	if c.err == nil {
		c.err, c.rest = err, nil
	}
}

// number codes an integer as the shortest zigzag varint.
func number[T ~int | ~int32 | ~int64 | ~uint8](c *coder, x *T) {
	if !c.reading() {
		c.out.Write(binary.AppendVarint(c.out.AvailableBuffer(), int64(*x)))
		return
	}
	switch v, n := binary.Varint(c.rest); {
	case n == 0:
		c.fail(errShort)
	case n < 0 || n > 1 && c.rest[n-1] == 0 || int64(T(v)) != v:
		c.fail(errSpelling)
	default:
		*x, c.rest = T(v), c.rest[n:]
	}
}

// marker codes a negative number that may stand in the place of a length, and reports whether it does. A writer goes by present.
func marker(c *coder, mark int, present bool) bool {
	if c.reading() {
		next, _ := binary.Varint(c.rest)
		present = next == int64(mark)
	}
	if present {
		number(c, &mark)
	}
	return present
}

// float codes a float32 as the number that has its bits.
func float(c *coder, x *float32) {
	pattern := int32(math.Float32bits(*x))
	if number(c, &pattern); c.reading() {
		*x = math.Float32frombits(uint32(pattern))
	}
}

func span(c *coder, r *tensor.Range) {
	number(c, &r.Lo)
	number(c, &r.Hi)
}

// length codes a list's length. A reader makes the list, which is nil if it is empty.
func length[S ~[]T, T any](c *coder, s *S) {
	n := len(*s)
	if number(c, &n); !c.reading() || n == 0 {
		return
	}
	if n < 0 || n > min(c.unclaimed, len(c.rest)) {
		c.fail(errShort)
		return
	}
	*s, c.unclaimed = make(S, n), c.unclaimed-n
}

// list codes a length, and then each element.
func list[S ~[]T, T any](c *coder, s *S, element func(*coder, *T)) {
	length(c, s)
	for i := 0; i < len(*s) && c.err == nil; i++ {
		element(c, &(*s)[i])
	}
}

// packed codes a length, the values' range, and each value's distance from the least. A distance is little-endian, in as
// few bytes as the greatest needs, and at least one. So a weight of eight bits takes one byte, whatever its zero point.
func packed[T int16 | int32](c *coder, values *[]T) {
	if length(c, values); len(*values) == 0 {
		return
	}
	var r tensor.Range
	if !c.reading() {
		r = tensor.RangeOf(*values)
	}
	span(c, &r)
	width := widthOf(r)
	switch {
	case !c.reading():
		for block := range slices.Chunk(*values, c.out.Size()/width) {
			if c.out.Available() < width*len(block) {
				c.out.Flush()
			}
			c.out.Write(pack(c.out.AvailableBuffer(), block, T(r.Lo), width))
		}
	case len(c.rest)/width < len(*values):
		c.fail(errShort)
	default:
		greatest := unpack(*values, c.rest, T(r.Lo), width)
		if c.rest = c.rest[width*len(*values):]; tensor.RangeOf(*values) != r || int64(greatest) != r.Hi-r.Lo {
			c.fail(errSpelling)
		}
	}
}

// widthOf is the bytes that a distance takes.
func widthOf(r tensor.Range) int { return max(1, (bits.Len32(uint32(r.Hi-r.Lo))+7)/8) }

func pack[T int16 | int32](room []byte, values []T, least T, width int) []byte {
	room = room[:width*len(values)]
	if width == 2 { // as nearly all of a large model is
		for i, v := range values {
			binary.LittleEndian.PutUint16(room[2*i:], uint16(v-least))
		}
		return room
	}
	for place := range width {
		for i, v := range values {
			room[i*width+place] = byte(uint32(int32(v)-int32(least)) >> (8 * place & 31))
		}
	}
	return room
}

// unpack inverts pack, and returns the greatest distance.
func unpack[T int16 | int32](values []T, data []byte, least T, width int) (greatest uint32) {
	if width == 2 {
		for i := range values {
			distance := binary.LittleEndian.Uint16(data[2*i:])
			values[i], greatest = least+T(distance), max(greatest, uint32(distance))
		}
		return greatest
	}
	for i := range values {
		distance := uint32(data[i*width])
		for place := 1; place < width; place++ {
			distance |= uint32(data[i*width+place]) << (8 * place)
		}
		values[i], greatest = least+T(distance), max(greatest, distance)
	}
	return greatest
}
