package synth

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"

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
	g := &encoderGraph{Encoder: e, ScaledGraph: ScaledGraph{onnx.Graph{Opset: 18, Lengths: e.Lengths}}, random: rand.New(rand.NewPCG(e.Seed, 3))}
	longest := slices.Max(e.Lengths)
	words := g.Node("Gather", nil, g.rows(2000*math.Sqrt(float64(e.Vocabulary)), 1, e.Width, e.Vocabulary), g.Read("input_ids", e.Vocabulary-1))
	x := g.normalize(g.Sum("oT+oT->oT", []int{1024, 512}, words, g.rows(2000*math.Sqrt(float64(longest)), 1, e.Width, longest)))
	zero := g.Constant(onnx.Int16, func(int) float64 { return 0 }, 1)
	hidden := g.Sum("z->KT", []int{0}, zero)
	for range e.Layers - 1 {
		x = g.feedForward(g.attend(x, x, hidden, "T"), "T")
	}
	// The last layer has only the first token's query. A softmax that hides the other tokens picks that token, and keeps its norm.
	others := g.Sum("K->Kz", []int{1}, g.Constant(onnx.Int16, func(i int) float64 { return float64(min(i, 1)) }, longest))
	pick := g.Node("Softmax", Attributes{"log": 0}, others, others, g.Constant(onnx.Int16, func(i int) float64 { return float64(1 - i) }, 2))
	x = g.feedForward(g.attend(g.Sum("oK,Kz->oz", []int{1}, x, pick), x, g.Sum("z->Kz", []int{0}, zero), "z"), "z")
	g.Write("scores", g.Sum("oc,cz->zo", []int{1}, g.rows(24000, 1, 2, e.Width), x), 2, -24, "")
	return g.Encode()
}

// An encoderGraph is an Encoder's file so far. Its methods take the letter of the tokens that they compute: T for all, or z for one.
type encoderGraph struct {
	Encoder
	ScaledGraph
	random *rand.Rand
}

// rows adds a constant in which each row of the last n axes' values has about some norm. Uniform values can't stray far from it.
func (g *encoderGraph) rows(norm float64, n int, dims ...int) string {
	most := norm * math.Sqrt(3/float64(onnx.Count(dims[len(dims)-n:])))
	return g.Constant(onnx.Int16, func(int) float64 { return most * float64(g.random.IntN(1<<16+1)-1<<15) / (1 << 15) }, dims...)
}

// between adds a constant whose values are from least to twice that.
func (g *encoderGraph) between(least int, dims ...int) string {
	return g.Constant(onnx.Int16, func(int) float64 { return float64(least + g.random.IntN(least)) }, dims...)
}

func (g *encoderGraph) sum(token, equation string, coefficients []int, in ...string) string {
	return g.Sum(strings.ReplaceAll(equation, "T", token), coefficients, in...)
}

func (g *encoderGraph) divide(x string, log int) string {
	return g.Node("Divide", Attributes{"by": 1 << log}, x)
}

func (g *encoderGraph) ofExponent(m string, f func(e int) float64) string {
	return g.Node("Gather", nil, g.Constant(onnx.Int32, f, 16), m+"/e")
}

func (g *encoderGraph) normalize(y string) string {
	m := g.Node("Fit", nil, y)
	return g.Node("Normalize", Attributes{"centered": 1}, m, g.ofExponent(m, func(e int) float64 { return float64(16 - e) }))
}

// attend returns the normalized sum of x and its attention to all the tokens.
func (g *encoderGraph) attend(x, all, hidden, token string) string {
	size := g.Width / g.Heads
	project := func(x, token string, norm float64, log int) string {
		return g.divide(g.sum(token, "hec,cT+he+->heT", []int{1, 1, 1 << (log - 1)}, g.rows(norm, 1, g.Heads, size, g.Width), x, g.rows(30000, 1, g.Heads, size)), log)
	}
	scores := g.sum(token, "heT,heK->hKT", []int{1}, project(x, token, 16000, 16), project(all, "T", 16000, 16))
	powers := g.Constant(onnx.Int16, func(i int) float64 { return 32767 * portable.Exp(-float64(i)/1024) }, 11360)
	weights := g.Node("Softmax", Attributes{"log": 10}, scores, hidden, powers)
	m := g.Node("Fit", nil, g.sum(token, "hKT,heK->heT", []int{1}, weights, project(all, "T", 24000, 17)))

	q := g.divide(g.sum(token, "ohe,heT+->oT", []int{1, 1 << 14}, g.rows(24000, 2, g.Width, g.Heads, size), m), 15)
	q = g.sum(token, "oT,o->oT", []int{1}, q, g.between(32, g.Width))
	by := g.ofExponent(m, func(e int) float64 { return math.Floor(math.Ldexp(1, min(e-6, 6))) })
	gains := g.Node("Gather", nil, g.between(4000, g.Width, 16), m+"/e")
	return g.normalize(g.sum(token, "oT,oT+oT,T+o->oT", []int{1, 1, 256}, x, gains, q, by, g.rows(30000, 1, g.Width)))
}

// feedForward returns the normalized sum of x and two layers of it. The rectifier between them gives two limbs, and has a curve of its own for a few rows.
func (g *encoderGraph) feedForward(x, token string) string {
	const base, carry = 819, 40 // whose product is about 2^15
	last, _ := model.Grid{Finest: 13, Digits: 13}.Run(model.MaxWide)
	runs, few := int(last)+1, max(1, g.Hidden/64)
	var products []string
	for _, rows := range []int{g.Hidden - few, few} {
		gain := (0.5 + g.random.Float64()/2) * base * base / 2 / float64(runs)
		limbs := g.Constant(onnx.Int16, func(i int) float64 {
			y := gain * float64(max(i%(2*runs)-runs, 0))
			high := math.Round(y / base)
			return []float64{high, y - float64(high*base)}[i/(2*runs)]
		}, 2, 2*runs)
		sums := g.sum(token, "oc,cT+o->oT", []int{1, 1}, g.rows(24000, 1, rows, g.Width), x, g.rows(30000, 1, rows))
		weights := g.rows(24000*math.Sqrt(float64(rows)/float64(g.Hidden)), 1, g.Width, rows)
		products = append(products, weights, g.Node("Curve", Attributes{"finest": 13, "digits": 13, "first": -runs}, sums, limbs))
	}
	both := g.sum(token, "oc,lcT+od,ldT->loT", []int{1, 1}, products...)
	limb := func(which int) string {
		return g.Constant(onnx.Int16, func(i int) float64 { return float64(1 - (i ^ which)) }, 2)
	}
	low := g.divide(g.sum(token, "loT,l+oT,o+->oT", []int{1, 1, 1 << 14}, both, limb(1), x, g.between(200, g.Width)), 15)
	return g.normalize(g.sum(token, "loT,l+oT,o+oT+o->oT", []int{1, 1, carry, 1}, both, limb(0), x, g.between(100, g.Width), low, g.rows(30000, 1, g.Width)))
}
