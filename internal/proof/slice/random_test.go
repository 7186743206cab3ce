package slice

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/internal/model"
	"github.com/sliceproof/sliceproof/internal/model/modeltest"
	"github.com/sliceproof/sliceproof/internal/zk/zktest"
)

// mustProve proves a model in one slice, and checks that its tables allow nothing else.
func mustProve(t *testing.T, m *model.Model, rows int) {
	a := newAttempt(t, m, rows)
	a.expect(t, nil)
	for _, o := range a.ops {
		if o.Dense != nil {
			checkTables(t, o.Dense, o.tables[0], o.tables[1][0])
		}
	}
}

func TestRandomBuiltModels(t *testing.T) {
	for seed := 0; seed < 400; seed += zktest.Stride(21) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { mustProve(t, modeltest.RandomBuilt(uint64(seed)), 16<<(seed%4)) })
	}
}

// What is proved must be what the file computes, through every fusion and merger.
func TestRandomImportedModels(t *testing.T) {
	const seeds, proveOneIn = 20_000, 100
	imported, tried := 0, 0
	for seed := 0; seed < seeds; seed += zktest.Stride(20) {
		tried++
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			g := modeltest.RandomGraph(uint64(seed), 16)
			m, err := model.Import(g.Encode())
			if err != nil {
				if !strings.Contains(err.Error(), "no output depends on it") {
					t.Fatal(err)
				}
				return
			}
			imported++
			if got := m.Run(g.Codes(m)); !slices.EqualFunc(got, g.Outputs, bytes.Equal) {
				t.Fatalf("the model gives %v, and the file %v", got, g.Outputs)
			}
			if seed%proveOneIn == 0 {
				mustProve(t, m, 16)
			}
		})
	}
	if t.Log(imported, "of", tried); imported < tried/4 {
		t.Error("too few were imported")
	}
}
