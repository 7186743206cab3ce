package trees

// This file chooses the sums of leaves that are proved, and puts them in fixed point.
//
// With n trees, let B be the magnitude of a sum's constant plus, for each tree, that of its largest value. The sum's unit is the
// least power of two that exceeds B/(2^28 − 2 − n). The constant and each leaf's value are rounded to whole units, ties to even,
// and added exactly. That is the sum's first part (see fixedSums). Most models have one part or two, and one that needs more than
// maxParts is refused.

import (
	"errors"
	"maps"
	"math"
	"math/bits"
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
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
	// tolerance bounds a sum's error, as a share of the magnitudes of its constant and of the leaves that the request
	// reaches. It is what rounding each of them to float32 could cost.
	tolerance = 0x1p-24
	// maxParts is enough for the whole range of float32, in a forest of a thousand trees.
	maxParts = 16
)

// An addend is a sum's constant, or one tree's share of it.
type addend struct {
	tree   *tree     // nil for the constant
	values []float64 // one for each leaf
	rest   []float64 // what the parts so far have left of them
}

func (p *sums) addends(sum *scalar) []addend {
	constant, leaves := p.expand(sum)
	list := []addend{{nil, []float64{constant}, []float64{constant}}}
	for _, leaf := range slices.SortedFunc(maps.Keys(leaves), func(a, b *scalar) int { return a.id - b.id }) {
		list = append(list, addend{leaf.tree, leaves[leaf], slices.Clone(leaves[leaf])})
	}
	return list
}

// take rounds the rest to whole units, and keeps what that leaves, which is exact.
func (a addend) take(unit float64) []int32 {
	taken := make([]int32, len(a.rest))
	for i, v := range a.rest {
		whole := math.RoundToEven(v / unit)
		taken[i], a.rest[i] = int32(whole), v-float64(whole*unit)
	}
	return taken
}

// isCoarse reports whether the rest of a sum passes the tolerance for some choice of a leaf in each tree.
func isCoarse(sum []addend) bool {
	excess := 0.0
	for _, a := range sum {
		worst := math.Inf(-1)
		for i, v := range a.values {
			worst = max(worst, math.Abs(a.rest[i])-float64(tolerance*math.Abs(v)))
		}
		excess += worst
	}
	return excess > 0
}

// firstUnits returns the finest units in which the sums can't pass maxSum.
func firstUnits(all [][]addend) (units []float64, err error) {
	for _, sum := range all {
		largest := 0.0
		for _, a := range sum {
			largest += max(-slices.Min(a.values), slices.Max(a.values))
		}
		if !(largest <= math.MaxFloat64/2) {
			return nil, errors.New("some leaf of a tree leads to an infinity or to NaN")
		}
		// The margin is for the addends' roundings, each of half a unit.
		_, exponent := math.Frexp(max(largest, 0x1p-100) / float64(maxSum-len(sum)))
		units = append(units, math.Ldexp(1, exponent))
	}
	coarsest := slices.Max(units)
	for i, unit := range units {
		if unit*maxCoarser >= coarsest {
			units[i] = coarsest
		}
	}
	return units, nil
}

// fixedSums are the proved sums in fixed point. The largest leaves set a sum's unit, and may dwarf the others. So each sum
// is proved in parts, which the card adds up: every part after the first is what rounding took from the one before it.
type fixedSums struct {
	parts     int       // of each sum. All have as many, so that classes which tie still tie
	units     []float64 // of each part of the first sum, then of the second, and so on
	constants []int32
	trees     []*tree
	leaves    map[*tree]*model.Tree // without their splits
}

func (p *sums) inFixedPoint() (*fixedSums, error) {
	if len(p.list) == 0 {
		return nil, errors.New("no output depends on the trees")
	}
	all := each(p.list, p.addends)
	units, err := firstUnits(all)
	if err != nil {
		return nil, err
	}
	// A part leaves at most half a unit of each addend, and there are under 2^k of them. So the next fits in units of 2^(k-29).
	finer := math.Ldexp(1, bits.Len(uint(slices.Max(each(all, func(sum []addend) int { return len(sum) }))))-29)
	type part struct {
		unit  float64
		taken [][]int32 // from each addend
	}
	f, parts := &fixedSums{leaves: map[*tree]*model.Tree{}}, make([][]part, len(all))
	for ; f.parts == 0 || slices.ContainsFunc(all, isCoarse); f.parts++ {
		if f.parts == maxParts {
			return nil, errors.New("the values of its leaves span too many powers of ten to be added accurately")
		}
		for i, sum := range all {
			parts[i] = append(parts[i], part{units[i], each(sum, func(a addend) []int32 { return a.take(units[i]) })})
			units[i] *= finer
		}
	}
	for i, sum := range all {
		for _, part := range parts[i] {
			f.add(sum, part.unit, part.taken)
		}
	}
	return f, nil
}

// add makes one part of a sum the forest's next target.
func (f *fixedSums) add(sum []addend, unit float64, taken [][]int32) {
	for i, a := range sum {
		if a.tree == nil {
			f.constants = append(f.constants, taken[i][0])
			continue
		}
		if f.leaves[a.tree] == nil {
			f.trees, f.leaves[a.tree] = append(f.trees, a.tree), &model.Tree{}
		}
		t := f.leaves[a.tree]
		t.Targets, t.Values = append(t.Targets, len(f.units)), append(t.Values, taken[i])
	}
	f.units = append(f.units, unit)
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
	stages = append(stages, receipt.Stage{Op: "Mul", Values: f.units, Double: true})
	if f.parts > 1 {
		stages = append(stages, receipt.Stage{Op: "Sum", Group: f.parts, Double: true})
	}
	return codes, stages
}
