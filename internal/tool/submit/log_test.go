package submit_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/note"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/storage/body"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/translog/logtest"
	"github.com/sliceproof/sliceproof/internal/tool/receiptdir"
	"github.com/sliceproof/sliceproof/internal/tool/submit"
	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/receipt/logproof"
)

var (
	signer, key = newKey("sliceproof/test")
	signers     = []note.Signer{signer}
)

// A falseSigner adds a line under a key's name and hash that is no signature.
type falseSigner struct{ note.Signer }

func (falseSigner) Sign([]byte) ([]byte, error) { return make([]byte, 64), nil }

// The operator gives the results of the requests 0 and 1, and then rewrites the log without request 0.
func TestNoChangeOfKeysHidesAFork(t *testing.T) {
	next, nextKey := newKey("sliceproof/test")
	renamed, renamedKey := newKey("sliceproof/test2")
	both := nextKey + "," + key
	for name, c := range map[string]struct {
		before, after         []note.Signer
		keysBefore, keysAfter string
		want                  error
	}{
		"both keys are given":              {signers, []note.Signer{next}, key, both, client.ErrFork},
		"the old key is left out":          {signers, []note.Signer{next}, key, nextKey, logproof.ErrOtherKey},
		"a false line for the next key":    {[]note.Signer{signer, falseSigner{next}}, []note.Signer{next}, key, both, client.ErrFork},
		"that, and the old key left out":   {[]note.Signer{falseSigner{next}, signer}, []note.Signer{next}, key, nextKey, logproof.ErrOtherKey},
		"a false line for the retired key": {[]note.Signer{next, falseSigner{signer}}, []note.Signer{next}, both, both, client.ErrFork},
		"the new key has another name":     {signers, []note.Signer{renamed}, key, renamedKey, logproof.ErrOtherKey},
	} {
		for _, noReceipts := range []bool{false, true} {
			out := t.TempDir()
			first := job(t, operator(t, history(0, 1), c.before, nil), c.keysBefore, out, 0, 1)
			first.NoReceipts = noReceipts
			must(first.Run(t.Context()))
			kept := must(os.ReadFile(filepath.Join(out, submit.CheckpointFile)))
			if _, err := run(t, operator(t, history(1, 2, 3), c.after, nil), c.keysAfter, out, 3); !errors.Is(err, c.want) {
				t.Errorf("%s: got %v, want %v", name, err, c.want)
			}
			if !bytes.Equal(kept, must(os.ReadFile(filepath.Join(out, submit.CheckpointFile)))) {
				t.Errorf("%s: the checkpoint was replaced", name)
			}
		}
	}
}

func TestADamagedCheckpointIsNeverThrownAway(t *testing.T) {
	url := operator(t, history(0, 1), signers, nil)
	for _, noReceipts := range []bool{false, true} {
		out := t.TempDir()
		first := job(t, url, key, out, 0)
		first.NoReceipts = noReceipts
		must(first.Run(t.Context()))
		path := filepath.Join(out, submit.CheckpointFile)
		damaged := must(os.ReadFile(path))[:40]
		must(0, os.WriteFile(path, damaged, 0o600))
		if _, err := run(t, url, key, out, 1); (err != nil) != noReceipts {
			t.Errorf("with inclusion files %v: %v", !noReceipts, err)
		}
		again := job(t, url, key, out, 1)
		again.AcceptNewLog = noReceipts
		must(again.Run(t.Context()))
		if !slices.ContainsFunc(must(filepath.Glob(path+"-*")), func(aside string) bool { return bytes.Equal(must(os.ReadFile(aside)), damaged) }) {
			t.Errorf("with inclusion files %v: the damaged file is gone", !noReceipts)
		}
	}
}

// dropped checks that an audit with the folder's evidence names a request that the log leaves out.
func dropped(t *testing.T, folder string) bool {
	t.Helper()
	report, err := auditWith(t, history(0), key, folder)
	if err != nil {
		t.Fatalf("the audit stops: %v", err)
	}
	return strings.Contains(strings.Join(report.Problems, "\n"), "has no outcome")
}

func TestNoRefusalEndsARequestThatWasSignedFor(t *testing.T) {
	for _, status := range []int{400, 404, 409, 410, 412, 413} {
		for _, call := range []string{"/card", "/receipt", "/proof", "/inclusion"} {
			out := t.TempDir()
			summary, err := run(t, operator(t, history(0, 1), signers, answering(http.MethodGet, call, status)), key, out, 1)
			if !errors.Is(err, client.ErrUnverified) || len(summary.Refusals) > 0 {
				t.Errorf("%d for %s: %v, and the refusals %v", status, call, err, summary.Refusals)
			}
			if !dropped(t, out) {
				t.Errorf("%d for %s: the acceptance was not kept", status, call)
			}
		}
	}
}

func TestALaterRunBelievesNoRefusalOfWhatWasSignedFor(t *testing.T) {
	out := t.TempDir()
	if _, err := run(t, operator(t, history(0), signers, nil), key, out, 1); err == nil {
		t.Fatal("there is no result")
	}
	for _, status := range []int{400, 409, 412, 413} {
		url := operator(t, history(0), signers, answering(http.MethodPut, "/1", status))
		if summary, err := run(t, url, key, out, 1); !errors.Is(err, client.ErrUnverified) || len(summary.Refusals) > 0 {
			t.Errorf("%d: %v, and the refusals %v", status, err, summary.Refusals)
		}
		// Nothing was signed for other values under that ID.
		other, edited := job(t, url, key, out), *proved().requests[2]
		edited.ID = "1"
		other.Input = bytes.NewReader(must(edited.MarshalJSON()))
		if summary, err := other.Run(t.Context()); err != nil || len(summary.Refusals) != 1 {
			t.Errorf("%d for other values: %v, and the refusals %v", status, err, summary.Refusals)
		}
	}
	if !dropped(t, out) {
		t.Error("the acceptance was not kept")
	}
}

func TestOnlyTheSignedPartOfAnAcceptanceIsKept(t *testing.T) {
	h, out := headerOf(1), t.TempDir()
	signed := must(logproof.Acceptance{
		Origin: "sliceproof/test", Time: time.Now(), Tenant: "alice", ID: "1", Model: h.Model, InputCommitment: h.InputCommitment,
	}.Sign(signer))
	url := operator(t, history(0), signers, func(w http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodPut {
			w.WriteHeader(http.StatusAccepted)
			w.Write(must(json.MarshalIndent(api.Outcome{
				ID: "1", Status: api.Pending, ModelCommitment: h.Model, InputCommitment: h.InputCommitment,
				Acceptance: string(signed), Saturated: receipt.Saturations{{Input: "diagnosis", Index: 3}},
			}, "", " ")))
		}
		return r.Method == http.MethodPut
	})
	if _, err := run(t, url, key, out, 1); err == nil {
		t.Fatal("there is no result")
	}
	if kept := must(os.ReadFile(filepath.Join(out, submit.AcceptancesFile))); bytes.Contains(kept, []byte("diagnosis")) {
		t.Errorf("the folder shows what was out of range: %s", kept)
	}
	if !dropped(t, out) {
		t.Error("the acceptance was not kept")
	}
}

// The folder, while the run waits, is what a kill would leave.
func TestAnAcceptanceIsSavedWhileItsRequestIsPending(t *testing.T) {
	for _, held := range []string{"/card", "/receipt"} {
		out := t.TempDir()
		url := operator(t, history(0), signers, func(_ http.ResponseWriter, r *http.Request) bool {
			if strings.HasSuffix(r.URL.Path, held) {
				select {
				case <-r.Context().Done():
				case <-t.Context().Done():
				}
			}
			return false
		})
		ctx, stop := context.WithTimeout(t.Context(), 14*time.Second)
		ended := make(chan struct{})
		go func() { defer close(ended); job(t, url, key, out, 1).Run(ctx) }()
		for !dropped(t, out) && ctx.Err() == nil {
			time.Sleep(10 * time.Millisecond)
		}
		if ctx.Err() != nil {
			t.Errorf("it is not saved while the call for %s is held", held)
		}
		stop()
		<-ended
	}
}

func TestAResultLeavesNoAcceptance(t *testing.T) {
	out := t.TempDir()
	must(run(t, operator(t, history(0, 1), signers, nil), key, out, 0, 1))
	if kept, err := os.ReadFile(filepath.Join(out, submit.AcceptancesFile)); err == nil {
		t.Errorf("the folder has %q", kept)
	}
}

// The acceptance is dropped once the result has come. With no receipts, the file of results is that result's only copy.
func TestNoRefusalTakesBackAResult(t *testing.T) {
	honest := operator(t, history(0), signers, nil)
	for _, status := range []int{400, 409, 412, 413} {
		lying := operator(t, history(0), signers, answering(http.MethodPut, "/0", status))

		first := job(t, honest, key, t.TempDir(), 0)
		again := job(t, lying, key, first.Out, 0)
		first.NoReceipts, again.NoReceipts, again.Results = true, true, first.Results
		must(first.Run(t.Context()))
		results := must(os.ReadFile(first.Results))
		if _, err := again.Run(t.Context()); !errors.Is(err, submit.ErrEvidence) || !bytes.Equal(results, must(os.ReadFile(first.Results))) {
			t.Errorf("%d: %v, and the results are %s", status, err, must(os.ReadFile(first.Results)))
		}

		// A run with no key keeps a receipt with no inclusion file, so the next run sends its request again.
		out := t.TempDir()
		must(run(t, honest, "", out, 0))
		disowning := operator(t, history(1), signers, answering(http.MethodPut, "/0", status))
		if summary, err := run(t, disowning, key, out, 0); !errors.Is(err, submit.ErrEvidence) {
			t.Errorf("%d beside the receipt: %v, and the refusals %v", status, err, summary.Refusals)
		}
		// A refusal takes nothing back if the log holds the result. After that the folder needs no network.
		for _, url := range []string{lying, disowning} {
			if summary, err := run(t, url, key, out, 0); err != nil || summary.Verified != 1 {
				t.Errorf("%d beside a result in the log: %v, and the refusals %v", status, err, summary.Refusals)
			}
		}
	}
}

// A run with no key keeps no checkpoint, so only its receipt or its results show that the failure is false.
func TestNoSignedFailureTakesBackAResult(t *testing.T) {
	failed := logtest.New()
	failed.Decide(time.Now(), body.Draft{Failures: []body.Failure{{Request: &store.Request{Header: headerOf(0)}, Reason: "no prover could prove it"}}})
	for _, noReceipts := range []bool{false, true} {
		first := job(t, operator(t, history(0), signers, nil), "", t.TempDir(), 0)
		again := job(t, operator(t, failed, signers, nil), key, first.Out, 0)
		if first.NoReceipts = noReceipts; noReceipts {
			again.Results = first.Results
		}
		must(first.Run(t.Context()))
		results := must(os.ReadFile(first.Results))
		if _, err := again.Run(t.Context()); !errors.Is(err, submit.ErrEvidence) || !bytes.Equal(results, must(os.ReadFile(first.Results))) {
			t.Errorf("%v, and the results are %s", err, must(os.ReadFile(first.Results)))
		}
	}
}

// The file of results has a score of one version, and the network now gives the ID to the one that these tests prove with.
func TestNoOtherVersionTakesThePlaceOfAResult(t *testing.T) {
	earlier, now := receipt.Digest{1}, proved().card.Commitment()
	for _, pinned := range [][]receipt.Digest{{earlier, now}, {earlier}} {
		j := job(t, operator(t, history(0), signers, nil), key, t.TempDir(), 0)
		j.Config.Pinned["fraud"] = pinned
		results := must(json.Marshal(submit.Line{ID: "0", Tenant: "alice", Model: &earlier, ModelName: "fraud", Fingerprint: new(proved().requests[0].Fingerprint())}))
		must(0, os.WriteFile(j.Results, results, 0o600))
		if _, err := j.Run(t.Context()); !errors.Is(err, submit.ErrEvidence) || !bytes.Equal(results, must(os.ReadFile(j.Results))) {
			t.Errorf("with %d pins: %v, and the results are %s", len(pinned), err, must(os.ReadFile(j.Results)))
		}
	}
}

// The network refuses the other name as a conflict, but the version that scored the request is pinned for it too.
func TestAnotherNameIsNoFalseAlarmBesideAReceiptWithNoInclusion(t *testing.T) {
	for _, sameResults := range []bool{true, false} {
		renamed, dir := *proved().requests[0], t.TempDir()
		first := job(t, operator(t, history(0), signers, nil), "", dir, 0)
		again := job(t, operator(t, history(0), signers, answering(http.MethodPut, "/0", http.StatusConflict)), key, dir)
		again.Config.Pinned["other"], renamed.Model = again.Config.Pinned[renamed.Model], "other"
		if again.Input = bytes.NewReader(must(renamed.MarshalJSON())); sameResults {
			again.Results = first.Results
		}
		must(first.Run(t.Context()))
		if summary, err := again.Run(t.Context()); err != nil || summary.Verified != 1 {
			t.Errorf("%v, and the refusals %v", err, summary.Refusals)
		}
	}
}

func TestACorrectedClaimIsOnlyAConflict(t *testing.T) {
	corrected, renamed := *proved().requests[1], *proved().requests[0]
	corrected.ID, renamed.Model = renamed.ID, "other"
	for name, c := range map[string]struct {
		request    *receipt.Request
		firstKey   string
		noReceipts bool
	}{
		"other values": {&corrected, key, true}, "another model": {&renamed, key, true},
		"a new folder": {&corrected, key, false}, "no key at first": {&corrected, "", true},
	} {
		first := job(t, operator(t, history(0), signers, nil), c.firstKey, t.TempDir(), 0)
		again := job(t, operator(t, history(0), signers, answering(http.MethodPut, "/0", http.StatusConflict)), key, t.TempDir())
		first.NoReceipts, again.NoReceipts = c.noReceipts, c.noReceipts
		again.Results, again.Input = first.Results, bytes.NewReader(must(c.request.MarshalJSON()))
		again.Config.Pinned["other"] = again.Config.Pinned[corrected.Model]
		must(first.Run(t.Context()))
		keepsItsResults(t, name, again)
		again.Results, again.Input = filepath.Join(t.TempDir(), "other.jsonl"), bytes.NewReader(must(c.request.MarshalJSON()))
		if summary, err := again.Run(t.Context()); err != nil || len(summary.Refusals) != 1 {
			t.Errorf("%s: %v, and the refusals %v", name, err, summary.Refusals)
		}
	}
}

// keepsItsResults runs a job that must stop, accuse nobody, and leave its file of results as it is.
func keepsItsResults(t *testing.T, name string, j submit.Job) {
	t.Helper()
	before := must(os.ReadFile(j.Results))
	_, err := j.Run(t.Context())
	after := must(os.ReadFile(j.Results))
	if err == nil || errors.Is(err, submit.ErrEvidence) || !strings.Contains(err.Error(), "keep that file") || !bytes.Equal(before, after) {
		t.Errorf("%s: %v, and the results are %s", name, err, after)
	}
}

func TestOnlyTheSameRequestsScoreReplacesAScore(t *testing.T) {
	honest := operator(t, history(0), signers, nil)
	after := func(again submit.Job) submit.Job {
		first := job(t, honest, key, again.Out, 0)
		first.Results, first.NoReceipts = again.Results, again.NoReceipts
		must(first.Run(t.Context()))
		return again
	}
	corrected := *proved().requests[1]
	corrected.ID = "0"
	j := job(t, honest, key, t.TempDir())
	j.Input = bytes.NewReader(must(corrected.MarshalJSON()))
	keepsItsResults(t, "another request's receipt", after(j))

	j = job(t, honest, key, t.TempDir(), 0)
	j.Config.Pinned["fraud"] = []receipt.Digest{{1}}
	keepsItsResults(t, "another version's receipt", after(j))

	j = job(t, operator(t, history(0), signers, answering(http.MethodPut, "/0", http.StatusConflict)), key, t.TempDir(), 0)
	j.NoReceipts, j.AcceptNewLog = true, true
	keepsItsResults(t, "a refusal under a new log", after(j))

	j = job(t, honest, key, t.TempDir(), 0)
	old := submit.Line{ID: "0", Tenant: "alice", Model: new(proved().card.Commitment()), ModelName: "fraud", Fingerprint: new(corrected.Fingerprint())}
	must(0, os.WriteFile(j.Results, must(json.Marshal(old)), 0o600))
	keepsItsResults(t, "an ID that has expired, with other values", j)
}

func TestWithNoKeyARefusalStillReplacesNoScore(t *testing.T) {
	dir := t.TempDir()
	first := job(t, operator(t, history(0), signers, nil), "", dir, 0)
	again := job(t, operator(t, history(0), signers, answering(http.MethodPut, "/0", http.StatusConflict)), "", dir, 0)
	first.NoReceipts, again.NoReceipts, again.Results = true, true, first.Results
	must(first.Run(t.Context()))
	results := must(os.ReadFile(first.Results))
	if _, err := again.Run(t.Context()); err == nil || errors.Is(err, submit.ErrEvidence) || !bytes.Equal(results, must(os.ReadFile(first.Results))) {
		t.Errorf("%v, and the results are %s", err, must(os.ReadFile(first.Results)))
	}
}

func TestARunWithNoKeyMendsAReceiptAndKeepsItsInclusionFile(t *testing.T) {
	dir := t.TempDir()
	first := job(t, operator(t, history(0), signers, nil), key, dir, 0)
	must(first.Run(t.Context()))
	before := must(receiptdir.Read(first.Out)).Entries[0]
	must(0, os.Remove(filepath.Join(first.Out, "shared", before.Proof.String())))
	must(job(t, operator(t, history(0), signers, nil), "", dir, 0).Run(t.Context()))
	if after := must(receiptdir.Read(first.Out)).Entries[0]; before.Leaf == nil || !bytes.Equal(after.Leaf, before.Leaf) {
		t.Errorf("its leaf was %q, and is %q", before.Leaf, after.Leaf)
	}
}

func TestARunSaysThatItsWitnessIsDown(t *testing.T) {
	for _, witnesses := range []string{"", "1"} {
		out := t.TempDir()
		url := operator(t, history(0), signers, func(w http.ResponseWriter, r *http.Request) bool {
			if r.URL.Path == "/v1/checkpoint" && r.FormValue("witnessed") == "true" {
				w.Header().Set(api.HeaderWitnesses, witnesses)
				w.Write(must(os.ReadFile(filepath.Join(out, submit.CheckpointFile))))
			}
			return r.URL.Path == "/v1/checkpoint"
		})
		if summary := must(job(t, url, key, out, 0).Run(t.Context())); (summary.Undated == "") != (witnesses == "") {
			t.Errorf("with %q witnesses, it says %q", witnesses, summary.Undated)
		}
	}
}

// The operator holds each result back until it has said that it has no witness. The run may still miss that answer, but not ten times.
func TestAShortRunNeedsNoLastCallIfThereIsNoWitness(t *testing.T) {
	var lastCalls atomic.Int32
	for runs := int32(1); runs <= 10; runs++ {
		said, say := context.WithTimeout(t.Context(), 2*time.Second)
		defer say()
		url := operator(t, history(0), signers, func(w http.ResponseWriter, r *http.Request) bool {
			switch {
			case r.URL.Path != "/v1/checkpoint":
				<-said.Done()
				return false
			case r.FormValue("witnessed") == "true":
				lastCalls.Add(1)
			default:
				w.Header().Set(api.HeaderWitnesses, "0")
				say()
			}
			return true
		})
		if must(job(t, url, key, t.TempDir(), 0).Run(t.Context())); lastCalls.Load() < runs {
			return
		}
	}
	t.Error("every run asked the witnesses")
}

// The outcome has expired, and the same request is scored by another version.
func TestWithNoKeyAnotherVersionStillReplacesNoScore(t *testing.T) {
	j := job(t, operator(t, history(0), signers, nil), "", t.TempDir(), 0)
	results := must(json.Marshal(submit.Line{ID: "0", Tenant: "alice", Model: &receipt.Digest{1}, ModelName: "fraud", Fingerprint: new(proved().requests[0].Fingerprint())}))
	must(0, os.WriteFile(j.Results, results, 0o600))
	if _, err := j.Run(t.Context()); err == nil || !bytes.Equal(results, must(os.ReadFile(j.Results))) {
		t.Errorf("%v, and the results are %s", err, must(os.ReadFile(j.Results)))
	}
}

func TestARunThatWaitsForItsFolderSendsNothingThatIsThere(t *testing.T) {
	dir := t.TempDir()
	must(run(t, operator(t, history(0), signers, nil), "", dir, 0))
	holder := must(receiptdir.Open(t.Context(), dir, nil))
	release := sync.OnceFunc(func() { time.AfterFunc(100*time.Millisecond, func() { holder.Close() }) })
	must(run(t, operator(t, history(0, 1), signers, func(_ http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodPut {
			if release(); strings.HasSuffix(r.URL.Path, "/0") {
				t.Error("a claim that has its receipt was sent again")
			}
		}
		return false
	}), "", dir, 0, 1))
}

func TestAMovedPinReplacesNoScore(t *testing.T) {
	dir, url := t.TempDir(), operator(t, history(0), signers, nil)
	first, again := job(t, url, "", dir, 0), job(t, url, "", dir, 0)
	first.NoReceipts, again.NoReceipts, again.Results, again.Config.Pinned["fraud"] = true, true, first.Results, []receipt.Digest{{1}}
	must(first.Run(t.Context()))
	results := must(os.ReadFile(first.Results))
	if _, err := again.Run(t.Context()); err == nil || !bytes.Equal(results, must(os.ReadFile(first.Results))) {
		t.Errorf("%v, and the results are %s", err, must(os.ReadFile(first.Results)))
	}
}
