package onnx

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
)

// An Inference checks the types and shapes that an importer works out against those that the file declares, and
// against the operators' signatures. A false declaration changes a model: ONNX Runtime folds a Shape node from it.
//
// An importer calls Input for each input, Node for each node once it has read the node's attributes, and then Done.
// The shapes are those of one run, so none is Symbolic.
type Inference struct {
	graph    *Graph
	declared map[string][]Value
	types    map[string]Type // of the values so far
	symbols  map[string]int  // the size that each named dimension has turned out to have
}

// NewInference starts on a graph from Read, with its constants.
func NewInference(g *Graph) (*Inference, error) {
	f := &Inference{graph: g, declared: map[string][]Value{}, types: map[string]Type{}, symbols: map[string]int{}}
	for _, v := range slices.Concat(g.Inputs, g.Outputs, g.Declared) {
		f.declared[v.Name] = append(f.declared[v.Name], v)
	}
	for _, t := range g.Initializers {
		err := f.confirm(Value{Name: t.Name, Type: t.Type, Dims: t.Dims})
		if err != nil {
			return nil, err
		}
	}
	return f, nil
}

// Input records the shape that the importer gives an input.
func (f *Inference) Input(v Value, dims []int) error {
	return f.confirm(Value{Name: v.Name, Type: v.Type, Dims: dims})
}

// Node records a node's first outputs, whose names it fills in. The rest must be of no use to the graph.
func (f *Inference) Node(n *Node, outputs ...Value) error {
	if n.Err != nil {
		return n.Err
	}
	unread := n.Unread()
	if len(unread) > 0 {
		return fmt.Errorf("its attribute %s is not supported", unread[0])
	}
	bound := map[string]Type{}
	for i, name := range n.In {
		if name == "" {
			continue
		}
		err := n.signature.bindType(bound, n.signature.In, i, f.types[name])
		if err != nil {
			return fmt.Errorf("its input %.80q %w", name, err)
		}
	}
	for i, v := range outputs {
		v.Name = n.Out[i]
		if v.Name == "" {
			continue
		}
		err := n.signature.bindType(bound, n.signature.Out, i, v.Type)
		if err != nil {
			return fmt.Errorf("its output %w", err)
		}
		err = f.confirm(v)
		if err != nil {
			return err
		}
	}
	return nil
}

// Done checks that the outputs were reached, and so, since Node takes no input that is unrecorded, every live node.
func (f *Inference) Done() error {
	for _, v := range f.graph.Outputs {
		if f.types[v.Name] == 0 {
			return fmt.Errorf("output %.80q is an optional output of its node, which is not supported", v.Name)
		}
	}
	return nil
}

// bindType checks the type of a node's i-th input or output, given the type variables that are bound so far.
func (s *signature) bindType(bound map[string]Type, parameters []parameter, i int, typ Type) error {
	variable := parameters[min(i, len(parameters)-1)].variable()
	switch {
	case typ == 0:
		return errors.New("has no known type")
	case variable == "" || typ == Maps && s.Op == "ZipMap":
		return nil
	case typ < 0 || s.Types[variable]>>typ&1 == 0:
		return fmt.Errorf("is %v, which version %d of this operator doesn't allow there", typ, s.Since)
	case cmp.Or(bound[variable], typ) != typ:
		return fmt.Errorf("is %v, and must be %v like the others", typ, bound[variable])
	}
	bound[variable] = typ
	return nil
}

func (f *Inference) confirm(v Value) error {
	for _, d := range f.declared[v.Name] {
		if d.Type != 0 && d.Type != v.Type {
			return fmt.Errorf("the file declares %.80q as %v, but it is %v", v.Name, d.Type, v.Type)
		}
		if d.Dims != nil && !f.matches(d, v.Dims) {
			return fmt.Errorf("the file declares %.80q with the shape %s, but it has %s: correct or remove the declaration",
				v.Name, brief(d.Dims, d.Symbols), brief(v.Dims, nil))
		}
	}
	f.types[v.Name] = v.Type
	return nil
}

// matches requires each dimension's name to stand for one size, since ONNX Runtime's optimizer takes equal names
// for equal sizes.
func (f *Inference) matches(declared Value, dims []int) bool {
	if len(declared.Dims) != len(dims) {
		return false
	}
	for i, size := range dims {
		want := declared.Dims[i]
		if declared.Symbols != nil && declared.Symbols[i] != "" {
			symbol := declared.Symbols[i]
			_, seen := f.symbols[symbol]
			if !seen {
				f.symbols[symbol] = size
			}
			want = f.symbols[symbol]
		}
		if want != Symbolic && want != size {
			return false
		}
	}
	return true
}

// brief prints a shape from a file, which may be of any length, on part of a line.
func brief(dims []int, symbols []string) string {
	var words []string
	for i, d := range dims[:min(len(dims), 10)] {
		switch {
		case symbols != nil && symbols[i] != "":
			words = append(words, fmt.Sprintf("%.20q", symbols[i]))
		case d == Symbolic:
			words = append(words, "?")
		default:
			words = append(words, fmt.Sprint(d))
		}
	}
	return fmt.Sprint(words)
}
