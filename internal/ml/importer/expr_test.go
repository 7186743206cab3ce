package importer

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
)

// FuzzListedSteps compares the steps of any few functions of a product, which come from
// bounds on intervals, with the codes of its accumulators one by one.
func FuzzListedSteps(f *testing.F) {
	for seed := range uint64(1500) {
		f.Add(seed)
	}
	names := slices.Sorted(maps.Keys(functions))
	f.Fuzz(func(t *testing.T, seed uint64) {
		r := rand.New(rand.NewPCG(seed, 0))
		scale := pick[float32](r, 0.003, 0.1, 0.25, 1, 1)
		terms, text := []*expr{wide(scale)}, fmt.Sprint("0: acc·", scale)
		for range 1 + r.IntN(4) {
			name := pick(r, pick(r, names...), pick(r, names...), pick(r, "Mul", "Div", "Sub", "Pow", "Min", "Max", "Exp"))
			f := functions[name].make(&onnx.Node{})
			args := []*expr{terms[len(terms)-1]}
			text += fmt.Sprintf("; %d: %s", len(terms), name)
			for range functions[name].arity - 1 {
				at, v := r.IntN(len(terms)), pick[float32](r, -2, -1, 0, 0.5, 1, 3)
				arg, word := terms[at], fmt.Sprint(" #", at)
				if r.IntN(2) == 0 {
					arg, word = &expr{kind: literal, values: []float32{v}}, fmt.Sprint(" ", v)
				}
				args, text = append(args, arg), text+word
			}
			if len(args) > 1 && r.IntN(2) == 0 {
				slices.Reverse(args)
				text += " (reversed)"
			}
			terms = append(terms, &expr{kind: call, function: &f, args: args})
		}
		checkListed(t, text, terms[len(terms)-1], quantization{scale: pick[float32](r, 0.01, 0.3), zero: 90, typ: onnx.Uint8}, -r.Int32N(300), r.Int32N(300))
	})
}

// 0·tanh(∞·acc) is zero at both ends of any range around zero, and NaN there.
func TestListedStepsKeepALoneNaN(t *testing.T) {
	apply := func(name string, args ...*expr) *expr {
		f := functions[name].make(&onnx.Node{})
		return &expr{kind: call, function: &f, args: args}
	}
	number := func(v float64) *expr { return &expr{kind: literal, values: []float32{float32(v)}} }
	x := wide(1)
	checkListed(t, "0·tanh(∞·acc)", apply("Mul", number(0), apply("Tanh", apply("Mul", number(infinity), x))), quantization{scale: 1, zero: 90, typ: onnx.Uint8}, -5, 5)
}

func checkListed(t *testing.T, text string, e *expr, q quantization, lo, hi int32) {
	p := compile(e)
	steps, err := p.steps(0, tensor.Range{Lo: int64(lo), Hi: int64(hi)}, q, new(atomic.Int64))
	if err != nil {
		t.Fatal(text, err)
	}
	for acc := lo; acc <= hi; acc++ {
		v, s := p.run(0, [2]int32{acc}), steps[model.FindStep(steps, acc)]
		if q.quantize(v) != s.Value {
			t.Fatalf("%s: %d gives %v, and is in the step %v", text, acc, v, s)
		}
	}
}

func wide(scale float32) *expr { return &expr{kind: accumulated, scales: []float32{scale}} }
