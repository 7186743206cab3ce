// Package scaled imports a transformer in norm-scaled rows (docs/guides/pretrained.md). Such a file is a program over integers
// already, which prepare wrote, and whose author may be hostile. So the file states no range, and this package promises two things
// of any file that it takes:
//
//   - Every range holds for every request. Those that intervals can't show follow from Euclidean norms (norms.go).
//   - A request has one result and one flag, in every class of length that holds it (lengths.go).
//
// The operators are in the domain sliceproof.scaled. Constants are int16 or int32, and a tensor's last axis is its tokens.
//
//	Read       an input's integers, from 0 to max, along one axis
//	Quantize   an input's floats, each over 2^exponent, rounded, plus 2^15. The card reports one that is then beyond 16 bits
//	Compute    the card's stages, as JSON, of some columns of an input, rounded, plus zero. The card reports one that is then below 0 or over max
//	Sum        the terms of an equation such as "oc,cT+o->oT", each with a coefficient. A capital names an axis that varies in length
//	Divide, Gather, Curve, Softmax     the ops of package model
//	Max        the greatest along the last axis, of values that are not negative
//	Fit        each token scaled to a norm of at most Norm, and its exponent. An overflow marks the result
//	Normalize  each token of a Fit scaled to nearly that norm, given what to add to its sum of squares
//	Mark       its first input. A 1 in its second marks the result
//	Write      an output: its input times 2^exponent, and then perhaps a Softmax, LogSoftmax, Sigmoid, Exp or ArgMax in the card
//
// Of the project, the package imports onnx, model, tensor and receipt.
package scaled

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
	"github.com/sliceproof/sliceproof/receipt"
)

// Has reports whether a graph is in norm-scaled rows.
func Has(g *onnx.Graph) bool {
	return slices.ContainsFunc(g.Nodes, func(n *onnx.Node) bool { return n.Domain == onnx.Scaled })
}

// Afford returns an error unless an import may keep so many bytes in all, and may do so much more work.
type Afford func(bytes, work int) error

// Import returns the graph's model, with a program for each class of length if it has any.
func Import(g *onnx.Graph, shelf *model.Shelf, afford Afford) (*model.Model, error) {
	f := &file{Graph: g, shelf: shelf, afford: afford, constants: map[string]*constant{}}
	for _, t := range g.Initializers {
		c, err := newConstant(t, shelf)
		if err != nil {
			return nil, fmt.Errorf("tensor %.80q: %w", t.Name, err)
		}
		f.constants[t.Name], f.kept, f.parameters = c, f.kept+c.Bytes(), f.parameters+t.Len()
		if err := afford(f.kept, 0); err != nil {
			return nil, err
		}
	}
	if g.Lengths == nil {
		return f.program(0)
	}
	return model.OfLengths(g.Lengths, f.program)
}

// A file is what all the programs of one graph share.
type file struct {
	*onnx.Graph
	shelf      *model.Shelf
	afford     Afford
	constants  map[string]*constant
	kept       int // the bytes of the constants, and of the programs so far
	parameters int
}

// A builder makes the program for one class of length.
type builder struct {
	*file
	model.Builder
	length int // or 0, if requests don't vary
	shared int // of the Builder's bytes, those of the file's constants

	values   map[string]*value
	inputs   map[string]*input
	outputs  map[string]*output
	marks    [2]*value // how often each token has been marked so far: for tokens that don't vary in number, and for those that do
	masked   map[maskedAxis]*value
	hidden   map[*value]model.TensorID
	internal map[string]model.TensorID // the constants of Normalize
}

// A value is a tensor, and what is known of it besides its range.
type value struct {
	id       model.TensorID
	varies   axes      // those whose length is the class's
	constant *constant // or nil. Along an axis that varies, a term reads only a constant's first places
	// bound returns a norm over some axes that the value's definition gives, or unbounded. It may be nil.
	bound func(over axes) int64
	norms map[axes]int64
	// total bounds the sum of the sizes along the axis keys, if it is not 0. The value is then 0 at every key in the padding.
	total int64
	keys  axes
}

func (f *file) program(length int) (*model.Model, error) {
	b := &builder{
		file: f, Builder: model.Builder{Shelf: f.shelf}, length: length, values: map[string]*value{}, inputs: map[string]*input{}, outputs: map[string]*output{},
		masked: map[maskedAxis]*value{}, hidden: map[*value]model.TensorID{}, internal: map[string]model.TensorID{},
	}
	if length > 0 {
		b.Vary(length)
	}
	for _, v := range f.Inputs {
		in, err := b.declare(v)
		if err != nil {
			return nil, fmt.Errorf("input %.80q: %w", v.Name, err)
		}
		b.inputs[v.Name] = in
	}
	for _, n := range f.Nodes {
		b.Name = cmp.Or(n.Name, n.Out[0])
		if err := cmp.Or(b.apply(n), b.Err(), f.afford(f.kept+b.Bytes()-b.shared, 0)); err != nil {
			return nil, fmt.Errorf("node %.80q (%s): %w", b.Name, n.Op, err)
		}
	}
	f.kept += b.Bytes() - b.shared
	return b.finish()
}

func (b *builder) apply(n *onnx.Node) error {
	switch {
	case n.Err != nil:
		return n.Err
	case n.Domain != onnx.Scaled:
		return errors.New("a file in norm-scaled rows may have no other operators")
	case n.Op == "Read":
		return b.read(n)
	case n.Op == "Quantize":
		return b.quantize(n)
	case n.Op == "Compute":
		return b.computeInCard(n)
	}
	var in []*value
	for _, name := range n.In {
		if c := b.constants[name]; c != nil && b.values[name] == nil {
			b.values[name] = b.addConstant(c)
		}
		if b.values[name] == nil {
			return fmt.Errorf("%.80q is an input that has not passed a Read, or an output", name)
		}
		in = append(in, b.values[name])
	}
	if n.Op == "Write" {
		return b.write(n, in[0])
	}
	out, err := b.compute(n, in)
	for i, v := range out {
		b.values[n.Out[i]] = v
	}
	return err
}

func (b *builder) compute(n *onnx.Node, in []*value) ([]*value, error) {
	x, integer := in[0], func(name string) int32 { return int32(onnx.Attribute(n, name, 0)) }
	if n.Op == "Gather" {
		x = in[1]
	}
	if x.constant != nil && n.Op != "Sum" {
		return nil, errors.New("it computes on a constant")
	}
	one := func(v *value, err error) ([]*value, error) { return []*value{v}, err }
	switch n.Op {
	case "Sum":
		return one(b.sum(onnx.Attribute(n, "equation", ""), onnx.Attribute(n, "coefficients", []int64(nil)), in))
	case "Divide":
		return one(b.divide(x, int64(integer("by"))), nil)
	case "Gather":
		return one(b.gather(in[0], x), nil)
	case "Curve":
		grid := model.Grid{Finest: integer("finest"), Digits: integer("digits")}
		return one(&value{id: b.Curve(x.id, grid, integer("first"), in[1].id), varies: x.varies << (b.rank(in[1]) - 1)}, nil)
	case "Max":
		return one(b.max(x))
	case "Fit":
		return b.fit(x)
	case "Normalize":
		return one(b.normalize(x, in[1], integer("centered") != 0))
	case "Softmax":
		return one(b.softmax(x, in[1], in[2], integer("log")))
	}
	return one(x, b.mark(in[1]))
}

func (b *builder) rank(x *value) int { return len(b.Shape(x.id)) }

func (b *builder) finish() (*model.Model, error) {
	var ports [2][]receipt.Port
	var codes [2][]model.TensorID
	for _, v := range b.Inputs {
		in := b.inputs[v.Name]
		if in.Readings == nil { // No output depends on it. A port must have a code, so it gets one that is always 0.
			b.addReading(in, receipt.Reading{Columns: []int{0}, Stages: []receipt.Stage{{Op: "Constant", Values: []float64{0}}}}, 1)
		}
		ports[0], codes[0] = append(ports[0], in.Port), append(codes[0], in.codes...)
	}
	for _, v := range b.Outputs {
		out := b.outputs[v.Name]
		if out == nil {
			return nil, fmt.Errorf("output %.80q: no Write gives it", v.Name)
		}
		ports[1], codes[1] = append(ports[1], out.Port), append(codes[1], out.codes...)
	}
	b.Name = "marks"
	b.raise()
	if flag, ok := b.Flag(); ok && ports[1] != nil {
		ports[1][len(ports[1])-1].Flag, codes[1] = true, append(codes[1], flag)
	}
	if err := cmp.Or(b.Err(), receipt.CheckPorts(ports[0], ports[1])); err != nil {
		return nil, err
	}
	m, err := b.Finish(codes[0], codes[1])
	if err != nil {
		return nil, err
	}
	m.Inputs, m.Outputs, m.Parameters = ports[0], ports[1], b.parameters
	if b.Salt != "" {
		m.Salt = []byte(b.Salt)
	}
	return m, nil
}

// axes is a set of a tensor's axes, or of a term's variables: a bit for each.
type axes uint32

func (a axes) has(axis int) bool { return a>>axis&1 == 1 }

// count multiplies the lengths of some axes.
func (a axes) count(shape tensor.Shape) int64 {
	n := int64(1)
	for axis, length := range shape {
		if a.has(axis) {
			n = product(n, int64(length))
		}
	}
	return n
}
