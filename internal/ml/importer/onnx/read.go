package onnx

// These are the things that two readers could take differently, and so are refused. A node or a constant is live if an output
// depends on it.
//
//   - In the bytes: an unknown field or enum value, a wrong wire type, a field given twice, an integer beyond its type, or ONNX
//     Runtime's own format.
//   - Anywhere in the graph: a value or a node that shares its name with another, sparse initializers, or a local function with
//     an operator's name.
//   - In a live constant: data in two fields or in one that isn't its type's, a value outside its type, complex numbers, or
//     floats of under 16 bits.
//   - In a live node: a call of a local function, but for those of calls.go; an operator that ONNX Runtime doesn't have in that domain and opset; inputs,
//     outputs or types that don't fit it; an attribute that is unknown, repeated, mistyped or unused; or a flag that is neither 0
//     nor 1.
//   - A node for which ONNX infers another shape than ONNX Runtime computes, such as Unsqueeze with a negative axis before opset
//     11.
//   - In a live value: a declared type or shape that the Inference doesn't confirm, or one name for dimensions of two sizes.
//   - In integer arithmetic, which the importer checks: constants that overflow, or a cast that may overflow, unless its result
//     is only used as an index.
//
// Old opsets are taken, and a missing one means the latest. Metadata is ignored unless its key begins with "sliceproof.".

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"unicode/utf8"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx/pb"
)

const maxNodes = 1 << 16

// Read returns the graph of a model that is in one file, with all its tensors loaded. It does not keep the file.
func Read(file []byte) (*Graph, error) {
	g, err := ReadOutline(FileOf(file), maxFile)
	if err != nil {
		return nil, err
	}
	return g, g.LoadAll()
}

// LoadAll puts the loaded tensors in the place of those that are apart.
func (g *Graph) LoadAll() error {
	for _, t := range g.Initializers {
		loaded, err := t.Loaded()
		if err != nil {
			return fmt.Errorf("tensor %.80q %w", t.Name, err)
		}
		*t = *loaded
	}
	return nil
}

// ReadOutline is Read that leaves the large initializers in the file. It returns ErrNoRoom if all else has more than room bytes.
func ReadOutline(file File, room int) (*Graph, error) {
	m, around, size, err := parseSource(file, room)
	if err != nil {
		return nil, err
	}
	r := &reader{graph: Graph{OutlineBytes: size}, apart: m.apart, opsets: opsets{}, functions: map[operator]bool{}, sources: map[string]*source{}}
	for _, step := range []func(*pb.ModelProto) error{r.readHeader, r.defineNames, r.readFunctions, r.readPorts, r.visitOutputs} {
		err = step(m.ModelProto)
		if err != nil {
			return nil, err
		}
	}
	if around != nil {
		r.graph.around, r.graph.sourceOutputs = around, m.Graph.Output
	}
	return &r.graph, nil
}

type reader struct {
	graph     Graph
	apart     map[*pb.TensorProto]File
	opsets    opsets
	functions map[operator]bool
	sources   map[string]*source // by the name of each value
}

// A source defines values. It is an initializer, a node or, with neither, an input.
type source struct {
	tensor            *pb.TensorProto
	node              *pb.NodeProto
	entered, finished bool
}

func (r *reader) readHeader(m *pb.ModelProto) error {
	switch {
	case m.GetIrVersion() < 3 || m.GetIrVersion() > known().IRVersion:
		return fmt.Errorf("the file's IR version is %d, and must be from 3 to %d", m.GetIrVersion(), known().IRVersion)
	case len(m.Graph.Node) > maxNodes:
		return fmt.Errorf("the model has %d nodes, and the limit is %d", len(m.Graph.Node), maxNodes)
	case len(m.Graph.SparseInitializer) > 0:
		return errors.New("the model has sparse initializers, which are not supported: save them as dense ones")
	}
	r.graph.Prepared = m.GetProducerName() == "sliceproof.prepare"
	for _, imported := range m.OpsetImport {
		domain := domainOf(imported.GetDomain())
		r.opsets[domain] = append(r.opsets[domain], imported.GetVersion())
	}
	for _, versions := range r.opsets {
		slices.Sort(versions)
	}
	r.graph.Opset = narrow(slices.Max(r.opsets.of("")))

	// Even a function that no node names could replace an operator, since ONNX Runtime computes some by others.
	for _, f := range m.Functions {
		op := operator{domainOf(f.GetDomain()), f.GetName()}
		if known().versions[op] != nil {
			return invalid("its local function %q has the name of an operator", op.op)
		}
		r.functions[op] = true
	}
	for _, entry := range m.MetadataProps {
		switch entry.GetKey() {
		case SaltKey:
			if r.graph.Salt != "" || entry.GetValue() == "" {
				return invalid("its salt is empty, or given twice")
			}
			r.graph.Salt = entry.GetValue()
		case ColumnsKey:
			text := []byte(entry.GetValue())
			if len(text) > maxColumnsText || r.graph.Columns != nil || json.Unmarshal(text, &r.graph.Columns) != nil || r.graph.Columns == nil {
				return invalid("its %s is given twice, is over %d bytes, or doesn't map inputs to lists of names", ColumnsKey, maxColumnsText)
			}
		case ReasonsKey:
			text := []byte(entry.GetValue())
			if len(text) > maxColumnsText || r.graph.Reasons != nil || json.Unmarshal(text, &r.graph.Reasons) != nil || len(r.graph.Reasons) == 0 {
				return invalid("its %s is given twice, is over %d bytes, or is not a list of names", ReasonsKey, maxColumnsText)
			}
		case LengthsKey:
			text := []byte(entry.GetValue())
			if len(text) > maxLengthsText || r.graph.Lengths != nil || json.Unmarshal(text, &r.graph.Lengths) != nil || len(r.graph.Lengths) == 0 {
				return invalid("its %s is given twice, or is not a short list of integers", LengthsKey)
			}
		case FloatsKey:
			version := entry.GetValue()
			if version != "1" && version != "2" {
				return fmt.Errorf("the file is in version %.20q of the format for floats, and this release reads versions 1 and 2: upgrade sliceproof", version)
			}
			if r.graph.Floats && r.graph.Once != (version == "2") {
				return invalid("its %s gives two versions", FloatsKey)
			}
			r.graph.Floats, r.graph.Once = true, version == "2"
		case WatchKey:
			if r.graph.Watched != nil || json.Unmarshal([]byte(entry.GetValue()), &r.graph.Watched) != nil || r.graph.Watched == nil {
				return invalid("its %s is given twice, or doesn't map names to lists of integers", WatchKey)
			}
			if slices.ContainsFunc(slices.Collect(maps.Values(r.graph.Watched)), func(ends []int32) bool { return len(ends) > 2 }) {
				return invalid("its %s gives a value more than two ends", WatchKey)
			}
		}
	}
	return nil
}

// These are more than a card has room for.
const maxColumnsText, maxLengthsText = 4 << 20, 1 << 10

// defineNames checks that each name has one source. Dead nodes count, for they could overwrite a live value.
func (r *reader) defineNames(m *pb.ModelProto) error {
	for _, t := range m.Graph.Initializer {
		err := r.define(t.GetName(), &source{tensor: t})
		if err != nil {
			return err
		}
	}
	for _, v := range m.Graph.Input {
		if r.isInitializer(v.GetName()) {
			continue
		}
		err := r.define(v.GetName(), &source{finished: true})
		if err != nil {
			return err
		}
	}
	named := map[string]bool{}
	for _, n := range m.Graph.Node {
		if n.GetName() != "" && named[n.GetName()] {
			return invalid("two nodes are named %.80q", n.GetName())
		}
		named[n.GetName()] = true
		s := &source{node: n}
		for _, name := range n.Output {
			if name == "" {
				continue
			}
			err := r.define(name, s)
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *reader) define(name string, s *source) error {
	switch {
	case name == "":
		return invalid("an input or an initializer has no name")
	case r.sources[name] != nil:
		return invalid("%.80q is defined twice", name)
	}
	r.sources[name] = s
	return nil
}

func (r *reader) isInitializer(name string) bool {
	return r.sources[name] != nil && r.sources[name].tensor != nil
}

func (r *reader) readPorts(m *pb.ModelProto) error {
	g := &r.graph
	for _, ports := range [][]*pb.ValueInfoProto{m.Graph.Input, m.Graph.Output} {
		seen := map[string]bool{}
		for _, v := range ports {
			if seen[v.GetName()] || !utf8.ValidString(v.GetName()) {
				return invalid("the input or output %.80q is listed twice, or its name is not text", v.GetName())
			}
			seen[v.GetName()] = true
		}
	}
	// Old files list their weights among the inputs. ONNX Runtime uses the weights unless its caller overrides them,
	// which no request can.
	for _, v := range m.Graph.Input {
		if r.isInitializer(v.GetName()) {
			g.Declared = append(g.Declared, readValue(v))
		} else {
			g.Inputs = append(g.Inputs, readValue(v))
		}
	}
	g.Outputs = mapped(m.Graph.Output, readValue)
	g.Declared = append(g.Declared, mapped(m.Graph.ValueInfo, readValue)...)
	return nil
}

func readValue(p *pb.ValueInfoProto) Value {
	v, tensor := Value{Name: p.GetName()}, p.Type.GetTensorType()
	switch {
	case tensor != nil && tensor.GetElemType() >= 0:
		v.Type = Type(tensor.GetElemType())
	case p.Type.GetSequenceType().GetElemType().GetMapType() != nil:
		v.Type = Maps
	case p.Type.GetValue() != nil:
		v.Type = NotTensor
	}
	if tensor.GetShape() == nil {
		return v
	}
	v.Dims = mapped(tensor.Shape.Dim, func(d *pb.TensorShapeProto_Dimension) int {
		size, fixed := d.Value.(*pb.TensorShapeProto_Dimension_DimValue)
		if !fixed || size.DimValue < 0 {
			return Symbolic
		}
		return narrow(size.DimValue)
	})
	symbols := mapped(tensor.Shape.Dim, (*pb.TensorShapeProto_Dimension).GetDimParam)
	if slices.ContainsFunc(symbols, func(s string) bool { return s != "" }) {
		v.Symbols = symbols
	}
	return v
}

func (r *reader) visitOutputs(*pb.ModelProto) error {
	names := mapped(r.graph.Outputs, func(v Value) string { return v.Name })
	for _, name := range append(names, slices.Sorted(maps.Keys(r.graph.Watched))...) {
		err := r.visit(name)
		if err != nil {
			return err
		}
	}
	return nil
}

// visit adds a value's source to the graph, after all that it depends on. Going depth first keeps a layer's nodes
// together, whatever their order in the file.
func (r *reader) visit(name string) error {
	s := r.sources[name]
	switch {
	case s == nil:
		return invalid("nothing defines %.80q", name)
	case s.finished:
		return nil
	case s.entered:
		return invalid("%.80q depends on itself", name)
	}
	s.entered = true
	for _, in := range s.node.GetInput() {
		if in == "" {
			continue
		}
		err := r.visit(in)
		if err != nil {
			return err
		}
	}
	s.finished = true
	if s.node != nil {
		return r.addNode(s.node)
	}
	t, err := readTensor(s.tensor, r.apart[s.tensor])
	if err != nil {
		return fmt.Errorf("tensor %.80q %w", name, err)
	}
	r.graph.Initializers = append(r.graph.Initializers, t)
	return nil
}

func (r *reader) addNode(p *pb.NodeProto) error {
	n := &Node{Name: p.GetName(), Op: p.GetOpType(), Domain: domainOf(p.GetDomain()), In: p.Input, Out: p.Output}
	r.uncall(n)
	if r.functions[operator{n.Domain, n.Op}] {
		n.Err = errors.New("it calls a local function: inline those with onnx.inliner.inline_local_functions")
	} else {
		n.Err = n.bind(p, r.opsets)
	}
	if n.Err != nil || n.Op != "Constant" {
		r.graph.Nodes = append(r.graph.Nodes, n)
		return nil
	}
	if len(p.Attribute) != 1 {
		return invalid("the constant %.80q has %d values", n.Out[0], len(p.Attribute))
	}
	t := constantOf(n.Attributes[p.Attribute[0].GetName()])
	t.Name = n.Out[0]
	r.graph.Initializers = append(r.graph.Initializers, t)
	return nil
}

// constantOf returns the tensor that a Constant node's attribute stands for.
func constantOf(attribute any) *Tensor {
	scalar := func(t *Tensor) *Tensor { t.Dims = []int{}; return t }
	switch v := attribute.(type) {
	case float32:
		return scalar(constantOf([]float32{v}))
	case int64:
		return scalar(constantOf([]int64{v}))
	case string:
		return scalar(constantOf([]string{v}))
	case []float32:
		return NewTensor(Float, []int{len(v)}, func(i int) float64 { return float64(v[i]) })
	case []int64:
		t := &Tensor{Type: Int64, Dims: []int{len(v)}}
		for _, element := range v {
			t.Data = appendInteger(t.Data, uint64(element), Int64.Size())
		}
		return t
	case []string:
		return &Tensor{Type: String, Dims: []int{len(v)}, Strings: v}
	}
	return attribute.(*Tensor)
}
