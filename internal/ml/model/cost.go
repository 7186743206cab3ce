package model

import "github.com/sliceproof/sliceproof/internal/ml/tensor"

// A Cost is roughly what proving takes, in nanoseconds of one core. The numbers are integers,
// and part of the format, since every machine must cut a model alike.
type Cost struct {
	PerRequest, PerBatch int64
	MulAdds              int64 // of one request's forward pass
}

// What each unit of work costs.
const (
	costCommit     = 17 // a value
	costLookup     = 23
	costProduct    = 40 // an element that is multiplied by another activation
	costStep       = costCommit + 2*costLookup + 7
	costInRun      = costCommit + 2*costLookup + 3*costRead // an index, and a remainder whose run has any length
	costRead       = 5                                      // one more Read at an index
	costConstant   = 5                                      // a weight, in each batch
	costListedStep = 20                                     // a step that the key lists
	costCountedRow = 100                                    // a row of a table whose uses are counted
	costCode       = 250                                    // a byte of a request's input or output
	costLeaf       = 10_000                                 // the rest of a request's hashes

	mulAddsPerNanosecond = 50 // with both forward passes
)

// Plus adds two costs.
func (c Cost) Plus(d Cost) Cost {
	return Cost{c.PerRequest + d.PerRequest, c.PerBatch + d.PerBatch, c.MulAdds + d.MulAdds}
}

// Batch is the cost of a batch of so many requests.
func (c Cost) Batch(rows int) int64 {
	return c.PerBatch + int64(rows)*(c.PerRequest+c.MulAdds/mulAddsPerNanosecond)
}

// Cost is that of some ops.
func (m *Model) Cost(s Slice) (c Cost) {
	for _, op := range m.Ops[s.First:s.End] {
		c = c.Plus(op.Func.cost(m, &m.Tensors[op.Out]))
	}
	return c
}

// RowCost is what one more request adds to a large batch, with the proof of its own input and output.
func (m *Model) RowCost() int64 {
	c := m.Cost(Slice{End: len(m.Ops)})
	return c.Batch(1) - c.PerBatch + costLeaf + costCode*int64(m.Width(m.Input)+m.Width(m.Output))
}

// A Pass is the size of the forward pass over some ops, for one request.
type Pass struct {
	MulAdds   int64 `json:"mul_adds"`
	Values    int64 `json:"values"`    // that the ops write
	Bytes     int64 `json:"bytes"`     // that those values take
	Widest    int64 `json:"widest"`    // the most values of one op
	Constants int64 `json:"constants"` // the values of the constants that they read
	Splits    int64 `json:"splits"`    // that the forests test, at most
	Ops       int64 `json:"ops"`
}

// Pass measures some ops.
func (m *Model) Pass(s Slice) Pass {
	p, seen := Pass{MulAdds: m.Cost(s).MulAdds, Ops: int64(s.End - s.First)}, map[TensorID]bool{}
	for _, op := range m.Ops[s.First:s.End] {
		t := &m.Tensors[op.Out]
		n := int64(t.Shape.Len())
		p.Values, p.Bytes, p.Widest = p.Values+n, p.Bytes+n*int64(tensor.Size(t.Range())), max(p.Widest, n)
		if f, ok := op.Func.(*Forest); ok {
			p.Splits += int64(len(f.Trees) * f.Depth)
		}
		for _, in := range op.In() {
			if constant := m.Tensors[in].Constant; constant != nil && !seen[in] {
				p.Constants, seen[in] = p.Constants+int64(constant.Len()), true
			}
		}
	}
	return p
}
