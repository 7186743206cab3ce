package exact_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/importer"
	"github.com/sliceproof/sliceproof/internal/ml/importer/exact/exacttest"
	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/receipt"
)

// A floatGraph builds a file in version 2 of floats, with no calls yet. It has the inputs x and y.
type floatGraph struct {
	onnx.Graph
	width int
}

func newFloatGraph(typ onnx.Type, width int) *floatGraph {
	dims := []int{onnx.Symbolic, width}
	return &floatGraph{onnx.Graph{Opset: onnx.CallOpset, Floats: true, Once: true, Inputs: []onnx.Value{{Name: "x", Type: typ, Dims: dims}, {Name: "y", Type: typ, Dims: dims}}}, width}
}

func (g *floatGraph) with(op string, attributes map[string]any, in ...string) string {
	out := fmt.Sprint("t", len(g.Nodes))
	g.Nodes = append(g.Nodes, &onnx.Node{Op: op, In: in, Out: []string{out}, Attributes: attributes})
	return out
}

func (g *floatGraph) do(op string, in ...string) string { return g.with(op, nil, in...) }

func (g *floatGraph) cast(x string, to onnx.Type) string {
	return g.with("Cast", map[string]any{"to": int(to)}, x)
}

func (g *floatGraph) constant(typ onnx.Type, dims []int, at func(i int) float64) string {
	t := onnx.NewTensor(typ, dims, at)
	t.Name = fmt.Sprint("c", len(g.Initializers))
	g.Initializers = append(g.Initializers, t)
	return t.Name
}

func (g *floatGraph) number(v float64) string {
	return g.constant(onnx.Float, []int{}, func(int) float64 { return v })
}

func (g *floatGraph) list(values ...int) string {
	return g.constant(onnx.Int64, []int{len(values)}, func(i int) float64 { return float64(values[i]) })
}

// show makes outputs of all that a proved value with so many elements is. An infinity or a NaN itself would mark the result.
func (g *floatGraph) show(y string, elements int) []byte {
	y = g.do("Reshape", y, g.list(-1, elements))
	finite := func(v string) string {
		return g.do("Where", g.do("Equal", v, v), g.do("Min", g.do("Max", v, g.number(-0x1p127)), g.number(0x1p127)), g.number(7))
	}
	isNegative := g.do("Less", g.do("Div", g.number(1), y), g.number(0))
	for _, v := range []string{finite(y), finite(g.do("Mul", y, g.number(0.25))), isNegative} {
		g.Outputs = append(g.Outputs, onnx.Value{Name: g.cast(v, onnx.Float), Type: onnx.Float, Dims: []int{onnx.Symbolic, elements}})
	}
	return g.Encode()
}

// A source gives one value of a request, or one weight.
type source = func(r *rand.Rand) float64

// awkwardFloat gives floats with runs of ones and zeros, of every size.
func awkwardFloat(r *rand.Rand) float64 {
	digits := []uint32{r.Uint32(), r.Uint32(), 1<<r.IntN(25) - 1<<r.IntN(24), r.Uint32() << r.IntN(24), uint32(r.IntN(5) - 2), 0}[r.IntN(6)]
	e := []int{127, 120 + r.IntN(14), 100 + r.IntN(36), r.IntN(255), r.IntN(2), 253 + r.IntN(2)}[r.IntN(6)]
	return float64(math.Float32frombits(r.Uint32()<<31 | uint32(e)<<23 | digits&(1<<23-1)))
}

// spread gives floats within so many bits of 1, some with few digits, and a share of zeros.
func spread(bits, zeros float64) source {
	return func(r *rand.Rand) float64 {
		v := []float64{r.NormFloat64(), float64(r.IntN(9) - 4), float64(r.IntN(1<<13)|1) / 4096}[r.IntN(3)]
		if zeros > 0 && r.Float64() < zeros {
			return 0
		} else if v == 0 {
			v = 1
		}
		return float64(float32(math.Ldexp(v, int(bits*(2*r.Float64()-1)))))
	}
}

// judge holds ONNX Runtime to a file's results that are not marked. At least a share of them must be such.
func judge(t *testing.T, j *exacttest.Judge, g *floatGraph, plain []byte, values source, count int, unmarked float64) {
	t.Helper()
	file, err := importer.Exact(plain)
	if err != nil {
		t.Fatal(err)
	}
	m, err := importer.Import(file)
	if err != nil {
		t.Fatal(err)
	}
	card, r := &receipt.Card{Inputs: m.Inputs, Outputs: m.Outputs}, rand.New(rand.NewPCG(1, 2))
	var requests, kept []*receipt.Request
	var codes [][]byte
	for range count {
		request := new(receipt.Request)
		for _, p := range m.Inputs {
			x := receipt.Tensor{Name: p.Name, Datatype: p.Datatype, Shape: p.Shape}
			for range g.width {
				x.Data = append(x.Data, values(r))
			}
			request.Inputs = append(request.Inputs, x)
		}
		if claim, err := card.Quantize(request); err == nil && len(claim.Saturated) == 0 {
			requests, codes = append(requests, request), append(codes, claim.Codes)
		}
	}
	for i, result := range m.Run(codes) {
		if len(card.Saturated(result)) == 0 {
			kept = append(kept, requests[i])
		}
	}
	if float64(len(kept)) < unmarked*float64(count) {
		t.Errorf("only %d of %d results are not marked", len(kept), count)
	}
	j.Add(t, file, m, kept)
}

// special gives a proved input its infinities, NaNs and −0, which no request can have.
func (g *floatGraph) special(name string) string {
	period := map[string]int{"x": 16, "y": 17}[name] // so that each kind of x meets each kind of y
	zeroAt := func(a, b int) string {
		return g.constant(onnx.Float, []int{g.width}, func(i int) float64 { return float64(min(1, (i%period-a)*(i%period-a)*(i%period-b)*(i%period-b))) })
	}
	return g.do("Div", g.do("Mul", g.do("Identity", name), zeroAt(0, 1)), zeroAt(1, 2))
}

// hardCases are arguments whose results are so near a midpoint that the proof needs a nudge for them (package float).
var hardCases = map[string][]float64{
	"Erf": {
		0x1.546418p-28, 0x1.546418p-27, 0x1.546418p-26, 0x1.546418p-25, 0x1.a5f5b8p-20, 0x1.800afap-12,
	},
	"Exp": {
		0x1.efffe2p-20, 0x1.f7ffc2p-19, 0x1.cd3982p-14, 0x1.8d7cb6p-12, 0x1.344e9cp-05, 0x1.b78498p-01, 0x1.cce332p+00, 0x1.036492p+01,
		0x1.97f0f6p+04, 0x1.eef802p+04, -0x1.93813ep-16, -0x1.548c34p-07, -0x1.7acc62p+03, -0x1.b3f43cp+03, -0x1.d2259ap+03,
		-0x1.5ce26ap+06, -0x1.65cf3p+06,
	},
	"Gelu": {
		0x1.7b2176p-22, 0x1.cd90f2p-19, 0x1.6148dep-16, 0x1.051d12p-15, 0x1.9437c4p-14, 0x1.a0e308p-10, 0x1.e1659cp-07, 0x1.a579bp-06,
		0x1.c16d0ep-03, -0x1.7b2176p-22, -0x1.cd90f2p-19, -0x1.051d12p-15, -0x1.9437c4p-14, -0x1.a0e308p-10, -0x1.e1659cp-07,
		-0x1.a579bp-06, -0x1.3e8638p-02, -0x1.aed30ap+02, -0x1.79da74p+03,
	},
	"Gelu by tanh": {
		0x1.7b2176p-22, 0x1.cd90f2p-19, 0x1.6148dep-16, 0x1.051d12p-15, 0x1.9437c4p-14, 0x1.26ef52p-08, 0x1.2e6674p-08, 0x1.fefc24p-08,
		0x1.56d068p-02, 0x1.fa751ap-02, 0x1.0f167p+02, -0x1.7b2176p-22, -0x1.cd90f2p-19, -0x1.051d12p-15, -0x1.9437c4p-14,
		-0x1.26ef52p-08, -0x1.2e6674p-08, -0x1.aa4716p+02,
	},
	"Log": {
		0x1.a6c9aep+00, 0x1.5190cp+78, 0x1.b121a6p+76, 0x1.bacb4ap+25, 0x1.d1309cp+62,
	},
	"Sqrt": {
		0x1.fffffep+01,
	},
	"Sigmoid": {
		0x1p-23, 0x1.8p-22, 0x1.4p-21, 0x1.cp-21, -0x1.8p-23, -0x1.4p-22, -0x1.cp-22, -0x1.2p-21, -0x1.aep-17, -0x1.f6p-17, -0x1.fep-17,
		-0x1.03p-16, -0x1.07p-16, -0x1.250c02p-10, -0x1.acf776p-05, -0x1.2082ep-03, -0x1.5ce26ap+06, -0x1.65cf3p+06,
	},
	"Tanh": {
		0x1.2d5c5cp-06,
	},
}

func TestRuntimesAgreeOnEachOperatorOfFloats(t *testing.T) {
	const width = 16 * 17
	j := exacttest.New(t)
	cases := map[string]func(g *floatGraph, x, y string) string{
		"Gelu by tanh": func(g *floatGraph, x, _ string) string {
			return g.with("Gelu", map[string]any{"approximate": "tanh"}, x)
		},
		"Where":         func(g *floatGraph, x, y string) string { return g.do("Where", g.do("Less", y, g.number(1)), x, y) },
		"adding 0":      func(g *floatGraph, x, _ string) string { return g.do("Add", x, g.number(0)) },
		"less −0":       func(g *floatGraph, x, _ string) string { return g.do("Sub", x, g.number(math.Copysign(0, -1))) },
		"a reciprocal":  func(g *floatGraph, x, y string) string { return g.do("Mul", g.do("Div", g.number(1), x), y) },
		"a third":       func(g *floatGraph, x, _ string) string { return g.do("Pow", x, g.number(float64(float32(1.0/3)))) },
		"a cube":        func(g *floatGraph, x, _ string) string { return g.do("Pow", x, g.number(3)) },
		"a power of 10": func(g *floatGraph, x, _ string) string { return g.do("Pow", g.number(10), x) },
		"a cast to integers": func(g *floatGraph, x, _ string) string {
			return g.cast(g.cast(g.do("Where", g.do("Less", g.do("Abs", x), g.number(1e9)), x, g.number(0)), onnx.Int64), onnx.Float)
		},
		"ReduceMax": func(g *floatGraph, x, y string) string {
			pairs := g.with("Concat", map[string]any{"axis": 2}, g.do("Reshape", x, g.list(-1, width, 1)), g.do("Reshape", y, g.list(-1, width, 1)))
			return g.do("ReduceMax", pairs, g.list(2))
		},
	}
	for _, op := range []string{"Exp", "Log", "Sqrt", "Tanh", "Erf", "Gelu", "Sigmoid", "Neg", "Abs", "Round", "Floor"} {
		cases[op] = func(g *floatGraph, x, _ string) string { return g.do(op, x) }
	}
	for _, op := range []string{"Add", "Sub", "Mul", "Div", "Max", "Min", "Pow"} {
		cases[op] = func(g *floatGraph, x, y string) string { return g.do(op, x, y) }
	}
	for name, f := range cases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g := newFloatGraph(onnx.Float, width)
			values := func(r *rand.Rand) float64 {
				if hard := hardCases[name]; hard != nil && r.IntN(10) == 0 {
					return hard[r.IntN(len(hard))]
				}
				return awkwardFloat(r)
			}
			judge(t, j, g, g.show(f(g, g.special("x"), g.special("y")), width), values, 100, 1)
		})
	}
}

func TestRuntimesAgreeOnEachOperatorOfTheCard(t *testing.T) {
	const width = 64
	j := exacttest.New(t)
	for _, typ := range []onnx.Type{onnx.Float, onnx.Double} {
		for _, op := range []string{"Exp", "Log", "Sqrt", "Div", "Max", "Min", "Where", "Add", "Mul", "Div by nearly −1"} {
			t.Run(fmt.Sprint(op, " of ", typ), func(t *testing.T) {
				t.Parallel()
				g := newFloatGraph(typ, width)
				own := func(v float64) string { return g.constant(typ, []int{}, func(int) float64 { return v }) }
				x := g.do("Mul", g.do("Sub", "x", own(1)), own(-1)) // which is −0 for 1
				in := map[string][]string{"Div": {own(3), x}, "Max": {x, own(0)}, "Min": {own(0), x}, "Where": {g.do("Less", x, own(1)), x, own(2)},
					"Add": {x, own(1e-50)}, "Mul": {x, own(1 + 1e-12)}, "Div by nearly −1": {x, own(-1 - 1e-12)}}[op]
				if in == nil {
					in = []string{x}
				}
				// The quotient shows the sign of a zero, and the difference shows the last bits of a double.
				y := g.do("Div", own(1), g.do(strings.Fields(op)[0], in...))
				parts := []string{g.cast(y, onnx.Float)}
				if typ == onnx.Double {
					parts = append(parts, g.cast(g.do("Sub", y, g.cast(parts[0], onnx.Double)), onnx.Float))
				}
				parts = append(parts, g.cast("y", onnx.Float))
				all := g.do("Identity", g.with("Concat", map[string]any{"axis": 1}, parts...))
				judge(t, j, g, g.show(all, len(parts)*width), func(r *rand.Rand) float64 { return awkwardFloat(r) + 0 }, 100, 1)
			})
		}
	}
}

// ONNX Runtime merges two Casts that both lose digits, even with no optimization. Each value here is just below an integer.
func TestNoRuntimeSkipsARoundingBeforeACast(t *testing.T) {
	const width = 3
	j, tenths := exacttest.New(t), func(i int) float64 { return []float64{0.7, 0.1, 0.9}[i] }
	types := []onnx.Type{onnx.Bool, onnx.Uint8, onnx.Int8, onnx.Int32, onnx.Int64, onnx.Double}
	for name, f := range map[string]func(g *floatGraph, x string) string{
		"a product": func(g *floatGraph, x string) string {
			return g.do("MatMul", x, g.constant(onnx.Float, []int{width, 1}, tenths))
		},
		"a sum": func(g *floatGraph, x string) string {
			return g.do("ReduceSum", g.do("Mul", x, g.constant(onnx.Float, []int{width}, tenths)), g.list(1))
		},
	} {
		for _, first := range types {
			for _, second := range types {
				t.Run(fmt.Sprint(name, "/", first, "/", second), func(t *testing.T) {
					t.Parallel()
					g := newFloatGraph(onnx.Float, width)
					y := g.cast(g.cast(g.cast(f(g, g.do("Min", g.do("Identity", "x"), g.do("Identity", "y"))), first), second), onnx.Float)
					g.Outputs = []onnx.Value{{Name: y, Type: onnx.Float, Dims: []int{onnx.Symbolic, 1}}}
					judge(t, j, g, g.Encode(), func(r *rand.Rand) float64 { return float64(r.IntN(10)) }, 200, 1)
				})
			}
		}
	}
}

func TestRuntimesAgreeOnLongSums(t *testing.T) {
	const k = 6
	j := exacttest.New(t)
	type sum = func(g *floatGraph, x, y string, weights func(dims ...int) string) (result string, elements int)
	sums := map[string]sum{
		"sum": func(g *floatGraph, x, y string, _ func(...int) string) (string, int) {
			return g.do("ReduceSum", g.with("Concat", map[string]any{"axis": 1}, x, y), g.list(1)), 1
		},
		"activations": func(g *floatGraph, x, y string, _ func(...int) string) (string, int) {
			return g.do("MatMul", g.do("Reshape", x, g.list(-1, 2, g.width/2)), g.do("Reshape", y, g.list(-1, g.width/2, 2))), 4
		},
		"weights": func(g *floatGraph, x, y string, weights func(...int) string) (string, int) {
			return g.do("MatMul", g.do("Reshape", g.with("Concat", map[string]any{"axis": 1}, x, y), g.list(-1, 2, g.width)), weights(g.width, k)), 2 * k
		},
	}
	for _, dims := range [][]int{{k}, {1, k}, {2, k}} {
		sums[fmt.Sprint("biases ", dims)] = func(g *floatGraph, x, y string, weights func(...int) string) (string, int) {
			return g.do("Gemm", g.do("Max", x, y), weights(g.width, k), weights(dims...)), k
		}
	}
	sums["some zero biases"] = func(g *floatGraph, x, y string, weights func(...int) string) (string, int) {
		return g.do("Gemm", g.do("Max", x, y), weights(g.width, k), g.constant(onnx.Float, []int{k}, func(i int) float64 { return 0.3 * float64(i%2) })), k
	}
	for name, c := range map[string]struct {
		values, weights source
		unmarked        float64
	}{
		"ordinary":       {spread(0, 0.3), spread(0, 0), 1},
		"sparse weights": {spread(3, 0.5), spread(2, 0.7), 1},
		"no weights":     {spread(3, 0.5), spread(0, 1), 1},
		"uneven":         {spread(40, 0.3), spread(12, 0), 0.9},
		"very uneven":    {spread(100, 0.6), spread(60, 0.5), 0.05},
		"awkward":        {awkwardFloat, awkwardFloat, 0.05},
		"subnormal":      {func(r *rand.Rand) float64 { return float64(float32(spread(9, 0.2)(r) * 0x1p-140)) }, func(r *rand.Rand) float64 { return r.NormFloat64() }, 1},
		"missing values": {func(r *rand.Rand) float64 { return []float64{r.NormFloat64(), math.NaN()}[r.IntN(40)/39] }, spread(0, 0), 0},
	} {
		for kind, sum := range sums {
			for _, n := range []int{2, 14, 1200} {
				if n > 1000 && slices.Contains([]string{"biases [6]", "biases [1 6]"}, kind) {
					continue
				}
				t.Run(fmt.Sprint(name, "/", kind, "/", n), func(t *testing.T) {
					t.Parallel()
					g, r := newFloatGraph(onnx.Float, n), rand.New(rand.NewPCG(3, 4))
					y, elements := sum(g, g.do("Identity", "x"), g.do("Identity", "y"), func(dims ...int) string {
						return g.constant(onnx.Float, dims, func(int) float64 { return c.weights(r) })
					})
					judge(t, j, g, g.show(y, elements), c.values, 20+6000/(n+10), c.unmarked)
				})
			}
		}
	}
}
