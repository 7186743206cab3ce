package load

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/importer"
	"github.com/sliceproof/sliceproof/receipt"
)

func TestPipelinesTakeFreshInputs(t *testing.T) {
	paths, _ := filepath.Glob("../../ml/importer/trees/testdata/pipeline_*.onnx")
	if len(paths) == 0 {
		t.Fatal("there are no models")
	}
	for _, path := range paths {
		file, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		m, err := importer.Import(file)
		if err != nil && (!errors.Is(err, importer.ErrUnfit) || filepath.Base(path) != "pipeline_components.onnx") { // An earlier release may have published that.
			t.Fatal(err)
		}
		for range 50 {
			_, err := (&receipt.Card{Inputs: m.Inputs}).Quantize(&receipt.Request{Inputs: freshInputs(m.Inputs)})
			if err != nil {
				t.Fatal(path, err)
			}
		}
	}
}
