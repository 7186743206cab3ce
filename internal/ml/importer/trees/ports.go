package trees

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/receipt"
)

var datatypes = map[onnx.Type]string{
	onnx.Float: "FP32", onnx.Double: "FP64", onnx.Int64: "INT64", onnx.Int32: "INT32",
	onnx.Int8: "INT8", onnx.Uint8: "UINT8", onnx.Bool: "BOOL", onnx.String: "BYTES",
}

type input struct {
	port receipt.Port
	// For an input of strings, texts are its elements: tables, by the place in its vocabulary. They are filled in
	// at the end, when compared lists all the strings that the graph compares them with.
	texts    []*scalar
	compared map[string]bool
}

// columnsRead returns how many columns of an input the trees read, or Symbolic if anything else reads it.
func columnsRead(name string, nodes []*onnx.Node) int {
	columns := 1
	for _, n := range nodes {
		switch {
		case !slices.Contains(n.In, name):
		case !hasTrees(n):
			return onnx.Symbolic
		default:
			columns = max(columns, 1+min(slices.Max(append(ints(n, "nodes_featureids"), 0)), maxElements))
		}
	}
	return columns
}

func (im *importer) declareInput(v onnx.Value, nodes []*onnx.Node) error {
	dims, first := slices.Clone(v.Dims), 0
	if dims == nil || len(dims) == 2 && dims[1] == onnx.Symbolic {
		dims = append(append(dims, 1)[:1], columnsRead(v.Name, nodes))
	}
	if len(dims) > 0 && dims[0] == onnx.Symbolic {
		dims[0] = 1
	}
	switch {
	case datatypes[v.Type] == "":
		return errors.New("it must be a tensor of floats, doubles, integers, bools or strings")
	case slices.Contains(dims, onnx.Symbolic):
		return errors.New("its shape is left open: export the model with every dimension fixed but the first")
	case onnx.Count(dims) == 0:
		return errors.New("it is empty")
	}
	for _, before := range im.inputs {
		first += before.port.Width()
	}
	in := &input{port: receipt.Port{Name: v.Name, Datatype: datatypes[v.Type], Shape: dims}, compared: map[string]bool{}}
	im.inputs = append(im.inputs, in)
	im.values[v.Name] = im.build(v.Type, dims, func(i int) *scalar {
		column := im.add(scalar{op: columnOp, place: first + i, reads: fromInputs})
		if v.Type != onnx.String {
			return column
		}
		column.choice = column
		in.texts = append(in.texts, im.label(column, []float64{-1}))
		return in.texts[i]
	})
	return im.inference.Input(v, dims)
}

// textsIn returns the strings that the elements of a value of strings can be: the
// numbers of those that the graph spells out, and the inputs' columns that it passes on.
func (im *importer) textsIn(x []*scalar) (numbers []float64, columns []*scalar) {
	seen := map[*scalar]bool{}
	for pending := slices.Clone(x); len(pending) > 0; pending = pending[1:] {
		s := pending[0]
		im.spend(len(s.values) + 1)
		switch {
		case seen[s]:
		case s.op == "Where":
			pending = append(pending, s.args[1:]...)
		case s.op == "Label" && s.args[0].op == columnOp && s.args[0].choice != nil:
			columns = append(columns, s.args[0])
		default:
			numbers = append(numbers, s.values...)
		}
		seen[s] = true
	}
	slices.Sort(numbers)
	return slices.Compact(numbers), columns
}

func (im *importer) inputOf(s *scalar) *input {
	column, inputs := s.place, im.inputs
	for column >= inputs[0].port.Width() {
		column, inputs = column-inputs[0].port.Width(), inputs[1:]
	}
	return inputs[0]
}

// compare notes that the graph compares x with some strings, so that the inputs' vocabularies tell them from all others.
func (im *importer) compare(x *value, numbers []float64) {
	if x.typ != onnx.String {
		return
	}
	_, columns := im.textsIn(x.at)
	for _, in := range slices.Compact(each(columns, im.inputOf)) {
		im.spend(len(numbers))
		for _, number := range numbers {
			in.compared[im.texts[int(number)]] = true
		}
	}
	for _, column := range columns {
		im.lookups = append(im.lookups, lookup{column, numbers})
	}
}

// inputPorts fixes the vocabularies. The inputs are all joined, since a feature may depend on several.
func (im *importer) inputPorts() (ports []receipt.Port) {
	for i, in := range im.inputs {
		in.port.Joined = i < len(im.inputs)-1
		in.port.Vocabulary = slices.Sorted(maps.Keys(in.compared))
		numbers := append(each(in.port.Vocabulary, im.number), -1)
		for _, text := range in.texts {
			text.values, text.choice.choices = numbers, len(numbers)
		}
		ports = append(ports, in.port)
	}
	return ports
}

// outputPort returns an output's port, without its stages, and its values as functions of the proved sums.
func (im *importer) outputPort(name string, sums *sums) (receipt.Port, []*scalar, error) {
	y := im.values[name]
	port := receipt.Port{Name: name, Datatype: datatypes[y.typ], Shape: y.dims, Joined: true}
	results := y.at
	switch {
	case slices.ContainsFunc(y.at, func(s *scalar) bool { return s.reads&fromInputs != 0 }):
		return port, nil, errors.New("it is computed from the inputs without the trees: remove it from the graph's outputs, or " + prepareAdvice)
	case y.typ == onnx.Maps:
		port.Datatype = "FP32"
	case port.Datatype == "" || len(y.at) == 0:
		return port, nil, fmt.Errorf("it is empty, or is %v, which is not supported", y.typ)
	case y.typ == onnx.String:
		numbers, _ := im.textsIn(y.at)
		port.Vocabulary = each(numbers, func(number float64) string { return im.texts[int(number)] })
		results = each(y.at, func(s *scalar) *scalar { return im.find(s, numbers) })
	case !y.typ.IsFloat():
		return port, each(y.at, sums.exactly), nil
	}
	return port, sums.replace(results), nil
}

// finish builds the model, once every node has been evaluated.
func (im *importer) finish(outputs []onnx.Value) (*model.Model, error) {
	inputs := im.inputPorts()
	sums := &sums{importer: im, replaced: map[*scalar]*scalar{}}
	ports, results := make([]receipt.Port, len(outputs)), make([][]*scalar, len(outputs))
	for i, v := range outputs {
		var err error
		ports[i], results[i], err = im.outputPort(v.Name, sums)
		if err != nil {
			return nil, fmt.Errorf("output %.80q: %w", v.Name, err)
		}
	}
	fixed, err := sums.inFixedPoint()
	if err != nil {
		return nil, err
	}

	var b model.Builder
	features := im.rank(&b, fixed.trees)
	codes, stages := fixed.emit(&b, features)
	if len(im.unknown) > 0 { // The model ignores these codes. Their reading refuses -1.
		features.readings = append(features.readings, im.readingOf(each(im.unknown, im.in(onnx.Float).negate)))
		features.codes = append(features.codes, b.Input(len(im.unknown)))
	}
	categories := im.ownCategories()
	if len(categories) > 0 { // It ignores these too.
		reading := im.readingOf(categories)
		reading.Key = 4
		features.readings, features.codes = append(features.readings, reading), append(features.codes, b.Input(reading.Key*len(categories)))
	}
	m, err := b.Finish(features.codes, []model.TensorID{codes})
	if err != nil {
		return nil, err
	}

	inputs[len(inputs)-1].Readings = features.readings
	for i := range ports {
		ports[i].Stages = im.stagesOf(results[i], stages, len(sums.list), func(s *scalar) int { return s.place })
	}
	ports[0].Joined, ports[0].Codes = false, b.Shape(codes).Len()
	m.Inputs, m.Outputs, m.Parameters = inputs, ports, im.parameters
	if len(categories) > 0 {
		m.Importer = WithCategories
	}
	return m, nil
}
