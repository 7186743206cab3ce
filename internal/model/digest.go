package model

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"hash"
	"slices"

	"github.com/sliceproof/sliceproof/internal/parallel"
)

// Digest is the SHA-256 of everything that decides the outputs, the ports included. The
// names of ops and of columns decide nothing, and nor does the importer's version.
//
// Every part follows its label and its length, so no two models have one encoding. Each tensor
// and each op enters as its own digest.
func (m *Model) Digest() [32]byte {
	parts := make([][32]byte, len(m.Tensors)+len(m.Ops))
	parallel.For(len(parts), func(i int) {
		h := digester{sha256.New()}
		if i < len(m.Tensors) {
			t := m.Tensors[i]
			h.json("tensor", t.Shape)
			if t.Constant != nil {
				hashLists(h, "shorts", [][]int16{t.Constant.Shorts})
				hashLists(h, "ints", [][]int32{t.Constant.Ints})
			}
		} else {
			op := m.Ops[i-len(m.Tensors)]
			h.json("op", append(op.In(), op.Out))
			op.Func.hash(h)
		}
		h.Sum(parts[i][:0])
	})
	inputs := slices.Clone(m.Inputs)
	for i := range inputs {
		inputs[i].Columns = nil
	}
	h := digester{sha256.New()}
	h.json("sliceproof model 1", []any{inputs, m.Outputs, m.Input, m.Output, m.Salt})
	hashLists(h, "parts", [][][32]byte{parts})
	return [32]byte(h.Sum(nil))
}

type digester struct{ hash.Hash }

// json adds a small value.
func (h digester) json(label string, v any) {
	encoded, err := json.Marshal(v)
	if err != nil {
		panic(err) // only a NaN in a port could fail, and a card can't hold one either
	}
	hashLists(h, label, [][]byte{encoded})
}

// hashLists adds lists of values of a fixed size, little-endian. A hash never fails to write.
func hashLists[T any](h digester, label string, lists [][]T) {
	_ = binary.Write(h, binary.LittleEndian, []uint64{uint64(len(label)), uint64(len(lists))})
	h.Write([]byte(label))
	for _, list := range lists {
		_ = binary.Write(h, binary.LittleEndian, uint64(len(list)))
		_ = binary.Write(h, binary.LittleEndian, list)
	}
}
