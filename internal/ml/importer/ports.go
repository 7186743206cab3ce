package importer

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
	"github.com/sliceproof/sliceproof/receipt"
)

var datatypes = map[onnx.Type]string{
	onnx.Float: "FP32", onnx.Int8: "INT8", onnx.Uint8: "UINT8", onnx.Int64: "INT64", onnx.Int32: "INT32", onnx.Bool: "BOOL",
	onnx.String: "BYTES", onnx.Double: "FP64",
}

// An input is a port, and the tensors of its codes so far. Unless it is of bytes, each comes from one of its readings.
type input struct {
	receipt.Port
	tensors []model.TensorID
	numbers []model.TensorID // what each reading's codes stand for
}

// fixedBatch returns the first dimension of all inputs if they agree on a number, and otherwise 1.
func fixedBatch(inputs []onnx.Value) int {
	batch := 1
	for _, v := range inputs {
		if len(v.Dims) > 1 {
			batch = max(batch, v.Dims[0])
		}
	}
	if slices.ContainsFunc(inputs, func(v onnx.Value) bool { return len(v.Dims) == 0 || v.Dims[0] != batch && v.Dims[0] != onnx.Symbolic }) {
		return 1
	}
	return batch
}

func (im *importer) declareInputs() error {
	for _, v := range im.graph.Inputs {
		err := im.declareInput(v)
		if err != nil {
			return fmt.Errorf("input %.80q: %w", v.Name, err)
		}
	}
	return nil
}

// batchName matches what exporters call the batch, where that is not the first dimension.
var batchName = regexp.MustCompile(`(?i)batch|^[nb]$`)

func (im *importer) declareInput(v onnx.Value) error {
	dims := slices.Clone(v.Dims)
	im.declareAxis(v, dims)
	batch := slices.IndexFunc(v.Symbols, batchName.MatchString)
	if batch < 0 && len(dims) > 0 && dims[0] == onnx.Symbolic {
		batch = 0
	}
	if batch >= 0 {
		dims[batch] = 1
	}
	if im.batch > 1 {
		dims[0] = 1
	}
	switch {
	case im.batch > 1 && batch > 0:
		return errMixesRequests
	case datatypes[v.Type] == "":
		return fmt.Errorf("it is %v, which is not supported", v.Type)
	case dims == nil || slices.Contains(dims, onnx.Symbolic):
		return errors.New("its shape is left open: fix every dimension but the batch, as with python -m onnxruntime.tools.make_dynamic_shape_fixed")
	case !fits(dims) || onnx.Count(dims) > receipt.MaxWidth:
		return fmt.Errorf("it is empty, or too large: the limit is %d values a request", receipt.MaxWidth)
	}
	in := &input{Port: newPort(v.Name, v.Type, dims)}
	im.varyPort(&in.Port)
	if v.Type == onnx.String {
		in.Vocabulary = im.vocabulary(v.Name)
	}
	x := &activation{dims, v.Type, &expr{kind: rawInput, size: in.Width(), shape: tensor.Shape{in.Width()}, input: in}}
	if (isByte(v.Type) || v.Type == onnx.Bool) && im.floats == nil {
		in.tensors = []model.TensorID{im.b.Input(in.Width())}
		x.expr = im.held(in.tensors[0], 1)
		x.offset = int32(limits[v.Type].Lo)
	}
	im.inputs, im.values[v.Name] = append(im.inputs, in), x
	return im.inference.Input(v, im.varying.declared(v.Name, im.graphDims(x)))
}

func newPort(name string, typ onnx.Type, dims []int) receipt.Port {
	return receipt.Port{Name: name, Datatype: datatypes[typ], Shape: shapeOf(dims, tensor.Count(0, len(dims)))}
}

// finish declares the outputs, and returns the model.
func (im *importer) finish() (*model.Model, error) {
	var ports [2][]receipt.Port
	var tensors [2][]model.TensorID
	for _, v := range im.graph.Outputs {
		im.b.Name = v.Name
		port, t, err := im.declareOutput(v.Name)
		err = cmp.Or(im.b.Err(), err, im.afford(0))
		if err != nil {
			return nil, fmt.Errorf("output %.80q: %w", v.Name, err)
		}
		ports[1], tensors[1] = append(ports[1], port), append(tensors[1], t)
	}
	if im.watched < len(im.graph.Watched) {
		return nil, errWatched
	}
	if flag, ok := im.b.Flag(); ok && ports[1] != nil {
		ports[1][len(ports[1])-1].Flag, tensors[1] = true, append(tensors[1], flag)
	}
	for _, in := range im.inputs {
		if in.tensors == nil {
			// No output depends on it. A port must have a code, so it gets one that is always 0.
			in.Readings = []receipt.Reading{{Columns: []int{0}, Stages: []receipt.Stage{stage("Constant", 0)}}}
			codes := im.b.Input(1)
			if in.Varies() {
				codes, _ = im.b.InputEach(1)
			}
			in.tensors = []model.TensorID{codes}
		}
		ports[0], tensors[0] = append(ports[0], in.simplified()), append(tensors[0], in.tensors...)
	}
	m, err := im.b.Finish(tensors[0], tensors[1])
	err = cmp.Or(err, receipt.CheckPorts(ports[0], ports[1]))
	if err != nil {
		return nil, err
	}
	m.Inputs, m.Outputs, m.Parameters = ports[0], ports[1], im.parameters
	if im.graph.Salt != "" {
		m.Salt = []byte(im.graph.Salt)
	}
	return m, nil
}

var errConstantOutput = errors.New("it is not computed from the inputs: remove it from the graph's outputs")

// declareOutput returns an output's port, and the bytes that are proved of it.
func (im *importer) declareOutput(name string) (port receipt.Port, t model.TensorID, err error) {
	x, ok := im.values[name].(*activation)
	if ok && x.typ == onnx.Maps {
		x = &activation{x.dims, onnx.Float, x.expr}
	}
	switch {
	case !ok:
		return port, 0, errConstantOutput
	case im.varying.axisOf(name) != noAxis:
		return port, 0, errVaryingOutput
	case datatypes[x.typ] == "" || x.size > receipt.MaxWidth:
		return port, 0, fmt.Errorf("it is %v, which is not supported, or has more than %d values", x.typ, receipt.MaxWidth)
	}
	port = newPort(name, x.typ, x.dims)
	if im.floats != nil && im.floats.proved[name] {
		x = im.writeFloats(x)
	}
	if x.kind == accumulated && x.product.pooled && x.product.bias == nil {
		x = &activation{x.dims, x.typ, im.integersOf(x.expr)} // quantize_static leaves a last ReduceSum in floats
	}
	c, err := im.codes(x)
	if err != nil && x.contains(func(e *expr) bool { return e.kind == held && im.span(e).Len() > tensor.Byte.Len() || e.isWideSum() }) {
		x = im.wideTail(x)
	}
	switch {
	case x.has(ending) || err == nil && (im.span(c.integers).Len() > tensor.Byte.Len() || isIndex(x.typ) || x.typ == onnx.Double):
		x, err = im.then(x, x.dims, x.typ)
		if err != nil {
			return port, 0, err
		}
		port.Codes, port.Stages, port.Vocabulary = im.b.Shape(x.tensor).Len(), x.stages, x.labels
		return port, x.tensor, nil
	case isIndex(x.typ) || x.typ == onnx.Double || x.typ == onnx.String:
		return port, 0, fmt.Errorf("it is %v, and such an output must be a class from ArgMax, or a quantized value", x.typ)
	case x.typ == onnx.Bool:
		x, err = im.quantize(x, integerQuantization(onnx.Uint8))
		if err != nil {
			return port, 0, err
		}
	}
	c, err = im.codes(x)
	if err != nil && x.typ != onnx.Float { // only a float is read through tables
		return port, 0, errConstantOutput
	}
	if err != nil {
		port.Values, t, err = im.floatTail(x.expr)
		return port, t, err
	}
	if x.typ != onnx.Float {
		return port, c.plus(-limits[x.typ].Lo), nil
	}
	r := im.span(c.integers).Hull(tensor.Range{})
	if r.Len() > tensor.Byte.Len() {
		port.Values, t, err = im.floatTail(x.expr)
		return port, t, err
	}
	port.Scale, port.Zero = c.scale, uint8(-r.Lo)
	return port, c.plus(-r.Lo), nil
}

// span returns a range that holds every integer of an expression that arrange could take.
func (im *importer) span(e *expr) tensor.Range {
	switch e.kind {
	case held:
		r := im.b.Range(e.tensor)
		return tensor.Range{Lo: r.Lo + int64(e.offset), Hi: r.Hi + int64(e.offset)}
	case literal:
		return tensor.Range{Lo: int64(slices.Min(e.values)), Hi: int64(slices.Max(e.values))}
	}
	r := im.span(e.args[0])
	for _, part := range e.args[1:] {
		r = r.Hull(im.span(part))
	}
	return r
}

// plus returns the integers along one axis, with a number added to each.
func (c *codes) plus(n int64) model.TensorID {
	e := c.integers.dequantized(quantization{scale: 1, zero: int32(-n)})
	if e.kind == held && !e.elements().isRegular() {
		// Along its own axes it has few runs, such as a reflection's three, and flattened it has some for every row.
		return c.im.b.Reshape(c.im.arrange(e, shapeOf(c.dims, longAxes(c.dims))), e.size)
	}
	return c.im.arrange(e, tensor.Shape{e.size})
}

// maxTails bounds the tables of an output, which are in every receipt.
const maxTails = 1 << 10

// tailRuns counts each of a table's cells four times, since one core fills them all.
const tailRuns = 4 * 256

// floatTail tabulates an output of which each element is a function of one byte.
func (im *importer) floatTail(e *expr) (tables [][256]float32, t model.TensorID, err error) {
	bytes, err := e.byParts(func(part *expr) (*expr, error) {
		sources := compile(part).sources
		if len(sources) == 0 {
			return newLiteral(make([]float32, part.size)), nil
		}
		if len(sources) > 1 || sources[0].kind != held || im.b.Range(sources[0].tensor).Len() > tensor.Byte.Len() {
			return nil, errors.New("it is a float that was never quantized: end the model with QuantizeLinear and DequantizeLinear, or " + prepareAdvice)
		}
		y := im.integersOf(sources[0])
		y.offset = -int32(im.b.Range(y.tensor).Lo)
		return y, nil
	})
	if err != nil {
		return nil, 0, err
	}
	tables = make([][256]float32, 1)
	if e.has(joined) || !compile(e).uniform() {
		if e.size > maxTails {
			return nil, 0, errors.New("too many of its elements have functions of their own: quantize it once more")
		}
		tables = make([][256]float32, e.size)
	}
	for i := range tables {
		p, r := compile(e.pick(order{int32(i)})), tensor.Range{}
		if len(p.sources) > 0 {
			r = im.b.Range(p.sources[0].tensor)
		}
		if err := im.affordRuns(p, tailRuns); err != nil {
			return nil, 0, err
		}
		for code := range tables[i] {
			tables[i][code] = p.run(0, [2]int32{int32(min(r.Lo+int64(code), r.Hi))})
			if !isFinite(tables[i][code]) {
				return nil, 0, errors.New("it can be infinite or NaN: clip it, or quantize it once more")
			}
		}
	}
	return tables, im.arrange(bytes, tensor.Shape{e.size}), nil
}
