package importer

import (
	"errors"
	"math"
	"slices"

	"github.com/sliceproof/sliceproof/internal/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/model"
	"github.com/sliceproof/sliceproof/internal/tensor"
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
	t, unit := r.standardize(n.Op == "LayerNormalization", epsilon/(float64(c.scale)*float64(c.scale)))
	var y value = &activation{dims, onnx.Float, im.hold(t, c.dims, r.axes, unit).expr}
	for i, name := range []string{"Mul", "Add"}[:len(in)-1] {
		if in[1+i] != nil && err == nil {
			im.count(in[1+i].(*constant))
			y, err = im.call(name, n, y, in[1+i])
		}
	}
	return y, err
}

const (
	maxNormalized = 1 << 20
	// meanParts is the number of parts of a code to which a mean is rounded.
	meanParts = 64
)

// standardize returns each row less its mean, if centered, and over its deviation, in the unit 2^-K. epsilon is in
// squared codes. A deviation of less than one code counts as one.
//
//	μ = round(Σx / n)      ρ = Σx − n·μ      d = x − μ
//	V = Σd² − round(ρ²/n)
//	R = round12(2^K / √max(V/n + ε, 1))
//	t = d·R − ⌊round(64·ρ/n)·R / 64⌋
func (r rows) standardize(centered bool, epsilon float64) (t model.TensorID, unit float32) {
	b, n, d := r.b, r.n, r.x
	// K is as large as leaves t in a step function's range.
	one := float64(1 << 22)
	for limit := int64(900); n > limit; limit *= 4 {
		one /= 2
	}
	var fraction model.TensorID
	var correction []tensor.Term
	if centered {
		mean, remainder := b.DivMod(b.Sum(r.shape(), r.total(1, r.x), tensor.Times(n/2)), n)
		d = b.Sum(b.Shape(r.x), tensor.Times(1, b.Whole(r.x)), tensor.Times(-1, r.across(mean)))
		overN := func(f func(rho int64) int64) model.TensorID {
			return b.Table(remainder, func(v int32) int32 { return int32(math.Floor(float64(f(int64(v)-n/2))/float64(n) + 0.5)) })
		}
		fraction = overN(func(rho int64) int64 { return meanParts * rho })
		correction = []tensor.Term{tensor.Times(-1, b.Whole(overN(func(rho int64) int64 { return rho * rho })))}
	}
	reciprocal := r.ofSquares(d, correction, func(v int64) int64 {
		return round12(one / math.Sqrt(max(float64(v)/float64(n)+epsilon, 1)))
	})
	terms := []tensor.Term{tensor.Times(1, b.Whole(d), r.across(reciprocal))}
	if centered {
		shift := b.Divide(b.Sum(r.shape(), tensor.Times(1, b.Whole(fraction), b.Whole(reciprocal))), meanParts)
		terms = append(terms, tensor.Times(-1, r.across(shift)))
	}

	// Lemma. For any input, |t| ≤ 1.001·2^K·√(n + 1) + 2^K/128 + s/2 + 1, where s bounds |x − mean|.
	//
	// Proof. Let m be the exact mean, or 0 if not centered, and W = Σ(x − m)². Then W = Σd² − ρ²/n ≤ V + 1/2, and each
	// |x − m| ≤ √W. R is found from a V′ ≥ V·(1 − 2^-12), so R ≤ 1.0005·2^K/√max(V/n, 1) + 1/2, and R ≤ 2^K. The first
	// summand times √W is at most 1.001·2^K·√(n + 1), and the second times |x − m| at most s/2. Last, t is (x − m)·R but for
	// the rounding of the mean, which adds at most R/128, and the floor, which adds less than 1.
	s := b.Range(r.x).Hull(tensor.Range{}).Len()
	bound := int64(1.001*one*math.Sqrt(float64(n+1))) + int64(one)/meanParts + s/2 + 3
	return b.BoundedSum(tensor.Range{Lo: -bound, Hi: bound}, b.Shape(r.x), terms...), float32(1 / one)
}

// A sum of squares below exactBlocks blocks is used as it is. A greater one counts as the middle of its block.
const (
	block       = 1 << 16
	exactBlocks = 1<<12 - 1
)

// ofSquares returns a monotone function of each row's Σd² plus some terms, a sum that must not be negative. With wide d
// it has more bits than the field, so it is then added up from d's two digits.
func (r rows) ofSquares(d model.TensorID, terms []tensor.Term, f func(v int64) int64) model.TensorID {
	b := r.b
	greatest := max(b.Range(d).Hi, -b.Range(d).Lo)
	if greatest < 1<<14 && r.n*(greatest*greatest+1) < exactBlocks*block {
		return monotone(b, b.Sum(r.shape(), append(terms, r.total(1, d, d))...), f)
	}
	times := func(coef int64, t model.TensorID) tensor.Term { return tensor.Times(coef, b.Whole(t)) }
	// With d = 256·h + l, Σd² = 2^16·Σh² + 2^9·Σhl + Σl². Digits on both sides of zero keep the sums small.
	high, low := b.DivMod(b.Linear(d, 1, 128), 256)
	low = b.Linear(low, 1, -128)
	middleCarry, middle := b.DivMod(b.Sum(r.shape(), r.total(1, high, low)), 128)
	lowCarry, rest := b.DivMod(b.Sum(r.shape(), append(terms, r.total(1, low, low), times(512, middle))...), block)
	blocks := b.Sum(r.shape(), r.total(1, high, high), times(1, middleCarry), times(1, lowCarry))

	// Of the two functions, the one that is not in use gives 0.
	few := monotone(b, blocks, func(v int64) int64 { return min(max(v, 0), exactBlocks) })
	small := monotoneSteps(tensor.Range{Hi: exactBlocks*block - 1}, f)
	large := monotoneSteps(tensor.Range{Lo: exactBlocks, Hi: max(exactBlocks, b.Range(blocks).Hi)}, func(v int64) int64 {
		return f(v*block + block/2)
	})
	exact := b.Steps(b.Sum(r.shape(), times(block, few), times(1, rest)), append(small, model.Step{From: exactBlocks * block}))
	rough := b.Steps(blocks, append([]model.Step{{}}, large...))
	return b.Sum(r.shape(), times(1, exact), times(1, rough))
}
