package modeltest

import (
	"math"
	"slices"

	"github.com/sliceproof/sliceproof/internal/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/model"
)

// Chain is so many dense layers of one width.
func Chain(layers, width int) *model.Model {
	b := New()
	x := b.Input(width)
	for range layers {
		x = b.Dense(width, x)
	}
	return b.Finish(x)
}

// Tangle has four layers and every kind of op. It has two inputs and three outputs, of
// which one is read later too. An input and an inner tensor pass several layers by.
func Tangle() *model.Model {
	b := New()
	x, late := b.Input(5), b.Input(13)
	first := b.Unary(3, b.Dense(3, b.Unary(1, x)))
	second := b.Dense(1, first)
	third := b.Dense(3, second, x)
	return b.Finish(b.Binary(first, b.Dense(3, late, third, second)), second, third)
}

// Awkward is models at the edges of what Import lets through, by name.
func Awkward() map[string]*model.Model {
	// Each channel's weights have one sign, so that Inputs reaches both its limits.
	layer := func(fanIn int, channels ...Channel) *model.Model {
		for i, c := range channels {
			channels[i].Weights = slices.Repeat(c.Weights, fanIn)
		}
		b := New()
		return b.Finish(b.Layer(channels, b.Input(fanIn)))
	}
	const fanIn = model.MaxSpread / (255 * 255)
	const spread = fanIn * 255 * 255
	tables := New()
	return map[string]*model.Model{
		"width one":        Chain(2, 1),
		"many layers":      Chain(24, 2),
		"tangle":           Tangle(),
		"no dense layer":   tables.Finish(tables.Unary(1, tables.Input(1))),
		"steps that fall":  wave(),
		"huge multipliers": layer(2, Channel{[]int16{1}, -255, 1}, Channel{[]int16{1}, -255, 3.7}, Channel{[]int16{-1}, 255, 1e30}),
		"tiny multipliers": layer(40, Channel{[]int16{255}, 0, 1e-6}, Channel{[]int16{-255}, 0, 1e-40}, Channel{[]int16{255}, 0, 0}),
		"dead channels":    layer(3, Channel{[]int16{0}, 0, 0.01}, Channel{[]int16{0}, -math.MaxInt32, 1}, Channel{[]int16{1}, 1e6, 1}),
		"one dead channel": layer(1, Channel{[]int16{0}, 7, 1}),
		"accumulators at the limits": layer(fanIn,
			Channel{[]int16{255}, model.MaxAccumulator - spread, 0x1p-25},
			Channel{[]int16{-255}, spread - model.MaxAccumulator, 0x1p-25},
			Channel{[]int16{255}, -spread / 2, 0x1p-20}),
		// More widths of step than the widest spread leaves marks for.
		"steps of every width": layer(fanIn, func() (channels []Channel) {
			for k := range 18 {
				channels = append(channels, Channel{[]int16{255}, -spread / 2, 0.7 / float32(int(1)<<k)})
			}
			return channels
		}()...),
	}
}

// wave applies Gelu and then Abs to a product before it quantizes, so that its steps
// rise, fall and rise again.
func wave() *model.Model {
	g := onnx.Graph{
		Opset:   20,
		Inputs:  []onnx.Value{{Name: "x", Type: onnx.Uint8, Dims: []int{1, 2}}},
		Outputs: []onnx.Value{{Name: "y", Type: onnx.Uint8}},
	}
	constant := func(name string, typ onnx.Type, dims []int, values ...float64) {
		t := onnx.NewTensor(typ, dims, func(i int) float64 { return values[i] })
		t.Name, g.Initializers = name, append(g.Initializers, t)
	}
	node := func(out, op string, in ...string) {
		g.Nodes = append(g.Nodes, &onnx.Node{Name: out, Op: op, In: in, Out: []string{out}})
	}
	constant("scale", onnx.Float, nil, 0.01)
	constant("zero", onnx.Uint8, nil, 128)
	constant("w", onnx.Int8, []int{2, 3}, 127, -90, 3, 100, 45, -128)
	node("fx", "DequantizeLinear", "x", "scale", "zero")
	node("fw", "DequantizeLinear", "w", "scale")
	node("product", "MatMul", "fx", "fw")
	node("gelu", "Gelu", "product")
	node("abs", "Abs", "gelu")
	node("y", "QuantizeLinear", "abs", "scale", "zero")
	m, err := model.Import(g.Encode())
	if err != nil {
		panic(err)
	}
	return m
}
