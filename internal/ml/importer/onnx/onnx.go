// Package onnx reads and writes ONNX files. It promises that a file means here what it means to ONNX
// Runtime, although the file's author may be hostile: whatever two readers could take differently is
// refused.
//
// Read checks all that can be checked without knowing what the operators compute. The importer knows that, and
// reports each value's type and shape to an Inference, which checks them against the rest of the file.
//
// Read accepts any bytes without panicking, and allocates a bounded amount for each. Of the project it imports
// only its generated messages, in pb.
package onnx

//go:generate python3 generate.py

import (
	"maps"
	"math"
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx/pb"
)

// The domains of operators, besides the default one, whose name here is always "".
const (
	Microsoft = "com.microsoft"     // ONNX Runtime's own operators, such as QGemm
	ML        = "ai.onnx.ml"        // trees, linear models and preprocessing
	Scaled    = "sliceproof.scaled" // the integer operators of norm-scaled rows, which only an exact form's source has
)

// These keys in a model's metadata give Graph.Salt, and Graph.Watched, Graph.Columns, Graph.Reasons and Graph.Lengths as JSON. All other metadata is ignored.
const (
	SaltKey    = "sliceproof.salt"
	WatchKey   = "sliceproof.watch"
	FloatsKey  = "sliceproof.floats"
	ColumnsKey = "sliceproof.columns"
	ReasonsKey = "sliceproof.reasons"
	LengthsKey = "sliceproof.lengths"
)

// LengthAxis names the dimension whose size each request chooses, in a file that has Lengths.
const LengthAxis = "length"

// A Graph is a model file's main graph. One from Read holds only the constants and nodes that an output depends on.
type Graph struct {
	Opset           int       // of the default domain
	Inputs, Outputs []Value   // no input is a constant
	Initializers    []*Tensor // the values of Constant nodes too
	Nodes           []*Node   // each comes after those that it reads
	Declared        []Value   // what else the file says of values' types and shapes
	Salt            string
	Floats          bool                // whether it is to be proved in floats
	Once            bool                // whether it is in version 2 of that format, which rounds each node once
	Prepared        bool                // whether it names prepare as its producer
	Earlier         bool                // whether it is to be read as release 0.2.0 did
	Columns         map[string][]string // for some inputs, a name for each of their values
	Reasons         []string            // a name for each value of the output "reasons"
	// Lengths are the classes of length, if the inputs have a LengthAxis. They ascend, and the last is the greatest length.
	Lengths []int
	// Watched maps some values to the integers at which they mark a result. They count as outputs do for which nodes the graph holds.
	Watched map[string][]int32
	// OutlineBytes is how much of its file was parsed.
	OutlineBytes int

	functions     map[string]*pb.FunctionProto // that a file in version 2 of floats may call
	calls         []*Node                      // the live nodes that do
	around        *message                     // the exact form of which the graph is the source, or nil
	sourceOutputs []*pb.ValueInfoProto         // the graph's Outputs as the source declares them, if there is an exact form
}

// A Value is a name with a type and a shape.
type Value struct {
	Name    string
	Type    Type     // 0 if undeclared
	Dims    []int    // nil if undeclared, and empty for a scalar
	Symbols []string // by dimension, the name of each that is Symbolic and has one; nil if none has
}

// Symbolic stands in Value.Dims for a dimension that the file leaves open.
const Symbolic = -1

// A Node is one use of an operator. An empty name in In or Out omits an optional input or output.
type Node struct {
	Name, Op, Domain string
	In, Out          []string

	// Version is the opset that defined the operator as this node uses it: 13 for a Softmax in a file of opset 17.
	Version int

	// Attributes is for those who write graphs, and readers use Attribute. Each is a float32, int64, string or
	// *Tensor, or a slice of one of the first three. Encode takes int, []int and *Graph too.
	Attributes map[string]any

	// Err says why no importer can take the node: its operator is unknown, or it doesn't fit the operator's
	// signature. Read doesn't fail on it, so that a refusal can name every such node at once.
	Err error

	calls     string // the local function that stands for the operator, if any
	isChecked bool   // whether that function has passed CheckCall
	signature *signature
	read      map[string]bool
}

// AttributeType lists the types as which an attribute can be read.
type AttributeType interface {
	float32 | int | int64 | string | *Tensor | []float32 | []int | []int64 | []string
}

// Lookup returns a node's attribute, if it has one of that name and type, and notes that it was read. An int saturates
// at 32 bits, so that int's size changes nothing: read values that may be larger as int64.
func Lookup[T AttributeType](n *Node, name string) (T, bool) {
	value := n.Attributes[name]
	result, ok := value.(T)
	if !ok {
		result, ok = narrowed(value).(T)
	}
	if ok {
		n.Ignore(name)
	}
	return result, ok
}

// Attribute is Lookup with a default.
func Attribute[T AttributeType](n *Node, name string, fallback T) T {
	value, ok := Lookup[T](n, name)
	if !ok {
		return fallback
	}
	return value
}

// Ignore notes attributes as read, for the caller knows that they don't change the node's result.
func (n *Node) Ignore(names ...string) {
	if n.read == nil {
		n.read = map[string]bool{}
	}
	for _, name := range names {
		n.read[name] = true
	}
}

// Unread lists the attributes that nobody has read or ignored.
func (n *Node) Unread() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(n.Attributes)), func(name string) bool { return n.read[name] })
}

func narrowed(value any) any {
	switch v := value.(type) {
	case int64:
		return narrow(v)
	case []int64:
		return mapped(v, narrow)
	}
	return nil
}

func narrow(v int64) int { return int(max(-math.MaxInt32, min(v, math.MaxInt32))) }

func widen(v int) int64 { return int64(v) }

// mapped never returns nil.
func mapped[From, To any](list []From, f func(From) To) []To {
	result := make([]To, len(list))
	for i, v := range list {
		result[i] = f(v)
	}
	return result
}
