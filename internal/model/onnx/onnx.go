// Package onnx reads and writes the part of the ONNX file format that a
// feed-forward network uses. It knows what the fields are, and nothing of what
// the operators mean.
//
// Decode accepts any bytes without panicking, and allocates in proportion to
// their length. The package imports nothing of the project.
package onnx

import (
	"encoding/binary"
	"fmt"
	"math"
)

// Microsoft is the domain of ONNX Runtime's own operators, such as QGemm.
const Microsoft = "com.microsoft"

// ML is the domain of the operators that scikit-learn's exporter adds, such as Scaler.
const ML = "ai.onnx.ml"

// A Graph is a model file's main graph.
type Graph struct {
	Opset           int // of the default domain
	Inputs, Outputs []Value
	Initializers    []*Tensor
	Nodes           []*Node
}

// A Value declares a graph's input or output.
type Value struct {
	Name string
	Type Type
	Dims []int // nil if undeclared
}

// Symbolic stands in Value.Dims for a dimension that the file leaves open.
const Symbolic = -1

// A Node is one use of an operator. An empty name in In omits an optional input.
type Node struct {
	Name, Op, Domain string
	In, Out          []string

	// Each attribute is a float32, int, string, *Tensor, []float32 or []int.
	// Those of other kinds are dropped.
	Attributes map[string]any
}

// Attribute returns a node's attribute, or the fallback if it has none of that
// name and type.
func Attribute[T any](n *Node, name string, fallback T) T {
	if v, ok := n.Attributes[name].(T); ok {
		return v
	}
	return fallback
}

// A Type is a type of element, numbered as in onnx.proto.
type Type int

// The types whose elements a Tensor can read.
const (
	Float  Type = 1
	Uint8  Type = 2
	Int8   Type = 3
	Int32  Type = 6
	Int64  Type = 7
	Double Type = 11
)

var typeNames = map[Type]string{
	Float: "float32", Uint8: "uint8", Int8: "int8", 4: "uint16", 5: "int16", Int32: "int32", Int64: "int64",
	8: "string", 9: "bool", 10: "float16", Double: "float64", 12: "uint32", 13: "uint64", 16: "bfloat16",
	17: "float8", 18: "float8", 19: "float8", 20: "float8", 21: "uint4", 22: "int4",
}

func (t Type) String() string {
	if name, ok := typeNames[t]; ok {
		return name
	}
	return fmt.Sprintf("type %d", int(t))
}

// Size returns the bytes in an element, or 0 for a type that a Tensor can't read.
func (t Type) Size() int {
	switch t {
	case Uint8, Int8:
		return 1
	case Float, Int32:
		return 4
	case Int64, Double:
		return 8
	}
	return 0
}

// A Tensor is a constant. If Type.Size is not 0, Data holds exactly the
// elements that Dims calls for, little-endian and in row-major order.
type Tensor struct {
	Name string
	Type Type
	Dims []int
	Data []byte
}

// NewTensor returns the tensor whose i-th element is at(i), which for an
// integer type is an integer within its range.
func NewTensor(typ Type, dims []int, at func(i int) float64) *Tensor {
	t := &Tensor{Type: typ, Dims: dims}
	n := Count(dims)
	t.Data = make([]byte, 0, n*typ.Size())
	for i := range n {
		switch v := at(i); typ {
		case Float:
			t.Data = binary.LittleEndian.AppendUint32(t.Data, math.Float32bits(float32(v)))
		case Double:
			t.Data = binary.LittleEndian.AppendUint64(t.Data, math.Float64bits(v))
		default:
			t.Data = appendInteger(t.Data, uint64(int64(v)), typ.Size())
		}
	}
	return t
}

func appendInteger(b []byte, v uint64, size int) []byte {
	for i := range size {
		b = append(b, byte(v>>(8*i)))
	}
	return b
}

// Len returns the number of elements.
func (t *Tensor) Len() int { return Count(t.Dims) }

// At returns an element.
func (t *Tensor) At(i int) float64 {
	switch t.Type {
	case Uint8:
		return float64(t.Data[i])
	case Int8:
		return float64(int8(t.Data[i]))
	case Float:
		return float64(math.Float32frombits(binary.LittleEndian.Uint32(t.Data[4*i:])))
	case Int32:
		return float64(int32(binary.LittleEndian.Uint32(t.Data[4*i:])))
	case Int64:
		return float64(int64(binary.LittleEndian.Uint64(t.Data[8*i:])))
	}
	return math.Float64frombits(binary.LittleEndian.Uint64(t.Data[8*i:]))
}

// Count returns the number of elements in a shape, or math.MaxInt32 if that is
// less or a dimension is negative.
func Count(dims []int) int {
	n := int64(1)
	for _, d := range dims {
		if d < 0 || d > math.MaxInt32 {
			return math.MaxInt32
		}
		n = min(n*int64(d), math.MaxInt32)
	}
	return int(n)
}
