package exact

// This file is a model's ops, but for Sum, Forest and those of scaled.go. Each result is int64, which no optimizer rewrites into floats.

import (
	"fmt"
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
)

// A program writes the proved part of a model.
type program struct {
	*writer
	model  *model.Model
	values map[model.TensorID]value // a constant's may be of any integer type
	stored map[model.TensorID]storedWeights
}

func newProgram(w *writer, m *model.Model, source []*onnx.Tensor) *program {
	return &program{w, m, map[model.TensorID]value{}, findWeights(m, source)}
}

// run returns the output's codes, given the input's.
func (p *program) run(codes value) value {
	p.values[p.model.Input] = codes
	for _, op := range p.model.Ops {
		y := p.op(op.Func, p.shape(op.Out))
		if _, known := p.layouts[y]; !known {
			p.layouts[y] = layout{y, p.shape(op.Out)}
		}
		p.values[op.Out] = y
	}
	return p.values[p.model.Output]
}

func (p *program) shape(t model.TensorID) tensor.Shape { return p.model.Tensors[t].Shape }

func (p *program) isConstant(t model.TensorID) bool { return p.model.Tensors[t].Constant != nil }

func (p *program) value(t model.TensorID) value {
	if p.values[t] == "" {
		p.values[t] = p.weights(t)
	}
	return p.values[t]
}

func (p *program) op(f model.Func, shape tensor.Shape) value {
	switch f := f.(type) {
	case *model.Sum:
		return p.sum(f.Terms, shape)
	case *model.Forest:
		return p.forest(f, shape[0])
	case *model.Requantize:
		return p.requantize(f, shape)
	case *model.Steps:
		return p.steps(f, shape)
	case *model.Table:
		return p.tabulated(f, shape)
	case *model.Gather:
		return p.gather(f, shape)
	case *model.Divide:
		return p.divide(p.value(f.In), int64(f.By))
	case *model.Exponent:
		return p.exponent(f, shape[0])
	case *model.Shift:
		return p.shift(f, shape)
	case *model.Curve:
		return p.curve(f, shape)
	case *model.Softmax:
		return p.softmax(f, shape)
	case *model.Max:
		return p.do("ReduceMax", p.value(f.In), p.list(1+f.Axis))
	}
	panic(fmt.Sprintf("exact: the op %T has no exact form", f))
}

// divide rounds down. ONNX's Div rounds toward zero, and its Mod has the divisor's sign.
func (w *writer) divide(x value, by int64) value {
	return w.do("Div", w.do("Sub", x, w.do("Mod", x, w.integer(by))), w.integer(by))
}

// byChannel lets a vector, with one element or one for each channel, be broadcast over a tensor of some shape.
func (w *writer) byChannel(vector value, shape tensor.Shape) value {
	return w.reshape(vector, slices.Repeat([]int{1}, len(shape)-1)...)
}

// inLists looks up each row in its channel's list, or in the only one.
func (w *writer) inLists(lists [][]int32, rows value, shape tensor.Shape) value {
	if len(lists) > 1 {
		rows = w.do("Add", rows, w.byChannel(w.count(len(lists), len(lists[0])), shape))
	}
	return w.lookUp(w.table(slices.Concat(lists...)), rows)
}

// requantize is tensor.Rescale. It is the only arithmetic in float32: one product, which IEEE 754 defines.
func (p *program) requantize(f *model.Requantize, shape tensor.Shape) value {
	dims := append([]int{len(f.Multipliers)}, slices.Repeat([]int{1}, len(shape)-1)...)
	multipliers := onnx.NewTensor(onnx.Float, dims, func(c int) float64 { return float64(f.Multipliers[c]) })
	scaled := p.do("Mul", p.cast(p.value(f.In), onnx.Float), p.constant(multipliers))
	clamped := p.do("Clip", scaled, p.number(onnx.Float, float64(f.Lo)), p.number(onnx.Float, float64(f.Hi)))
	codes := p.cast(p.do("Round", clamped), onnx.Int64)
	if f.After == nil {
		return codes
	}
	return p.inLists(f.After, p.do("Sub", codes, p.integer(int64(f.Lo))), shape)
}

// steps searches each channel's list. The shorter lists repeat their last step, so that all have one length.
func (p *program) steps(f *model.Steps, shape tensor.Shape) value {
	longest := max(2, slices.Max(each(f.Lists, func(list []model.Step) int { return len(list) })))
	if len(f.Lists)*longest > p.room {
		panic(ErrTooLarge)
	}
	var starts, values []int32
	for _, list := range f.Lists {
		for i := range longest {
			step := list[min(i, len(list)-1)]
			starts, values = append(starts, step.From), append(values, step.Value)
		}
	}
	firsts := p.byChannel(p.count(len(f.Lists), longest), shape)
	return p.lookUp(p.table(values), p.search(p.table(starts), firsts, longest, p.value(f.In)))
}

func (p *program) tabulated(f *model.Table, shape tensor.Shape) value {
	rows := p.do("Sub", p.value(f.In[0]), p.integer(f.Domains[0].Lo))
	if len(f.In) > 1 {
		second := p.do("Sub", p.value(f.In[1]), p.integer(f.Domains[1].Lo))
		rows = p.do("Add", p.do("Mul", rows, p.integer(f.Domains[1].Len())), second)
	}
	return p.inLists(f.Values, rows, shape)
}

func (p *program) gather(f *model.Gather, shape tensor.Shape) value {
	table := p.shape(f.Table)
	rows := table[len(table)-1]
	index := p.reshape(p.value(f.Index), p.shape(f.Index).Len())
	row := p.do("Min", index, p.integer(int64(rows-1)))
	found := p.cast(p.take(p.reshape(p.value(f.Table), rows), 1, row), onnx.Int64) // by column, request and index
	found = p.do("Where", p.do("Equal", row, index), found, p.integer(0))
	return p.reshape(p.transpose(found, []int{1, 0, 2}), shape...)
}
