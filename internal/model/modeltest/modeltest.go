// Package modeltest builds small models by hand, of shapes that no exporter would
// write. Only tests may import it. It imports model and its reader of ONNX files.
package modeltest

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/sliceproof/sliceproof/internal/model"
)

// A Builder adds random ops to a model. The same calls give the same model.
type Builder struct {
	model.Model
	random *rand.Rand
}

// New returns a builder of an empty model.
func New() *Builder { return &Builder{random: rand.New(rand.NewPCG(1, 2))} }

func (b *Builder) tensor(width int) model.TensorID {
	b.Widths = append(b.Widths, width)
	return model.TensorID(len(b.Widths) - 1)
}

func (b *Builder) port(name string, n int, t model.TensorID) model.Port {
	return model.Port{Name: fmt.Sprint(name, n), Datatype: "UINT8", Shape: []int{1, b.Widths[t]}, Tensor: t}
}

func (b *Builder) op(op model.Op, width int, in ...model.TensorID) model.TensorID {
	op.In, op.Out = in, b.tensor(width)
	b.Ops = append(b.Ops, op)
	return op.Out
}

// Input adds an input of bytes.
func (b *Builder) Input(width int) model.TensorID {
	t := b.tensor(width)
	b.Inputs = append(b.Inputs, b.port("x", len(b.Inputs), t))
	return t
}

// Finish returns the model with the given outputs.
func (b *Builder) Finish(outputs ...model.TensorID) *model.Model {
	for i, t := range outputs {
		b.Outputs = append(b.Outputs, b.port("y", i, t))
	}
	return &b.Model
}

// A Channel is one output of a dense layer.
type Channel struct {
	Weights    []int16
	Bias       int32
	Multiplier float32
}

// Layer adds a dense layer with the given channels, and a zero point of 128.
func (b *Builder) Layer(channels []Channel, in ...model.TensorID) model.TensorID {
	var weights []int16
	var bias []int32
	var multipliers []float32
	for _, c := range channels {
		weights, bias, multipliers = append(weights, c.Weights...), append(bias, c.Bias), append(multipliers, c.Multiplier)
	}
	return b.op(model.Op{Dense: model.NewDense(len(channels[0].Weights), weights, bias, multipliers, 128)}, len(channels), in...)
}

// Dense adds a layer whose results are spread over the codes if its inputs are.
func (b *Builder) Dense(width int, in ...model.TensorID) model.TensorID {
	channels := make([]Channel, width)
	for i := range channels {
		c, squares := &channels[i], 0
		for _, t := range in {
			for range b.Widths[t] {
				w := (32 + b.random.IntN(96)) * (1 - 2*b.random.IntN(2))
				c.Weights, c.Bias, squares = append(c.Weights, int16(w)), c.Bias-int32(128*w), squares+w*w
			}
		}
		c.Multiplier = float32(1 / math.Sqrt(float64(squares)))
	}
	return b.Layer(channels, in...)
}

// Unary adds so many tables: one, or one for each channel.
func (b *Builder) Unary(tables int, in model.TensorID) model.TensorID {
	u := &model.Unary{}
	for range tables {
		u.Tables = append(u.Tables, [256]uint8(b.codes(256)))
	}
	return b.op(model.Op{Unary: u}, b.Widths[in], in)
}

// Binary adds a function of two tensors.
func (b *Builder) Binary(x, y model.TensorID) model.TensorID {
	return b.op(model.Op{Binary: &model.Binary{Table: (*[1 << 16]uint8)(b.codes(1 << 16))}}, b.Widths[x], x, y)
}

func (b *Builder) codes(n int) []uint8 {
	codes := make([]uint8, n)
	for i := range codes {
		codes[i] = uint8(b.random.Uint32())
	}
	return codes
}

// Inputs returns n inputs for a model. The first two are the least and the greatest,
// and the rest are random.
func Inputs(m *model.Model, n int, seed uint64) [][]byte {
	width := 0
	for _, p := range m.Inputs {
		width += m.Widths[p.Tensor]
	}
	b := Builder{random: rand.New(rand.NewPCG(seed, 0))}
	inputs := [][]byte{make([]byte, width), slices.Repeat([]byte{255}, width)}
	for len(inputs) < n {
		inputs = append(inputs, b.codes(width))
	}
	return inputs[:n]
}
