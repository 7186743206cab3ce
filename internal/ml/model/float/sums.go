package float

// A long sum is taken in fixed point, in a window that begins at the greatest exponent of its row, and is rounded once.

import (
	"errors"
	"fmt"
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
)

const (
	// A limb is one digit of a window. It has as many bits as let its sum stay within maxSum.
	widest, narrowest = 12, 4
	maxSum            = model.MaxSpread - model.MaxSpread>>3 // which leaves room for a carry

	// A deep window holds any probability, down to 2^-149, times an ordinary value. So a Softmax whose greatest result meets
	// a zero marks no product. It is shallower if its limbs are narrow, since their products grow with the square of their number.
	deepWindow, mostLimbs = 182, 21
)

var errTooLong = errors.New("its sums have too many terms to be proved in floats: cut them into blocks")

// limbsIn counts the limbs of a window.
func limbsIn(window, width int) int { return min((window+width-1)/width, mostLimbs) }

// limbs is numbers in fixed point: a tensor whose first axis has their digits, the highest first.
type limbs struct {
	id           model.TensorID
	width, count int
}

// view reads one limb, with the given variable for each axis of the numbers.
func (l limbs) view(i int, vars []int) tensor.View { return place{l.id, 1 + i}.at(vars) }

func (b *Builder) limb(l limbs, i int) integer {
	x := b.whole(l.id, b.ops.Shape(l.id)[1:])
	x.column = 1 + i
	return x
}

// window returns the top of a window along an axis, and how far each exponent is below it. A row with a NaN has a top
// that gives NaN. So has one with an infinity, which also raises the flag. A row of zeros has the least top that any other could, so
// that its window holds nothing.
func (b *Builder) window(exponent integer, shape tensor.Shape, axis, least int) (top, below integer) {
	top, below = b.greatest(exponent, shape, axis)
	return b.atLeast(top, below, least)
}

// atLeast is window, given a row's greatest exponent and how far each is below that.
func (b *Builder) atLeast(top, below integer, least int) (integer, integer) {
	c := b.columns(fmt.Sprint("top ", least), top.widened(), func(e int) []int {
		if e > 600 {
			return []int{4000, 0, bit(e < 2000)}
		}
		return []int{max(e, least), max(0, least-e), 0}
	})
	b.raise(c[2])
	return c[0], b.sum(times(1, below), times(1, c[1]))
}

// carried writes Σ sums[i] / B^i, where B = 2^width, as a first digit of up to 28 bits and others of up to width + spare.
// Those have either sign. The spare bits keep each carry so narrow that one lookup bounds it.
func (b *Builder) carried(sums []integer, width int) (first integer, digits []integer, spare int) {
	for _, s := range sums[1:] {
		for spare < 2 && s.Len()+s.Len()>>(width-1) > model.MaxDivisor<<(width+spare) {
			spare++
		}
	}
	half, most := int64(1)<<(width+spare-1), int64(1<<27-1<<spare)
	first = sums[len(sums)-1]
	for i := len(sums) - 2; i >= 0 || !first.Within(between(-most, most)); i-- {
		carry, digit := b.split(b.sum(times(1, first), times(half)), width+spare)
		digits, first = slices.Insert(digits, 0, b.sum(times(1, digit), times(-half))), b.sum(times(1<<spare, carry))
		if i >= 0 {
			first = b.sum(times(1, first), times(1, sums[i]))
		}
	}
	return first, digits, spare
}

// total rounds Σ sums[i] / B^i · 2^(exponent − 126), where B = 2^width. If the last sum is noisy, its last digit may be left out.
//
// It shifts two digits at a time into the first, for as long as they fit in 27 bits. Then it shifts in bits of the next two.
func (b *Builder) total(shape tensor.Shape, sums []integer, width int, exponent integer, noisy bool) Float {
	first, digits, spare := b.carried(sums, width)
	exponent = b.sum(times(1, exponent), times(int64(width*(1+len(digits)-len(sums)))))
	if len(digits)%2 == 1 && !noisy {
		digits = append(digits, number(0))
	}
	tooLong := func(shift int) int64 { return 1<<(27-shift) - 1<<spare + 1 } // the least size that can't be shifted so far
	first, next, taken := b.leading(first, digits, width, 1-tooLong(2*width), tooLong(2*width))
	pairs := b.count(taken)

	var thresholds []int64
	for shift := 2 * width; shift > 0; shift-- {
		thresholds = append(thresholds, tooLong(shift))
	}
	x, c := b.bands(first, symmetric(thresholds), func(band int) []int {
		shift := min(band, 4*width-band)
		if shift < width {
			return []int{shift, 1 << shift, 0, 1 << shift, 0}
		}
		return []int{shift, 1 << shift, 1 << (shift - width), 0, 1 << (shift - width)}
	})
	tail, _ := b.split(b.sum(times(1, next[0], c[3]), times(1, next[1], c[4]), times(1<<(width-1))), width)
	z := b.sum(times(1, x, c[1]), times(1, next[0], c[2]), times(1, tail))
	return b.round(result{shape, number(0), b.sum(times(1, exponent), times(28), times(int64(-2*width), pairs), times(-1, c[0])), z}, away)
}

// SumWindow is the window of a ReduceSum of n terms.
func (b *Builder) SumWindow(n int) Window {
	width := widest
	for width > narrowest && n<<(width-1) > maxSum {
		width--
	}
	return Window{width, limbsIn(max(36, onceWindow*bit(b.Once)), width)}
}

// ReduceSum adds up each row of a matrix, and gives a column.
func (b *Builder) ReduceSum(x Float) Float { return b.ReduceSumOfUpTo(x, x.Shape[1]) }

// ReduceSumOfUpTo gives the result and the flag that ReduceSum would, were each row padded with zeros to so many terms.
func (b *Builder) ReduceSumOfUpTo(x Float, most int) Float {
	n, shape := x.Shape[1], tensor.Shape{x.Shape[0], 1}
	w := b.SumWindow(most)
	var depths []int
	if b.Once {
		depths = []int{w.wholeDepth(w.Count)}
	}
	top, below := b.window(x.exponent, x.Shape, 1, leastExponent)
	l, isWhole := b.limbs(x, below, w.Width, w.Count, depths...)
	sums := make([]integer, l.count)
	for i := range sums {
		sums[i] = b.whole(b.ops.Sum(shape, tensor.Term{Coef: 1, Summed: []int{n}, Factors: []tensor.View{l.view(i, []int{0, 2})}}), shape)
	}
	exponent := b.sum(times(1, top), times(int64(1-w.Width)))
	if !b.Once {
		return b.total(shape, sums, w.Width, exponent, false)
	}
	y := b.totalOnce(shape, sums, w.Width, exponent)
	b.markCancelled(y, w, exponent, b.anyAlong(b.sum(times(1, b.nonzero(x)), times(-1, isWhole[0])), x.Shape, 1), most, 24)
	return y
}

// ReduceMax is the greatest value of each row of a matrix, as a column. It keeps a NaN, and −0 is less than 0.
func (b *Builder) ReduceMax(x Float) Float {
	// A rank grows with the exponent, and a negative value's has its bits flipped.
	rank := b.apply(b.kind(x), func(k int) int { return (k>>1 - zero) ^ -bit(k&1 == 1 && k>>1 != nan) })
	top, below := b.greatest(rank, x.Shape, 1)
	c := b.columns("rank", top, func(r int) []int { return []int{bit(r < 0), max(r, ^r) + zero} })
	mirrored := func(digits integer) integer { return b.choose(c[0], b.sum(times(3*one-1), times(-1, digits)), digits) }
	best, _ := b.greatest(b.choose(b.positive(below), number(one), mirrored(b.digits(x))), x.Shape, 1)
	high, low := b.split(mirrored(best), 12)
	return b.newFloat(tensor.Shape{x.Shape[0], 1}, c[0], c[1], high, low)
}

// A pairing says how a product of matrices reads its two operands.
type pairing struct {
	shape       tensor.Shape // of the result
	n           int          // terms in each sum
	left, right []int        // the variable of each axis
}

// times is the product of two matrices.
func (p pairing) times(left, right place) tensor.Term {
	return tensor.Term{Coef: 1, Summed: []int{p.n}, Factors: []tensor.View{right.at(p.right), left.at(p.left)}}
}

// crosswise lists the products of each left operand with the right operand that is as far from the other end.
func (p pairing) crosswise(left, right []integer) (terms []tensor.Term) {
	for i, y := range right {
		if y.Range != between(0, 0) {
			terms = append(terms, p.times(left[len(left)-1-i].place, y.place))
		}
	}
	return terms
}

func (b *Builder) dot(p pairing, terms []tensor.Term) integer {
	if terms == nil {
		return number(0)
	}
	return b.whole(b.ops.Sum(p.shape, terms...), p.shape)
}

// checkedDepths lists how far below its top an operand may be in a window of so many bits. It and an operand that is
// within the depth as far from the list's other end make a term with 26 bits inside the window.
func checkedDepths(window int) []int {
	spare := window - 26
	return []int{0, 6, spare / 2, spare - 6, spare}
}

// check raises the flag for a result that has a term other than zero, and none that is well inside its window. The marks
// say whether an operand is not zero, and then whether it is within each of some depths. It returns how many terms are not zero.
func (b *Builder) check(p pairing, left, right []integer) (some integer) {
	some = b.dot(p, p.crosswise(left[:1], right[:1]))
	b.checkCounts(some, b.dot(p, p.crosswise(left[1:], right[1:])))
	return some
}

// checkCounts is check, given how many terms are not zero, and a number that is positive if some are well inside.
func (b *Builder) checkCounts(some, inside integer) {
	if some.Len()*inside.Len() > model.MaxSpread {
		inside = b.reached(inside, 1)
	}
	b.raise(b.reached(b.sum(times(1, some), times(-some.Hi, inside)), 1))
}

// ProductWindow is the window of a Product with n terms. Its Width is below narrowest if those are too many.
func ProductWindow(n int) Window {
	width := widest
	for width >= narrowest && int64(n)*greatestDiagonal(width) > maxSum {
		width--
	}
	return Window{width, limbsIn(deepWindow, width)}
}

// Product multiplies two stacks of matrices, of the shapes stack × rows × n and stack × n × k.
func (b *Builder) Product(x, y Float) Float {
	p := pairing{tensor.Shape{x.Shape[0], x.Shape[1], y.Shape[2]}, x.Shape[2], []int{0, 1, 3}, []int{0, 3, 2}}
	w := ProductWindow(p.n)
	if w.Width < narrowest {
		b.ops.Refuse("%w", errTooLong)
		return x
	}
	depths, mayDrop := checkedDepths(w.Count*w.Width), number(0)
	if b.Once { // The product of two operands that lie in half of the limbs each is whole.
		depths = append(depths, w.wholeDepth((w.Count+1)/2))
	}
	operand := func(x Float, axis int) (top integer, l limbs, marks []integer) {
		top, below := b.window(x.exponent, x.Shape, axis, leastExponent)
		nonzero := b.expand(b.nonzero(x), x.Shape)
		l, marks = b.limbs(x, below, w.Width, w.Count, depths...)
		if last := len(marks) - 1; b.Once {
			mayDrop, marks = b.either(mayDrop, b.anyAlong(b.sum(times(1, nonzero), times(-1, marks[last])), x.Shape, axis)), marks[:last]
		}
		return top, l, slices.Insert(marks, 0, nonzero)
	}
	xTop, xLimbs, xMarks := operand(x, 2)
	yTop, yLimbs, yMarks := operand(y, 1)
	sums := make([]integer, w.Count)
	for k := range sums {
		sums[k] = b.diagonal(p, xLimbs, yLimbs, k)
	}
	some := b.check(p, xMarks, yMarks)
	exponent := b.sum(times(1, xTop), times(1, yTop), times(int64(-124-2*w.Width)))
	if !b.Once {
		return b.total(p.shape, sums, w.Width, exponent, true)
	}
	z := b.totalOnce(p.shape, sums, w.Width, exponent)
	b.markCancelled(z, w, exponent, b.sum(times(1, mayDrop, b.positive(some))), w.droppedUnits(p.n), w.keptBits())
	return z
}
