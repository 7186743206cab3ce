// Package large publishes and proves a model that is larger than any node's memory for it. It needs minutes, and gigabytes of disk: see make check-large.
package large

import (
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/ml/importer/synth"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/report"
	"github.com/sliceproof/sliceproof/internal/tool/rig"
	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/test/e2e"
)

var (
	shape     = flag.String("shape", "", "135M, 1B or 7B")
	file      = flag.String("file", "", "a prepared transformer, in place of a shape")
	proverGiB = flag.Int("prover-gib", 4, "each prover's GOMEMLIMIT")
	stores    = flag.Int("stores", 1, "how many stores. Each takes four bytes of disk for a weight")
)

var shapes = map[string]synth.Decoder{"135M": synth.Llama135M, "1B": synth.Llama1B, "7B": synth.Llama7B}

func TestMain(m *testing.M) { e2e.Main(m) }

type world struct {
	*e2e.Network
	model string // its file
	began time.Time
}

func TestALargeModelRunsOnSmallNodesAndOutlastsAKilledProver(t *testing.T) {
	if *shape == "" && *file == "" {
		t.Skip("needs -shape; see make check-large")
	}
	w := start(t)
	var published struct {
		Commitment receipt.Digest
		Parameters int
	}
	w.run(t, &published, "model publish", w.model, "--name notes --activate --dir cluster")
	w.note(t, "published %d weights", published.Parameters)

	first := w.send(t, "first")
	w.check(t, published.Commitment, first)

	second := w.send(t, "second")
	victim := w.proverAtWork(t)
	w.checkMemory(t, victim)
	e2e.Check(t, w.Kill(victim.Name))
	w.note(t, "killed %s", victim.Name)
	w.check(t, published.Commitment, second)

	w.checkMemory(t, slices.DeleteFunc(slices.Clone(w.Layout.Nodes), func(n deploy.Node) bool { return n.Name == victim.Name })...)
	w.run(t, nil, "fsck --dir cluster")
}

// start leaves every heap at its default, but the provers'.
func start(t *testing.T) *world {
	w := &world{&e2e.Network{Dir: t.TempDir(), HTTP: &http.Client{}}, *file, time.Now()}
	if w.model == "" {
		w.model = w.Path("notes.onnx")
		graph, data, err := onnx.Separate(shapes[*shape].File(), "notes.onnx.data")
		e2e.Check(t, err)
		if save(t, w.model, graph); data != nil {
			save(t, w.model+".data", data)
		}
	}
	w.Run(t, 0, nil, "init --dir cluster --gateways 1 --provers 2 --tenants 1 --deadline 30m --stores", *stores, "--base-port", e2e.Must(deploy.FreeBlock()))
	w.Rig = &rig.Rig{Layout: e2e.Must(deploy.Load(w.Path("cluster")))}
	t.Cleanup(func() {
		e2e.Check(t, w.Close())
		for _, node := range w.Layout.Nodes {
			if log, _ := os.ReadFile(node.LogPath()); t.Failed() {
				t.Logf("%s's log ends:\n%s", node.Name, log[max(0, len(log)-4096):])
			}
		}
	})
	for _, node := range w.Layout.Nodes {
		if w.Env = nil; node.Role == cluster.Prover {
			w.Env = []string{fmt.Sprintf("GOMEMLIMIT=%dGiB", *proverGiB)}
		}
		e2e.Check(t, w.Start(node.Name))
	}
	w.AwaitProvers(t, 2)
	return w
}

func save(t *testing.T, path string, file onnx.File) {
	out := e2e.Must(os.Create(path))
	defer out.Close()
	_, err := io.Copy(out, file)
	e2e.Check(t, err)
}

func (w *world) note(t *testing.T, format string, args ...any) {
	t.Logf("%4.0f s: %s", time.Since(w.began).Seconds(), fmt.Sprintf(format, args...))
}

// run holds a command to the memory of a prover.
func (w *world) run(t *testing.T, result any, args ...any) {
	command := w.Command(t.Context(), args...)
	var stderr strings.Builder
	command.Stderr = &stderr
	out, err := command.Output()
	if err != nil || result != nil && json.Unmarshal(out, result) != nil {
		t.Fatalf("%v: %v\n%s%s", args, err, out, &stderr)
	}
	peak := command.ProcessState.SysUsage().(*syscall.Rusage).Maxrss >> 10
	if w.note(t, "%s took %.0f core-seconds and %d MiB", args[0], (command.ProcessState.UserTime() + command.ProcessState.SystemTime()).Seconds(), peak); peak > int64(*proverGiB)<<10 {
		t.Errorf("%s took too much memory", args[0])
	}
}

func (w *world) send(t *testing.T, id string) *receipt.Request {
	tokens := receipt.Tensor{Name: "input_ids", Datatype: "INT64", Shape: []int{1, 100}}
	for range 100 {
		tokens.Data = append(tokens.Data, float64(rand.IntN(1000)))
	}
	r := &receipt.Request{ID: id, Model: "notes", Salt: []byte("salt"), Inputs: []receipt.Tensor{tokens}}
	e2e.Eventually(t, func() bool {
		code, body := w.Call(w.Layout.Tenants["insurer-01"], "PUT", w.Layout.Gateways[0]+"/v1/requests/"+id, string(e2e.Must(r.MarshalJSON())))
		if code != 202 && code != 429 && code != 503 {
			t.Fatalf("%s: %d %s", id, code, body)
		}
		return code == 202
	})
	w.note(t, "%s was accepted", id)
	return r
}

// check verifies a request's receipt, and compares it with a plain run of the file.
func (w *world) check(t *testing.T, model receipt.Digest, r *receipt.Request) {
	code, body := 202, []byte(nil)
	for code == 202 {
		code, body = w.Call(w.Layout.Tenants["insurer-01"], "GET", w.Layout.Gateways[0]+"/v1/requests/"+r.ID+"/receipt?wait=60", "")
	}
	result, err := receipt.Verify(body, receipt.Expect{Model: model, ID: r.ID, Request: r})
	if err != nil {
		t.Fatalf("%s: %d, %v: %.200s", r.ID, code, err, body)
	}
	w.note(t, "%s has a receipt", r.ID)
	e2e.Check(t, os.WriteFile(w.Path("request.jsonl"), e2e.Must(r.MarshalJSON()), 0o600))
	var plain struct {
		Results []struct{ Outputs []receipt.Tensor }
	}
	if w.run(t, &plain, "model run", w.model, "--requests request.jsonl"); fmt.Sprint(plain.Results[0].Outputs) != fmt.Sprint(result.Outputs) || len(result.Saturated) > 0 {
		t.Errorf("the receipt has %+v, and the file gives %v", result, plain.Results)
	}
}

// proverAtWork waits for a prover that has been given one of a request's slices.
func (w *world) proverAtWork(t *testing.T) (node deploy.Node) {
	e2e.Eventually(t, func() bool {
		var overview struct{ Scheduler report.Snapshot }
		_, body := w.Call(w.Layout.AdminToken, "GET", w.Layout.Gateways[0]+"/v1/admin/overview", "")
		e2e.Check(t, json.Unmarshal(body, &overview))
		for _, b := range overview.Scheduler.Batches {
			for _, task := range b.Tasks {
				if !b.Trial && task.Kind == "slice" && task.State == "running" {
					node = w.Node(task.Provers[0])
				}
			}
		}
		return node.Name != ""
	})
	return node
}

func (w *world) checkMemory(t *testing.T, nodes ...deploy.Node) {
	for _, node := range nodes {
		most, peak := 2<<10, int(w.Metric(node, "sliceproof_node_peak_resident_bytes"))>>20
		if node.Role == cluster.Prover {
			most = *proverGiB << 10
		}
		if w.note(t, "%s has taken %.0f core-seconds and %d MiB", node.Name, w.Metric(node, "process_cpu_seconds_total"), peak); peak > most || peak == 0 {
			t.Errorf("%s may have %d MiB", node.Name, most)
		}
	}
}
