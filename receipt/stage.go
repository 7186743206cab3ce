package receipt

import (
	"cmp"
	"fmt"
	"math"
	"slices"
)

// A Stage is one float operation that a model does before its first codes or after
// its last, such as standardizing an input or a final softmax. It needs no proof:
// it is in the card, and whoever checks a receipt does it again (protocol.md, section 3).
//
// A list of stages is a straight-line program over vectors. It uses IEEE 754's basic
// operations alone, so its results are the same on every processor.
type Stage struct {
	Op string `json:"op"`
	// In names the operands. Vector 0 is what the list is given, and vector k is the result of its
	// k-th stage. A stage that names none takes the latest.
	In []int `json:"in,omitempty"`
	// Values is one more operand, or the stage's table.
	Values []float64 `json:"values,omitempty"`
	// Group is how many neighbours a Softmax, LogSoftmax, ArgMax or Sum takes together. Zero means all.
	// In an elementwise stage it is how many neighbours share each of Values, as an image's channel does.
	Group int `json:"group,omitempty"`
	// Double stages round nothing. Any other rounds its operands and its result to float32.
	Double bool `json:"double,omitempty"`
}

// elementwise holds the stages that keep values apart. A shorter operand repeats.
var elementwise = map[string]struct {
	operands int
	apply    func(x, y, z float64) float64
}{
	"Copy":  {1, func(x, _, _ float64) float64 { return x }},
	"Abs":   {1, func(x, _, _ float64) float64 { return math.Abs(x) }},
	"Round": {1, func(x, _, _ float64) float64 { return math.RoundToEven(x) }},
	"Trunc": {1, func(x, _, _ float64) float64 { return math.Trunc(x) }},
	"Floor": {1, func(x, _, _ float64) float64 { return math.Floor(x) }},
	"Sqrt":  {1, func(x, _, _ float64) float64 { return math.Sqrt(x) }},
	"Exp":   {1, func(x, _, _ float64) float64 { return exp(x) }},
	"Log":   {1, func(x, _, _ float64) float64 { return log(x) }},
	"Add":   {2, func(x, y, _ float64) float64 { return x + y }},
	"Sub":   {2, func(x, y, _ float64) float64 { return x - y }},
	"Mul":   {2, func(x, y, _ float64) float64 { return x * y }},
	"Div":   {2, func(x, y, _ float64) float64 { return x / y }},
	"Max":   {2, func(x, y, _ float64) float64 { return max(x, y) }},
	"Min":   {2, func(x, y, _ float64) float64 { return min(x, y) }},
	"Less":  {2, func(x, y, _ float64) float64 { return choose(x < y, 1, 0) }},
	"Equal": {2, func(x, y, _ float64) float64 { return choose(x == y, 1, 0) }},
	"Where": {3, func(x, y, z float64) float64 { return choose(x != 0, y, z) }},
}

func choose(condition bool, yes, no float64) float64 {
	if condition {
		return yes
	}
	return no
}

// maxStageValues bounds the values that the stages of all inputs compute, or those of all outputs.
const maxStageValues = 1 << 23

// operands returns those of the vectors so far that the stage takes.
func operands[V any](s Stage, vectors []V) []V {
	if len(s.In) == 0 {
		return []V{vectors[len(vectors)-1]}
	}
	taken := make([]V, len(s.In))
	for i, k := range s.In {
		taken[i] = vectors[k]
	}
	return taken
}

// checkStages returns the number of values that stages make of so many, and how many they compute on the way.
func checkStages(stages []Stage, given int) (width, work int, err error) {
	widths := []int{given}
	for _, s := range stages {
		width = 0
		if !slices.ContainsFunc(s.In, func(k int) bool { return k < 0 || k >= len(widths) }) {
			width = s.width(operands(s, widths))
		}
		if width < 1 || width > maxStageValues {
			return 0, 0, fmt.Errorf("bad stage %.20q", s.Op)
		}
		work += max(width, operands(s, widths)[0])
		if work > maxStageValues {
			return 0, 0, fmt.Errorf("stages compute more than %d values", maxStageValues)
		}
		widths = append(widths, width)
	}
	return widths[len(stages)], work + given, nil
}

// width returns the length of the stage's result, or 0 if it doesn't fit operands of these lengths.
func (s Stage) width(in []int) int {
	n, group := in[0], s.group(in[0])
	switch s.Op {
	case "Softmax", "LogSoftmax", "ArgMax", "Sum":
		if len(in) > 1 || len(s.Values) > 0 || group < 1 || n%group != 0 {
			return 0
		}
		if s.Op == "ArgMax" || s.Op == "Sum" {
			return n / group
		}
		return n
	case "Constant":
		return len(s.Values)
	case "Concat":
		n = 0
		for _, width := range in {
			n = min(n+width, maxStageValues+1)
		}
		return n + len(s.Values)
	case "Label", "Find":
		if len(in) > 1 || len(s.Values) == 0 || s.Op == "Find" && !slices.IsSorted(s.Values) {
			return 0
		}
		return n
	case "Pick":
		if len(in) > 1 || slices.ContainsFunc(s.Values, func(v float64) bool { return !(0 <= v && v < float64(n)) }) {
			return 0
		}
		return len(s.Values)
	}
	if s.Group < 0 || s.Group > maxStageValues {
		return 0
	}
	if len(s.Values) > 0 {
		in = append(in, len(s.Values)*max(1, s.Group))
	}
	n = slices.Max(in)
	if len(in) != elementwise[s.Op].operands || slices.ContainsFunc(in, func(width int) bool { return n%width != 0 }) {
		return 0
	}
	return n
}

func (s Stage) group(width int) int {
	if s.Group == 0 {
		return width
	}
	return s.Group
}

// RunStages returns what some stages, which a card's checks would pass, make of x.
func RunStages(stages []Stage, x []float64) []float64 { return runStages(stages, x)[len(stages)] }

// runStages returns x, and each stage's result.
func runStages(stages []Stage, x []float64) [][]float64 {
	vectors := [][]float64{x}
	for _, s := range stages {
		vectors = append(vectors, s.Apply(operands(s, vectors)...))
	}
	return vectors
}

func (s Stage) round(v float64) float64 {
	if s.Double {
		return v
	}
	return float64(float32(v))
}

// Apply returns the stage's result for some operands, which must fit it.
func (s Stage) Apply(in ...[]float64) (y []float64) {
	switch x := in[0]; s.Op {
	case "Softmax", "LogSoftmax", "ArgMax", "Sum":
		for group := range slices.Chunk(x, s.group(len(x))) {
			y = s.appendGroup(y, group)
		}
	case "Constant":
		y = slices.Clone(s.Values)
	case "Concat":
		y = append(slices.Concat(in...), s.Values...)
	case "Label":
		y = make([]float64, len(x))
		for i, v := range x {
			if v = s.round(v); 0 <= v && v < float64(len(s.Values)) {
				y[i] = s.Values[int(v)]
			}
		}
	case "Find":
		for _, v := range x {
			at, found := slices.BinarySearch(s.Values, s.round(v))
			y = append(y, choose(found, float64(at), float64(len(s.Values))))
		}
	case "Pick":
		for _, at := range s.Values {
			y = append(y, x[int(at)])
		}
	default:
		y = s.applyToEach(in)
	}
	for i, v := range y {
		y[i] = s.round(v)
	}
	return y
}

func (s Stage) applyToEach(in [][]float64) []float64 {
	if len(s.Values) > 0 {
		var spread []float64
		for _, v := range s.Values {
			for range max(1, s.Group) {
				spread = append(spread, v)
			}
		}
		in = append(slices.Clip(in), spread)
	}
	width, apply := 0, elementwise[s.Op].apply
	for _, x := range in {
		width = max(width, len(x))
	}
	y := make([]float64, width)
	for i := range y {
		var v [3]float64
		for k, x := range in {
			v[k] = s.round(x[i%len(x)])
		}
		y[i] = apply(v[0], v[1], v[2])
	}
	return y
}

func (s Stage) appendGroup(y, group []float64) []float64 {
	x, sum := make([]float64, len(group)), 0.0
	for i, v := range group {
		x[i] = s.round(v)
	}
	greatest := slices.Max(x)
	switch s.Op {
	case "ArgMax":
		return append(y, float64(slices.Index(x, greatest)))
	case "Sum":
		for _, v := range x {
			sum = s.round(sum + v)
		}
		return append(y, sum)
	}
	for _, v := range x {
		sum += exp(v - greatest)
	}
	logSum := log(sum)
	for _, v := range x {
		y = append(y, choose(s.Op == "Softmax", exp(v-greatest)/sum, v-greatest-logSum))
	}
	return y
}

// origin traces the i-th result of some stages back to one of the values that they were given, so that a mark
// can name it. Where a result depends on several values, it follows the first.
func origin(stages []Stage, given, i int) int {
	widths := []int{given}
	for _, s := range stages {
		widths = append(widths, s.width(operands(s, widths)))
	}
	names := make([]int, len(widths))
	for k := range names {
		names[k] = k
	}
	for k := len(stages); k > 0; {
		s := stages[k-1]
		in := operands(s, names[:k])
		switch s.Op {
		case "ArgMax", "Sum":
			i *= s.group(widths[in[0]])
		case "Pick":
			i = int(s.Values[i])
		case "Concat":
			for len(in) > 1 && i >= widths[in[0]] {
				i, in = i-widths[in[0]], in[1:]
			}
		}
		k = in[0]
		i %= widths[k]
	}
	return i
}

// blame is origin for a refusal, which comes of a test such as 0 < x. So it follows the first operand that is no constant.
// vectors are what the stages were given, and their results.
func blame(stages []Stage, vectors [][]float64, i int) int {
	places := make([]float64, len(vectors[0])) // each value's origin plus 1, or 0 for a constant
	for k := range places {
		places[k] = float64(k + 1)
	}
	traced := [][]float64{places}
	for k, s := range stages {
		in, y := operands(s, traced), make([]float64, len(vectors[k+1]))
		switch s.Op {
		case "Constant":
		case "Concat":
			copy(y, slices.Concat(in...))
		case "Pick":
			y = s.Apply(in...)
		case "ArgMax", "Sum":
			for j, group := range slices.Collect(slices.Chunk(in[0], s.group(len(in[0])))) {
				y[j] = cmp.Or(group...)
			}
		default:
			for j := range y {
				for _, x := range in {
					y[j] = cmp.Or(y[j], x[j%len(x)])
				}
			}
		}
		traced = append(traced, y)
	}
	return max(0, int(traced[len(stages)][i])-1)
}
