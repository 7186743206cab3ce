package importer

import (
	"bytes"
	"maps"
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
)

func TestTreesInAFileInFloats(t *testing.T) {
	type changes = map[string]any
	const refused = "pass the original model to sliceproof.prepare"
	for name, c := range map[string]struct {
		changes changes
		x       []float64
		want    string
	}{
		"below both thresholds":        {nil, []float64{-1e30, 2.999}, "[0 5]."},
		"at the first":                 {nil, []float64{0.5, 3}, "[7 5]."},
		"far above both":               {nil, []float64{1e30, 1e30}, "[16777216 5]."},
		"a missing value":              {nil, []float64{nan, 3}, "marked."},
		"a fraction for a threshold":   {changes{"nodes_values": []float32{2.5, 0, 1, 0, 0, 0}}, nil, refused},
		"a threshold of 0":             {changes{"nodes_values": []float32{3, 0, 0, 0, 0, 0}}, nil, refused},
		"a fraction in a leaf":         {changes{"target_weights": []float32{0.5, 7, 1, 5}}, nil, refused},
		"a shared target":              {changes{"target_ids": []int{0, 0, 0, 0}}, nil, refused},
		"a way back to the root":       {changes{"nodes_falsenodeids": []int{2, 0, 0, 0, 0, 0}}, nil, refused},
		"a child that doesn't exist":   {changes{"nodes_falsenodeids": []int{2, 0, 9, 0, 0, 0}}, nil, refused},
		"a way for missing values":     {changes{"nodes_missing_value_tracks_true": []int{1, 0, 0, 0, 0, 0}}, nil, refused},
		"base values":                  {changes{"base_values": []float32{1, 1}}, nil, refused},
		"a split that leads to itself": {changes{"nodes_falsenodeids": []int{2, 0, 2, 0, 0, 0}}, nil, "(TreeEnsembleRegressor)"},
		"a column that doesn't exist":  {changes{"nodes_featureids": []int{2, 0, 0, 0, 0, 0}}, nil, "no such feature"},
		"an average":                   {changes{"aggregate_function": "AVERAGE"}, nil, "aggregate_function"},
		"a transform":                  {changes{"post_transform": "LOGISTIC"}, nil, "post_transform"},
	} {
		attributes := map[string]any{
			"n_targets":          2,
			"nodes_treeids":      []int{0, 0, 0, 0, 0, 1},
			"nodes_nodeids":      []int{0, 1, 2, 3, 4, 0},
			"nodes_modes":        []string{"BRANCH_LT", "LEAF", "BRANCH_LT", "LEAF", "LEAF", "LEAF"},
			"nodes_featureids":   []int{1, 0, 0, 0, 0, 0},
			"nodes_values":       []float32{3, 0, 1, 0, 0, 0},
			"nodes_truenodeids":  []int{1, 0, 3, 0, 0, 0},
			"nodes_falsenodeids": []int{2, 0, 4, 0, 0, 0},
			"target_treeids":     []int{0, 0, 0, 1},
			"target_nodeids":     []int{1, 3, 4, 0},
			"target_ids":         []int{0, 0, 0, 1},
			"target_weights":     []float32{0, 7, 1 << 24, 5},
		}
		maps.Copy(attributes, c.changes)
		var g testGraph
		y := g.with("TreeEnsembleRegressor", attributes, g.proved(onnx.Float, 2))
		g.Nodes[len(g.Nodes)-1].Domain = onnx.ML
		// Opset 5 of its domain has dropped the operator.
		file := bytes.Replace(g.file(y), []byte(onnx.ML+"\x10\x05"), []byte(onnx.ML+"\x10\x03"), 1)
		if got := floatOutcome(t, file, append(c.x, 0, 0)); !strings.Contains(got, c.want) {
			t.Errorf("%s: got %s\nwant %s", name, got, c.want)
		}
	}
}
