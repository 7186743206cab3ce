package trees_test

import (
	"math"
	"slices"
	"testing"

	"github.com/sliceproof/sliceproof/receipt"
)

// Each tree is a stump on the first column, so a request of 0 reaches every low leaf, and one of 1 every high leaf.
func TestAHugeLeafDoesNotCoarsenTheOthers(t *testing.T) {
	times := func(n int, v float32) []float32 { return slices.Repeat([]float32{v}, n) }
	for name, c := range map[string]struct {
		base      float32
		low, high []float32
	}{
		"a forest with one huge claim":   {0, times(500, 0.43346), times(500, 1e6)},
		"leaves that cancel a huge base": {5e5, append(times(99, 0.37), -499800), append(times(99, 1), 5e8)},
		"most leaves are zero":           {0, append(times(99, 0), 0.0123), times(100, 1e7)},
		"thirty powers of ten":           {0, times(3, 1.7e-10), times(3, -1e20)},
	} {
		var trees, nodes, yes, no, leafTrees, leafNodes []int
		var modes []string
		var weights []float32
		for i := range c.low {
			trees, nodes = append(trees, i, i, i), append(nodes, 0, 1, 2)
			yes, no, modes = append(yes, 1, 0, 0), append(no, 2, 0, 0), append(modes, "BRANCH_LT", "LEAF", "LEAF")
			leafTrees, leafNodes, weights = append(leafTrees, i, i), append(leafNodes, 1, 2), append(weights, c.low[i], c.high[i])
		}
		g := graphOf(t, "xgboost_regressor")
		g.Nodes[0].Attributes = map[string]any{
			"n_targets": 1, "base_values": []float32{c.base}, "nodes_treeids": trees, "nodes_nodeids": nodes,
			"nodes_featureids": make([]int, len(nodes)), "nodes_modes": modes, "nodes_values": times(len(nodes), 0.5),
			"nodes_truenodeids": yes, "nodes_falsenodeids": no, "target_treeids": leafTrees, "target_nodeids": leafNodes,
			"target_ids": make([]int, len(weights)), "target_weights": weights,
		}
		m, err := importGraph(g)
		must(t, err)
		card, port := &receipt.Card{Inputs: m.Inputs, Outputs: m.Outputs}, m.Inputs[0]
		for x, leaves := range [][]float32{c.low, c.high} {
			want, size := float64(c.base), math.Abs(float64(c.base))
			for _, v := range leaves {
				want, size = want+float64(v), size+math.Abs(float64(v))
			}
			data := slices.Repeat([]float64{float64(x)}, port.Width())
			claim, err := card.Quantize(&receipt.Request{Inputs: []receipt.Tensor{{Name: port.Name, Datatype: port.Datatype, Shape: port.Shape, Data: data}}})
			must(t, err)
			// Half of the margin is the fixed point's, and half is for the output's rounding to float32.
			if got := card.Dequantize(m.Run([][]byte{claim.Codes})[0])[0].Data[0]; math.Abs(got-want) > size*0x1p-23 {
				t.Errorf("%s: a request of %d gave %v, and its leaves add up to %v", name, x, got, want)
			}
		}
	}
}
