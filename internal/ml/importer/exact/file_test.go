package exact_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/sliceproof/sliceproof/internal/ml/importer"
	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx/pb"
	"github.com/sliceproof/sliceproof/internal/ml/importer/synth"
)

func exactForm(t *testing.T, source []byte) []byte {
	file, err := importer.Exact(source)
	must(t, err)
	return file
}

func parsed(t *testing.T, file []byte) *pb.ModelProto {
	m := new(pb.ModelProto)
	must(t, proto.Unmarshal(file, m))
	return m
}

// An approver runs the graph, and the importer compiles the source. Nobody may make those two models differ.
func TestAChangedExactFormIsRefused(t *testing.T) {
	file, otherSpec := exactForm(t, synth.Generate(synth.Demo)), synth.Demo
	otherSpec.Seed++
	other := parsed(t, exactForm(t, synth.Generate(otherSpec)))
	node := func(m *pb.ModelProto, op string) *pb.NodeProto {
		return m.Graph.Node[slices.IndexFunc(m.Graph.Node, func(n *pb.NodeProto) bool { return n.GetOpType() == op })]
	}
	for name, change := range map[string]func(m *pb.ModelProto){
		"another model's source": func(m *pb.ModelProto) { m.Functions = other.Functions },
		"another model's graph":  func(m *pb.ModelProto) { m.Graph = other.Graph },
		"an operator":            func(m *pb.ModelProto) { node(m, "Round").OpType = new("Floor") },
		"a node's domain":        func(m *pb.ModelProto) { node(m, "Round").Domain = m.Functions[0].Domain },
		"a constant":             func(m *pb.ModelProto) { m.Graph.Initializer[0].RawData[0]++ },
		"a constant given twice": func(m *pb.ModelProto) { m.Graph.Initializer = append(m.Graph.Initializer, m.Graph.Initializer[0]) },
		"a constant as an input": func(m *pb.ModelProto) {
			m.Graph.Input = append(m.Graph.Input, &pb.ValueInfoProto{Name: m.Graph.Initializer[0].Name})
		},
		"a declared shape":                   func(m *pb.ModelProto) { m.Graph.ValueInfo = m.Graph.Output },
		"the opset":                          func(m *pb.ModelProto) { m.OpsetImport[0].Version = proto.Int64(11) },
		"a function with an operator's name": func(m *pb.ModelProto) { m.Functions[0].Domain, m.Functions[0].Name = new(""), new("Round") },
		"a second function":                  func(m *pb.ModelProto) { m.Functions = append(m.Functions, other.Functions...) },
		"no source":                          func(m *pb.ModelProto) { m.Functions = nil },
		"a source that is cut off":           func(m *pb.ModelProto) { m.Functions[0].Node[0].Attribute[0].T.RawData = []byte{8} },
		"a source that is no tensor":         func(m *pb.ModelProto) { m.Functions[0].Node[0].Attribute[0].T = nil },
	} {
		m := parsed(t, file)
		change(m)
		changed, err := proto.Marshal(m)
		must(t, err)
		if model, err := importer.Import(changed); model != nil || !errors.Is(err, onnx.ErrChanged) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestAnExactFormNeedsItsMetadata(t *testing.T) {
	for want, metadata := range map[string][]*pb.StringStringEntryProto{
		"don't replace it":   nil,
		"upgrade sliceproof": {{Key: new(onnx.ExactKey), Value: new("2")}},
	} {
		m := parsed(t, exactForm(t, synth.Generate(synth.Demo)))
		m.MetadataProps = metadata
		changed, err := proto.Marshal(m)
		must(t, err)
		if _, err := importer.Import(changed); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestAnExactFormIsItsOwn(t *testing.T) {
	source := synth.Generate(synth.Demo)
	file := exactForm(t, source)
	if !onnx.NeedsExactForm(onnx.FileOf(source)) || onnx.NeedsExactForm(onnx.FileOf(file)) {
		t.Error("publish would advise an exact form for the wrong one of the two files")
	}
	if !bytes.Equal(exactForm(t, file), file) {
		t.Error("the exact form of an exact form is another file")
	}
}

// A cluster's limit on a file's size must take the exact form of nearly every file that it takes.
func TestWeightsAreStoredOnce(t *testing.T) {
	source := synth.Generate(synth.Sized(8e6, 4))
	if size := len(exactForm(t, source)); size > len(source)*11/10 {
		t.Errorf("a file of %d bytes has an exact form of %d", len(source), size)
	}
}

// These files never change. If this test fails, the importer or this package has changed what it makes of a source, and users'
// files would be refused. Give the new way a new version of onnx.ExactKey, and keep the old way for the files of the old version.
func TestStoredExactFormsStillOpen(t *testing.T) {
	paths, _ := filepath.Glob("testdata/*.onnx")
	if len(paths) == 0 {
		t.Fatal("there are no files")
	}
	for _, path := range paths {
		file, err := os.ReadFile(path)
		must(t, err)
		if _, err := importer.Import(file); err != nil {
			t.Errorf("%s: %v", path, err)
		}
	}
}
