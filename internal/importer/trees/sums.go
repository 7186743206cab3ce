package trees

// This file chooses the sums of leaves that are proved, and puts them in fixed point.

import (
	"errors"
	"maps"
	"math"
	"slices"

	"github.com/sliceproof/sliceproof/internal/model"
	"github.com/sliceproof/sliceproof/internal/tensor"
	"github.com/sliceproof/sliceproof/receipt"
)

type sums struct {
	*importer
	list     []*scalar
	replaced map[*scalar]*scalar
}

// isSum reports whether a scalar is proved as a whole, if an output needs it: it is a function of one leaf,
// or adds up several things. What scales or shifts just one sum is left to the card, since many such may share the sum.
func isSum(s *scalar) bool {
	if !s.linear || s.isConstant() {
		return false
	}
	return s.choice != nil || len(slices.DeleteFunc(slices.Clone(s.args), (*scalar).isConstant)) > 1
}

// replace rewrites some functions of the leaves as functions of proved sums.
func (p *sums) replace(results []*scalar) []*scalar {
	for _, s := range below(results, func(s *scalar) bool { return isSum(s) || p.replaced[s] != nil }) {
		switch {
		case p.replaced[s] != nil:
		case isSum(s):
			p.replaced[s] = p.add(scalar{op: provedOp, place: len(p.list), reads: fromLeaves})
			p.list = append(p.list, s)
		case s.isConstant():
			p.replaced[s] = s
		default:
			args := each(s.args, func(arg *scalar) *scalar { return p.replaced[arg] })
			p.replaced[s] = p.add(scalar{op: s.op, args: args, values: s.values, double: s.double, reads: fromLeaves})
		}
	}
	return each(results, func(s *scalar) *scalar { return p.replaced[s] })
}

// exactly is replace for an integer. One tree's label may be too large for fixed point,
// so its place among the labels is proved.
func (p *sums) exactly(s *scalar) *scalar {
	if s.choice == nil {
		return p.replace([]*scalar{s})[0]
	}
	labels := slices.Compact(slices.Sorted(slices.Values(p.tabulate(s))))
	if max(-labels[0], labels[len(labels)-1]) < maxSum/maxCoarser/4 {
		return p.replace([]*scalar{s})[0]
	}
	return p.label(p.replace([]*scalar{p.find(s, labels)})[0], labels)
}

// expand writes a sum as a constant, and a value for each leaf of each of its trees.
func (p *sums) expand(sum *scalar) (constant float64, leaves map[*scalar][]float64) {
	leaves = map[*scalar][]float64{}
	weights := map[*scalar]float64{sum: 1}
	parts := below([]*scalar{sum}, func(s *scalar) bool { return s.choice != nil })
	p.spend(16 * len(parts))
	for _, s := range slices.Backward(parts) {
		switch weight := weights[s]; {
		case weight == 0:
		case s.isConstant():
			constant += float64(weight * s.values[0])
		case s.choice != nil:
			if leaves[s.choice] == nil {
				leaves[s.choice] = make([]float64, s.choice.choices)
			}
			for leaf, v := range p.tabulate(s) {
				leaves[s.choice][leaf] += float64(weight * v)
			}
		case s.op == "Mul" && s.args[0].isConstant():
			weights[s.args[1]] += float64(weight * s.args[0].values[0])
		case s.op == "Mul":
			weights[s.args[0]] += float64(weight * s.args[1].values[0])
		case s.op == "Div":
			weights[s.args[0]] += weight / s.args[1].values[0]
		case s.op == "Sub":
			weights[s.args[0]] += weight
			weights[s.args[1]] -= weight
		default:
			for _, arg := range s.args {
				weights[arg] += weight
			}
		}
	}
	return constant, leaves
}

const (
	// maxSum bounds a sum's magnitude in its units, which are a power of two.
	maxSum = 1<<28 - 1
	// Sums share the largest one's unit unless it is more than so many times their own. Classes that tie then still tie.
	maxCoarser = 4
)

// fixedSums are the proved sums in fixed point.
type fixedSums struct {
	units     []float64
	constants []int32
	trees     []*tree
	leaves    map[*tree]*model.Tree // without their splits
}

func (p *sums) inFixedPoint() (*fixedSums, error) {
	f := &fixedSums{leaves: map[*tree]*model.Tree{}}
	constants, leaves := make([]float64, len(p.list)), make([]map[*scalar][]float64, len(p.list))
	inOrder := func(leaves map[*scalar][]float64) []*scalar {
		return slices.SortedFunc(maps.Keys(leaves), func(a, b *scalar) int { return a.id - b.id })
	}
	for i, sum := range p.list {
		constants[i], leaves[i] = p.expand(sum)
		largest := math.Abs(constants[i])
		for _, leaf := range inOrder(leaves[i]) {
			largest += max(-slices.Min(leaves[i][leaf]), slices.Max(leaves[i][leaf]))
		}
		if !(largest <= math.MaxFloat64/2) {
			return nil, errors.New("some leaf of a tree leads to an infinity or to NaN")
		}
		// The margin is for the trees' roundings, each of half a unit.
		_, exponent := math.Frexp(max(largest, 0x1p-100) / float64(maxSum-len(leaves[i])-1))
		f.units = append(f.units, math.Ldexp(1, exponent))
	}
	if len(p.list) == 0 {
		return nil, errors.New("no output depends on the trees")
	}
	coarsest := slices.Max(f.units)
	for i := range p.list {
		if f.units[i]*maxCoarser >= coarsest {
			f.units[i] = coarsest
		}
		round := func(v float64) int32 { return int32(math.RoundToEven(v / f.units[i])) }
		f.constants = append(f.constants, round(constants[i]))
		for _, leaf := range inOrder(leaves[i]) {
			if f.leaves[leaf.tree] == nil {
				f.trees, f.leaves[leaf.tree] = append(f.trees, leaf.tree), &model.Tree{}
			}
			t := f.leaves[leaf.tree]
			t.Targets, t.Values = append(t.Targets, i), append(t.Values, each(leaves[i][leaf], round))
		}
	}
	return f, nil
}

// emit adds the forest. It returns the codes of its sums, and the stages that turn them into floats.
func (f *fixedSums) emit(b *model.Builder, x *features) (model.TensorID, []receipt.Stage) {
	trees := each(f.trees, func(t *tree) model.Tree {
		f.leaves[t].Splits = x.splits(t)
		return *f.leaves[t]
	})
	b.Name = "trees"
	shape := tensor.Shape{len(f.units)}
	forest, constants := b.Forest(x.ranks, shape[0], trees), b.Constant(tensor.Ints(shape, f.constants))
	// The units were chosen so that the largest leaves of all trees, and the constant, come to at most maxSum.
	// The true range would do as well, but the card would then show it.
	bound := tensor.Range{Lo: -maxSum, Hi: maxSum}
	total := b.BoundedSum(bound, shape, tensor.Times(1, b.Whole(forest)), tensor.Times(1, b.Whole(constants)))
	b.Name = "sums"
	codes, stages := b.Write(total)
	return codes, append(stages, receipt.Stage{Op: "Mul", Values: f.units, Double: true})
}
