package importer

import (
	"reflect"
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/ml/importer/synth"
	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/receipt"
)

func TestAFileNamesItsColumns(t *testing.T) {
	spec := synth.Demo
	spec.Inputs = 6
	file := synth.Generate(spec)
	named := func(columns map[string][]string) (*model.Model, error) {
		g, err := onnx.Read(file)
		if err != nil {
			t.Fatal(err)
		}
		g.Columns = columns
		return Import(g.Encode())
	}
	columns := map[string][]string{"claim": strings.Fields("a b c d e f")}
	m, err := named(columns)
	if err != nil {
		t.Fatal(err)
	}
	if !reflect.DeepEqual(receipt.ColumnNames(m.Inputs), columns) || m.Importer != Version {
		t.Errorf("importer %d gave the inputs %+v", m.Importer, m.Inputs)
	}
	// Provers hold a model to its card by the digest, and are not told what --columns was.
	if nameless, err := named(nil); err != nil || nameless.Digest() != m.Digest() {
		t.Error("names change the digest", err)
	}
	for want, columns := range map[string]map[string][]string{
		`no input "Y"`:              {"Y": columns["claim"]},
		"6 values, and 2 columns":   {"claim": {"a", "b"}},
		`two columns are named "a"`: {"claim": strings.Fields("a b c d e a")},
	} {
		if _, err := named(columns); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
