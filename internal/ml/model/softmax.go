package model

import (
	"math"
	"math/bits"
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/tensor"
)

// maxKeys keeps a Softmax's sums within 2^30, whatever the level is.
const maxKeys = 1 << 15

// Softmax turns scores into weights (protocol.md, Lemma 11). The scores' last two axes are the keys and the queries, and any before them are the heads.
//
// A key whose score is s weighs Powers[L - ⌈s / 2^Log⌉], or 0 past their end. L is the query's level: the least integer for which no such place
// is negative, and the weights add up to at most Powers[0]. A hidden key weighs 0, and has no part in the level.
type Softmax struct {
	In     TensorID
	Hidden TensorID // by key and query: 1 or 0
	Log    int32
	Powers []int32
}

// Softmax adds a Softmax, and keeps the powers. They must fall from below 2^15 to 0, and none may be over twice the next plus one.
func (b *Builder) Softmax(scores, hidden TensorID, log int32, powers []int32) TensorID {
	f := &Softmax{b.activation(scores), b.activation(hidden), log, powers}
	shape, r := b.Shape(scores), b.Range(scores)
	switch {
	case len(shape) < 2 || !slices.Equal(shape[len(shape)-2:], b.Shape(hidden)) || !b.Range(hidden).Within(tensor.Range{Hi: 1}):
		return b.fail(shape, "scores of shape %v need a 0 or a 1 for each key and query", shape)
	case shape[len(shape)-2] > maxKeys:
		return b.fail(shape, "a softmax has %d keys, and the limit is %d", shape[len(shape)-2], maxKeys)
	case log < 0 || log >= MaxRunLog || !fallGently(powers):
		return b.fail(shape, "a softmax's powers don't fall gently from below 2^15 to 0")
	case !f.Layout(r).fits(r, log):
		return b.fail(shape, "scores from %d to %d are too far apart for a softmax", r.Lo, r.Hi)
	}
	b.bytes += 4 * len(powers)
	return b.emit(f, shape, tensor.Range{Hi: int64(powers[0])})
}

func fallGently(powers []int32) bool {
	if len(powers) < 2 || len(powers) > 1<<16 || powers[0] > math.MaxInt16 || powers[len(powers)-1] != 0 {
		return false
	}
	for i, next := range powers[1:] {
		if next > powers[i] || powers[i] > 2*next+1 {
			return false
		}
	}
	return true
}

// A SoftmaxLayout is how a proof holds a Softmax. A key's distance is L·2^Log - s, plus Hide if the key is hidden.
// Runs of 2^Log distances, one for each power, reach up to Near. Runs of 2^FarLog then reach up to End.
type SoftmaxLayout struct {
	Levels          tensor.Range // a query that sees no key takes the least
	Hide, Near, End int64
	FarLog          int32
}

// Layout is that for scores in some range.
func (f *Softmax) Layout(scores tensor.Range) (l SoftmaxLayout) {
	l.Levels = tensor.Range{Lo: scores.Lo >> f.Log, Hi: -(-scores.Hi >> f.Log) + int64(len(f.Powers)) - 1}
	l.Near = int64(len(f.Powers)) << f.Log
	l.Hide = l.Near + scores.Hi - l.Levels.Lo<<f.Log
	furthest := l.Levels.Hi<<f.Log - scores.Lo + l.Hide
	l.FarLog = min(max(int32(bits.Len64(uint64(furthest)))-14, f.Log+1), MaxRunLog)
	l.End = l.Near + ((furthest-l.Near)>>l.FarLog+1)<<l.FarLog
	return l
}

// fits reports whether a distance is in a run as an integer if it is in the field. A proof bounds the level only up to a power of two.
func (l SoftmaxLayout) fits(scores tensor.Range, log int32) bool {
	greatestLevel := l.Levels.Lo + 1<<bits.Len64(uint64(l.Levels.Len()-1)) - 1
	distances := tensor.Range{Lo: l.Levels.Lo<<log - scores.Hi, Hi: greatestLevel<<log - scores.Lo + l.Hide}
	return distances.Hi < modulus && l.End-distances.Lo <= modulus && max(-scores.Lo, scores.Hi) <= MaxWide
}

func (f *Softmax) inputs() []*TensorID { return []*TensorID{&f.In, &f.Hidden} }

func (f *Softmax) run(out *tensor.Array, array func(TensorID) *tensor.Array) {
	scores, hidden := array(f.In), array(f.Hidden)
	levels := tensor.NewArray(tensor.Heap, LevelShape(scores.Shape), scores.Rows, tensor.Int32)
	f.Levels(levels, scores, hidden, 0)
	f.Weigh(out, scores, hidden, levels)
}

// LevelShape is the shape of a Softmax's levels: that of its scores, without the keys.
func LevelShape(scores tensor.Shape) tensor.Shape {
	return slices.Delete(slices.Clone(scores), len(scores)-2, len(scores)-1)
}

// SoftmaxLine returns what goes with a line of scores that is all of one head and key. The levels must be ints.
func SoftmaxLine(l tensor.Line, hidden, levels *tensor.Array, buffer []int32) (isHidden, level []int32) {
	queries := hidden.Len() / hidden.Shape[0]
	return hidden.Line(buffer[:l.Len], l.Offset%hidden.Len()), levels.Ints[l.Offset/hidden.Len()*queries+l.Offset%queries:][:l.Len]
}

// Weigh writes the weights, given the levels.
func (f *Softmax) Weigh(out, scores, hidden, levels *tensor.Array) {
	last := uint32(len(f.Powers) - 1)
	tensor.Lines(out.Len(), out.Len()/hidden.Len()*hidden.Shape[0], func() func(tensor.Line) {
		buffers := make([]int32, 2*tensor.LineLen)
		return func(l tensor.Line) {
			isHidden, level := SoftmaxLine(l, hidden, levels, buffers[tensor.LineLen:])
			y := buffers[:l.Len]
			line := scores.Line(y, l.Offset)
			for i := vectorPlaces(y, line, isHidden, level, f.Log, last); i < len(y); i++ { // which is the reference kernel
				y[i] = int32(min(uint32((level[i]+(-line[i]>>(f.Log&31)))|-isHidden[i]), last))
			}
			for i, place := range y {
				y[i] = f.Powers[place]
			}
			out.Write(y, l.Offset)
		}
	})
}

func (f *Softmax) code(c *coder) {
	number(c, &f.In)
	number(c, &f.Hidden)
	number(c, &f.Log)
	packed(c, &f.Powers)
}

func (f *Softmax) cost(_ *Model, out *Tensor) Cost {
	queries := int64(LevelShape(out.Shape).Len())
	return Cost{PerRequest: (costInRun+costRead)*int64(out.Shape.Len()) + (2*costCommit+4*costLookup)*queries, PerBatch: 8 * costConstant * int64(len(f.Powers))}
}
