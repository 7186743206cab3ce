package importer

// This file turns an expression into ops, at the point where the graph quantizes it.

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/sliceproof/sliceproof/internal/base/parallel"
	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
)

// maxTableCells bounds the rows of a function's tables together. A function that would need more is listed by its steps.
const maxTableCells = 1 << 24

var errTooManySteps = errors.New("each of its channels would need a table of its own, with too many codes: " + prepareAdvice)

type quantizedExpr struct {
	e *expr
	q quantization
}

// quantize emits the ops that compute an activation's codes, and returns the activation of q's integer type.
func (im *importer) quantize(x *activation, q quantization) (*activation, error) {
	if isIndex(x.typ) {
		return nil, fmt.Errorf("it quantizes %v values: cast them to float32 first", x.typ)
	}
	if x.has(ending) {
		return im.then(x, x.dims, q.typ, q.quantizing()...)
	}
	key := quantizedExpr{x.expr, q}
	if im.quantized[key] == nil {
		y, err := x.byParts(func(part *expr) (*expr, error) {
			if err := im.afford(0); err != nil {
				return nil, err
			}
			if part.size < x.size {
				return im.lower(part, []int{part.size}, q)
			}
			return im.lower(part, x.dims, q)
		})
		err = cmp.Or(im.b.Err(), err)
		if err != nil {
			return nil, err
		}
		im.quantized[key] = y
	}
	return &activation{x.dims, q.typ, im.quantized[key]}, nil
}

// lower quantizes an expression in which nothing is joined.
func (im *importer) lower(e *expr, dims []int, q quantization) (*expr, error) {
	p := compile(e)
	switch {
	case len(p.sources) == 0:
		if err := im.affordRuns(p, e.size); err != nil {
			return nil, err
		}
		values := make([]float32, e.size)
		for i := range values {
			values[i] = float32(q.quantize(p.run(i, [2]int32{})) + q.zero)
		}
		return newLiteral(values), nil
	case e.has(rawInput):
		return im.lowerInput(e, q)
	case e.has(lookedUp):
		return im.lowerLookup(p, q)
	case len(p.sources) == 1:
		return im.lowerFunction(e, dims, q)
	case e.has(accumulated):
		return nil, errors.New("it combines a product that was not quantized with another activation: quantize the output of every Gemm and MatMul, as quantize_static does")
	case len(p.sources) > 2 || !p.uniform():
		return nil, errors.New("it combines more than two tensors in floating point: quantize the result of each Add and Mul, or " + prepareAdvice)
	}
	return im.lowerPair(p, dims, q)
}

// result returns the integers of a type, given the tensor that holds them less their zero point.
func (im *importer) result(t model.TensorID, from order, q quantization) *expr {
	e := im.held(t, 1)
	e.offset = q.zero
	if from == nil {
		return e
	}
	return e.taking(from)
}

// lowerFunction emits a function of one tensor or product.
func (im *importer) lowerFunction(e *expr, dims []int, q quantization) (*expr, error) {
	p := compile(e)
	source := p.sources[0]
	examples := p.examples()
	var x model.TensorID
	from := source.from
	switch {
	case examples != nil && source.kind == accumulated:
		y, err := im.requantize(e, dims, q)
		if y != nil || err != nil {
			return y, err
		}
		x = im.accumulators(source.product)
	case examples != nil && source.size >= source.shape.Len():
		x = source.tensor
	default:
		// The elements get a tensor of their own, whose channels are the axes along which the function varies.
		shape, o := p.channelsFirst(dims)
		x, from = im.arrange(im.integersOf(source).pick(o), shape), o.inverse(e.size)
		examples = []int{0}
		if !p.uniform() {
			examples = mapped(tensor.Count(0, shape[0]), func(c int) int { return int(o[c*shape[1:].Len()]) })
		}
	}
	y, err := im.emitFunction(p, x, examples, q)
	if err == nil {
		im.noteDistribution(e, x, y, q)
	}
	return im.result(y, from, q), err
}

// integersOf returns a source's own integers, which are what a program is run on.
func (im *importer) integersOf(source *expr) *expr {
	y := *source
	y.kind, y.offset = held, 0
	if source.kind == accumulated {
		y.tensor = im.accumulators(source.product)
	}
	return &y
}

// examples returns an element for each channel of the only source, or one for all, whose function is that of the whole
// channel. It returns nil if the function varies within a channel.
func (p *program) examples() []int {
	if p.uniform() {
		return []int{0}
	}
	source := p.sources[0]
	examples := make([]int, source.shape[0])
	for i := range source.size {
		examples[source.channel(i)] = i
	}
	if !p.alike(func(i int) int { return examples[source.channel(i)] }) {
		return nil
	}
	return examples
}

// channelsFirst returns a shape, and the order of the elements in it, such that the function varies only along its
// first axis.
func (p *program) channelsFirst(dims []int) (tensor.Shape, order) {
	var varying, rest []int
	strides := stridesOf(dims)
	for _, axis := range longAxes(dims) {
		if p.alike(func(i int) int { return i - i/strides[axis]%dims[axis]*strides[axis] }) {
			rest = append(rest, axis)
		} else {
			varying = append(varying, axis)
		}
	}
	shape := shapeOf(dims, rest)
	if varying != nil {
		shape = slices.Concat([]int{onnx.Count(picked(dims, varying))}, picked(dims, rest))
	}
	return shape, transposed(dims, slices.Concat(varying, rest))
}

// A derivation says that a tensor is a table of another.
type derivation struct {
	of       model.TensorID
	channels int // 1 if all have the same table
	apply    func(channel int, x int32) int32
}

// remembered returns the derivation with each channel's table computed at most once, and only if it is asked for.
func (d derivation) remembered(domain tensor.Range) derivation {
	tables := mapped(tensor.Count(0, d.channels), func(c int) func() []int32 {
		return sync.OnceValue(func() []int32 {
			return mapped(tensor.Count(int(domain.Lo), int(domain.Hi)+1), func(x int) int32 { return d.apply(c, int32(x)) })
		})
	})
	return derivation{d.of, d.channels, func(c int, x int32) int32 { return at(tables, c)()[int64(x)-domain.Lo] }}
}

func (im *importer) emitTable(d derivation) model.TensorID {
	var y model.TensorID
	if d.channels == 1 {
		y = im.b.Table(d.of, func(x int32) int32 { return d.apply(0, x) })
	} else {
		y = im.b.ChannelTable(d.of, d.apply)
	}
	if y != d.of {
		im.derived[y] = d.remembered(im.b.Range(d.of))
		if d.channels > 1 { // The builder may have merged the channels' tables, and those that are remembered stay apart.
			im.budget.left -= tableBytes(d.channels, im.b.Range(d.of).Len())
		}
	}
	return y
}

// emitFunction emits a program of x, as tables if x is narrow and as steps if not.
func (im *importer) emitFunction(p *program, x model.TensorID, examples []int, q quantization) (model.TensorID, error) {
	rows := im.b.Range(x).Len()
	if rows <= 1<<9 || p.sources[0].kind == held && rows <= 1<<17 && rows*int64(len(examples)) <= maxTableCells {
		if err := cmp.Or(im.affordRuns(p, len(examples)*int(rows)), im.afford(2*tableBytes(len(examples), rows))); err != nil {
			return x, err
		}
		return im.emitTable(derivation{x, len(examples), func(c int, v int32) int32 {
			return q.quantize(p.run(at(examples, c), [2]int32{v}))
		}}), nil
	}
	if int64(len(examples))*q.codes().Len() > maxTableCells {
		return x, errTooManySteps
	}
	lists, errs := make([][]model.Step, len(examples)), make([]error, len(examples))
	var pieces atomic.Int64
	work := max(pieceWork*len(p.terms), 2*im.workOf(p))
	parallel.For(len(examples), func(c int) {
		if work*int(pieces.Load()) <= im.budget.workLeft {
			lists[c], errs[c] = p.steps(examples[c], im.b.Tensor(x).RangeOf(c, len(examples)), q, &pieces)
		}
	})
	im.budget.workLeft -= work * int(pieces.Load())
	err := cmp.Or(im.afford(0), cmp.Or(errs...))
	if err != nil {
		return x, err
	}
	return im.b.Steps(x, lists...), nil
}

// lowerPair emits a function of two tensors, in the layout of one of them if it can.
func (im *importer) lowerPair(p *program, dims []int, q quantization) (*expr, error) {
	shape, o := p.channelsFirst(dims)
	for _, source := range slices.Backward(p.sources) {
		inverse := source.elements().inverse(source.shape.Len())
		if inverse != nil && (len(source.shape) > 1 || len(shape) == 1) {
			shape, o = source.shape, inverse
		}
	}
	x := im.arrange(im.integersOf(p.sources[0]).pick(o), shape)
	y := im.arrange(im.integersOf(p.sources[1]).pick(o), shape)
	f := func(x, y int32) int32 { return q.quantize(p.run(0, [2]int32{x, y})) }

	// If both are tables of one tensor, as in x·sigmoid(x), then so is the result.
	for _, left := range im.ancestors(x) {
		for _, right := range im.ancestors(y) {
			if left.of == right.of {
				both := func(c int, v int32) int32 { return f(left.apply(c, v), right.apply(c, v)) }
				channels := max(left.channels, right.channels)
				if err := im.affordRuns(p, channels*int(im.b.Range(left.of).Len())); err != nil {
					return nil, err
				}
				return im.result(im.emitTable(derivation{left.of, channels, both}), o.inverse(len(o)), q), nil
			}
		}
	}
	if err := im.affordRuns(p, int(min(im.b.Range(x).Len()*im.b.Range(y).Len(), maxTableCells))); err != nil {
		return nil, err
	}
	return im.result(im.b.Table2(x, y, f), o.inverse(len(o)), q), nil
}

// ancestors lists the nearest tensors of which t is a table, from t itself on.
func (im *importer) ancestors(t model.TensorID) []derivation {
	const depth = 16
	list := []derivation{{t, 1, func(_ int, x int32) int32 { return x }}}
	for len(list) < depth {
		child := list[len(list)-1]
		parent, ok := im.derived[child.of]
		if !ok {
			break
		}
		through := func(c int, x int32) int32 { return child.apply(c, parent.apply(c, x)) }
		list = append(list, derivation{parent.of, max(child.channels, parent.channels), through})
	}
	return list
}

// splitClamps separates an expression from the Relu and Clip that end it. Quantizing is monotone, so those only narrow
// the range of the codes.
func splitClamps(e *expr, q quantization) (inner *expr, codes tensor.Range) {
	x, limit, ok := e.clamped()
	if !ok {
		return e, q.codes()
	}
	code := int64(q.quantize(limit))
	inner, r := splitClamps(x, q)
	if e.function.name == "Min" {
		return inner, tensor.Range{Lo: min(r.Lo, code), Hi: min(r.Hi, code)}
	}
	return inner, tensor.Range{Lo: max(r.Lo, code), Hi: max(r.Hi, code)}
}

// clamped returns the operand and the limit of a Relu, or of a Max or Min with one constant.
func (e *expr) clamped() (x *expr, limit float32, ok bool) {
	if e.kind != call || !isClamp(e.function.name) {
		return nil, 0, false
	}
	x, other := e.args[0], e.args[len(e.args)-1]
	if x.kind == literal {
		x, other = other, x
	}
	if len(e.args) == 2 && len(other.values) == 1 {
		return x, other.values[0], true
	}
	return x, 0, len(e.args) == 1
}
