package lower

import (
	"slices"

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
	shape := b.model.Tensors[op.Out].Shape
	if shape[0]%2 == 0 && b.affords(r.count<<runBits(r), shape.Len()) {
		return b.stepInHalves(op, r), nil
	}
	index := b.committed(shape)
	y := b.read(b.constant(r.values), index, len(r.values.Shape) > 1, 0)
	b.holds(y, op.Out)
	start := b.read(b.constant(r.starts), index, len(r.starts.Shape) > 1, 0)
	place := b.inRun(op, r, b.whole(-1, start))
	b.step(func(w *witness) { w.Arrays[index] = place(w, 0, nil) })
	return y, nil
}

// A placing computes the run of every input, shifted up by so many bits. If there are any, low writes them for a line.
type placing func(w *witness, bits int, low func(dst []int32, offset int)) *tensor.Array

// inRun asserts that each input of a step function is in a run. The terms add up to the negative of that run's start.
// The caller must add a step that calls the placing.
func (b *builder) inRun(op *model.Op, r *runs, start ...tensor.Term) placing {
	in, shape := op.In()[0], b.model.Tensors[op.Out].Shape
	least := tensor.At(b.constant(tensor.Ints(tensor.Shape{len(r.least)}, r.least)), tensor.First)
	if len(r.least) > 1 {
		least = tensor.At(least.Tensor, 0)
	}
	terms, private := b.inline(in)
	remainder := b.sum(shape, slices.Concat(terms, []tensor.Term{tensor.Times(-1, least)}, start)...)
	t := b.markedTable(r.lengths)
	b.member(t.table, remainder)

	return func(w *witness, bits int, low func(dst []int32, offset int)) *tensor.Array {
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
					low(buffer(0), l.Offset)
					for i, v := range buffer(0) {
						runs[i] = runs[i]<<(bits&31) + v
					}
				}
				indices.Write(runs, l.Offset)
			}
		})
		w.Arrays[remainder] = remainders
		return indices
	}
}

// A placer finds the runs of inputs, and counts their remainders.
type placer struct {
	*runs
	counts []int32
	// guesses has, by a value's low bits, the step of this channel in which it was last seen. A monotone
	// function has one step for each value, and so needs one search for each.
	channel int
	guesses []guess
	rows    [tensor.LineLen]int32 // of the table, for the line at hand
}

// A guess is all that placing an input needs of its step.
type guess struct {
	from        int32  // the first input
	width, last uint32 // of the step, and from its start to that of its last run
	log         uint32 // of a run's length
	first       int32  // the first run
	mark, row   int32  // of that length, and the table's row of the remainder 0
}

func (r *runs) newPlacer(counts []int32) *placer {
	return &placer{runs: r, counts: counts, guesses: make([]guess, r.guesses)}
}

func (p *placer) search(x int32) guess {
	steps, least := p.steps[p.channel], p.least[p.channel]
	at := model.FindStep(steps[:len(steps)-1], x-least)
	width, log := uint32(steps[at+1].From-steps[at].From), int(steps[at].Value&(1<<logBits-1))
	length := slices.Index(p.lengths.logs, log)
	return guess{
		from: steps[at].From + least, width: width, last: width - 1<<log, log: uint32(log), first: steps[at].Value >> logBits,
		mark: int32(p.lengths.mark(length)), row: int32(p.lengths.rows(length)),
	}
}

// place takes some inputs of one channel, and the function's values. remainders may be the inputs' own memory.
func (p *placer) place(channel int, inputs, values, indices, remainders []int32) {
	if channel != p.channel {
		p.channel = channel
		clear(p.guesses)
	}
	guesses, rows := p.guesses, p.rows[:len(inputs)]
	values, indices, remainders = values[:len(inputs)], indices[:len(inputs)], remainders[:len(inputs)]
	for i, x := range inputs {
		g := &guesses[int(values[i])&(len(guesses)-1)]
		if uint32(x-g.from) >= g.width {
			*g = p.search(x)
		}
		offset, log := uint32(x-g.from), g.log&31
		d := int32(offset - min(offset>>log<<log, g.last))
		indices[i], remainders[i], rows[i] = g.first+int32(offset>>log), d+g.mark, g.row+d
	}
	// Counting has a loop of its own, where no load has to wait for the address of a count.
	counts := p.counts
	for _, row := range rows {
		counts[row]++
	}
}
