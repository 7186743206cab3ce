package model

import (
	"fmt"
	"slices"

	"github.com/sliceproof/sliceproof/internal/parallel"
)

// NewMatrix returns a matrix of zero codes.
func NewMatrix(width, rows int) *Matrix {
	return &Matrix{Width: width, Rows: rows, Codes: make([]uint8, width*rows)}
}

// Channel returns every request's code in one channel.
func (x *Matrix) Channel(c int) []uint8 {
	return x.Codes[c*x.Rows:][:x.Rows]
}

// Run computes out, which the caller allocates, from the matrices of op.In. If
// acc is not nil, a Dense also leaves its accumulators there, laid out like
// out.Codes. Run uses every core.
func (op *Op) Run(in []*Matrix, out *Matrix, acc []int32) {
	if op.Dense != nil {
		op.Dense.run(in, out, acc)
		return
	}
	const codesPerTask = 1 << 16
	parallel.Ranges(out.Width, 1+codesPerTask/out.Rows, func(lo, hi int) {
		for c := lo; c < hi; c++ {
			y := out.Channel(c)
			if op.Unary != nil {
				table := op.Unary.table(c)
				for k, a := range in[0].Channel(c) {
					y[k] = table[a]
				}
				continue
			}
			table, b := op.Binary.Table, in[1].Channel(c)
			for k, a := range in[0].Channel(c) {
				y[k] = table[uint16(a)<<8|uint16(b[k])]
			}
		}
	})
}

// Run returns each request's output. An input (output) is the codes of all the
// input (output) ports, one port after another.
func (m *Model) Run(inputs [][]byte) (outputs [][]byte) {
	_, outputs = m.Forward(inputs, nil)
	return outputs
}

// Forward is Run that also returns the tensors named in keep.
func (m *Model) Forward(inputs [][]byte, keep []TensorID) (kept map[TensorID]*Matrix, outputs [][]byte) {
	rows := len(inputs)
	needed := m.lastReaders()
	for _, t := range keep {
		needed[t] = len(m.Ops)
	}
	tensors := make([]*Matrix, len(m.Widths))
	for i, x := range m.scatter(inputs) {
		tensors[m.Inputs[i].Tensor] = x
	}

	var spare [][]uint8 // of tensors that nothing reads any more
	for i := range m.Ops {
		op := &m.Ops[i]
		out := &Matrix{Width: m.Widths[op.Out], Rows: rows}
		size := out.Width * rows
		if at := slices.IndexFunc(spare, func(b []uint8) bool { return cap(b) >= size }); at >= 0 && needed[op.Out] < len(m.Ops) {
			out.Codes = spare[at][:size]
			spare = slices.Delete(spare, at, at+1)
		} else {
			out.Codes = make([]uint8, size)
		}
		in := make([]*Matrix, len(op.In))
		for j, t := range op.In {
			in[j] = tensors[t]
		}
		if rows > 0 {
			op.Run(in, out, nil)
		}
		tensors[op.Out] = out
		for _, t := range op.In {
			if needed[t] == i && tensors[t] != nil {
				spare = append(spare, tensors[t].Codes)
				tensors[t] = nil
			}
		}
	}

	kept = make(map[TensorID]*Matrix, len(keep))
	for _, t := range keep {
		kept[t] = tensors[t]
	}
	return kept, m.gather(tensors, rows)
}

// lastReaders returns, for each tensor, the index of the last op that reads it:
// len(m.Ops) for an output, and -1 if there is none.
func (m *Model) lastReaders() []int {
	last := slices.Repeat([]int{-1}, len(m.Widths))
	for i, op := range m.Ops {
		for _, t := range op.In {
			last[t] = i
		}
	}
	for _, p := range m.Outputs {
		last[p.Tensor] = len(m.Ops)
	}
	return last
}

// width returns the number of codes that a request has in all of the ports.
func (m *Model) width(ports []Port) int {
	n := 0
	for _, p := range ports {
		n += m.Widths[p.Tensor]
	}
	return n
}

// scatter transposes requests into one matrix for each input port.
func (m *Model) scatter(inputs [][]byte) []*Matrix {
	all := NewMatrix(m.width(m.Inputs), len(inputs))
	for k, codes := range inputs {
		if len(codes) != all.Width {
			panic(fmt.Sprintf("model: input %d has %d codes, not %d", k, len(codes), all.Width))
		}
	}
	const cacheLine = 64
	parallel.Ranges(all.Rows, cacheLine, func(lo, hi int) {
		for c := range all.Width {
			channel := all.Channel(c)[lo:hi]
			for k, codes := range inputs[lo:hi] {
				channel[k] = codes[c]
			}
		}
	})
	ports := make([]*Matrix, len(m.Inputs))
	rest := all.Codes
	for i, p := range m.Inputs {
		size := m.Widths[p.Tensor] * all.Rows
		ports[i] = &Matrix{Width: m.Widths[p.Tensor], Rows: all.Rows, Codes: rest[:size:size]}
		rest = rest[size:]
	}
	return ports
}

// gather transposes the output ports' matrices into one output for each request.
func (m *Model) gather(tensors []*Matrix, rows int) [][]byte {
	width := m.width(m.Outputs)
	outputs := make([][]byte, rows)
	for k := range outputs {
		outputs[k] = make([]byte, 0, width)
		for _, p := range m.Outputs {
			y := tensors[p.Tensor]
			for c := range y.Width {
				outputs[k] = append(outputs[k], y.Codes[c*rows+k])
			}
		}
	}
	return outputs
}
