//go:build linux

package operating

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/ml/importer/synth"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/test/checker/servers"
	"github.com/sliceproof/sliceproof/test/e2e"
)

const prepareReasons = `
import sys, fitted_models as f, sliceproof
model, form = f.fit(f.xgb())
sliceproof.prepare(model, form(f.TRAIN[:300]), "reasons.onnx", reasons={"who": ["provider", "zone"], "size": ["amount"], "when": ["year", "age"]}, quiet=True)
f.TEST[f.TEST.kind.notna()][:40].to_csv("reasons.csv", index=False)
`

// A cluster on PostgreSQL has a model with reasons, and one for notes of several lengths. Each has a finished job with dated receipts, and an
// open job. Then all is lost but a locked backup, from which stores serve before they have copied it.
func TestReasonsNotesAndDatesOutlastARestoreFromTheBucket(t *testing.T) {
	t.Parallel()
	storage, witness := e2e.StartStorage(t), startWitness(t, false)
	if witness == nil {
		t.SkipNow()
	}
	locked := e2e.Must(storage.Bucket.CreateLocked(t.Context()))
	s := &story{Network: e2e.StartNetworkOn(t, storage.Flags(t, "restored")), witness: witness}
	models := map[string]receipt.Digest{"reasons": s.publishReasons(t), "notes": s.publishNotes(t)}
	submit := func(name, job string, flags ...any) {
		t.Helper()
		s.Run(t, 0, nil, append([]any{"submit", name + ".csv --dir cluster --tenant insurer-01 --name", name, "--model", models[name], "--job", job + "-" + name}, flags...)...)
	}
	s.enrol(t)
	dates, oldKey := map[string]time.Time{}, s.Layout.LogKey
	dateOf := func(folder string, model receipt.Digest, keys string) time.Time {
		t.Helper()
		var audited struct {
			At time.Time `json:"witnessed_at"`
		}
		s.Run(t, 0, &audited, "audit", folder, "--model", model, "--log-key", keys, "--witness", witness.key)
		return audited.At
	}
	for name, model := range models {
		submit(name, "done", "--out", "before-"+name)
		dates[name] = dateOf("before-"+name, model, oldKey)
	}
	kept := s.everywhere(t, s.Layout.AdminToken, 200, "GET", "/v1/checkpoint?witnessed=true", "")
	e2e.Check(t, os.WriteFile(s.Path("kept.checkpoint"), kept, 0o600))

	for _, prover := range s.Nodes(cluster.Prover) {
		e2e.Check(t, s.Kill(prover.Name))
		e2e.Check(t, s.Start(prover.Name, "--faults", "stall=1,hold=1h"))
	}
	s.AwaitProvers(t, 3)
	for name := range models {
		submit(name, "open", "--detach --out", "open-"+name)
	}
	s.Run(t, 0, nil, "backup --dir cluster --lock 1h --out", locked.URL)
	front := e2e.Must(storage.Bucket.StartFront("127.0.0.1"))
	defer front.Close()
	front.Set(servers.NoWholePacks)
	lost := time.Now()
	s.comeBack(t, strings.Replace(front.URL, "claims", servers.LockedName, 1))
	s.enrol(t)

	bothKeys := s.Layout.LogKey + "," + oldKey
	for name, model := range models {
		submit(name, "done", "--out", "after-"+name)
		submit(name, "open", "--out", "open-"+name, "--accept-new-log")
		before := s.Read("before-" + name + "/results.jsonl")
		if after := s.Read("after-" + name + "/results.jsonl"); !bytes.Equal(after, before) {
			t.Errorf("%s had the results\n%s\nand now has\n%s", name, before, after)
		}
		if open := s.Read("open-" + name + "/results.jsonl"); !slices.Equal(scoresIn(open), scoresIn(before)) {
			t.Errorf("the open job of %s has the results\n%s\nand the finished job has\n%s", name, open, before)
		}
		s.Run(t, 0, nil, "date", "before-"+name, "--dir cluster")
		s.Run(t, 0, nil, "date", "after-"+name, "--dir cluster --checkpoint kept.checkpoint")
		if date := dateOf("before-"+name, model, oldKey); !date.Equal(dates[name]) {
			t.Errorf("the receipts of %s were dated %v, and are now dated %v", name, dates[name], date)
		}
		if date := dateOf("after-"+name, model, oldKey); !date.Before(lost) {
			t.Errorf("a checkpoint from before the loss dates the receipts of %s %v", name, date)
		}

		// The new cluster's log has another name, and one folder now has receipts of both logs.
		submit(name, "later", "--out", "before-"+name, "--accept-new-log --results", name+".jsonl")
		dateOf("before-"+name, model, bothKeys)
	}
	audit := fmt.Sprint("audit --checkpoint kept.checkpoint --model ", models["reasons"], " --model ", models["notes"])
	s.Run(t, 0, nil, audit, "--dir cluster --log-key", oldKey)
	s.as(t, s.Layout.AdminToken, 0, audit, "--log-key", bothKeys)
	s.as(t, s.Layout.AdminToken, 1, audit, "--log-key", s.Layout.LogKey)
}

func (s *story) publishReasons(t *testing.T) receipt.Digest {
	source := e2e.Must(filepath.Abs("../../python"))
	prepare := exec.CommandContext(t.Context(), e2e.Python(t), "-B", "-c", prepareReasons)
	prepare.Dir, prepare.Env = s.Dir, append(os.Environ(), "PYTHONPATH="+source+"/src:"+source+"/tests", "SLICEPROOF_BIN="+e2e.Binary())
	if out, err := prepare.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	var published output
	s.Run(t, 0, &published, "model publish reasons.onnx --name reasons --activate --dir cluster")
	return published.Commitment
}

func (s *story) publishNotes(t *testing.T) receipt.Digest {
	random, table := rand.New(rand.NewPCG(1, 2)), "input_ids\n"
	for i := range 24 {
		table += fmt.Sprintf("%q\n", strings.ReplaceAll(fmt.Sprint(random.Perm(50)[:1+i%12]), " ", ", "))
	}
	file := synth.Encoder{Vocabulary: 50, Width: 8, Hidden: 16, Heads: 2, Layers: 2, Lengths: []int{3, 8, 12}}.Generate()
	e2e.Check(t, os.WriteFile(s.Path("notes.csv"), []byte(table), 0o600))
	e2e.Check(t, os.WriteFile(s.Path("notes.onnx"), file, 0o600))
	var published output
	s.Run(t, 0, nil, "model exact notes.onnx --out exact.onnx")
	s.Run(t, 0, &published, "model publish exact.onnx --name notes --slices 2 --activate --dir cluster")
	return published.Commitment
}

// enrol has the witness cosign the cluster's present log.
func (s *story) enrol(t *testing.T) {
	admin := s.Layout.AdminToken
	origin, _, _ := strings.Cut(string(s.everywhere(t, admin, 200, "GET", "/v1/checkpoint", "")), "\n")
	s.witness.control(t, "add-log", "-origin", origin)
	s.witness.control(t, "add-key", "-origin", origin, "-key", s.Layout.LogKey)
	s.Run(t, 0, nil, "witness add", s.witness.url, "--key", s.witness.key, "--dir cluster")
	e2e.Eventually(t, func() bool {
		return bytes.Contains(s.everywhere(t, admin, 200, "GET", "/v1/checkpoint?witnessed=true", ""), []byte("— witness.test "))
	})
}

// comeBack loses every node and the cluster's folder, and restores a backup to three new stores.
func (s *story) comeBack(t *testing.T, backup string) {
	for _, node := range s.Layout.Nodes {
		e2e.Check(t, s.Kill(node.Name))
	}
	e2e.Check(t, os.RemoveAll(s.Path("cluster")))
	s.Run(t, 0, nil, "init --dir cluster --gateways 2 --provers 3 --tenants 0 --stores 3 --base-port", e2e.Must(deploy.FreeBlock()), "--deadline", e2e.Patience)
	s.Run(t, 0, nil, "restore --dir cluster", backup)
	s.Layout = e2e.Must(deploy.Load(s.Path("cluster")))
	s.StartAll(t)
}

// scoresIn returns each line's outputs and reasons.
func scoresIn(results []byte) (scores []string) {
	for line := range bytes.Lines(results) {
		var result struct {
			Outputs    json.RawMessage
			TopReasons json.RawMessage `json:"top_reasons"`
		}
		e2e.Must(0, json.Unmarshal(line, &result))
		scores = append(scores, string(result.Outputs), string(result.TopReasons))
	}
	return scores
}
