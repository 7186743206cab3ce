package scaled

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
	"github.com/sliceproof/sliceproof/receipt"
)

// An input or an output is a port, and the tensors of its codes. An input has a tensor for each reading.
type input struct {
	receipt.Port
	codes []model.TensorID
}

type output = input

// maxExponent keeps every output a finite float32.
const maxExponent = 96

var datatypes = map[onnx.Type]string{onnx.Float: "FP32", onnx.Int64: "INT64", onnx.Int32: "INT32", onnx.Bool: "BOOL"}

// portOf gives an open dimension the size 1, unless it is the length.
func portOf(v onnx.Value) (receipt.Port, error) {
	p := receipt.Port{Name: v.Name, Datatype: datatypes[v.Type], Shape: slices.Clone(v.Dims)}
	for axis, size := range p.Shape {
		if size == onnx.Symbolic {
			p.Shape[axis] = 1
		}
	}
	if p.Datatype == "" || !tensor.Shape(p.Shape).Valid() || p.Width() > receipt.MaxWidth {
		return p, fmt.Errorf("it is %v of the shape %v, which is not supported", v.Type, v.Dims)
	}
	return p, nil
}

func (b *builder) declare(v onnx.Value) (*input, error) {
	p, err := portOf(v)
	if axis := slices.Index(v.Symbols, onnx.LengthAxis); err == nil && axis >= 0 && b.length > 0 {
		if p.Width() > 1 {
			return nil, errors.New("it varies in length, and has more than one value at a position")
		}
		p.Shape[axis], p.Lengths = receipt.Varying, b.Lengths
	}
	return &input{Port: p}, err
}

func (b *builder) read(n *onnx.Node) error {
	in, greatest := b.inputs[n.In[0]], onnx.Attribute(n, "max", 0)
	if in == nil || in.Readings != nil || greatest < 1 || greatest >= model.MaxTableRows {
		return fmt.Errorf("it must be the first reader of an input, with a max from 1 to %d", model.MaxTableRows-1)
	}
	b.values[n.Out[0]] = b.addReading(in, receipt.Reading{Max: greatest}, in.Width())
	return nil
}

func (b *builder) quantize(n *onnx.Node) error {
	in, exponents := b.inputs[n.In[0]], onnx.Attribute(n, "exponents", []int(nil))
	if in == nil || in.Readings != nil || len(exponents) != in.Width() || slices.Min(exponents) < -maxExponent || slices.Max(exponents) > maxExponent {
		return fmt.Errorf("it must be the first reader of an input, with an exponent within %d for each value", maxExponent)
	}
	gains := receipt.Stage{Op: "Mul"}
	for _, e := range exponents {
		gains.Values = append(gains.Values, math.Ldexp(1, -e))
	}
	b.values[n.Out[0]] = b.addReading(in, receipt.Reading{Stages: []receipt.Stage{gains}, Scale: 1, Zero: 1 << 15, Max: math.MaxUint16}, in.Width())
	return nil
}

// bytesPerStageByte bounds what a byte of JSON becomes, as in a list of empty stages.
const bytesPerStageByte = 64

var elementwiseStages = []string{"Constant", "Copy", "Abs", "Round", "Floor", "Sqrt", "Exp", "Log", "Add", "Mul", "Div", "Max", "Min", "Less", "Equal", "Where"}

// computeInCard reads a function of each of some values of an input.
func (b *builder) computeInCard(n *onnx.Node) error {
	in := b.inputs[n.In[0]]
	r := receipt.Reading{Columns: onnx.Attribute(n, "columns", []int(nil)), Scale: 1, Zero: onnx.Attribute(n, "zero", 0), Max: onnx.Attribute(n, "max", 0)}
	if in == nil || in.Varies() || len(r.Columns) == 0 || r.Max < 1 || r.Max > math.MaxUint16 {
		return fmt.Errorf("it must read some columns of an input that doesn't vary in length, with a max from 1 to %d", math.MaxUint16)
	}
	stages := onnx.Attribute(n, "stages", "")
	b.kept += bytesPerStageByte * len(stages)
	if err := b.afford(b.kept, 0); err != nil {
		return err
	}
	if err := json.Unmarshal([]byte(stages), &r.Stages); err != nil {
		return fmt.Errorf("its stages: %w", err)
	}
	// Every stage then has a result for each column. That it has its operands is checked with the card.
	keepsValuesApart := func(s receipt.Stage) bool {
		return slices.Contains(elementwiseStages, s.Op) && s.Group == 0 && (len(s.Values) == 0 || len(s.Values) == len(r.Columns))
	}
	if slices.ContainsFunc(r.Stages, func(s receipt.Stage) bool { return !keepsValuesApart(s) }) {
		return errors.New("each of its stages must be elementwise, and its constants must be one for each column")
	}
	b.values[n.Out[0]] = b.addReading(in, r, len(r.Columns))
	return nil
}

func (b *builder) addReading(in *input, r receipt.Reading, width int) *value {
	in.Readings = append(in.Readings, r)
	if !in.Varies() {
		codes, numbers := b.Read(r, width)
		in.codes = append(in.codes, codes)
		return &value{id: numbers}
	}
	codes, numbers := b.ReadEach(r, 1)
	in.codes = append(in.codes, codes)
	return &value{id: b.Reshape(numbers, b.length), varies: 1}
}

func (b *builder) write(n *onnx.Node, x *value) error {
	declared := slices.IndexFunc(b.Outputs, func(v onnx.Value) bool { return v.Name == n.Out[0] })
	exponent, all := onnx.Attribute(n, "exponent", 0), tensor.Range{Lo: -model.MaxWide, Hi: model.MaxWide}
	switch {
	case declared < 0 || x.constant != nil || x.varies != 0:
		return errors.New("it must write an output, of values that depend on the request and don't vary in number")
	case !b.Range(x.id).Within(all) || exponent < -maxExponent || exponent > maxExponent:
		return fmt.Errorf("its values can pass %d, or its exponent is beyond %d", model.MaxWide, maxExponent)
	}
	port, err := portOf(b.Outputs[declared])
	if err != nil {
		return err
	}
	// That range holds the true one. The card shows only its least value, and so nothing of the weights.
	high, low := b.DivMod(b.BoundedSum(all, b.Shape(x.id), tensor.Times(1, b.Whole(x.id))), 1<<16)
	highCodes, _ := b.Write(high)
	lowCodes, _ := b.Write(low)
	codes := b.Concat(1, lowCodes, highCodes)
	port.Codes, port.Stages = b.Shape(codes).Len(), []receipt.Stage{
		{Op: "Mul", Values: []float64{1, 1 << 8, 1 << 16, 1 << 24}, Double: true}, {Op: "Sum", Group: 4, Double: true},
		{Op: "Add", Values: []float64{-model.MaxWide}, Double: true}, {Op: "Mul", Values: []float64{math.Ldexp(1, exponent)}},
	}
	group := b.Shape(x.id)[b.rank(x)-1]
	switch then := onnx.Attribute(n, "then", ""); then {
	case "":
	case "Softmax", "LogSoftmax", "ArgMax":
		port.Stages = append(port.Stages, receipt.Stage{Op: then, Group: group})
	case "Exp": // which stops short of infinity
		port.Stages = append(port.Stages, receipt.Stage{Op: "Min", Values: []float64{88}}, receipt.Stage{Op: "Exp"})
	case "Sigmoid": // e^min(x, 0) / (1 + e^-|x|), in which nothing overflows
		last := len(port.Stages)
		port.Stages = append(port.Stages, []receipt.Stage{
			{Op: "Abs"}, {Op: "Mul", Values: []float64{-1}}, {Op: "Exp", Double: true}, {Op: "Add", Values: []float64{1}, Double: true},
			{Op: "Min", In: []int{last}, Values: []float64{0}}, {Op: "Exp", Double: true}, {Op: "Div", In: []int{last + 6, last + 4}},
		}...)
	default:
		return fmt.Errorf("the card can't end in %.20q", then)
	}
	if isClass := onnx.Attribute(n, "then", "") == "ArgMax"; port.Datatype != "FP32" && !(isClass && port.Datatype == "INT64") {
		return errors.New("an output must be float32, or the int64 of an ArgMax")
	}
	b.outputs[port.Name] = &output{port, []model.TensorID{codes}}
	return nil
}
