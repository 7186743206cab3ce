package model

import (
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"slices"

	"github.com/sliceproof/sliceproof/internal/parallel"
)

// Digest is the SHA-256 of everything that decides the outputs, the ports
// included. The names of nodes and of inner tensors decide nothing.
//
// Numbers are little-endian, and every list follows its length, so no two
// models have one encoding. Each op enters as its own digest.
func (m *Model) Digest() [32]byte {
	ops := make([][32]byte, len(m.Ops))
	parallel.For(len(ops), func(i int) { ops[i] = m.Ops[i].digest() })

	h := sha256.New()
	hashList(h, []byte("sliceproof model 1"))
	for _, ports := range [][]Port{m.Inputs, m.Outputs} {
		hashInts(h, []int{len(ports)})
		for _, p := range ports {
			hashList(h, []byte(p.Name))
			hashList(h, []byte(p.Datatype))
			hashInts(h, p.Shape)
			hashInts(h, []int{int(p.Tensor), int(p.Zero), len(p.Values)})
			hashList(h, []float32{p.Scale})
			for i := range p.Values {
				hashList(h, p.Values[i][:])
			}
		}
	}
	hashInts(h, m.Widths)
	hashList(h, ops)
	for i, p := range slices.Concat(m.Inputs, m.Outputs) {
		if p.Readings == nil && p.Stages == nil {
			continue
		}
		hashInts(h, []int{i, len(p.Readings)})
		hashStages(h, p.Stages)
		for _, r := range p.Readings {
			hashInts(h, append([]int{r.Rows, int(r.Zero)}, r.Columns...))
			hashList(h, []float32{r.Scale})
			hashStages(h, r.Stages)
		}
	}
	return [32]byte(h.Sum(nil))
}

func (op *Op) digest() [32]byte {
	h := sha256.New()
	hashInts(h, op.In)
	hashInts(h, []TensorID{op.Out})
	switch d := op.Dense; {
	case d != nil:
		hashList(h, []byte("dense"))
		hashInts(h, []int{d.FanIn, int(d.zero), len(d.listed)})
		hashList(h, d.Weights)
		hashList(h, d.Bias)
		hashList(h, d.multipliers)
		d.after.hash(h)
		for _, steps := range d.listed {
			hashList(h, steps)
		}
	case op.Unary != nil:
		hashList(h, []byte("unary"))
		op.Unary.hash(h)
	default:
		hashList(h, []byte("binary"))
		hashList(h, op.Binary.Table[:])
	}
	return [32]byte(h.Sum(nil))
}

func (u *Unary) hash(h hash.Hash) {
	hashInts(h, []int{len(u.Tables)})
	for i := range u.Tables {
		hashList(h, u.Tables[i][:])
	}
}

func hashStages(h hash.Hash, stages []Stage) {
	hashInts(h, []int{len(stages)})
	for _, s := range stages {
		hashList(h, []byte(s.Op))
		hashList(h, s.Values)
	}
}

func hashInts[T ~int](h hash.Hash, list []T) {
	wide := make([]int64, len(list))
	for i, v := range list {
		wide[i] = int64(v)
	}
	hashList(h, wide)
}

func hashList[T uint8 | int16 | int32 | int64 | float32 | Step | [32]byte](h hash.Hash, list []T) {
	h.Write(binary.LittleEndian.AppendUint64(nil, uint64(len(list))))
	// A hash never fails to write, and every T has a fixed size.
	_ = binary.Write(h, binary.LittleEndian, list)
}
