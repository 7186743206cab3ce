package exact

// This file is the ops of norm-scaled rows. Their searches are bisections in int32, which holds every value here and is quicker.

import (
	"math"
	"math/bits"
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
)

func (w *writer) small(v int32) value { return w.number(onnx.Int32, float64(v)) }

func (w *writer) smallTable(values []int32) value {
	return w.cast(w.narrow(values, len(values)), onnx.Int32)
}

// size is x, or -x - 1 if x is negative, as int32.
func (w *writer) size(x value) value {
	x = w.cast(x, onnx.Int32)
	return w.do("Max", x, w.do("Sub", w.small(-1), x))
}

// firstFalse returns the least k, from 0 to most, for which isTooLow is false. That must be false from some k on, and is also asked about k up to 2·most.
func (w *writer) firstFalse(most int32, isTooLow func(k value) value) value {
	k := w.small(0)
	for step := int32(1) << bits.Len32(uint32(most)) >> 1; step > 0; step /= 2 {
		k = w.do("Where", isTooLow(w.do("Add", k, w.small(step-1))), w.do("Add", k, w.small(step)), k)
	}
	return w.do("Min", k, w.small(most))
}

// divisors lists 2^(min(e, MaxShift) + 1) for every e that a search may try.
func divisors(s model.Scaling) []int32 {
	return each(tensor.Count(0, 2*int(s.MaxShift())+3), func(e int) int32 { return 2 << min(int32(e), s.MaxShift()) })
}

func (p *program) exponent(f *model.Exponent, tokens int) value {
	sizes := p.size(p.reshape(p.value(f.In), p.shape(f.In).Len()/tokens, tokens))
	tooGreat := p.small(int32(math.Sqrt(float64(int64(f.Cap+1)<<f.Drop))) + 1) // whose square is the most that one can count
	e := p.firstFalse(f.MaxShift()+1, func(e value) value {
		z := p.do("Min", p.do("Div", sizes, p.lookUp(p.smallTable(divisors(f.Scaling)), e)), tooGreat)
		squares := p.do("Min", p.do("Div", p.do("Mul", z, z), p.small(1<<f.Drop)), p.small(f.Cap+1))
		return p.do("Greater", p.do("ReduceSum", squares, p.list(1)), p.small(f.Cap))
	})
	return p.reshape(p.cast(e, onnx.Int64), tokens)
}

func (p *program) shift(f *model.Shift, shape tensor.Shape) value {
	tokens := shape[len(shape)-1]
	x, e := p.reshape(p.value(f.In), shape.Len()/tokens, tokens), p.reshape(p.value(f.Exponent), 1, tokens)
	by := p.lookUp(p.table(divisors(f.Scaling)), e)
	x = p.do("Add", x, p.do("Div", by, p.integer(2)))
	y := p.do("Div", p.do("Sub", x, p.do("Mod", x, by)), by)
	return p.reshape(p.do("Mul", y, p.cast(p.do("LessOrEqual", e, p.integer(int64(f.MaxShift()))), onnx.Int64)), shape...)
}

func (p *program) curve(f *model.Curve, shape tensor.Shape) value {
	starts, lengths := []int32{0}, []int32{1 << f.Finest} // of the sizes whose runs have one length
	for log := f.Finest + 1; log <= model.MaxRunLog && log+f.Digits-1 < 31; log++ {
		starts, lengths = append(starts, 1<<(log+f.Digits-1)), append(lengths, 1<<log)
	}
	x := p.value(f.In)
	size := p.cast(p.size(x), onnx.Int64)
	doublings := p.search(p.table(starts), p.integer(0), len(starts), size)
	run := p.do("Add", p.do("Mul", doublings, p.integer(1<<(f.Digits-1))), p.do("Div", size, p.lookUp(p.table(lengths), doublings)))
	run = p.do("Where", p.do("Less", x, p.integer(0)), p.do("Sub", p.integer(-1), run), run)
	table := p.shape(f.Values)
	rows := p.reshape(p.do("Sub", run, p.integer(int64(f.First))), 1, p.shape(f.In).Len())
	runs := table[len(table)-1]
	if lists := table.Len() / runs; lists > 1 {
		rows = p.do("Add", rows, p.reshape(p.count(lists, runs), lists, 1))
	}
	return p.reshape(p.lookUp(p.cast(p.do("Reshape", p.value(f.Values), p.list(-1)), onnx.Int64), rows), shape...)
}

func (p *program) softmax(f *model.Softmax, shape tensor.Shape) value {
	plane, last := p.shape(f.Hidden), int32(len(f.Powers)-1)
	scores := p.reshape(p.value(f.In), shape.Len()/plane.Len(), plane[0], plane[1])
	isHidden := p.cast(p.reshape(p.value(f.Hidden), 1, plane[0], plane[1]), onnx.Bool)
	// A step is ⌈score / 2^Log⌉ less the least that any can be, so nothing negative is divided.
	least := f.Layout(p.model.Tensors[f.In].Range()).Levels.Lo
	steps := p.do("Div", p.cast(p.do("Add", scores, p.integer(1<<f.Log-1-least<<f.Log)), onnx.Int32), p.small(1<<f.Log))
	top := p.do("ReduceMax", p.do("Where", isHidden, p.small(0), steps), p.list(2))
	places := p.do("Where", isHidden, p.small(last), p.do("Min", p.do("Sub", top, steps), p.small(last)))

	// The level is at most so far above the top, since the keys would fit there even if all were the top.
	most := int32(slices.IndexFunc(f.Powers, func(power int32) bool { return int(power)*plane[0] <= int(f.Powers[0]) }))
	powers := p.smallTable(slices.Concat(f.Powers, make([]int32, 2*most)))
	weights := func(above value) value { return p.lookUp(powers, p.do("Add", places, above)) }
	above := p.firstFalse(most, func(above value) value {
		return p.do("Greater", p.do("ReduceSum", weights(above), p.list(2)), p.small(f.Powers[0]))
	})
	return p.reshape(p.cast(weights(above), onnx.Int64), shape...)
}
