// Package trees imports ONNX graphs that have decision trees, with all that comes before and after the
// trees. It promises that for any request the model reaches the leaves that ONNX Runtime does, and
// adds up their values in fixed point. No threshold and no leaf's value enters the card.
//
// Such graphs have few values, so the package runs the graph on one request with an expression
// for each element of each tensor. The expressions then fall into three parts:
//
//	features   functions of the inputs. The card's readings compute them.
//	sums       of the trees' leaves, or of any function of one tree's leaf. These are proved.
//	outputs    functions of the sums, such as a sigmoid or a label. The card's stages compute them.
//
// It imports onnx, model, tensor and receipt.
package trees

// Where ONNX Runtime leaves the standard, this package follows ONNX Runtime: for two classes; for a post_transform of one target,
// which it ignores; and for TreeEnsemble's numbers of SOFTMAX and LOGISTIC, which it swaps.

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/receipt"
)

// Has reports whether a graph has trees.
func Has(g *onnx.Graph) bool { return slices.ContainsFunc(g.Nodes, hasTrees) }

func hasTrees(n *onnx.Node) bool { return strings.HasPrefix(n.Op, "TreeEnsemble") }

// A value is a tensor of scalars, in row-major order.
type value struct {
	typ  onnx.Type
	dims []int
	at   []*scalar
}

// An operator returns a node's outputs. An optional input that is left out is nil.
type operator func(im *importer, n *onnx.Node, in []*value) ([]*value, error)

var operators = map[string]operator{}

func init() {
	for _, family := range []map[string]operator{arithmetic, reductions, rearrangements, preprocessing, ensembles} {
		maps.Copy(operators, family)
	}
}

type importer struct {
	algebra
	inference *onnx.Inference
	values    map[string]*value
	inputs    []*input
	texts     []string           // by number
	numbers   map[string]float64 // of the texts
	lookups   []lookup
	earlier   bool // whether the card is to have no lookups, as those of release 0.2.0
	// unknown lists scalars that are 1 for a request that ONNX Runtime would refuse, or that we could not follow it on, and otherwise 0.
	unknown    []*scalar
	bounds     map[*scalar]*interval // of those after the trees, as far as they were needed
	inDoubt    bool                  // whether the node at hand could meet such a request after the trees
	parameters int
	work       int
}

// These bound the memory and the time that a file can take.
const (
	maxElements = 1 << 20 // of one value
	maxScalars  = 1 << 21
	maxWork     = 1 << 29
)

var errTooLarge = errors.New("the model is too large: it computes on too many values, or its trees have too many leaves")

// spend counts some work. It panics with errTooLarge beyond the limits, so that the arithmetic
// needs no error results. Import recovers.
func (im *importer) spend(work int) {
	im.work += work
	if im.work > maxWork || im.count > maxScalars {
		panic(errTooLarge)
	}
}

var errInDoubt = errors.New("after the trees it could be given NaN, or an index or a category that it doesn't have: " +
	"clip that index, or what goes into Log, Sqrt, Pow and Div")

const prepareAdvice = "pass the model to sliceproof.prepare"

// ErrRefused is Import's error after it has refused some nodes.
var ErrRefused = errors.New("some nodes are not supported")

// Import returns the model of a graph that has trees. It calls refuse with each node that stands in the way.
func Import(g *onnx.Graph, refuse func(*onnx.Node, error)) (m *model.Model, err error) {
	defer func() {
		if r := recover(); r == errTooLarge {
			m, err = nil, errTooLarge
		} else if r != nil {
			panic(r)
		}
	}()
	im := &importer{values: map[string]*value{}, numbers: map[string]float64{}, bounds: map[*scalar]*interval{}, earlier: g.Earlier}
	im.made = map[[32]byte]*scalar{}
	im.inference, err = onnx.NewInference(withoutFinalShapes(g))
	if err != nil {
		return nil, err
	}
	for _, v := range g.Inputs {
		if err := im.declareInput(v, g.Nodes); err != nil {
			return nil, fmt.Errorf("input %.80q: %w", v.Name, err)
		}
	}
	for _, t := range g.Initializers {
		im.values[t.Name] = im.constantOf(t)
	}
	for _, n := range g.Nodes {
		im.inDoubt = false
		reason := im.evaluate(n)
		if reason == nil && im.inDoubt {
			reason = errInDoubt
		}
		if reason != nil {
			refuse(n, reason)
			err = ErrRefused
		}
	}
	if err != nil {
		return nil, err
	}
	if err := im.inference.Done(); err != nil {
		return nil, err
	}
	m, err = im.finish(g.Outputs)
	if err != nil {
		return nil, err
	}
	if g.Salt != "" {
		m.Salt = []byte(g.Salt)
	}
	return m, receipt.CheckPorts(m.Inputs, m.Outputs)
}

// withoutFinalShapes forgets the declared shapes of the outputs that no node reads. CatBoost and skl2onnx declare
// some wrongly, and ONNX Runtime goes by a declaration only in what it computes from that value.
func withoutFinalShapes(g *onnx.Graph) *onnx.Graph {
	read := map[string]bool{}
	for _, n := range g.Nodes {
		for _, name := range n.In {
			read[name] = true
		}
	}
	forget := func(v onnx.Value) onnx.Value {
		if !read[v.Name] {
			v.Dims, v.Symbols = nil, nil
		}
		return v
	}
	trimmed := *g
	trimmed.Outputs, trimmed.Declared = each(g.Outputs, forget), each(g.Declared, forget)
	return &trimmed
}

// evaluate says why a node is refused, if it is. Of one that follows a refused node, it checks just the operator.
func (im *importer) evaluate(n *onnx.Node) error {
	op := operators[n.Op]
	switch {
	case onnx.ReadsText(n.Op):
		return onnx.ErrText
	case n.Err != nil:
		return n.Err
	case op == nil || n.Domain == onnx.Microsoft:
		return errors.New("this operator is not supported in a model with trees: " + prepareAdvice + ", which knows many more")
	}
	in := make([]*value, len(n.In))
	for i, name := range n.In {
		in[i] = im.values[name]
		if in[i] == nil && name != "" {
			return nil
		}
		// A Slice's bounds may be the greatest int64, and saturate.
		if in[i] != nil && in[i].typ == onnx.Int64 && (n.Op != "Slice" || i == 0) &&
			slices.ContainsFunc(in[i].at, func(s *scalar) bool { return s.isConstant() && isHuge(s.values[0]) }) {
			return errHugeInteger
		}
	}
	out, err := op(im, n, in)
	if err != nil {
		return err
	}
	out = out[:min(len(out), len(n.Out))]
	for _, v := range out {
		im.spend(16 * len(v.at))
		if slices.ContainsFunc(v.at, func(s *scalar) bool { return s.reads == fromInputs|fromLeaves }) {
			return errors.New("it combines an input with the result of trees: " + prepareAdvice)
		}
	}
	err = im.inference.Node(n, each(out, func(v *value) onnx.Value { return onnx.Value{Type: v.typ, Dims: v.dims} })...)
	if err != nil {
		return err
	}
	for i, v := range out {
		if n.Out[i] != "" {
			im.values[n.Out[i]] = v
		}
	}
	return nil
}

// build returns the value whose i-th element is at(i).
func (im *importer) build(typ onnx.Type, dims []int, at func(i int) *scalar) *value {
	if onnx.Count(dims) > maxElements || len(dims) > onnx.MaxRank {
		panic(errTooLarge)
	}
	v := &value{typ, append([]int{}, dims...), make([]*scalar, onnx.Count(dims))}
	for i := range v.at {
		im.spend(1)
		v.at[i] = at(i)
	}
	return v
}

func (im *importer) constantOf(t *onnx.Tensor) *value {
	numbers := im.numbersOf(t)
	return im.build(t.Type, t.Dims, func(i int) *scalar { return im.constant(numbers[i]) })
}

func (im *importer) numbersOf(t *onnx.Tensor) []float64 {
	if t.Type == onnx.String {
		return each(t.Strings, im.number)
	}
	im.spend(t.Len())
	numbers := make([]float64, t.Len())
	for i := range numbers {
		numbers[i] = t.At(i)
	}
	return numbers
}

// number returns the number that stands for a string.
func (im *importer) number(text string) float64 {
	if _, ok := im.numbers[text]; !ok {
		im.numbers[text], im.texts = float64(len(im.texts)), append(im.texts, text)
	}
	return im.numbers[text]
}

// in returns the calculator for values of a type.
func (im *importer) in(typ onnx.Type) calculator { return calculator{&im.algebra, typ != onnx.Float} }

// one makes an operator of a function with one output.
func one(f func(im *importer, n *onnx.Node, in []*value) (*value, error)) operator {
	return func(im *importer, n *onnx.Node, in []*value) ([]*value, error) {
		y, err := f(im, n, in)
		return []*value{y}, err
	}
}

// optional returns the i-th input, or nil if there is none.
func optional(in []*value, i int) *value {
	if i < len(in) {
		return in[i]
	}
	return nil
}
