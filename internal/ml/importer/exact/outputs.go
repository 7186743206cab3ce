package exact

// This file is receipt.Card.Dequantize.

import (
	"cmp"
	"math"
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
	"github.com/sliceproof/sliceproof/receipt"
)

var types = map[string]onnx.Type{
	"FP32": onnx.Float, "FP64": onnx.Double, "INT64": onnx.Int64, "INT32": onnx.Int32,
	"INT8": onnx.Int8, "UINT8": onnx.Uint8, "BOOL": onnx.Bool, "BYTES": onnx.String,
}

func (w *writer) outputs(ports []receipt.Port, codes value, source *onnx.Graph, isBatched bool) (outputs []onnx.Value) {
	writers := map[string]*onnx.Node{}
	for _, n := range source.Nodes {
		writers[n.Out[0]] = n
	}
	var own value // the codes of the last port that has some
	var first, n int
	for i, p := range ports {
		if !p.Joined {
			first, n = first+n, cmp.Or(p.Codes, p.Width())
			own = w.do("Slice", codes, w.list(first), w.list(first+n), w.list(1))
		}
		var y value
		if p.Codes == 0 && !p.Joined {
			y = w.valuesOfCodes(p, own)
		} else {
			y = w.valuesOfNumbers(p, w.stages(p.Stages, vector{w.cast(own, onnx.Double), n, true}).value)
		}
		last, declared := &onnx.Node{Op: "Identity"}, onnx.Value{Name: p.Name, Type: onnx.Maps}
		if zipMap := zipMapOf(p.Name, writers); zipMap != nil {
			last = &onnx.Node{Op: zipMap.Op, Domain: zipMap.Domain, Attributes: zipMap.Attributes}
			y = w.reshape(y, p.Shape[len(p.Shape)-1])
		} else {
			y, declared = w.shaped(y, p, source.Outputs[i], isBatched)
		}
		last.In, last.Out = []value{y}, []value{p.Name}
		w.nodes, outputs = append(w.nodes, last), append(outputs, declared)
	}
	return outputs
}

// zipMapOf returns the node that makes maps of an output, or nil if the output is a tensor.
func zipMapOf(name string, writers map[string]*onnx.Node) *onnx.Node {
	n := writers[name]
	for n != nil && n.Op == "Identity" {
		n = writers[n.In[0]]
	}
	if n == nil || n.Op != "ZipMap" {
		return nil
	}
	return n
}

// valuesOfCodes is for an output with one code for each value, and no stages.
func (w *writer) valuesOfCodes(p receipt.Port, codes value) value {
	channels := max(1, len(p.Values))
	table := onnx.NewTensor(types[p.Datatype], []int{256 * channels}, func(i int) float64 {
		if p.Datatype == "BOOL" {
			return float64(min(i, 1))
		}
		return p.Value(i/256, byte(i))
	})
	return w.lookUp(w.constant(table), w.do("Add", codes, w.count(channels, 256)))
}

// valuesOfNumbers gives the results of an output's stages their type.
func (w *writer) valuesOfNumbers(p receipt.Port, x value) value {
	typ := types[p.Datatype]
	if typ == onnx.String {
		words := append(slices.Clone(p.Vocabulary), "")
		unlisted := w.double(float64(len(p.Vocabulary)))
		isListed := w.do("And", w.do("GreaterOrEqual", x, w.double(0)), w.do("Less", x, unlisted))
		at := w.cast(w.do("Where", isListed, x, unlisted), onnx.Int64)
		return w.lookUp(w.constant(&onnx.Tensor{Type: typ, Dims: []int{len(words)}, Strings: words}), at)
	}
	y, missing := w.do("Clip", x, w.double(-math.MaxFloat32), w.double(math.MaxFloat32)), 0.0
	if typ.IsFloat() {
		missing = math.NaN()
	}
	if typ == onnx.Float {
		y = w.single(y)
	}
	return w.cast(w.do("Where", w.isNumber(x), w.withoutNegativeZero(y), w.double(missing)), typ)
}

// shaped gives a matrix of an output's values the output's shape, and returns its declaration too. The requests lie along the
// axis that the source has declared for them, and otherwise along the first.
func (w *writer) shaped(y value, p receipt.Port, source onnx.Value, isBatched bool) (value, onnx.Value) {
	typ := types[p.Datatype]
	if !isBatched {
		v := declare(p, typ, source, -1)
		return w.do("Reshape", y, w.list(v.Dims...)), v
	}
	if len(p.Shape) == 0 {
		p.Shape = []int{1}
	}
	axis := batchAxis(p, source)
	if axis < 0 {
		axis, source = 0, onnx.Value{Dims: []int{onnx.Symbolic}}
	}
	y = w.reshape(y, slices.Delete(slices.Clone(p.Shape), axis, axis+1)...)
	return w.transpose(y, slices.Insert(tensor.Count(1, len(p.Shape)), axis, 0)), declare(p, typ, source, axis)
}
