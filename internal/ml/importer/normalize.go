package importer

// Given the same inputs, a normalization is within one code of ONNX Runtime's with its fusions off (session.disable_quant_qdq=1),
// plus 2^-11 + σ/2^(K+1) of its value, for a row whose deviation is σ codes. K is that of standardize. finenormalize.go is for bytes.

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
)

var normalizingOperators = map[string]operator{
	"LayerNormalization":           {3, true, (*importer).normalize},
	"RMSNormalization":             {2, true, (*importer).normalize},
	"SimplifiedLayerNormalization": {2, true, (*importer).normalize},
}

func (im *importer) normalize(n *onnx.Node, in []value) (value, error) {
	c, err := im.codes(in[0])
	if err != nil {
		return nil, err
	}
	dims := c.dims
	axis, err := im.axis(in[0], onnx.Attribute(n, "axis", -1))
	epsilon := attribute(n, "epsilon", 1e-5)
	misshapen := func(v value) bool {
		return v != nil && (isActivation(v) || !slices.Equal(dimsOf(v), dims[axis:]))
	}
	switch {
	case err != nil:
		return nil, err
	case onnx.Attribute(n, "stash_type", 1) != 1 || !(epsilon >= 0):
		return nil, errors.New("it must compute in float32, with an epsilon that is not negative")
	case slices.ContainsFunc(in[1:], misshapen):
		return nil, errors.New("its gain and bias must be constants, with the shape of the axes that it normalizes")
	case onnx.Count(dims[axis:]) > maxNormalized:
		return nil, errors.New("it normalizes too many values together")
	}
	c.dims = append(slices.Clone(dims[:axis]), onnx.Count(dims[axis:]))
	r := c.rows(axis)
	if !r.squaresFit(float64(c.scale), epsilon) {
		return nil, fmt.Errorf("its input has the scale %v, at which ONNX Runtime's squares would leave float32", c.scale)
	}
	if epsilon == 0 {
		return nil, errors.New("its epsilon is 0, so a row with no deviation would give NaN: make it positive")
	}
	epsilon /= float64(c.scale) * float64(c.scale)
	standardize := r.standardize
	if im.provesFinely(r, in[0]) && r.fitsFine(epsilon) {
		standardize, im.version = r.fineStandardize, laterVersion
	}
	t, unit := standardize(n.Op == "LayerNormalization", epsilon)
	var y value = &activation{dims, onnx.Float, im.hold(t, c.dims, r.axes, unit).expr}
	for i, name := range []string{"Mul", "Add"}[:len(in)-1] {
		if in[1+i] != nil && err == nil {
			im.count(in[1+i].(*constant))
			y, err = im.call(name, n, y, in[1+i])
		}
	}
	return y, err
}

const maxNormalized = 1 << 15

// squaresFit reports whether float32 holds every row's sum of squares, and the least variance but zero.
func (r rows) squaresFit(scale, epsilon float64) bool {
	spread := scale * float64(r.b.Range(r.x).Hull(tensor.Range{}).Len())
	return float64(r.n)*spread*spread < 0x1p127 && float64(scale*scale)/float64(2*r.n)+epsilon > 0x1p-126
}

// standardize returns each row less its mean, if centered, and over its deviation, in the unit 2^-K. epsilon is in
// squared codes.
//
//	μ = round(Σx / n)      ρ = Σx − n·μ      d = x − μ
//	W = Σd² − ρ²/n, to 12 bits or more
//	R = round12(2^K / √(max(W, 1/2)/n + ε))
//	t = d·R − ρ·⌊R/n⌋
//
// W is 0 or at least 1/2, and if it is 0 then so is t. With V = Σd² − ⌊ρ²/n⌋, it is exactly
//
//	V − ⌊4096·(ρ² mod n)/n⌋/4096   if V ≤ 4096
//	V                              if V < 4095·2^16
//	2^16·⌊V/2^16⌋ + 2^15           otherwise
func (r rows) standardize(centered bool, epsilon float64) (t model.TensorID, unit float32) {
	b, n, d, one := r.b, r.n, r.x, r.one()
	reciprocal := func(w float64) int64 { return round12(one / math.Sqrt(max(w, 0.5)/float64(n)+epsilon)) }
	var factor model.TensorID
	var terms []tensor.Term
	if centered {
		var rho model.TensorID
		d, rho = r.deviations()
		factor = r.ofDeviations(d, rho, reciprocal)
		shift := b.Sum(r.shape(), tensor.Times(1, b.Whole(rho), b.Whole(b.Divide(factor, n))))
		terms = []tensor.Term{tensor.Times(1, b.Whole(d), r.across(factor)), tensor.Times(-1, r.across(shift))}
	} else {
		_, factor = r.ofSquares(d, nil, 0, reciprocal)
		terms = []tensor.Term{tensor.Times(1, b.Whole(d), r.across(factor))}
	}

	// Lemma. For any input, |t| ≤ 1.001·2^K·√n + s/2 + n/2, where s bounds |x − mean|.
	//
	// Proof. Let m be the exact mean, or 0 if not centered. Then W = Σ(x − m)², so each |x − m| ≤ √W. R is found from a
	// value that is at least W·(1 − 2^-12), so R ≤ 1.001·2^K·√(n/W) + 1/2, and |x − m|·R ≤ 1.001·2^K·√n + s/2. Last,
	// x − m = d − ρ/n, so t is (x − m)·R plus ρ times the fraction that the floor drops, and |ρ| ≤ n/2.
	s := b.Range(r.x).Hull(tensor.Range{}).Len()
	bound := int64(1.001*one*math.Sqrt(float64(n))) + s/2 + n/2 + 3
	return b.BoundedSum(tensor.Range{Lo: -bound, Hi: bound}, b.Shape(r.x), terms...), float32(1 / one)
}

// one returns 2^K, which is as large as leaves a standardized value in a step function's range.
func (r rows) one() float64 {
	one := float64(1 << 22)
	for limit := int64(1000); r.n > limit; limit *= 4 {
		one /= 2
	}
	return one
}

// deviations returns standardize's d and ρ.
func (r rows) deviations() (d, rho model.TensorID) {
	b := r.b
	mean, remainder := b.DivMod(b.Sum(r.shape(), r.total(1, r.x), tensor.Times(r.n/2)), r.n)
	d = b.Sum(b.Shape(r.x), tensor.Times(1, b.Whole(r.x)), tensor.Times(-1, r.across(mean)))
	return d, b.Linear(remainder, 1, -(r.n / 2))
}

// A sum of squares spans more octaves than one step function can tell apart, so it has three. Each gives 0 where
// another is in use.
const (
	// A sum up to fine is measured in units of 1/fine. A larger one is rounded up to an integer.
	fine = 1 << 12
	// A sum of manyBlocks blocks or more is replaced by the middle of its block.
	block, manyBlocks = 1 << 16, 1<<12 - 1
)

// ofDeviations returns a monotone function of each row's Σd² − ρ²/n.
func (r rows) ofDeviations(d, rho model.TensorID, f func(w float64) int64) model.TensorID {
	b := r.b
	whole := b.Table(rho, func(v int32) int32 { return int32(int64(v) * int64(v) / r.n) })
	parts := b.Table(rho, func(v int32) int32 { return int32(int64(v) * int64(v) % r.n * fine / r.n) })
	sum, y := r.ofSquares(d, []tensor.Term{tensor.Times(-1, b.Whole(whole))}, fine+1, f)
	capped := monotone(b, sum, func(v int64) int64 { return min(max(v, 0), fine+1) })
	inParts := b.Sum(r.shape(), tensor.Times(fine, b.Whole(capped)), tensor.Times(-1, b.Whole(parts)))
	small := stepsWithin(b, inParts, tensor.Range{Hi: fine * fine}, func(v int64) int64 { return f(float64(v) / fine) })
	return r.either(small, y)
}

// ofSquares takes each row's Σd² plus some terms, which must not be negative. It returns a value that equals that sum if
// either is less than manyBlocks blocks, and a monotone function of the sum that is 0 below the given least.
func (r rows) ofSquares(d model.TensorID, terms []tensor.Term, least int64, f func(w float64) int64) (sum, y model.TensorID) {
	b := r.b
	middling := func(sum model.TensorID) model.TensorID {
		return stepsWithin(b, sum, tensor.Range{Lo: least, Hi: manyBlocks*block - 1}, func(v int64) int64 { return f(float64(v)) })
	}
	greatest := max(b.Range(d).Hi, -b.Range(d).Lo)
	if greatest < 1<<14 && r.n*(greatest*greatest+1) < manyBlocks*block {
		sum = b.Sum(r.shape(), append(terms, r.total(1, d, d))...)
		return sum, middling(sum)
	}
	// The sum has more bits than the field, so it is added up from d's two digits. With d = 256·h + l, it is
	// 2^16·Σh² + 2^9·Σhl + Σl². Digits on both sides of zero keep these small.
	times := func(coef int64, t model.TensorID) tensor.Term { return tensor.Times(coef, b.Whole(t)) }
	high, low := b.DivMod(b.Linear(d, 1, 128), 256)
	low = b.Linear(low, 1, -128)
	middleCarry, middle := b.DivMod(b.Sum(r.shape(), r.total(1, high, low)), 128)
	lowCarry, rest := b.DivMod(b.Sum(r.shape(), append(terms, r.total(1, low, low), times(512, middle))...), block)
	blocks := b.Sum(r.shape(), r.total(1, high, high), times(1, middleCarry), times(1, lowCarry))

	capped := monotone(b, blocks, func(v int64) int64 { return min(max(v, 0), manyBlocks) })
	sum = b.Sum(r.shape(), times(block, capped), times(1, rest))
	large := stepsWithin(b, blocks, tensor.Range{Lo: manyBlocks, Hi: max(manyBlocks, b.Range(blocks).Hi)}, func(v int64) int64 {
		return f(float64(v*block + block/2))
	})
	return sum, r.either(middling(sum), large)
}

// stepsWithin emits the function that is the monotone f within some range, and 0 outside it.
func stepsWithin(b *model.Builder, x model.TensorID, r tensor.Range, f func(v int64) int64) model.TensorID {
	return b.Steps(x, slices.Concat([]model.Step{{From: math.MinInt32}}, monotoneSteps(r, f), []model.Step{{From: int32(r.Hi + 1)}}))
}

// either adds the values of two step functions of which at most one is in use.
func (r rows) either(x, y model.TensorID) model.TensorID {
	return r.b.Sum(r.shape(), tensor.Times(1, r.b.Whole(x)), tensor.Times(1, r.b.Whole(y)))
}
