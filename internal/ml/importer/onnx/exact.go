package onnx

// This file is the layout of an exact form: a file whose graph spells out what is proved of another file, its source.
//
//	the graph       what package exact writes. A runtime runs only this
//	a function      which nothing calls. Its one constant is the bytes of the source
//	the metadata    the source's, and ExactKey
//
// The source is kept without its metadata, and with only the name of each constant that the graph has too.
//
// Read returns the source's graph, since that is what the importer compiles. A hostile author could pair the graph that an
// approver has tested with the source of another model. So the importer writes the exact graph again, and CheckExact refuses
// the file unless that is the graph which the file has.

import (
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx/pb"
)

// ExactKey in a file's metadata says that the file is an exact form. Its value is the version of that format.
const ExactKey = "sliceproof.exact"

const (
	exactVersion = "1"
	exactIR      = 8
	exactML      = 3 // the opset of the domain ML
	sourceDomain = "sliceproof.exact"
)

// ErrChanged says that an exact form's graph is not that of its source.
var ErrChanged = errors.New("it is an exact form that was changed after it was written: change the original, and write its exact form again")

func isExactKey(entry *pb.StringStringEntryProto) bool { return entry.GetKey() == ExactKey }

// parseSource returns a file's source, and the exact form around it. Any other file is its own source, and has nothing around it.
func parseSource(file File, room int) (source, around *message, outlineBytes int, err error) {
	if around, outlineBytes, err = parseOutline(file, room); err != nil {
		return nil, nil, 0, err
	}
	if slices.ContainsFunc(around.MetadataProps, isExactKey) {
		source, err = sourceOf(around)
		return source, around, outlineBytes, err
	}
	if slices.ContainsFunc(around.Functions, func(f *pb.FunctionProto) bool { return f.GetDomain() == sourceDomain }) {
		return nil, nil, 0, fmt.Errorf("it is an exact form that has lost %s from its metadata: add to the metadata, and don't replace it", ExactKey)
	}
	return around, nil, outlineBytes, nil
}

func sourceOf(around *message) (*message, error) {
	key := slices.IndexFunc(around.MetadataProps, isExactKey)
	if version := around.MetadataProps[key].GetValue(); version != exactVersion {
		return nil, fmt.Errorf("the file is in version %.20q of the exact form, and this release reads version %s: upgrade sliceproof", version, exactVersion)
	}
	if len(around.Functions) != 1 || len(around.Functions[0].Node) != 1 || len(around.Functions[0].Node[0].Attribute) != 1 {
		return nil, ErrChanged
	}
	source, err := parse(around.Functions[0].Node[0].Attribute[0].T.GetRawData())
	if err != nil {
		return nil, ErrChanged
	}
	source.MetadataProps = slices.DeleteFunc(slices.Clone(around.MetadataProps), isExactKey)
	shared := initializersOf(around.Graph)
	for i, t := range source.Graph.Initializer {
		if t.DataType == nil && shared[t.GetName()] != nil {
			source.Graph.Initializer[i] = shared[t.GetName()]
		}
	}
	return &message{source, around.apart}, nil
}

func initializersOf(g *pb.GraphProto) map[string]*pb.TensorProto {
	byName := map[string]*pb.TensorProto{}
	for _, t := range g.Initializer {
		byName[t.GetName()] = t
	}
	return byName
}

// NeedsExactForm reports whether a file is trees or a quantized model as it was exported, for which runtimes have several answers.
func NeedsExactForm(file File) bool {
	m, _, err := parseOutline(file, maxFile)
	isPrepared := func(entry *pb.StringStringEntryProto) bool { return isExactKey(entry) || entry.GetKey() == FloatsKey }
	return err == nil && !slices.ContainsFunc(m.MetadataProps, isPrepared)
}

// IsExact reports whether the graph is the source of an exact form. Such a graph must pass CheckExact.
func (g *Graph) IsExact() bool { return g.around != nil }

// CheckExact returns ErrChanged unless the exact form that g was read from has the given graph, and nothing else that a runtime reads.
func (g *Graph) CheckExact(exact *Graph) error {
	got := g.around
	want := exactForm(exact, g.sourceOutputs, got.Functions[0].Node[0].Attribute[0].T.RawData)
	if len(got.Graph.Initializer) != len(exact.Initializers) {
		return ErrChanged
	}
	for i, t := range got.Graph.Initializer {
		if t.GetDataLocation() == pb.TensorProto_DEFAULT { // as Python's onnx.load leaves a tensor that was in another file
			t.DataLocation = nil
		}
		// A constant that the source has too is the same bytes of the file. Any other is compared.
		if apart := got.apart[t]; apart != exact.Initializers[i].apart {
			if apart == nil || apart.Size() != int64(len(want.Graph.Initializer[i].RawData)) {
				return ErrChanged
			}
			var err error
			if t.RawData, err = ReadAll(apart); err != nil {
				return err
			}
		}
	}
	if !proto.Equal(want, &pb.ModelProto{IrVersion: got.IrVersion, OpsetImport: got.OpsetImport, Graph: got.Graph, Functions: got.Functions}) {
		return ErrChanged
	}
	return nil
}

// WriteExact returns the exact form of a file, given its graph. A constant of that graph which has the name of one of the
// source's must be the same constant.
func WriteExact(file File, exact *Graph) (File, error) {
	source, _, _, err := parseSource(file, maxFile)
	if err != nil {
		return nil, err
	}
	shared := map[string]*Tensor{}
	for _, t := range exact.Initializers {
		shared[t.Name] = t
	}
	for i, t := range source.Graph.Initializer {
		if shared[t.GetName()] != nil {
			source.Graph.Initializer[i] = &pb.TensorProto{Name: t.Name}
		}
	}
	metadata := append(source.MetadataProps, &pb.StringStringEntryProto{Key: new(ExactKey), Value: new(exactVersion)})
	source.MetadataProps = nil
	rest, err := source.file()
	if err != nil {
		return nil, err
	} else if rest.Size() > maxFile {
		return nil, errTooLarge
	}
	bytes, err := ReadAll(rest)
	if err != nil {
		return nil, err
	}
	m := exact.message(exactForm(exact, source.Graph.Output, bytes))
	m.ProducerName, m.ProducerVersion, m.DocString, m.MetadataProps = source.ProducerName, source.ProducerVersion, source.DocString, metadata
	m.Domain, m.ModelVersion = source.Domain, source.ModelVersion
	if file, err = m.file(); err == nil {
		_, _, err = parseOutline(file, maxFile) // Read must take it.
	}
	return file, err
}

// exactForm returns the parts of an exact form that a runtime reads.
func exactForm(exact *Graph, sourceOutputs []*pb.ValueInfoProto, source []byte) *pb.ModelProto {
	graph := exact.encode()
	for i, v := range exact.Outputs {
		if v.Type == Maps {
			graph.Output[i].Type = sourceOutputs[i].Type
		}
	}
	opset := func(domain string, version int) *pb.OperatorSetIdProto {
		return &pb.OperatorSetIdProto{Domain: &domain, Version: new(int64(version))}
	}
	holder := &Node{Op: "Constant", Out: []string{"source"}, Attributes: map[string]any{"value": &Tensor{Type: Uint8, Dims: []int{len(source)}, Data: source}}}
	return &pb.ModelProto{
		IrVersion:   proto.Int64(exactIR),
		OpsetImport: []*pb.OperatorSetIdProto{opset("", exact.Opset), opset(ML, exactML)},
		Graph:       graph,
		Functions: []*pb.FunctionProto{{
			Name: new("Source"), Domain: new(sourceDomain), Output: holder.Out,
			Node: []*pb.NodeProto{holder.encode()}, OpsetImport: []*pb.OperatorSetIdProto{opset("", exact.Opset)},
		}},
	}
}
