package trees_test

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/importer"
	"github.com/sliceproof/sliceproof/internal/ml/importer/exact/exacttest"
	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/model/programs"
	"github.com/sliceproof/sliceproof/receipt"
)

var (
	files = flag.String("files", "testdata", "the folder of the models to compare with ONNX Runtime")
	rows  = flag.Int("rows", 300, "how many requests to try on each")
)

// An answer is a request with ONNX Runtime's outputs, or with none if it refused.
type answer struct {
	Inputs, Outputs []receipt.Tensor
	Reference       []float64 // for a lone regressor, its output by the arithmetic of docs/reference/models.md
}

func python(t *testing.T, args ...string) {
	python := os.Getenv("SLICEPROOF_PYTHON")
	if python == "" {
		t.Skip("needs SLICEPROOF_PYTHON, a Python with requirements-test.txt, which make test provides")
	}
	out, err := exec.CommandContext(t.Context(), python, append([]string{"-B"}, args...)...).CombinedOutput()
	if err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
}

// An imported file is a model, or the reason that there is none.
type imported struct {
	name  string
	file  []byte
	model *model.Model
	card  *receipt.Card
	err   error
}

// eachFile gives check each file of a folder, with ONNX Runtime's answers if both Import and that take it.
// ONNX Runtime must also compute each such file's exact form as the model does. It is not asked about the others, since it never returns from a tree with a cycle.
func eachFile(t *testing.T, folder string, rows int, check func(t *testing.T, f imported, answers []answer)) {
	paths, _ := filepath.Glob(filepath.Join(folder, "*.onnx"))
	if len(paths) == 0 {
		t.Fatal("there are no models")
	}
	dir := t.TempDir()
	args := []string{"testdata/answer.py", dir, fmt.Sprint(rows)}
	var all []imported
	for _, path := range paths {
		file, err := os.ReadFile(path)
		must(t, err)
		f := imported{name: strings.TrimSuffix(filepath.Base(path), ".onnx"), file: file}
		f.model, f.card, f.err = load(t, file)
		if f.err == nil {
			args = append(args, path)
		}
		all = append(all, f)
	}
	python(t, args...)
	exactForms := exacttest.New(t)
	for _, f := range all {
		t.Run(f.name, func(t *testing.T) {
			var answers []answer
			if text, err := os.ReadFile(filepath.Join(dir, f.name+".json")); err == nil {
				must(t, json.Unmarshal(text, &answers))
			}
			var requests []*receipt.Request
			for _, a := range answers {
				requests = append(requests, &receipt.Request{Inputs: a.Inputs})
			}
			if requests != nil && f.name != "pipeline_components" { // which is unfit, and so has no exact form
				exactForms.AddSource(t, f.file, f.model, requests)
			}
			check(t, f, answers)
		})
	}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// load imports a file, and returns the model with a card of its ports, as a verifier would read them.
func load(t testing.TB, file []byte) (*model.Model, *receipt.Card, error) {
	m, err := importer.Import(file)
	components, _ := os.ReadFile("testdata/pipeline_components.onnx") // which an earlier release may have published
	if err != nil && (!errors.Is(err, importer.ErrUnfit) || string(file) != string(components)) {
		return nil, nil, err
	}
	text, err := json.Marshal(receipt.Card{Inputs: m.Inputs, Outputs: m.Outputs})
	must(t, err)
	card := new(receipt.Card)
	must(t, json.Unmarshal(text, card))
	if receipt.Width(card.Inputs) != m.Width(m.Input) || receipt.Width(card.Outputs) != m.Width(m.Output) {
		t.Fatal("the ports don't fit the tensors")
	}
	must(t, m.CheckRanges(programs.Inputs(m, 20, 1)))
	return m, card, nil
}

// infinite stands for an infinity in ONNX Runtime's answers.
const infinite = math.MaxFloat64

// compare returns how many requests' outputs are not ONNX Runtime's, and says how the first differs. Floats may
// be 0.00002 apart, times the largest of that output if that is over 1. Any other value must be equal.
func compare(t *testing.T, m *model.Model, card *receipt.Card, answers []answer) (wrong int, first string) {
	largest, worst := map[string]float64{}, 0.0
	for _, a := range answers {
		for _, y := range a.Outputs {
			for _, v := range y.Data {
				if math.Abs(v) > largest[y.Name] && math.Abs(v) != infinite {
					largest[y.Name] = math.Abs(v)
				}
			}
		}
	}
	same := func(got, want receipt.Tensor) bool {
		near := func(a, b float64) bool {
			distance := math.Abs(a-b) / max(1, largest[got.Name])
			if distance < 2e-5 {
				worst = max(worst, distance)
			}
			// A card gives the greatest float32 for an infinity.
			return a == b || math.IsNaN(a) && math.IsNaN(b) || math.Abs(b) == infinite && a == math.Copysign(math.MaxFloat32, b) ||
				distance < 2e-5 && strings.HasPrefix(got.Datatype, "FP")
		}
		return got.Name == want.Name && got.Datatype == want.Datatype && slices.Equal(got.Shape, want.Shape) &&
			slices.Equal(got.Text, want.Text) && slices.EqualFunc(got.Data, want.Data, near)
	}
	for _, a := range answers {
		var got []receipt.Tensor
		claim, err := card.Quantize(&receipt.Request{Inputs: a.Inputs})
		if err == nil {
			got = card.Dequantize(m.Run([][]byte{claim.Codes})[0])
		}
		if err == nil && a.Reference != nil && !slices.Equal(got[0].Data, a.Reference) {
			t.Fatalf("%v gave %v, and the reference gives %v", a.Inputs, got, a.Reference)
		}
		if !slices.EqualFunc(got, a.Outputs, same) {
			wrong++
			if wrong == 1 {
				first = fmt.Sprintf("%.500s\ngave %v (%v)\nnot  %v", fmt.Sprint(a.Inputs), got, err, a.Outputs)
			}
		}
	}
	t.Logf("%d requests, %d differ; the rest are within %.2g", len(answers), wrong, worst)
	return wrong, first
}

// refused has the exporters' files that can't be proved, and some words of the reason.
var refused = map[string]string{"adaboost_regressor": "TopK"}

// The files are those of testdata/export.py.
func TestExportedFilesAgreeWithONNXRuntime(t *testing.T) {
	eachFile(t, *files, *rows, func(t *testing.T, f imported, answers []answer) {
		if reason := refused[f.name]; reason != "" && f.err != nil && strings.Contains(f.err.Error(), reason) {
			return
		}
		must(t, f.err)
		if len(answers) == 0 {
			t.Fatal("ONNX Runtime doesn't load it")
		}
		if wrong, first := compare(t, f.model, f.card, answers); wrong > 0 {
			t.Error(first)
		}
	})
}

var odd = flag.Int("odd", 500, "how many random and damaged files to hold against ONNX Runtime")

// A file may be refused. But if it is taken and ONNX Runtime runs it, the outputs must be the same.
func TestOddFilesMeanWhatTheyDoToONNXRuntime(t *testing.T) {
	const group = 250
	var compared atomic.Int64
	t.Cleanup(func() {
		if compared.Load() < int64(*odd/2) {
			t.Errorf("only %d files were compared, which tests too little", compared.Load())
		}
	})
	for first := 0; first < *odd; first += group {
		t.Run(fmt.Sprint(first), func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			python(t, "testdata/odd.py", dir, fmt.Sprint(first), fmt.Sprint(group))
			eachFile(t, dir, 40, func(t *testing.T, f imported, answers []answer) {
				answers = slices.DeleteFunc(answers, func(a answer) bool { return len(a.Outputs) == 0 })
				if f.err != nil || len(answers) == 0 {
					t.Skipf("ONNX Runtime gives %d answers, and Import says: %v", len(answers), f.err)
				}
				compared.Add(1)
				if wrong, first := compare(t, f.model, f.card, answers); wrong > 0 {
					t.Error(first)
				}
			})
		})
	}
}
