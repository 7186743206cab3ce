package importer_test

import (
	"encoding/json"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/importer"
	"github.com/sliceproof/sliceproof/internal/ml/importer/exact/exacttest"
	"github.com/sliceproof/sliceproof/internal/ml/importer/synth"
	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/proof"
	"github.com/sliceproof/sliceproof/receipt"
)

var (
	// exact names the models that ONNX Runtime computes with the very arithmetic
	// of docs/reference/models.md. The rest have a float product, a QLinearMul, an Add that
	// it fuses, or a function that it approximates.
	exact = regexp.MustCompile(`^(synth\.|` +
		`QOperator\.(with_matmul|skip_from_input|gemm_\w+|towers|relu|clip|leaky|prelu|abs|neg|sign|floor|ceil|round|sqrt)\.|` +
		`QOperator\.tabular\.(columns|an_input_each|one_table|stacked|categories_as_floats|halves)\.|` +
		`QOperator\.images\.(vgg|resnet|mobilenet|grouped|inception|sound|keras|normalized|averaged)\.|` +
		`QDQ\.(towers|relu|leaky|abs|neg|sign|floor|ceil|round|sqrt)\.|` +
		`other\.(u?int8_ports|with_float_bias)$)`)

	// leftInFloats names the models that are refused with the advice to use QDQ. Their QDQ twins have followed it.
	leftInFloats = regexp.MustCompile(`^QOperator\.images\.(squeeze_and_excite|unet)\.`)

	// proved names models that go on to a receipt: between them, every kind of port and of view.
	proved = regexp.MustCompile(`^(QOperator\.tabular\.(an_input_each|four_classes)|QDQ\.images\.(resnet|grouped|unet))\.u8s8`)

	// fusible names the models whose every elementwise node fits in a Dense's steps.
	fusible = regexp.MustCompile(`^Q\w+\.(relu|clip|sigmoid|tanh|leaky|gelu\w*|silu|with_matmul|narrow|prelu|batchnorm)\.\w+_(channel|tensor|symmetric)`)
)

// TestAgainstONNXRuntime runs what ONNX Runtime's own quantizer writes, and QDQ
// files in the manner of other exporters. Every output must equal, bit for bit,
// that of the documented arithmetic in NumPy. It must equal ONNX Runtime's too,
// or be as near to it as rounding explains.
func TestAgainstONNXRuntime(t *testing.T) {
	python := os.Getenv("SLICEPROOF_PYTHON")
	if python == "" {
		t.Skip("needs SLICEPROOF_PYTHON, a Python with requirements-test.txt, which make test provides")
	}
	dir := t.TempDir()
	for name, spec := range map[string]synth.Spec{"demo": synth.Demo, "deep": synth.Sized(2e6, 64)} {
		if err := os.WriteFile(filepath.Join(dir, "synth."+name+".onnx"), synth.Generate(spec), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	zoo := exec.CommandContext(t.Context(), python, "-B", "testdata/zoo.py", dir)
	zoo.Env = append(os.Environ(), "OMP_NUM_THREADS=1")
	if out, err := zoo.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	paths, _ := filepath.Glob(filepath.Join(dir, "*.onnx"))
	if len(paths) < 250 {
		t.Fatalf("only %d models were written", len(paths))
	}
	exactForms := exacttest.New(t)
	for _, path := range paths {
		name := strings.TrimSuffix(filepath.Base(path), ".onnx")
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m, err := importer.Import(read(t, path))
			if leftInFloats.MatchString(name) {
				if err == nil || !strings.Contains(err.Error(), "QuantFormat.QDQ") {
					t.Errorf("got %v", err)
				}
				return
			}
			if strings.HasPrefix(name, "QDQ.gemm_beta.") { // whose outputs depend on what ONNX Runtime fuses, by a tenth
				if err == nil || !strings.Contains(err.Error(), "whose beta is not 1") {
					t.Errorf("got %v", err)
				}
				return
			}
			if err != nil {
				t.Fatal(err)
			}
			importer.CheckPromises(t, m)
			if m.Outputs[len(m.Outputs)-1].Flag {
				t.Error("its results can be marked, though they are the file's own")
			}
			if fusible.MatchString(name) {
				if n := importer.Committed(m); n != 3 {
					t.Errorf("three layers became %d ops that are not Sums", n)
				}
			}
			var answers struct{ Inputs, Runtime, Unfused, Reference [][][]float32 } // by port, request and channel
			if err := json.Unmarshal(read(t, filepath.Join(dir, name+".json")), &answers); err != nil {
				t.Fatal(err)
			}
			exactForms.AddSource(t, read(t, path), m, requests(m, answers.Inputs))
			got := run(t, m, answers.Inputs)
			if share, worst := compare(t, got, answers.Reference); share > 0 {
				t.Errorf("%.2f%% of outputs differ from the reference, by up to %.2f%% of their range", 100*share, 100*worst)
			}
			if proved.MatchString(name) {
				prove(t, m, answers.Inputs, got)
			}
			share, worst := compare(t, got, answers.Runtime)
			unfusedShare, unfusedWorst := compare(t, got, answers.Unfused)
			near := min(share, unfusedShare) < 0.01 || min(worst, unfusedWorst) < 0.03
			if share > 0 {
				t.Logf("%.2f%% of outputs differ from ONNX Runtime's, by up to %.2f%% of their range; without its optimizer, %.2f%% by %.2f%%",
					100*share, 100*worst, 100*unfusedShare, 100*unfusedWorst)
				if exact.MatchString(name) || !near {
					t.Fail()
				}
			}
		})
	}
}

func read(t *testing.T, path string) []byte {
	t.Helper()
	b, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return b
}

// runCodes returns the codes of each request's result.
func runCodes(t *testing.T, m *model.Model, inputs [][][]float32) [][]byte {
	card := &receipt.Card{Inputs: m.Inputs}
	codes := make([][]byte, len(inputs[0]))
	for k := range codes {
		claim, err := card.Quantize(request(card, inputs, k))
		if err != nil {
			t.Fatal(err)
		}
		codes[k] = claim.Codes
	}
	return m.Run(codes)
}

// run does what a client does around Model.Run.
func run(t *testing.T, m *model.Model, inputs [][][]float32) [][][]float32 {
	card := &receipt.Card{Inputs: m.Inputs, Outputs: m.Outputs}
	outputs := make([][][]float32, len(m.Outputs))
	for _, output := range runCodes(t, m, inputs) {
		for i, tensor := range card.Dequantize(output) {
			values := make([]float32, len(tensor.Data))
			for c, v := range tensor.Data {
				values[c] = float32(v)
			}
			outputs[i] = append(outputs[i], values)
		}
	}
	return outputs
}

func request(card *receipt.Card, inputs [][][]float32, k int) *receipt.Request {
	r := new(receipt.Request)
	for i, p := range card.Inputs {
		tensor := receipt.Tensor{Name: p.Name, Shape: p.Shape, Datatype: p.Datatype}
		for _, v := range inputs[i][k] {
			tensor.Data = append(tensor.Data, float64(v))
		}
		r.Inputs = append(r.Inputs, tensor)
	}
	return r
}

func requests(m *model.Model, inputs [][][]float32) (all []*receipt.Request) {
	for k := range inputs[0] {
		all = append(all, request(&receipt.Card{Inputs: m.Inputs}, inputs, k))
	}
	return all
}

// prove checks that the first few requests' receipts verify, with the wanted outputs.
func prove(t *testing.T, m *model.Model, inputs, want [][][]float32) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	manifest, err := proof.Compile(t.Context(), m, []int{2}, nil)
	check(err)
	prover, err := proof.NewProver(manifest, m)
	check(err)
	card, batch, claims := manifest.Card(), &receipt.Batch{Rows: 4, Slices: manifest.Card().Slices}, make([]receipt.Claim, 3)
	for k := range claims {
		claims[k], err = card.Quantize(request(card, inputs, k))
		check(err)
		batch.Entries = append(batch.Entries, receipt.Entry{Tenant: "acme", ID: "claim"})
	}
	check(prover.ProveBatch(t.Context(), batch, claims, nil))
	for k := range claims {
		result, err := receipt.Verify(batch.Tree(card).Receipt(k).Bytes(), receipt.Expect{Model: card.Commitment(), Request: request(card, inputs, k)})
		check(err)
		for i, output := range result.Outputs {
			if !slices.EqualFunc(output.Data, want[i][k], func(a float64, b float32) bool { return a == float64(b) }) {
				t.Errorf("request %d was proved to give %v, want %v", k, output.Data, want[i][k])
			}
		}
	}
}

// compare returns the share of values that differ, and the greatest difference
// as a share of its port's range.
func compare(t *testing.T, got, want [][][]float32) (share, worst float64) {
	t.Helper()
	var differing, total float64
	for i := range want {
		lo, hi, gap := math.Inf(1), math.Inf(-1), 0.0
		for k := range want[i] {
			for c, w := range want[i][k] {
				lo, hi, gap = min(lo, float64(w)), max(hi, float64(w)), max(gap, math.Abs(float64(w-got[i][k][c])))
				if total++; w != got[i][k][c] {
					differing++
				}
			}
		}
		if lo == hi {
			t.Errorf("output %d is constant, so it tests nothing", i)
		}
		worst = max(worst, gap/(hi-lo))
	}
	return differing / total, worst
}
