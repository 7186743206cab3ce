package importer

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
	"github.com/sliceproof/sliceproof/receipt"
)

// wide clips to the codes from lo to hi, quantizes to int16 and dequantizes.
func (g *testGraph) wide(x string, scale, lo, hi float64) string {
	s, z := g.float(scale), g.tensor(onnx.Int16, nil, 0)
	return g.node("DequantizeLinear", g.node("QuantizeLinear", g.node("Clip", x, g.float(lo*scale), g.float(hi*scale)), s, z), s, z)
}

// hostileRow returns n codes of a magnitude up to limit, in one of the patterns that come near a lemma's bound: a level
// with a few outliers, two levels, or noise, of any size.
func hostileRow(random *rand.Rand, n int, limit float64) []float64 {
	anySize := func() float64 {
		return math.Round(math.Min(math.Pow(2*limit, random.Float64())-1, limit)) * float64(1-2*random.IntN(2))
	}
	level, gap := anySize(), anySize()
	switch random.IntN(4) {
	case 0:
		level, gap = -limit, 2*limit
	case 1:
		level = 0
	}
	row, outliers, noisy := make([]float64, n), []int{0, 1, 1, 2, n / 2, n - 1}[random.IntN(6)], random.IntN(4) == 0
	for i := range row {
		row[i] = level
		if noisy {
			row[i] += math.Round(gap * random.NormFloat64())
		} else if i < outliers {
			row[i] += gap
		}
		row[i] = min(max(row[i], -limit), limit)
	}
	random.Shuffle(n, func(i, j int) { row[i], row[j] = row[j], row[i] })
	return row
}

// attack runs a model on requests, each a list of its inputs' values, and fails if any tensor leaves its range. It returns
// the first output, and how near the last product of one operator came to its upper bound, as a share of it.
func attack(t *testing.T, file []byte, op string, requests [][][]float64) (outputs [][]float64, reached float64) {
	t.Helper()
	m, err := Import(file)
	if err != nil {
		t.Fatal(err)
	}
	card, codes := &receipt.Card{Inputs: m.Inputs, Outputs: m.Outputs}, make([][]byte, len(requests))
	for k, values := range requests {
		request := new(receipt.Request)
		for i, p := range m.Inputs {
			request.Inputs = append(request.Inputs, receipt.Tensor{Name: p.Name, Shape: p.Shape, Datatype: p.Datatype, Data: values[i]})
		}
		claim, err := card.Quantize(request)
		if err != nil {
			t.Fatal(err)
		}
		codes[k] = claim.Codes
	}
	err = m.CheckRanges(codes)
	if err != nil {
		t.Fatal(err)
	}
	// The lemma's tensor is the last product that the node emits.
	last := model.TensorID(0)
	for _, o := range m.Ops {
		sum, ok := o.Func.(*model.Sum)
		if ok && o.Name == "my"+op && len(sum.Terms[0].Factors) == 2 {
			last = o.Out
		}
	}
	kept, results := m.Forward(codes, []model.TensorID{last})
	values := m.Unpack(tensor.Heap, last, kept[last])
	for i := range values.Len() {
		reached = max(reached, float64(values.At(i))/float64(m.Tensors[last].Range().Hi))
	}
	return mapped(results, func(codes []byte) []float64 { return card.Dequantize(codes)[0].Data }), reached
}

func TestNormalizationKeepsItsBoundAndItsAccuracy(t *testing.T) {
	for _, op := range []string{"LayerNormalization", "SimplifiedLayerNormalization"} {
		for _, n := range []int{1, 2, 3, 64, 1000, 1001, 4000} {
			for _, limit := range []float64{127, 32767} {
				t.Run(fmt.Sprint(op, n, "x", limit), func(t *testing.T) {
					t.Parallel()
					const unit = 1.0 / 512
					random, epsilon := rand.New(rand.NewPCG(uint64(n), 1)), max(float32(n%2)*3, 1e-30)
					requests := make([][][]float64, 400)
					for k := range requests {
						requests[k] = [][]float64{hostileRow(random, n, limit)}
					}
					var g testGraph
					x := g.wide(g.input(onnx.Float, 1, n), 1, -limit, limit)
					y := g.with(op, map[string]any{"epsilon": epsilon}, x, g.tensor(onnx.Float, []int{n}, 1))
					outputs, reached := attack(t, g.file(g.wide(y, unit, -32767, 32767)), op, requests)
					least := 0.95
					if epsilon > 1 && limit == 127 { // which keeps a row of small values from the bound
						least = 0.9
					}
					if n >= 64 && reached < least {
						t.Errorf("the rows reached only %.3f of the bound", reached)
					}
					for k, request := range requests {
						var mean, variance float64
						for _, v := range request[0] {
							mean += v / float64(n) * truth(op == "LayerNormalization")
						}
						for _, v := range request[0] {
							variance += (v - mean) * (v - mean) / float64(n)
						}
						deviation := math.Sqrt(max(variance+float64(epsilon), 1e-9))
						for i, v := range request[0] {
							want := (v - mean) / deviation
							allowed := unit/2 + float64(n)/0x1p22 + math.Abs(want)*(0x1p-11+deviation/0x1p22)
							if math.Abs(outputs[k][i]-want) > allowed {
								t.Fatalf("with a deviation of %v, got %v, want %v", deviation, outputs[k][i], want)
							}
						}
					}
				})
			}
		}
	}
}

// bytes quantizes to uint8 and dequantizes.
func (g *testGraph) bytes(x string, scale, zero float64) string {
	s, z := g.float(scale), g.tensor(onnx.Uint8, nil, zero)
	return g.node("DequantizeLinear", g.node("QuantizeLinear", x, s, z), s, z)
}

// An output has too few bits to show such small errors, so this reads the standardized integers themselves.
func TestANormalizationOfBytesKeepsItsBoundsAndIsAsFineAsFloat32(t *testing.T) {
	for _, n := range []int{1, 2, 3, 16, 63, 1000, 1001, 4000, 4096} {
		for _, epsilon := range []float64{1e-30, 1e-5, 0.3, radix*radix/float64(n) - 255*255 - 2} {
			for _, centered := range []bool{true, false} {
				t.Run(fmt.Sprint(n, epsilon, centered), func(t *testing.T) {
					t.Parallel()
					checkFineStandardize(t, n, centered, epsilon)
				})
			}
		}
	}
}

func checkFineStandardize(t *testing.T, n int, centered bool, epsilon float64) {
	var b model.Builder
	x := b.Input(n)
	y, unit := rows{&b, x, []int{0}, 0, int64(n)}.fineStandardize(centered, epsilon)
	_, low := b.DivMod(y, 256)
	m, err := b.Finish([]model.TensorID{x}, []model.TensorID{low})
	if err != nil {
		t.Fatal(err)
	}
	random, requests := rand.New(rand.NewPCG(uint64(n), 4)), make([][]byte, 200)
	for k := range requests {
		requests[k] = mapped(hostileRow(random, n, 128), func(v float64) byte { return byte(min(v, 127)+128) ^ byte(k%2*128) })
	}
	if err := m.CheckRanges(requests); err != nil {
		t.Fatal(err)
	}
	for _, o := range m.Ops {
		if last, ok := o.Func.(*model.Divide); ok {
			y = last.In
		}
	}
	for _, row := range requests {
		kept, _ := m.Forward([][]byte{row}, []model.TensorID{y})
		got := m.Unpack(tensor.Heap, y, kept[y])
		var sum, squares float64
		for _, v := range row {
			sum, squares = sum+float64(v)*truth(centered), squares+float64(v)*float64(v)
		}
		deviation := math.Sqrt((squares-sum*sum/float64(n))/float64(n) + epsilon)
		for i, v := range row {
			want := (float64(v) - sum/float64(n)) / deviation / float64(unit)
			if math.Abs(float64(got.At(i))-want) > 1.5+math.Abs(want)*0x1p-21 {
				t.Fatalf("with a deviation of %v, got %v, want %v", deviation, got.At(i), want)
			}
		}
	}
}

func TestASoftmaxOfBytesKeepsItsBoundAndIsAsFineAsFloat32(t *testing.T) {
	for _, n := range []int{1, 2, 33, 511, longestFineRow} {
		for _, scale := range []float64{0x1p-16, 0x1p-5, 2} {
			const unit = 0x1p-14
			random, requests := rand.New(rand.NewPCG(uint64(n), 5)), make([][][]float64, 50)
			for k := range requests {
				requests[k] = [][]float64{mapped(hostileRow(random, n, 127), func(v float64) float64 { return v * scale }), slices.Repeat([]float64{100}, n)}
			}
			var g testGraph
			p := g.wide(g.node("Softmax", g.bytes(g.input(onnx.Float, 1, n), scale, 128)), unit, 0, 1/unit)
			mean := g.node("MatMul", p, g.wide(g.input(onnx.Float, n, 1), 1, -100, 100))
			outputs, _ := attack(t, g.file(p, g.wide(mean, 1, -1000, 1000)), "MatMul", requests)
			for k, request := range requests {
				greatest, sum := slices.Max(request[0]), 0.0
				for _, v := range request[0] {
					sum += math.Exp(v - greatest)
				}
				for i, v := range request[0] {
					if want := math.Exp(v-greatest) / sum; math.Abs(outputs[k][i]-want) > unit/2+want*(0x1p-19+float64(n)/0x1p26) {
						t.Fatalf("in a row of %d at the scale %v: got %v, want %v", n, scale, outputs[k][i], want)
					}
				}
			}
		}
	}
}

func TestSoftmaxKeepsItsBoundAndItsAccuracy(t *testing.T) {
	for _, n := range []int{2, 33, 512} {
		for _, scale := range []float64{0x1p-16, 0.0003, 0.1} {
			t.Run(fmt.Sprint(n, "x", scale), func(t *testing.T) {
				t.Parallel()
				const unit, limit = 0x1p-14, 32767
				random, requests := rand.New(rand.NewPCG(uint64(n), 2)), make([][][]float64, 400)
				for k := range requests {
					requests[k] = [][]float64{mapped(hostileRow(random, n, limit), func(v float64) float64 { return v * scale }), slices.Repeat([]float64{4000}, n)}
				}
				var g testGraph
				p := g.wide(g.node("Softmax", g.wide(g.input(onnx.Float, 1, n), scale, -limit, limit)), unit, 0, 1/unit)
				mean := g.node("MatMul", p, g.wide(g.input(onnx.Float, n, 1), 1, -4000, 4000))
				outputs, reached := attack(t, g.file(p, g.wide(mean, 1, -limit, limit)), "MatMul", requests)
				if n > 2 && scale > 0x1p-16 && reached < 0.97 {
					t.Errorf("the rows reached only %.3f of the bound", reached)
				}
				for k, request := range requests {
					greatest, sum := slices.Max(request[0]), 0.0
					for _, v := range request[0] {
						sum += math.Exp(v - greatest)
					}
					for i, v := range request[0] {
						want := math.Exp(v-greatest) / sum
						if math.Abs(outputs[k][i]-want) > unit/2+want*(0x1p-11+float64(n*n)/0x1p29) {
							t.Fatalf("got %v, want %v", outputs[k][i], want)
						}
					}
				}
			})
		}
	}
}

// In each of these a product reads a softmax's codes in a way for which the lemma doesn't hold.
func TestOnlyARowOfASoftmaxSumsToOne(t *testing.T) {
	const n = 8
	type g = *testGraph
	codes := func(g g, p string) string { return g.wide(p, 0x1p-10, 0, 1024) }
	for name, weights := range map[string]func(g g, p string) string{
		"across the rows": func(g g, p string) string {
			return g.with("Transpose", map[string]any{"perm": []int{0, 2, 1}}, codes(g, p))
		},
		"one element again and again": func(g g, p string) string {
			return g.node("Expand", g.node("Slice", codes(g, p), g.ints(0), g.ints(1), g.ints(2)), g.ints(1, n, n))
		},
		"repeated before it is quantized": func(g g, p string) string {
			return codes(g, g.node("Expand", g.node("Slice", p, g.ints(0, 0), g.ints(2, 1), g.ints(1, 2)), g.ints(1, 2, n)))
		},
		"half a row twice": func(g g, p string) string {
			return g.node("Tile", g.node("Slice", codes(g, p), g.ints(0), g.ints(n/2), g.ints(2)), g.ints(1, 1, 2))
		},
		"a column, as every eighth element": func(g g, p string) string {
			return g.node("Slice", g.node("Reshape", codes(g, p), g.ints(1, 1, -1)), g.ints(0), g.ints(n*n), g.ints(2), g.ints(n))
		},
		"from two rows of a softmax along the first axis": func(g g, _ string) string {
			p := g.with("Softmax", map[string]any{"axis": 1}, g.node("Reshape", g.wide("x0", 0.1, -200, 200), g.ints(1, 2, -1)))
			return g.node("Slice", g.node("Reshape", codes(g, p), g.ints(1, 1, -1)), g.ints(n*n/2-4), g.ints(n*n/2+4), g.ints(2))
		},
		"with a floor": func(g g, p string) string { return g.wide(p, 0x1p-10, 500, 1024) },
		"with a gain":  func(g g, p string) string { return g.wide(g.node("Mul", p, g.float(4)), 0x1p-10, 0, 4096) },
		"with another zero point": func(g g, p string) string {
			q := g.node("QuantizeLinear", p, g.float(0x1p-10), g.tensor(onnx.Int16, nil, 500))
			return g.node("DequantizeLinear", q, g.float(0x1p-10))
		},
	} {
		t.Run(name, func(t *testing.T) {
			var g testGraph
			p := weights(&g, g.node("Softmax", g.wide(g.input(onnx.Float, 1, n, n), 0.1, -200, 200)))
			y := g.node("MatMul", p, g.wide(g.input(onnx.Float, 1, n, 2), 1, -100, 100))
			firstWins := slices.Repeat(append([]float64{20}, make([]float64, n-1)...), n)
			attack(t, g.file(g.wide(y, 1, -30000, 30000)), "MatMul", [][][]float64{{firstWins, slices.Repeat([]float64{100}, 2*n)}})
		})
	}
}

func TestArgMaxTakesTheFirstOfEqualValues(t *testing.T) {
	// Long rows go by blocks, of which the last may be full or nearly empty. The middle axis is the one searched.
	for _, dims := range [][3]int{{2, 700, 1}, {1, longRow + 1, 1}, {1, 2 * longRow, 1}, {2, 1500, 3}} {
		outer, n, inner := dims[0], dims[1], dims[2]
		random, requests, want := rand.New(rand.NewPCG(1, 3)), make([][][]float64, 200), make([][]float64, 200)
		for k := range requests {
			x := make([]float64, outer*n*inner)
			for i := range outer * inner {
				row := hostileRow(random, n, 32767)
				if k == 0 {
					row = slices.Repeat([]float64{-32767}, n) // which the padding equals
				}
				if k == 1 {
					row[n-1] = 32767
				}
				for j, v := range row {
					x[(i/inner*n+j)*inner+i%inner] = v
				}
				want[k] = append(want[k], float64(slices.Index(row, slices.Max(row))))
			}
			requests[k] = [][]float64{x}
		}
		var g testGraph
		y := g.with("ArgMax", map[string]any{"axis": 2}, g.wide(g.input(onnx.Float, 1, outer, n, inner), 1, -32767, 32767))
		outputs, _ := attack(t, g.file(y), "ArgMax", requests)
		for k := range requests {
			if !slices.Equal(outputs[k], want[k]) {
				t.Fatalf("in the shape %v: got %v, want %v", dims, outputs[k], want[k])
			}
		}
	}
}
