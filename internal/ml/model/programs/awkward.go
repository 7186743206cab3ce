package programs

import (
	"math"
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
)

// Chain is so many dense layers of one width.
func Chain(layers, width int) *model.Model {
	m := NewMaker(1)
	in := m.Input(width)
	x := in
	for range layers {
		x = m.Dense(x, width)
	}
	return m.Finish([]model.TensorID{in}, x)
}

// Tangle has four layers, two inputs and three outputs, of which one is read later too. An input
// and an inner tensor pass several layers by.
func Tangle() *model.Model {
	m := NewMaker(1)
	x, late := m.Input(5), m.Input(13)
	first := m.ChannelTable(m.Dense(m.Table(x, func(x int32) int32 { return x * 7 % 256 }), 3), func(c int, x int32) int32 { return x ^ int32(c) })
	second := m.Dense(first, 1)
	third := m.Dense(m.Concat(0, second, x), 3)
	last := m.Table2(first, m.Dense(m.Concat(0, late, third, second), 3), func(a, b int32) int32 { return a ^ b })
	return m.Finish([]model.TensorID{x, late}, last, second, third)
}

// A channel is one output of a dense layer, whose weights are all the same. So Inputs reaches both its limits.
type channel struct {
	weight     int16
	bias       int32
	multiplier float32
}

func layer(fanIn int, channels ...channel) *model.Model {
	var weights []int16
	var bias []int32
	var multipliers []float32
	for _, c := range channels {
		weights = append(weights, slices.Repeat([]int16{c.weight}, fanIn)...)
		bias, multipliers = append(bias, c.bias), append(multipliers, c.multiplier)
	}
	m, shape := NewMaker(1), tensor.Shape{len(channels)}
	x, w := m.Input(fanIn), m.Constant(tensor.Shorts(tensor.Shape{len(channels), fanIn}, weights))
	product := tensor.Term{Coef: 1, Summed: []int{fanIn}, Factors: []tensor.View{tensor.At(w, 0, 1), tensor.At(x, 1)}}
	acc := m.Sum(shape, product, tensor.Times(1, tensor.At(m.Constant(tensor.Ints(shape, bias)), 0)))
	return m.Finish([]model.TensorID{x}, m.Requantize(acc, multipliers, Signed))
}

// Awkward is models at the edges of what a Builder lets through, by name.
func Awkward() map[string]*model.Model {
	const fanIn = model.MaxSpread / (255 * 255)
	const spread = fanIn * 255 * 255
	var everyWidth []channel // more widths of step than the widest spread leaves marks for
	for k := range 20 {
		everyWidth = append(everyWidth, channel{255, -spread / 2, 0.7 / float32(int(1)<<k)})
	}
	copied, falling := NewMaker(1), NewMaker(1)
	x, y := copied.Input(2), falling.Input(2)
	wave := falling.ChannelTable(falling.Dense(y, 3), func(c int, x int32) int32 { return (x*x + 1000*int32(c)) / 40 })
	return map[string]*model.Model{
		"width one":            Chain(2, 1),
		"many layers":          Chain(24, 2),
		"tangle":               Tangle(),
		"a copy":               copied.Finish([]model.TensorID{x}, x),
		"steps that fall":      falling.Finish([]model.TensorID{y}, wave),
		"huge multipliers":     layer(2, channel{1, -255, 1}, channel{1, -255, 3.7}, channel{-1, 255, 1e30}),
		"tiny multipliers":     layer(40, channel{255, 0, 1e-6}, channel{-255, 0, 1e-40}, channel{255, 0, 0}),
		"dead channels":        layer(3, channel{0, 0, 0.01}, channel{0, math.MinInt32, 1}, channel{1, 1e6, 1}),
		"one dead channel":     layer(1, channel{0, 7, 1}),
		"steps of every width": layer(fanIn, everyWidth...),
		"accumulators at the limits": layer(fanIn,
			channel{255, math.MaxInt32 - spread, 0x1p-25}, channel{-255, spread + math.MinInt32, 0x1p-25}, channel{255, -spread / 2, 0x1p-20}),
	}
}
