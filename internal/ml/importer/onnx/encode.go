package onnx

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx/pb"
)

// Encode writes a model file, with the latest opset of each other domain that it uses. It checks nothing, and equal
// graphs give equal bytes.
func (g *Graph) Encode() []byte {
	file, err := ReadAll(g.File())
	if err != nil {
		panic("onnx: " + err.Error())
	}
	return file
}

// File is Encode that has yet to read the tensors that are apart.
func (g *Graph) File() File {
	const irVersion = 10
	m := &pb.ModelProto{
		IrVersion:    proto.Int64(irVersion),
		ProducerName: new("sliceproof"),
		OpsetImport:  []*pb.OperatorSetIdProto{{Version: new(int64(g.Opset))}},
		Graph:        g.encode(),
	}
	for _, domain := range []string{ML, Microsoft, Scaled} {
		if slices.ContainsFunc(g.Nodes, func(n *Node) bool { return n.Domain == domain }) {
			m.OpsetImport = append(m.OpsetImport, &pb.OperatorSetIdProto{Domain: &domain, Version: new(known().Latest[domain])})
		}
	}
	if g.Salt != "" {
		m.MetadataProps = []*pb.StringStringEntryProto{{Key: new(SaltKey), Value: &g.Salt}}
	}
	if g.Floats {
		version := map[bool]string{false: "1", true: "2"}[g.Once]
		m.MetadataProps = append(m.MetadataProps, &pb.StringStringEntryProto{Key: new(FloatsKey), Value: &version})
	}
	if g.Watched != nil {
		text, _ := json.Marshal(g.Watched)
		m.MetadataProps = append(m.MetadataProps, &pb.StringStringEntryProto{Key: new(WatchKey), Value: new(string(text))})
	}
	if g.Columns != nil {
		text, _ := json.Marshal(g.Columns)
		m.MetadataProps = append(m.MetadataProps, &pb.StringStringEntryProto{Key: new(ColumnsKey), Value: new(string(text))})
	}
	if g.Reasons != nil {
		text, _ := json.Marshal(g.Reasons)
		m.MetadataProps = append(m.MetadataProps, &pb.StringStringEntryProto{Key: new(ReasonsKey), Value: new(string(text))})
	}
	if g.Lengths != nil {
		text, _ := json.Marshal(g.Lengths)
		m.MetadataProps = append(m.MetadataProps, &pb.StringStringEntryProto{Key: new(LengthsKey), Value: new(string(text))})
	}
	file, err := g.message(m).file()
	if err != nil {
		panic("onnx: " + err.Error()) // no field is required, and no string is checked
	}
	return file
}

// message adds the data that encode has left out of a model's graph.
func (g *Graph) message(m *pb.ModelProto) *message {
	apart := map[*pb.TensorProto]File{}
	for i, t := range g.Initializers {
		apart[m.Graph.Initializer[i]] = t.apart
	}
	return &message{m, apart}
}

func (g *Graph) encode() *pb.GraphProto {
	return &pb.GraphProto{
		Name:        new("main"),
		Node:        mapped(g.Nodes, (*Node).encode),
		Initializer: mapped(g.Initializers, (*Tensor).encode),
		Input:       mapped(g.Inputs, Value.encode),
		Output:      mapped(g.Outputs, Value.encode),
		ValueInfo:   mapped(g.Declared, Value.encode),
	}
}

func (v Value) encode() *pb.ValueInfoProto {
	p := &pb.ValueInfoProto{Name: &v.Name}
	if v.Type <= 0 {
		return p
	}
	tensor := &pb.TypeProto_Tensor{ElemType: new(int32(v.Type))}
	if v.Dims != nil {
		tensor.Shape = new(pb.TensorShapeProto)
	}
	for i, size := range v.Dims {
		d := new(pb.TensorShapeProto_Dimension)
		if size != Symbolic {
			d.Value = &pb.TensorShapeProto_Dimension_DimValue{DimValue: int64(size)}
		} else if v.Symbols != nil && v.Symbols[i] != "" {
			d.Value = &pb.TensorShapeProto_Dimension_DimParam{DimParam: v.Symbols[i]}
		}
		tensor.Shape.Dim = append(tensor.Shape.Dim, d)
	}
	p.Type = &pb.TypeProto{Value: &pb.TypeProto_TensorType{TensorType: tensor}}
	return p
}

func (t *Tensor) encode() *pb.TensorProto {
	p := &pb.TensorProto{Name: &t.Name, DataType: new(int32(t.Type)), Dims: mapped(t.Dims, widen), RawData: t.Data}
	if t.apart != nil {
		p.RawData = []byte{} // as in an outline
	} else if t.Type == String {
		p.StringData = mapped(t.Strings, bytesOf)
	} else if t.Type.Size() == 1 && t.Type.bits() < 8 {
		p.RawData = pack(t.Data, t.Type.bits())
	}
	return p
}

func bytesOf(s string) []byte { return []byte(s) }

func (n *Node) encode() *pb.NodeProto {
	p := &pb.NodeProto{Name: &n.Name, OpType: &n.Op, Domain: &n.Domain, Input: n.In, Output: n.Out}
	for _, name := range slices.Sorted(maps.Keys(n.Attributes)) {
		p.Attribute = append(p.Attribute, encodeAttribute(name, n.Attributes[name]))
	}
	return p
}

func encodeAttribute(name string, value any) *pb.AttributeProto {
	a := &pb.AttributeProto{Name: &name}
	switch v := value.(type) {
	case int:
		return encodeAttribute(name, int64(v))
	case []int:
		return encodeAttribute(name, mapped(v, widen))
	case float32:
		a.Type, a.F = pb.AttributeProto_FLOAT.Enum(), &v
	case int64:
		a.Type, a.I = pb.AttributeProto_INT.Enum(), &v
	case string:
		a.Type, a.S = pb.AttributeProto_STRING.Enum(), bytesOf(v)
	case *Tensor:
		a.Type, a.T = pb.AttributeProto_TENSOR.Enum(), v.encode()
	case *Graph:
		a.Type, a.G = pb.AttributeProto_GRAPH.Enum(), v.encode()
	case []float32:
		a.Type, a.Floats = pb.AttributeProto_FLOATS.Enum(), v
	case []int64:
		a.Type, a.Ints = pb.AttributeProto_INTS.Enum(), v
	case []string:
		a.Type, a.Strings = pb.AttributeProto_STRINGS.Enum(), mapped(v, bytesOf)
	default:
		panic(fmt.Sprintf("onnx: attribute %s is a %T", name, value))
	}
	return a
}
