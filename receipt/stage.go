package receipt

import (
	"fmt"
	"math"
	"slices"
)

// A Stage is one float operation that a model does before its first codes or after
// its last, such as standardizing an input or a final softmax. It needs no proof:
// it is in the card, and whoever checks a receipt does it again.
//
// A stage takes and gives a vector of float32. It uses IEEE 754's basic operations
// alone, so its results are the same on every processor.
type Stage struct {
	Op     string    `json:"op"`
	Values []float32 `json:"values,omitempty"`
}

// elementwise holds the stages that keep values apart. The second operand is the
// stage's only value, or that of the channel.
var elementwise = map[string]struct {
	binary bool
	apply  func(x, c float64) float64
}{
	"Add":   {true, func(x, c float64) float64 { return x + c }},
	"Sub":   {true, func(x, c float64) float64 { return x - c }},
	"Mul":   {true, func(x, c float64) float64 { return x * c }},
	"Div":   {true, func(x, c float64) float64 { return x / c }},
	"Max":   {true, func(x, c float64) float64 { return max(x, c) }},
	"Min":   {true, func(x, c float64) float64 { return min(x, c) }},
	"Round": {false, func(x, _ float64) float64 { return math.RoundToEven(x) }},
	"Trunc": {false, func(x, _ float64) float64 { return math.Trunc(x) }},
	"Sqrt":  {false, func(x, _ float64) float64 { return math.Sqrt(x) }},
	"Log":   {false, func(x, _ float64) float64 { return log(x) }},
}

const maxStages = 64

// checkStages returns the number of values that stages make of so many. Only an
// output's stages may mix values, and none makes more of them.
func checkStages(stages []Stage, width int, output bool) (int, error) {
	if len(stages) > maxStages {
		return 0, fmt.Errorf("more than %d stages", maxStages)
	}
	for _, s := range stages {
		n := len(s.Values)
		f, ok := elementwise[s.Op]
		switch {
		case ok:
			ok = f.binary && (n == 1 || n == width) || !f.binary && n == 0
		case !output:
		case s.Op == "Softmax" || s.Op == "LogSoftmax":
			ok = n == 0
		case s.Op == "ArgMax":
			ok, width = n == 0, 1
		case s.Op == "Label":
			ok = n > 0
		case s.Op == "Pick":
			ok = 0 < n && n <= width && slices.Min(s.Values) >= 0 && slices.Max(s.Values) < float32(width)
			width = n
		}
		if !ok {
			return 0, fmt.Errorf("bad stage %.20q", s.Op)
		}
	}
	return width, nil
}

// runStages may overwrite x.
func runStages(stages []Stage, x []float32) []float32 {
	for _, s := range stages {
		switch s.Op {
		case "Softmax", "LogSoftmax":
			softmax(x, s.Op == "LogSoftmax")
		case "ArgMax":
			x = []float32{float32(slices.Index(x, slices.Max(x)))}
		case "Label":
			for i, v := range x {
				if x[i] = 0; 0 <= v && v < float32(len(s.Values)) {
					x[i] = s.Values[int(v)]
				}
			}
		case "Pick":
			picked := make([]float32, len(s.Values))
			for i, channel := range s.Values {
				picked[i] = x[int(channel)]
			}
			x = picked
		default:
			apply, c := elementwise[s.Op].apply, float32(0)
			for i, v := range x {
				if len(s.Values) > 0 {
					c = s.Values[i%len(s.Values)]
				}
				x[i] = float32(apply(float64(v), float64(c)))
			}
		}
	}
	return x
}

func softmax(x []float32, logarithm bool) {
	greatest, sum := float64(slices.Max(x)), 0.0
	for _, v := range x {
		sum += exp(float64(v) - greatest)
	}
	logSum := log(sum)
	for i, v := range x {
		if d := float64(v) - greatest; logarithm {
			x[i] = float32(d - logSum)
		} else {
			x[i] = float32(exp(d) / sum)
		}
	}
}

// exp is for x ≤ 0. Package math's differs between processors in its last bit, and
// the conversions keep the compiler from fusing a product with a sum.
func exp(x float64) float64 {
	const halvings = 10
	x = max(x, -200) / (1 << halvings) // e^-200 is far below any float32
	y := 1.0
	for n := 12.0; n > 0; n-- {
		y = 1 + float64(y*x)/n
	}
	for range halvings {
		y = float64(y * y)
	}
	return y
}

// log sums ln m = 2·atanh((m - 1)/(m + 1)), for m = x/2^e near 1.
func log(x float64) float64 {
	if !(0 < x && x <= math.MaxFloat64) {
		return math.Log(x) // NaN or an infinity
	}
	m, e := math.Frexp(x)
	if m < math.Sqrt2/2 {
		m, e = m+m, e-1
	}
	t, sum := (m-1)/(m+1), 0.0
	for n := 21.0; n > 0; n -= 2 {
		sum = 2/n + float64(sum*t*t)
	}
	return float64(float64(e)*math.Ln2) + float64(sum*t)
}
