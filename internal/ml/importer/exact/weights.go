package exact

// This file keeps a model's weights from being in its exact form twice. The source has them already, and the importer only
// moved their axis of channels to the front and took off their zero points. So the exact graph does the same to the source's.

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
)

// fewWeights are cheaper to repeat than to rearrange.
const fewWeights = 256

// An origin is one of the source's constants, and the axis of its channels.
type origin struct {
	*onnx.Tensor
	axis int
}

func (o origin) channels() int { return o.Dims[o.axis] }

// read fills row with one channel's integers.
func (o origin) read(row []int32, channel int) {
	inner := onnx.Count(o.Dims[o.axis+1:])
	for outer := range len(row) / inner {
		for i := range inner {
			row[outer*inner+i] = int32(o.Int((outer*o.channels()+channel)*inner + i))
		}
	}
}

// A fingerprint is the same for two matrices if each row of one is that of the other, plus some number.
type fingerprint [sha256.Size]byte

// fingerprintOf also returns the first element of each row.
func fingerprintOf(size, rows int, read func(row []int32, index int)) (_ fingerprint, firsts []int32) {
	hash, row := sha256.New(), make([]int32, size/rows)
	bytes := binary.AppendUvarint(nil, uint64(rows))
	for index := range rows {
		read(row, index)
		for _, v := range row {
			bytes = binary.LittleEndian.AppendUint32(bytes, uint32(v-row[0]))
		}
		hash.Write(bytes)
		bytes, firsts = bytes[:0], append(firsts, row[0])
	}
	return fingerprint(hash.Sum(nil)), firsts
}

type weights struct {
	origins map[fingerprint]origin
	firsts  map[fingerprint][]int32 // the first element of each of an origin's channels
	listed  map[*onnx.Tensor]bool   // among the graph's constants
}

func newWeights(m *model.Model, stored []*onnx.Tensor) *weights {
	type size struct{ elements, channels int }
	wanted := map[size]bool{}
	for _, t := range m.Tensors {
		if t.Constant != nil && t.Shape.Len() > fewWeights {
			wanted[size{t.Shape.Len(), t.Shape[0]}] = true
		}
	}
	s := &weights{map[fingerprint]origin{}, map[fingerprint][]int32{}, map[*onnx.Tensor]bool{}}
	for _, t := range stored {
		for axis, channels := range t.Dims {
			if slices.Contains([]onnx.Type{onnx.Int8, onnx.Uint8, onnx.Int16}, t.Type) && wanted[size{t.Len(), channels}] {
				key, firsts := fingerprintOf(t.Len(), channels, origin{t, axis}.read)
				s.origins[key], s.firsts[key] = origin{t, axis}, firsts
			}
		}
	}
	return s
}

// write returns a constant of the model, in some integer type.
func (s *weights) write(w *writer, a *tensor.Array) value {
	key, zeros := fingerprintOf(a.Len(), a.Shape[0], func(row []int32, c int) { a.Read(row, c*len(row)) })
	o, isStored := s.origins[key]
	if !isStored {
		values := make([]int32, a.Len())
		a.Read(values, 0)
		return w.narrow(values, slices.Concat([]int{1}, a.Shape)...)
	}
	if !s.listed[o.Tensor] {
		s.listed[o.Tensor], w.constants = true, append(w.constants, o.Tensor)
	}
	others := slices.Delete(tensor.Count(0, len(o.Dims)), o.axis, o.axis+1)
	y := w.reshape(w.transpose(o.Name, append([]int{o.axis}, others...)), a.Shape...)
	for c, first := range s.firsts[key] {
		zeros[c] = first - zeros[c]
	}
	if tensor.RangeOf(zeros) == (tensor.Range{}) {
		return y
	}
	return w.do("Sub", w.cast(y, onnx.Int32), w.byChannel(w.cast(w.narrow(zeros, len(zeros)), onnx.Int32), a.Shape))
}
