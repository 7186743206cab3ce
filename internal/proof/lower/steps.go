package lower

import (
	"github.com/sliceproof/sliceproof/internal/model"
	"github.com/sliceproof/sliceproof/internal/tensor"
)

// stepFunc commits only to the index of a run that holds each input. The run's value and its start are
// Reads, and one Member shows that the input is in the run. See runs.go.
func (b *builder) stepFunc(op *model.Op) (ID, error) {
	r, err := b.compiler.runs[op.Out]()
	if err != nil {
		return 0, err
	}
	index := b.committed(b.model.Tensors[op.Out].Shape)
	y := b.read(b.constant(r.values), index, len(r.values.Shape) > 1, 0)
	b.holds(y, op.Out)
	b.inRun(op, r, index, 0, nil)
	return y, nil
}

// inRun asserts that each input of a step function is in the run that the index names, once that has lost
// its lowest bits. It adds the step that computes the index, in which low writes those bits for a line.
func (b *builder) inRun(op *model.Op, r *runs, index ID, bits int, low func(w *witness, dst []int32, offset int)) {
	in, shape := op.In()[0], b.shape(index)
	start := b.read(b.constant(r.starts), index, len(r.starts.Shape) > 1, r.count<<bits)
	b.Tensors[start].Shift = bits
	least := tensor.At(b.constant(tensor.Ints(tensor.Shape{len(r.least)}, r.least)), tensor.First)
	if len(r.least) > 1 {
		least = tensor.At(least.Tensor, 0)
	}
	terms, private := b.inline(in)
	remainder := b.sum(shape, append(terms, tensor.Times(-1, least), b.whole(-1, start))...)
	t := b.markedTable(r.lengths)
	b.member(t.table, remainder)

	b.step(func(w *witness) {
		inputs, values := w.model[in], w.model[op.Out]
		indices, remainders := tensor.NewArray(w.Alloc, shape, w.Rows, tensor.Range{Hi: int64(r.count<<bits) - 1}), inputs
		if !private || inputs.Ints == nil {
			remainders = tensor.NewArray(w.Alloc, shape, w.Rows, tensor.Int32)
		}
		w.tally(t.table, inputs.Len(), len(r.least), func(counts []int32) func(tensor.Line) {
			p, buffers := r.newPlacer(counts), make([]int32, 3*tensor.LineLen)
			return func(l tensor.Line) {
				buffer := func(i int) []int32 { return buffers[i*tensor.LineLen:][:l.Len] }
				runs := buffer(2)
				p.place(l.Channel, inputs.Line(buffer(0), l.Offset), values.Line(buffer(1), l.Offset), runs, remainders.Ints[l.Offset:])
				if low != nil {
					low(w, buffer(0), l.Offset)
					for i, v := range buffer(0) {
						runs[i] = runs[i]<<(bits&31) + v
					}
				}
				indices.Write(runs, l.Offset)
			}
		})
		w.Arrays[index], w.Arrays[remainder] = indices, remainders
	})
}

// A placer finds the runs of inputs, and counts their remainders.
type placer struct {
	*runs
	counts []int32
	// guesses has, by a value's low bits, the step in which it was last seen. A monotone function
	// has one step for each value, at the same place in most channels, and so needs no search.
	guesses []int32
	// By the logarithm of a run's length: its mark, and its first row in the table.
	marks, rows [32]int32
}

func (r *runs) newPlacer(counts []int32) *placer {
	p := &placer{runs: r, counts: counts, guesses: make([]int32, r.guesses)}
	for i, log := range r.lengths.logs {
		p.marks[log], p.rows[log] = int32(r.lengths.mark(i)), int32(r.lengths.rows(i))
	}
	return p
}

// place takes some inputs of one channel, and the function's values. remainders may be the inputs' own memory.
func (p *placer) place(channel int, inputs, values, indices, remainders []int32) {
	steps, least, counts, guesses := p.steps[channel], p.least[channel], p.counts, p.guesses
	values, indices, remainders = values[:len(inputs)], indices[:len(inputs)], remainders[:len(inputs)]
	for i, x := range inputs {
		x -= least
		guess := &guesses[int(values[i])&(len(guesses)-1)]
		at := min(int(*guess), len(steps)-2)
		if x < steps[at].From || x >= steps[at+1].From {
			at = model.FindStep(steps[:len(steps)-1], x)
			*guess = int32(at)
		}
		from, end := steps[at].From, steps[at+1].From
		first, log := steps[at].Value>>logBits, steps[at].Value&(1<<logBits-1)
		run := (x - from) >> log
		d := x - min(from+run<<log, end-1<<log)
		indices[i], remainders[i] = first+run, d+p.marks[log]
		counts[p.rows[log]+d]++
	}
}
