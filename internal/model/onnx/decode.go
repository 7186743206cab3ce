package onnx

import (
	"errors"
	"fmt"
	"iter"
	"math"

	"google.golang.org/protobuf/encoding/protowire"
)

// ErrMalformed says that the bytes are not a whole ONNX model.
var ErrMalformed = errors.New("this is not a whole ONNX file: it is cut off, damaged or in another format")

// The field numbers of onnx.proto, by message.
const (
	modelIRVersion, modelProducer, modelGraph, modelOpset                        = 1, 2, 7, 8
	opsetDomain, opsetVersion                                                    = 1, 2
	graphNode, graphName, graphInitializer, graphInput, graphOutput              = 1, 2, 5, 11, 12
	nodeInput, nodeOutput, nodeName, nodeOp, nodeAttribute, nodeDomain           = 1, 2, 3, 4, 5, 7
	attrName, attrFloat, attrInt, attrString, attrTensor, attrFloats, attrInts   = 1, 2, 3, 4, 5, 7, 8
	attrKind                                                                     = 20
	tensorDims, tensorType, tensorFloats, tensorInt32s, tensorInt64s, tensorName = 1, 2, 4, 5, 7, 8
	tensorRaw, tensorDoubles, tensorLocation                                     = 9, 10, 14
	valueName, valueType, typeTensor, typeElement, typeShape, shapeDim, dimValue = 1, 2, 1, 1, 2, 1, 1
	dimParam                                                                     = 2
)

// The values of attrKind.
const kindFloat, kindInt, kindString, kindTensor, kindFloats, kindInts = 1, 2, 3, 4, 6, 7

// Decode reads a model file. The tensors' data may share its memory.
func Decode(file []byte) (*Graph, error) {
	var d decoder
	g := new(Graph)
	for f := range d.fields(file) {
		switch f.number {
		case modelGraph:
			d.graph(g, f.bytes)
		case modelOpset:
			if domain := string(d.last(f.bytes, opsetDomain).bytes); domain == "" || domain == "ai.onnx" {
				g.Opset = int(d.last(f.bytes, opsetVersion).value)
			}
		}
	}
	// The operator sets follow the graph, so a file cut between fields has none.
	if len(g.Outputs) == 0 || g.Opset == 0 {
		d.fail(ErrMalformed)
	}
	if d.err != nil {
		return nil, d.err
	}
	return g, nil
}

// A decoder remembers its first error, after which every message is empty.
type decoder struct{ err error }

func (d *decoder) fail(err error) {
	if d.err == nil {
		d.err = err
	}
}

// A field has either bytes or a value, by its wire type.
type field struct {
	number protowire.Number
	wire   protowire.Type
	bytes  []byte
	value  uint64
}

// consume reads the field's content from the start of b, and returns the rest.
func (d *decoder) consume(f *field, b []byte) []byte {
	n := -1
	switch f.wire {
	case protowire.VarintType:
		f.value, n = protowire.ConsumeVarint(b)
	case protowire.Fixed32Type:
		var v uint32
		v, n = protowire.ConsumeFixed32(b)
		f.value = uint64(v)
	case protowire.Fixed64Type:
		f.value, n = protowire.ConsumeFixed64(b)
	case protowire.BytesType:
		f.bytes, n = protowire.ConsumeBytes(b)
	}
	if n < 0 {
		d.fail(ErrMalformed)
		return nil
	}
	return b[n:]
}

func (d *decoder) fields(message []byte) iter.Seq[field] {
	return func(yield func(field) bool) {
		for rest := message; len(rest) > 0; {
			number, wire, n := protowire.ConsumeTag(rest)
			if n < 0 {
				d.fail(ErrMalformed)
				return
			}
			f := field{number: number, wire: wire}
			if rest = d.consume(&f, rest[n:]); d.err != nil || !yield(f) {
				return
			}
		}
	}
}

// last returns the value of a field that doesn't repeat, or the zero field.
func (d *decoder) last(message []byte, number protowire.Number) (found field) {
	for f := range d.fields(message) {
		if f.number == number {
			found = f
		}
	}
	return found
}

// numbers yields a repeated field's values, whether they are packed or not.
func (d *decoder) numbers(f field, wire protowire.Type) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		if f.wire != protowire.BytesType {
			yield(f.value)
			return
		}
		for rest, element := f.bytes, (field{wire: wire}); len(rest) > 0; {
			if rest = d.consume(&element, rest); d.err != nil || !yield(element.value) {
				return
			}
		}
	}
}

func (d *decoder) graph(g *Graph, message []byte) {
	for f := range d.fields(message) {
		switch f.number {
		case graphNode:
			g.Nodes = append(g.Nodes, d.node(f.bytes))
		case graphInitializer:
			g.Initializers = append(g.Initializers, d.tensor(f.bytes))
		case graphInput:
			g.Inputs = append(g.Inputs, d.value(f.bytes))
		case graphOutput:
			g.Outputs = append(g.Outputs, d.value(f.bytes))
		}
	}
}

func (d *decoder) value(message []byte) Value {
	typ := d.last(d.last(message, valueType).bytes, typeTensor).bytes
	v := Value{Name: string(d.last(message, valueName).bytes), Type: Type(d.last(typ, typeElement).value)}
	for dim := range d.fields(d.last(typ, typeShape).bytes) {
		size := int64(d.last(dim.bytes, dimValue).value)
		if size <= 0 {
			size = Symbolic
		}
		v.Dims = append(v.Dims, int(min(size, math.MaxInt32)))
	}
	return v
}

func (d *decoder) node(message []byte) *Node {
	n := new(Node)
	for f := range d.fields(message) {
		switch f.number {
		case nodeInput:
			n.In = append(n.In, string(f.bytes))
		case nodeOutput:
			n.Out = append(n.Out, string(f.bytes))
		case nodeName:
			n.Name = string(f.bytes)
		case nodeOp:
			n.Op = string(f.bytes)
		case nodeDomain:
			if n.Domain = string(f.bytes); n.Domain == "ai.onnx" {
				n.Domain = ""
			}
		case nodeAttribute:
			if v := d.attribute(f.bytes); v != nil {
				if n.Attributes == nil {
					n.Attributes = map[string]any{}
				}
				n.Attributes[string(d.last(f.bytes, attrName).bytes)] = v
			}
		}
	}
	return n
}

func (d *decoder) attribute(message []byte) any {
	switch d.last(message, attrKind).value {
	case kindFloat:
		return math.Float32frombits(uint32(d.last(message, attrFloat).value))
	case kindInt:
		return narrow(d.last(message, attrInt).value)
	case kindString:
		return string(d.last(message, attrString).bytes)
	case kindTensor:
		return d.tensor(d.last(message, attrTensor).bytes)
	case kindFloats:
		floats := []float32{}
		for f := range d.fields(message) {
			if f.number == attrFloats {
				for v := range d.numbers(f, protowire.Fixed32Type) {
					floats = append(floats, math.Float32frombits(uint32(v)))
				}
			}
		}
		return floats
	case kindInts:
		return d.ints(message, attrInts)
	}
	return nil
}

// narrow saturates an int64 at 32 bits, so that int's size changes nothing.
func narrow(v uint64) int {
	return int(max(-math.MaxInt32, min(int64(v), math.MaxInt32)))
}

func (d *decoder) ints(message []byte, number protowire.Number) []int {
	ints := []int{}
	for f := range d.fields(message) {
		if f.number == number {
			for v := range d.numbers(f, protowire.VarintType) {
				ints = append(ints, narrow(v))
			}
		}
	}
	return ints
}

// listWire is the wire type of each field that lists a tensor's elements.
var listWire = map[protowire.Number]protowire.Type{
	tensorFloats: protowire.Fixed32Type, tensorDoubles: protowire.Fixed64Type,
	tensorInt32s: protowire.VarintType, tensorInt64s: protowire.VarintType,
}

func (d *decoder) tensor(message []byte) *Tensor {
	t := &Tensor{
		Name: string(d.last(message, tensorName).bytes),
		Type: Type(d.last(message, tensorType).value),
		Dims: d.ints(message, tensorDims),
		Data: d.last(message, tensorRaw).bytes,
	}
	if d.last(message, tensorLocation).value != 0 {
		d.fail(fmt.Errorf("tensor %.80q is stored in another file: save the model as one file, with onnx.save(onnx.load(path), new_path)", t.Name))
	}
	size := t.Type.Size()
	if size == 0 {
		t.Data = nil
		return t
	}
	if len(t.Data) == 0 {
		t.Data = nil // or appending would write into the file
		for f := range d.fields(message) {
			if wire, ok := listWire[f.number]; ok {
				for v := range d.numbers(f, wire) {
					t.Data = appendInteger(t.Data, v, size)
				}
			}
		}
	}
	if int64(len(t.Data)) != int64(t.Len())*int64(size) {
		d.fail(fmt.Errorf("the ONNX file is damaged: tensor %.80q has %d bytes, which don't fit its shape", t.Name, len(t.Data)))
	}
	return t
}
