package float

// This file is the functions of version 2. Each gives the float that is nearest to its formula's result, for every argument.
//
// A binade is the floats of one sign and exponent. It is cut into segments, and a table has a polynomial of degree 4 for each
// segment, which is within about 2^-47 of the formula. A few results in each function lie nearer than that to the midpoint of
// two floats, and would be rounded the wrong way. So the polynomials of their segments are moved by a little (nudges.go).

import (
	"cmp"
	"math"
	"slices"
	"sync"

	"github.com/sliceproof/sliceproof/internal/ml/model/formula"
)

const (
	// An argument's place in its segment has placeBits bits. A binade has 512 segments, doubled at most mostDoublings times.
	placeBits, leastSegments, mostDoublings = 14, 512, 6
	// A polynomial is four sums, each of which has curveWidth bits more than the last. The first has headBits bits.
	curveWidth, headBits = 13, 21
)

// A curve is a function, and the binades that stand for all its arguments.
type curve struct {
	name    string
	formula formula.Formula
	binades []binade
	// find returns the binade that stands for a sign and an exponent, and the power of two by which the result differs.
	find     func(sign, exponent int) (binade, shift int)
	segments func() *segments
}

// A binade says where a curve is read, for a float's digits as a number m from 1 to 2. That is at offset + scale·m.
type binade struct {
	offset, scale float64
	isFixed       bool // whether its results are below 1, and are wanted in fixed point
	doublings     int  // of its segments, at the least
}

// segments are a curve's polynomials, binade by binade.
type segments struct {
	first, doublings []int // by binade
	rows             [][]int
}

func newCurve(name string, f formula.Formula, binades []binade, find func(sign, exponent int) (binade, shift int)) *curve {
	c := &curve{name: name, formula: f, binades: binades, find: find}
	c.segments = sync.OnceValue(c.fit)
	return c
}

// binadesOf lists those from ±2^least to ±2^most, for each of some signs.
func binadesOf(least, most int, signs ...float64) (list []binade) {
	for _, sign := range signs {
		for e := least; e <= most; e++ {
			list = append(list, binade{scale: math.Ldexp(sign, e)})
		}
	}
	return list
}

// flattened gives four times the segments to the binades near 1. If a curve bends nowhere else and is never steep, five limbs of
// its coefficients are then always zero, and no request pays for their products.
func flattened(binades []binade) []binade {
	for i, b := range binades {
		binades[i].doublings = 2 * bit(0x1p-4 <= b.scale && b.scale <= 8)
	}
	return binades
}

// levelled is a curve whose results are all alike below ±2^(least + 1), and all alike from ±2^most on.
func levelled(name string, f formula.Formula, least, most int) *curve {
	return newCurve(name, f, binadesOf(least, most, 1, -1), func(sign, e int) (int, int) {
		return sign*(most-least+1) + max(least, min(e-127, most)) - least, nan * bit(e == nan)
	})
}

// tiny is the exponent of the first binade that lies below formula.Tiny.
const tiny = -28

// oddCurve is linear below formula.Tiny, and 1 from 2^most on.
func oddCurve(name string, f formula.Formula, most int) *curve {
	return newCurve(name, f, flattened(binadesOf(tiny, most, 1)), func(_, e int) (int, int) {
		return max(tiny, min(e-127, most)) - tiny, min(e-127-tiny, 0) + nan*bit(e == nan)
	})
}

// gatedCurve is linear below formula.Tiny and from 16 on, and 0 from −16 down.
func gatedCurve(name string, f formula.Formula) *curve {
	const most = 4
	return newCurve(name, f, binadesOf(tiny, most, 1, -1), func(sign, e int) (int, int) {
		within := max(tiny, min(e-127, most))
		shift := e - 127 - within
		if sign == 1 && within == most {
			shift = nan * bit(e > greatestExponent) // −∞ times 0 is NaN.
		}
		return sign*(most-tiny+1) + within - tiny, shift
	})
}

var (
	expCurve, sigmoidCurve   = levelled("exp", formula.Exp, -26, 7), levelled("sigmoid", formula.Sigmoid, -26, 7)
	tanhCurve, erfCurve      = oddCurve("tanh", formula.Tanh, 4), oddCurve("erf", formula.Erf, 2)
	geluCurve, geluTanhCurve = gatedCurve("gelu", formula.Gelu), gatedCurve("gelu by tanh", formula.GeluTanh)

	rootCurve = newCurve("root", formula.Root, flattened(binadesOf(0, 1, 1)), func(sign, e int) (int, int) {
		switch {
		case e == zero || e == infinity && sign == 0:
			return 0, e
		case e == nan || sign == 1:
			return 0, nan
		}
		return (e - 127) & 1, (e - 127) >> 1
	})

	// logCurve is given x − 1 for an x from 1/2 to 2, and otherwise x's digits with the exponent logFar.
	logCurve = func() *curve {
		const least, each = -24, 24
		binades := binadesOf(least, -1, 1, -1)
		for i := range binades {
			binades[i].offset = 1
		}
		binades[2*each-1] = binade{offset: 0.75, scale: -0.25} // It is read only at x = 1/2, and must keep away from 0.
		far := binade{scale: 1, isFixed: true, doublings: 3}   // A segment's one nudge must suit every exponent, so it is short.
		return newCurve("log", formula.Log, append(binades, far), func(sign, e int) (int, int) {
			if e >= 127 {
				return 2 * each, 0
			}
			return sign*each + max(0, e-127-least), zero * bit(e == zero)
		})
	}()
)

const logFar = 128

// sample returns the size of the curve's result at some places m of a binade. Where that is beyond float32, it is 2^±200.
func (c *curve) sample(b binade, m []float64) []float64 {
	y := make([]float64, len(m))
	for i := range m {
		y[i] = b.offset + float64(b.scale*m[i])
	}
	c.formula.Apply(y)
	for i := range y {
		if !b.isFixed {
			y[i] = max(0x1p-200, min(math.Abs(y[i]), 0x1p200))
		}
	}
	return y
}

// isBeyond reports whether a stretch of a curve with these results at its ends rounds to zero, or to infinity.
func isBeyond(from, to float64) bool { return max(from, to) < 0x1p-151 || min(from, to) > 0x1p128 }

// doublings says how often a binade's segments must be halved, for no result to grow or shrink by over 1/64 within one.
func (c *curve) doublings(b binade) (n int) {
	if b.isFixed {
		return b.doublings
	}
	ends := make([]float64, leastSegments+1)
	for i := range ends {
		ends[i] = 1 + float64(float64(i)/leastSegments)
	}
	y, growth := c.sample(b, ends), 1.0
	for i := range leastSegments {
		if !isBeyond(y[i], y[i+1]) {
			growth = max(growth, y[i]/y[i+1], y[i+1]/y[i])
		}
	}
	for ; growth > 1+0x1.04p-6 && n < mostDoublings; n++ {
		growth = math.Sqrt(growth)
	}
	return max(n, b.doublings)
}

// nodes are where a polynomial meets its curve, in a segment that goes from −1 to 1. They are near Chebyshev's.
var nodes = [...]float64{0, 0.59375, -0.59375, 0.953125, -0.953125}

func (c *curve) fit() *segments {
	s, order := &segments{first: make([]int, len(c.binades))}, make([]int, len(c.binades))
	for i, b := range c.binades {
		s.doublings, order[i] = append(s.doublings, c.doublings(b)), i
	}
	// The binade with the most segments comes last. The range that Lemma 1 finds for a row is then the table's.
	slices.SortStableFunc(order, func(i, j int) int { return cmp.Compare(s.doublings[i], s.doublings[j]) })
	for _, i := range order {
		n := leastSegments << s.doublings[i]
		var places []float64
		for segment := range n {
			for _, node := range nodes {
				places = append(places, 1+(float64(segment)+float64((1+node)/2))/float64(n))
			}
		}
		s.first[i] = len(s.rows)
		for y := range slices.Chunk(c.sample(c.binades[i], places), len(nodes)) {
			s.rows = append(s.rows, polynomialRow(y, c.binades[i].isFixed, nudges[c.name][len(s.rows)]))
		}
	}
	return s
}

// chebyshev returns the coefficients, for T0 to T4, of the polynomial that has some values at the nodes.
func chebyshev(y []float64) [5]float64 {
	p, q := nodes[1], nodes[3]
	pp, qq := float64(p*p), float64(q*q)
	oddP, oddQ := (y[1]-y[2])/(2*p), (y[3]-y[4])/(2*q)
	evenP, evenQ := ((y[1]-y[0])+(y[2]-y[0]))/(2*pp), ((y[3]-y[0])+(y[4]-y[0]))/(2*qq)
	a3, a4 := (oddQ-oddP)/(qq-pp), (evenQ-evenP)/(qq-pp)
	a1, a2 := oddP-float64(a3*pp), evenP-float64(a4*pp)
	return [...]float64{y[0] + (float64(a2/2) + float64(a4*0.375)), a1 + float64(a3*0.75), (a2 + a4) / 2, a3 / 4, a4 / 8}
}

// A basis says how the product of one of T1 to T4 with its coefficient is taken. T times 2^bits is cut into so many limbs,
// and the first limbs of both add to the given sum. The coefficient has a limb for that sum, and one for each later sum.
type basis struct{ bits, limbs, sum int }

var bases = [...]basis{{placeBits - 1, 1, 1}, {12, 2, 1}, {11, 2, 2}, {12, 1, 3}}

// inLimbs cuts v into n limbs of so many bits, of which the first is its nearest integer.
func inLimbs(v float64, width, n int) (limbs []int) {
	for range n {
		whole := math.RoundToEven(v)
		limbs, v = append(limbs, int(whole)), math.Ldexp(v-whole, width)
	}
	return limbs
}

// inSums cuts a constant into what it adds to the first, the second and the last of a polynomial's sums.
func inSums(v float64) []int {
	limbs := inLimbs(v, curveWidth, 4)
	return []int{limbs[0], limbs[1], limbs[2]<<curveWidth + limbs[3]}
}

// polynomialRow returns a segment's exponent, its constant and the limbs of its other coefficients, given its values at the nodes.
func polynomialRow(y []float64, isFixed bool, nudge int) []int {
	a := chebyshev(y)
	if !isFixed && isBeyond(y[3], y[4]) {
		a = [5]float64{y[0]}
	}
	_, e := math.Frexp(math.Abs(a[0]) + math.Abs(a[1]) + math.Abs(a[2]))
	if isFixed {
		e = 0
	}
	row := append([]int{e + 126 - headBits}, inSums(math.Ldexp(a[0], headBits-e))...)
	row[3] += nudge
	for k, t := range bases {
		row = append(row, inLimbs(math.Ldexp(a[k+1], headBits-e+curveWidth*t.sum-t.bits), curveWidth, 4-t.sum)...)
	}
	return row
}

// basisRow returns the limbs of T2, T3 and T4 at a place in a segment.
func basisRow(place int) (row []int) {
	u := math.Ldexp(float64(place), 1-placeBits) - 1
	square := float64(u * u)
	for k, t := range []float64{float64(2*square) - 1, (float64(4*square) - 3) * u, float64(8*square*(square-1)) + 1} {
		row = append(row, inLimbs(math.Ldexp(t, bases[k+1].bits), curveWidth, bases[k+1].limbs)...)
	}
	return row
}

// polynomial gives the size of a curve's result as Σ sums[i] / 2^(curveWidth·i) · 2^(exponent − 126). All ranges are Lemma 1's.
func (b *Builder) polynomial(c *curve, x Float) (sums []integer, exponent integer) {
	s := c.segments()
	if !b.spend(0, 1<<10*len(s.rows)*bit(!b.fitted[c])) {
		return []integer{number(0), number(0), number(0), number(0)}, number(nan)
	}
	b.fitted[c] = true
	found := b.columns(c.name+"'s binade", b.kind(x), func(k int) []int {
		binade, shift := c.find(k&1, k>>1)
		return []int{s.first[binade], 1 << s.doublings[binade], shift}
	})
	segment, place := b.split(b.sum(times(1, found[1], b.sum(times(1, b.digits(x)), times(-one)))), placeBits)
	sums, exponent = b.paired(c, b.sum(times(1, found[0]), times(1, segment)), place)
	return sums, b.sum(times(1, exponent), times(1, found[2]))
}

// along rounds a curve's result, and gives it a sign. No result is midway between two floats, so 26 bits and an odd one decide it.
func (b *Builder) along(c *curve, x Float, sign integer) Float {
	const more = 26 - headBits
	sums, exponent := b.polynomial(c, x)
	rest := sums[3]
	for _, sum := range []integer{sums[2], sums[1]} {
		carry, _ := b.split(rest, curveWidth)
		rest = b.sum(times(1, carry), times(1, sum))
	}
	last, _ := b.split(rest, curveWidth-more)
	z := b.sum(times(2<<more, sums[0]), times(2, last), times(1))
	r := result{x.Shape, sign, b.sum(times(1, exponent), times(27-more)), z}
	if c == rootCurve || c == tanhCurve { // No root is subnormal, and a subnormal tanh is its argument.
		return b.roundNormal(r)
	}
	return b.round(r, away)
}

// Sigmoid is 1 / (1 + e^−x). Only version 2 has it.
func (b *Builder) Sigmoid(x Float) Float { return b.along(sigmoidCurve, x, number(0)) }

// Gelu is that of version 2.
func (b *Builder) Gelu(x Float) Float { return b.along(geluCurve, x, x.sign) }

// GeluTanh is version 2's approximation of Gelu by tanh.
func (b *Builder) GeluTanh(x Float) Float { return b.along(geluTanhCurve, x, x.sign) }

// logOnce takes an x from 1/2 to 2 as 1 + d, since its logarithm is as small as d. It takes any other as m · 2^k, and
// adds k ln 2 to the polynomial before it rounds.
func (b *Builder) logOnce(x Float) Float {
	c := b.columns("log's multiple", b.kind(x), logRow)
	y := b.Where(b.ofTruth(x.Shape, c[0]), b.Add(x, b.Like(x, -1)), b.newFloat(x.Shape, number(0), number(logFar), x.high, x.low))
	sums, exponent := b.polynomial(logCurve, y)
	for i, sum := range []int{0, 1, 3} {
		sums[sum] = b.sum(times(1, sums[sum]), times(1, c[3+i]))
	}
	size := b.totalOnce(x.Shape, sums, curveWidth, b.sum(times(1, exponent), times(1, c[1])))
	return b.withSign(size, b.choose(c[0], c[2], size.sign))
}

// logRow says whether a kind of float is near 1, and gives a shift for the result, its sign if it is near 1, and k ln 2.
func logRow(kind int) []int {
	switch e := kind >> 1; {
	case e < leastExponent:
		return []int{0, infinity, 0, -1 << 23, 0, 0}
	case e >= nan || kind&1 == 1:
		return []int{0, nan, 0, 1 << 23, 0, 0}
	case e > greatestExponent:
		return []int{0, infinity, 0, 1 << 23, 0, 0}
	case e == 126 || e == 127:
		return []int{1, 0, 127 - e, 0, 0, 0}
	}
	return append([]int{0, 0, 0}, inSums(math.Ldexp(float64(kind>>1-127)*math.Ln2, headBits))...)
}
