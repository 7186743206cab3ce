package proof

import (
	"errors"
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/importer/synth"
	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/model/programs"
	"github.com/sliceproof/sliceproof/internal/proof/lower"
	"github.com/sliceproof/sliceproof/internal/zk/hash"
	"github.com/sliceproof/sliceproof/receipt"
)

func TestACardIsEnoughToCompileItsManifestAgain(t *testing.T) {
	t.Parallel()
	layers := func() *model.Model { return generate(synth.Spec{Inputs: 4, Width: 8, Layers: 5, Outputs: 1}) }
	lines := func() *model.Model { return programs.Lines(1, 2, 4) }
	for name, c := range map[string]struct {
		model func() *model.Model
		cuts  []int
	}{"usual": {layers, Cuts(64)}, "exact": {layers, []int{3}}, "lengths": {lines, Cuts(2)}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			named := c.model()
			if name == "usual" {
				must(0, receipt.NameColumns(named.Inputs, map[string][]string{named.Inputs[0].Name: {"a", "b", "c", "d"}}))
			}
			want := must(Compile(t.Context(), named, c.cuts, nil))
			if got, err := Recompile(t.Context(), c.model(), want.Card(), 1<<30); err != nil || string(got.Bytes()) != string(want.Bytes()) {
				t.Error("it is another manifest:", err)
			}
			if _, err := Recompile(t.Context(), c.model(), want.Card(), 1); !errors.As(err, new(KeyTooLarge)) {
				t.Error("with no room for a key:", err)
			}
		})
	}
}

func TestAKeyMadeInPartsHasTheSameRoot(t *testing.T) {
	t.Parallel()
	for _, m := range []*model.Model{generate(synth.Spec{Inputs: 40, Width: 200, Layers: 5, Outputs: 3}), programs.Lines(1, 2, 4)} {
		d := must(newDraft(t.Context(), m, []int{2}, sizeClasses[:3]))
		must(d.finish(t.Context(), nil))
		p, compiler := d.plans[len(d.plans)-1], lower.NewCompiler(m)
		for _, c := range p.Classes {
			for node := range p.Slices {
				program, key := must(p.program(compiler, node, c.Rows)), c.Keys[node]
				if hash.Bytes(program.ConstantsRoot(key.KeyOpening, program.Constants())) != key.Root {
					t.Errorf("slice %d has another root, for %d rows", node, c.Rows)
				}
			}
		}
	}
}

// The coarsest cut that a prover's task could hold has the largest keys.
func TestASealersUsualHeapHasRoomForEveryKeyOfACoarseCut(t *testing.T) {
	t.Parallel()
	m := generate(synth.Spec{Inputs: 256, Width: 1024, Layers: 64, Outputs: 1})
	d := must(newDraft(t.Context(), m, []int{2}, sizeClasses[:1]))
	task := class{d.plans[0], d.plans[0].Classes[0]}.memory()
	if need := d.keyBytes(); float64(need)/float64(task)*maxTaskMemory > 2<<30 {
		t.Errorf("a key takes %d MiB to make, for a task of %d", need>>20, task>>20)
	}
}
