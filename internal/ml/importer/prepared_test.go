package importer_test

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/importer"
	"github.com/sliceproof/sliceproof/internal/ml/importer/exact/exacttest"
	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/proof"
	"github.com/sliceproof/sliceproof/receipt"
)

var (
	floatModels = flag.String("float", "../../../python/tests/zoo", "the folder of float models and samples for TestPreparedModels")

	// provedPrepared names the models that go on to a receipt: between them, every op that prepare leads to.
	provedPrepared = regexp.MustCompile(`^(gpt2-dynamo|roberta-script14|columns-sklearn)\.16$|^ft_transformer-dynamo\.QOperator$`)
)

// TestPreparedModels runs what sliceproof.prepare makes of the exporters' files, and what quantize_static makes of some
// transformers. Every output must equal the NumPy reference's, and each of its nodes be near to ONNX Runtime's.
func TestPreparedModels(t *testing.T) {
	python := os.Getenv("SLICEPROOF_PYTHON")
	if python == "" {
		t.Skip("needs SLICEPROOF_PYTHON, a Python with requirements-test.txt, which make test provides")
	}
	t.Parallel()
	dir := t.TempDir()
	sources, _ := filepath.Glob(filepath.Join(*floatModels, "*.onnx"))
	script := exec.CommandContext(t.Context(), python, append([]string{"-B", "testdata/prepared.py", dir}, sources...)...)
	script.Env = append(os.Environ(), "OMP_NUM_THREADS=1")
	out, err := script.CombinedOutput()
	paths, _ := filepath.Glob(filepath.Join(dir, "*.onnx"))
	if err != nil || len(sources) == 0 || len(paths) < 2*len(sources) {
		t.Fatalf("%d float models gave %d files: %v\n%s", len(sources), len(paths), err, out)
	}
	exactForms := exacttest.New(t)
	for _, path := range paths {
		name := strings.TrimSuffix(filepath.Base(path), ".onnx")
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m, err := importer.Import(read(t, path))
			if strings.HasPrefix(name, "bert-dynamo.Q") {
				if err == nil || !strings.Contains(err.Error(), "attention mask: give the float model to Python's sliceproof.prepare") {
					t.Errorf("got %v", err)
				}
				return
			}
			if err != nil {
				t.Fatal(err)
			}
			importer.CheckPromises(t, m)
			requests := checkAnswers(t, m, read(t, filepath.Join(dir, name+".json")), provedPrepared.MatchString(name))
			exactForms.AddSource(t, read(t, path), m, requests)
		})
	}
}

// checkAnswers returns the requests that it has checked.
func checkAnswers(t *testing.T, m *model.Model, file []byte, proves bool) (requests []*receipt.Request) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	var answers struct {
		Requests  []json.RawMessage
		Reference [][][]any // by request, port and element
		Far       []string
	}
	check(json.Unmarshal(file, &answers))
	for _, node := range answers.Far {
		t.Error(node)
	}
	expect := func(k int, outputs []receipt.Tensor) {
		for i, y := range outputs {
			same := slices.EqualFunc(y.Data, answers.Reference[k][i], func(a float64, b any) bool { return a == b })
			if !same && !slices.EqualFunc(y.Text, answers.Reference[k][i], func(a string, b any) bool { return a == b }) {
				t.Fatalf("request %d gives %.8v%.8v, and the reference %.8v", k, y.Data, y.Text, answers.Reference[k][i])
			}
		}
	}
	card, batch := &receipt.Card{Inputs: m.Inputs, Outputs: m.Outputs}, &receipt.Batch{Rows: 16}
	var claims []receipt.Claim
	var codes [][]byte
	for _, body := range answers.Requests {
		request, err := receipt.ParseRequest(body)
		check(err)
		claim, err := card.Quantize(request)
		check(err)
		requests, claims, codes = append(requests, request), append(claims, claim), append(codes, claim.Codes)
		batch.Entries = append(batch.Entries, receipt.Entry{Tenant: "acme", ID: "claim"})
	}
	for k, output := range m.Run(codes) {
		expect(k, card.Dequantize(output))
	}
	if !proves {
		return requests
	}
	manifest, err := proof.Compile(t.Context(), m, []int{2}, nil)
	check(err)
	prover, err := proof.NewProver(manifest, m)
	check(err)
	card = manifest.Card()
	batch.Slices = card.Slices
	check(prover.ProveBatch(t.Context(), batch, claims, nil))
	result, err := receipt.Verify(batch.Tree(card).Receipt(0).Bytes(), receipt.Expect{Model: card.Commitment()})
	check(err)
	expect(0, result.Outputs)
	return requests
}
