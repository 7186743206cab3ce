package importer_test

import (
	"encoding/json"
	"flag"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/ml/importer"
)

var largeModels = flag.String("large", "", "a folder that testdata/large.py has filled")

func TestLargeNetworksEqualONNXRuntime(t *testing.T) {
	if *largeModels == "" {
		t.Skip("needs -large, which make check gives")
	}
	paths, _ := filepath.Glob(filepath.Join(*largeModels, "*.onnx"))
	if len(paths) == 0 {
		t.Fatal("there are no models")
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			start := time.Now()
			m, err := importer.Import(read(t, path))
			if err != nil {
				t.Fatal(err)
			}
			t.Logf("%d parameters and %d ops, imported in %v", m.Parameters, len(m.Ops), time.Since(start))
			var answers struct{ Inputs, Runtime [][][]float32 }
			err = json.Unmarshal(read(t, strings.TrimSuffix(path, "onnx")+"json"), &answers)
			if err != nil {
				t.Fatal(err)
			}
			share, worst := compare(t, run(t, m, answers.Inputs), answers.Runtime)
			if share > 0 {
				t.Errorf("%.2f%% of outputs differ, by up to %.2f%% of their range", 100*share, 100*worst)
			}
		})
	}
}
