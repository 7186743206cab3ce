package synth

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/model/portable"
)

// An Encoder is a transformer of BERT's kind in norm-scaled rows, with the operators that prepare would write and random weights.
// It takes input_ids of the shape [1, n], and gives two scores of the first token.
type Encoder struct {
	Vocabulary, Width, Hidden, Heads, Layers int
	Lengths                                  []int // the classes of length
	Seed                                     uint64
}

// MiniLM has the shape of MiniLM-L6, with 22M parameters.
var MiniLM = Encoder{Vocabulary: 30522, Width: 384, Hidden: 1536, Heads: 12, Layers: 6, Lengths: []int{16, 32, 64, 128, 192, 256, 384, 512}}

// BERT has the shape of BERT-base, with 110M.
var BERT = Encoder{Vocabulary: 30522, Width: 768, Hidden: 3072, Heads: 12, Layers: 12, Lengths: MiniLM.Lengths}

// A ScaledGraph is a file in the operators of package scaled.
type ScaledGraph struct{ onnx.Graph }

// Attributes are a node's.
type Attributes = map[string]any

// Node adds a node, and returns its result. A Fit's exponent has that name and "/e".
func (g *ScaledGraph) Node(op string, a Attributes, in ...string) string {
	n := &onnx.Node{Op: op, Domain: onnx.Scaled, In: in, Out: []string{fmt.Sprint(op, len(g.Nodes))}, Attributes: a}
	if op == "Fit" {
		n.Out = append(n.Out, n.Out[0]+"/e")
	}
	g.Nodes = append(g.Nodes, n)
	return n.Out[0]
}

// Sum adds a Sum.
func (g *ScaledGraph) Sum(equation string, coefficients []int, in ...string) string {
	return g.Node("Sum", Attributes{"equation": equation, "coefficients": coefficients}, in...)
}

// Constant adds a constant, whose values are rounded.
func (g *ScaledGraph) Constant(typ onnx.Type, at func(i int) float64, dims ...int) string {
	t := onnx.NewTensor(typ, dims, func(i int) float64 { return math.Round(at(i)) })
	t.Name, g.Initializers = fmt.Sprint("constant", len(g.Initializers)), append(g.Initializers, t)
	return t.Name
}

// Read adds an input of integers that varies in length.
func (g *ScaledGraph) Read(name string, greatest int) string {
	g.Inputs = append(g.Inputs, onnx.Value{Name: name, Type: onnx.Int64, Dims: []int{1, onnx.Symbolic}, Symbols: []string{"", onnx.LengthAxis}})
	return g.Node("Read", Attributes{"max": greatest}, name)
}

// Write adds an output of so many values.
func (g *ScaledGraph) Write(name, x string, width, exponent int, then string) {
	g.Node("Write", Attributes{"exponent": exponent, "then": then}, x)
	g.Nodes[len(g.Nodes)-1].Out[0] = name
	g.Outputs = append(g.Outputs, onnx.Value{Name: name, Type: onnx.Float, Dims: []int{1, width}})
}

// Generate returns the ONNX file.
func (e Encoder) Generate() []byte {
	g, random := &ScaledGraph{onnx.Graph{Opset: 18, Lengths: e.Lengths}}, rand.New(rand.NewPCG(e.Seed, 3))
	longest, size := slices.Max(e.Lengths), e.Width/e.Heads
	// Each row of the last n axes' values has about some norm. Uniform values can't stray far from it.
	rows := func(norm float64, n int, dims ...int) string {
		most := norm * math.Sqrt(3/float64(onnx.Count(dims[len(dims)-n:])))
		return g.Constant(onnx.Int16, func(int) float64 { return most * float64(random.IntN(1<<16+1)-1<<15) / (1 << 15) }, dims...)
	}
	divide := func(x string, log int) string { return g.Node("Divide", Attributes{"by": 1 << log}, x) }
	ofExponent := func(m string, f func(e int) float64) string {
		return g.Node("Gather", nil, g.Constant(onnx.Int32, f, 16), m+"/e")
	}
	normalize := func(y string) string {
		m := g.Node("Fit", nil, y)
		return g.Node("Normalize", Attributes{"centered": 1}, m, ofExponent(m, func(e int) float64 { return float64(16 - e) }))
	}
	// add returns the normalized sum of a normalization's result, with its gains, and a layer's result for a wide operand.
	add := func(x, wide, equation string, dims ...int) string {
		m := g.Node("Fit", nil, wide)
		q := divide(g.Sum(equation, []int{1, 1 << 14}, rows(24000, len(dims)-1, dims...), m), 15)
		q = g.Sum("oT,o->oT", []int{1}, q, g.Constant(onnx.Int16, func(int) float64 { return float64(32 + random.IntN(32)) }, e.Width))
		by := ofExponent(m, func(e int) float64 { return math.Floor(math.Ldexp(1, min(e-6, 6))) })
		gains := g.Node("Gather", nil, g.Constant(onnx.Int16, func(int) float64 { return float64(4000 + random.IntN(4000)) }, e.Width, 16), m+"/e")
		return normalize(g.Sum("oT,oT+oT,T+o->oT", []int{1, 1, 256}, x, gains, q, by, rows(30000, 1, e.Width)))
	}

	words := g.Node("Gather", nil, rows(2000*math.Sqrt(float64(e.Vocabulary)), 1, e.Width, e.Vocabulary), g.Read("input_ids", e.Vocabulary-1))
	x := normalize(g.Sum("oT+oT->oT", []int{1024, 512}, words, rows(2000*math.Sqrt(float64(longest)), 1, e.Width, longest)))
	hidden := g.Sum("z->KT", []int{0}, g.Constant(onnx.Int16, func(int) float64 { return 0 }, 1))
	powers := g.Constant(onnx.Int16, func(i int) float64 { return 32767 * portable.Exp(-float64(i)/1024) }, 11360)
	last, _ := model.Grid{Finest: 13, Digits: 12}.Run(model.MaxWide)
	runs := int(last) + 1
	for range e.Layers {
		project := func(norm float64, log int) string {
			return divide(g.Sum("hec,cT+he+->heT", []int{1, 1, 1 << (log - 1)}, rows(norm, 1, e.Heads, size, e.Width), x, rows(30000, 1, e.Heads, size)), log)
		}
		scores := g.Sum("heT,heK->hKT", []int{1}, project(16000, 16), project(16000, 16))
		weights := g.Node("Softmax", Attributes{"log": 10}, scores, hidden, powers)
		x = add(x, g.Sum("hKT,heK->heT", []int{1}, weights, project(24000, 17)), "ohe,heT+->oT", e.Width, e.Heads, size)

		gain := float64(100 + random.IntN(100))
		rectifier := g.Constant(onnx.Int32, func(i int) float64 { return gain * float64(max(i-runs, 0)) }, 2*runs)
		sums := g.Sum("oc,cT+o->oT", []int{1, 1}, rows(24000, 1, e.Hidden, e.Width), x, rows(30000, 1, e.Hidden))
		x = add(x, g.Node("Curve", Attributes{"finest": 13, "digits": 12, "first": -runs}, sums, rectifier), "oc,cT+->oT", e.Width, e.Hidden)
	}
	first := g.Constant(onnx.Int16, func(i int) float64 { return float64(1 - min(i, 1)) }, longest)
	pooled := g.Node("Fit", nil, g.Sum("oK,K->oz", []int{2}, x, first))
	g.Write("scores", g.Sum("oc,cz->zo", []int{1}, rows(24000, 1, 2, e.Width), pooled), 2, -24, "")
	return g.Encode()
}
