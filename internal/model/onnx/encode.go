package onnx

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

// Encode writes a model file. Equal graphs give equal bytes.
func (g *Graph) Encode() []byte {
	const irVersion = 9
	size := 0
	for _, t := range g.Initializers {
		size += len(t.Data) + 256
	}
	graph := make(message, 0, size+256*len(g.Nodes))
	for _, n := range g.Nodes {
		graph = graph.bytes(graphNode, n.encode())
	}
	graph = graph.text(graphName, "main")
	for _, t := range g.Initializers {
		graph = graph.bytes(graphInitializer, t.encode())
	}
	for _, v := range g.Inputs {
		graph = graph.bytes(graphInput, v.encode())
	}
	for _, v := range g.Outputs {
		graph = graph.bytes(graphOutput, v.encode())
	}
	return make(message, 0, len(graph)+128).
		int(modelIRVersion, irVersion).
		text(modelProducer, "sliceproof").
		bytes(modelGraph, graph).
		bytes(modelOpset, message{}.text(opsetDomain, Microsoft).int(opsetVersion, 1)).
		bytes(modelOpset, message{}.int(opsetVersion, g.Opset))
}

// A message is protocol buffer fields, to which each method appends one.
type message []byte

func (m message) int(number protowire.Number, v int) message {
	return protowire.AppendVarint(protowire.AppendTag(m, number, protowire.VarintType), uint64(v))
}

func (m message) float(number protowire.Number, v float32) message {
	return protowire.AppendFixed32(protowire.AppendTag(m, number, protowire.Fixed32Type), math.Float32bits(v))
}

func (m message) bytes(number protowire.Number, v []byte) message {
	return protowire.AppendBytes(protowire.AppendTag(m, number, protowire.BytesType), v)
}

func (m message) text(number protowire.Number, v string) message {
	return m.bytes(number, []byte(v))
}

func (v Value) encode() message {
	typ := message{}.int(typeElement, int(v.Type))
	if v.Dims != nil {
		var shape message
		for _, d := range v.Dims {
			if d == Symbolic {
				shape = shape.bytes(shapeDim, message{}.text(dimParam, "batch"))
			} else {
				shape = shape.bytes(shapeDim, message{}.int(dimValue, d))
			}
		}
		typ = typ.bytes(typeShape, shape)
	}
	return message{}.text(valueName, v.Name).bytes(valueType, message{}.bytes(typeTensor, typ))
}

func (t *Tensor) encode() (m message) {
	for _, d := range t.Dims {
		m = m.int(tensorDims, d)
	}
	return m.int(tensorType, int(t.Type)).text(tensorName, t.Name).bytes(tensorRaw, t.Data)
}

func (n *Node) encode() (m message) {
	for _, name := range n.In {
		m = m.text(nodeInput, name)
	}
	for _, name := range n.Out {
		m = m.text(nodeOutput, name)
	}
	m = m.text(nodeName, n.Name).text(nodeOp, n.Op)
	for _, name := range slices.Sorted(maps.Keys(n.Attributes)) {
		m = m.bytes(nodeAttribute, encodeAttribute(name, n.Attributes[name]))
	}
	return m.text(nodeDomain, n.Domain)
}

func encodeAttribute(name string, value any) message {
	m := message{}.text(attrName, name)
	switch v := value.(type) {
	case float32:
		return m.float(attrFloat, v).int(attrKind, kindFloat)
	case int:
		return m.int(attrInt, v).int(attrKind, kindInt)
	case string:
		return m.text(attrString, v).int(attrKind, kindString)
	case *Tensor:
		return m.bytes(attrTensor, v.encode()).int(attrKind, kindTensor)
	case []float32:
		for _, f := range v {
			m = m.float(attrFloats, f)
		}
		return m.int(attrKind, kindFloats)
	case []int:
		for _, i := range v {
			m = m.int(attrInts, i)
		}
		return m.int(attrKind, kindInts)
	}
	panic(fmt.Sprintf("onnx: attribute %s is a %T", name, value))
}
