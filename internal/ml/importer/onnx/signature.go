package onnx

import (
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx/pb"
)

// operatorsJSON is what ONNX Runtime says of its operators, as generate.py wrote it down.
//
//go:embed operators.json
var operatorsJSON []byte

// A signature is one version of an operator.
type signature struct {
	Domain, Op string
	Since      int
	Removed    bool
	In, Out    []parameter
	Types      map[string]uint64 // by type variable, a bit for each Type that it may be
	Attributes map[string]pb.AttributeProto_AttributeType
	Required   []string
}

// A parameter is a type variable, followed by ? if it is optional and by * if it repeats.
type parameter string

func (p parameter) variable() string { return strings.TrimRight(string(p), "?*") }
func (p parameter) optional() bool   { return strings.HasSuffix(string(p), "?") }
func (p parameter) repeats() bool    { return strings.HasSuffix(string(p), "*") }

type operator struct{ domain, op string }

type catalog struct {
	IRVersion  int64            // the latest that ONNX Runtime reads
	Latest     map[string]int64 // each domain's latest opset
	Signatures []*signature     // each operator's in order of version
	versions   map[operator][]*signature
}

var known = sync.OnceValue(func() *catalog {
	c := &catalog{versions: map[operator][]*signature{}}
	err := json.Unmarshal(operatorsJSON, c)
	if err != nil {
		panic("onnx: operators.json: " + err.Error())
	}
	c.Latest[Scaled], c.Signatures = 1, append(c.Signatures, scaledSignatures()...)
	for _, s := range c.Signatures {
		c.versions[operator{s.Domain, s.Op}] = append(c.versions[operator{s.Domain, s.Op}], s)
	}
	return c
})

// find returns the signature that an operator has in an opset, or nil.
func (c *catalog) find(op operator, opset int64) *signature {
	for _, s := range slices.Backward(c.versions[op]) {
		if int64(s.Since) <= opset {
			return s
		}
	}
	return nil
}

// opsets holds the versions that a file imports of each domain. Exporters often import one twice.
type opsets map[string][]int64

func domainOf(name string) string {
	if name == "ai.onnx" {
		return ""
	}
	return name
}

// of returns the versions of a domain. ONNX Runtime takes the latest of one that the file doesn't import.
func (o opsets) of(domain string) []int64 {
	if o[domain] == nil {
		return []int64{known().Latest[domain]}
	}
	return o[domain]
}

// resolve returns the signature of an operator, which all the versions imported must agree on.
func (o opsets) resolve(op operator) (*signature, error) {
	if known().versions[op] == nil {
		return nil, fmt.Errorf("ONNX Runtime has no such operator in the domain %.60q", op.domain)
	}
	versions, latest := o.of(op.domain), known().Latest[op.domain]
	oldest, newest := versions[0], versions[len(versions)-1]
	s := known().find(op, newest)
	switch {
	case newest > latest:
		return nil, fmt.Errorf("its opset, %d, is too new: export the model with %d or less", newest, latest)
	case s == nil || s.Removed:
		return nil, fmt.Errorf("there is no such operator in opset %d", newest)
	case s != known().find(op, oldest):
		return nil, fmt.Errorf("the file imports both opset %d and opset %d, in which it differs", oldest, newest)
	}
	return s, nil
}

// fits reports whether the names of a node's inputs, or outputs, fit the parameters.
func fits(names []string, parameters []parameter) bool {
	for i, p := range parameters {
		if !p.optional() && (i >= len(names) || names[i] == "") {
			return false
		}
	}
	if len(names) <= len(parameters) {
		return true
	}
	// Of repeated values, only those of mixed types may be omitted: they are tuples with optional zero points.
	last := len(parameters) - 1
	return last >= 0 && parameters[last].repeats() && (parameters[last].variable() == "" || !slices.Contains(names[last:], ""))
}

// flags are the attributes that are true or false. Some of ONNX Runtime's kernels test for 0 and others for 1, so no
// other value is taken.
var flags = []string{
	"allowzero", "ceil_mode", "count_include_pad", "exclusive", "fmod", "keepdims", "largest", "noop_with_empty_axes",
	"reverse", "saturate", "select_last_index", "sorted", "spatial", "training_mode", "transA", "transB",
}

// bind gives a node its signature and attributes. Its error is the node's Err.
func (n *Node) bind(p *pb.NodeProto, imported opsets) error {
	s, err := imported.resolve(operator{n.Domain, n.Op})
	switch {
	case err != nil:
		return err
	case p.GetOverload() != "":
		return errors.New("it calls an overload of a local function: inline those with onnx.inliner")
	case !fits(n.In, s.In):
		return fmt.Errorf("it has the wrong inputs for this operator (%d of them): export the model again", len(n.In))
	case !fits(n.Out, s.Out):
		return fmt.Errorf("it has the wrong outputs for this operator (%d of them): export the model again", len(n.Out))
	}
	n.signature, n.Version, n.Attributes = s, s.Since, map[string]any{}
	for _, a := range p.Attribute {
		name := a.GetName()
		kind, ok := s.Attributes[name]
		switch {
		case !ok:
			return fmt.Errorf("this operator has no attribute %.60q in version %d", name, s.Since)
		case n.Attributes[name] != nil:
			return fmt.Errorf("its attribute %s is given twice", name)
		case a.GetType() != kind:
			return fmt.Errorf("its attribute %s is %v, and must be %v", name, a.GetType(), kind)
		case slices.Contains(flags, name) && uint64(a.GetI()) > 1:
			return fmt.Errorf("its attribute %s must be 0 or 1", name)
		}
		n.Attributes[name], err = readAttribute(a)
		if err != nil {
			return fmt.Errorf("its attribute %s %w", name, err)
		}
	}
	for _, name := range s.Required {
		if n.Attributes[name] == nil {
			return fmt.Errorf("it lacks the attribute %s", name)
		}
	}
	if n.misleadsShapeInference() {
		return errors.New("its axes are negative, unsorted or empty, which this opset doesn't define: use a later one")
	}
	return nil
}

// misleadsShapeInference reports whether ONNX infers another shape for a node than ONNX Runtime's kernel gives it. A
// Shape node after it would then have one value with the optimizer on, and another with it off.
func (n *Node) misleadsShapeInference() bool {
	axes, listed := n.Attributes["axes"].([]int64)
	negative := slices.ContainsFunc(axes, func(axis int64) bool { return axis < 0 })
	switch n.Op {
	case "Unsqueeze":
		return n.Version < 11 && negative
	case "Squeeze":
		return listed && len(axes) == 0 || n.Version < 11 && (negative || !slices.IsSorted(axes))
	}
	return false
}

// readAttribute's errors are to follow the attribute's name.
func readAttribute(a *pb.AttributeProto) (any, error) {
	for kind, present := range [...]bool{
		pb.AttributeProto_FLOAT: a.F != nil, pb.AttributeProto_FLOATS: len(a.Floats) > 0,
		pb.AttributeProto_INT: a.I != nil, pb.AttributeProto_INTS: len(a.Ints) > 0,
		pb.AttributeProto_STRING: a.S != nil, pb.AttributeProto_STRINGS: len(a.Strings) > 0,
		pb.AttributeProto_TENSOR: a.T != nil, pb.AttributeProto_TENSORS: len(a.Tensors) > 0,
		pb.AttributeProto_GRAPH: a.G != nil, pb.AttributeProto_GRAPHS: len(a.Graphs) > 0,
		pb.AttributeProto_SPARSE_TENSOR: a.SparseTensor != nil, pb.AttributeProto_SPARSE_TENSORS: len(a.SparseTensors) > 0,
		pb.AttributeProto_TYPE_PROTO: a.Tp != nil, pb.AttributeProto_TYPE_PROTOS: len(a.TypeProtos) > 0,
	} {
		if present && kind != int(a.GetType()) {
			return nil, errors.New("has data in a field that is not its type's")
		}
	}
	if a.GetRefAttrName() != "" {
		return nil, errors.New("refers to another, which only one in a function may")
	}
	switch a.GetType() {
	case pb.AttributeProto_FLOAT:
		return a.GetF(), nil
	case pb.AttributeProto_INT:
		return a.GetI(), nil
	case pb.AttributeProto_STRING:
		return text(a.S), nil
	case pb.AttributeProto_FLOATS:
		return a.Floats, nil
	case pb.AttributeProto_INTS:
		return a.Ints, nil
	case pb.AttributeProto_STRINGS:
		return mapped(a.Strings, text), nil
	case pb.AttributeProto_TENSOR:
		if a.T == nil {
			return nil, errors.New("has no value")
		}
		return readTensor(a.T, nil)
	}
	return nil, fmt.Errorf("is a %v, which is not supported", a.GetType())
}
