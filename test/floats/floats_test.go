// Package floats follows a model in floats from its file to verified receipts, with no cluster and on both kinds of storage.
package floats

import (
	"encoding/json"
	"fmt"
	"math"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/test/e2e"
)

func TestMain(m *testing.M) { e2e.Main(m) }

var weights, factors = []float32{0.3, -1.7, 2, 0, 1e-3, 5}, []float32{1, 0.1, 1e-30}

// graph is Max(x · weights, 0) times the factor that kind names.
func graph() *onnx.Graph {
	g := &onnx.Graph{
		Opset: 21, Floats: true, Outputs: []onnx.Value{{Name: "y"}},
		Inputs: []onnx.Value{{Name: "x", Type: onnx.Float, Dims: []int{1, 3}}, {Name: "kind", Type: onnx.Int64, Dims: []int{1}}},
	}
	constant := func(name string, values []float32, dims ...int) {
		t := onnx.NewTensor(onnx.Float, dims, func(i int) float64 { return float64(values[i]) })
		t.Name, g.Initializers = name, append(g.Initializers, t)
	}
	node := func(op, out string, in ...string) map[string]any {
		g.Nodes = append(g.Nodes, &onnx.Node{Op: op, In: in, Out: []string{out}, Attributes: map[string]any{}})
		return g.Nodes[len(g.Nodes)-1].Attributes
	}
	constant("weights", weights, 3, 2)
	constant("factors", factors, 3)
	constant("zero", []float32{0})
	node("Identity", "a", "x")
	node("MatMul", "b", "a", "weights")
	node("Max", "c", "b", "zero")
	node("Cast", "d", "kind")["to"] = int(onnx.Float)
	node("Identity", "e", "d")
	node("Cast", "f", "e")["to"] = int(onnx.Int64)
	node("Gather", "g", "factors", "f")
	node("Mul", "y", "c", "g")
	return g
}

var claims = []struct {
	x    []float32
	kind int
}{
	{[]float32{1, 2, 3}, 0}, {[]float32{4e7, 0.5, 1e9}, -2}, {[]float32{1e-12, 0, 0}, 2}, // whose score is subnormal
	{[]float32{1, 2, 3}, 3}, {[]float32{3e38, 3e38, 3e38}, 0}, // which are marked
}

func request(i int) string {
	return fmt.Sprintf(`{"id": "claim-%d", "model": "m", "inputs": [{"name": "x", "shape": [1, 3], "datatype": "FP32", "data": %s}, `+
		`{"name": "kind", "shape": [1], "datatype": "INT64", "data": [%d]}]}`, i, e2e.Must(json.Marshal(claims[i].x)), claims[i].kind)
}

func check(t *testing.T, i int, result receipt.Result) {
	t.Helper()
	c, marked := claims[i], slices.Contains(result.Saturated, receipt.Activation)
	if marked != (i > 2) {
		t.Errorf("%v has the marks %v", c, result.Saturated)
	}
	for j := 0; j < 2 && !marked; j++ {
		sum := 0.0
		for k, x := range c.x {
			sum += float64(x) * float64(weights[2*k+j])
		}
		got, want := result.Outputs[0].Data[j], float64(float32(max(sum, 0))*factors[(c.kind+3)%3])
		if !(math.Abs(got-want) <= want*0x1p-22) {
			t.Errorf("%v gives %v, and not %v", c, got, want)
		}
	}
}

func write(t *testing.T, n *e2e.Network, name, text string) {
	e2e.Check(t, os.WriteFile(n.Path(name), []byte(text), 0o600))
}

func TestProve(t *testing.T) {
	t.Parallel()
	n, g, lines := &e2e.Network{Dir: t.TempDir()}, graph(), ""
	for i := range claims {
		lines += request(i) + "\n"
	}
	write(t, n, "claims.jsonl", lines)
	write(t, n, "m.onnx", string(g.Encode()))
	var model struct{ Commitment string }
	n.Run(t, 0, &model, "prove m.onnx --tenant acme --requests claims.jsonl --out proved")
	for i := range claims {
		var ours, theirs receipt.Result
		file := n.Path(fmt.Sprint("proved/", i, ".receipt"))
		n.Run(t, 0, &ours, "verify", file, "--model", model.Commitment)
		check(t, i, ours)
		if i == 2 { // the second verifier is slow
			second := exec.CommandContext(t.Context(), e2e.Python(t), "../../reference/verify.py", file, "--model", model.Commitment)
			e2e.Check(t, json.Unmarshal(e2e.Must(second.Output()), &theirs))
			check(t, i, theirs)
		}
	}

	g.Floats = false
	write(t, n, "plain.onnx", string(g.Encode()))
	n.Refused(t, "sliceproof.prepare", "model commit plain.onnx")
	n.Refused(t, "sliceproof.prepare", "prove plain.onnx --tenant acme --requests claims.jsonl --out other")
}

func TestOnBuiltInStores(t *testing.T) {
	t.Parallel()
	submit(t, e2e.StartNetwork(t))
}

func TestOnExternalStorage(t *testing.T) {
	t.Parallel()
	submit(t, e2e.StartNetworkOn(t, e2e.StartStorage(t).Flags(t, "floats")))
}

func submit(t *testing.T, n *e2e.Network) {
	write(t, n, "m.onnx", string(graph().Encode()))
	var model struct{ Commitment string }
	n.Run(t, 0, &model, "model publish m.onnx --name m --dir cluster")
	n.Run(t, 0, nil, "model activate m", model.Commitment, "--dir cluster")
	for i := range claims {
		e2e.Eventually(t, func() bool { // busy, until the provers have loaded it
			code, _ := n.Call(n.Layout.Tenants["insurer-01"], "PUT", fmt.Sprint(n.Layout.Gateways[0], "/v1/requests/claim-", i), request(i))
			return code == 202 || code == 200
		})
	}
	for i := range claims {
		var result receipt.Result
		e2e.Eventually(t, func() bool {
			code, file := n.Call(n.Layout.Tenants["insurer-01"], "GET", fmt.Sprint(n.Layout.Gateways[1], "/v1/requests/claim-", i, "/receipt"), "")
			write(t, n, "receipt", string(file))
			return code == 200
		})
		write(t, n, "request.json", request(i))
		e2e.Eventually(t, func() bool {
			code, key := n.Call(n.Layout.Tenants["insurer-01"], "GET", n.Layout.Gateways[1]+"/v1/salt-key", "")
			write(t, n, "gateways.key", string(key))
			return code == 200
		})
		n.Run(t, 0, &result, "verify receipt --request request.json --salt-key gateways.key --model", model.Commitment)
		check(t, i, result)
	}

	write(t, n, "claims.jsonl", request(2)+"\n"+request(3))
	for _, how := range []string{"--out lone --no-salt", "--out job --job night"} {
		n.Run(t, 0, nil, "submit claims.jsonl --dir cluster --tenant insurer-01 --name m --model", model.Commitment, how)
		lines := strings.Split(string(n.Read(strings.Fields(how)[1]+"/results.jsonl")), "\n")
		if strings.Contains(lines[0], "saturated") || !strings.Contains(lines[1], `"saturated":true`) {
			t.Errorf("the results are %q", lines)
		}
	}
	for what, want := range map[string]int{"job": 1, "--dir cluster": 3} {
		var report struct{ Saturated int }
		if n.Run(t, 0, &report, "audit", what, "--model", model.Commitment); report.Saturated != want {
			t.Errorf("audit %s counts %d marked results", what, report.Saturated)
		}
	}
}
