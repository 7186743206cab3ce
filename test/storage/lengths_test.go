package storage

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/importer"
	"github.com/sliceproof/sliceproof/internal/ml/importer/synth"
	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/report"
	"github.com/sliceproof/sliceproof/internal/tool/audit"
	"github.com/sliceproof/sliceproof/internal/tool/load"
	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/test/e2e"
)

// A varying is a cluster whose model takes claims of 1 to 12 lines.
type varying struct {
	encrypted
	random   *rand.Rand
	versions map[string]*model.Model // by commitment
	sent     map[string]*receipt.Request
}

func TestOneVersionTakesEveryLength(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"builtin", "external"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			v := &varying{startEmpty(t, kind), rand.New(rand.NewPCG(1, 2)), map[string]*model.Model{}, map[string]*receipt.Request{}}
			v.model = v.publishLines(t, "--activate", 2, 5, 12)
			v.checkEachClass(t)
			v.checkInference(t)
			v.checkTable(t)
			v.checkOpenWorkOutlastsItsScheduler(t)
			v.checkRollout(t)
			v.checkTransformer(t)
			v.checkErasureAndRestore(t)
		})
	}
}

func (v *varying) publishLines(t *testing.T, flags string, lengths ...int) string {
	return v.publishFile(t, synth.Lines(uint64(len(v.versions)), 2, lengths...), "--name fraud --slices 2 "+flags)
}

func (v *varying) publishFile(t *testing.T, source []byte, flags string) string {
	name, file := fmt.Sprint("v", len(v.versions), ".onnx"), e2e.Must(importer.Exact(source))
	e2e.Check(t, os.WriteFile(v.Path(name), file, 0o600))
	var published struct{ Commitment string }
	v.Run(t, 0, &published, "model publish", name, "--dir cluster", flags)
	v.versions[published.Commitment] = e2e.Must(importer.Import(file))
	return published.Commitment
}

func (v *varying) draw(lines int) *receipt.Request {
	input := func(name, datatype string, shape ...int) receipt.Tensor {
		x := receipt.Tensor{Name: name, Datatype: datatype, Shape: shape}
		for range (receipt.Port{Shape: shape}).Width() {
			x.Data = append(x.Data, float64(v.random.IntN(synth.LineKinds)))
		}
		return x
	}
	return &receipt.Request{Model: "fraud", Salt: []byte("salt"), Inputs: []receipt.Tensor{
		input("kind", "INT64", 1, lines), input("amounts", "FP32", 1, lines, synth.LineAmounts), input("claim", "FP32", 1, synth.ClaimValues),
	}}
}

func (v *varying) send(t *testing.T, id string, r *receipt.Request, want int, query string) []byte {
	t.Helper()
	v.sent[id] = r
	return v.answer(t, "insurer-01", want, "PUT", "requests/"+id+query, string(e2e.Must(r.MarshalJSON())))
}

// result verifies a request's receipt, and compares it with the run of the version that it names.
func (v *varying) result(t *testing.T, id string) *receipt.Result {
	t.Helper()
	v.answer(t, "insurer-01", 200, "GET", "requests/"+id+"?wait=60", "")
	file := v.answer(t, "insurer-01", 200, "GET", "requests/"+id+"/receipt", "")
	result, err := receipt.Verify(file, receipt.Expect{Model: e2e.Must(receipt.NamedModel(file)), ID: id, Request: v.sent[id]})
	e2e.Check(t, err)
	m := v.versions[result.Model.String()]
	card := receipt.PortsCard(m.Inputs, m.Outputs)
	codes := e2e.Must(card.Quantize(v.sent[id])).Codes
	if want := card.Dequantize(m.Run([][]byte{codes})[0]); fmt.Sprint(result.Outputs) != fmt.Sprint(want) || result.Length < card.LengthOf(len(codes)) {
		t.Errorf("%s has %v in the class %d, and the model gives %v in %d", id, result.Outputs, result.Length, want, card.LengthOf(len(codes)))
	}
	return result
}

// Each request is alone, so that none joins a longer one's batch.
func (v *varying) checkEachClass(t *testing.T) {
	short := v.draw(2)
	var first *receipt.Result
	for least, class := range map[int]int{0: 2, 3: 5, 500: 12} {
		r, id := *short, fmt.Sprint("least-", least)
		r.LeastLength = least
		v.send(t, id, &r, 200, "?wait=60")
		got := v.result(t, id)
		if first == nil {
			first = got
		}
		if got.Length != class || got.InputCommitment != first.InputCommitment || fmt.Sprint(got.Outputs) != fmt.Sprint(first.Outputs) {
			t.Errorf("asked for %d it gives %+v, and otherwise %+v", least, got, first)
		}
	}
	v.send(t, "least-500", short, 200, "") // The least length is no part of a request's identity.
	if answer := v.send(t, "long", v.draw(13), 400, ""); !bytes.Contains(answer, []byte("its length is 13, and the model takes 1 to 12")) {
		t.Errorf("a long request gets %s", answer)
	}
	delete(v.sent, "long")
}

func (v *varying) checkInference(t *testing.T) {
	call := func(method, path, body string) []byte {
		code, answer := v.Call(v.Layout.Tenants["insurer-01"], method, v.Layout.Gateways[0]+"/v2/models/fraud"+path, body)
		if code != 200 {
			t.Fatalf("%s: %d %s", path, code, answer)
		}
		return answer
	}
	if metadata := call("GET", "", ""); !bytes.Contains(metadata, []byte(`"shape":[-1,-1,2]`)) {
		t.Errorf("the metadata is %s", metadata)
	}
	rows := []*receipt.Request{v.draw(1), v.draw(1)}
	both := &receipt.Request{ID: "rows", Salt: rows[0].Salt, LeastLength: 4}
	for i, x := range rows[0].Inputs {
		x.Shape, x.Data = append([]int{2}, x.Shape[1:]...), slices.Concat(x.Data, rows[1].Inputs[i].Data)
		both.Inputs = append(both.Inputs, x)
	}
	call("POST", "/infer", string(e2e.Must(both.MarshalJSON())))
	v.sent["rows.0"], v.sent["rows.1"] = rows[0], rows[1]
	if got := v.result(t, "rows.1"); got.Length != 5 {
		t.Errorf("a row is proved in the class %d", got.Length)
	}
}

// A job has lines of every length, and a liar is among the provers.
func (v *varying) checkTable(t *testing.T) {
	e2e.Check(t, v.Kill("prover-1"))
	e2e.Check(t, v.Start("prover-1", "--faults", "lie=1"))
	table := "id;kind;amounts;claim_0;claim_1;claim_2\n"
	for i := range 60 {
		in := v.draw(1 + i%12).Inputs
		table += fmt.Sprintf("line-%d;%v;%v;%s\n", i, in[0].Data, slices.Collect(slices.Chunk(in[1].Data, 2)), strings.ReplaceAll(strings.Trim(fmt.Sprint(in[2].Data), "[]"), " ", ";"))
	}
	e2e.Check(t, os.WriteFile(v.Path("lines.csv"), []byte(table), 0o600))
	for job, flags := range map[string]string{"day": "", "night": "--service-class bulk --least-length 5"} {
		v.Run(t, 0, nil, "submit lines.csv --columns-in-order --name fraud --tenant insurer-02 --dir cluster --model", v.model, "--job", job, "--out", job, flags)
		var audited audit.Report
		if v.Run(t, 0, &audited, "audit", job, "--claims lines.csv --salt-key", os.Getenv("SLICEPROOF_SALT_KEY"), "--model", v.model); audited.Claims.Tied != 60 {
			t.Errorf("the audit of %s says %+v", job, audited)
		}
	}
	v.Run(t, 0, nil, "extract night line-0 --out line.receipt")
	if got := e2e.Must(receipt.Verify(v.Read("line.receipt"), receipt.Expect{Model: e2e.Must(receipt.ParseDigest(v.model))})); got.Length < 5 {
		t.Errorf("a job's line is proved in the class %d", got.Length)
	}
	e2e.Check(t, v.Kill("prover-1"))
	e2e.Check(t, v.Start("prover-1"))
}

// The next scheduler finds batches of several classes on record, and requests that are in none.
func (v *varying) checkOpenWorkOutlastsItsScheduler(t *testing.T) {
	elected, provers := v.AwaitProvers(t, 3).Scheduler, v.Nodes(cluster.Prover)
	for _, prover := range provers {
		e2e.Check(t, v.Kill(prover.Name))
		e2e.Check(t, v.Start(prover.Name, "--faults", "stall=1,hold=1h"))
	}
	v.AwaitProvers(t, 3)
	for lines := 1; lines <= 12; lines++ {
		v.send(t, fmt.Sprint("open-", lines), v.draw(lines), 202, "")
	}
	e2e.Eventually(t, func() bool {
		var overview struct{ Scheduler report.Snapshot }
		_, body := v.Call(v.Layout.AdminToken, "GET", v.Layout.Gateways[0]+"/v1/admin/overview", "")
		return json.Unmarshal(body, &overview) == nil && slices.ContainsFunc(overview.Scheduler.Batches, func(b report.BatchView) bool { return !b.Trial })
	})
	for _, name := range []string{elected, provers[0].Name, provers[1].Name, provers[2].Name} {
		e2e.Check(t, v.Kill(name))
		e2e.Check(t, v.Start(name))
	}
	for lines := 1; lines <= 12; lines++ {
		v.result(t, fmt.Sprint("open-", lines))
	}
}

// The next version has other classes. It is first a canary's, and then everybody's.
func (v *varying) checkRollout(t *testing.T) {
	next := v.publishLines(t, "", 3, 12)
	v.Run(t, 0, nil, "model activate fraud", next, "--tenants insurer-01 --dir cluster")
	v.send(t, "canary", v.draw(2), 200, "?wait=60")
	if got := v.result(t, "canary"); got.Model.String() != next || got.Length != 3 {
		t.Errorf("the canary's result is %+v", got)
	}
	var loaded load.Report
	v.Run(t, 0, &loaded, "load v0.onnx v1.onnx --name fraud --dir cluster --rate 10 --duration 3s")
	if v.Run(t, 0, nil, "model activate fraud", next, "--dir cluster"); loaded.Verified == 0 {
		t.Errorf("load says %+v", loaded)
	}
}

// A transformer's notes are accepted, and then the scheduler and a prover are lost. The restore that follows reads their results again.
func (v *varying) checkTransformer(t *testing.T) {
	file := synth.Encoder{Vocabulary: 50, Width: 8, Hidden: 16, Heads: 2, Layers: 2, Lengths: []int{3, 8}}.Generate()
	v.publishFile(t, file, "--name notes --slices 2 --exact --activate")
	for n := 1; n <= 8; n++ {
		note := receipt.Tensor{Name: "input_ids", Datatype: "INT64", Shape: []int{1, n}, Data: v.draw(n).Inputs[0].Data}
		v.send(t, fmt.Sprint("note-", n), &receipt.Request{Model: "notes", Salt: []byte("salt"), Inputs: []receipt.Tensor{note}}, 202, "")
	}
	for _, name := range []string{v.AwaitProvers(t, 3).Scheduler, "prover-1"} {
		e2e.Check(t, v.Kill(name))
		e2e.Check(t, v.Start(name))
	}
	for n := 1; n <= 8; n++ {
		v.result(t, fmt.Sprint("note-", n))
	}
}

func (v *varying) checkErasureAndRestore(t *testing.T) {
	v.Run(t, 0, nil, "tenant erase insurer-02 --dir cluster --accept-loss")
	v.Run(t, 0, nil, "backup --dir cluster --out backup")
	e2e.Check(t, v.Close())
	v.Network = successor(t, v.Network, "new", "--stores 3 --master-key first.key")
	v.Run(t, 0, nil, "restore backup --dir new --accept-loss")
	v.StartAll(t)
	v.send(t, "restored", v.draw(7), 200, "?wait=60")
	for id := range v.sent {
		v.result(t, id)
	}
	v.Run(t, 0, nil, "audit --dir new --model", strings.Join(slices.Collect(maps.Keys(v.versions)), ","))
}
