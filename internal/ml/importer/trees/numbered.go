package trees

import (
	"errors"
	"math"
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/ml/model"
)

var errNotNumbered = errors.New("in a file in floats, each tree must have a target of its own, test only whether a value is below a positive integer, " +
	"and have one integer from 0 to 2^24 in each leaf: pass the original model to sliceproof.prepare")

// Numbered reads the TreeEnsembleRegressor of a file in floats (importer/floats.go), whose trees take ranks to the
// numbers of their leaves. It also returns the greatest threshold. model.Builder.Forest checks that they are trees.
func Numbered(n *onnx.Node) (list []model.Tree, greatest int, err error) {
	e, err := new(importer).readEnsemble(n, &value{typ: onnx.Float}, "target")
	if err != nil {
		return nil, 0, err
	}
	if onnx.Attribute(n, "n_targets", 0) != len(e.roots) || len(e.base) > 0 {
		return nil, 0, errNotNumbered
	}
	isWhole := func(v, lo, hi float64) bool { return lo <= v && v <= hi && v == math.Floor(v) }
	for i, root := range e.roots {
		end := len(e.nodes)
		if i+1 < len(e.roots) {
			end = e.roots[i+1]
		}
		var splits []model.Split
		var leaves []int32
		var places []int // of each node, as a model.Split names its children
		for _, node := range e.nodes[root:end] {
			switch {
			case node.mode == isLeaf && len(node.weights) == 1 && node.weights[0].target == i && isWhole(node.weights[0].value, 0, 1<<24):
				places, leaves = append(places, ^len(leaves)), append(leaves, int32(node.weights[0].value))
			case node.mode == less && !node.missing && isWhole(node.values[0], 1, model.MaxTableRows-1) && min(node.yes, node.no) > root && max(node.yes, node.no) < end:
				places, greatest = append(places, len(splits)), max(greatest, int(node.values[0]))
				splits = append(splits, model.Split{Feature: node.column, Set: model.Set{int32(node.values[0])}, Children: [2]int{node.yes, node.no}})
			default:
				return nil, 0, errNotNumbered
			}
		}
		if slices.Index(places, 0) > 0 { // ONNX Runtime would stop at the root.
			return nil, 0, errNotNumbered
		}
		for j, s := range splits {
			splits[j].Children = [2]int{places[s.Children[0]-root], places[s.Children[1]-root]}
		}
		list = append(list, model.Tree{Splits: splits, Targets: []int{i}, Values: [][]int32{leaves}})
	}
	return list, greatest, nil
}
