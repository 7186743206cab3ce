package model

// This file is the shards of the large constants. A shard is shardLen values, or a constant's last ones, each as its distance from the
// constant's least value (see packed). The program has each shard's hash, and the card has the program's. So a reader checks every shard
// against the commitment as it arrives, and never holds the whole file.

import (
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/sliceproof/sliceproof/internal/base/parallel"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
	"github.com/sliceproof/sliceproof/internal/zk/cpu"
)

// These are part of the format. A constant of more than mostInProgram values has shards.
const mostInProgram, shardLen = 1 << 16, 1 << 19

// readAtOnce is how many constants are read side by side, so that checking one overlaps with fetching another.
const readAtOnce = 3

func (c *Constant) countShards() int { return (c.Len() + shardLen - 1) / shardLen }

// shardBytes is the size of all the constant's shards.
func (c *Constant) shardBytes() int64 { return int64(widthOf(c.span)) * int64(c.Len()) }

// shardRange is the values that a shard has, from first up to end.
func (c *Constant) shardRange(shard int) (first, end int) {
	return shard * shardLen, min((shard+1)*shardLen, c.Len())
}

// packShard returns one shard of the constant's array, in a buffer that it may use.
func (c *Constant) packShard(buffer []byte, a *tensor.Array, shard int) []byte {
	first, end := c.shardRange(shard)
	width := widthOf(c.span)
	buffer = slices.Grow(buffer[:0], width*(end-first))
	if c.Wide {
		return pack(buffer, a.Ints[first:end], int32(c.span.Lo), width)
	}
	return pack(buffer, a.Shorts[first:end], int16(c.span.Lo), width)
}

func sum(data []byte) [sha256.Size]byte {
	h := scalar{sha256.New()}
	h.Write(data)
	return [sha256.Size]byte(h.Sum(nil))
}

func (c *Constant) hashShards(a *tensor.Array) {
	c.shards = make([][sha256.Size]byte, c.countShards())
	parallel.Ranges(len(c.shards), 1, func(lo, hi int) {
		var data []byte
		for shard := lo; shard < hi; shard++ {
			data = c.packShard(data, a, shard)
			c.shards[shard] = sum(data)
		}
	})
}

// sharded lists the constants that have shards, each once, in the order of the file.
func (m *Model) sharded() (list []*Constant) {
	seen := map[*Constant]bool{}
	for _, p := range slices.Concat([]*Model{m}, m.Shorter) {
		for _, t := range p.Tensors {
			if c := t.Constant; c != nil && c.shards != nil && !seen[c] {
				list, seen[c] = append(list, c), true
			}
		}
	}
	return list
}

func writeShards(w io.Writer, list []*Constant) (err error) {
	defer CatchDisk(&err)
	var data []byte
	for _, c := range list {
		a := c.Array()
		for shard := range c.shards {
			data = c.packShard(data, a, shard)
			cpu.LeaveVectors() // the writer may hash or encrypt
			if _, err := w.Write(data); err != nil {
				return err
			}
		}
	}
	return nil
}

// readShards gives their values to some constants that have places on the shelf. The file must have their shards, and nothing else.
func (s *Shelf) readShards(file *io.SectionReader, list []*Constant) error {
	offsets := make([]int64, len(list)+1)
	for i, c := range list {
		offsets[i+1] = offsets[i] + c.shardBytes()
	}
	if offsets[len(list)] != file.Size() {
		return malformed(errors.New("its shards don't fit its constants"))
	}
	group, failed := errgroup.WithContext(context.Background())
	group.SetLimit(readAtOnce)
	for i := 0; i < len(list) && failed.Err() == nil; i++ {
		group.Go(func() error {
			a, err := list[i].readShards(file, offsets[i])
			if err != nil {
				return err
			}
			return s.fill(list[i], a)
		})
	}
	return group.Wait()
}

func (c *Constant) readShards(file io.ReaderAt, offset int64) (*tensor.Array, error) {
	a, width := c.newArray(), widthOf(c.span)
	buffer := make([]byte, width*min(shardLen, c.Len()))
	for shard, hash := range c.shards {
		first, end := c.shardRange(shard)
		data := buffer[:width*(end-first)]
		if n, err := file.ReadAt(data, offset+int64(width*first)); n < len(data) {
			return nil, err
		}
		if sum(data) != hash {
			return nil, ErrOtherModel
		}
		if c.Wide {
			unpack(a.Ints[first:end], data, int32(c.span.Lo), width)
		} else {
			unpack(a.Shorts[first:end], data, int16(c.span.Lo), width)
		}
	}
	return a, nil
}

// inShards stands in a program where a small constant has the number of its shorts.
const inShards = -1

// codeShards codes what a program says of a large constant: the bits of its values, their range, and each shard's hash.
func codeShards(c *coder, constant *Constant) {
	bits, limits := 16, tensor.Int16
	if constant.Wide {
		bits = 32
	}
	if number(c, &bits); bits == 32 {
		limits = tensor.Int32
	}
	if span(c, &constant.span); !c.reading() {
		for _, hash := range constant.shards {
			c.out.Write(hash[:])
		}
		return
	}
	constant.Wide = bits == 32
	switch r := constant.span; {
	case bits != 16 && bits != 32 || r.Lo > r.Hi || !r.Within(limits) || constant.Len() <= mostInProgram:
		c.fail(errSpelling)
	case len(c.rest) < sha256.Size*constant.countShards():
		c.fail(errShort)
	default:
		for range constant.countShards() {
			constant.shards, c.rest = append(constant.shards, [sha256.Size]byte(c.rest)), c.rest[sha256.Size:]
		}
	}
}
