package onnx

// This file is the calls of a file in version 2 of floats. Where runtimes differ on an operator, such a file has no plain node. It
// calls a local function, whose body spells out the proof's own arithmetic.
//
// Read returns a call as a node of the operator that the function's name begins with. A hostile author could give the function
// another body, so that the approver's runtime computes one thing and the proof another. So the importer works out the function
// that each node needs, and CheckCall refuses the file unless the node calls just that.

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx/pb"
)

const (
	callDomain = "sliceproof.floats"
	// CallOpset is the opset of a file with calls, and of its functions.
	CallOpset = 21
	// inlinedPrefix begins the names that ONNX Runtime gives to the values inside a call.
	inlinedPrefix = "_inlfunc"
)

// A Function is a local function. Its name is an operator's, and perhaps an underscore and more.
type Function struct {
	Name       string
	Attributes []string // that a call may have. The body reads none of them
	Body       *Graph   // whose values have only their names

	encoded *pb.FunctionProto
}

func (f *Function) encode() *pb.FunctionProto {
	if f.encoded != nil {
		return f.encoded
	}
	nameOf := func(v Value) string { return v.Name }
	constants := mapped(f.Body.Initializers, func(t *Tensor) *Node {
		return &Node{Op: "Constant", Out: []string{t.Name}, Attributes: map[string]any{"value": t}}
	})
	f.encoded = &pb.FunctionProto{
		Name: &f.Name, Domain: new(callDomain), Attribute: f.Attributes,
		Input: mapped(f.Body.Inputs, nameOf), Output: mapped(f.Body.Outputs, nameOf),
		Node:        mapped(append(constants, f.Body.Nodes...), (*Node).encode),
		OpsetImport: []*pb.OperatorSetIdProto{{Version: new(int64(CallOpset))}},
	}
	return f.encoded
}

// readFunctions keeps the functions that a file's nodes may call.
func (r *reader) readFunctions(m *pb.ModelProto) error {
	if !r.graph.Once {
		return nil
	}
	r.graph.functions = map[string]*pb.FunctionProto{}
	for _, f := range m.Functions {
		if f.GetDomain() != callDomain || r.graph.functions[f.GetName()] != nil {
			return invalid("its local function %.80q is defined twice, or is not in the domain %s", f.GetName(), callDomain)
		}
		r.graph.functions[f.GetName()] = f
	}
	if slices.ContainsFunc(r.opsets.of(""), func(version int64) bool { return version != CallOpset }) {
		return fmt.Errorf("a file in floats must have the opset %d: prepare the original again", CallOpset)
	}
	for name := range r.sources {
		if strings.HasPrefix(name, inlinedPrefix) {
			return invalid("a name begins with %s, as those of ONNX Runtime's own values do", inlinedPrefix)
		}
	}
	return nil
}

// uncall makes a call a node of its function's operator.
func (r *reader) uncall(n *Node) {
	if n.Domain == callDomain && r.graph.functions[n.Op] != nil {
		n.calls, n.Domain = n.Op, ""
		n.Op, _, _ = strings.Cut(n.calls, "_")
		r.graph.calls = append(r.graph.calls, n)
	}
}

// ErrPlain says that a file in floats has yet to be given its calls.
var ErrPlain = errors.New("runtimes differ on its result, and it doesn't call the function that fixes that: run sliceproof model exact on the file")

// Fits returns an error unless a node has the inputs and the attributes that a call of f may have.
func (f *Function) Fits(n *Node) error {
	if len(n.In) != len(f.Body.Inputs) || slices.Contains(n.In, "") || len(n.Out) != 1 {
		return fmt.Errorf("in floats it must have %d inputs", len(f.Body.Inputs))
	}
	for _, name := range slices.Sorted(maps.Keys(n.Attributes)) {
		if !slices.Contains(f.Attributes, name) {
			return fmt.Errorf("in floats it can't have the attribute %s", name)
		}
	}
	return nil
}

// CheckCall returns an error unless a node calls f, or is a plain node and f is nil.
func (g *Graph) CheckCall(n *Node, f *Function) error {
	switch {
	case f == nil && n.calls == "":
		return nil
	case f != nil && n.calls == "":
		return ErrPlain
	case f == nil || n.calls != f.Name:
		return fmt.Errorf("it calls %.80q, which is not the function for its operands: run sliceproof model exact on the file", n.calls)
	case !proto.Equal(g.functions[f.Name], f.encode()):
		return fmt.Errorf("its function %s was changed after it was written: run sliceproof model exact on the file", f.Name)
	}
	g.functions[f.Name] = f.encode() // which makes the next comparison quick
	n.isChecked = true
	return nil
}

// AllCallsChecked returns an error unless every call that an output depends on has passed CheckCall. An importer never sees some
// nodes, such as a Constant, so a call that is named after one would otherwise keep whatever body its author gave it.
func (g *Graph) AllCallsChecked() error {
	unused := maps.Clone(g.functions)
	for _, n := range g.calls {
		if !n.isChecked {
			return fmt.Errorf("a node calls %.80q, which is no function of a file in floats: run sliceproof model exact on the file", n.calls)
		}
		delete(unused, n.calls)
	}
	if len(unused) > 0 { // A runtime would still expand a call that no output reads, and nothing has checked its body.
		return fmt.Errorf("no output needs its function %.80q: run sliceproof model exact on the file", slices.Min(slices.Collect(maps.Keys(unused))))
	}
	return nil
}

// WriteCalls returns a file in which some nodes call functions, and no other node does. It takes the functions by the nodes' outputs.
func WriteCalls(file File, calls map[string]*Function) (File, error) {
	m, _, err := parseOutline(file, maxFile)
	if err != nil {
		return nil, err
	}
	m.Functions = nil
	for _, n := range m.Graph.Node {
		if n.GetDomain() == callDomain {
			op, _, _ := strings.Cut(n.GetOpType(), "_")
			n.Domain, n.OpType = nil, &op
		}
		if len(n.Output) == 0 || calls[n.Output[0]] == nil {
			continue
		}
		f := calls[n.Output[0]].encode()
		if n.Domain, n.OpType = f.Domain, f.Name; !slices.Contains(m.Functions, f) {
			m.Functions = append(m.Functions, f)
		}
	}
	m.OpsetImport = slices.DeleteFunc(m.OpsetImport, func(o *pb.OperatorSetIdProto) bool { return o.GetDomain() == callDomain })
	m.OpsetImport = append(m.OpsetImport, &pb.OperatorSetIdProto{Domain: new(callDomain), Version: new(int64(1))})
	const firstWithFunctions = 8
	m.IrVersion = new(max(m.GetIrVersion(), firstWithFunctions))
	return m.file()
}
