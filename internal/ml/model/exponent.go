package model

// This file scales each token by a power of two that the request decides (protocol.md, Lemma 9).
// A token is an index of a tensor's last axis, and its values lie along all the other axes.

import (
	"math"
	"math/bits"
	"slices"

	"github.com/sliceproof/sliceproof/internal/base/parallel"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
)

// A Scaling says how a token is scaled. Its exponent is the least e, from 0 to MaxShift, for which
//
//	Σ Square(⌊x / 2^(e+1)⌋) ≤ Cap.
//
// If there is none the token overflows, and its exponent is MaxShift + 1.
type Scaling struct {
	Bits      int32 // ⌊x / 2^min(e, MaxShift)⌋ is from -2^Bits to 2^Bits - 1
	Drop, Cap int32
}

// MaxShift is the greatest exponent of a token that doesn't overflow.
func (s Scaling) MaxShift() int32 { return s.Bits - 2 }

// Square is about z² / 2^Drop, and at most Cap + 1. It takes -z - 1 for a negative z, so halving z never makes it greater.
func (s Scaling) Square(z int32) int32 {
	size := min(uint32(z^z>>31), math.MaxUint16)
	return int32(min(size*size>>(s.Drop&31), uint32(s.Cap)+1))
}

func (s *Scaling) code(c *coder) {
	number(c, &s.Bits)
	number(c, &s.Drop)
	number(c, &s.Cap)
}

// Exponent is each token's exponent.
type Exponent struct {
	In TensorID
	Scaling
}

// Shift is x / 2^(e+1), rounded to the nearest integer with halves up, where e is the token's Exponent. A token that overflows is zeros.
type Shift struct {
	In, Exponent TensorID
	Scaling
}

// Fit adds an Exponent and its Shift. Each token of m has a Euclidean norm of at most norm, which must be below 2^15.
// A token overflows if its norm in x is about norm·2^(MaxShift+1) or more, and the caller should then raise the flag.
func (b *Builder) Fit(x TensorID, norm int64) (m, e TensorID, s Scaling) {
	x = b.activation(x)
	shape, r := b.Shape(x), b.Range(x)
	tokens := shape[len(shape)-1:]
	s, ok := scalingOf(int64(shape.Len()/tokens[0]), norm)
	if !ok {
		return b.fail(shape, "tokens of shape %v can't be scaled to a norm of %d", shape[:len(shape)-1], norm), b.fail(tokens, ""), s
	}
	if most := min(MaxWide, int64(1)<<(s.Bits+s.MaxShift())-1); !r.Within(tensor.Range{Lo: -most, Hi: most}) {
		return b.fail(shape, "values from %d to %d can't be scaled: the limit is %d either way", r.Lo, r.Hi, most), b.fail(tokens, ""), s
	}
	e = b.emit(&Exponent{x, s}, tokens, tensor.Range{Hi: int64(s.MaxShift()) + 1})
	return b.emit(&Shift{x, e, s}, shape, tensor.Range{Lo: -norm, Hi: norm}), e, s
}

// scalingOf returns the finest scaling of n values whose sums of squares stay within MaxWide.
//
// Rounding adds at most 1 to the size of each value, and so √n to the norm. Each square loses less than 2^Drop.
func scalingOf(n, norm int64) (_ Scaling, ok bool) {
	sizes := norm - int64(math.Ceil(math.Sqrt(float64(n))))
	if sizes < 2 || norm > math.MaxInt16 {
		return Scaling{}, false
	}
	for drop := 0; ; drop++ {
		limit := (sizes*sizes - n*(1<<drop-1)) >> drop
		if limit<<drop < sizes*sizes/4 {
			return Scaling{}, false
		}
		if n*(limit+1) <= MaxWide {
			return Scaling{int32(bits.Len64(uint64(norm))) + 1, int32(drop), int32(limit)}, true
		}
	}
}

// Shifts returns, for each token of each request, the bits by which x is shifted to be an index: min(e, MaxShift).
func (s Scaling) Shifts(exponents *tensor.Array) []int32 {
	shifts := make([]int32, exponents.Len())
	exponents.Read(shifts, 0)
	for i, e := range shifts {
		shifts[i] = min(e, s.MaxShift())
	}
	return shifts
}

// Squares adds up each token's squares: those of x >> shift in fine, and those of x >> (shift + 1) in coarse.
// x has so many tokens, over all its requests, and the arguments are about those from first on.
func (s Scaling) Squares(coarse, fine []int32, x *tensor.Array, tokens, first int, shifts []int32) {
	clear(coarse)
	clear(fine)
	buffer := make([]int32, len(shifts))
	for at := first; at < x.Len(); at += tokens {
		line := x.Line(buffer, at)
		for i := s.addSquares(coarse, fine, line, shifts); i < len(line); i++ { // which is the plain twin
			z := line[i] >> (shifts[i] & 31)
			coarse[i], fine[i] = coarse[i]+s.Square(z>>1), fine[i]+s.Square(z)
		}
	}
}

// TokensPerTask is how many tokens a core takes at a time.
const TokensPerTask = 256

func (f *Exponent) inputs() []*TensorID { return []*TensorID{&f.In} }

// run starts from an estimate in floats, which decides nothing: exact sums correct it.
func (f *Exponent) run(out *tensor.Array, array func(TensorID) *tensor.Array) {
	x, tokens := array(f.In), out.Len()
	parallel.Ranges(tokens, TokensPerTask, func(lo, hi int) {
		es, coarse, fine := f.estimate(x, tokens, lo, hi), make([]int32, hi-lo), make([]int32, hi-lo)
		f.Squares(coarse, fine, x, tokens, lo, es)
		for i := range es {
			move := func(by int32) {
				es[i] += by
				f.Squares(coarse[i:i+1], fine[i:i+1], x, tokens, lo+i, es[i:i+1])
			}
			for es[i] > 0 && fine[i] <= f.Cap {
				move(-1)
			}
			for es[i] <= f.MaxShift() && coarse[i] > f.Cap {
				move(1)
			}
		}
		out.Write(es, lo)
	})
}

func (f *Exponent) estimate(x *tensor.Array, tokens, lo, hi int) []int32 {
	buffer, squares := make([]int32, hi-lo), make([]float32, hi-lo)
	for at := lo; at < x.Len(); at += tokens {
		line := x.Line(buffer, at)
		for i := addFloatSquares(squares, line); i < len(line); i++ {
			squares[i] += float32(float32(line[i]) * float32(line[i]))
		}
	}
	limit := float32(int(f.Cap)+x.Len()/tokens/4) * float32(int(4)<<f.Drop)
	for i, sum := range squares {
		for buffer[i] = 0; sum > limit && buffer[i] < f.MaxShift(); sum /= 4 {
			buffer[i]++
		}
	}
	return buffer
}

func (f *Exponent) code(c *coder) {
	number(c, &f.In)
	f.Scaling.code(c)
}

func (f *Exponent) cost(m *Model, out *Tensor) Cost {
	values, tokens := int64(m.Tensors[f.In].Shape.Len()), int64(out.Shape.Len())
	return Cost{PerRequest: costInRun*values + 3*(costCommit+2*costLookup)*tokens, PerBatch: 4 * costConstant << (f.Bits + 1)}
}

func (f *Shift) inputs() []*TensorID { return []*TensorID{&f.In, &f.Exponent} }

func (f *Shift) run(out *tensor.Array, array func(TensorID) *tensor.Array) {
	x, shifts := array(f.In), f.Shifts(array(f.Exponent))
	kept := slices.Repeat([]int32{-1}, len(shifts))
	for i := range kept {
		if array(f.Exponent).At(i) > f.MaxShift() {
			kept[i] = 0
		}
	}
	tensor.Lines(out.Len(), out.Len()/len(shifts), func() func(tensor.Line) {
		y, buffer := make([]int32, tensor.LineLen), make([]int32, tensor.LineLen)
		return func(l tensor.Line) {
			token := l.Offset % len(shifts)
			y, shifts, kept := y[:l.Len], shifts[token:][:l.Len], kept[token:][:l.Len]
			for i, v := range x.Line(buffer[:l.Len], l.Offset) {
				y[i] = (v>>(shifts[i]&31) + 1) >> 1 & kept[i]
			}
			out.Write(y, l.Offset)
		}
	})
}

func (f *Shift) code(c *coder) {
	number(c, &f.In)
	number(c, &f.Exponent)
	f.Scaling.code(c)
}

// cost is that of one more Read at the index of the Exponent, from which no cut parts a Shift.
func (f *Shift) cost(_ *Model, out *Tensor) Cost {
	return Cost{PerRequest: costRead * int64(out.Shape.Len())}
}
