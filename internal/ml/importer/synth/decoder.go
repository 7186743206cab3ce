package synth

import (
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/model/portable"
)

// A Decoder is a transformer of Llama's shape in norm-scaled rows, with random weights: grouped queries, a causal mask, a gated layer and
// no biases. Its positions are a table, and not rotations. It takes input_ids of the shape [1, n], and gives two scores of all the tokens.
type Decoder struct {
	Vocabulary, Width, Hidden, Layers int
	Heads, Groups                     int   // the queries' heads, and the keys'
	Lengths                           []int // the classes of length
	Seed                              uint64
}

// These have the shapes of SmolLM2-135M, TinyLlama-1.1B and Llama-2 7B, without a last layer over the vocabulary. The second has two more layers
// in its place.
var (
	Llama135M = Decoder{Vocabulary: 49152, Width: 576, Hidden: 1536, Layers: 30, Heads: 9, Groups: 3, Lengths: []int{128}}
	Llama1B   = Decoder{Vocabulary: 32000, Width: 2048, Hidden: 5632, Layers: 24, Heads: 32, Groups: 4, Lengths: []int{128}}
	Llama7B   = Decoder{Vocabulary: 32000, Width: 4096, Hidden: 11008, Layers: 32, Heads: 32, Groups: 32, Lengths: []int{128}}
)

// File returns the ONNX file. Its weights are computed as they are read, so it takes no memory.
func (d Decoder) File() onnx.File {
	g, random := &ScaledGraph{onnx.Graph{Opset: 18, Lengths: d.Lengths}}, rand.New(rand.NewPCG(d.Seed, 4))
	longest, size, each := slices.Max(d.Lengths), d.Width/d.Heads, d.Heads/d.Groups
	// Each row of the last n axes' values has about some norm.
	rows := func(norm float64, n int, dims ...int) string {
		weights := uniform{random.Uint64(), int64(norm * math.Sqrt(3/float64(onnx.Count(dims[len(dims)-n:]))))}
		t := onnx.NewTensorApart(onnx.Int16, dims, io.NewSectionReader(weights, 0, 2*int64(onnx.Count(dims))))
		t.Name, g.Initializers = fmt.Sprint("constant", len(g.Initializers)), append(g.Initializers, t)
		return t.Name
	}
	rounded := func(equation string, log int, in ...string) string {
		return g.Node("Divide", Attributes{"by": 1 << log}, g.Sum(equation, []int{1, 1 << (log - 1)}, in...))
	}
	ofExponent := func(m string, f func(e int) float64) string {
		return g.Node("Gather", nil, g.Constant(onnx.Int32, f, 16), m+"/e")
	}
	normalize := func(y string) string {
		m := g.Node("Fit", nil, y)
		return g.Node("Normalize", Attributes{"centered": 0}, m, ofExponent(m, func(e int) float64 { return float64(16 - e) }))
	}
	// add returns the normalized sum of the stream and a layer's result for a wide operand.
	add := func(x, wide, equation string, dims ...int) string {
		return normalize(g.Sum("oT+oT->oT", []int{4096, 1024}, x, rounded(equation, 15, rows(24000, len(dims)-1, dims...), g.Node("Fit", nil, wide))))
	}

	words := g.Node("Gather", nil, rows(2000*math.Sqrt(float64(d.Vocabulary)), 1, d.Width, d.Vocabulary), g.Read("input_ids", d.Vocabulary-1))
	x := normalize(g.Sum("oT+oT->oT", []int{1024, 512}, words, rows(2000*math.Sqrt(float64(longest)), 1, d.Width, longest)))
	later := g.Sum("KT->KT", []int{1}, g.Constant(onnx.Int16, func(i int) float64 { return float64(min(max(i/longest-i%longest, 0), 1)) }, longest, longest))
	powers := g.Constant(onnx.Int16, func(i int) float64 { return 32767 * portable.Exp(-float64(i)/1024) }, 11360)
	last, _ := model.Grid{Finest: 15, Digits: 10}.Run(model.MaxWide)
	runs := int(last) + 1
	gate := g.Constant(onnx.Int16, func(i int) float64 { return 32000 * float64(max(i-runs, 0)) / float64(runs) }, 2*runs)
	for range d.Layers {
		queries := rounded("gqec,cT+->gqeT", 16, rows(16000, 1, d.Groups, each, size, d.Width), x)
		keys := rounded("gec,cT+->geT", 16, rows(16000, 1, d.Groups, size, d.Width), x)
		values := rounded("gec,cT+->geT", 17, rows(24000, 1, d.Groups, size, d.Width), x)
		weights := g.Node("Softmax", Attributes{"log": 10}, g.Sum("gqeT,geK->gqKT", []int{1}, queries, keys), later, powers)
		x = add(x, g.Sum("gqKT,geK->gqeT", []int{1}, weights, values), "ogqe,gqeT+->oT", d.Width, d.Groups, each, size)

		gates := g.Node("Curve", Attributes{"finest": 15, "digits": 10, "first": -runs}, g.Sum("oc,cT->oT", []int{1}, rows(24000, 1, d.Hidden, d.Width), x), gate)
		up := rounded("oc,cT+->oT", 15, rows(24000, 1, d.Hidden, d.Width), x)
		x = add(x, g.Sum("oT,oT->oT", []int{1}, gates, up), "oc,cT+->oT", d.Width, d.Hidden)
	}
	pooled := g.Node("Fit", nil, g.Sum("oK->oz", []int{2}, x))
	g.Write("scores", g.Sum("oc,cz->zo", []int{1}, rows(24000, 1, 2, d.Width), pooled), 2, -24, "")
	return g.File()
}

// uniform is an endless list of int16 from -most to most, in which each is a hash of its place.
type uniform struct {
	seed uint64
	most int64
}

func (u uniform) ReadAt(to []byte, offset int64) (int, error) {
	for i := range to {
		at := uint64(offset) + uint64(i)
		h := (u.seed + at/2) * 0x9e3779b97f4a7c15 // the steps of SplitMix64
		h = (h ^ h>>30) * 0xbf58476d1ce4e5b9
		h = (h ^ h>>27) * 0x94d049bb133111eb
		to[i] = byte((int64(h>>32)*(2*u.most+1)>>32 - u.most) >> (at % 2 * 8))
	}
	return len(to), nil
}
