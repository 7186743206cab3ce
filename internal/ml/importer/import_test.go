package importer

import (
	"errors"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/importer/importertest"
	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/model/programs"
	"github.com/sliceproof/sliceproof/receipt"
)

func TestImportSaysWhatIsWrong(t *testing.T) {
	type g = *testGraph
	for want, build := range map[string]func(g) string{
		"float model, which must be prepared first: give the float model to Python's sliceproof.prepare": func(g g) string {
			return g.node("Softmax", g.node("MatMul", g.input(onnx.Float, 1, 3), g.tensor(onnx.Float, []int{3, 2}, 1)))
		},
		`node "myLRN" (LRN): this operator is not supported: give the float model`: func(g g) string { return g.node("LRN", g.x()) },
		"calibrates on the huge constant of an attention mask":                     func(g g) string { return g.product(g.fake(g.node("Softmax", g.fake(g.x(), 39)), 0.1)) },
		"only along the last axis, at the end":                                     func(g g) string { return g.product(g.fake(g.node("LogSoftmax", g.x()), 0.1)) },
		"a label for each":                                                         func(g g) string { return g.node("ZipMap", g.x()) },
		"its indices are computed by the model, and could be out of range": func(g g) string {
			return g.node("Gather", g.weights(2, 3), g.with("ArgMax", map[string]any{"axis": 1}, g.x()))
		},
		"only a Clip and adding a small constant": func(g g) string {
			return g.node("Gather", g.weights(9, 3), g.node("Sub", g.input(onnx.Int64, 1, 1), g.ints(1<<24+1)))
		},
		"an embedding that was not quantized": func(g g) string {
			return g.fake(g.node("Add", g.x(), g.node("Gather", g.tensor(onnx.Float, []int{9, 3}, 1), g.input(onnx.Int64, 1))), 1)
		},
		"(PRelu): it would widen its first input": func(g g) string { return g.fake(g.node("PRelu", g.float(-1), g.x()), 1) },
		"(Gemm): it would widen its first input": func(g g) string {
			return g.fake(g.node("Gemm", g.x(), g.weights(3, 3), g.tensor(onnx.Float, []int{1, 1, 3}, 1)), 1)
		},
		"its list of axes is empty": func(g g) string { return g.node("Squeeze", g.x(), g.ints()) },
		"it must have a batch of vectors": func(g g) string {
			return g.with("Scaler", map[string]any{"offset": []float32{1, 2}, "scale": []float32{3, 4}}, g.fake(g.input(onnx.Float, 1, 2, 2), 1))
		},
		"it overflows": func(g g) string {
			return g.node("Max", g.input(onnx.Int8, 1, 3), g.node("Neg", g.tensor(onnx.Int8, nil, -128)))
		},
		"a cast to integers that may overflow": func(g g) string {
			narrow := g.with("Cast", map[string]any{"to": int(onnx.Int32)}, g.input(onnx.Int64, 1, 3))
			return g.fake(g.with("Cast", map[string]any{"to": int(onnx.Float)}, narrow), 1)
		},
		"its output is empty":          func(g g) string { return g.node("Slice", g.x(), g.ints(2), g.ints(1), g.ints(1)) },
		`node "myEvil\nOp" (Evil\nOp)`: func(g g) string { return g.node("Evil\nOp", g.x()) },
		`(Gather): its indices must be int64`: func(g g) string {
			return g.node("Gather", g.weights(9, 3), g.input(onnx.Uint8, 1, 1))
		},
		"dynamic and weight-only quantization": func(g g) string { return g.node("DynamicQuantizeLinear", g.input(onnx.Float, 1, 3)) },
		"its weights are not quantized":        func(g g) string { return g.node("MatMul", g.x(), g.tensor(onnx.Float, []int{3, 2}, 1)) },
		"its input is not quantized":           func(g g) string { return g.product(g.node("Tanh", g.x())) },
		"the shapes [1 3] and [4 2] can't be":  func(g g) string { return g.node("MatMul", g.x(), g.weights(4, 2)) },
		"a scale for each input": func(g g) string {
			w := g.with("DequantizeLinear", map[string]any{"axis": 0}, g.tensor(onnx.Int8, []int{3, 3}, 1), g.tensor(onnx.Float, []int{3}, 1, 2))
			return g.node("MatMul", g.x(), w)
		},
		"quantize activations per tensor": func(g g) string { return g.node("QuantizeLinear", g.x(), g.tensor(onnx.Float, []int{3}, 1, 2)) },
		"its activations are int32":       func(g g) string { return g.node("QuantizeLinear", g.x(), g.float(1), g.tensor(onnx.Int32, nil, 0)) },
		"blocked quantization": func(g g) string {
			return g.with("QuantizeLinear", map[string]any{"block_size": 2}, g.x(), g.float(1))
		},
		"holds NaN":                          func(g g) string { return g.fake(g.x(), nan) },
		"the scale 0, which":                 func(g g) string { return g.fake(g.x(), 0) },
		"the scale +Inf, which":              func(g g) string { return g.fake(g.x(), infinity) },
		"overflows float32":                  func(g g) string { return g.fake(g.product(g.x()), 1e-44) },
		"a float that was never quantized":   func(g g) string { return g.product(g.x()) },
		"it can be infinite or NaN":          func(g g) string { return g.node("Log", g.x()) },
		"a product that was not quantized":   func(g g) string { return g.fake(g.node("Add", g.product(g.x()), g.x()), 1) },
		"more than two tensors":              func(g g) string { return g.fake(g.node("Sum", g.x(), g.x(), g.x()), 1) },
		"too irregular":                      func(g g) string { return g.fake(g.node("Sin", g.node("Mul", g.product(g.x()), g.float(99))), 0.1) },
		"before it quantizes it, with Tanh":  func(g g) string { return g.fake(g.node("Tanh", g.input(onnx.Float, 1, 3)), 1) },
		`input "x0": its shape is left open`: func(g g) string { return g.input(onnx.Uint8, 1, onnx.Symbolic) },
		`input "x0": it is uint16`:           func(g g) string { g.input(onnx.Uint16, 1, 3); return g.x() },
		`it quantizes int64 values`:          func(g g) string { return g.fake(g.input(onnx.Int64, 1, 3), 1) },
		"not computed from the inputs":       func(g g) string { g.x(); return g.tensor(onnx.Int8, nil, 1) },
		`nothing defines "ghost"`:            func(g g) string { return g.node("Add", g.x(), "ghost") },
		`"t0" depends on itself`:             func(g g) string { return g.node("Relu", "t0") },
		"which overflows 32 bits": func(g g) string {
			bias := g.node("DequantizeLinear", g.tensor(onnx.Int32, []int{3}, math.MaxInt32), g.float(0.001))
			return g.fake(g.node("Tanh", g.node("Add", g.product(g.x()), bias)), 1)
		},
		"(Softmax): its input is a product with the scale 0": func(g g) string {
			return g.fake(g.node("Softmax", g.with("Gemm", map[string]any{"alpha": float32(0)}, g.x(), g.weights(3, 3))), 0.01)
		},
		"(ArgMax): its input is a product with the scale +Inf": func(g g) string {
			y := g.with("Gemm", map[string]any{"alpha": float32(3e38)}, g.fake(g.x(), 1000), g.weights(3, 3))
			return g.with("ArgMax", map[string]any{"axis": 1}, y)
		},
		"2^28 apart": func(g g) string {
			return g.fake(g.node("MatMul", g.fake(g.input(onnx.Float, 1, 20000), 1), g.weights(20000, 1)), 1)
		},
	} {
		var g testGraph
		if _, err := Import(g.file(build(&g))); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v\nwant %s", err, want)
		}
	}
}

func TestEveryUnsupportedNodeIsListedOnce(t *testing.T) {
	var g testGraph
	x := g.x()
	g.node("Unused", x)
	for range 7 {
		x = g.fake(g.node("LRN", x), 1)
	}
	_, err := Import(g.file(x))
	unsupported, ok := errors.AsType[*UnsupportedError](err)
	if !ok || len(unsupported.Nodes) != 7 || !strings.HasSuffix(err.Error(), `" (LRN) and 2 more`) {
		t.Errorf("got %v", err)
	}
}

func TestNodesAfterOneThatWasLeftInFloatsAreStillChecked(t *testing.T) {
	var g testGraph
	x := g.x()
	for range 3 {
		x = g.node("MatMul", g.node("Tanh", x), g.tensor(onnx.Float, []int{3, 3}, 1))
	}
	_, err := Import(g.file(x))
	unsupported, ok := errors.AsType[*UnsupportedError](err)
	if !ok || len(unsupported.Nodes) != 3 {
		t.Errorf("got %v", err)
	}
}

// scikit-learn's classifiers end so, unless they are told not to.
func TestStringLabelsAndZipMap(t *testing.T) {
	var g testGraph
	names := []string{"fraud", "honest", "unknown"}
	g.Initializers = append(g.Initializers, &onnx.Tensor{Name: "classes", Type: onnx.String, Dims: []int{3}, Strings: names})
	p := g.node("Softmax", g.x())
	label := g.node("Reshape", g.node("ArrayFeatureExtractor", "classes", g.with("ArgMax", map[string]any{"axis": 1}, p)), g.ints(-1))
	m := mustImport(t, g.file(g.node("Identity", label), g.with("ZipMap", map[string]any{"classlabels_strings": names}, p)))
	got := (&receipt.Card{Outputs: m.Outputs}).Dequantize(m.Run([][]byte{{0, 255, 0}})[0])
	if !slices.Equal(got[0].Text, names[1:2]) || got[1].Datatype != "FP32" || !slices.Equal(got[1].Shape, []int{1, 3}) || got[1].Data[1] != 1 {
		t.Errorf("got %+v", got)
	}
}

func TestNormalizingAnImagePutsOneValueForEachChannelInTheCard(t *testing.T) {
	var g testGraph
	m := mustImport(t, g.file(g.fake(g.node("Sub", g.input(onnx.Float, 1, 3, 50, 50), g.tensor(onnx.Float, []int{3, 1, 1}, 1, 2, 3)), 1)))
	s := m.Inputs[0].Readings[0].Stages[0]
	if !slices.Equal(s.Values, []float64{1, 2, 3}) || s.Group != 2500 {
		t.Errorf("got %d values in groups of %d", len(s.Values), s.Group)
	}
}

func TestEveryCutOffFileIsRefused(t *testing.T) {
	var g testGraph
	file := g.file(sampleGraphs[0](&g)...)
	for n := range file {
		if _, err := Import(file[:n]); !errors.Is(err, onnx.ErrMalformed) {
			t.Fatalf("the first %d of %d bytes gave %v", n, len(file), err)
		}
	}
}

func mustImport(t *testing.T, file []byte) *model.Model {
	t.Helper()
	m, err := Import(file)
	if err != nil {
		t.Fatal(err)
	}
	CheckPromises(t, m)
	return m
}

func TestFusionLeavesNoNeedlessTensor(t *testing.T) {
	var g testGraph
	x := g.x()
	h := g.fake(g.node("Add", g.fake(g.product(x), 0.2), g.tensor(onnx.Float, []int{3}, 1, 2)), 0.3)
	h = g.fake(g.node("Mul", h, g.fake(g.node("Sigmoid", h), 0.01)), 0.2)
	sum := g.fake(g.node("Relu", g.fake(g.node("Add", h, g.fake(g.node("Tanh", x), 0.01)), 0.3)), 0.2)
	m := mustImport(t, g.file(sum))
	if Committed(m) != 3 || m.Parameters != 9+3 {
		t.Errorf("got %d ops and %d parameters, want a Requantize and two tables with 12", Committed(m), m.Parameters)
	}
}

func TestRandomGraphsGiveTheirFloatOutputs(t *testing.T) {
	for seed := range uint64(1000) {
		g := importertest.RandomGraph(seed, 8)
		m, err := Import(g.Encode())
		if err != nil && strings.Contains(err.Error(), "no output depends") {
			continue
		}
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		CheckPromises(t, m)
		if !slices.EqualFunc(m.Run(g.Codes(m)), g.Outputs, slices.Equal) {
			t.Errorf("seed %d gives other outputs", seed)
		}
	}
}

func TestOutputsGetTensorsOfTheirOwn(t *testing.T) {
	var g testGraph
	x := g.x()
	m := mustImport(t, g.file(x, g.node("Identity", x)))
	if got := m.Run([][]byte{{1, 2, 3}})[0]; !slices.Equal(got, []byte{1, 2, 3, 1, 2, 3}) || len(m.Cut(5)) != 1 {
		t.Errorf("got %v", got)
	}
}

// Changing any one constant must change the digest if it changes an output.
func TestDigestFollowsTheOutputsAndNotTheNames(t *testing.T) {
	for _, build := range sampleGraphs {
		var g testGraph
		outputs := build(&g)
		m := mustImport(t, g.file(outputs...))
		inputs := programs.Inputs(m, 500, 1)
		for _, c := range g.Initializers {
			for i := range c.Data {
				c.Data[i] ^= 1
				other, err := Import(g.file(outputs...))
				if err == nil && other.Digest() == m.Digest() && !slices.EqualFunc(other.Run(inputs), m.Run(inputs), slices.Equal) {
					t.Errorf("byte %d of %s changes outputs but not the digest", i, c.Name)
				}
				c.Data[i] ^= 1
			}
		}
		slices.Reverse(g.Nodes)
		for _, n := range g.Nodes {
			n.Name = "renamed " + n.Name
		}
		if mustImport(t, g.file(outputs...)).Digest() != m.Digest() {
			t.Error("the nodes' names or order changed the digest")
		}
		card := &receipt.Card{Graph: m.Digest(), Inputs: m.Inputs, Outputs: slices.Clone(m.Outputs)}
		matched := m.Matches(card)
		if m.Outputs[0].Scale++; !matched || m.Matches(card) {
			t.Error("a model must match a card exactly if their ports have one scale")
		}
	}
}

// importAnything checks that a file is refused in one line, or gives a sound model.
func importAnything(t *testing.T, file []byte) {
	m, err := Import(file)
	if err != nil {
		if message := err.Error(); strings.ContainsAny(message, "\r\n") || len(message) > 4000 {
			t.Fatalf("not one line: %q", message)
		}
		return
	}
	CheckPromises(t, m)
	m.Cut(3)
	m.Digest()
	m.Run([][]byte{make([]byte, m.Width(m.Input))})
}

func FuzzImportBytes(f *testing.F) {
	for _, build := range sampleGraphs {
		var g testGraph
		f.Add(g.file(build(&g)...))
	}
	f.Fuzz(importAnything)
}

// FuzzImportGraph edits graphs instead of bytes, and so gets past the decoder.
func FuzzImportGraph(f *testing.F) {
	for seed := range uint64(1500) {
		f.Add(seed)
	}
	ops := slices.Concat(slices.Sorted(maps.Keys(operators)), []string{"Add", "Pow", "Relu", "Sqrt", "BatchNormalization"})
	f.Fuzz(func(t *testing.T, seed uint64) {
		r := rand.New(rand.NewPCG(seed, 0))
		var g testGraph
		outputs := pick(r, sampleGraphs...)(&g)
		anyName := func() string {
			return pick(r, "", "x0", pick(r, g.Initializers...).Name, pick(r, g.Nodes...).Out[0], pick(r, g.Nodes...).Out[0])
		}
		anyDims := func() []int {
			dims := make([]int, r.IntN(4))
			for i := range dims {
				dims[i] = pick(r, 0, 1, 1, 2, 3, 3, 4, 5)
			}
			return dims
		}
		for range 1 + r.IntN(3) {
			n, c := pick(r, g.Nodes...), pick(r, g.Initializers...)
			at := r.IntN(len(n.In) + 1)
			switch r.IntN(9) {
			case 0:
				n.Op = pick(r, ops...)
				n.Domain = domains[n.Op]
			case 1, 2:
				n.In = slices.Replace(n.In, at, min(at+1, len(n.In)), anyName())
			case 3:
				n.In = n.In[:at]
			case 4:
				n.Attributes[pick(r, "axis", "transB", "to", "alpha", "beta", "axes", "start", "min", "output_dtype")] =
					pick[any](r, r.IntN(9)-4, float32(r.IntN(5)-2), float32(nan), anyDims())
			case 5, 6:
				typ, name := pick(r, c.Type, c.Type, onnx.Float, onnx.Uint8, onnx.Int32, onnx.Int64, onnx.Double), c.Name
				*c = *onnx.NewTensor(typ, pick(r, c.Dims, anyDims()), func(int) float64 {
					v := pick(r, 0, 1, -1, 2, 3, 0.25, 1e-40, 3e38, infinity)
					if typ.IsFloat() {
						return v
					}
					return saturate(v, typ)
				})
				c.Name = name
			case 7:
				g.Inputs[0].Dims = anyDims()
			case 8:
				outputs[0] = anyName()
			}
		}
		importAnything(t, g.file(outputs...))
	})
}

func pick[T any](r *rand.Rand, choices ...T) T { return choices[r.IntN(len(choices))] }
