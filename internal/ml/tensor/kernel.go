package tensor

import "math"

// A tile is the sums that fit in the vector registers at once, or with AVX2 in two turns.
const (
	tileLines   = 4
	tileColumns = 32
)

// A pairRow interleaves two lines of one tile's columns, which is what the processor's
// multiply-and-add-pairs instruction wants.
type pairRow [2 * tileColumns]int16

// kernels are the inner loops. Every set gives the same results as the plain one.
type kernels struct {
	name string

	// pack interleaves the first tileColumns values of even and odd, cut to 16 bits.
	pack func(dst *pairRow, even, odd []int32)

	// tile adds to acc[c][at+r] the inner product of column r with the 2·len(x) weights
	// from c·stride on. x is not empty.
	tile func(acc *[tileLines][taskColumns]int32, at int, weights []int16, stride int, x []pairRow)

	// narrowWeights copies whole quads of weights, up to the first that has a weight which is no signed byte,
	// or a pair that saturates. It returns how many weights that was, and their sum.
	narrowWeights func(dst []int8, src []int16) (done int, sum int32)

	// packQuads interleaves four lines for each of so many tiles. Tile t goes to dst[t·stride].
	packQuads func(dst []quadRow, stride, tiles int, lines [4]*[taskColumns]uint8)

	// startSums sets a line's sums to start, plus the products of its rests. quads has depth rows for each tile.
	startSums func(sums *[taskColumns]int32, start int32, rests []rest, quads []quadRow, depth int)

	// tileBytes is tile for lines of 4·len(x) weights that follow one another. No pair of them may saturate.
	tileBytes func(acc *[tileLines][taskColumns]int32, at int, weights []int8, x []quadRow)

	// findUnpaired returns where the first pair of quads starts that is not paired, or the line's length.
	findUnpaired func(line []int8) int

	// tilePairs is tileBytes for two tiles, x and y, and two lines of paired quads.
	tilePairs func(acc *[2][taskColumns]int32, at int, weights []int8, stride int, x, y []quadRow)

	// dot returns the inner product of equally long vectors.
	dot func(w, x []int16) int32

	// mulAdd adds coef·a[i]·b[i] to each dst[i].
	mulAdd func(dst, a, b []int32, coef int32)

	// widen adds base to each byte, and narrow takes it off again.
	widen  func(dst []int32, src []uint8, base int32)
	narrow func(dst []uint8, src []int32, base int32)

	// fromShorts and toShorts convert each value, which must fit.
	fromShorts func(dst []int32, src []int16)
	toShorts   func(dst []int16, src []int32)

	// scaleAdd is ScaleAdd, and shift is Shift.
	scaleAdd func(dst []int32, scale int32, src []int32, constant int32)
	shift    func(values []int32, by int32)

	// rescale is Rescale for each value.
	rescale func(dst, src []int32, multiplier float32, lo, hi int32)
}

var plainKernels = kernels{
	name: "plain", pack: packPlain, tile: tilePlain, dot: dotPlain,
	narrowWeights: narrowWeightsPlain, packQuads: packQuadsPlain, startSums: startSumsPlain, tileBytes: tileBytesPlain,
	findUnpaired: findUnpairedPlain, tilePairs: tilePairsPlain,
	mulAdd: mulAddPlain, widen: widenPlain, narrow: narrowPlain, rescale: rescalePlain,
	fromShorts: convert[int32, int16], toShorts: convert[int16, int32], scaleAdd: scaleAddPlain, shift: shiftPlain,
}

// kernel is the fastest set that this build has for this processor.
var kernel = append(vectorKernels(), plainKernels)[0]

// Rescale is clamp(rne(fl(fl(x)·multiplier)), lo, hi), where fl rounds to float32 and rne to the nearest
// integer, ties to even. The multiplier must be finite, and the bounds at most 2^24 in size.
func Rescale(x int32, multiplier float32, lo, hi int32) int32 {
	return int32(math.RoundToEven(float64(min(max(float32(float32(x)*multiplier), float32(lo)), float32(hi)))))
}

// RescaleAll sets each dst[i] to Rescale of src[i].
func RescaleAll(dst, src []int32, multiplier float32, lo, hi int32) {
	kernel.rescale(dst, src[:len(dst)], multiplier, lo, hi)
}

// ScaleAdd sets each dst[i] to scale·dst[i] + src[i] + constant.
func ScaleAdd(dst []int32, scale int32, src []int32, constant int32) {
	kernel.scaleAdd(dst, scale, src[:len(dst)], constant)
}

// Shift drops each value's lowest bits, of which it must leave one.
func Shift(values []int32, by int) {
	if by > 0 {
		kernel.shift(values, int32(by))
	}
}

func convert[To, From int16 | int32](dst []To, src []From) {
	for i, v := range src {
		dst[i] = To(v)
	}
}

func scaleAddPlain(dst []int32, scale int32, src []int32, constant int32) {
	for i, v := range src {
		dst[i] = scale*dst[i] + v + constant
	}
}

func shiftPlain(values []int32, by int32) {
	for i := range values {
		values[i] >>= by & 31
	}
}

func rescalePlain(dst, src []int32, multiplier float32, lo, hi int32) {
	for i, x := range src {
		dst[i] = Rescale(x, multiplier, lo, hi)
	}
}

func packPlain(dst *pairRow, even, odd []int32) {
	for r := range tileColumns {
		dst[2*r], dst[2*r+1] = int16(even[r]), int16(odd[r])
	}
}

func tilePlain(acc *[tileLines][taskColumns]int32, at int, weights []int16, stride int, x []pairRow) {
	for c := range acc {
		w := weights[c*stride:][:2*len(x)]
		for r := 0; r < tileColumns; r += 4 {
			sums := (*[4]int32)(acc[c][at+r:])
			s0, s1, s2, s3 := sums[0], sums[1], sums[2], sums[3]
			for k := range x {
				even, odd, v := int32(w[2*k]), int32(w[2*k+1]), (*[8]int16)(x[k][2*r:])
				s0 += even*int32(v[0]) + odd*int32(v[1])
				s1 += even*int32(v[2]) + odd*int32(v[3])
				s2 += even*int32(v[4]) + odd*int32(v[5])
				s3 += even*int32(v[6]) + odd*int32(v[7])
			}
			*sums = [4]int32{s0, s1, s2, s3}
		}
	}
}

func dotPlain(w, x []int16) (sum int32) {
	for k, v := range x[:len(w)] {
		sum += int32(w[k]) * int32(v)
	}
	return sum
}

func mulAddPlain(dst, a, b []int32, coef int32) {
	a, b = a[:len(dst)], b[:len(dst)]
	for i := range dst {
		dst[i] += coef * a[i] * b[i]
	}
}

func widenPlain(dst []int32, src []uint8, base int32) {
	for i, v := range src {
		dst[i] = int32(v) + base
	}
}

func narrowPlain(dst []uint8, src []int32, base int32) {
	for i, v := range src {
		dst[i] = uint8(v - base)
	}
}
