package importer

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx/pb"
)

// called returns a file in version 2 of floats, with its calls.
func called(graph func(g *testGraph) string) ([]byte, error) {
	g := testGraph{onnx.Graph{Once: true}}
	return Exact(g.file(g.cast(graph(&g), onnx.Float)))
}

func TestWhatAFileInVersion2OfFloatsMeans(t *testing.T) {
	type graph = func(g *testGraph) string
	sum := func(g *testGraph) string { return g.node("ReduceSum", g.proved(onnx.Float, 3), g.ints(1)) }
	inTheCard := func(op string) graph {
		return func(g *testGraph) string { return g.border(g.node(op, g.input(onnx.Float, 1, 1))) }
	}
	for name, c := range map[string]struct {
		graph graph
		x     []float64
		want  string
	}{
		"a cube root": {func(g *testGraph) string { return g.node("Pow", g.proved(onnx.Float, 1), g.float(1.0/3)) }, []float64{1000}, "[10.000001]."},
		"a sigmoid":   {func(g *testGraph) string { return g.node("Sigmoid", g.proved(onnx.Float, 2)) }, []float64{0, -100}, "[0.5 3.78350585e-44]."},
		"the floor of a Gelu's tail": {func(g *testGraph) string { return g.node("Floor", g.node("Gelu", g.proved(onnx.Float, 3))) },
			[]float64{-7.9, -14, -15}, "[-1 -1 0]."},
		"two biases": {func(g *testGraph) string {
			return g.node("Gemm", g.proved(onnx.Float, 1), g.floats([]int{1, 2}, 3, 0), g.floats([]int{2, 2}, 0.001, 0, -0x3p22, 5))
		}, []float64{0x1p22}, "[0.00100000005 5]."},
		"three biases": {func(g *testGraph) string {
			return g.node("Gemm", g.proved(onnx.Float, 1), g.floats([]int{1, 1}, 3), g.floats([]int{3, 1}, 1))
		}, nil, "a constant bias for each column"},
		"a tie":                        {sum, []float64{0x1p24, 1, 0}, "[16777216]."},
		"just above a tie":             {sum, []float64{0x1p24, 1, 0x1p-30}, "[16777218]."},
		"terms that cancel":            {sum, []float64{0x1p30, 0.3, -0x1p30}, "[0.300000012]."},
		"nothing but the dropped bits": {sum, []float64{0x1p70, 0.3, -0x1p70}, "marked."},
		"a sum that drops its axes": {func(g *testGraph) string {
			return g.with("ReduceSum", map[string]any{"keepdims": 0}, g.proved(onnx.Float, 3), g.ints(1))
		}, nil, "list its axes, and keep them"},
		"a logarithm in the card": {inTheCard("Log"), []float64{10}, "[2.30258512]."},
		"a sigmoid in the card":   {inTheCard("Sigmoid"), nil, "runtimes differ on its result"},
		"a function of a constant": {func(g *testGraph) string { return g.node("Add", g.proved(onnx.Float, 1), g.node("Exp", g.float(1))) },
			nil, "runtimes differ on its result"},
		"a function of a joined constant": {func(g *testGraph) string {
			return g.border(g.node("Exp", g.with("Concat", map[string]any{"axis": 1}, g.input(onnx.Float, 1, 1), g.floats([]int{1, 1}, 1))))
		}, nil, "a constant that was joined"},
		"a table of bytes": {func(g *testGraph) string {
			g.Floats = true
			return g.node("Exp", g.cast(g.input(onnx.Uint8, 1, 1), onnx.Float))
		}, nil, "has not been through the proof"},
		"a softmax after the proof": {func(g *testGraph) string { return g.node("Softmax", g.border(g.proved(onnx.Float, 2))) }, nil, "runtimes differ on its result"},
	} {
		t.Run(name, func(t *testing.T) {
			file, err := called(c.graph)
			got := ""
			if err != nil {
				got = err.Error()
			} else {
				got = floatOutcome(t, file, c.x)
			}
			if !strings.Contains(got, c.want) {
				t.Errorf("got %s\nwant %s", got, c.want)
			}
		})
	}
}

// Each change would have a runtime compute something else than the proof does.
func TestAFileInFloatsCannotSayTwoThings(t *testing.T) {
	file, err := called(func(g *testGraph) string {
		h := g.node("Gemm", g.proved(onnx.Float, 2), g.floats([]int{2, 2}, 1, -1, 0.5, 8), g.floats([]int{2}, 0.25, -1))
		return g.node("Neg", g.with("Gelu", map[string]any{"approximate": "none"}, g.node("Exp", h)))
	})
	if err != nil {
		t.Fatal(err)
	}
	if again, err := Exact(file); err != nil || !bytes.Equal(again, file) {
		t.Errorf("writing its calls again changes it: %v", err)
	}
	node := func(m *pb.ModelProto, op string) *pb.NodeProto {
		return m.Graph.Node[slices.IndexFunc(m.Graph.Node, func(n *pb.NodeProto) bool { return strings.HasPrefix(n.GetOpType(), op) })]
	}
	function := func(m *pb.ModelProto, op string) *pb.FunctionProto {
		return m.Functions[slices.IndexFunc(m.Functions, func(f *pb.FunctionProto) bool { return strings.HasPrefix(f.GetName(), op) })]
	}
	// copied adds the function of Exp under another name.
	copied := func(m *pb.ModelProto, name string) *pb.FunctionProto {
		f := proto.CloneOf(function(m, "Exp"))
		f.Name, m.Functions = &name, append(m.Functions, f)
		return f
	}
	for name, c := range map[string]struct {
		change func(m *pb.ModelProto)
		want   string
	}{
		"nothing":              {func(*pb.ModelProto) {}, ""},
		"a plain node":         {func(m *pb.ModelProto) { node(m, "Exp").Domain = nil }, onnx.ErrPlain.Error()},
		"a constant of a body": {func(m *pb.ModelProto) { function(m, "Exp").Node[0].Attribute[0].T.RawData[0]++ }, "was changed"},
		"a node of a body": {func(m *pb.ModelProto) {
			nodes := function(m, "Gemm").Node
			nodes[len(nodes)-2].OpType = new("Add")
		}, "was changed"},
		"a body's inputs":              {func(m *pb.ModelProto) { slices.Reverse(function(m, "Gemm").Input) }, "was changed"},
		"a body's opset":               {func(m *pb.ModelProto) { function(m, "Exp").OpsetImport[0].Version = new(int64(11)) }, "was changed"},
		"the file's opset":             {func(m *pb.ModelProto) { m.OpsetImport[0].Version = new(int64(20)) }, "must have the opset 21"},
		"a second body":                {func(m *pb.ModelProto) { copied(m, "Gelu") }, "defined twice"},
		"an overload":                  {func(m *pb.ModelProto) { node(m, "Exp").Overload = new("other") }, "an overload"},
		"a function in another domain": {func(m *pb.ModelProto) { copied(m, "Other").Domain = nil }, "not in the domain"},
		"the last Cast":                {func(m *pb.ModelProto) { m.Graph.Output[0].Name = &node(m, "Neg").Output[0] }, "an output of floats"},
		"an unused function":           {func(m *pb.ModelProto) { copied(m, "Other") }, "no output needs"},
		"a missing body":               {func(m *pb.ModelProto) { function(m, "Exp").Name = new("Unused") }, "no such operator"},
		"another window": {func(m *pb.ModelProto) {
			name := "Gemm_4_limbs_of_12_bits"
			function(m, "Gemm").Name, node(m, "Gemm").OpType = &name, &name
		}, "not the function for its operands"},
		"an attribute that the body ignores": {func(m *pb.ModelProto) { node(m, "Gelu").Attribute[0].S = []byte("tanh") }, "not the function for its operands"},
		"a call that nothing needs":          {func(m *pb.ModelProto) { node(m, "Neg").Domain = copied(m, "Neg").Domain }, "not the function for its operands"},
		"a name from inside a call": {func(m *pb.ModelProto) {
			m.Graph.Initializer = append(m.Graph.Initializer, &pb.TensorProto{Name: new("_inlfunc_Exp_t1")})
		}, "ONNX Runtime's own values"},
		"version 1": {func(m *pb.ModelProto) { m.MetadataProps[0].Value = new("1") }, "calls a local function"},
		"both versions": {func(m *pb.ModelProto) {
			m.MetadataProps = append(m.MetadataProps, &pb.StringStringEntryProto{Key: new(onnx.FloatsKey), Value: new("1")})
		}, "two versions"},
	} {
		m := new(pb.ModelProto)
		if err := proto.Unmarshal(file, m); err != nil {
			t.Fatal(err)
		}
		c.change(m)
		changed, _ := proto.Marshal(m)
		if _, err := Import(changed); (err == nil) != (c.want == "") || err != nil && (!strings.Contains(err.Error(), c.want) || errors.Is(err, ErrUnfit)) {
			t.Errorf("changing %s gave %v", name, err)
		}
	}
}

// Whatever a node is, a call in its place with another body is refused. A call of a Constant was once taken as that constant.
func TestNoNodeCanBeAHostileCall(t *testing.T) {
	file, err := called(func(g *testGraph) string {
		x := g.border(g.node("Log", g.input(onnx.Float, 1, 2)))
		h := g.node("Mul", x, g.with("Constant", map[string]any{"value_floats": []float32{2, 3}}))
		h = g.node("Reshape", g.node("MatMul", h, g.floats([]int{2, 2}, 1, 2, 3)), g.node("Shape", x))
		return g.node("Where", g.node("Less", h, x), g.node("Gather", g.floats([]int{3}, 1, 2), g.cast(h, onnx.Int64)), x)
	})
	m := new(pb.ModelProto)
	if err = errors.Join(err, proto.Unmarshal(file, m)); err != nil {
		t.Fatal(err)
	}
	if _, err := Import(file); err != nil {
		t.Fatal(err)
	}
	for i, n := range m.Graph.Node {
		for _, suffix := range []string{"", "_x"} {
			changed, f := proto.CloneOf(m), proto.CloneOf(m.Functions[0])
			f.Name, f.Node = new(n.GetOpType()+suffix), f.Node[1:]
			changed.Functions = append(slices.DeleteFunc(changed.Functions, func(other *pb.FunctionProto) bool { return other.GetName() == f.GetName() }), f)
			changed.Graph.Node[i].Domain, changed.Graph.Node[i].OpType = f.Domain, f.Name
			hostile, _ := proto.Marshal(changed)
			if m, _ := Import(hostile); m != nil {
				t.Errorf("a call of %s with another body is taken", f.GetName())
			}
		}
	}
}
