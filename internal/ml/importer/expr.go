package importer

import (
	"math"
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/model/float"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
	"github.com/sliceproof/sliceproof/receipt"
)

// An expr is a list of float32 for each request, which nothing computes yet. A call's element depends only on the same
// element of its arguments. Every other kind is a leaf, which takes its elements from somewhere in any order.
type expr struct {
	kind exprKind
	size int

	shape tensor.Shape // leaves: of what they take their elements from
	from  order        // leaves: which they take, or nil for all as they are

	tensor   model.TensorID  // held, ending
	offset   int32           // held
	wide     bool            // held: whether it was dequantized from 16 bits
	scales   []float32       // held, accumulated: one, or one for each index of the shape's first axis
	product  *product        // accumulated
	lookup   *lookup         // lookedUp
	float    *float.Float    // floating
	input    *input          // rawInput
	stages   []receipt.Stage // ending
	labels   []string        // ending: what its numbers stand for, if it is of strings
	bounds   interval        // ending: holds its numbers, once they are rounded to float32
	values   []float32       // literal: one for all, or the shape's
	doubles  []float64       // literal: the same before they were rounded, if the graph holds doubles
	onGrid   bool            // literal: whether the graph holds it as integers
	function *function       // call
	args     []*expr         // call, joined

	// overflows says that the graph has cast this to an integer type that may not hold it. Stages don't wrap as ONNX
	// Runtime does, which is harmless only if such a value goes on to be refused as an index.
	overflows bool
}

type exprKind int

const (
	held        exprKind = iota // fl(fl(t + offset)·scale), for a tensor t of the model
	accumulated                 // fl(fl(acc)·scale), for a product that may yet get a bias
	lookedUp                    // rows of an embedding table
	floating                    // a float32 that is proved as such
	rawInput                    // an input's values, which the client has yet to turn into codes
	ending                      // what the verifier makes of some proved bytes
	joined                      // the elements of its arguments, one argument after another
	literal
	call
)

// element returns the place in a leaf's shape of its i-th element.
func (e *expr) element(i int) int {
	if e.from == nil {
		return i
	}
	return int(e.from[i])
}

// elements is from, even if that is nil.
func (e *expr) elements() order {
	if e.from == nil {
		return strided([]int{e.size}, []int{1}, 0)
	}
	return e.from
}

// channel returns the index along its shape's first axis of a leaf's i-th element.
func (e *expr) channel(i int) int { return e.element(i) / e.shape[1:].Len() }

// taking returns a leaf like e that takes other elements of its shape.
func (e *expr) taking(from order) *expr {
	y := *e
	y.size, y.from = len(from), from
	if from.isIdentity(e.shape.Len()) {
		y.from = nil
	}
	return &y
}

// newLiteral keeps one value if all are the same.
func newLiteral(values []float32) *expr {
	e := &expr{kind: literal, size: len(values), shape: tensor.Shape{len(values)}, values: values}
	if !slices.ContainsFunc(values, func(v float32) bool { return math.Float32bits(v) != math.Float32bits(values[0]) }) {
		e.values = values[:1]
	}
	return e
}

func newJoined(parts []*expr, from order) *expr {
	return (&expr{kind: joined, size: len(from), shape: tensor.Shape{len(from)}, args: parts}).pickJoined(from)
}

// pick returns some of an expression's elements, by picking those of its leaves.
func (e *expr) pick(o order) *expr {
	if o.isIdentity(e.size) {
		return e
	}
	return e.pickOnce(o, map[*expr]*expr{})
}

func (e *expr) pickOnce(o order, done map[*expr]*expr) *expr {
	if done[e] != nil {
		return done[e]
	}
	y := new(*e)
	y.size = len(o)
	from := o
	if e.from != nil {
		from = picked(e.from, o)
	}
	switch {
	case e.kind == call:
		y.args = mapped(e.args, func(arg *expr) *expr { return arg.pickOnce(o, done) })
	case e.kind == joined:
		y = e.pickJoined(from)
	case e.kind != literal || len(e.values) > 1:
		y = e.taking(from)
	}
	done[e] = y
	return y
}

// pickJoined is taking for a joined expression, of which only one argument may be left.
func (e *expr) pickJoined(from order) *expr {
	start := int32(0)
	for _, part := range e.args {
		end := start + int32(part.size)
		if !slices.ContainsFunc(from, func(i int32) bool { return i < start || i >= end }) {
			y := new(*part.pick(mapped(from, func(i int32) int32 { return i - start })))
			y.overflows = y.overflows || e.overflows
			return y
		}
		start = end
	}
	return e.taking(from)
}

// parts returns, for each element of a joined expression, the argument that it comes from.
func (e *expr) parts() []int {
	ends, end := make([]int, len(e.args)), 0
	for i, part := range e.args {
		end += part.size
		ends[i] = end
	}
	parts := make([]int, e.size)
	for i := range parts {
		parts[i], _ = slices.BinarySearch(ends, e.element(i)+1)
	}
	return parts
}

// byParts cuts an expression into pieces in which nothing is joined, and joins what f makes of each.
func (e *expr) byParts(f func(part *expr) (*expr, error)) (*expr, error) {
	sources := compile(e).sources
	first := slices.IndexFunc(sources, func(s *expr) bool { return s.kind == joined })
	if first < 0 {
		return f(e)
	}
	members := make([]order, len(sources[first].args))
	for i, part := range sources[first].parts() {
		members[part] = append(members[part], int32(i))
	}
	var results []*expr
	for _, elements := range members {
		if elements == nil {
			continue
		}
		y, err := e.pick(elements).byParts(f)
		if err != nil {
			return nil, err
		}
		results = append(results, y)
	}
	return newJoined(results, slices.Concat(members...).inverse(e.size)), nil
}

// contains reports whether e, or anything that it is made of, passes a test.
func (e *expr) contains(test func(*expr) bool) bool {
	seen := map[*expr]bool{}
	var visit func(*expr) bool
	visit = func(e *expr) bool {
		first := !seen[e]
		seen[e] = true
		return first && (test(e) || slices.ContainsFunc(e.args, visit))
	}
	return visit(e)
}

// has reports whether e is made of a leaf of some kind.
func (e *expr) has(kind exprKind) bool {
	return e.contains(func(e *expr) bool { return e.kind == kind })
}
