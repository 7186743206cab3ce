// Package importer turns an ONNX file into a model. It promises that the model has the file's outputs,
// bit for bit, under the arithmetic of docs/reference/models.md or floats.md, or else that the file is refused.
//
// It runs the graph once, on symbols. Float arithmetic and rearrangements pile up in expressions (expr.go), and emit
// nothing. Each expression becomes ops where the graph quantizes it (lower.go), so every spelling of a function gives
// the same table. An operator sees ONNX's own shapes, and codes.go takes it to the model's tensors and back.
// In a file in floats, a proved float is one more kind of leaf (floats.go).
//
// Of the project, the package imports onnx, exact, trees (which takes any graph that has trees), scaled, model with its float and portable, tensor and receipt.
package importer

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"weak"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/ml/importer/scaled"
	"github.com/sliceproof/sliceproof/internal/ml/importer/trees"
	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
)

var errTooLarge = fmt.Errorf("its output is empty, or has more than %d dimensions or %d elements", tensor.MaxRank, maxElements)

// Import reads a model that is in one file. Its errors are one line each. It does not keep the file.
// With ErrUnfit it returns the model too.
func Import(file []byte) (*model.Model, error) { return ImportFile(onnx.FileOf(file), Options{}) }

// Options change an import. The zero value has no effect.
type Options struct {
	// Room, unless it is 0, bounds the memory that the import keeps, with the constants that the shelf holds. A model that needs more gets ErrNoRoom.
	Room int
	// Shelf, unless it is nil, keeps the model's constants.
	Shelf *model.Shelf
	// Earlier gives the model that release 0.2.0 made of the file, fit or not. It is only for a version that is published already.
	Earlier bool
}

// ImportFile is Import for a file of any size. It reads the large tensors one at a time.
func ImportFile(file onnx.File, o Options) (*model.Model, error) {
	s, err := readSource(file, o)
	if err != nil {
		return nil, err
	}
	m, err := s.model()
	if o.Earlier && errors.Is(err, ErrUnfit) {
		return m, nil
	}
	return m, err
}

// A source is a file that is being imported.
type source struct {
	graph     *onnx.Graph
	fileBytes int
	room      int // the memory that is left beside the graph
	shelf     *model.Shelf
}

// A parsed outline takes its bytes about so many times over.
const outlineCopies = 2

func readSource(file onnx.File, o Options) (*source, error) {
	room := cmp.Or(o.Room, math.MaxInt/2)
	g, err := onnx.ReadOutline(file, room/outlineCopies)
	if err != nil {
		return nil, err
	}
	g.Earlier = o.Earlier
	return &source{g, int(file.Size()), room - g.OutlineBytes, cmp.Or(o.Shelf, model.NewShelf(model.HeldBytes))}, nil
}

func (s *source) model() (_ *model.Model, err error) {
	defer model.CatchDisk(&err)
	m, err := s.importGraph()
	if err != nil && !errors.Is(err, ErrUnfit) {
		return nil, cmp.Or(s.shelf.Err(), err)
	}
	if err := cmp.Or(s.shelf.Err(), s.graph.AllCallsChecked(), describe(m, s.graph), s.checkExact(m)); err != nil {
		return nil, err
	}
	return m, cmp.Or(err, checkSecrecy(s.graph, m.Inputs))
}

func (s *source) importGraph() (*model.Model, error) {
	g := s.graph
	if scaled.Has(g) {
		return s.importScaled()
	}
	if g.Lengths != nil {
		return s.importVarying()
	}
	if g.Floats {
		return s.newImporter(1).run()
	}
	if trees.Has(g) {
		if s.fileBytes > s.room { // The card may show any of a forest's constants, so they are all loaded.
			return nil, ErrNoRoom
		}
		if err := g.LoadAll(); err != nil {
			return nil, err
		}
		return importTrees(g)
	}
	if slices.ContainsFunc(g.Nodes, func(n *onnx.Node) bool { return onnx.ReadsText(n.Op) }) {
		return nil, onnx.ErrText
	}
	if isFloatModel(g) {
		return nil, ErrFloatModel
	}
	batch := fixedBatch(g.Inputs)
	m, err := s.newImporter(batch).run()
	if m == nil && batch > 1 {
		// Some node may mix the rows. Then they are no batch after all, and a request is the whole tensors.
		return s.newImporter(1).run()
	}
	return m, err
}

func (s *source) importScaled() (*model.Model, error) {
	im := s.newImporter(1)
	for _, t := range s.graph.Initializers { // One at a time is loaded, and converted.
		im.budget.loaded = max(im.budget.loaded, 2*bytesOf(t))
	}
	err := im.afford(0)
	var m *model.Model
	if err == nil {
		m, err = scaled.Import(s.graph, s.shelf, func(bytes, work int) error {
			im.budget.workLeft -= work
			return im.afford(bytes)
		})
	}
	if err != nil && im.budget.short {
		return nil, ErrNoRoom
	}
	return m, err
}

func importTrees(g *onnx.Graph) (*model.Model, error) {
	var unsupported []UnsupportedNode
	m, err := trees.Import(g, func(n *onnx.Node, reason error) {
		unsupported = append(unsupported, UnsupportedNode{nameOf(n), n.Op, reason.Error()})
	})
	if unsupported != nil {
		return nil, &UnsupportedError{unsupported}
	}
	return m, err
}

type importer struct {
	graph     *onnx.Graph
	inference *onnx.Inference
	values    map[string]value // by name; none for what follows a refused node
	b         model.Builder
	budget    *budget
	floats    *floats  // nil unless the file is in floats
	varying   *varying // nil unless its requests vary in length
	// calls has the function that the writer of each value needs. It is nil unless the import is to write the file's calls.
	calls map[string]*onnx.Function

	// An activation's shape is that of one request. If batch is more than 1, the graph fixes its first dimension at that
	// many requests, and every activation has a 1 there instead.
	batch int

	inputs        []*input
	quantized     map[quantizedExpr]*expr            // so that nothing is computed twice
	derived       map[model.TensorID]derivation      // the tensors that are tables of another
	unbiased      map[model.TensorID]bool            // quantized products whose bias may be still to come
	distributions map[model.TensorID]distribution    // the codes of softmaxes
	counted       map[weak.Pointer[onnx.Tensor]]bool // among the parameters
	parameters    int

	watched int // how many of the graph's watched values have been computed

	writers map[string]*onnx.Node // of each value
	doubted atomic.Pointer[error] // the first reason why the file is unfit
	version int                   // the importer's, if this model needs a later one than Version
}

func (s *source) newImporter(batch int) *importer {
	return &importer{
		graph: s.graph, b: model.Builder{Shelf: s.shelf}, batch: batch, budget: newBudget(s), values: map[string]value{}, quantized: map[quantizedExpr]*expr{},
		derived: map[model.TensorID]derivation{}, unbiased: map[model.TensorID]bool{}, counted: map[weak.Pointer[onnx.Tensor]]bool{},
		distributions: map[model.TensorID]distribution{}, writers: map[string]*onnx.Node{},
	}
}

func (im *importer) run() (_ *model.Model, err error) {
	defer func() {
		if err != nil && im.budget.short {
			err = ErrNoRoom
		}
	}()
	im.inference, err = onnx.NewInference(im.graph)
	if err != nil {
		return nil, err
	}
	if im.graph.Floats {
		im.floats = im.newFloats()
	}
	weights := im.defineInitializers()
	inputErr := im.declareInputs()
	unsupported := im.maskedCalibration()
	if unsupported != nil {
		return nil, &UnsupportedError{unsupported}
	}
	for _, n := range im.graph.Nodes {
		im.b.Name = nameOf(n)
		if err := weights.load(n); err != nil {
			return nil, err
		}
		err := im.apply(n)
		weights.drop(n)
		if err != nil {
			unsupported = append(unsupported, UnsupportedNode{nameOf(n), n.Op, err.Error()})
		}
		if errors.Is(err, errOverBudget) || err != nil && im.afford(0) != nil {
			break
		}
	}
	// An odd input often comes with the odd operator that reads it, which is the more useful of the two to hear about.
	if unsupported != nil {
		return nil, &UnsupportedError{unsupported}
	}
	err = cmp.Or(inputErr, im.inference.Done())
	if err != nil {
		return nil, err
	}
	m, err := im.finish()
	if err != nil {
		return nil, err
	}
	m.Importer = im.version
	if unfit := im.doubted.Load(); unfit != nil {
		return m, *unfit
	}
	return m, nil
}

func nameOf(n *onnx.Node) string { return cmp.Or(n.Name, n.Out[0]) }

func isFloatModel(g *onnx.Graph) bool {
	return !slices.ContainsFunc(g.Inputs, func(v onnx.Value) bool { return isByte(v.Type) }) &&
		!slices.ContainsFunc(g.Initializers, func(t *onnx.Tensor) bool { return isQuantized(t.Type) }) &&
		!slices.ContainsFunc(g.Nodes, func(n *onnx.Node) bool { return strings.Contains(n.Op, "uantize") })
}

// apply defines a node's outputs. It passes over a known operator that reads what a refused node should have written,
// so that one fault is reported once.
func (im *importer) apply(n *onnx.Node) error {
	op, known := operators[n.Op]
	switch {
	case !known:
		return unknownOperator(n.Op)
	case n.Err != nil:
		return n.Err
	case len(n.In) > op.inputs && slices.ContainsFunc(n.In[op.inputs:], func(name string) bool { return name != "" }):
		return fmt.Errorf("it has more than the %d inputs that are supported for this operator", op.inputs)
	}
	im.noteWriter(n)
	in := make([]value, max(len(n.In), min(op.inputs, maxOptional)))
	for i, name := range n.In {
		if name == "" {
			continue
		}
		in[i] = im.values[name]
		if im.budget.handle(in[i]); im.budget.workLeft < 0 {
			return errOverworked
		}
		switch v := in[i].(type) {
		case nil:
			return nil
		case *activation:
			if im.batch > 1 && !op.batched {
				return errMixesRequests
			}
		case *constant:
			err := v.check()
			if err != nil {
				return fmt.Errorf("its input %.80q %w", name, err)
			}
		}
	}
	if im.floats != nil {
		return im.applyInFloats(n, op, in)
	}
	err := im.compute(n, op, slices.Clone(in))
	if errors.Is(err, errOverBudget) || errors.Is(err, errOverworked) {
		return err
	}
	if err != nil {
		// If the node would do on quantized inputs, its outputs' shapes are known, and the nodes after it can be checked.
		_ = im.compute(n, op, mapped(in, im.standIn))
		return err
	}
	return im.watch(n)
}

// standIn returns a quantized value of the same shape as one of floats.
func (im *importer) standIn(v value) value {
	switch {
	case v == nil || typeOf(v) != onnx.Float:
		return v
	case isActivation(v):
		x := v.(*activation)
		return &activation{x.dims, x.typ, im.held(im.b.Input(x.size), 1)}
	case len(dimsOf(v)) > 1 && v.(*constant).grid == nil:
		zeros := &onnx.Tensor{Type: onnx.Int8, Dims: dimsOf(v), Data: make([]byte, onnx.Count(dimsOf(v)))}
		return &constant{zeros, &grid{scales: []float32{1}, zeros: []int64{0}}}
	}
	return v
}

func (im *importer) compute(n *onnx.Node, op operator, in []value) error {
	out, err := op.apply(im, n, in)
	unprovable := im.b.Err()
	if unprovable != nil && im.floats != nil {
		return unprovable
	}
	if unprovable != nil {
		return fmt.Errorf("%w: use fewer bits, or %s", unprovable, prepareAdvice)
	}
	if err != nil {
		return err
	}
	outs, several := out.([]value)
	if !several {
		outs = []value{out}
	}
	if y, ok := out.(*activation); ok && y.kind == accumulated && slices.ContainsFunc(in, isWide) {
		y.product.wide = true
	}
	return im.define(n, outs[:min(len(outs), len(n.Out))])
}

func (im *importer) define(n *onnx.Node, outs []value) error {
	inferred := make([]onnx.Value, len(outs))
	for i, out := range outs {
		x, isActivation := out.(*activation)
		switch {
		case len(dimsOf(out)) > tensor.MaxRank || isActivation && (!fits(x.dims) || x.size >= math.MaxInt32/im.batch):
			return errTooLarge
		case isActivation && im.batch > 1 && (len(x.dims) == 0 || x.dims[0] != 1):
			return errMixesRequests
		case isActivation && x.unfolded(map[*expr]int{}) > maxUnfolded:
			return errTangled
		}
		im.budget.keep(out)
		if _, kept := out.(*constant); !kept { // the memory bounds those
			im.budget.handle(out)
		}
		inferred[i] = onnx.Value{Type: typeOf(out), Dims: im.varying.declared(n.Out[i], im.graphDims(out))}
	}
	err := cmp.Or(im.afford(0), im.inference.Node(n, inferred...))
	if err != nil {
		return err
	}
	for i, out := range outs {
		im.values[n.Out[i]] = out
	}
	return nil
}

// count adds a constant to the model's parameters, once.
func (im *importer) count(c *constant) {
	if t := weak.Make(c.Tensor); !im.counted[t] {
		im.counted[t] = true
		im.parameters += c.Len()
	}
}
