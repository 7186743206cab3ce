package importer

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"math"
	"math/bits"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
)

// softmaxesThatDiffer gives rows of n random bytes to a QLinearSoftmax that is not last, and counts the values that are
// not ONNX Runtime's.
func softmaxesThatDiffer(t *testing.T, n, values int, scale float64) (count int) {
	t.Helper()
	python := os.Getenv("SLICEPROOF_PYTHON")
	if python == "" {
		t.Skip("needs SLICEPROOF_PYTHON, a Python with requirements-test.txt, which make test provides")
	}
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	var g testGraph
	const rows = 64
	s, z, one, unit := g.float(scale), g.tensor(onnx.Uint8, nil, 0), g.float(1), g.float(1.0/256)
	p := g.with("QLinearSoftmax", map[string]any{"opset": 13}, g.input(onnx.Uint8, 1, rows, n), s, z, unit, z)
	y := g.node("QuantizeLinear", g.node("Abs", g.node("DequantizeLinear", p, one, z)), one, z) // the verifier is not left an Abs
	file, path := g.file(y), filepath.Join(t.TempDir(), "softmax.onnx")
	check(os.WriteFile(path, file, 0o600))

	random, requests := rand.New(rand.NewPCG(uint64(n), 1)), make([][]byte, values/rows/n)
	inputs := make([][]int, len(requests))
	for k := range requests {
		for range rows * n {
			v := random.IntN(256)
			requests[k], inputs[k] = append(requests[k], byte(v)), append(inputs[k], v)
		}
	}
	question, err := json.Marshal([]any{map[string]any{"Path": path, "Inputs": map[string]any{"x0": inputs}}})
	check(err)
	oracle := exec.CommandContext(t.Context(), python, "-B", "testdata/oracle.py")
	oracle.Stdin = bytes.NewReader(question)
	answer, err := oracle.Output()
	check(err)
	var theirs struct{ Outputs map[string][][]int }
	check(json.Unmarshal(answer, &theirs))
	if len(theirs.Outputs[y]) != len(requests) {
		t.Fatalf("ONNX Runtime said %.400s", answer)
	}
	for k, ours := range mustImport(t, file).Run(requests) {
		for i, v := range ours {
			step := int(v) - theirs.Outputs[y][k][i]
			if step < -1 || step > 1 {
				t.Fatalf("a value is %d steps off", step)
			}
			count += step * step
		}
	}
	return count
}

// What is left comes of float32's rounding, where a value is all but a tie.
func TestAnInnerQLinearSoftmaxIsAsExactAsFloat32(t *testing.T) {
	const values = 1 << 18
	for n, scale := range map[int]float64{1: 0.1, 2: 0.017, 8: 0.03, 33: 0.004, 128: 0.11, 1000: 1.5} {
		count := softmaxesThatDiffer(t, n, values, scale)
		t.Logf("in rows of %d, %d of %d values differ", n, count, values)
		if count > values/20_000 {
			t.Fail()
		}
	}
}

// With the scale 1/255.5 the probabilities add up to 255 codes, so each of two equal ones is 127.5. Either code is within a step.
func TestEqualScoresThatMakeAnExactTieAreNotMarked(t *testing.T) {
	for _, next := range []string{"Abs", "Identity"} { // the verifier is not left an Abs
		g := new(testGraph)
		s, z, zero, one := g.float(0.1), g.tensor(onnx.Uint8, nil, 128), g.tensor(onnx.Uint8, nil, 0), g.float(1)
		x := g.node("QuantizeLinear", g.input(onnx.Float, onnx.Symbolic, 3), s, z)
		p := g.with("QLinearSoftmax", map[string]any{"opset": 13}, x, s, z, g.float(1/255.5), zero)
		y, saturated := result(t, g.file(g.node(next, g.node("DequantizeLinear", p, one, zero))), 9, 9, -9)
		if saturated != nil || math.Abs(y[0].Data[0]-127.5) != 0.5 {
			t.Errorf("before %s it gave %v, and saturates at: %v", next, y, saturated)
		}
	}
}

// Soundness rests on the bounds that fineSoftmax states, so they are tried on the rows that come nearest to them.
func TestAnInnerQLinearSoftmaxKeepsItsBounds(t *testing.T) {
	for _, n := range []int{1, 2, 3, 64, 511, 1000, longestFineRow} { // 511 equal scores are each rounded from 0.501 to 1
		for _, scale := range []float64{1e-7, 0.003, 0.1, 2} {
			var g testGraph
			s, z, unit := g.float(scale), g.tensor(onnx.Uint8, nil, 0), g.float(1.0/256)
			p := g.with("QLinearSoftmax", map[string]any{"opset": 13}, g.input(onnx.Uint8, 1, n), s, z, unit, z)
			mean := g.node("QLinearMatMul", p, unit, z, g.input(onnx.Uint8, n, 1), s, z, s, z)
			random, requests := rand.New(rand.NewPCG(uint64(n), 2)), make([][]byte, 100)
			for k := range requests {
				scores := mapped(hostileRow(random, n, 127), func(v float64) byte { return byte(v + 128) })
				requests[k] = append(scores, bytes.Repeat([]byte{255}, n)...)
			}
			if err := mustImport(t, g.file(mean)).CheckRanges(requests); err != nil {
				t.Errorf("in rows of %d at the scale %v: %v", n, scale, err)
			}
		}
	}
}

// fineLog rises along each of its lines, so the lines' ends come nearest to its bounds. This tries them all, and the middles,
// where a line is furthest from the curve. The bound on a row's total needs the result to be within 2^-20 of the logarithm.
func TestAFineLogarithmKeepsItsBoundsOnEveryLine(t *testing.T) {
	const one = model.MaxSpread / longestFineRow
	var b model.Builder
	var in []model.TensorID
	var terms []tensor.Term
	for i := range 4 {
		in = append(in, b.Input(1))
		terms = append(terms, tensor.Times(1<<(8*i), b.Whole(in[i])))
	}
	y := fineLog(&b, b.BoundedSum(tensor.Range{Lo: one, Hi: model.MaxSpread}, tensor.Shape{1}, terms...), one)
	digits := make([]model.TensorID, 4)
	for i := range digits {
		y, digits[i] = b.DivMod(y, 256)
	}
	m, err := b.Finish(in, digits)
	if err != nil {
		t.Fatal(err)
	}
	requests := [][]byte{binary.LittleEndian.AppendUint32(nil, model.MaxSpread)}
	for first, gap := uint32(one), uint32(0); first < model.MaxSpread; first += gap {
		gap = 1 << (bits.Len32(first) - 12)
		for _, x := range []uint32{first, first + gap/2, first + gap - 1} {
			requests = append(requests, binary.LittleEndian.AppendUint32(nil, x))
		}
	}
	if err := m.CheckRanges(requests); err != nil {
		t.Fatal(err)
	}
	for k, codes := range m.Run(requests) {
		x, got := binary.LittleEndian.Uint32(requests[k]), binary.LittleEndian.Uint32(codes)
		if want := math.Log(float64(x) / one); math.Abs(float64(got)/fineStepsPerNat-want) >= 0x1p-20 {
			t.Fatalf("%d gives %d, and not %.1f", x, got, want*fineStepsPerNat)
		}
	}
}
