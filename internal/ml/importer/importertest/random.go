// Package importertest makes random ONNX files whose outputs are known. Only tests may import it.
package importertest

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/receipt"
)

// A Graph is a random ONNX file with some requests, and their outputs as plain float
// arithmetic gives them, node by node. Its scales are powers of two and its sums
// short, so nothing is rounded but by QuantizeLinear.
type Graph struct {
	onnx.Graph
	random  *rand.Rand
	inputs  []signal
	Outputs [][]byte // each request's codes
}

// A signal is a value of the graph, by request and then by channel.
type signal struct {
	name   string
	values [][]float64
}

func (s signal) width() int { return len(s.values[0]) }

// RandomGraph tangles products, embeddings, picks, concatenations and functions.
func RandomGraph(seed uint64, rows int) *Graph {
	g := &Graph{Graph: onnx.Graph{Opset: 20}, random: rand.New(rand.NewPCG(seed, 2)), Outputs: make([][]byte, rows)}
	r := g.random
	var pool []signal // all are quantized
	for range 1 + r.IntN(3) {
		pool = append(pool, g.source())
	}
	some := func() signal { return pool[len(pool)-1-r.IntN(1+r.IntN(len(pool)))] }
	for range 1 + r.IntN(8) {
		x := some()
		switch r.IntN(7) {
		case 0, 1:
			x = g.product(x)
		case 2:
			x = g.pick(x, 1+r.IntN(5))
		case 3:
			x = g.concat(x, some())
		case 4, 5:
			y := some()
			if y.width() != x.width() {
				y = g.pick(y, x.width())
			}
			x = g.combine(x, y)
		}
		pool = append(pool, g.fake(g.function(x)))
	}
	for range 1 + r.IntN(2) {
		y := g.quantize(some(), 1)
		g.Graph.Outputs = append(g.Graph.Outputs, onnx.Value{Name: y.name, Type: onnx.Uint8})
		for k, codes := range y.values {
			for _, code := range codes {
				g.Outputs[k] = append(g.Outputs[k], byte(code))
			}
		}
	}
	return g
}

// Codes returns each request's input to the model that was imported from the graph.
func (g *Graph) Codes(m *model.Model) [][]byte {
	codes := make([][]byte, len(g.Outputs))
	for k := range codes {
		request := new(receipt.Request)
		for i, p := range m.Inputs {
			request.Inputs = append(request.Inputs, receipt.Tensor{Name: p.Name, Shape: p.Shape, Datatype: p.Datatype, Data: g.inputs[i].values[k]})
		}
		claim, err := (&receipt.Card{Inputs: m.Inputs}).Quantize(request)
		if err != nil {
			panic(err)
		}
		codes[k] = claim.Codes
	}
	return codes
}

func choose[T any](r *rand.Rand, choices ...T) T { return choices[r.IntN(len(choices))] }

func code(v, scale, zero float64) float64 { return min(max(math.RoundToEven(v/scale)+zero, 0), 255) }

func (g *Graph) signal(name string, width int, value func(k, c int) float64) signal {
	s := signal{name, make([][]float64, len(g.Outputs))}
	for k := range s.values {
		for c := range width {
			s.values[k] = append(s.values[k], value(k, c))
		}
	}
	return s
}

func (g *Graph) numbers(n, least, span int) (values []float64) {
	for range n {
		values = append(values, float64(least+g.random.IntN(span)))
	}
	return values
}

func (g *Graph) constant(typ onnx.Type, dims []int, values ...float64) string {
	t := onnx.NewTensor(typ, dims, func(i int) float64 { return values[i] })
	t.Name, g.Initializers = fmt.Sprint("c", len(g.Initializers)), append(g.Initializers, t)
	return t.Name
}

func (g *Graph) node(op string, in ...string) string {
	n := &onnx.Node{Op: op, In: in, Out: []string{fmt.Sprint("t", len(g.Nodes))}, Attributes: map[string]any{}}
	g.Nodes = append(g.Nodes, n)
	return n.Out[0]
}

// across is a node that works along the channels.
func (g *Graph) across(op string, in ...string) string {
	out := g.node(op, in...)
	g.Nodes[len(g.Nodes)-1].Attributes["axis"] = 1
	return out
}

// source adds an input: bytes, floats, or the numbers of an embedding's rows.
func (g *Graph) source() signal {
	r := g.random
	typ, rows := choose(r, onnx.Uint8, onnx.Float, onnx.Int64), 256
	if typ == onnx.Int64 {
		rows = choose(r, 1, 2, 128, 129, 300)
	}
	x := g.signal(fmt.Sprint("x", len(g.inputs)), 1+r.IntN(4), func(k, _ int) float64 {
		return float64([]int{0, rows - 1, r.IntN(rows)}[min(k, 2)])
	})
	g.inputs, g.Inputs = append(g.inputs, x), append(g.Inputs, onnx.Value{Name: x.name, Type: typ, Dims: []int{1, x.width()}})
	if typ == onnx.Uint8 {
		return g.dequantize(x, 1)
	}
	read := func() signal {
		x := x
		if r.IntN(2) == 0 {
			x = g.pick(x, 1+r.IntN(3))
		}
		if typ == onnx.Float {
			return g.fake(x)
		}
		columns := 1 + r.IntN(3)
		table := g.numbers(rows*columns, -150, 300)
		name := g.node("Flatten", g.node("Gather", g.constant(onnx.Float, []int{rows, columns}, table...), x.name))
		return g.fake(g.function(g.signal(name, x.width()*columns, func(k, c int) float64 {
			return table[int(x.values[k][c/columns])*columns+c%columns]
		})))
	}
	if r.IntN(2) == 0 {
		return g.fake(g.concat(read(), read()))
	}
	return read()
}

// zeroPoint is that of every activation.
const zeroPoint = 100

func (g *Graph) grid(x signal, scale float64) []string {
	return []string{x.name, g.constant(onnx.Float, nil, scale), g.constant(onnx.Uint8, nil, zeroPoint)}
}

func (g *Graph) quantize(x signal, scale float64) signal {
	return g.signal(g.node("QuantizeLinear", g.grid(x, scale)...), x.width(), func(k, c int) float64 { return code(x.values[k][c], scale, zeroPoint) })
}

func (g *Graph) dequantize(x signal, scale float64) signal {
	return g.signal(g.node("DequantizeLinear", g.grid(x, scale)...), x.width(), func(k, c int) float64 { return (x.values[k][c] - zeroPoint) * scale })
}

func (g *Graph) fake(x signal) signal {
	scale := choose(g.random, 1., 1, 2)
	return g.dequantize(g.quantize(x, scale), scale)
}

func (g *Graph) product(x signal) signal {
	width, scale := 1+g.random.IntN(5), choose(g.random, 0x1p-6, 0x1p-8)
	weights := g.numbers(x.width()*width, -128, 256)
	w := g.node("DequantizeLinear", g.constant(onnx.Int8, []int{x.width(), width}, weights...), g.constant(onnx.Float, nil, scale))
	return g.signal(g.node("MatMul", x.name, w), width, func(k, c int) (sum float64) {
		for i, v := range x.values[k] {
			sum += v * weights[i*width+c] * scale
		}
		return sum
	})
}

func (g *Graph) pick(x signal, width int) signal {
	from := g.numbers(width, 0, x.width())
	name := g.across("Gather", x.name, g.constant(onnx.Int64, []int{width}, from...))
	return g.signal(name, width, func(k, c int) float64 { return x.values[k][int(from[c])] })
}

func (g *Graph) concat(x, y signal) signal {
	return g.signal(g.across("Concat", x.name, y.name), x.width()+y.width(), func(k, c int) float64 {
		return slices.Concat(x.values[k], y.values[k])[c]
	})
}

func (g *Graph) combine(x, y signal) signal {
	op := choose(g.random, "Add", "Sub", "Max")
	return g.fake(g.signal(g.node(op, x.name, y.name), x.width(), func(k, c int) float64 {
		a, b := x.values[k][c], y.values[k][c]
		return map[string]float64{"Add": a + b, "Sub": a - b, "Max": max(a, b)}[op]
	}))
}

// function applies nothing, a clamp, a function that falls, or one for each channel.
func (g *Graph) function(x signal) signal {
	switch g.random.IntN(5) {
	case 0:
		return g.signal(g.node("Relu", x.name), x.width(), func(k, c int) float64 { return max(x.values[k][c], 0) })
	case 1:
		return g.signal(g.node("Abs", x.name), x.width(), func(k, c int) float64 { return math.Abs(x.values[k][c]) })
	case 2:
		terms := g.numbers(x.width(), -20, 40)
		name := g.node("Add", x.name, g.constant(onnx.Float, []int{x.width()}, terms...))
		return g.signal(name, x.width(), func(k, c int) float64 { return x.values[k][c] + terms[c] })
	}
	return x
}
