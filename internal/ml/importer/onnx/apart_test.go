package onnx

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// adding returns a graph that adds its input to some constants of bytes.
func adding(constants ...File) *Graph {
	g := &Graph{Opset: 18, Inputs: []Value{{Name: "x"}}, Outputs: []Value{{Name: "y"}}, Nodes: []*Node{{Op: "Sum", In: []string{"x"}, Out: []string{"y"}}}}
	for i, data := range constants {
		t := NewTensorApart(Uint8, []int{int(data.Size())}, data)
		t.Name = string(rune('a' + i))
		g.Initializers, g.Nodes[0].In = append(g.Initializers, t), append(g.Nodes[0].In, t.Name)
	}
	return g
}

// counting has the low byte of each offset, plus its own value.
type counting byte

func (c counting) ReadAt(to []byte, offset int64) (int, error) {
	for i := range to {
		to[i] = byte(offset) + byte(i) + byte(c)
	}
	return len(to), nil
}

func counted(first counting, size int64) File { return io.NewSectionReader(first, 0, size) }

func mixed() []byte {
	return adding(counted(1, leastApart), counted(2, 5), counted(3, 0), counted(4, leastApart-1), counted(5, 3*leastApart+1)).Encode()
}

func TestAnOutlineLacksOnlyTheLargeData(t *testing.T) {
	file := mixed()
	if whole := must(parse(file)); !bytes.Equal(must(proto.Marshal(whole)), file) || len(whole.Graph.Initializer[4].RawData) != 3*leastApart+1 {
		t.Fatal("the file is not what protobuf would write")
	}
	m, size, err := parseOutline(FileOf(file), maxFile)
	if err != nil || len(m.apart) != 2 || size > leastApart+200 || !bytes.Equal(must(ReadAll(must(m.file()))), file) {
		t.Fatalf("an outline of %d bytes doesn't give the file back: %v", size, err)
	}
	if _, _, err := parseOutline(FileOf(file), size-1); err != ErrNoRoom {
		t.Errorf("with too little room: %v", err)
	}
}

// checkOutline requires that bytes mean the same with and without an outline.
func checkOutline(t *testing.T, file []byte) {
	whole, want := parse(file)
	m, _, err := parseOutline(FileOf(file), maxFile)
	if (err == nil) != (want == nil) && !bytes.Contains(file, []byte("ORTM")) {
		t.Fatalf("got %v, want %v", err, want)
	} else if err != nil {
		return
	}
	for tensor, data := range m.apart {
		tensor.RawData = must(ReadAll(data))
	}
	if !proto.Equal(m.ModelProto, whole) {
		t.Fatal("the outline is of another message")
	}
}

func TestADamagedFileMeansTheSameInOutline(t *testing.T) {
	file := adding(counted(1, leastApart), counted(2, 5)).Encode()
	data := bytes.Index(file, []byte{1, 2, 3, 4, 5})
	for at := range file {
		if at > data+4 && at < data+leastApart-4 {
			continue
		}
		checkOutline(t, file[:at])
		for bit := range 8 {
			file[at] ^= 1 << bit
			checkOutline(t, file)
			file[at] ^= 1 << bit
		}
	}
}

func TestLargeDataThatIsGivenTwiceIsRefused(t *testing.T) {
	field := func(number protowire.Number, content ...[]byte) []byte {
		return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), slices.Concat(content...))
	}
	large := field(toData[2], make([]byte, leastApart))
	for _, other := range [][]byte{large, field(toData[2])} {
		if _, _, err := parseOutline(FileOf(field(toData[0], field(toData[1], large, other))), maxFile); err == nil || !strings.Contains(err.Error(), "given twice") {
			t.Error(err)
		}
	}
}

func FuzzOutline(f *testing.F) {
	f.Add(mixed())
	f.Fuzz(checkOutline)
}

// metered counts the bytes that are read.
type metered struct {
	File
	read int
}

func (m *metered) ReadAt(to []byte, offset int64) (int, error) {
	m.read += len(to)
	return m.File.ReadAt(to, offset)
}

func TestAFileOverProtobufsLimitIsReadWithoutItsData(t *testing.T) {
	const each = 1<<30 + 1
	file := &metered{File: adding(counted(1, each), counted(2, each), counted(3, leastApart), counted(4, each), counted(5, each)).File()}
	g := must(ReadOutline(io.NewSectionReader(file, 0, file.Size()), 1<<10))
	if file.read > 1<<20 || !bytes.Equal(must(g.Initializers[2].Loaded()).Data, must(ReadAll(counted(3, leastApart)))) {
		t.Errorf("it read %d bytes, or the wrong ones", file.read)
	}
	graph, data, err := Separate(file.File, "data")
	if err != nil || graph.Size() > 1<<10 || data.Size() != 4*(1<<30+pageSize)+leastApart {
		t.Errorf("it is not saved as an outline and its data: %v", err)
	}
	if _, err := ReadOutline(io.NewSectionReader(file, 0, file.Size()-100), maxFile); !errors.Is(err, ErrMalformed) {
		t.Errorf("cut off: %v", err)
	}
}

func TestExternalDataGivesTheSameModel(t *testing.T) {
	if _, data, _ := Separate(FileOf(mixed()), "data"); data != nil {
		t.Error("a model that fits in one file got two")
	}
	graph, data, err := separate(FileOf(mixed()), "data")
	dir := t.TempDir()
	path := filepath.Join(dir, "model.onnx")
	if err := errors.Join(err, os.WriteFile(path, must(ReadAll(graph)), 0o600), os.WriteFile(filepath.Join(dir, "data"), must(ReadAll(data)), 0o600)); err != nil {
		t.Fatal(err)
	}
	opened := must(Open(path))
	defer opened.Close()
	if !bytes.Equal(must(ReadAll(opened.File)), mixed()) || !reflect.DeepEqual(must(Read(must(Load(path)))).Initializers, must(Read(mixed())).Initializers) {
		t.Error("the model has changed")
	}
	g := must(ReadOutline(opened.File, maxFile))
	os.Truncate(filepath.Join(dir, "data"), leastApart+9)
	if err := g.LoadAll(); err == nil || !strings.Contains(err.Error(), `tensor "e" can't be read`) {
		t.Errorf("after its data was cut short: %v", err)
	}
}
