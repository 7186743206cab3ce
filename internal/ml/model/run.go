package model

import (
	"context"
	"fmt"
	"slices"

	"github.com/sliceproof/sliceproof/internal/base/parallel"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
)

// Arrays holds the values of some of a model's tensors.
type Arrays map[TensorID]*tensor.Array

// RunOp computes one op's result for so many requests, on every core. arrays must
// hold what it reads, but for constants.
func (m *Model) RunOp(alloc tensor.Allocator, op *Op, rows int, arrays Arrays) *tensor.Array {
	t := &m.Tensors[op.Out]
	out := tensor.NewArray(alloc, t.Shape, rows, t.Range())
	op.Func.run(out, func(id TensorID) *tensor.Array { return m.array(id, arrays) })
	return out
}

// Run returns each request's output codes, given its input codes.
func (m *Model) Run(inputs [][]byte) (outputs [][]byte) {
	if m.Shorter != nil {
		return m.runEach(inputs)
	}
	_, outputs = m.Forward(inputs, nil)
	return outputs
}

// Forward is Run that also returns the tensors named in keep.
func (m *Model) Forward(inputs [][]byte, keep []TensorID) (kept map[TensorID]*Matrix, outputs [][]byte) {
	return m.ForwardWithin(context.Background(), ForwardBytes, inputs, keep)
}

// ForwardWithin is Forward in about so many bytes besides the tensors that it keeps, or in what one request takes. It
// pauses between the ops if the context says so.
func (m *Model) ForwardWithin(ctx context.Context, bytes int64, inputs [][]byte, keep []TensorID) (kept map[TensorID]*Matrix, outputs [][]byte) {
	kept = make(map[TensorID]*Matrix, len(keep))
	for _, t := range keep {
		kept[t] = NewMatrix(m.Width(t), len(inputs))
	}
	largest := 1
	for _, op := range m.Ops {
		largest = max(largest, m.Tensors[op.Out].Shape.Len())
	}
	var memory recycler
	pause := parallel.PauseOf(ctx)
	for group := range slices.Chunk(inputs, groupRows(bytes, int64(largest))) {
		first := len(outputs)
		m.forward(&memory, group, func(t TensorID, a *tensor.Array) {
			pause()
			if whole := kept[t]; whole != nil {
				part := m.Pack(t, a)
				for line := range whole.Width {
					copy(whole.Channel(line)[first:], part.Channel(line))
				}
			}
			if t == m.Output {
				outputs = append(outputs, m.Pack(t, a).Requests()...)
			}
		})
	}
	return kept, outputs
}

// A forward pass takes bytesPerValue for each value of its widest tensor, and usually ForwardBytes at most.
const (
	bytesPerValue = 32
	ForwardBytes  = 512 << 20
)

// groupRows is how many requests Forward runs at a time, given the most values of any one tensor. That
// bounds its memory, and lets small tensors stay in the cache.
func groupRows(bytes, widest int64) int { return int(max(1, min(1<<10, bytes/bytesPerValue/widest))) }

// ForwardMemory predicts what Forward takes besides the tensors that it keeps: a few wide ones at a time.
func ForwardMemory(widest int64, rows int) int64 {
	return bytesPerValue * widest * int64(min(rows, groupRows(ForwardBytes, widest)))
}

// forward shows each tensor to visit, which must not keep it.
func (m *Model) forward(memory *recycler, inputs [][]byte, visit func(TensorID, *tensor.Array)) {
	x := MatrixOf(m.Width(m.Input), inputs)
	arrays := Arrays{m.Input: m.Unpack(tensor.Heap, m.Input, x)}
	visit(m.Input, arrays[m.Input])
	readers := m.Readers()
	for i := range m.Ops {
		op := &m.Ops[i]
		arrays[op.Out] = m.RunOp(memory.take, op, len(inputs), arrays)
		visit(op.Out, arrays[op.Out])
		for _, t := range op.In() {
			readers[t]--
			if readers[t] == 0 && arrays[t] != nil && t != m.Input {
				memory.spare = append(memory.spare, arrays[t].Memory())
				delete(arrays, t)
			}
		}
	}
}

// A recycler hands out the memory of tensors that nothing reads any more.
type recycler struct{ spare [][]byte }

func (r *recycler) take(size int) []byte {
	at := slices.IndexFunc(r.spare, func(b []byte) bool { return size <= len(b) && len(b) <= 2*size })
	if at < 0 {
		if len(r.spare) > 8 { // drop the oldest, which is unlikely to fit a later tensor
			r.spare = r.spare[1:]
		}
		return tensor.Heap(size)
	}
	b := r.spare[at]
	r.spare = slices.Delete(r.spare, at, at+1)
	return b[:size]
}

// CheckRanges runs the model, and fails if a value leaves its tensor's range. That would
// be a bug in whatever built the model, and could make its proofs unsound.
func (m *Model) CheckRanges(inputs [][]byte) error {
	arrays := Arrays{m.Input: m.Unpack(tensor.Heap, m.Input, MatrixOf(m.Width(m.Input), inputs))}
	for i := range m.Ops {
		op := &m.Ops[i]
		t := &m.Tensors[op.Out]
		out := tensor.NewArray(tensor.Heap, t.Shape, len(inputs), tensor.Int32)
		op.Func.run(out, func(id TensorID) *tensor.Array { return m.array(id, arrays) })
		each := out.Len() / len(t.Ranges)
		for c, r := range t.Ranges {
			if seen := tensor.RangeOf(out.Ints[c*each:][:each]); !seen.Within(r) {
				return fmt.Errorf("op %d (%s) gave values from %d to %d, outside %d to %d", i, op.Name, seen.Lo, seen.Hi, r.Lo, r.Hi)
			}
		}
		arrays[op.Out] = out
	}
	return nil
}

func (m *Model) array(id TensorID, arrays Arrays) *tensor.Array {
	if constant := m.Tensors[id].Constant; constant != nil {
		return constant
	}
	return arrays[id]
}
