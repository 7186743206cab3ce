package float

import (
	"fmt"
	"math"
	"math/bits"
	"slices"

	"github.com/sliceproof/sliceproof/internal/base/parallel"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
)

// Weights are a constant matrix, cut into limbs for MatMul.
//
// A power of two for each column, and then one for each row, bring the greatest weight of each to between 1/2 and 1. A
// weight's depth is how many bits it then lies below that. The window is 26 bits wider than the deepest weight, so the
// greatest input makes a term that is well inside it. If a weight is zero or very deep, a huge input could push out the
// only terms that a result has. Then the window is checked, for each result.
type Weights struct {
	weightRows
	bias            *weightRows // a layer's biases, as the weights of inputs that are always 1; nil if it has none
	hasBias         integer     // whether a column has a bias other than zero; only in version 2
	k               int
	ofColumn        integer
	columns         []int32 // ofColumn's values
	width, leastTop int
	depths          []int // at which to mark the inputs
}

// weightRows are the weights of n inputs.
type weightRows struct {
	n      int
	ofRow  integer
	isLive integer   // whether a row has a weight other than zero; only in version 2
	limbs  []integer // the highest first, each of the shape k × n
	marks  []integer // as check takes them; nil if the window needs no check
	reach  int       // how many limbs hold all the bits of every weight, or one more than there are if none do

	leastOfRow int // the least of ofRow among the rows that are live; only in version 2
}

// HasTwoWindows reports whether some columns have a bias, and others have none.
func (w *Weights) HasTwoWindows() bool { return w.hasBias.Len() == 2 }

// Window says how the weights are cut.
func (w *Weights) Window() Window { return Window{w.width, len(w.limbs)} }

const (
	deepestUnchecked, checkedWindow = 34, 72
	// fewWeights take so little memory that their checked window is a deep one.
	fewWeights = 1 << 12

	// MostBiases is how many biases a column of a layer may have, such as its own and the mean of a normalization.
	MostBiases = 2

	// DeadRow scales an input whose weights are all zero to below any other, unless it is infinite or NaN.
	DeadRow = -560
	// emptyColumn is the power of a column whose weights are all zero, which is that of the least float.
	emptyColumn = leastExponent - 126
)

// A scaling is finite weights, with the powers of two of their rows and columns.
type scaling struct {
	values          []float32 // column by column
	ofRow, ofColumn []int32
}

func (s *scaling) column(j int) []float32 { return s.values[j*len(s.ofRow):][:len(s.ofRow)] }

// exponentOf is math.Frexp's, for a finite value that is not zero.
func exponentOf(v float32) int32 { return int32(math.Float64bits(float64(v))>>52&2047) - 1022 }

// depth is that of a weight that is not zero.
func (s *scaling) depth(i, j int, v float32) int {
	return int(s.ofColumn[j] + s.ofRow[i] - exponentOf(v))
}

// newScaling takes weights row by row. It also returns the bits that a window needs, and whether it must be checked.
func newScaling(values []float32, n, k int) (s *scaling, window int, checked bool) {
	s = &scaling{transposed(values, n), slices.Repeat([]int32{DeadRow}, n), slices.Repeat([]int32{emptyColumn}, k)}
	for j := range k {
		for _, v := range s.column(j) {
			if v != 0 {
				s.ofColumn[j] = max(s.ofColumn[j], exponentOf(v))
			}
		}
		for i, v := range s.column(j) {
			if v != 0 {
				s.ofRow[i] = max(s.ofRow[i], exponentOf(v)-s.ofColumn[j])
			}
		}
	}
	deepest, live := 0, len(slices.DeleteFunc(slices.Clone(s.ofRow), func(e int32) bool { return e == DeadRow }))
	for j := range k {
		used := 0
		for i, v := range s.column(j) {
			if v != 0 {
				deepest, used = max(deepest, s.depth(i, j, v)), used+1
			}
		}
		checked = checked || 0 < used && used < live
	}
	switch {
	case !checked && deepest <= deepestUnchecked:
		return s, 26 + deepest, false
	case len(values) <= fewWeights:
		return s, deepWindow, true
	}
	return s, checkedWindow, true
}

// cut returns so many limbs of each weight, which are signed, and what the sums of their products could come to.
func (s *scaling) cut(width, count int) (limbs [][]int16, bound int64) {
	n, k := len(s.ofRow), len(s.ofColumn)
	limbs, totals := make([][]int16, count), make([][]int64, count)
	for d := range limbs {
		limbs[d], totals[d] = make([]int16, n*k), make([]int64, k)
	}
	ofRow, base := make([]float64, n), float64(int(1)<<width)
	for i, e := range s.ofRow {
		ofRow[i] = math.Ldexp(1, -int(e))
	}
	parallel.Ranges(k, max(1, 1<<14/n), func(lo, hi int) {
		rests := make([]float64, n)
		for j := lo; j < hi; j++ {
			ofColumn := math.Ldexp(0.5, -int(s.ofColumn[j]))
			for i, v := range s.column(j) {
				rests[i] = float64(v) * ofColumn * ofRow[i]
			}
			for d := range limbs {
				totals[d][j] = takeLimbs(limbs[d][j*n:][:n], rests, base)
			}
		}
	})
	for _, total := range totals {
		bound += slices.Max(total) << (width - 1)
	}
	return limbs, bound
}

// takeLimbs multiplies each rest by the base, and moves the nearest integer to its limb. It returns the sum of the limbs' sizes.
func takeLimbs(limbs []int16, rests []float64, base float64) (total int64) {
	const noFraction = 0x1.8p52 // A sum with this is rounded to an integer.
	for i, v := range rests {
		v = float64(v * base)
		whole := float64(v+noFraction) - noFraction
		limb := int64(whole)
		limbs[i], rests[i], total = int16(limb), v-whole, total+max(limb, -limb)
	}
	return total
}

// transposed takes a matrix of so many rows.
func transposed(values []float32, rows int) []float32 {
	columns, y := len(values)/rows, make([]float32, len(values))
	parallel.Ranges(rows, 32, func(lo, hi int) {
		for j := range columns {
			for i := lo; i < hi; i++ {
				y[j*rows+i] = values[i*columns+j]
			}
		}
	})
	return y
}

// NewWeights takes a matrix of n rows, in row-major order. It returns nil if it fails.
func (b *Builder) NewWeights(values []float32, n int) *Weights { return b.NewLayer(values, nil, n) }

// NewLayer is NewWeights with some rows of biases, for Affine. Only version 2 has it.
func (b *Builder) NewLayer(values, biases []float32, n int) *Weights {
	w := &Weights{k: len(values) / n, width: widest + 1}
	values = append(slices.Clip(values), biases...)
	rows := len(values) / w.k
	if !isFinite(values) {
		b.ops.Refuse("a weight is infinite or NaN: check the model's training")
		return nil
	}
	s, window, checked := newScaling(values, rows, w.k)
	if checked && rows > n && s.isDenseButForBiases(n) {
		window, checked = 26+deepestUnchecked, false
	}
	window = max(window, onceWindow*bit(b.Once))
	var limbs [][]int16
	for bound := int64(math.MaxInt64); bound > maxSum; {
		if w.width--; w.width < narrowest {
			b.ops.Refuse("%w", errTooLong)
			return nil
		}
		count := limbsIn(window, w.width)
		// A weight has 24 bits, and a limb's mean size is a quarter of its range. This spares trying widths that would hardly do.
		if !checked && 24*n<<(2*w.width-3)/w.width > maxSum && w.width > narrowest {
			continue
		}
		if !b.spend(2*(count+6*bit(checked))*len(values), 4*count*len(values)) {
			return nil
		}
		limbs, bound = s.cut(w.width, count)
	}
	var marks [][]int16
	if checked {
		w.depths = checkedDepths(len(limbs) * w.width)
		marks = s.marks(w.depths)
	}
	w.weightRows = b.rowsOf(s, w.width, limbs, marks, 0, n)
	w.columns, w.leastTop, w.ofColumn = s.ofColumn, leastExponent, b.constant(tensor.Shape{1, w.k}, s.ofColumn)
	for _, e := range s.ofRow {
		w.leastTop = min(w.leastTop, leastExponent+int(e)*bit(e != DeadRow))
	}
	if b.Once {
		w.leastTop, w.hasBias = LeastTop, b.constant(tensor.Shape{1, w.k}, s.hasBias(n))
	}
	if rows > n {
		w.bias, w.leastTop = new(b.rowsOf(s, w.width, limbs, marks, n, rows)), max(w.leastTop, 127+int(slices.Max(s.ofRow[n:])))
	}
	return w
}

// isDenseButForBiases reports whether the first n rows need no check, and the biases after them need none but for their zeros.
// Affine gives a column with no bias a window of its own.
func (s *scaling) isDenseButForBiases(n int) bool {
	topBias := slices.Max(s.ofRow[n:])
	for j := range s.ofColumn {
		for i, v := range s.column(j) {
			isGap := v == 0 && i < n && s.ofRow[i] != DeadRow
			if isGap || v != 0 && s.depth(i, j, v)+int(topBias-s.ofRow[i])*bit(i >= n) > deepestUnchecked {
				return false
			}
		}
	}
	return true
}

// hasBias says of each column whether it has a value other than zero after the first n rows.
func (s *scaling) hasBias(n int) []int32 {
	bits := make([]int32, len(s.ofColumn))
	for j := range bits {
		bits[j] = int32(bit(slices.ContainsFunc(s.column(j)[n:], func(v float32) bool { return v != 0 })))
	}
	return bits
}

// marks says of each weight whether it is not zero, and then whether it is within each of some depths.
func (s *scaling) marks(depths []int) (all [][]int16) {
	for _, most := range append([]int{math.MaxInt}, depths...) {
		marks := make([]int16, len(s.values))
		parallel.For(len(s.ofColumn), func(j int) {
			for i, v := range s.column(j) {
				marks[j*len(s.ofRow)+i] = int16(bit(v != 0 && s.depth(i, j, v) <= most))
			}
		})
		all = append(all, marks)
	}
	return all
}

// reach is how many limbs hold all the bits of the weights in some rows.
func (s *scaling) reach(width, from, to int) int {
	lowest := 0
	for j := range s.ofColumn {
		for i, v := range s.column(j)[from:to] {
			if v != 0 {
				length := 53 - bits.TrailingZeros64(math.Float64bits(float64(v))|1<<52)
				lowest = max(lowest, 1+s.depth(from+i, j, v)+length)
			}
		}
	}
	return (lowest + width - 1) / width
}

// rowsOf adds some rows of the weights to the model, given the limbs and the marks of all rows.
func (b *Builder) rowsOf(s *scaling, width int, limbs, marks [][]int16, from, to int) weightRows {
	n, k := len(s.ofRow), len(s.ofColumn)
	matrices := func(all [][]int16) (list []integer) {
		for _, values := range all {
			if to-from < n {
				some := make([]int16, 0, k*(to-from))
				for column := range slices.Chunk(values, n) {
					some = append(some, column[from:to]...)
				}
				values = some
			}
			list = append(list, b.whole(b.ops.Constant(tensor.Shorts(tensor.Shape{k, to - from}, values)), tensor.Shape{k, to - from}))
		}
		return list
	}
	rows := weightRows{n: to - from, limbs: matrices(limbs), marks: matrices(marks), ofRow: b.constant(tensor.Shape{1, to - from}, s.ofRow[from:to])}
	if b.Once {
		rows.isLive, _ = b.fold(rows.ofRow, func(e int) int { return bit(e != DeadRow) })
		for _, e := range s.ofRow[from:to] {
			rows.leastOfRow = min(rows.leastOfRow, int(e)*bit(e != DeadRow))
		}
		rows.reach = min(s.reach(width, from, to), len(limbs)+1)
	}
	return rows
}

// MatMul is version 1's Affine. A bias is one more term of each column's sums if it fits their window, and is otherwise added to them.
func (b *Builder) MatMul(x Float, w *Weights, bias []float32) Float {
	count := len(w.limbs)
	if !b.spend(0, (count*(count+1)/2+len(w.marks))*w.n*w.k) { // for the ranges of the products
		return x
	}
	leastTop, row := w.leastTop, w.asRow(bias)
	if row != nil {
		leastTop = 127 + int(row.ofRow[0])
	} else if bias != nil {
		return b.Add(b.MatMul(x, w, nil), b.Constant(tensor.Shape{1, w.k}, bias))
	}
	p := pairing{tensor.Shape{x.Shape[0], w.k}, w.n, []int{0, 2}, []int{1, 2}}
	top, below := b.window(b.sum(times(1, x.exponent), times(1, w.ofRow)), x.Shape, 1, leastTop)
	nonzero, ofBias := b.nonzero(x), b.biasTerms(w, row, top)
	l, near := b.limbs(x, below, w.width, count, w.depths...)
	var left, sums []integer
	for i := range count {
		left = append(left, b.limb(l, i))
		sums = append(sums, b.dot(p, append(p.crosswise(left, w.limbs[:i+1]), ofBias[i]...)))
	}
	if w.marks != nil {
		b.check(p, slices.Insert(near, 0, b.expand(nonzero, x.Shape)), w.marks)
	}
	return b.total(p.shape, sums, w.width, b.sum(times(1, top), times(1, w.ofColumn), times(int64(2-2*w.width))), true)
}

// asRow returns a bias as the weights of an input that is always 1. It returns nil unless each is as well inside the
// window as a weight that needs no check. A column with no weights has no term that would stay inside if a great input pushed its bias out.
func (w *Weights) asRow(bias []float32) *scaling {
	if bias == nil || w.marks != nil || !isFinite(bias) || slices.Contains(bias, 0) || slices.Contains(w.columns, emptyColumn) {
		return nil
	}
	s, least := &scaling{bias, []int32{math.MinInt32}, w.columns}, int32(math.MaxInt32)
	for j, v := range bias {
		e := exponentOf(v) - s.ofColumn[j]
		s.ofRow[0], least = max(s.ofRow[0], e), min(least, e)
	}
	if int(s.ofRow[0]-least) > len(w.limbs)*w.width-26 || s.ofRow[0] > 127 {
		return nil
	}
	return s
}

// biasTerms returns what a bias, if there is one, adds to each of a product's sums.
func (b *Builder) biasTerms(w *Weights, bias *scaling, top integer) [][]tensor.Term {
	count := len(w.limbs)
	terms := make([][]tensor.Term, count)
	if bias == nil {
		return terms
	}
	cut, _ := bias.cut(w.width, count)
	weights := b.ops.Constant(tensor.Shorts(tensor.Shape{count, w.k}, slices.Concat(cut...)))
	below := b.sum(times(1, top), times(int64(-127-bias.ofRow[0])))
	ones, _ := b.lookUp(fmt.Sprint("one ", w.width, count), b.expand(below, broadcast(below.shape, tensor.Shape{1, 1})).widened(), func(below int) []int {
		row := make([]int, count)
		if at := max(0, below) + 1; at < count*w.width {
			row[at/w.width] = 1 << (w.width - 1 - at%w.width)
		}
		return row
	})
	for k := range terms {
		one := integer{place: place{ones, 1 + k}, shape: b.ops.Shape(ones)[1:]}.view()
		one.Indices[0].Steps = []tensor.Step{{Var: 2, Stride: -1}}
		terms[k] = []tensor.Term{{Coef: 1, Summed: []int{k + 1}, Factors: []tensor.View{tensor.At(weights, 2, 1), one}}}
	}
	return terms
}

func isFinite(values []float32) bool {
	return !slices.ContainsFunc(values, func(v float32) bool { return v-v != 0 })
}
