package network

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/tool/load"
	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/test/e2e"
)

// A story is one cluster's life, since publishing is too costly to do for each test.
type story struct {
	*e2e.Network
	v1, v2 receipt.Digest
	claim  string // a request file, with no ID
	// kept maps each path under /v1/requests/ to the bytes that it once gave.
	kept map[string][]byte
}

func TestNetwork(t *testing.T) {
	t.Parallel()
	s := &story{Network: e2e.StartNetwork(t), kept: map[string][]byte{}}
	for _, chapter := range []struct {
		name string
		test func(*testing.T)
	}{
		{"Publish", s.publish},
		{"SubmitWaitAndVerifyOffline", s.submitWaitAndVerify},
		{"TheAlertsAndTheDashboardReadRealMetrics", func(t *testing.T) { s.MetricsExist(t, false) }},
		{"UnmodifiedInferenceClient", s.tritonClient},
		{"UnmodifiedGRPCClient", s.grpcClient},
		{"ATenantHasLimits", s.limits},
		{"SwitchAndRollBackUnderLoad", s.switchUnderLoad},
		{"SchedulerAndAStoreDie", s.schedulerDies},
		{"ProversMisbehave", s.proversMisbehave},
		{"NoProversMeansBusy", s.noProvers},
		{"EverythingOutlastsAFullStop", s.fullStop},
		{"ARestartedProverHashesNoKeyAgain", s.sharedMemos},
	} {
		if !t.Run(chapter.name, chapter.test) {
			return
		}
	}
}

func (s *story) publish(t *testing.T) {
	for seed, commitment := range []*receipt.Digest{&s.v1, &s.v2} {
		file := fmt.Sprintf("v%d.onnx", seed+1)
		s.Run(t, 0, nil, "model generate", file, "--layers 3 --width 16 --requests claims.jsonl --count 20 --seed", seed)
		var published struct{ Commitment receipt.Digest }
		s.Run(t, 0, &published, "model publish", file, "--name fraud --slices 3 --exact --dir cluster")
		*commitment = published.Commitment
	}
	line, _, _ := bytes.Cut(s.Read("claims.jsonl"), []byte("\n"))
	request := e2e.Must(receipt.ParseRequest(line))
	request.ID, request.Model, request.Salt = "", "fraud", []byte("salt")
	s.claim = string(e2e.Must(request.MarshalJSON()))
	e2e.Check(t, os.WriteFile(s.Path("claim.json"), []byte(s.claim), 0o600))

	s.Request(t, 0, 404, "PUT", "early", s.claim)
	s.Run(t, 1, nil, "model publish claim.json --name fraud --slices 3 --dir cluster")
	s.Run(t, 1, nil, "model activate fraud", receipt.Digest{1}, "--dir cluster")
	s.Run(t, 2, nil, "model activate fraud xyz --dir cluster")
	s.Run(t, 0, nil, "model activate fraud", s.v1, "--dir cluster")
	var status client.Status
	if s.Run(t, 0, &status, "status --dir cluster"); len(status.Models) != 1 || *status.Models[0].Active != s.v1 {
		t.Errorf("the status is %+v", status)
	}
}

// finished waits for a request's result, verifies its receipt with the command,
// and keeps the bytes of both.
func (s *story) finished(t *testing.T, gateway int, id string, version receipt.Digest) {
	t.Helper()
	s.kept[id] = s.Request(t, gateway, 200, "GET", id+"?wait=600", "")
	s.kept[id+"/receipt"] = s.Request(t, gateway, 200, "GET", id+"/receipt", "")
	e2e.Check(t, os.WriteFile(s.Path("last.receipt"), s.kept[id+"/receipt"], 0o600))
	var proved receipt.Result
	s.Run(t, 0, &proved, "verify last.receipt --tenant insurer-01 --request claim.json --model", version, "--id", id)
	var outcome api.Outcome
	e2e.Check(t, json.Unmarshal(s.kept[id], &outcome))
	if outcome.Status != api.Done || outcome.InputCommitment != proved.InputCommitment || fmt.Sprint(outcome.Outputs) != fmt.Sprint(proved.Outputs) {
		t.Errorf("the outcome is %+v, and the receipt proves %+v", outcome, proved)
	}
}

func (s *story) submitWaitAndVerify(t *testing.T) {
	tasks := func() (done []float64) {
		for _, prover := range s.Nodes(cluster.Prover) {
			done = append(done, s.Metric(prover, "prover_tasks_total", `outcome="done"`))
		}
		return done
	}
	before := tasks()
	s.Request(t, 0, 202, "PUT", "first", s.claim)
	s.finished(t, 1, "first", s.v1)
	s.Run(t, 1, nil, "verify last.receipt --model", s.v2)
	workers := 0
	for i, done := range tasks() {
		if done > before[i] {
			workers++
		}
	}
	if workers < 2 {
		t.Errorf("the batch was proved by %d provers", workers)
	}
}

func (s *story) runClient(t *testing.T, script string, more ...string) {
	args := []string{"-B", script, strings.TrimPrefix(s.Layout.Gateways[0], "http://"), s.Layout.Tenants["insurer-01"], s.Path("claim.json"), s.Path("v1.onnx")}
	if out, err := exec.CommandContext(t.Context(), e2e.Python(t), append(args, more...)...).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
}

func (s *story) grpcClient(t *testing.T) {
	s.runClient(t, "testdata/triton_grpc.py", strings.TrimPrefix(s.Layout.Gateways[1], "https://"), s.Path("cluster/ca.pem"))
	s.finished(t, 0, "grpc", s.v1)
	s.finished(t, 1, "many.0", s.v1)
	s.Request(t, 0, 404, "GET", "refused", "")
}

func (s *story) tritonClient(t *testing.T) {
	s.runClient(t, "testdata/triton.py")
	s.finished(t, 0, "triton", s.v1)
	s.finished(t, 0, "rows.0", s.v1)
}

// underLoad runs during while the load command offers traffic, all of which must
// be verified or refused.
func (s *story) underLoad(t *testing.T, during func()) {
	t.Helper()
	submitted := func() float64 { return s.Metric(s.Nodes(cluster.Gateway)[0], "gateway_submissions_total") }
	before := submitted()
	var out bytes.Buffer
	cmd := s.Command(t.Context(), "load v1.onnx v2.onnx --name fraud --dir cluster --rate 10 --duration 6s")
	cmd.Stdout = &out
	e2e.Check(t, cmd.Start())
	e2e.Eventually(t, func() bool { return submitted() > before })
	during()
	var report load.Report
	if err := cmd.Wait(); err != nil || json.Unmarshal(out.Bytes(), &report) != nil || report.Verified == 0 || report.Costs.CoreSecondsPerResult <= 0 {
		t.Fatalf("load: %v\n%s", err, &out)
	}
}

func (s *story) switchUnderLoad(t *testing.T) {
	versions := []receipt.Digest{s.v2, s.v1, s.v2, s.v1}
	s.underLoad(t, func() {
		for i, version := range versions {
			s.Run(t, 0, nil, "model activate fraud", version, "--dir cluster")
			for gateway := range 2 {
				s.Request(t, gateway, 202, "PUT", fmt.Sprint("switch-", i, ".", gateway), s.claim)
			}
			if again := s.Request(t, i%2, 200, "PUT", "first", s.claim); !bytes.Equal(again, s.kept["first"]) {
				t.Errorf("the first outcome is now %s", again)
			}
		}
	})
	for i, version := range versions {
		for gateway := range 2 {
			s.finished(t, gateway, fmt.Sprint("switch-", i, ".", gateway), version)
		}
	}
}

func (s *story) schedulerDies(t *testing.T) {
	host := []string{s.AwaitProvers(t, 3).Scheduler, "gateway-1", "sealer-1"}
	s.underLoad(t, func() {
		s.Request(t, 0, 202, "PUT", "orphan", s.claim)
		for _, name := range append(host, "store-1") {
			e2e.Check(t, s.Kill(name))
		}
	})
	s.finished(t, 1, "orphan", s.v1)
	for _, name := range host {
		e2e.Check(t, s.Start(name))
	}
	e2e.Check(t, os.RemoveAll(s.Nodes(cluster.Store)[0].Data))
	e2e.Check(t, s.Start("store-1"))
	s.AwaitProvers(t, 3)
}

func (s *story) proversMisbehave(t *testing.T) {
	for name, faults := range map[string]string{"prover-1": "lie=1", "prover-2": "corrupt=0.5,replay=0.5,stall=0.2,hold=1h"} {
		e2e.Check(t, s.Kill(name))
		e2e.Check(t, s.Start(name, "--faults", faults))
	}
	s.AwaitProvers(t, 3)
	// One load may be only two batches, in which no cheat need come to the scheduler.
	var blamed map[string]bool
	e2e.Eventually(t, func() bool {
		s.underLoad(t, func() {})
		blamed = s.blamed()
		return len(blamed) > 0
	})
	if blamed["prover-3"] {
		t.Errorf("the provers blamed are %v, and prover-3 is the honest one", blamed)
	}
}

func (s *story) blamed() map[string]bool {
	blamed := map[string]bool{}
	for _, scheduler := range s.Nodes(cluster.Scheduler) {
		for line := range bytes.Lines(e2e.Must(os.ReadFile(scheduler.LogPath()))) {
			var entry struct{ Msg, Prover string }
			if json.Unmarshal(line, &entry) == nil && (entry.Msg == "prover cheated" || entry.Msg == "prover banned") {
				blamed[entry.Prover] = true
			}
		}
	}
	return blamed
}

func (s *story) noProvers(t *testing.T) {
	for _, prover := range s.Nodes(cluster.Prover) {
		e2e.Check(t, s.Stop(prover.Name))
	}
	s.AwaitProvers(t, 0)
	for gateway := range 2 {
		s.Request(t, gateway, 429, "PUT", "unwanted", s.claim)
		s.Request(t, gateway, 404, "GET", "unwanted", "")
		s.Request(t, gateway, 200, "PUT", "first", s.claim)
	}
	var refusal struct{ Error string }
	s.Run(t, 3, &refusal, "submit claims.jsonl --name fraud --dir cluster --tenant insurer-02 --out busy --busy-limit 1s --model", s.v1)
	if !strings.Contains(refusal.Error, "no gateway has had room") {
		t.Errorf("submit said %q", refusal.Error)
	}
	var status client.Status
	if s.Run(t, 0, &status, "status --dir cluster"); status.Ready {
		t.Error("ready, with no prover")
	}
}

func (s *story) fullStop(t *testing.T) {
	e2e.Check(t, s.Close())
	s.Run(t, 3, nil, "status --dir cluster")
	s.StartAll(t)
	for path, want := range s.kept {
		for gateway := range 2 {
			if !bytes.Equal(s.Request(t, gateway, 200, "GET", path, ""), want) {
				t.Errorf("the bytes of %s have changed", path)
			}
		}
	}
	s.Request(t, 0, 409, "PUT", "first", strings.Replace(s.claim, "73616c74", "00", 1))
	s.Request(t, 0, 202, "PUT", "last", s.claim)
	s.finished(t, 1, "last", s.v1)
}

// A prover that is slow to get a memo hashes the key itself, so the test allows many chances.
func (s *story) sharedMemos(t *testing.T) {
	for round := range 30 {
		prover := s.Nodes(cluster.Prover)[round%3]
		e2e.Check(t, s.Stop(prover.Name))
		e2e.Check(t, s.Start(prover.Name))
		e2e.Eventually(t, func() bool { return s.Probe(prover, "/readyz") == 200 })
		id := fmt.Sprint("memo-", round)
		e2e.Eventually(t, func() bool {
			code, _ := s.Call(s.Layout.Tenants["insurer-01"], "PUT", s.Layout.Gateways[0]+"/v1/requests/"+id, s.claim)
			return code == 200
		})
		if s.Metric(prover, "prover_borrowed_memos_total") > 0 {
			if failed := s.Metric(prover, "prover_tasks_total", `outcome="failed"`); failed > 0 {
				t.Errorf("%v of its tasks failed", failed)
			}
			return
		}
	}
	t.Error("no restarted prover got a memo")
}
