package exact

// This file keeps a model's weights from being in its exact form twice. The source has them already, and the importer only
// moved their axis of channels to the front and took off their zero points. So the exact graph does the same to the source's.

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"golang.org/x/sync/semaphore"

	"github.com/sliceproof/sliceproof/internal/base/parallel"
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
	for at, first := 0, channel*inner; at < len(row); at, first = at+inner, first+o.channels()*inner {
		for i := range inner {
			switch o.Type {
			case onnx.Int8:
				row[at+i] = int32(int8(o.Data[first+i]))
			case onnx.Uint8:
				row[at+i] = int32(o.Data[first+i])
			default:
				row[at+i] = int32(int16(binary.LittleEndian.Uint16(o.Data[2*(first+i):])))
			}
		}
	}
}

// A fingerprint describes a matrix of integers.
type fingerprint struct {
	digest [sha256.Size]byte // the same for two matrices if each row of one is that of the other, plus some number
	firsts []int32           // the first element of each row
}

func fingerprintOf(size, rows int, read func(row []int32, index int)) (f fingerprint) {
	hash, row := sha256.New(), make([]int32, size/rows)
	bytes := binary.AppendUvarint(nil, uint64(rows))
	for index := range rows {
		read(row, index)
		for _, v := range row {
			bytes = binary.LittleEndian.AppendUint32(bytes, uint32(v-row[0]))
		}
		hash.Write(bytes)
		bytes, f.firsts = bytes[:0], append(f.firsts, row[0])
	}
	hash.Sum(f.digest[:0])
	return f
}

// storedWeights say how one of the model's constants is made of one of the source's.
type storedWeights struct {
	origin
	zeros []int32 // what is taken off each channel
}

// findWeights returns those of a model's constants that the source has too.
func findWeights(m *model.Model, source []*onnx.Tensor) map[model.TensorID]storedWeights {
	type size struct{ elements, channels int }
	var constants []model.TensorID
	wanted := map[size]bool{}
	for id, t := range m.Tensors {
		if t.Constant != nil && t.Shape.Len() > fewWeights {
			constants, wanted[size{t.Shape.Len(), t.Shape[0]}] = append(constants, model.TensorID(id)), true
		}
	}
	var origins []origin
	for _, t := range source {
		for axis, channels := range t.Dims {
			if slices.Contains([]onnx.Type{onnx.Int8, onnx.Uint8, onnx.Int16}, t.Type) && wanted[size{t.Len(), channels}] {
				origins = append(origins, origin{t, axis})
			}
		}
	}
	theirs, ours := make([]fingerprint, len(origins)), make([]fingerprint, len(constants))
	inTurns(len(origins), func(i int) int { return origins[i].Len() }, func(i int) {
		t, err := origins[i].Loaded()
		if err != nil {
			panic(unreadable{fmt.Errorf("tensor %.80q %w", origins[i].Name, err)})
		}
		theirs[i] = fingerprintOf(t.Len(), origins[i].channels(), origin{t, origins[i].axis}.read)
	})
	inTurns(len(constants), func(i int) int { return m.Tensors[constants[i]].Shape.Len() }, func(i int) {
		a := m.Tensors[constants[i]].Constant.Array()
		ours[i] = fingerprintOf(a.Len(), a.Shape[0], func(row []int32, c int) { a.Read(row, c*len(row)) })
	})

	places := map[[sha256.Size]byte]int{}
	for at, f := range theirs {
		places[f.digest] = at
	}
	found := map[model.TensorID]storedWeights{}
	for i, f := range ours {
		if at, ok := places[f.digest]; ok {
			zeros := each(tensor.Count(0, len(f.firsts)), func(c int) int32 { return theirs[at].firsts[c] - f.firsts[c] })
			found[constants[i]] = storedWeights{origins[at], zeros}
		}
	}
	return found
}

// inTurns is parallel.For for calls that each hold so many weights. Those that run together hold at most mostAtOnce, unless one is alone.
func inTurns(n int, weights func(i int) int, f func(i int)) {
	const mostAtOnce = 64 << 20
	room := semaphore.NewWeighted(mostAtOnce)
	parallel.For(n, func(i int) {
		own := int64(min(weights(i), mostAtOnce))
		room.Acquire(context.Background(), own) // which can't fail
		defer room.Release(own)
		f(i)
	})
}

// weights returns a constant of the model, in some integer type.
func (p *program) weights(t model.TensorID) value {
	shape := p.shape(t)
	s, isStored := p.stored[t]
	if !isStored {
		values := make([]int32, shape.Len())
		p.model.Tensors[t].Constant.Array().Read(values, 0)
		return p.narrow(values, slices.Concat([]int{1}, shape)...)
	}
	if !slices.Contains(p.constants, s.Tensor) {
		p.constants = append(p.constants, s.Tensor)
	}
	y := p.reshape(p.moveFirst(s.Name, s.axis, len(s.Dims)), shape...)
	if tensor.RangeOf(s.zeros) == (tensor.Range{}) {
		return y
	}
	return p.do("Sub", p.cast(y, onnx.Int32), p.byChannel(p.cast(p.narrow(s.zeros, len(s.zeros)), onnx.Int32), shape))
}
