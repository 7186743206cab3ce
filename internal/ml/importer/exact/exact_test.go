package exact_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/importer/exact"
	"github.com/sliceproof/sliceproof/internal/ml/importer/exact/exacttest"
	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/model/programs"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
	"github.com/sliceproof/sliceproof/receipt"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// add gives the judge the exact graph of a model with one input, which no file was compiled to. batch is the input's first dimension.
func add(t *testing.T, judge *exacttest.Judge, m *model.Model, typ onnx.Type, batch int, rows [][]float64) {
	x := m.Inputs[0]
	source := &onnx.Graph{Opset: 18, Inputs: []onnx.Value{{Name: x.Name, Type: typ, Dims: []int{batch, x.Width()}}}}
	for _, y := range m.Outputs {
		source.Outputs = append(source.Outputs, onnx.Value{Name: y.Name})
	}
	graph, err := exact.Graph(m, source, math.MaxInt32)
	must(t, err)
	written, err := onnx.WriteExact(onnx.FileOf(source.Encode()), graph)
	must(t, err)
	file, err := onnx.ReadAll(written)
	must(t, err)
	var requests []*receipt.Request
	for _, row := range rows {
		requests = append(requests, &receipt.Request{Inputs: []receipt.Tensor{{Name: x.Name, Datatype: x.Datatype, Shape: x.Shape, Data: row}}})
	}
	judge.Add(t, file, m, requests)
}

func TestEveryOpIsExact(t *testing.T) {
	t.Parallel()
	judge, models := exacttest.New(t), programs.Awkward()
	for seed := range uint64(100) {
		models[fmt.Sprint("random ", seed)] = programs.Random(seed, 12)
	}
	for seed := range uint64(20) {
		models[fmt.Sprint("forest ", seed)] = programs.Forest(seed, 1+2*int(seed))
	}
	models["products beyond a double"] = hugeProducts()
	for name, m := range models {
		t.Run(name, func(t *testing.T) {
			var rows [][]float64
			for _, codes := range programs.Inputs(m, 40, 1) {
				row := make([]float64, len(codes))
				for i, code := range codes {
					row[i] = float64(code)
				}
				rows = append(rows, row)
			}
			add(t, judge, m, onnx.Uint8, onnx.Symbolic, rows)
		})
	}
}

// awkward are the numbers at which IEEE 754's operations, and runtimes' shortcuts, have special cases.
var awkward = []float64{
	0, math.Copysign(0, -1), 1, -1, 2, 3, 0.5, -0.5, 1.5, 2.5, -2.5, 0.1, 1000, 199.5, -201, math.Sqrt2, math.Nextafter(math.Sqrt2, 0), 1 + 0x1p-24, 1 + 0x1p-52,
	0x1p-126, 0x1p-149, 0x1p-150, -0x1p-1022, 5e-324, math.MaxFloat32, -0x1p128, math.MaxFloat64, -math.MaxFloat64, 0x1p52 - 0.5, math.NaN(),
}

func draw(r *rand.Rand, n int, mayBeNaN bool) []float64 {
	values := make([]float64, n)
	for i := range values {
		values[i] = awkward[r.IntN(len(awkward))]
		if r.IntN(3) == 0 || math.IsNaN(values[i]) && !mayBeNaN {
			values[i] = r.NormFloat64() * math.Pow(10, float64(r.IntN(5)-2))
		}
	}
	return values
}

// randomStages turns a vector of some width into another, in which every stage's result can be seen, and the sign of each zero.
func randomStages(r *rand.Rand, width, count int) (stages []receipt.Stage) {
	push := func(s receipt.Stage) int { stages = append(stages, s); return len(stages) }
	results := []int{0}
	for range count {
		oneOf := func(ops ...string) string { return ops[r.IntN(len(ops))] }
		earlier := func() int { return results[r.IntN(len(results))] }
		s := receipt.Stage{In: []int{earlier()}, Double: r.IntN(2) == 0}
		switch r.IntN(9) {
		case 0, 1:
			s.Op = oneOf("Copy", "Abs", "Round", "Trunc", "Floor", "Sqrt", "Exp", "Log")
		case 2, 3:
			s.Op, s.In = oneOf("Add", "Sub", "Mul", "Div", "Max", "Min", "Less", "Equal"), append(s.In, earlier())
		case 4:
			s.Op, s.Values, s.Group = oneOf("Add", "Sub", "Mul", "Div", "Max", "Min"), draw(r, min(width, 1+2*r.IntN(2)), false), min(width, r.IntN(3))
		case 5:
			s.Op, s.In = "Where", append(s.In, earlier(), earlier())
		case 6:
			s.Op, s.Values = oneOf("Label", "Find"), slices.Sorted(slices.Values(draw(r, 1+r.IntN(9), false)))
		case 7:
			s.Op, s.Group = oneOf("Softmax", "LogSoftmax", "ArgMax", "Sum"), min(width, []int{0, 2, 3}[r.IntN(3)])
			s = receipt.Stage{Op: "Add", In: []int{push(s), earlier()}, Double: true}
		case 8: // what an optimizer would make one quotient of
			one := push(receipt.Stage{Op: "Constant", Values: []float64{1}, Double: true})
			s.Op, s.In = "Mul", []int{push(receipt.Stage{Op: "Div", In: []int{one, earlier()}, Double: true}), earlier()}
		}
		results = append(results, push(s))
	}
	all := push(receipt.Stage{Op: "Concat", In: results, Double: true})
	one := push(receipt.Stage{Op: "Constant", Values: []float64{1}, Double: true})
	reciprocals := push(receipt.Stage{Op: "Div", In: []int{one, all}, Double: true})
	push(receipt.Stage{Op: "Concat", In: []int{all, reciprocals}, Double: true})
	return stages
}

// ofReading returns a model whose output is the codes of one reading.
func ofReading(t *testing.T, width int, r receipt.Reading) *model.Model {
	inputs := []receipt.Port{{Name: "x", Datatype: "FP64", Shape: []int{1, width}, Readings: []receipt.Reading{r}}}
	maker := programs.NewMaker(0)
	codes := maker.Input(receipt.Width(inputs))
	m := maker.Finish([]model.TensorID{codes}, maker.Linear(codes, -1, 255))
	m.Inputs = inputs
	must(t, receipt.CheckPorts(m.Inputs, m.Outputs))
	return m
}

// A key of 8 bytes shows every bit of a double.
func TestEveryStageIsExact(t *testing.T) {
	t.Parallel()
	judge := exacttest.New(t)
	for seed := range uint64(120) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			// Only with a fixed batch and one value can an optimizer see a stage's constant as one number.
			r, width, batch := rand.New(rand.NewPCG(seed, 0)), []int{1, 6, 24}[seed%3], []int{1, onnx.Symbolic}[seed%2]
			m := ofReading(t, width, receipt.Reading{Stages: randomStages(r, width, 10), Key: []int{8, 8, 8, 8, 4}[seed%5]})
			add(t, judge, m, onnx.Double, batch, slices.Collect(slices.Chunk(draw(r, 100*width, true), width)))
		})
	}
}

func TestEveryReadingIsExact(t *testing.T) {
	t.Parallel()
	judge := exacttest.New(t)
	for name, reading := range map[string]receipt.Reading{
		"bytes": {Scale: 0.1, Zero: 128}, "three digits": {Scale: 0.003, Zero: 70000, Max: 200000}, "halves": {Scale: 1, Zero: 3, Max: 9},
		"rows": {Rows: 300}, "integers": {Zero: 2, Max: 2000, Columns: []int{0, 0}},
	} {
		t.Run(name, func(t *testing.T) {
			add(t, judge, ofReading(t, 1, reading), onnx.Double, onnx.Symbolic, slices.Collect(slices.Chunk(draw(rand.New(rand.NewPCG(1, 0)), 2000, true), 1)))
		})
	}
}

func TestOutputsOfStagesAreExact(t *testing.T) {
	t.Parallel()
	judge := exacttest.New(t)
	for seed := range uint64(20) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			const width, count = 6, 10
			r, m := rand.New(rand.NewPCG(seed, 1)), ofReading(t, width, receipt.Reading{Scale: 1, Zero: 250})
			stages, shape := randomStages(r, width, count), []int{1, 2 * width * (count + 1)}
			m.Outputs = []receipt.Port{
				{Name: "y", Datatype: "FP32", Shape: shape, Codes: width, Stages: stages},
				{Name: "z", Datatype: "FP64", Shape: shape, Joined: true, Stages: stages},
				{Name: "words", Datatype: "BYTES", Shape: shape, Joined: true, Stages: stages, Vocabulary: []string{"no", "yes"}},
			}
			must(t, receipt.CheckPorts(m.Inputs, m.Outputs))
			add(t, judge, m, onnx.Double, onnx.Symbolic, slices.Collect(slices.Chunk(draw(r, 100*width, false), width)))
		})
	}
}

// hugeProducts computes u·v − u·(v − 1), whose products have 60 bits.
func hugeProducts() *model.Model {
	m := programs.NewMaker(0)
	x := m.Input(8)
	u := m.Linear(x, 1<<22+1, 1)
	product := func(coef int64, v model.TensorID) tensor.Term {
		return tensor.Term{Coef: coef, Summed: []int{8}, Factors: []tensor.View{tensor.At(u, 1), tensor.At(v, 1)}}
	}
	step := m.Table(x, func(x int32) int32 { return x & 1 })
	v := m.Sum(m.Shape(x), tensor.Times(1, m.Whole(u)), tensor.Times(-1, m.Whole(step)))
	// The terms with 2^22 cancel too, which leaves the sum of x + 1 over the odd x.
	rest := tensor.Term{Coef: -1 << 22, Summed: []int{8}, Factors: []tensor.View{tensor.At(x, 1), tensor.At(step, 1)}}
	return m.Finish([]model.TensorID{x}, m.BoundedSum(tensor.Range{Hi: 8 * 256}, tensor.Shape{1}, product(1, u), product(-1, v), rest))
}
