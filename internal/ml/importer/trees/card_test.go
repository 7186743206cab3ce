package trees_test

import (
	"cmp"
	"flag"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/ml/importer/trees"
	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/model/programs"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
	"github.com/sliceproof/sliceproof/receipt"
)

func graphOf(t *testing.T, name string) *onnx.Graph {
	file, err := os.ReadFile(filepath.Join("testdata", name+".onnx"))
	must(t, err)
	g, err := onnx.Read(file)
	must(t, err)
	return g
}

// importGraph's error is the first refused node's reason, if there is one.
func importGraph(g *onnx.Graph) (*model.Model, error) {
	var first error
	m, err := trees.Import(g, func(_ *onnx.Node, reason error) { first = cmp.Or(first, reason) })
	return m, cmp.Or(first, err)
}

func TestNoThresholdOrLeafIsInTheCard(t *testing.T) {
	paths, _ := filepath.Glob("testdata/*.onnx")
	for _, path := range paths {
		name := strings.TrimSuffix(filepath.Base(path), ".onnx")
		g := graphOf(t, name)
		m, err := importGraph(g)
		if refused[name] != "" {
			continue
		}
		must(t, err)
		var stages []receipt.Stage
		for _, p := range slices.Concat(m.Inputs, m.Outputs) {
			stages = append(stages, p.Stages...)
			for _, r := range p.Readings {
				stages = append(stages, r.Stages...)
			}
		}
		public := map[float32]bool{}
		for _, s := range stages {
			for _, v := range s.Values {
				public[float32(v)] = true
			}
		}
		for _, n := range g.Nodes {
			for _, secret := range []string{"nodes_values", "class_weights", "target_weights", "base_values", "coefficients"} {
				for _, v := range onnx.Attribute(n, secret, []float32(nil)) {
					// A round number may be there by chance, and a calibration's table lists scores that a forest can give.
					if public[v] && v*1024 != float32(int(v*1024)) && name != "calibrated_isotonic" {
						t.Errorf("the card of %s has %v, of its %s", name, v, secret)
					}
				}
			}
		}
	}
}

func TestTheSaltReachesTheModel(t *testing.T) {
	g := graphOf(t, "xgboost_binary")
	g.Salt = "pepper"
	m, err := importGraph(g)
	if err != nil || string(m.Salt) != g.Salt {
		t.Error(err)
	}
}

// ONNX Runtime would merge the two tests, since the leaves' first weights are equal, and give x = 2 the first leaf.
func TestATreeThatONNXRuntimeMisreadsIsRefused(t *testing.T) {
	g := graphOf(t, "forest_targets")
	g.Nodes[0].Attributes = map[string]any{
		"n_targets": 2, "nodes_treeids": []int{0, 0, 0, 0, 0}, "nodes_nodeids": []int{0, 1, 2, 3, 4},
		"nodes_modes":      []string{"BRANCH_EQ", "LEAF", "BRANCH_EQ", "LEAF", "LEAF"},
		"nodes_featureids": []int{0, 0, 0, 0, 0}, "nodes_values": []float32{1, 0, 2, 0, 0},
		"nodes_truenodeids": []int{1, 0, 3, 0, 0}, "nodes_falsenodeids": []int{2, 0, 4, 0, 0},
		"target_treeids": []int{0, 0, 0}, "target_nodeids": []int{1, 3, 4},
		"target_ids": []int{0, 1, 0}, "target_weights": []float32{1, 1, 0},
	}
	_, err := importGraph(g)
	if err == nil || !strings.Contains(err.Error(), "would take for one") {
		t.Error(err)
	}
}

// Sixty splits that share their children make 2^60 paths.
func TestASmallFileCannotAskForAHugeTree(t *testing.T) {
	const depth = 60
	g := graphOf(t, "xgboost_regressor")
	var numbers, next []int
	for i := range depth + 1 {
		numbers, next = append(numbers, i), append(next, i+1)
	}
	zeros := make([]int, depth+1)
	g.Nodes[0].Attributes = map[string]any{
		"n_targets": 1, "nodes_treeids": zeros, "nodes_nodeids": numbers, "nodes_featureids": zeros,
		"nodes_modes":  append(slices.Repeat([]string{"BRANCH_LT"}, depth), "LEAF"),
		"nodes_values": make([]float32, depth+1), "nodes_truenodeids": next, "nodes_falsenodeids": next,
		"target_treeids": []int{0}, "target_nodeids": []int{depth}, "target_ids": []int{0}, "target_weights": []float32{1},
	}
	_, err := importGraph(g)
	if err == nil || !strings.Contains(err.Error(), "too large") {
		t.Error(err)
	}
}

// A node's signature is checked only after the node has been evaluated, so each operator must stand any inputs.
func TestNodesStandAnyInputs(t *testing.T) {
	paths, _ := filepath.Glob("testdata/*.onnx")
	for _, path := range paths {
		name := strings.TrimSuffix(filepath.Base(path), ".onnx")
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := rand.New(rand.NewPCG(1, 2))
			for range *rewirings {
				g := graphOf(t, name)
				at := r.IntN(len(g.Nodes))
				var earlier []string
				for _, v := range g.Inputs {
					earlier = append(earlier, v.Name)
				}
				for _, constant := range g.Initializers {
					earlier = append(earlier, constant.Name)
				}
				for _, n := range g.Nodes[:at] {
					earlier = append(earlier, n.Out[0])
				}
				g.Nodes[at].In[r.IntN(len(g.Nodes[at].In))] = earlier[r.IntN(len(earlier))]
				if m, err := importGraph(g); err == nil {
					must(t, m.CheckRanges(programs.Inputs(m, 4, 1)))
				}
			}
		})
	}
}

var rewirings = flag.Int("rewirings", 20, "how often to give some node of each file another input")

// That is scikit-learn's answer. ONNX Runtime's depends on how its float32 sum happens to round.
func TestAnEvenVoteGoesToTheFirstClass(t *testing.T) {
	for _, n := range []int{2, 20, 100, 150, 200, 1000} {
		for votes, want := range map[int]float64{n / 2: 0, n/2 + 1: 1} {
			g, zeros, weights := graphOf(t, "forest_binary"), make([]int, n), make([]float32, n)
			for i := range votes {
				weights[i] = 1 / float32(n)
			}
			g.Nodes[0].Attributes = map[string]any{
				"nodes_treeids": tensor.Count(0, n), "nodes_nodeids": zeros, "nodes_featureids": zeros,
				"nodes_modes": slices.Repeat([]string{"LEAF"}, n), "nodes_values": make([]float32, n),
				"nodes_truenodeids": zeros, "nodes_falsenodeids": zeros, "classlabels_int64s": []int64{0, 1},
				"class_treeids": tensor.Count(0, n), "class_nodeids": zeros, "class_ids": zeros, "class_weights": weights,
			}
			m, err := importGraph(g)
			must(t, err)
			label := (&receipt.Card{Outputs: m.Outputs}).Dequantize(m.Run(programs.Inputs(m, 1, 0))[0])[0].Data[0]
			if label != want {
				t.Errorf("%d votes of %d gave the class %v", votes, n, label)
			}
		}
	}
}

// CatBoost gives each of two classes a weight. ONNX Runtime then answers 0 or 1, whatever the file's labels are.
func TestTwoClassesThatWouldGetOtherLabelsAreRefused(t *testing.T) {
	for labels, taken := range map[[2]int64]bool{{0, 1}: true, {1, 2}: false, {-1, 1}: false, {1, 0}: false} {
		g, zero, zeros := graphOf(t, "forest_binary"), []int{0}, []int{0, 0}
		g.Nodes[0].Attributes = map[string]any{
			"nodes_treeids": zero, "nodes_nodeids": zero, "nodes_featureids": zero, "nodes_modes": []string{"LEAF"}, "nodes_values": []float32{0},
			"nodes_truenodeids": zero, "nodes_falsenodeids": zero, "classlabels_int64s": labels[:],
			"class_treeids": zeros, "class_nodeids": zeros, "class_ids": []int{0, 1}, "class_weights": []float32{0, 1},
		}
		if _, err := importGraph(g); (err == nil) != taken {
			t.Errorf("%v: %v", labels, err)
		}
	}
}

// The test is x < 1 or 2 <= x < 3, and a missing value fails it. Each of its children is one leaf, which the file lists once.
func TestAChainThatSharesItsChildrenKeepsItsAnswers(t *testing.T) {
	g := graphOf(t, "xgboost_regressor")
	g.Nodes[0].Attributes = map[string]any{
		"n_targets": 1, "nodes_treeids": make([]int, 5), "nodes_nodeids": []int{0, 1, 2, 3, 4}, "nodes_featureids": make([]int, 5),
		"nodes_modes": []string{"BRANCH_LT", "BRANCH_LT", "BRANCH_LT", "LEAF", "LEAF"}, "nodes_values": []float32{1, 2, 3, 0, 0},
		"nodes_truenodeids": []int{3, 4, 3, 0, 0}, "nodes_falsenodeids": []int{1, 2, 4, 0, 0}, "nodes_missing_value_tracks_true": []int{0, 1, 0, 0, 0},
		"target_treeids": []int{0, 0}, "target_nodeids": []int{3, 4}, "target_ids": []int{0, 0}, "target_weights": []float32{10, 20},
	}
	m, err := importGraph(g)
	must(t, err)
	card := receipt.PortsCard(m.Inputs, m.Outputs)
	for x, want := range map[float64]float64{0: 10, 1: 20, 1.5: 20, 2: 10, 2.5: 10, 3: 20, math.NaN(): 20} {
		in := m.Inputs[0]
		claim, err := card.Quantize(&receipt.Request{Inputs: []receipt.Tensor{{Name: in.Name, Shape: in.Shape, Datatype: in.Datatype, Data: slices.Repeat([]float64{x}, in.Width())}}})
		must(t, err)
		if got := card.Dequantize(m.Run([][]byte{claim.Codes})[0])[0].Data[0]; got != want {
			t.Errorf("%v gets %v, and not %v", x, got, want)
		}
	}
}
