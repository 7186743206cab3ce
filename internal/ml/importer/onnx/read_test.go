package onnx

import (
	"bytes"
	"errors"
	"math"
	"os"
	"os/exec"
	"reflect"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx/pb"
)

type model = *pb.ModelProto

// sample computes y = LeakyRelu(x + w), for x and w of two floats.
func sample() model {
	w := NewTensor(Float, []int{2}, func(i int) float64 { return float64(i + 1) })
	w.Name = "w"
	g := &Graph{
		Opset:        17,
		Inputs:       []Value{{"x", Float, []int{Symbolic, 2}, []string{"N", ""}}},
		Outputs:      []Value{{Name: "y", Type: Float}},
		Initializers: []*Tensor{w},
		Nodes: []*Node{
			{Name: "add", Op: "Add", In: []string{"x", "w"}, Out: []string{"sum"}},
			{Name: "relu", Op: "LeakyRelu", In: []string{"sum"}, Out: []string{"y"}, Attributes: map[string]any{"alpha": float32(0.5)}},
		},
	}
	return must(parse(g.Encode()))
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func add(m model) *pb.NodeProto        { return m.Graph.Node[0] }
func relu(m model) *pb.NodeProto       { return m.Graph.Node[1] }
func weights(m model) *pb.TensorProto  { return m.Graph.Initializer[0] }
func alpha(m model) *pb.AttributeProto { return relu(m).Attribute[0] }

// splice adds bytes to the end of a message.
func splice(m proto.Message, b ...byte) { m.ProtoReflect().SetUnknown(b) }

func declare(m model, v Value) { m.Graph.ValueInfo = append(m.Graph.ValueInfo, v.encode()) }

func addNode(m model, n *Node) { m.Graph.Node = append(m.Graph.Node, n.encode()) }

func addOpset(m model, domain string, version int64) {
	m.OpsetImport = append(m.OpsetImport, &pb.OperatorSetIdProto{Domain: &domain, Version: &version})
}

// importSample is the least that an importer does, for graphs whose every value is like the sample's input.
func importSample(file []byte) (*Graph, error) {
	g, err := Read(file)
	if err != nil {
		return nil, err
	}
	f, err := NewInference(g)
	if err != nil {
		return nil, err
	}
	dims := []int{1, 2}
	for _, v := range g.Inputs {
		err = errors.Join(err, f.Input(v, dims))
	}
	for _, n := range g.Nodes {
		Attribute(n, "alpha", float32(0))
		err = errors.Join(err, f.Node(n, Value{Type: Float, Dims: dims}))
	}
	return g, errors.Join(err, f.Done())
}

func TestWhatCouldBeReadInTwoWaysIsRefused(t *testing.T) {
	for _, c := range []struct {
		want string
		edit func(m model)
	}{
		{"raw_data has the wrong wire type", func(m model) { weights(m).RawData = nil; splice(weights(m), 9<<3, 0) }},
		{"float_data has the wrong wire type", func(m model) { splice(weights(m), 4<<3, 7) }},
		{"NodeProto has the unknown field 15", func(m model) { splice(add(m), 15<<3, 0) }},
		{"longer than it needs to be", func(m model) { splice(weights(m), 0x80|1<<3, 0, 1) }},
		{"op_type is given twice", func(m model) { splice(add(m), 4<<3|2, 3, 'S', 'u', 'b') }},
		{"graph is given twice", func(m model) { splice(m, 7<<3|2, 0) }},
		{"dim_value is given twice", func(m model) { splice(m.Graph.Input[0].Type.GetTensorType().Shape.Dim[0], 1<<3, 5) }},
		{"data_location has the unknown value 2", func(m model) { splice(weights(m), 14<<3, 2) }},
		{"type has the unknown value 99", func(m model) { alpha(m).Type = pb.AttributeProto_AttributeType(99).Enum() }},
		{"data_type has the unknown value 4294967297", func(m model) {
			weights(m).DataType = nil
			splice(weights(m), protowire.AppendVarint([]byte{2 << 3}, 1<<32+1)...)
		}},
		{"ONNX Runtime's own format", func(m model) { m.ProducerName = new("ORTM") }},
		{"IR version is 99", func(m model) { m.IrVersion = proto.Int64(99) }},
		{"too many parts", func(m model) { splice(m.Graph, bytes.Repeat([]byte{13<<3 | 2, 0}, maxMessages)...) }},
		{"nests them too deeply", func(m model) {
			for range maxDepth {
				m.Graph.Input[0].Type = &pb.TypeProto{Value: &pb.TypeProto_OptionalType{OptionalType: &pb.TypeProto_Optional{ElemType: m.Graph.Input[0].Type}}}
			}
		}},

		{"data in two fields", func(m model) { weights(m).FloatData = []float32{3, 4} }},
		{"not its type's", func(m model) { weights(m).RawData, weights(m).Int32Data = nil, []int32{3, 4} }},
		{"don't fit its shape", func(m model) { weights(m).Dims = []int64{3} }},
		{"negative or too large", func(m model) { weights(m).Dims = []int64{-1, -2} }},
		{"negative or too large", func(m model) { weights(m).Dims, weights(m).RawData = []int64{0, 1 << 40}, nil }},
		{"in segments", func(m model) { weights(m).Segment = &pb.TensorProto_Segment{} }},
		{"is type 77", func(m model) { weights(m).DataType = proto.Int32(77) }},
		{"outside its type", func(m model) {
			weights(m).DataType, weights(m).RawData, weights(m).Int32Data = new(int32(Int8)), nil, []int32{1, 200}
		}},
		{"outside its type", func(m model) { weights(m).DataType, weights(m).RawData = new(int32(Bool)), []byte{1, 2} }},
		{"stored in another file", func(m model) { weights(m).DataLocation = pb.TensorProto_EXTERNAL.Enum() }},

		{"sparse initializers", func(m model) { m.Graph.SparseInitializer = []*pb.SparseTensorProto{{Values: weights(m)}} }},
		{`"w" is defined twice`, func(m model) { m.Graph.Initializer = append(m.Graph.Initializer, weights(m)) }},
		{`"w" is defined twice`, func(m model) { addNode(m, &Node{Op: "Dead", Out: []string{"w"}}) }},
		{`"x" is defined twice`, func(m model) { m.Graph.Input = append(m.Graph.Input, m.Graph.Input[0]) }},
		{"listed twice", func(m model) { m.Graph.Output = append(m.Graph.Output, m.Graph.Output[0]) }},
		{"two nodes are named", func(m model) { add(m).Name = relu(m).Name }},
		{"has no name", func(m model) { weights(m).Name = nil }},
		{`nothing defines "ghost"`, func(m model) { add(m).Input[1] = "ghost" }},
		{"depends on itself", func(m model) { add(m).Input[1] = "y" }},
		{"has 2 values", func(m model) {
			m.Graph.Initializer = nil
			addNode(m, &Node{Op: "Constant", Out: []string{"w"}, Attributes: map[string]any{"value_float": float32(1), "value_int": 2}})
		}},
		{"salt is empty, or given twice", func(m model) {
			m.MetadataProps = slices.Repeat([]*pb.StringStringEntryProto{{Key: new(SaltKey), Value: new("00")}}, 2)
		}},

		{"has the name of an operator", func(m model) { m.Functions = []*pb.FunctionProto{{Name: new("Identity")}} }},
		{"calls a local function", func(m model) {
			add(m).Domain = new("mine")
			m.Functions = []*pb.FunctionProto{{Name: new("Add"), Domain: new("mine")}}
		}},
		{"calls an overload", func(m model) { add(m).Overload = new("other") }},
		{`no such operator in the domain "com.microsoft"`, func(m model) { add(m).Domain = new(Microsoft) }},
		{"no such operator in opset 17", func(m model) { relu(m).OpType = new("Mish") }},
		{"is too new", func(m model) { m.OpsetImport[0].Version = proto.Int64(1<<32 + 9) }},
		{"both opset 9 and opset 17", func(m model) { addOpset(m, "ai.onnx", 9) }},
		{"wrong inputs", func(m model) { add(m).Input[1] = "" }},
		{"wrong outputs", func(m model) { add(m).Output = []string{"sum", "more"} }},
		{`no attribute "alpha"`, func(m model) { add(m).Attribute = relu(m).Attribute }},
		{"alpha is given twice", func(m model) { relu(m).Attribute = append(relu(m).Attribute, alpha(m)) }},
		{"alpha is INT, and must be FLOAT", func(m model) { relu(m).Attribute[0] = encodeAttribute("alpha", 1) }},
		{"alpha has data in a field that is not its type's", func(m model) { alpha(m).I = proto.Int64(1) }},
		{"alpha refers to another", func(m model) { alpha(m).RefAttrName = new("beta") }},
		{"lacks the attribute axis", func(m model) { add(m).OpType = new("Concat") }},
		{"transB must be 0 or 1", func(m model) {
			add(m).OpType, add(m).Attribute = new("Gemm"), []*pb.AttributeProto{encodeAttribute("transB", 2)}
		}},
		{"its axes are negative", func(m model) {
			m.OpsetImport[0].Version = proto.Int64(10)
			relu(m).OpType, relu(m).Attribute[0] = new("Unsqueeze"), encodeAttribute("axes", []int{-1})
		}},
		{"its attribute gamma is not supported", func(m model) { relu(m).OpType, alpha(m).Name = new("Selu"), new("gamma") }},

		{"must be float32 like the others", func(m model) { weights(m).DataType = new(int32(Int32)) }},
		{"doesn't allow there", func(m model) { add(m).OpType = new("And") }},
		{`"sum" with the shape [1 3], but it has [1 2]`, func(m model) { declare(m, Value{"sum", Float, []int{1, 3}, nil}) }},
		{`"sum" with the shape []`, func(m model) { declare(m, Value{"sum", Float, []int{}, nil}) }},
		{`"sum" with the shape [? "N"]`, func(m model) { declare(m, Value{"sum", Float, []int{Symbolic, Symbolic}, []string{"", "N"}}) }},
		{`"x" with the shape [4 2]`, func(m model) { declare(m, Value{"x", Float, []int{4, 2}, nil}) }},
		{`"w" with the shape [7]`, func(m model) { m.Graph.Input = append(m.Graph.Input, Value{"w", Float, []int{7}, nil}.encode()) }},
		{`"y" as int8`, func(m model) { m.Graph.Output[0] = Value{Name: "y", Type: Int8}.encode() }},
		{"an optional output", func(m model) {
			relu(m).OpType, relu(m).Attribute, relu(m).Output = new("Dropout"), nil, []string{"kept", "y"}
		}},
	} {
		m := sample()
		c.edit(m)
		_, err := importSample(must(proto.Marshal(m)))
		if err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("got %v\nwant %s", err, c.want)
		}
	}
}

func TestTheOdditiesOfPublishedFilesChangeNothing(t *testing.T) {
	for name, edit := range map[string]func(m model){
		"no default opset":         func(m model) { m.OpsetImport = nil; addOpset(m, ML, 1) },
		"an old opset":             func(m model) { m.IrVersion, m.OpsetImport[0].Version = proto.Int64(3), proto.Int64(7) },
		"ai.onnx":                  func(m model) { m.OpsetImport[0].Domain, add(m).Domain = new("ai.onnx"), new("ai.onnx") },
		"repeated, unused imports": func(m model) { addOpset(m, "", 16); addOpset(m, "org.other", 3); addOpset(m, ML, 1000) },
		"weights among the inputs": func(m model) { m.Graph.Input = append(m.Graph.Input, Value{"w", Float, []int{2}, nil}.encode()) },
		"listed data":              func(m model) { weights(m).RawData, weights(m).FloatData = nil, []float32{1, 2} },
		"nodes out of order":       func(m model) { slices.Reverse(m.Graph.Node) },
		"a negative dimension":     func(m model) { declare(m, Value{"sum", Float, []int{-7, 2}, nil}) },
		"a Constant node": func(m model) {
			m.Graph.Initializer = nil
			addNode(m, &Node{Op: "Constant", Out: []string{"w"}, Attributes: map[string]any{"value_floats": []float32{1, 2}}})
		},
		"dead parts": func(m model) {
			addNode(m, &Node{Op: "Unknown", Domain: "mine", In: []string{"junk"}, Out: []string{"dead"}})
			declare(m, Value{"dead", Bool, []int{9}, nil})
			m.Graph.Initializer = append(m.Graph.Initializer, &pb.TensorProto{Name: new("junk")})
			m.Functions = []*pb.FunctionProto{{Name: new("Unknown"), Domain: new("mine")}}
		},
		"documentation": func(m model) {
			m.DocString, add(m).DocString = new("\xff"), new("adds")
			m.MetadataProps = []*pb.StringStringEntryProto{{Key: new("author")}}
		},
	} {
		m := sample()
		edit(m)
		g, err := importSample(must(proto.Marshal(m)))
		if err != nil {
			t.Errorf("%s: %v", name, err)
			continue
		}
		want := must(importSample(must(proto.Marshal(sample()))))
		g.Opset, g.Declared = want.Opset, nil
		if !bytes.Equal(g.Encode(), want.Encode()) {
			t.Errorf("%s gave another graph", name)
		}
	}
}

// Exporters of trees import only the ML domain, and end in ZipMap.
func TestAClassifierOfTreesIsRead(t *testing.T) {
	labels := []int64{0, 1 << 40}
	m := must(parse((&Graph{
		Salt:    "5a17",
		Inputs:  []Value{{"x", Float, []int{Symbolic, 2}, nil}},
		Outputs: []Value{{"label", Int64, []int{Symbolic}, nil}, {Name: "scores"}},
		Nodes: []*Node{
			{Op: "TreeEnsembleClassifier", Domain: ML, In: []string{"x"}, Out: []string{"label", "p"}, Attributes: map[string]any{
				"nodes_modes": []string{"LEAF"}, "classlabels_int64s": labels, "post_transform": "LOGISTIC",
			}},
			{Op: "ZipMap", Domain: ML, In: []string{"p"}, Out: []string{"scores"}},
		},
	}).Encode()))
	m.OpsetImport = nil
	addOpset(m, ML, 2)
	maps := &pb.TypeProto_Sequence{ElemType: &pb.TypeProto{Value: &pb.TypeProto_MapType{MapType: &pb.TypeProto_Map{}}}}
	m.Graph.Output[1].Type = &pb.TypeProto{Value: &pb.TypeProto_SequenceType{SequenceType: maps}}

	g := must(Read(must(proto.Marshal(m))))
	trees := g.Nodes[0]
	if g.Salt != "5a17" || trees.Version != 1 || g.Outputs[1].Type != Maps ||
		!slices.Equal(Attribute(trees, "classlabels_int64s", []int64(nil)), labels) ||
		Attribute(trees, "classlabels_int64s", []int(nil))[1] != math.MaxInt32 ||
		Attribute(trees, "nodes_modes", []string(nil))[0] != "LEAF" ||
		Attribute(trees, "post_transform", 7) != 7 || !slices.Equal(trees.Unread(), []string{"post_transform"}) {
		t.Fatalf("got %+v, with %+v", g, trees)
	}
	trees.Ignore("post_transform")
	f := must(NewInference(g))
	err := errors.Join(
		f.Input(g.Inputs[0], []int{1, 2}),
		f.Node(trees, Value{Type: Int64, Dims: []int{1}}, Value{Type: Float, Dims: []int{1, 2}}),
		f.Node(g.Nodes[1], Value{Type: Maps}),
		f.Done())
	if err != nil {
		t.Error(err)
	}
}

func TestEveryTypeOfConstant(t *testing.T) {
	for typ, c := range map[Type]struct {
		p    *pb.TensorProto
		want []float64
	}{
		Float:    {&pb.TensorProto{FloatData: []float32{-1.5, 2}}, []float64{-1.5, 2}},
		Double:   {&pb.TensorProto{DoubleData: []float64{0.1}}, []float64{0.1}},
		Float16:  {&pb.TensorProto{Int32Data: []int32{0xc100, 1}}, []float64{-2.5, 0x1p-24}},
		BFloat16: {&pb.TensorProto{Int32Data: []int32{0xc020}}, []float64{-2.5}},
		Bool:     {&pb.TensorProto{Int32Data: []int32{1, 0}}, []float64{1, 0}},
		Int2:     {&pb.TensorProto{RawData: []byte{0b00_11_10_01, 1}}, []float64{1, -2, -1, 0, 1}},
		Uint2:    {&pb.TensorProto{Int32Data: []int32{0b11_10_01}}, []float64{1, 2, 3}},
		Int4:     {&pb.TensorProto{Int32Data: []int32{0x87, 0x0f}}, []float64{7, -8, -1}},
		Uint4:    {&pb.TensorProto{RawData: []byte{0xf1}}, []float64{1, 15}},
		Int8:     {&pb.TensorProto{Int32Data: []int32{-128}}, []float64{-128}},
		Uint8:    {&pb.TensorProto{Int32Data: []int32{255}}, []float64{255}},
		Int16:    {&pb.TensorProto{Int32Data: []int32{-300}}, []float64{-300}},
		Uint16:   {&pb.TensorProto{Int32Data: []int32{65535}}, []float64{65535}},
		Int32:    {&pb.TensorProto{Int32Data: []int32{math.MinInt32}}, []float64{-0x1p31}},
		Uint32:   {&pb.TensorProto{Uint64Data: []uint64{1 << 31}}, []float64{0x1p31}},
		Int64:    {&pb.TensorProto{Int64Data: []int64{math.MinInt64}}, []float64{-0x1p63}},
		Uint64:   {&pb.TensorProto{Uint64Data: []uint64{1 << 63}}, []float64{0x1p63}},
		String:   {&pb.TensorProto{StringData: [][]byte{{}, []byte("é")}}, make([]float64, 2)},
	} {
		c.p.DataType, c.p.Dims = new(int32(typ)), []int64{int64(len(c.want))}
		got := must(readTensor(c.p, nil))
		for i, want := range c.want {
			if typ == String && got.Strings[i] != string(c.p.StringData[i]) || typ != String && got.At(i) != want {
				t.Errorf("element %d of %+v is wrong", i, got)
			}
		}
		if !reflect.DeepEqual(must(readTensor(got.encode(), nil)), got) {
			t.Errorf("%v changes when it is written and read again", typ)
		}
	}
}

func TestTheSignaturesAreONNXRuntimes(t *testing.T) {
	python := os.Getenv("SLICEPROOF_PYTHON")
	if python == "" {
		t.Skip("needs SLICEPROOF_PYTHON, a Python with requirements-test.txt, which make test provides")
	}
	if !bytes.Equal(must(exec.Command(python, "-B", "generate.py", "--operators").Output()), operatorsJSON) {
		t.Error("operators.json is out of date: run generate.py")
	}
}

func FuzzRead(f *testing.F) {
	f.Add(must(proto.Marshal(sample())))
	f.Fuzz(func(t *testing.T, file []byte) {
		g, err := importSample(file)
		if err != nil {
			return
		}
		for _, c := range g.Initializers {
			if len(c.Data)+len(c.Strings) != c.Len()*max(1, c.Type.Size()) {
				t.Errorf("%+v doesn't fit its shape", c)
			}
		}
	})
}
