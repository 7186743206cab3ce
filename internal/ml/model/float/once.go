package float

// This file is what version 2 changes in a long sum. The sum of the limbs' products is rounded once, with ties to even, so
// it has one value that package exact can write into the file. A bias is always among its terms.
//
// A window still drops the bits of a term that lie below it. That is far less than float32 shows, unless the other terms cancel:
// in 2^70 + 0.3 − 2^70 only dropped bits are left. Such a result raises the flag.

import (
	"math/bits"
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/tensor"
)

const (
	// onceWindow is the least window of a sum in version 2.
	onceWindow = 60

	// LeastTop is the least exponent at which the window of a product by weights begins. Its results are then all zero.
	// The exponent of a zero lies so far below that no window reaches it.
	LeastTop = -190

	// longRow is the least length of a row whose maximum costs less than a step function of each element.
	longRow = 32

	// termDepth lies between the depths of an ordinary layer's terms and those of its zeros. It is fixed so that layers share a table.
	termDepth = 384
)

// A Window is how a long sum cuts its operands: into so many limbs, of so many bits.
type Window struct{ Width, Count int }

// totalOnce is the float nearest to Σ sums[i] / B^i · 2^(exponent − 126), where B = 2^width, with ties to even (Lemma 8).
//
// Carries write the sum as a first number and digits from 0 to B − 1. Digits are shifted into that number, by pairs (Lemma 7) and
// then by bits, for as long as it stays from −2^26 to below 2^26. Call the result y, so that the sum is y + f for an f from 0 to
// below 1. No digit is negative, so f is 0 only if every bit that was left behind is. If any is left, y could not be doubled, and
// |y + f| > 2^25. Floats of that size and their midpoints are integers. So y + f and y + 1/2 lie between the same two of them,
// and z = 2y + [f > 0] rounds as the sum does. Every range is that of Lemma 1 or Lemma 7.
func (b *Builder) totalOnce(shape tensor.Shape, sums []integer, width int, exponent integer) Float {
	const top = 26
	var digits []integer
	first := sums[len(sums)-1]
	for i := len(sums) - 2; i >= 0 || !first.Within(between(-1<<top, 1<<top-1)); i-- {
		carry, digit := b.split(first, width)
		digits, first = slices.Insert(digits, 0, digit), carry
		if i >= 0 {
			first = b.sum(times(1, first), times(1, sums[i]))
		}
	}
	exponent = b.sum(times(1, exponent), times(int64(width*(1+len(digits)-len(sums)))))
	for len(digits) < 2 || len(digits)%2 == 1 {
		digits = append(digits, number(0))
	}

	room := func(shift int) int64 { return 1 << (top - shift) } // A value from −room to below room can be shifted so far.
	first, next, taken := b.leading(first, digits, width, -room(2*width), room(2*width))
	var behind []term
	for i, isTaken := range taken {
		behind = append(behind, times(1, b.not(isTaken), b.sum(times(1, digits[2*i+2]), times(1, digits[2*i+3]))))
	}

	var thresholds []int64
	for shift := 1; shift <= 2*width; shift++ {
		thresholds = append(thresholds, -room(shift), room(shift))
	}
	slices.Sort(thresholds)
	x, c := b.bands(first, thresholds, func(band int) []int {
		shift := min(band, 4*width-band)
		if shift < width {
			return []int{shift, 1 << shift, 0, 1 << shift, 0, 1}
		}
		return []int{shift, 1 << shift, 1 << (shift - width), 0, 1 << (shift - width), 0}
	})
	tail, lost := b.split(b.sum(times(1, next[0], c[3]), times(1, next[1], c[4])), width)
	sticky := b.reached(b.sum(append(behind, times(1, lost), times(1, next[1], c[5]))...), 1)
	z := b.sum(times(2, x, c[1]), times(2, next[0], c[2]), times(2, tail), times(1, sticky))
	exponent = b.sum(times(1, exponent), times(27), times(int64(-2*width), b.count(taken)), times(-1, c[0]))
	r := result{shape, number(0), exponent, z}
	if exponent.Lo-154 >= -149 { // The result is a multiple of 2^-149. An ordinary bias keeps a window's top so high.
		return b.roundNormal(r)
	}
	return b.round(r, toEven)
}

// markCancelled raises the flag where a sum may have dropped some bits, and those could be 2^-kept of its result y. They are
// less than so many units of the last of the sums that totalOnce was given, with the same exponent.
func (b *Builder) markCancelled(y Float, w Window, exponent, mayDrop integer, units, kept int) {
	// With the gap g, the dropped bits are below 2^(g + above) times the result.
	above := bits.Len(uint(units-1)) + 1 - (w.Count-1)*w.Width
	// A result that is not zero is cancelled from the first edge to the second. From there on the result is zero, and from the
	// third edge on its dropped bits could be the least float. From the fourth on it is NaN.
	edges := []int64{int64(1 - kept - above), int64(65 - above), int64(leastExponent - zero - above), 801}
	gap, last := b.sum(times(1, exponent), times(-1, y.exponent)), len(y.Shape)-1
	// If no gap can lie between the second edge and the third, the greatest gap speaks for its row. A row's results share one
	// window if they share mayDrop, and so all or none of them are NaN.
	isEveryZeroCancelled, isByRow := exponent.Lo-zero >= edges[2], mayDrop.shape != nil && mayDrop.shape[last] == 1
	if isEveryZeroCancelled && isByRow && y.Shape[last] >= longRow {
		gap, _ = b.greatest(gap, y.Shape, last)
	}
	_, c := b.bands(gap, edges, func(band int) []int { return []int{band % 2} })
	b.raise(b.sum(times(1, c[0], mayDrop)))
}

// keptBits is how many bits of a product's result the dropped ones must leave alone. Chance alone brings a result near zero,
// and a network has a million of them. Marking at 24 bits in a window of 60 would mark a tenth of its requests.
func (w Window) keptBits() int { return min(24, 8+w.Width*w.Count-onceWindow) }

// droppedUnits bounds what the products of limbs that are left out could add to n terms, in units of the last sum. Each of a
// float's pieces is at most B/2, and meets a rest of at most half a unit. So does the rest of the float itself.
func (w Window) droppedUnits(n int) int { return n * (piecesOf(w.Width) + 1) << (w.Width - 2) }

// wholeDepth is the greatest depth at which all the bits of a float lie in the first so many limbs.
func (w Window) wholeDepth(limbs int) int { return limbs*w.Width - 25 }

// anyAlong is 1 where any element along an axis is positive. None may be negative.
func (b *Builder) anyAlong(x integer, shape tensor.Shape, axis int) integer {
	vars, n, reduced := tensor.Count(0, len(shape)), shape[axis], slices.Clone(shape)
	vars[axis], reduced[axis] = len(shape), 1
	total := b.ops.Sum(reduced, tensor.Term{Coef: 1, Summed: []int{n}, Factors: []tensor.View{b.expand(x, shape).at(vars)}})
	return b.reached(b.whole(total, reduced), 1)
}

// either is 1 where one of two bits is.
func (b *Builder) either(x, y integer) integer { return b.positive(b.sum(times(1, x), times(1, y))) }

// A tally is what the terms of some sums add up to in one window.
type tally struct {
	top          integer
	sums         []integer
	mayDrop      integer // whether a row has a term that may reach below the window
	some, inside integer // as checkCounts takes them, if the weights have marks
}

// An operand is the inputs of some rows of weights, and how far each is below the window's top.
type operand struct {
	Float
	digits int // that each input may have
	below  integer
	rows   *weightRows
}

// Affine multiplies a matrix by a layer's weights. Each of the layer's biases is one more term of its column's sums.
//
// The biases can raise a window's top, and so push tiny inputs out of it. A column whose biases are zero would then lose all its
// terms. So such a column's sums are taken again, in the window of the inputs alone.
func (b *Builder) Affine(x Float, w *Weights) Float {
	window, shape := w.Window(), tensor.Shape{x.Shape[0], w.k}
	if !b.spend(0, (window.Count*(window.Count+1)/2+len(w.marks))*w.n*w.k) { // for the ranges of the products
		return x
	}
	greatest, depth := b.greatest(b.sum(times(1, x.exponent), times(1, w.ofRow)), x.Shape, 1)
	var t tally
	if w.hasBias.Lo == 0 {
		top, below := b.atLeast(greatest, depth, LeastTop)
		t = b.tally(shape, w, top, operand{x, 24, below, &w.weightRows})
	}
	if w.hasBias.Hi == 1 {
		top, below := b.atLeast(greatest, depth, w.leastTop)
		ones := b.powerOfTwo(tensor.Shape{x.Shape[0], w.bias.n}, number(127))
		biases := operand{ones, 1, b.sum(times(1, top), times(-127), times(-1, w.bias.ofRow)), w.bias}
		t = b.chooseTally(w.hasBias, b.tally(shape, w, top, operand{x, 24, below, &w.weightRows}, biases), t)
	}
	if w.marks != nil {
		b.checkCounts(t.some, t.inside)
		t.mayDrop = b.sum(times(1, t.mayDrop, b.positive(t.some)))
	}
	exponent := b.sum(times(1, t.top), times(1, w.ofColumn), times(int64(2-2*w.width)))
	y := b.totalOnce(shape, t.sums, w.width, exponent)
	b.markCancelled(y, window, exponent, t.mayDrop, window.droppedUnits(w.n+MostBiases), window.keptBits())
	return y
}

func (b *Builder) tally(shape tensor.Shape, w *Weights, top integer, operands ...operand) tally {
	window, t := w.Window(), tally{top: top, mayDrop: number(0)}
	terms := make([][]tensor.Term, window.Count)
	var some, inside []tensor.Term
	for _, x := range operands {
		p, whole := pairing{shape, x.rows.n, []int{0, 2}, []int{1, 2}}, window.wholeDepth(window.Count+1-x.rows.reach)+24-x.digits
		depths, isToldByDepth := append([]int{whole}, w.depths...), w.marks == nil && x.rows.areTermsToldByDepth(top)
		if isToldByDepth { // which spares a lookup of each input's exponent
			depths = append(depths, termDepth)
		}
		l, near := b.limbs(x.Float, x.below, w.width, window.Count, depths...)
		var left []integer
		for i := range terms {
			left = append(left, b.limb(l, i))
			terms[i] = append(terms[i], p.crosswise(left, x.rows.limbs[:i+1])...)
		}
		var nonzero, isCut integer
		if isToldByDepth {
			isCut = b.sum(times(1, near[1]), times(-1, near[0]))
		} else {
			nonzero = b.expand(b.nonzero(x.Float), x.Shape)
			isCut = b.sum(times(1, x.rows.isLive, b.sum(times(1, nonzero), times(-1, near[0]))))
		}
		t.mayDrop = b.either(t.mayDrop, b.anyAlong(isCut, x.Shape, 1))
		if w.marks != nil {
			some, inside = append(some, p.crosswise([]integer{nonzero}, x.rows.marks[:1])...), append(inside, p.crosswise(near[1:], x.rows.marks[1:])...)
		}
	}
	p := pairing{shape: shape}
	for _, list := range terms {
		t.sums = append(t.sums, b.dot(p, list))
	}
	t.some, t.inside = b.dot(p, some), b.dot(p, inside)
	return t
}

// areTermsToldByDepth reports whether an input lies within termDepth of a finite top just if it makes a term. An input makes a term
// if neither it nor its row of weights is zero. No row's power of two is above 1.
func (r *weightRows) areTermsToldByDepth(top integer) bool {
	deepestTerm := greatestExponent - leastExponent - r.leastOfRow
	shallowestOther := int(top.Lo) - max(zero, greatestExponent+DeadRow)
	return deepestTerm <= termDepth && termDepth < shallowestOther
}

// chooseTally is yes in the columns where a bit is 1, and otherwise no (Lemma 2).
func (b *Builder) chooseTally(bit integer, yes, no tally) tally {
	if bit.Lo == 1 {
		return yes
	}
	t := tally{b.choose(bit, yes.top, no.top), nil, b.choose(bit, yes.mayDrop, no.mayDrop), b.choose(bit, yes.some, no.some), b.choose(bit, yes.inside, no.inside)}
	for i := range yes.sums {
		t.sums = append(t.sums, b.choose(bit, yes.sums[i], no.sums[i]))
	}
	return t
}
