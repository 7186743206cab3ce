package model

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/sliceproof/sliceproof/internal/importer/onnx"
)

var datatypes = map[onnx.Type]string{onnx.Float: "FP32", onnx.Int8: "INT8", onnx.Uint8: "UINT8", onnx.Int64: "INT64"}

// declareInputs makes a port and a tensor for each input. An FP32 or INT64 port gets
// its codes later, from the nodes that read it.
func (im *importer) declareInputs(inputs []onnx.Value) error {
	im.batch = 1
	for _, v := range inputs {
		if len(v.Dims) > 1 {
			im.batch = max(im.batch, v.Dims[0])
		}
	}
	for _, v := range inputs {
		if err := im.declareInput(v); err != nil {
			return fmt.Errorf("input %.80q: %w", v.Name, err)
		}
	}
	return nil
}

func (im *importer) declareInput(v onnx.Value) error {
	dims := slices.Clone(v.Dims)
	if len(dims) > 0 && dims[0] == onnx.Symbolic {
		dims[0] = im.batch
	}
	switch {
	case datatypes[v.Type] == "":
		return fmt.Errorf("it is %v, and only float32, int8, uint8 and int64 are supported", v.Type)
	case len(dims) == 0 || slices.Contains(dims, onnx.Symbolic):
		return errors.New("its shape is left open: export the model with every dimension fixed but the first")
	case dims[0] != im.batch && (len(dims) > 1 || im.batch > 1):
		return errors.New("its first dimension, the batch, is not that of the other inputs")
	case len(dims) > maxRank || onnx.Count(dims) == math.MaxInt32 || onnx.Count(dims)/im.batch > maxWidth:
		return fmt.Errorf("it is too large: the limit is %d values a request", maxWidth)
	}
	width := onnx.Count(dims) / im.batch
	if width == 0 {
		return errors.New("it is empty")
	}
	if err := im.inference.Input(v, dims); err != nil {
		return err
	}
	port := Port{Name: v.Name, Datatype: datatypes[v.Type], Shape: im.portShape(dims), Tensor: im.newTensor(width)}
	im.model.Inputs = append(im.model.Inputs, port)
	if !isByte(v.Type) {
		raw := &expr{kind: rawInput, width: width, tensor: port.Tensor}
		im.values[v.Name] = &activation{dims, v.Type, []*expr{raw}}
	} else {
		im.values[v.Name] = &activation{dims, v.Type, []*expr{im.integers(port.Tensor, v.Type)}}
	}
	return nil
}

// portShape returns the shape of one request, whose first dimension is 1.
func (im *importer) portShape(dims []int) []int {
	if len(dims) > 0 && dims[0] == im.batch {
		dims = dims[1:]
	}
	return append([]int{1}, dims...)
}

func (im *importer) declareOutput(name string) error {
	x, ok := im.values[name].(*activation)
	if !ok {
		return errors.New("it is not computed from the inputs: remove it from the graph's outputs")
	}
	port := Port{Name: name, Datatype: datatypes[x.typ], Shape: im.portShape(x.dims)}
	if x.ends() && port.Datatype != "" {
		y, err := im.then(x, x.dims, x.typ)
		if err != nil {
			return err
		}
		e := y.(*activation).parts[0]
		port.Tensor, port.Codes, port.Stages = e.tensor, im.model.Widths[e.tensor], e.stages
		im.model.Outputs = append(im.model.Outputs, port)
		return nil
	}
	if isIndex(x.typ) {
		return fmt.Errorf("it is %v, and the only such output that is supported is an int64 class from ArgMax", x.typ)
	}
	var tensors []TensorID
	for _, part := range x.parts {
		p := compile(part)
		if len(p.sources) != 1 || p.sources[0].kind != dequantized {
			return errors.New("it is a float that was never quantized, and only 8-bit values can be proved: end the model with QuantizeLinear and DequantizeLinear, as quantize_static does")
		}
		tensors = append(tensors, p.sources[0].tensor)
	}
	var err error
	if port.Tensor, err = im.join(tensors); err != nil {
		return err
	}
	if q, ok := x.uniform(); !ok {
		port.Values = floatTail(x.parts)
	} else if x.typ == onnx.Float {
		port.Scale, port.Zero = q.scale, q.zero
	}
	for _, values := range port.Values {
		if slices.ContainsFunc(values[:], func(v float32) bool { return !isFinite(v) }) {
			return errors.New("it can be infinite or NaN: clip it, or quantize it once more")
		}
	}
	im.model.Outputs = append(im.model.Outputs, port)
	return nil
}

// floatTail tabulates an output that the graph computes from its last codes.
func floatTail(parts []*expr) (tables [][256]float32) {
	for _, part := range parts {
		p := compile(part)
		channels := part.width
		if len(parts) == 1 && !p.perChannel {
			channels = 1
		}
		for c := range channels {
			var values [256]float32
			for code := range values {
				values[code] = p.run(c, [2]int32{int32(code)})
			}
			tables = append(tables, values)
		}
	}
	return tables
}
