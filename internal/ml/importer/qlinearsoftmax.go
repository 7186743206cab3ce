package importer

// ONNX Runtime computes a QLinearSoftmax in float32, so an inner one is proved far more finely than a Softmax of wider codes is.

import (
	"fmt"
	"math"
	"math/bits"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/model/portable"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
)

func (im *importer) qLinearSoftmax(n *onnx.Node, in []value) (value, error) {
	x, err := im.dequantizeEach(in[:3])
	if err != nil {
		return nil, err
	}
	q, err := perTensor(in[3], in[4], typeOf(in[0]))
	if err != nil {
		return nil, err
	}
	// ONNX Runtime's kernel multiplies each probability by the whole part of the scale's reciprocal.
	k := math.Floor(float64(1 / q.scale))
	if k < 1 || k > 1<<16 {
		return nil, fmt.Errorf("its output has the scale %v, which doesn't suit a probability", q.scale)
	}
	q.scale = float32(1 / k)
	y, err := im.softmaxBy(n, x[0], func(c *codes, axis int) (*expr, error) { return im.fineSoftmax(c, axis, k, q) })
	if err != nil {
		return nil, err
	}
	return im.quantize(y, q)
}

const (
	// fineStepsPerNat is how finely fineSoftmax holds logarithms.
	fineStepsPerNat = 1 << 23
	// A score that is farthest nats below its row's greatest has the code 0, since 2^16·exp(−13) < 1/2.
	farthest = 13
	// longestFineRow keeps a row's sum accurate to 2^-11.
	longestFineRow = 1 << 14
)

// fineSoftmax returns the codes of k times a softmax of bytes. With their scale s, E a power of two, and N = 2^23:
//
//	d = max − x
//	S = round(Σ ⌊4096·E·exp(−s·d)⌋ / 4096)
//	y = round(k·exp(−(round(N·min(s·d, 13)) + l) / N))      where l is about N·ln(S/E)
func (im *importer) fineSoftmax(c *codes, axis int, k float64, q quantization) (*expr, error) {
	b, r, s := &im.b, c.rows(axis), float64(c.scale)
	if r.n > longestFineRow {
		return nil, fmt.Errorf("it is not last, and has more than %d values in a row: %s", longestFineRow, prepareAdvice)
	}
	d := r.belowMax()
	sum, one := fineSum(r, d, s)
	below := b.Table(d, func(d int32) int32 { return int32(math.RoundToEven(fineStepsPerNat * min(s*float64(d), farthest))) })
	z := b.Sum(b.Shape(d), tensor.Times(1, b.Whole(below)), tensor.Times(1, r.across(fineLog(b, sum, one))))
	y := monotone(b, z, func(z int64) int64 {
		return min(int64(math.RoundToEven(k*portable.Exp(-float64(z)/fineStepsPerNat))), q.codes().Hi)
	})
	// S is at most 1/2 + n/4096 under E·Σexp(−s·d), which is less than 2^-11 of it, and the logarithms are off by less than
	// 2^-20. So the codes add up to at most 1.001·k before they are rounded, leaving out those that are 0 for being farthest.
	im.distributions[y] = distribution{r.axis, float64(1.01*k) + float64((r.n+1)/2)}
	return im.hold(y, c.dims, r.axes, q.scale).expr, nil
}

// fineExponent returns minus the logarithm of a softmax of bytes, in the unit 4/N. That leaves room for all of float32's powers.
func fineExponent(r rows, d model.TensorID, s float64) (z model.TensorID, unit float32) {
	const steps, underflow = fineStepsPerNat / 4, 104
	b := r.b
	sum, one := fineSum(r, d, s)
	below := b.Table(d, func(d int32) int32 { return int32(math.RoundToEven(steps * min(s*float64(d), underflow))) })
	l := b.Divide(b.Linear(fineLog(b, sum, one), 1, 2), 4)
	return b.Sum(b.Shape(d), tensor.Times(1, b.Whole(below)), tensor.Times(1, r.across(l))), 1.0 / steps
}

// fineSum returns fineSoftmax's S and E.
func fineSum(r rows, d model.TensorID, s float64) (sum model.TensorID, one int64) {
	b := r.b
	one = int64(model.MaxSpread) >> bits.Len64(uint64(r.n-1))
	power := func(d int32) int64 { return int64(4096 * float64(one) * min(portable.Exp(-s*float64(d)), 1)) }
	whole := b.Table(d, func(d int32) int32 { return int32(power(d) / 4096) })
	fraction := b.Table(d, func(d int32) int32 { return int32(power(d) % 4096) })
	carry := b.Divide(b.Sum(r.shape(), r.total(1, fraction), tensor.Times(2048)), 4096)
	// Each power is from 0 to 4096·E, and that of the greatest score is 4096·E.
	sum = b.BoundedSum(tensor.Range{Lo: one, Hi: r.n * one}, r.shape(), r.total(1, whole), tensor.Times(1, b.Whole(carry)))
	return sum, one
}

// fineLog returns N·ln(x/one) to within a few units, for x from one to 2^28. A step function can't have so many steps, so it
// follows a line from x's first 12 bits.
//
//	g = 2^(⌊log2 x⌋ − 11)      F = x − x mod g
//	l = round(N·ln(F/one)) + ⌊((x − F)·⌊2^39 / (F + g/2)⌋ + 2^15) / 2^16⌋
func fineLog(b *model.Builder, x model.TensorID, one int64) model.TensorID {
	gap := func(x int64) int64 { return 1 << (bits.Len64(uint64(x)) - 12) }
	first := func(x int64) int64 { return x - x%gap(x) }
	start := monotone(b, x, func(x int64) int64 {
		return int64(math.RoundToEven(fineStepsPerNat * portable.Log(float64(first(x))/float64(one))))
	})
	slope := monotone(b, x, func(x int64) int64 { return fineStepsPerNat << 16 / (first(x) + gap(x)/2) })
	// The rest is from 0 to gap − 1, and gap is at most first/2^11 ≤ 2^17. The slope is at most 2^39/first, so their product
	// is at most 2^28.
	rest := b.BoundedSum(tensor.Range{Hi: 1 << 17}, b.Shape(x), tensor.Times(1, b.Whole(x)), tensor.Times(-1, b.Whole(monotone(b, x, first))))
	rise := b.BoundedSum(tensor.Range{Hi: 1<<28 + 1<<15}, b.Shape(x), tensor.Times(1, b.Whole(rest), b.Whole(slope)), tensor.Times(1<<15))
	return b.Sum(b.Shape(x), tensor.Times(1, b.Whole(start)), tensor.Times(1, b.Whole(b.Divide(rise, 1<<16))))
}
