package examples

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/tool/load"
	"github.com/sliceproof/sliceproof/internal/tool/rig"
	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/test/e2e"
)

// garages is enough that the number of one takes two codes.
const garages = 150

// labelledClaims is a CSV in which fraud follows the fault, the garage and the age.
func labelledClaims() []byte {
	r := rand.New(rand.NewPCG(1, 2))
	csv := []byte("PolicyNumber,Fault,Age,Garage,Deductible,FraudFound_P\n")
	for row := range 3000 {
		fault, age, garage, fraud := r.IntN(2), 18+r.IntN(60), row%garages, 0
		if odds := 3*float64(fault) - float64(age)/10 + float64(garage%2) - 1.5; r.Float64() < 1/(1+math.Exp(-odds)) {
			fraud = 1
		}
		csv = fmt.Appendf(csv, "%d,%s,%d,garage %d,%d,%d\n", row, []string{"Third Party", "Policy Holder"}[fault], age, garage, 100*r.IntN(8), fraud)
	}
	return csv
}

// TestFraudExample runs examples/fraud, and then calls its model, which has embedding
// tables, in every way that there is.
func TestFraudExample(t *testing.T) {
	python := e2e.Python(t)
	t.Parallel()
	n := &e2e.Network{Dir: t.TempDir(), HTTP: &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}}
	execute := func(program string, args ...string) string {
		t.Helper()
		cmd := exec.CommandContext(t.Context(), program, args...)
		cmd.Env = append(os.Environ(), "SLICEPROOF="+e2e.Binary(), "SLICEPROOF_BIN="+e2e.Binary(), "PYTHONPATH="+e2e.Must(filepath.Abs("../../python/src")))
		out, err := cmd.CombinedOutput()
		if err != nil {
			t.Fatalf("%v\n%s", err, out)
		}
		return string(out)
	}
	e2e.Check(t, os.WriteFile(n.Path("claims.csv"), labelledClaims(), 0o600))
	transcript := execute("../../examples/fraud/run.sh", n.Path("claims.csv"), n.Dir)
	var accuracy, precision, area float64
	_, measures, _ := strings.Cut(transcript, "\nquantized")
	fmt.Sscanf(measures, "%f%% %f %f", &accuracy, &precision, &area)
	if area < 0.8 || !strings.HasSuffix(transcript, "600 of 600 scores equal ONNX Runtime's\n") {
		t.Fatalf("the model learned too little, or its scores are not all there:\n%s", transcript)
	}

	n.Rig = &rig.Rig{Layout: e2e.Must(deploy.Load(n.Path("cluster"))), ProverCores: 2}
	t.Cleanup(func() { e2e.Check(t, n.Close()) })
	for _, node := range n.Layout.Nodes {
		e2e.Check(t, n.Start(node.Name))
	}
	n.AwaitProvers(t, 2)

	var first struct {
		Model   receipt.Digest `json:"model_commitment"`
		ID      string
		Outputs []receipt.Tensor
	}
	e2e.Check(t, json.NewDecoder(bytes.NewReader(n.Read("verified/results.jsonl"))).Decode(&first))
	_, rest, _ := bytes.Cut(n.Read("claims.jsonl"), fmt.Appendf(nil, "%q, ", first.ID))
	line, _, _ := bytes.Cut(rest, []byte("\n"))
	request := e2e.Must(receipt.ParseRequest(append([]byte(`{"id": "again", "model": "fraud", `), line...)))
	garage := &request.Inputs[0].Data[1]

	// A negative index counts from the end.
	*garage -= garages
	tenant := e2e.Must(client.New(client.Config{Gateways: n.Layout.Gateways, Tenant: "insurer-01", Token: n.Layout.Tenants["insurer-01"], Pinned: client.Pins{"fraud": {first.Model}}}))
	defer tenant.Close()
	if got, want := e2e.Must(tenant.Score(t.Context(), request)).Outputs[0].Data[0], first.Outputs[0].Data[0]; got != want {
		t.Errorf("the index %v gave %v, want %v", *garage, got, want)
	}

	request.ID = "refused"
	for index, want := range map[float64]string{garages: "out of range", -garages - 1: "out of range", 1 << 40: "out of range", 0.5: "does not fit INT64"} {
		*garage = index
		if answer := n.Request(t, 0, 400, "PUT", request.ID, string(e2e.Must(request.MarshalJSON()))); !bytes.Contains(answer, []byte(want)) {
			t.Errorf("the index %v gave %s", index, answer)
		}
	}
	n.Request(t, 0, 404, "GET", request.ID, "")

	execute(python, "-B", "testdata/embeddings.py", n.Dir, first.Model.String())

	var report load.Report
	if n.Run(t, 0, &report, "load model.onnx --name fraud --dir cluster --rate 50 --count 50"); report.Verified != 50 {
		t.Errorf("load: %+v", report)
	}
}
