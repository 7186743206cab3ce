package scaled

// This file is the operators that scale whole tokens.

import (
	"errors"
	"sync"

	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
)

// Norm bounds the Euclidean norm of a token that has passed Fit or Normalize.
const Norm = 32000

var errTokens = errors.New("only the last axis of its input may vary in length")

// withinToken is all the axes of a value but its last.
func (b *builder) withinToken(x *value) axes { return 1<<(b.rank(x)-1) - 1 }

// scaledLike is a tensor with the axes of x, each of whose tokens has a norm of at most Norm.
func (b *builder) scaledLike(x *value, id model.TensorID) *value {
	return &value{id: id, varies: x.varies, bound: func(over axes) int64 {
		return product(Norm, root((over &^ b.withinToken(x)).count(b.Shape(x.id))))
	}}
}

// ofTokens is a tensor with one element for each token of x.
func (b *builder) ofTokens(x *value, id model.TensorID) *value {
	return &value{id: id, varies: x.varies >> (b.rank(x) - 1)}
}

func (b *builder) fit(x *value) ([]*value, error) {
	if x.varies&b.withinToken(x) != 0 {
		return nil, errTokens
	}
	m, e, scaling := b.Fit(x.id, Norm)
	if err := b.Err(); err != nil {
		return nil, err
	}
	overflows := b.Gather(b.list("overflows", func() []int32 { return append(make([]int32, scaling.MaxShift()+1), 1) }), e)
	return []*value{b.scaledLike(x, m), b.ofTokens(x, e)}, b.mark(b.ofTokens(x, overflows))
}

// list adds a constant, once.
func (b *builder) list(name string, values func() []int32) model.TensorID {
	if _, ok := b.internal[name]; !ok {
		all := values()
		b.internal[name] = b.Constant(tensor.Ints(tensor.Shape{len(all)}, all))
	}
	return b.internal[name]
}

const (
	gainBits = 15
	// A token whose squares add up to less is too faint to be normalized well: its roundings would show. It gets zeros, and is marked.
	leastSquares = 1 << 22
	// maxWidth keeps what the last rounding adds to a norm below 256.
	maxWidth = 1 << 16
	// aim is the norm that a token has before that rounding.
	aim = Norm - 256
)

// gainGrid gives a gain 13 bits.
var gainGrid = model.Grid{Finest: 10, Digits: 13}

// gains lists ⌊aim·2^gainBits / √s⌋ for the greatest s of each run, up to Norm² + MaxWide.
var gains = sync.OnceValue(func() []int32 {
	last, _ := gainGrid.Run(Norm*Norm + model.MaxWide)
	list := make([]int32, last+1)
	for run := range list {
		if start, log := gainGrid.Span(int32(run)); start >= leastSquares {
			list[run] = int32(root(aim*aim<<(2*gainBits)/(start+1<<log-1)+1) - 1)
		}
	}
	return list
})

// normalize returns about aim·x / √(Σx² + epsilon). If centered, each token first loses its mean.
func (b *builder) normalize(x, epsilon *value, centered bool) (*value, error) {
	shape, rank := b.Shape(x.id), b.rank(x)
	tokens, width := shape[rank-1:], shape[:rank-1].Len()
	switch {
	case x.varies&b.withinToken(x) != 0:
		return nil, errTokens
	case b.norm(x, b.withinToken(x)) > Norm || width > maxWidth:
		return nil, errors.New("its input has not passed a Fit, or is too wide")
	case b.rank(epsilon) != 1 || epsilon.varies != b.ofTokens(x, 0).varies || b.Shape(epsilon.id)[0] != tokens[0]:
		return nil, errors.New("it needs an epsilon for each token")
	case !b.Range(epsilon.id).Within(tensor.Range{Hi: model.MaxWide}):
		return nil, errors.New("its epsilon can be negative, or too great")
	}
	overToken := func(coef int64, ids ...model.TensorID) tensor.Term {
		t := tensor.Term{Coef: coef, Summed: shape[:rank-1]}
		for _, id := range ids {
			t.Factors = append(t.Factors, tensor.At(id, append(tensor.Count(1, rank), 0)...))
		}
		return t
	}
	id := x.id
	if centered {
		// By Cauchy and Schwarz, a token's sum is at most √width times its norm.
		size := 2*Norm*root(int64(width)) + int64(width)
		mean := b.Divide(b.BoundedSum(tensor.Range{Lo: -size, Hi: size}, tokens, overToken(2, id), tensor.Times(int64(width))), 2*int64(width))
		// Σ(x - k)² is least, among the integers k, at the one nearest to the mean. 0 is an integer, so the norm has not grown.
		id = b.BoundedSum(tensor.Range{Lo: -Norm, Hi: Norm}, shape, tensor.Times(1, b.Whole(id)), tensor.Times(-1, tensor.At(mean, rank-1)))
	}
	squares := b.BoundedSum(tensor.Range{Hi: Norm*Norm + model.MaxWide}, tokens, overToken(1, id, id), tensor.Times(1, b.Whole(epsilon.id)))
	gain := b.Curve(squares, gainGrid, 0, b.list("gains", gains))
	// The token's norm is at most √squares, so this has a norm of at most aim·2^gainBits, before the half that rounds it.
	const half, size = 1 << (gainBits - 1), aim<<gainBits + 1<<(gainBits-1)
	wide := b.BoundedSum(tensor.Range{Lo: -size, Hi: size}, shape, tensor.Times(1, b.Whole(id), tensor.At(gain, rank-1)), tensor.Times(half))

	// A gain is 0 or over 2^14, and this grid's first run is the numbers below 2^14.
	coarse := model.Grid{Finest: 14, Digits: 1}
	isFaint := b.Curve(gain, coarse, 0, b.list("faint", func() []int32 {
		last, _ := coarse.Run(int32(b.Range(gain).Hi))
		return append([]int32{1}, make([]int32, last)...)
	}))
	return b.scaledLike(x, b.Divide(wide, 1<<gainBits)), b.mark(b.ofTokens(x, isFaint))
}
