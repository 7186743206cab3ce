package synth

import (
	"math/rand/v2"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
)

// A Forest describes boosted trees, each full to its depth. The seed decides their conditions and leaves.
type Forest struct {
	Inputs, Trees, Depth int
	Seed                 uint64
}

// Generate returns the forest's ONNX file.
func (f Forest) Generate() []byte {
	random := rand.NewPCG(f.Seed, 1)
	// Within a tree, node i has the children 2i + 1 and 2i + 2. Those after the last split are its leaves.
	splits := 1<<f.Depth - 1
	nodes, leaves := f.Trees*splits, f.Trees*(splits+1)
	ints := map[string][]int{}
	add := func(name string, v int) { ints[name] = append(ints[name], v) }
	for tree := range f.Trees {
		add("tree_roots", tree*splits)
		for node := range splits {
			add("nodes_featureids", int(random.Uint64()%uint64(f.Inputs)))
			for i, side := range []string{"nodes_true", "nodes_false"} {
				if child := 2*node + 1 + i; child < splits {
					add(side+"leafs", 0)
					add(side+"nodeids", tree*splits+child)
				} else {
					add(side+"leafs", 1)
					add(side+"nodeids", tree*(splits+1)+child-splits)
				}
			}
		}
	}
	const less = 1
	attributes := map[string]any{
		"n_targets": 1, "leaf_targetids": make([]int, leaves),
		"nodes_modes": onnx.NewTensor(onnx.Uint8, []int{nodes}, func(int) float64 { return less }),
		// Training bins each feature, so thresholds repeat.
		"nodes_splits": onnx.NewTensor(onnx.Float, []int{nodes}, func(int) float64 { return float64(int(random.Uint64()%255)-127) / 64 }),
		"leaf_weights": onnx.NewTensor(onnx.Float, []int{leaves}, func(int) float64 { return float64(normal(random) / 16) }),
	}
	for name, v := range ints {
		attributes[name] = v
	}
	graph := onnx.Graph{
		Opset:   17,
		Inputs:  []onnx.Value{{Name: InputName, Type: onnx.Float, Dims: []int{onnx.Symbolic, f.Inputs}}},
		Outputs: []onnx.Value{{Name: OutputName, Type: onnx.Float, Dims: []int{onnx.Symbolic, 1}}},
		Nodes: []*onnx.Node{{
			Name: "trees", Op: "TreeEnsemble", Domain: onnx.ML, In: []string{InputName}, Out: []string{OutputName}, Attributes: attributes,
		}},
	}
	return graph.Encode()
}
