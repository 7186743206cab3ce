package model

// A Cost is roughly what proving takes, in nanoseconds of one core. The numbers are integers,
// and part of the format, since every machine must cut a model alike.
type Cost struct {
	PerRequest, PerBatch int64
	MulAdds              int64 // of one request's forward pass
}

// What each unit of work costs.
const (
	costCommit     = 28 // a value
	costLookup     = 40
	costProduct    = 20 // an element that is multiplied by another activation
	costStep       = costCommit + 2*costLookup + 10
	costConstant   = 12  // a weight, in each batch
	costListedStep = 60  // a step that the key lists
	costCountedRow = 100 // a row of a table whose uses are counted

	mulAddsPerNanosecond = 25 // with both forward passes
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
