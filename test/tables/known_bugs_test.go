package tables

import (
	"os"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx/pb"
	"github.com/sliceproof/sliceproof/test/e2e"
	"github.com/sliceproof/sliceproof/test/knownbug"
)

func TestSubmitTakesNoCategoriesForCodes(t *testing.T) {
	knownbug.Expect(t, "KNO5")
	tree := &onnx.Node{Op: "TreeEnsembleRegressor", Domain: "ai.onnx.ml", In: []string{"zone"}, Out: []string{"score"}, Attributes: map[string]any{
		"n_targets": 1, "nodes_treeids": []int{0, 0, 0}, "nodes_nodeids": []int{0, 1, 2}, "nodes_featureids": []int{0, 0, 0},
		"nodes_modes": []string{"BRANCH_EQ", "LEAF", "LEAF"}, "nodes_values": []float32{0, 0, 0}, "nodes_truenodeids": []int{1, 0, 0}, "nodes_falsenodeids": []int{2, 0, 0},
		"target_treeids": []int{0, 0}, "target_nodeids": []int{1, 2}, "target_ids": []int{0, 0}, "target_weights": []float32{1, 2},
	}}
	port := func(name string) []onnx.Value { return []onnx.Value{{Name: name, Type: onnx.Float, Dims: []int{1, 1}}} }
	n := e2e.StartNetworkOn(t, "--stores 1")
	var model pb.ModelProto
	e2e.Check(t, proto.Unmarshal((&onnx.Graph{Opset: 17, Inputs: port("zone"), Outputs: port("score"), Nodes: []*onnx.Node{tree}}).Encode(), &model))
	model.OpsetImport[1].Version = new(int64(3)) // as the exporters write it
	e2e.Check(t, os.WriteFile(n.Path("m.onnx"), e2e.Must(proto.Marshal(&model)), 0o600))
	e2e.Check(t, os.WriteFile(n.Path("zones.csv"), []byte("id,zone\na,1\nb,2\n"), 0o600))
	n.Refused(t, "add --codes", "model run m.onnx --requests zones.csv")
	var published struct{ Commitment string }
	n.Run(t, 0, &published, "model publish m.onnx --name fraud --slices 1 --activate --dir cluster")
	n.Refused(t, "category's code", "submit zones.csv --name fraud --dir cluster --tenant insurer-01 --out out --model", published.Commitment)
}
