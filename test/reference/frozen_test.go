package reference

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/internal/zk/seal"
	"github.com/sliceproof/sliceproof/receipt"
)

const format2 = "../../receipt/testdata/format-2/"

// stems lists the files that match a pattern with some ending, less that ending.
func stems(t testing.TB, pattern, ending string) (stems []string) {
	for _, path := range must(filepath.Glob(pattern + ending)) {
		stems = append(stems, strings.TrimSuffix(path, ending))
	}
	if stems == nil {
		t.Fatal("there is no", pattern+ending)
	}
	return stems
}

// A frozen receipt is one that a release has made, and that every later verifier must accept.
type frozen struct {
	Name             string
	Receipt, Request []byte
	Result           receipt.Result
}

// frozenReceipts reads those of every format. M.kind-N.receipt is M's request in another stack.
func frozenReceipts(t testing.TB) (all []frozen) {
	for _, stem := range stems(t, "../../receipt/testdata/format-*/*", ".receipt") {
		model, _, _ := strings.Cut(stem, ".kind-")
		f := frozen{Name: stem[strings.Index(stem, "format-"):], Receipt: must(os.ReadFile(stem + ".receipt")), Request: must(os.ReadFile(model + ".request.json"))}
		must(0, json.Unmarshal(must(os.ReadFile(stem+".result.json")), &f.Result))
		all = append(all, f)
	}
	return all
}

// check allows a later verifier to say more of what saturates.
func (f frozen) check(t *testing.T, got receipt.Result) {
	if f.Result.Saturated == nil {
		got.Saturated = nil
	}
	if !reflect.DeepEqual(got, f.Result) {
		t.Errorf("%s proves %+v, and did prove %+v", f.Name, got, f.Result)
	}
}

func TestFrozenReceiptsVerifyInGoAndPython(t *testing.T) {
	t.Parallel()
	for _, f := range frozenReceipts(t) {
		t.Run(f.Name, func(t *testing.T) {
			t.Parallel()
			c := trial{receipt: f.Receipt, request: f.Request, model: f.Result.Model, tenant: f.Result.Tenant, id: f.Result.ID}
			if reason := c.agree(t); reason != "" {
				t.Fatal("both reject it:", reason)
			}
			f.check(t, *must(c.inGo()))
		})
	}
}

const verifyEach = `
import { readFileSync } from "node:fs";
import { verify } from "./index.js";
const results = [];
for (const f of JSON.parse(readFileSync("frozen.json"))) {
  const expected = { model: f.Result.model_commitment, id: f.Result.id, request: Buffer.from(f.Request, "base64") };
  for (const encoding of f.Name.endsWith("1/trees") ? ["utf8", "utf16le"] : []) {
    await verify(Buffer.from(f.Receipt, "base64"), { ...expected, request: Buffer.from("\ufeff" + expected.request, encoding) });
  }
  results.push(await verify(Buffer.from(f.Receipt, "base64"), expected).catch((cause) => { throw new Error(f.Name, { cause }); }));
}
console.log(JSON.stringify(results));
`

func TestFrozenReceiptsVerifyInWebAssembly(t *testing.T) {
	if _, err := exec.LookPath("node"); err != nil {
		t.Skip("needs Node.js, which make test provides")
	}
	t.Parallel()
	all, dir := frozenReceipts(t), t.TempDir()
	run := func(dir string, argv ...string) []byte {
		cmd := exec.CommandContext(t.Context(), argv[0], argv[1:]...)
		cmd.Dir, cmd.Env, cmd.Stderr = dir, append(os.Environ(), "GOEXPERIMENT=", "GOOS=js", "GOARCH=wasm"), t.Output()
		out, err := cmd.Output()
		if err != nil {
			t.Fatal(argv[0], err)
		}
		return bytes.TrimSpace(out)
	}
	must(0, os.CopyFS(dir, os.DirFS("../../web/npm")))
	must(0, os.CopyFS(dir, os.DirFS(filepath.Join(string(run("", "go", "env", "GOROOT")), "lib/wasm"))))
	must(0, os.WriteFile(filepath.Join(dir, "frozen.json"), must(json.Marshal(all)), 0o600))
	run("", "go", "build", "-trimpath", "-buildvcs=false", "-o", filepath.Join(dir, "verifier.wasm"), "../../web/wasm")
	var results []receipt.Result
	must(0, json.Unmarshal(run(dir, "node", "--input-type=module", "--eval", verifyEach), &results))
	for i, f := range all {
		f.check(t, results[i])
	}
}

func TestEveryKindHasAFrozenReceipt(t *testing.T) {
	kinds := frozenKinds(t)
	for i := range seal.Kinds() {
		if !kinds[i+1] {
			t.Error("none is of kind", i+1)
		}
	}
}

func frozenKinds(t *testing.T) map[int]bool {
	kinds := map[int]bool{}
	for _, f := range frozenReceipts(t) {
		kinds[must(receipt.ParseUnverified(f.Receipt)).Place.Kind] = true
	}
	return kinds
}

// presentCard names the card that this release's protocol gives a model.
func presentCard(model string) string {
	return fmt.Sprintf("%s.protocol-%d.card.json", model, receipt.Protocol)
}

// Tenants have pinned commitments, and regulators recompute them from the files. A new protocol changes a model's keys,
// and must not change the model.
func TestFrozenModelsCompileToTheSameCards(t *testing.T) {
	t.Parallel()
	for _, model := range stems(t, format2+"*", ".onnx") {
		_, card := compile(t, must(os.ReadFile(model+".onnx")), defaultCuts...)
		first := must(receipt.ParseCard(must(os.ReadFile(model + ".card.json"))))
		if card.Graph != first.Graph || !reflect.DeepEqual(slices.Concat(card.Inputs, card.Outputs), slices.Concat(first.Inputs, first.Outputs)) {
			t.Errorf("%s.onnx is now another model than its first card's", model)
		}
		if want := must(os.ReadFile(presentCard(model))); card.Commitment() != sha256.Sum256(want) {
			t.Errorf("%s.onnx now has the card\n%s\nand had\n%s", model, card.Bytes(), want)
		}
	}
}
