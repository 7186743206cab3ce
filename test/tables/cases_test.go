// Package tables holds every way in to one rule: a value means the same by each.
//
// testdata/cases.json has a case for each type, nesting, null and spelling. A case is a column of two rows, the input that takes it, and
// the values of the two requests. It wants none if the column is to be refused. "csv" says that a text keeps the column's meaning, and
// "lost" names the libraries that don't keep its type. python/tests/table_cases.py runs the same cases, and saves the other files.
package tables

import (
	"encoding/json"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/internal/tool/csvinput"
	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/test/e2e"
)

type tableCase struct {
	Name, Input string
	Want        [][]any
	CSV         bool
	Lost        []string
}

func TestEachLibrarysFileIsReadAsTheCasesSay(t *testing.T) {
	var file struct {
		Inputs map[string]receipt.Port
		Cases  []tableCase
	}
	e2e.Check(t, json.Unmarshal(e2e.Must(os.ReadFile("testdata/cases.json")), &file))
	for _, path := range saved(t, "cases") {
		library, format, _ := strings.Cut(strings.TrimPrefix(filepath.Base(path), "cases-"), ".")
		for _, c := range file.Cases {
			if format == "csv" && !c.CSV || slices.Contains(c.Lost, library) {
				continue
			}
			port := file.Inputs[c.Input]
			port.Name = c.Name
			got, err := read(path, port)
			switch {
			case err != nil && strings.Contains(err.Error(), "no column is named"):
				t.Errorf("%s lacks the case %q: save the files again", path, c.Name)
			case c.Want == nil && err == nil:
				t.Errorf("%s, %s: got %q, and no refusal", path, c.Name, got)
			case c.Want != nil && (err != nil || !slices.Equal(got, spell(port, c.Want))):
				t.Errorf("%s, %s: got %q, %v; want %q", path, c.Name, got, err, spell(port, c.Want))
			}
		}
	}
}

// saved lists a table's Parquet file by each of four libraries, and its CSV file by each of three.
func saved(t *testing.T, table string) []string {
	paths := e2e.Must(filepath.Glob(e2e.Must(filepath.Abs("testdata/" + table + "-*"))))
	if len(paths) != 7 {
		t.Fatalf("the files are %q", paths)
	}
	return paths
}

// read spells each request that the model would take.
func read(path string, port receipt.Port) (rows []string, _ error) {
	file := e2e.Must(os.Open(path))
	defer file.Close()
	card := receipt.PortsCard([]receipt.Port{port}, nil)
	err := csvinput.Read(file, card, csvinput.Options{}, func(_ int, r *receipt.Request) error {
		rows = append(rows, spellTensor(port, r.Inputs[0]))
		_, err := card.Quantize(r)
		return err
	})
	return rows, err
}

func spell(port receipt.Port, want [][]any) (rows []string) {
	for _, values := range want {
		var t receipt.Tensor
		for _, value := range values {
			switch v := value.(type) {
			case string:
				t.Text = append(t.Text, v)
			case float64:
				t.Data = append(t.Data, v)
			default:
				t.Data = append(t.Data, math.NaN())
			}
		}
		rows = append(rows, spellTensor(port, t))
	}
	return rows
}

func spellTensor(port receipt.Port, t receipt.Tensor) string {
	for i, v := range t.Data {
		if port.Datatype == "FP32" {
			t.Data[i] = float64(float32(v))
		}
	}
	return fmt.Sprintf("%v%q", t.Data, t.Text)
}
