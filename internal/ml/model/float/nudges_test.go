package float

import (
	"encoding/binary"
	"flag"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/sliceproof/sliceproof/internal/base/parallel"
	"github.com/sliceproof/sliceproof/internal/ml/model"
)

var (
	everyFloat = flag.Bool("every-float", false, "give each function all 2^32 floats, which takes three or four core-hours")
	findNudges = flag.Bool("find-nudges", false, "print what nudges.go lacks, which takes twenty core-minutes")
)

// rounded lists the functions of version 2 that have one argument.
var rounded = map[*curve]func(*Builder, Float) Float{
	expCurve: (*Builder).Exp, logCurve: (*Builder).Log, rootCurve: (*Builder).Sqrt, sigmoidCurve: (*Builder).Sigmoid,
	tanhCurve: (*Builder).Tanh, erfCurve: (*Builder).Erf, geluCurve: (*Builder).Gelu, geluTanhCurve: (*Builder).GeluTanh,
}

// checkCurve runs a function's own ops on the floats that each of some calls of arguments gives. Each result must be the float
// nearest to the formula's, with its sign.
func checkCurve(t *testing.T, c *curve, calls int, arguments func(call int) []float32) {
	const n = 1 << 10
	b := newOnceBuilder()
	codes, x := b.input(n)
	y := rounded[c](b, x)
	written, _ := b.Write(y)
	m, err := b.ops.Finish([]model.TensorID{codes}, []model.TensorID{written})
	if err != nil {
		t.Fatal(err)
	}
	var wrong atomic.Int64
	parallel.For(calls, func(call int) {
		xs := arguments(call)
		xs = append(xs, make([]float32, -len(xs)&(n-1))...)
		wants, keys := make([]float64, len(xs)), make([]byte, 0, 4*len(xs))
		for i, v := range xs {
			wants[i], keys = float64(v), binary.LittleEndian.AppendUint32(keys, key(v))
		}
		c.formula.Apply(wants)
		for row, codes := range m.Run(slices.Collect(slices.Chunk(keys, 4*n))) {
			for j := range n {
				x, want := xs[row*n+j], float32(wants[row*n+j])
				if x != x {
					want = x
				}
				if got := unwritten(codes[5*j:]); got != want && (got == got || want == want) && wrong.Add(1) <= 10 {
					t.Errorf("%x gives %x, and not %x", x, got, want)
				}
			}
		}
	})
	if wrong.Load() > 0 {
		t.Errorf("%d results are wrong", wrong.Load())
	}
}

// unwritten is the float whose five codes Write gave.
func unwritten(codes []byte) float32 {
	digits, factor, divisor := float64(int(codes[0])|int(codes[1])<<8|int(codes[2])<<16), int(codes[3]), int(codes[4])
	digits *= float64((1 - factor&1*2) * bit(factor < 32))
	if divisor == (greatestExponent-leastExponent)/16+1 {
		return float32(digits * math.Inf(1))
	}
	return float32(digits * math.Float64frombits(uint64(1023+factor/2+16*divisor+leastExponent-150)<<52))
}

func TestEveryFloatGetsItsFormulasResult(t *testing.T) {
	if !*everyFloat {
		t.Skip("needs -every-float, which make check-floats gives")
	}
	for c := range rounded {
		t.Run(c.name, func(t *testing.T) {
			checkCurve(t, c, 1<<17, func(call int) []float32 {
				xs := make([]float32, 1<<15)
				for i := range xs {
					xs[i] = math.Float32frombits(uint32(call<<15 + i))
				}
				return xs
			})
		})
	}
}

// A reading is where a function reads its curve for one argument, and what it adds to the polynomial.
type reading struct {
	segment, place, shift int
	multiple              []int // as inSums gives it, or nil
}

// read is Builder.polynomial's and logOnce's choice of a segment, for a finite float that is not zero.
func (c *curve) read(x float32) (r reading) {
	sign, exponent, digits := fields(float64(x))
	if c == logCurve && (exponent == 126 || exponent == 127) {
		sign, exponent, digits = fields(float64(x - 1))
	} else if c == logCurve {
		r.multiple, exponent = logRow(2 * exponent)[3:], logFar
	}
	binade, shift := c.find(sign, exponent)
	at := (digits - one) << c.segments().doublings[binade]
	r.segment, r.place, r.shift = c.segments().first[binade]+at>>placeBits, at&(1<<placeBits-1), shift
	return r
}

var basisRows = sync.OnceValue(func() (rows [][]int) {
	for place := range 1 << placeBits {
		rows = append(rows, append([]int{place - 1<<(placeBits-1)}, basisRow(place)...))
	}
	return rows
})

// allowed returns the nudges with which a reading of a curve is rounded to a given float.
func (c *curve) allowed(r reading, want float32) (lo, hi float64) {
	row, limbs := c.segments().rows[r.segment], basisRows()[r.place]
	sums, coefficients := [4]int{row[1], row[2], 0, row[3]}, row[4:]
	for _, t := range bases {
		for i, coefficient := range coefficients[:4-t.sum] {
			for j, limb := range limbs[:min(t.limbs, 4-t.sum-i)] {
				sums[t.sum+i+j] += coefficient * limb
			}
		}
		coefficients, limbs = coefficients[4-t.sum:], limbs[t.limbs:]
	}
	if r.multiple != nil {
		sums[0], sums[1], sums[3] = sums[0]+r.multiple[0], sums[1]+r.multiple[1], sums[3]+r.multiple[2]
	} else {
		want = max(want, -want)
	}
	distance := func(neighbour float32) float64 {
		midpoint := (min(float64(want), 0x1p128) + min(float64(neighbour), 0x1p128)) / 2
		d := math.Ldexp(midpoint, 126-row[0]-r.shift) - float64(sums[0])
		for _, sum := range sums[1:] {
			d = d*(1<<curveWidth) - float64(sum)
		}
		return d
	}
	if lo, hi = distance(math.Nextafter32(want, -inf)), distance(math.Nextafter32(want, inf)); want == inf {
		hi = math.Inf(1)
	}
	return lo, hi
}

// The search is much quicker than the ops, and so passes over nothing but the floats whose results need no rounding.
func TestNoNudgeIsLacking(t *testing.T) {
	if !*findNudges {
		t.Skip("needs -find-nudges")
	}
	for c := range rounded {
		t.Run(c.name, func(t *testing.T) {
			var mu sync.Mutex
			bounds := map[int][2]float64{}
			parallel.For(1<<18, func(call int) {
				if e := call >> 9 & 255; e == 255 || c.isPlainAt(call>>17, e) {
					return
				}
				wants := make([]float64, 1<<14)
				for i := range wants {
					wants[i] = float64(math.Float32frombits(uint32(call<<14 + i)))
				}
				xs := slices.Clone(wants)
				c.formula.Apply(wants)
				for i, x := range xs {
					if x == 0 || c == logCurve && x == 1 {
						continue
					}
					r := c.read(float32(x))
					const near = 1 << 24 // more than any nudge
					if lo, hi := c.allowed(r, float32(wants[i])); lo > -near || hi < near {
						mu.Lock()
						known, ok := bounds[r.segment]
						if !ok {
							known = [2]float64{-near, near}
						}
						bounds[r.segment] = [2]float64{max(known[0], lo), min(known[1], hi)}
						mu.Unlock()
					}
				}
			})
			var lacking []string
			for _, segment := range slices.Sorted(maps.Keys(bounds)) {
				lo, hi := int(math.Floor(bounds[segment][0]))+1, int(math.Ceil(bounds[segment][1]))-1
				if lo > hi {
					t.Errorf("no nudge suits segment %d, which needs from %d to %d", segment, lo, hi)
				} else if more := max(lo, min(0, hi)); more != 0 {
					lacking = append(lacking, fmt.Sprintf("%d: %d", segment, nudges[c.name][segment]+more))
				}
			}
			if lacking != nil {
				t.Errorf("%q: {%s},", c.name, strings.Join(lacking, ", "))
			}
		})
	}
}

// isPlainAt reports whether the floats of a sign and an exponent have only results that are special, constant, or those of
// other floats times a power of two.
func (c *curve) isPlainAt(sign, e int) bool {
	switch c {
	case logCurve:
		return sign == 1
	case rootCurve:
		return sign == 1 || e != 127 && e != 128
	case expCurve, sigmoidCurve:
		return e < 100 || e > 134
	case tanhCurve, erfCurve:
		return sign == 1 || e > 132 || 2 < e && e < 99
	}
	return e > 132 || 2 < e && e < 99
}

func newOnceBuilder() *Builder {
	b := newBuilder()
	b.Once = true
	return b
}
