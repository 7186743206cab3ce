package exact

// This file makes nodes and constants. A value's first axis is the requests. A constant has the length 1 there, or lacks the axis.

import (
	"crypto/sha256"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
)

const (
	opset = 18
	// maxNodes keeps a file within the parts that package onnx reads.
	maxNodes = 1 << 19
	// leastBytes is less than any node or constant takes in a file.
	leastBytes = 16
)

// A value is the name of a tensor in the graph.
type value = string

type attributes = map[string]any

type writer struct {
	prefix    string // of every name that the writer makes
	nodes     []*onnx.Node
	constants []*onnx.Tensor
	made      map[[sha256.Size]byte]value // so that nothing is written twice
	layouts   map[value]layout            // of the values whose shapes are known
	room      int                         // the bytes that further nodes and constants may take
	requests  value                       // a list of one integer: how many requests there are
}

// A layout says that a value has the elements of another, or of itself, and some shape for each request.
type layout struct {
	of   value
	dims []int
}

func newWriter(source *onnx.Graph, room int) *writer {
	taken := map[string]bool{}
	note := func(name string) { folder, _, _ := strings.Cut(name, "/"); taken[folder] = true }
	for _, v := range slices.Concat(source.Inputs, source.Outputs) {
		note(v.Name)
	}
	for _, t := range source.Initializers {
		note(t.Name)
	}
	folder := "exact"
	for i := 0; taken[folder]; i++ {
		folder = "exact" + strconv.Itoa(i)
	}
	return &writer{prefix: folder + "/", made: map[[sha256.Size]byte]value{}, layouts: map[value]layout{}, room: room}
}

// name returns the name of the value that some bytes describe, and whether that value has yet to be written.
func (w *writer) name(description []byte) (_ value, isNew bool) {
	key := sha256.Sum256(description)
	if name, ok := w.made[key]; ok {
		return name, false
	}
	if w.room -= leastBytes; w.room < 0 || len(w.made) >= maxNodes {
		panic(ErrTooLarge)
	}
	w.made[key] = w.prefix + strconv.Itoa(len(w.made))
	return w.made[key], true
}

func (w *writer) do(op string, in ...value) value { return w.doWith(op, nil, in...) }

func (w *writer) doWith(op string, a attributes, in ...value) value {
	return w.node(&onnx.Node{Op: op, In: in, Attributes: a})
}

// node gives a node its output, and a name. ONNX Runtime 1.19 can't load a file whose nodes have none.
func (w *writer) node(n *onnx.Node) value {
	name, isNew := w.name(fmt.Appendf(nil, "%s %q %#v", n.Op, n.In, n.Attributes))
	if isNew {
		n.Name, n.Out, w.nodes = name, []string{name}, append(w.nodes, n)
	}
	return name
}

func (w *writer) constant(t *onnx.Tensor) value {
	name, isNew := w.name(append(fmt.Appendf(nil, "%d %v %q ", t.Type, t.Dims, t.Strings), t.Data...))
	if isNew {
		t.Name, w.constants = name, append(w.constants, t)
		w.room -= len(t.Data)
	}
	return name
}

// number is a scalar of any type.
func (w *writer) number(typ onnx.Type, v float64) value {
	return w.constant(onnx.NewTensor(typ, []int{}, func(int) float64 { return v }))
}

func (w *writer) double(v float64) value { return w.number(onnx.Double, v) }

func (w *writer) integer(v int64) value { return w.number(onnx.Int64, float64(v)) }

func (w *writer) doubles(values []float64) value {
	return w.constant(onnx.NewTensor(onnx.Double, []int{len(values)}, func(i int) float64 { return values[i] }))
}

// list is a short vector of int64, such as a shape.
func (w *writer) list(values ...int) value {
	return w.constant(onnx.NewTensor(onnx.Int64, []int{len(values)}, func(i int) float64 { return float64(values[i]) }))
}

// narrow stores integers in the narrowest type that holds them.
func (w *writer) narrow(values []int32, dims ...int) value {
	typ := onnx.Int32
	if r := tensor.RangeOf(values); r.Within(tensor.Range{Lo: math.MinInt8, Hi: math.MaxInt8}) {
		typ = onnx.Int8
	} else if r.Within(tensor.Int16) {
		typ = onnx.Int16
	}
	return w.constant(onnx.NewTensor(typ, dims, func(i int) float64 { return float64(values[i]) }))
}

// table is a vector of int64.
func (w *writer) table(values []int32) value {
	return w.cast(w.narrow(values, len(values)), onnx.Int64)
}

// count is the vector 0, step, 2·step and so on, with n elements.
func (w *writer) count(n, step int) value {
	return w.do("Range", w.integer(0), w.integer(int64(n*step)), w.integer(int64(step)))
}

func (w *writer) cast(x value, to onnx.Type) value {
	return w.doWith("Cast", attributes{"to": int(to)}, x)
}

// reshape gives each request's part of x a shape. It writes no node that changes nothing, since those would be a third of a graph.
func (w *writer) reshape(x value, dims ...int) value {
	if known, ok := w.layouts[x]; ok {
		x = known.of
	}
	if known, ok := w.layouts[x]; ok && slices.Equal(known.dims, dims) {
		return x
	}
	y := w.do("Reshape", x, w.list(slices.Concat([]int{-1}, dims)...))
	w.layouts[y] = layout{x, dims}
	return y
}

// transpose reorders all of x's axes, the first included.
func (w *writer) transpose(x value, order []int) value {
	if slices.IsSorted(order) {
		return x
	}
	return w.doWith("Transpose", attributes{"perm": order}, x)
}

// moveFirst makes one of so many axes the first.
func (w *writer) moveFirst(x value, axis, rank int) value {
	return w.transpose(x, append([]int{axis}, slices.Delete(tensor.Count(0, rank), axis, axis+1)...))
}

// expand broadcasts x to a shape for each request.
func (w *writer) expand(x value, dims ...int) value {
	return w.do("Expand", x, w.concat(0, w.requests, w.list(dims...)))
}

func (w *writer) concat(axis int, parts ...value) value {
	if len(parts) == 1 {
		return parts[0]
	}
	return w.doWith("Concat", attributes{"axis": axis}, parts...)
}

// take picks some indices along an axis.
func (w *writer) take(x value, axis int, indices value) value {
	return w.doWith("Gather", attributes{"axis": axis}, x, indices)
}

// lookUp picks elements of a vector.
func (w *writer) lookUp(table, indices value) value { return w.take(table, 0, indices) }

// takeEach picks columns of a matrix, by a row of indices for each request.
func (w *writer) takeEach(x, indices value) value {
	return w.doWith("GatherElements", attributes{"axis": 1}, x, indices)
}

// search returns, for each element of x, the last place in an ascending list whose entry is at most that element, or the
// list's first place if there is none. The list is the n entries of table from first on.
func (w *writer) search(table, first value, n int, x value) value {
	at := first
	for ; n > 1; n -= n / 2 {
		later := w.do("Add", at, w.integer(int64(n/2)))
		at = w.do("Where", w.do("GreaterOrEqual", x, w.lookUp(table, later)), later, at)
	}
	return at
}

// graph returns the nodes and the constants that the outputs need.
func (w *writer) graph(inputs, outputs []onnx.Value) *onnx.Graph {
	needed := map[value]bool{}
	for _, v := range outputs {
		needed[v.Name] = true
	}
	for _, n := range slices.Backward(w.nodes) {
		for _, name := range n.In {
			needed[name] = needed[name] || needed[n.Out[0]]
		}
	}
	return &onnx.Graph{
		Opset: opset, Inputs: inputs, Outputs: outputs,
		Nodes:        slices.DeleteFunc(w.nodes, func(n *onnx.Node) bool { return !needed[n.Out[0]] }),
		Initializers: slices.DeleteFunc(w.constants, func(t *onnx.Tensor) bool { return !needed[t.Name] }),
	}
}

func each[From, To any](list []From, f func(From) To) []To {
	result := make([]To, len(list))
	for i, v := range list {
		result[i] = f(v)
	}
	return result
}
