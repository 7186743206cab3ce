package model

import (
	"errors"
	"fmt"
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/tensor"
	"github.com/sliceproof/sliceproof/receipt"
)

// A Builder makes a Model, one op at a time. The zero value is ready.
//
// An op that is malformed or could overflow is not added. Its method returns a tensor of
// zeros, so that the caller can go on, and Err reports why.
type Builder struct {
	// Name is given to the ops that follow.
	Name string
	// Shelf keeps the constants. If it is nil, the first constant makes one.
	Shelf *Shelf

	model   Model
	inputs  []TensorID
	flag    *TensorID
	varying *varying // nil until Vary
	err     error
	failed  bool
	bytes   int
}

// Bytes is about how much memory the constants, terms, tables, steps and ranges have taken so far.
func (b *Builder) Bytes() int { return b.bytes }

// Err returns the first failure since it was last called.
func (b *Builder) Err() error {
	err := b.err
	b.err = nil
	return err
}

// Refuse makes the model fail, for a reason that the caller has found.
func (b *Builder) Refuse(format string, args ...any) { b.fail(nil, format, args...) }

func (b *Builder) fail(shape tensor.Shape, format string, args ...any) TensorID {
	if b.err == nil {
		b.err = fmt.Errorf(format, args...)
	}
	if !shape.Valid() {
		shape = tensor.Shape{1}
	}
	b.failed = true
	return b.add(Tensor{Shape: shape, Ranges: []tensor.Range{{}}})
}

func (b *Builder) add(t Tensor) TensorID {
	b.bytes += 256 + 16*len(t.Ranges)
	if t.Constant != nil {
		b.bytes += t.Constant.Bytes()
	}
	b.model.Tensors = append(b.model.Tensors, t)
	return TensorID(len(b.model.Tensors) - 1)
}

// emit adds an op whose result has the given ranges.
func (b *Builder) emit(f Func, shape tensor.Shape, ranges ...tensor.Range) TensorID {
	t := Tensor{Shape: slices.Clone(shape), Ranges: ranges}
	if r := t.Range(); !r.Within(tensor.Int32) {
		return b.fail(shape, "a value could be anything from %d to %d, which overflows 32 bits", r.Lo, r.Hi)
	}
	out := b.add(t)
	b.model.Ops = append(b.model.Ops, Op{b.Name, out, f})
	return out
}

// Tensor describes a tensor. The caller must not change it.
func (b *Builder) Tensor(t TensorID) *Tensor { return &b.model.Tensors[t] }

// Shape is a tensor's shape.
func (b *Builder) Shape(t TensorID) tensor.Shape { return b.model.Tensors[t].Shape }

// Range holds every value that a tensor can have.
func (b *Builder) Range(t TensorID) tensor.Range { return b.model.Tensors[t].Range() }

// Whole is the view that reads a tensor as it is.
func (b *Builder) Whole(t TensorID) tensor.View { return tensor.Whole(t, len(b.Shape(t))) }

// Input adds a tensor of bytes, which is some of each request's codes.
func (b *Builder) Input(shape ...int) TensorID {
	if !tensor.Shape(shape).Valid() {
		return b.fail(shape, "an input of shape %v is empty or too large", shape)
	}
	t := b.add(Tensor{Shape: slices.Clone(shape), Ranges: []tensor.Range{tensor.Byte}})
	b.inputs = append(b.inputs, t)
	return t
}

// Constant adds a constant. It is committed to in the model's keys, and never public.
// Products are fastest with shorts whose summed axes come last.
func (b *Builder) Constant(a *tensor.Array) TensorID {
	if !a.Shape.Valid() || a.Rows != 1 || a.Len() != a.Shape.Len() || a.Bytes != nil {
		return b.fail(a.Shape, "a constant of shape %v is too large, or isn't that many shorts or ints", a.Shape)
	}
	if b.Shelf == nil {
		b.Shelf = NewShelf(HeldBytes)
	}
	c, err := b.Shelf.Keep(a)
	if err != nil {
		return b.fail(a.Shape, "%w", err)
	}
	return b.Kept(c)
}

// Kept adds a constant that is on the Builder's shelf already.
func (b *Builder) Kept(c *Constant) TensorID {
	return b.add(Tensor{Shape: c.Shape, Ranges: []tensor.Range{c.span}, Constant: c})
}

// activation returns a tensor that has a value for each request, and equals t.
func (b *Builder) activation(t TensorID) TensorID {
	if b.Tensor(t).Constant == nil {
		return t
	}
	return b.Sum(b.Shape(t), tensor.Times(1, b.Whole(t)))
}

// Finish returns the model. inputs lists the tensors from Input and InputEach in the order of the ports' codes, and
// must have all that the outputs depend on. The outputs must be bytes. The caller fills in the ports.
func (b *Builder) Finish(inputs, outputs []TensorID) (*Model, error) {
	if len(inputs) == 0 || len(outputs) == 0 {
		return nil, errors.New("a model needs an input and an output")
	}
	b.Name = "outputs"
	flat := make([]TensorID, len(outputs))
	for i, t := range outputs {
		if r := b.Range(t); !r.Within(tensor.Byte) {
			return nil, fmt.Errorf("output %d ranges from %d to %d, and must be a byte", i, r.Lo, r.Hi)
		}
		flat[i] = b.Reshape(t, b.Shape(t).Len())
	}
	out := b.activation(b.Concat(0, flat...))
	if slices.Contains(b.inputs, out) { // something must write the output
		out = b.Sum(b.Shape(out), tensor.Times(1, b.Whole(out)))
	}
	if b.failed {
		return nil, errors.Join(errors.New("the model has an op that could not be built"), b.err)
	}
	m := b.model
	m.Output = out
	if v := b.varying; v != nil {
		m.Length = v.class
		fixed := slices.DeleteFunc(slices.Clone(inputs), func(t TensorID) bool { return slices.Contains(v.inputs, t) })
		each := slices.DeleteFunc(slices.Concat(v.inputs[:1], inputs), func(t TensorID) bool { return !slices.Contains(v.inputs, t) })
		m.joinInputs(fixed, each)
	} else {
		m.joinInputs(inputs, nil)
	}
	m.prune()
	m.fuse()
	m.prune()
	if err := m.checkWritten(); err != nil {
		return nil, err
	}
	if in, out := m.Tensors[m.Input].Shape[0], m.Tensors[m.Output].Shape[0]; in > receipt.MaxInputCodes || out > receipt.MaxWidth {
		return nil, fmt.Errorf("the model takes %d codes and gives %d, and at most %d and %d are allowed", in, out, receipt.MaxInputCodes, receipt.MaxWidth)
	}
	return &m, nil
}
