package importer

// quantize_static folds a Relu into the range of the value before it, which then ends at 0. So does the range of a value
// that was only positive in the samples. The nodes don't tell the two apart, but the declarations of shapes do: it keeps
// those of the float model, and so also that of the value which went with the Relu.

import (
	"slices"
	"strings"

	"github.com/sliceproof/sliceproof/internal/importer/onnx"
)

// folds is what a file's declarations say of the values into which a Relu was folded.
type folds struct {
	known bool         // whether the declarations are all there, as quantize_static leaves them
	sizes map[int]bool // of those values, apart from their first dimension
	// keepsClip says that the file still has a Clip. quantize_static gives the value before it the Clip's range all the same.
	keepsClip bool
}

// may reports whether a Relu or a Clip may have been folded into a value of some shape.
func (f folds) may(dims []int) bool { return !f.known || f.sizes[rowSize(dims)] }

func rowSize(dims []int) int { return onnx.Count(dims[min(1, len(dims)):]) }

func findFolds(g *onnx.Graph) folds {
	if !g.Calibrated {
		return folds{}
	}
	// The float model's names of the values that the file still has.
	kept, declared := map[string]bool{}, map[string]bool{}
	values := slices.Concat(g.Declared, g.Outputs)
	for _, v := range values {
		declared[v.Name] = true
	}
	for _, t := range g.Initializers {
		kept[floatName(t.Name)] = true
	}
	for _, v := range g.Inputs {
		kept[v.Name] = true
	}
	for _, n := range g.Nodes {
		for _, name := range n.Out {
			switch {
			case n.Op == "DequantizeLinear": // If it gives a value another name, then it does so in a Relu's place.
			case n.Op == "QuantizeLinear" && declared[name]: // Another tool has declared the values anew.
				return folds{}
			case n.Op != "QuantizeLinear" && name != "" && !declared[floatName(name)]:
				return folds{}
			default:
				kept[floatName(name)] = true
			}
		}
	}
	f := folds{true, map[int]bool{}, slices.ContainsFunc(g.Nodes, func(n *onnx.Node) bool { return n.Op == "Clip" })}
	for _, v := range values {
		if kept[v.Name] {
			continue
		}
		if v.Dims == nil || slices.Contains(v.Dims[min(1, len(v.Dims)):], onnx.Symbolic) {
			return folds{}
		}
		f.sizes[rowSize(v.Dims)] = true
	}
	return f
}

// floatName returns the name that a value of a quantized file had in the float model.
func floatName(name string) string {
	return strings.TrimSuffix(strings.TrimSuffix(name, "_quantized"), "_QuantizeLinear_Input")
}

// findRectified finds the values that nothing reads but a Relu, or a Clip at 0 or above, perhaps after a DequantizeLinear.
// It makes no difference how far below 0 those are. quantize_static can keep a Relu, and still end the range before it at 0.
func findRectified(g *onnx.Graph) map[string]bool {
	rectified, notNegative := map[string]bool{}, map[string]bool{}
	for _, t := range g.Initializers {
		notNegative[t.Name] = t.Type == onnx.Float && t.Len() == 1 && t.At(0) >= 0
	}
	for _, v := range g.Outputs {
		rectified[v.Name] = false
	}
	for _, n := range slices.Backward(g.Nodes) {
		least, hasLeast := n.Attributes["min"].(float32)
		clips := n.Op == "Clip" && (hasLeast && least >= 0 || len(n.In) > 1 && notNegative[n.In[1]])
		cuts := n.Op == "Relu" || clips || n.Op == "DequantizeLinear" && rectified[n.Out[0]]
		for i, name := range n.In {
			soFar, read := rectified[name]
			rectified[name] = cuts && i == 0 && (soFar || !read)
		}
	}
	return rectified
}
