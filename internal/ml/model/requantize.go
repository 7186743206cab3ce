package model

import (
	"math"
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/tensor"
)

// Requantize is the StepFunc that ONNX Runtime applies to an accumulator: tensor.Rescale by
// the channel's multiplier to a code from Lo to Hi, and then a table of the code if there is one.
type Requantize struct {
	In          TensorID
	Multipliers []float32
	Lo, Hi      int32
	After       [][]int32 // none, one or one for each channel; by the code less Lo
}

// maxCodes bounds the codes of a Requantize, each of which is a step.
const maxCodes = 1 << 16

// Requantize adds a Requantize, with one multiplier or one for each channel. They must be finite
// and not negative. Its result has no zero point: code 0 stands for zero.
func (b *Builder) Requantize(x TensorID, multipliers []float32, codes tensor.Range) TensorID {
	x = b.activation(x)
	multipliers, ok := perChannel(b, x, multipliers)
	switch {
	case !ok:
		return b.failSteps(x, len(multipliers))
	case slices.ContainsFunc(multipliers, func(m float32) bool { return !(m >= 0 && m <= math.MaxFloat32) }):
		return b.fail(b.Shape(x), "a scale is negative, or overflows float32")
	case codes.Len() < 1 || codes.Len() > maxCodes || !codes.Within(tensor.Range{Lo: -1 << 24, Hi: 1 << 24}):
		return b.fail(b.Shape(x), "there can't be codes from %d to %d", codes.Lo, codes.Hi)
	}
	return b.emit(&Requantize{In: x, Multipliers: multipliers, Lo: int32(codes.Lo), Hi: int32(codes.Hi)}, b.Shape(x), codes)
}

// Channels implements StepFunc.
func (r *Requantize) Channels() int { return max(len(r.Multipliers), len(r.After)) }

func (r *Requantize) value(channel int, code int32) int32 {
	if r.After == nil {
		return code
	}
	return r.After[channel%len(r.After)][code-r.Lo]
}

// List implements StepFunc.
func (r *Requantize) List(channel int, inputs tensor.Range) []Step {
	multiplier := r.Multipliers[channel%len(r.Multipliers)]
	codeOf := func(x int32) int32 { return tensor.Rescale(x, multiplier, r.Lo, r.Hi) }
	code, last := codeOf(int32(inputs.Lo)), codeOf(int32(inputs.Hi))
	list := append(make([]Step, 0, last-code+1), Step{int32(inputs.Lo), r.value(channel, code)})
	for width := 1 / float64(multiplier); code < last; {
		// The last input that gives at most code. The estimate is off only by float32's
		// roundings, and the answer doesn't depend on it.
		end := int32(min(max(math.Floor((float64(code)+0.5)*width), float64(inputs.Lo)), float64(inputs.Hi-1)))
		for codeOf(end) > code {
			end--
		}
		next := codeOf(end + 1)
		for next <= code {
			end++
			next = codeOf(end + 1)
		}
		list, code = appendStep(list, Step{end + 1, r.value(channel, next)}), next
	}
	return list
}

func (r *Requantize) inputs() []*TensorID { return []*TensorID{&r.In} }

func (r *Requantize) run(out *tensor.Array, array func(TensorID) *tensor.Array) {
	tensor.Map(out, r.Channels(), []*tensor.Array{array(r.In)}, func(c int, y []int32, in [][]int32) {
		tensor.RescaleAll(y, in[0], r.Multipliers[c%len(r.Multipliers)], r.Lo, r.Hi)
		if r.After != nil {
			table := r.After[c%len(r.After)]
			for i, code := range y {
				y[i] = table[code-r.Lo]
			}
		}
	})
}

func (r *Requantize) then(t *Table) Func {
	fused := *r
	fused.After = make([][]int32, max(len(r.After), len(t.Values)))
	for c := range fused.After {
		for code := r.Lo; code <= r.Hi; code++ {
			fused.After[c] = append(fused.After[c], t.of(c, r.value(c, code)))
		}
	}
	return &fused
}

func (r *Requantize) code(c *coder) {
	number(c, &r.In)
	list(c, &r.Multipliers, float)
	number(c, &r.Lo)
	number(c, &r.Hi)
	list(c, &r.After, packed)
}

func (r *Requantize) cost(_ *Model, out *Tensor) Cost {
	return Cost{PerRequest: costStep * int64(out.Shape.Len()), PerBatch: costListedStep * int64(r.Channels()) * int64(r.Hi-r.Lo+1)}
}
