package upgrade

import (
	"cmp"
	"os"
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/importer"
	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/test/e2e"
)

func node(op, out string, in ...string) *onnx.Node {
	return &onnx.Node{Op: op, In: in, Out: []string{out}, Attributes: map[string]any{}}
}

func constant(name string, typ onnx.Type, value float64, dims ...int) *onnx.Tensor {
	t := onnx.NewTensor(typ, dims, func(int) float64 { return value })
	t.Name = name
	return t
}

// ofBytes applies an operator to a row of bytes, and gives the greatest result.
func ofBytes(op string, width int, more ...string) []byte {
	g := onnx.Graph{
		Opset: 21, Inputs: []onnx.Value{{Name: "x", Type: onnx.Float, Dims: []int{1, width}}}, Outputs: []onnx.Value{{Name: "y"}},
		Initializers: []*onnx.Tensor{constant("s", onnx.Float, 0.03), constant("z", onnx.Uint8, 128), constant("gain", onnx.Float, 1, width), constant("last", onnx.Int64, 1, 1)},
		Nodes: []*onnx.Node{
			node("QuantizeLinear", "a", "x", "s", "z"), node("DequantizeLinear", "b", "a", "s", "z"), node(op, "c", append([]string{"b"}, more...)...),
			node("QuantizeLinear", "d", "c", "s", "z"), node("ReduceMax", "e", "d", "last"), node("DequantizeLinear", "y", "e", "s", "z"),
		},
	}
	return g.Encode()
}

// ofWords has a tree after two columns of strings, each with a category of its own.
func ofWords() []byte {
	ml := func(op, out, in string, attributes map[string]any) *onnx.Node {
		return &onnx.Node{Op: op, Domain: onnx.ML, In: []string{in}, Out: []string{out}, Attributes: attributes}
	}
	g := onnx.Graph{Opset: 21, Inputs: []onnx.Value{{Name: "x", Type: onnx.String, Dims: []int{1, 2}}}, Outputs: []onnx.Value{{Name: "y"}}}
	for i, word := range []string{"car", "home"} {
		column := node("Gather", word+"s", "x", word+"s place")
		column.Attributes["axis"] = 1
		g.Initializers = append(g.Initializers, constant(word+"s place", onnx.Int64, float64(i), 1))
		g.Nodes = append(g.Nodes, column, ml("LabelEncoder", word, word+"s", map[string]any{"keys_strings": []string{word}, "values_floats": []float32{1}}))
	}
	g.Nodes = append(g.Nodes, node("Add", "known", "car", "home"), ml("TreeEnsemble", "y", "known", map[string]any{
		"n_targets": 1, "tree_roots": []int{0}, "nodes_featureids": []int{0}, "nodes_modes": constant("", onnx.Uint8, 0, 1), "nodes_splits": constant("", onnx.Float, 1, 1),
		"nodes_truenodeids": []int{0}, "nodes_trueleafs": []int{1}, "nodes_falsenodeids": []int{1}, "nodes_falseleafs": []int{1},
		"leaf_targetids": []int{0, 0}, "leaf_weights": onnx.NewTensor(onnx.Float, []int{2}, func(i int) float64 { return float64(3 + i) }),
	}))
	return g.Encode()
}

func TestEachKindOfFileThatChangedCanStillBeReadAsTheEarlierReleaseDid(t *testing.T) {
	t.Parallel()
	for name, file := range map[string][]byte{
		"normalization": ofBytes("LayerNormalization", 4, "gain"), "softmax": ofBytes("Softmax", 4), "long softmax": ofBytes("Softmax", 4100),
		"categories": ofWords(),
	} {
		t.Run(name, func(t *testing.T) {
			n := &e2e.Network{Dir: t.TempDir(), Program: e2e.Release(t, "0.2.0")}
			write(t, n.Path("m.onnx"), file)
			n.Run(t, 0, nil, "model commit m.onnx --slices 1 --card card")
			card := e2e.Must(receipt.ParseCard(n.Read("card")))
			if e2e.Must(importer.Import(file)).Matches(card) {
				t.Error("this release reads it alike, so it tests nothing")
			}
			if m := e2e.Must(importer.ImportFile(onnx.FileOf(file), importer.Options{Earlier: true})); !m.Matches(card) || m.Importer != card.Importer {
				t.Error("it has another model")
			}
		})
	}
}

func TestAVersionOfTheEarlierReleaseIsPublishedAgain(t *testing.T) {
	onBothStorages(t, func(t *testing.T, storage string) {
		earlier := e2e.Release(t, "0.2.0")
		n := e2e.StartProgram(t, earlier, storage)
		write(t, n.Path("changed.onnx"), ofBytes("LayerNormalization", 4, "gain"))
		write(t, n.Path("unfit.onnx"), e2e.Must(os.ReadFile("../../internal/ml/importer/trees/testdata/pipeline_components.onnx")))
		command := func(file, name string) string {
			return "model publish " + file + ".onnx --slices 1 --dir cluster --name " + name
		}
		var warning string
		publish := func(file string, flags ...any) string {
			var version struct{ Commitment, Warning string }
			n.Run(t, 0, &version, append([]any{command(file, "fraud")}, flags...)...)
			warning = version.Warning
			return version.Commitment
		}
		old := map[string]string{"changed": publish("changed"), "unfit": publish("unfit")}
		successors := upgrade(t, n, e2e.Binary()).Commitments
		for file, version := range old {
			old[file] = cmp.Or(successors[version], version)
		}

		for file, version := range old {
			n.Run(t, 0, nil, "model retire fraud --dir cluster", version)
			if again := publish(file, "--activate"); again != version || warning == "" {
				t.Errorf("%s was %s, and is %s, with the warning %q", file, version, again, warning)
			}
		}
		publish("unfit", "--activate")
		corrected := publish("changed", "--corrected")
		if again := publish("changed"); corrected == old["changed"] || again != corrected || warning != "" {
			t.Errorf("%s was corrected to %s, and is then %s. %s", old["changed"], corrected, again, warning)
		}
		n.Run(t, 0, nil, "model retire fraud --dir cluster", corrected)
		if again := publish("changed", "--activate"); again != old["changed"] {
			t.Errorf("its corrected version was retired, and %s is activated", again)
		}
		n.Run(t, 0, nil, "model activate fraud --dir cluster", old["unfit"])
		n.Run(t, 0, nil, "model retire fraud --dir cluster", old["changed"])
		if again := publish("changed", "--activate"); again != old["changed"] || warning == "" {
			t.Errorf("both versions were retired, and %s is activated, with the warning %q", again, warning)
		}
		n.Run(t, 0, nil, "fsck --dir cluster")

		// Only a name that has had such a version gets it.
		n.Refused(t, "not fit to be published", command("unfit", "other"))
		n.Program = earlier
		for _, name := range []string{"other", "fraud"} {
			n.Refused(t, "an earlier release compiled this version", command("changed", name))
		}
	})
}
