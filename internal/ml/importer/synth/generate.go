package synth

import (
	"fmt"
	"math"
	"math/rand/v2"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
)

// samples is how many claims calibrate each layer.
const samples = 128

// Generate returns the model's ONNX file. It panics unless s.Check passes.
func Generate(s Spec) []byte {
	if err := s.Check(); err != nil {
		panic("synth: " + err.Error())
	}
	g := &generator{random: rand.NewPCG(s.Seed, 0), graph: onnx.Graph{
		Opset:   17,
		Inputs:  []onnx.Value{{Name: InputName, Type: onnx.Float, Dims: []int{onnx.Symbolic, s.Inputs}}},
		Outputs: []onnx.Value{{Name: OutputName, Type: onnx.Float, Dims: []int{onnx.Symbolic, s.Outputs}}},
	}}
	x := g.input(s.Inputs)
	var skip *activation
	for i, l := range s.layers() {
		name := fmt.Sprintf("layer%d", i)
		switch l.role {
		case trunk, opens:
			// With its zero point at the least code, quantizing is the Relu.
			skip, x = x, g.dense(name, x, l.width, 4.0/255, 0)
		case closes:
			x = g.add(name+"_sum", skip, g.dense(name, x, l.width, 8.0/255, 128))
		case scores:
			x = g.dense(name, x, l.width, 8.0/255, 128)
		}
	}
	y := g.activation("probability", 1.0/256, 0, nil)
	g.node("QLinearSigmoid", onnx.Microsoft, y.name, append(x.operands(), y.operands()[1:]...)...)
	g.node("DequantizeLinear", "", OutputName, y.operands()...)
	return g.graph.Encode()
}

// A generator writes the graph, and runs the samples through it as it goes.
//
// A product that meets a sum is converted first, so that no processor fuses them.
type generator struct {
	random *rand.PCG
	graph  onnx.Graph
}

// An activation is of uint8, with its codes for the samples.
type activation struct {
	name  string
	scale float32
	zero  uint8
	codes *model.Matrix
}

func (t *activation) operands() []string {
	return []string{t.name, t.name + "_scale", t.name + "_zero"}
}

func (t *activation) value(i int) float32 {
	return float32(float32(int(t.codes.Codes[i])-int(t.zero)) * t.scale)
}

func (t *activation) set(i int, v float32) {
	t.codes.Codes[i] = uint8(min(max(math.RoundToEven(float64(v/t.scale))+float64(t.zero), 0), 255))
}

func (g *generator) activation(name string, scale float32, zero uint8, codes *model.Matrix) *activation {
	g.constant(name+"_scale", onnx.Float, nil, func(int) float64 { return float64(scale) })
	g.constant(name+"_zero", onnx.Uint8, nil, func(int) float64 { return float64(zero) })
	return &activation{name, scale, zero, codes}
}

func (g *generator) constant(name string, typ onnx.Type, dims []int, at func(i int) float64) string {
	t := onnx.NewTensor(typ, dims, at)
	t.Name = name
	g.graph.Initializers = append(g.graph.Initializers, t)
	return name
}

func (g *generator) node(op, domain, out string, in ...string) *onnx.Node {
	n := &onnx.Node{Name: out + "_" + op, Op: op, Domain: domain, In: in, Out: []string{out}}
	g.graph.Nodes = append(g.graph.Nodes, n)
	return n
}

func (g *generator) input(width int) *activation {
	x := g.activation("input", 6.0/255, 128, model.NewMatrix(width, samples))
	for i := range x.codes.Codes {
		x.set(i, normal(g.random))
	}
	g.node("QuantizeLinear", "", x.name, InputName, x.name+"_scale", x.name+"_zero")
	return x
}

// dense adds a layer of random weights. Each channel's scale and bias give it a
// deviation near 1 and a mean near 0, as a folded batch normalization would.
func (g *generator) dense(name string, x *activation, width int, scale float32, zero uint8) *activation {
	fanIn := x.codes.Width
	weights := make([]int16, width*fanIn)
	for i := range weights {
		// Seven bits, or ONNX Runtime's sums would saturate on older processors.
		bits := g.random.Uint64()
		weights[i] = int16(bits&63) - int16(bits>>6&63)
	}
	y := g.activation(name, scale, zero, model.NewMatrix(width, samples))
	acc := multiply(weights, x.codes)

	scales, bias := make([]float32, width), make([]float64, width)
	for c := range width {
		sums := acc[c*samples:][:samples]
		mean, deviation := moments(sums)
		unit := float32((1 + normal(g.random)/10) / float32(max(1, deviation))) // an accumulator's worth
		shift := math.Round(float64(deviation*float64(normal(g.random)/5)) - mean)
		for k, sum := range sums {
			y.set(c*samples+k, float32(float64(sum)+shift)*unit)
		}
		rowSum := 0
		for _, w := range weights[c*fanIn:][:fanIn] {
			rowSum += int(w)
		}
		scales[c], bias[c] = unit/x.scale, shift+float64(rowSum*int(x.zero))
	}

	in := append(x.operands(),
		g.constant(name+"_weights", onnx.Int8, []int{width, fanIn}, func(i int) float64 { return float64(weights[i]) }),
		g.constant(name+"_weights_scale", onnx.Float, []int{width}, func(c int) float64 { return float64(scales[c]) }),
		g.constant(name+"_weights_zero", onnx.Int8, []int{width}, func(int) float64 { return 0 }),
		g.constant(name+"_bias", onnx.Int32, []int{width}, func(c int) float64 { return bias[c] }),
	)
	g.node("QGemm", onnx.Microsoft, name, append(in, y.operands()[1:]...)...).Attributes = map[string]any{"transB": 1}
	return y
}

// multiply returns each channel's accumulator for each sample.
func multiply(weights []int16, x *model.Matrix) []int32 {
	width := len(weights) / x.Width
	operands := []*tensor.Array{
		tensor.Shorts(tensor.Shape{width, x.Width}, weights), {Shape: tensor.Shape{x.Width}, Rows: x.Rows, Bytes: x.Codes},
	}
	product := tensor.Term{Coef: 1, Summed: []int{x.Width}, Factors: []tensor.View{tensor.At(0, 0, 1), tensor.At(1, 1)}}
	acc := tensor.NewArray(tensor.Heap, tensor.Shape{width}, x.Rows, tensor.Int32)
	tensor.Sum(acc, []tensor.Term{product}, func(t tensor.ID) *tensor.Array { return operands[t] })
	return acc.Ints
}

func moments(values []int32) (mean, deviation float64) {
	var sum, squares float64
	for _, v := range values {
		sum += float64(v)
	}
	mean = float64(sum / float64(len(values)))
	for _, v := range values {
		squares += float64((float64(v) - mean) * (float64(v) - mean))
	}
	return mean, math.Sqrt(squares / float64(len(values)))
}

// add adds a residual connection, whose codes span the samples' sums.
func (g *generator) add(name string, a, b *activation) *activation {
	lo, hi := float32(-1), float32(1)
	for i := range a.codes.Codes {
		sum := a.value(i) + b.value(i)
		lo, hi = min(lo, sum), max(hi, sum)
	}
	scale := (hi - lo) / 255
	y := g.activation(name, scale, uint8(-lo/scale), model.NewMatrix(a.codes.Width, samples))
	for i := range y.codes.Codes {
		y.set(i, a.value(i)+b.value(i))
	}
	g.node("QLinearAdd", onnx.Microsoft, name, append(append(a.operands(), b.operands()...), y.operands()[1:]...)...)
	return y
}
