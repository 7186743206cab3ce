package upgrade

import (
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx/pb"
	"github.com/sliceproof/sliceproof/test/e2e"
)

// ofZones is a tree with one split of a column. The exporters split categories by equality.
func ofZones(t *testing.T, mode string, leaf float32) []byte {
	tree := &onnx.Node{Op: "TreeEnsembleRegressor", Domain: "ai.onnx.ml", In: []string{"zone"}, Out: []string{"score"}, Attributes: map[string]any{
		"n_targets": 1, "nodes_treeids": []int{0, 0, 0}, "nodes_nodeids": []int{0, 1, 2}, "nodes_featureids": []int{0, 0, 0},
		"nodes_modes": []string{mode, "LEAF", "LEAF"}, "nodes_values": []float32{0, 0, 0}, "nodes_truenodeids": []int{1, 0, 0}, "nodes_falsenodeids": []int{2, 0, 0},
		"target_treeids": []int{0, 0}, "target_nodeids": []int{1, 2}, "target_ids": []int{0, 0}, "target_weights": []float32{leaf, 0},
	}}
	port := func(name string) []onnx.Value { return []onnx.Value{{Name: name, Type: onnx.Float, Dims: []int{1, 1}}} }
	var model pb.ModelProto
	e2e.Check(t, proto.Unmarshal((&onnx.Graph{Opset: 17, Inputs: port("zone"), Outputs: port("score"), Nodes: []*onnx.Node{tree}}).Encode(), &model))
	model.OpsetImport[1].Version = new(int64(3)) // as the exporters write it
	return e2e.Must(proto.Marshal(&model))
}

func TestSubmitTakesNoCategoriesForCodes(t *testing.T) {
	onBothStorages(t, func(t *testing.T, storage string) {
		n := e2e.StartProgram(t, e2e.Release(t, "0.3.0"), storage)
		write(t, n.Path("zones.csv"), []byte("id,zone\na,1\nb,2\n"))
		publish := func(name string, file []byte) (submit string) {
			write(t, n.Path("m.onnx"), file)
			var published struct{ Commitment string }
			n.Run(t, 0, &published, "model publish m.onnx --slices 1 --activate --dir cluster --name", name)
			return fmt.Sprintf("submit zones.csv --dir cluster --tenant insurer-01 --out %s --name %[1]s --model %s", name, published.Commitment)
		}
		earlier := publish("earlier", ofZones(t, "BRANCH_EQ", 1))
		upgrade(t, n, e2e.Binary())
		n.Refused(t, "add --codes", earlier)
		n.Refused(t, "add --codes", publish("later", ofZones(t, "BRANCH_EQ", 2)))
		n.Refused(t, "add --codes", "model run m.onnx --requests zones.csv")
		n.Run(t, 0, nil, earlier, "--codes")

		write(t, n.Path("zones.csv"), []byte("id,zone\nc,1\nd,2\n"))
		n.Run(t, 0, nil, publish("numbers", ofZones(t, "BRANCH_LEQ", 1)))
	})
}
