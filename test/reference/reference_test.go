// Package reference holds the second verifier, reference/verify.py, to the Go one. For each receipt, whether true or
// changed, both must give one verdict, and one result if they accept it.
package reference

import (
	"bytes"
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/importer"
	"github.com/sliceproof/sliceproof/internal/ml/importer/synth"
	"github.com/sliceproof/sliceproof/internal/proof"
	"github.com/sliceproof/sliceproof/internal/storage/translog/logtest"
	"github.com/sliceproof/sliceproof/internal/zk/seal"
	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/receipt/logproof"
)

const (
	trees  = "../../internal/ml/importer/trees/testdata/"
	tenant = "insurer-01"
)

var folder = flag.String("reference", "../../reference", "the folder of the Python verifier, which test/mutate replaces")

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// python runs a script with the standard library alone.
func python(t *testing.T, args ...string) *exec.Cmd {
	// go test runs a test again only if something that it looked at has changed.
	for _, source := range []string{*folder + "/verify.py", *folder + "/verify_claim.py", args[0]} {
		if source != "-c" {
			must(os.Stat(source))
		}
	}
	cmd := exec.CommandContext(t.Context(), "python3", append([]string{"-B", "-S"}, args...)...)
	cmd.Env = append(os.Environ(), "PYTHONPATH="+*folder)
	return cmd
}

// A trial is what both verifiers are given. The request and the inclusion file may be nil.
type trial struct {
	receipt, request, inclusion []byte
	model                       receipt.Digest
	tenant                      string
	id                          string // which a job's line needs beside its request
	logKeys                     string // by default, the key of logtest
}

// inGo does what the verify command does.
func (c trial) inGo() (*receipt.Result, error) {
	expect := receipt.Expect{Model: c.model, Tenant: c.tenant, ID: c.id}
	var fingerprint *receipt.Digest
	if c.request != nil {
		request, err := receipt.ParseScoredRequest(c.request)
		if err != nil {
			return nil, err
		}
		expect.Request, fingerprint = request, new(request.Fingerprint())
	}
	if c.inclusion != nil {
		key, err := logproof.ParseKey(cmp.Or(c.logKeys, logtest.PublicKey))
		if err != nil {
			return nil, err
		}
		if _, err := key.VerifyReceipt(c.inclusion, c.receipt, fingerprint); err != nil {
			return nil, err
		}
	}
	return receipt.Verify(c.receipt, expect)
}

// inPython returns what verify.py prints: a result, or else its reason for rejecting the trial.
func (c trial) inPython(t *testing.T) (result []byte, reason string) {
	dir := t.TempDir()
	write := func(name string, data []byte) string {
		if err := os.WriteFile(filepath.Join(dir, name), data, 0o600); err != nil {
			t.Fatal(err)
		}
		return filepath.Join(dir, name)
	}
	// In a folder of its own, verify.py shows that it needs no other file.
	script := write("verify.py", must(os.ReadFile(*folder+"/verify.py")))
	if c.request != nil || c.inclusion != nil || c.id != "" {
		script = *folder + "/verify_claim.py"
	}
	args := []string{script, write("receipt", c.receipt), "--model", c.model.String()}
	if c.id != "" {
		args = append(args, "--id", c.id)
	}
	if c.tenant != "" {
		args = append(args, "--tenant", c.tenant)
	}
	if c.request != nil {
		args = append(args, "--request", write("request", c.request))
	}
	if c.inclusion != nil {
		args = append(args, "--inclusion", write("inclusion", c.inclusion), "--log-key", cmp.Or(c.logKeys, logtest.PublicKey))
	}
	var stderr bytes.Buffer
	cmd := python(t, args...)
	cmd.Env, cmd.Stderr = append(cmd.Env, "PYTHONPATH="), &stderr
	result, err := cmd.Output()
	reason, rejected := strings.CutPrefix(stderr.String(), "rejected: ")
	if err != nil && (!rejected || cmd.ProcessState.ExitCode() != 1 || len(result) > 0) || err == nil && reason != "" {
		t.Fatalf("verify.py failed: %v\n%s", err, reason)
	}
	return result, reason
}

// agree fails the test unless both verifiers say the same. It returns verify.py's reason, if they reject the trial.
func (c trial) agree(t *testing.T) (reason string) {
	want, err := c.inGo()
	printed, reason := c.inPython(t)
	if (err == nil) != (reason == "") {
		t.Fatalf("Go says %v, and Python says %s", cmp.Or[any](err, "yes"), cmp.Or(reason, "yes"))
	}
	if err != nil {
		return reason
	}
	var got struct {
		receipt.Result
		SaturatedInputs []string `json:"saturated_inputs"`
		Checkpoint      struct {
			RetiredKey bool `json:"retired_key"`
		}
	}
	if err := json.Unmarshal(printed, &got); err != nil {
		t.Fatal(err)
	}
	if (len(got.SaturatedInputs) > 0) != (len(want.Saturated) > 0) {
		t.Errorf("in Go %v saturates, and in Python %v", want.Saturated, got.SaturatedInputs)
	}
	if c.inclusion != nil && got.Checkpoint.RetiredKey == strings.HasPrefix(cmp.Or(c.logKeys, logtest.PublicKey), logtest.PublicKey) {
		t.Errorf("under the keys %s, Python says %+v", c.logKeys, got.Checkpoint)
	}
	want.SecurityBits, want.Saturated, want.TopReasons = 0, nil, nil // The top reasons only sort an output.
	if !reflect.DeepEqual(&got.Result, want) {
		t.Errorf("Go gives %+v, and Python gives %+v", want, got.Result)
	}
	return ""
}

func compile(t *testing.T, onnx []byte, cuts ...int) (*proof.Prover, *receipt.Card) {
	m := must(importer.Import(onnx))
	manifest := must(proof.Compile(t.Context(), m, cuts, nil))
	return must(proof.NewProver(manifest, m)), manifest.Card()
}

// checkClass proves a few random requests in one class, and requires both verifiers to accept the last.
func checkClass(t *testing.T, p *proof.Prover, card *receipt.Card, class receipt.Class) {
	r := rand.New(rand.NewPCG(uint64(class.Rows), uint64(class.Slices)))
	batch := &receipt.Batch{Rows: class.Rows, Slices: class.Slices, Seed: [32]byte{byte(r.Uint32())}}
	var claims []receipt.Claim
	var last *receipt.Request
	for len(claims) < min(3, class.Rows) {
		last = randomRequest(r, card.Inputs)
		last.ID = fmt.Sprint("claim-", len(claims))
		if claim, err := card.Quantize(last); err == nil {
			claims, batch.Entries = append(claims, claim), append(batch.Entries, receipt.Entry{Tenant: tenant, ID: last.ID})
		}
	}
	if err := p.ProveBatch(t.Context(), batch, claims, nil); err != nil {
		t.Fatal(err)
	}
	file := batch.Tree(card).Receipt(len(claims) - 1).Bytes()
	c := trial{receipt: file, request: must(json.Marshal(last)), model: card.Commitment(), tenant: tenant}
	if reason := c.agree(t); reason != "" {
		t.Error("both reject it:", reason)
	}
}

// The table of kinds only grows, and nobody reads it.
func TestAnExpertCanReadItInAnAfternoon(t *testing.T) {
	if lines := bytes.Count(must(os.ReadFile(*folder+"/verify.py")), []byte("\n")) - len(seal.Kinds()); lines > 984 {
		t.Errorf("verify.py has %d lines beside its table", lines)
	}
}

func TestEveryClassOfTwoCuts(t *testing.T) {
	t.Parallel()
	p, card := compile(t, synth.Generate(synth.Demo), 2, 4)
	if card.Classes[0].Slices == card.Slices {
		t.Fatal("the model has one cut")
	}
	for _, class := range card.Classes {
		t.Run(fmt.Sprintf("%d slices, %d rows", class.Slices, class.Rows), func(t *testing.T) {
			t.Parallel()
			checkClass(t, p, card, class)
		})
	}
}

func TestTreesWithStrings(t *testing.T) {
	t.Parallel()
	p, card := compile(t, must(os.ReadFile(trees+"pipeline_strict.onnx")), 1)
	checkClass(t, p, card, card.Classes[1])
}
