package proof

import (
	"errors"
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/importer/synth"
	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/model/programs"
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
