// Package exacttest runs exact forms in ONNX Runtime, for tests. It promises that a test fails if any bit of an output differs from
// the model's result. Of the project, it imports importer, model and receipt.
package exacttest

import (
	"bytes"
	_ "embed"
	"encoding/json"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync"
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/importer"
	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/receipt"
)

//go:embed judge.py
var script string

// A Judge collects files, and has ONNX Runtime run them all when its test has ended. It is safe for parallel subtests.
type Judge struct {
	folder string
	mu     sync.Mutex
	cases  []testCase
}

type testCase struct {
	Name, Path      string
	Inputs, Outputs [][]tensorBits // by request, then by port
}

// tensorBits is a tensor whose numbers keep their bits in JSON.
type tensorBits struct {
	Shape []int
	Bits  []uint64
	Text  []string
}

// New skips the test if there is no Python for it.
func New(t *testing.T) *Judge {
	python := os.Getenv("SLICEPROOF_PYTHON")
	if python == "" {
		t.Skip("needs SLICEPROOF_PYTHON, a Python with requirements-test.txt, which make test provides")
	}
	j := &Judge{folder: t.TempDir()}
	t.Cleanup(func() {
		cases, _ := json.Marshal(j.cases)
		judge := exec.Command(python, "-c", script)
		judge.Stdin = bytes.NewReader(cases)
		out, err := judge.CombinedOutput()
		if err != nil {
			t.Errorf("ONNX Runtime's runs of the exact forms: %v", err)
		}
		t.Logf("%s", out)
	})
	return j
}

// AddSource adds the exact form of a file, and checks that the exact form has the file's model, m.
func (j *Judge) AddSource(t *testing.T, source []byte, m *model.Model, requests []*receipt.Request) {
	t.Helper()
	file, err := importer.Exact(source)
	if err != nil {
		t.Fatal(err)
	}
	again, err := importer.Import(file)
	if err != nil {
		t.Fatal(err)
	}
	whole := func(m *model.Model) string {
		text, _ := json.Marshal([]any{m.Digest(), m.Importer, m.Inputs, m.Outputs, m.Parameters, m.Salt})
		return string(text)
	}
	if whole(again) != whole(m) {
		t.Error("its exact form is another model")
	}
	j.Add(t, file, m, requests)
}

// Add adds a file that must give a model's results. It passes over the requests that the model's card refuses.
func (j *Judge) Add(t *testing.T, file []byte, m *model.Model, requests []*receipt.Request) {
	t.Helper()
	card, c := &receipt.Card{Inputs: m.Inputs, Outputs: m.Outputs}, testCase{Name: t.Name()}
	var codes [][]byte
	for _, r := range requests {
		claim, err := card.Quantize(r)
		if err != nil {
			continue
		}
		inputs := map[string]receipt.Tensor{}
		for _, x := range r.Inputs {
			inputs[x.Name] = x
		}
		var row []tensorBits
		for _, p := range m.Inputs {
			row = append(row, bitsOf(inputs[p.Name]))
		}
		codes, c.Inputs = append(codes, claim.Codes), append(c.Inputs, row)
	}
	for _, result := range m.Run(codes) {
		var row []tensorBits
		for _, y := range card.Dequantize(result) {
			row = append(row, bitsOf(y))
		}
		c.Outputs = append(c.Outputs, row)
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	c.Path = filepath.Join(j.folder, strconv.Itoa(len(j.cases))+".onnx")
	j.cases = append(j.cases, c)
	if err := os.WriteFile(c.Path, file, 0o600); err != nil {
		t.Fatal(err)
	}
}

func bitsOf(t receipt.Tensor) tensorBits {
	y := tensorBits{Shape: t.Shape, Text: t.Text}
	for _, v := range t.Data {
		y.Bits = append(y.Bits, math.Float64bits(v))
	}
	return y
}
