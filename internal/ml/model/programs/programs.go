// Package programs builds small models for tests, with no ONNX file. Only tests may import it.
package programs

import (
	"math/rand/v2"

	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
	"github.com/sliceproof/sliceproof/internal/ml/tensor/tensortest"
	"github.com/sliceproof/sliceproof/receipt"
)

// A Maker is a Builder with a source of random constants.
type Maker struct {
	model.Builder
	*rand.Rand
}

// NewMaker starts a model.
func NewMaker(seed uint64) *Maker { return &Maker{Rand: rand.New(rand.NewPCG(seed, 0))} }

// Weights adds a constant of random values from -limit to limit.
func (m *Maker) Weights(limit int, shape ...int) model.TensorID {
	values := make([]int16, tensor.Shape(shape).Len())
	for i := range values {
		values[i] = int16(m.IntN(2*limit+1) - limit)
	}
	return m.Constant(tensor.Shorts(shape, values))
}

// Narrow requantizes x, with a multiplier for each channel or one for all, so that
// typical values take up the codes.
func (m *Maker) Narrow(x model.TensorID, channels int, codes tensor.Range) model.TensorID {
	multipliers := make([]float32, channels)
	for c := range multipliers {
		multipliers[c] = (4 + 4*m.Float32()) * float32(codes.Len()) / float32(m.Range(x).Len())
	}
	return m.Requantize(x, multipliers, codes)
}

// Signed is the codes of a zero point in the middle.
var Signed = tensor.Range{Lo: -128, Hi: 127}

// Dense adds a layer over a vector.
func (m *Maker) Dense(x model.TensorID, width int) model.TensorID {
	fanIn := m.Shape(x)[0]
	product := tensor.Term{Coef: 1, Summed: []int{fanIn}, Factors: []tensor.View{tensor.At(m.Weights(127, width, fanIn), 0, 1), tensor.At(x, 1)}}
	return m.Narrow(m.Sum(tensor.Shape{width}, product, tensor.Times(1, tensor.At(m.Weights(999, width), 0))), width, Signed)
}

// Conv adds a padded convolution over (channel, height, width).
func (m *Maker) Conv(x model.TensorID, channels, kernel, stride int) model.TensorID {
	in, pad := m.Shape(x), kernel/2
	window := tensor.At(x, 3, 4, 5)
	for axis := 1; axis <= 2; axis++ {
		window.Indices[axis].Steps = append(window.Indices[axis].Steps, tensor.Step{Var: axis, Stride: stride})
		window.Indices[axis].Offset = -pad
	}
	weights := tensor.At(m.Weights(127, channels, in[0], kernel, kernel), 0, 3, 4, 5)
	shape := tensor.Shape{channels, (in[1]+2*pad-kernel)/stride + 1, (in[2]+2*pad-kernel)/stride + 1}
	product := tensor.Term{Coef: 1, Summed: []int{in[0], kernel, kernel}, Factors: []tensor.View{weights, window}}
	return m.Narrow(m.Sum(shape, product), channels, Signed)
}

// Finish ends a model in the low bytes of its outputs, with ports of plain bytes. It panics on failure.
func (m *Maker) Finish(inputs []model.TensorID, outputs ...model.TensorID) *model.Model {
	var bytes []model.TensorID
	for _, y := range outputs {
		if y = m.Linear(y, 1, -m.Range(y).Lo); !m.Range(y).Within(tensor.Byte) {
			_, y = m.DivMod(y, 256)
		}
		bytes = append(bytes, y)
	}
	built, err := m.Builder.Finish(inputs, bytes)
	if err != nil {
		panic(err)
	}
	built.Inputs = []receipt.Port{{Name: "x", Datatype: "UINT8", Shape: []int{1, built.Width(built.Input)}}}
	built.Outputs = []receipt.Port{{Name: "y", Datatype: "UINT8", Shape: []int{1, built.Width(built.Output)}}}
	return built
}

// Perceptron has dense layers, and a residual sum after every second one.
func Perceptron(seed uint64, width, layers int) *model.Model {
	m := NewMaker(seed)
	in := m.Input(width + 3)
	x := m.Dense(in, width)
	for layers--; layers >= 2; layers -= 2 {
		x = m.Table2(x, m.Dense(m.Dense(x, width+1), width), func(a, b int32) int32 { return (a + b) >> 1 })
	}
	if layers > 0 {
		x = m.Dense(x, 2)
	}
	return m.Finish([]model.TensorID{in}, x)
}

// Random has so many ops, of every kind, over random views.
func Random(seed uint64, ops int) *model.Model {
	m := NewMaker(seed)
	inputs := []model.TensorID{m.Input(tensortest.Shape(m.Rand, 6)...), m.Input(tensortest.Shape(m.Rand, 6)...)}
	made := append([]model.TensorID{}, inputs...)
	for range ops {
		made = append(made, m.randomOp(made))
	}
	return m.Finish(inputs, made[len(made)/2:]...)
}

func (m *Maker) randomOp(made []model.TensorID) model.TensorID {
	x := made[len(made)-1-m.IntN(min(len(made), 3))]
	shape, narrow := m.Shape(x), m.Range(x).Len() <= 256
	switch kind := m.IntN(10); {
	case kind == 0:
		return m.Divide(x, int64(2+m.IntN(300)))
	case kind == 1:
		return m.Max(x, m.IntN(len(shape)))
	case kind == 2:
		return m.Steps(x, m.randomSteps(m.Range(x)))
	case !narrow:
		return m.Narrow(x, []int{1, shape[0]}[m.IntN(2)], Signed)
	case kind == 3:
		return m.ChannelTable(x, func(c int, x int32) int32 { return (x*x + int32(c)) % 97 })
	case kind == 4:
		other := m.Table(x, func(x int32) int32 { return x * 5 % 13 })
		return m.Table2(x, other, func(a, b int32) int32 { return a ^ b })
	case kind == 5 && len(shape) < 3:
		return m.Gather(m.Weights(100, 1+m.IntN(4), []int{200, 300, 5000}[m.IntN(3)]), m.Linear(x, 1, -m.Range(x).Lo))
	}
	candidates := []model.TensorID{x, x, m.Weights(50, tensortest.Shape(m.Rand, 6)...)}
	if other := made[m.IntN(len(made))]; m.Range(other).Within(tensor.Range{Lo: -256, Hi: 256}) {
		candidates[1] = other
	}
	if !m.Range(x).Within(tensor.Range{Lo: -256, Hi: 256}) {
		return m.Linear(x, 1, -m.Range(x).Lo)
	}
	shapes := []tensor.Shape{shape, m.Shape(candidates[1]), m.Shape(candidates[2])}
	result := tensortest.Shape(m.Rand, 6)
	terms := []tensor.Term{tensor.Times(1, tensor.Reshaped(x, len(shape), result, 0))}
	for range 2 {
		terms = append(terms, tensortest.Term(m.Rand, result, shapes).Renamed(func(i tensor.ID) tensor.ID { return candidates[i] }))
	}
	return m.Sum(result, terms...)
}

// randomSteps is a function that goes up and down, in steps of very different widths.
func (m *Maker) randomSteps(r tensor.Range) (steps []model.Step) {
	for from := r.Lo; from <= r.Hi && len(steps) < 40; from += 1 + m.Int64N(r.Len())>>m.IntN(12) {
		steps = append(steps, model.Step{From: int32(from), Value: m.Int32N(7) - 3})
	}
	return steps
}

// Inputs returns random requests for a model, the first of all zeros and the second of all ones.
func Inputs(m *model.Model, rows int, seed uint64) [][]byte {
	random, inputs := rand.New(rand.NewPCG(seed, 1)), make([][]byte, rows)
	for k := range inputs {
		inputs[k] = make([]byte, m.Width(m.Input))
		for i := range inputs[k] {
			if inputs[k][i] = byte(random.Uint32()); k < 2 && rows > 2 {
				inputs[k][i] = byte(-k)
			}
		}
	}
	return inputs
}
