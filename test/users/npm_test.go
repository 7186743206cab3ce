package users

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	cosignature "github.com/transparency-dev/formats/note"
	"golang.org/x/mod/sumdb/note"

	"github.com/sliceproof/sliceproof/internal/node/release"
	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/receipt/logproof"
	"github.com/sliceproof/sliceproof/test/e2e"
)

// npmPackage installs what make npm wrote, and has a program in TypeScript verify the cluster's receipts with it.
func (u *users) npmPackage(t *testing.T) {
	compiler := os.Getenv("SLICEPROOF_TSC")
	if compiler == "" {
		t.Skip("needs SLICEPROOF_TSC and make npm, which make test provides")
	}
	request, path := u.claim(t, 0)
	other, _ := u.claim(t, 1)
	u.Run(t, 0, nil, "extract receipts/v1 claim-0 --out", path, "--inclusion npm.tlog-proof")
	text, _ := u.printed(t, path, "--model", u.v1.String())
	u.write(t, "line.jsonl", request)
	u.Run(t, 0, nil, "submit line.jsonl --job npm --name fraud --out npm --dir cluster --tenant insurer-03 --model", u.v2)
	u.Run(t, 0, nil, "extract npm npm.0/claim-0 --out line.receipt")
	old := e2e.Must(os.ReadFile("../../receipt/testdata/format-1/trees.receipt"))
	dated, witness := cosigned(u.Read("npm.tlog-proof"))
	given := e2e.Must(json.Marshal(map[string]any{
		"model": u.v1, "otherModel": u.v2, "request": string(request), "otherRequest": string(other),
		"receipt": u.Read(path), "inclusion": string(u.Read("npm.tlog-proof")), "logKey": u.Layout.LogKey,
		"dated": string(dated), "witness": witness,
		"text": text, "line": u.Read("line.receipt"), "lineRequest": string(request),
		"oldReceipt": old, "oldModel": e2e.Must(receipt.NamedModel(old)),
		"result": e2e.Must(receipt.Verify(u.Read(path), receipt.Expect{Model: u.v1, Request: e2e.Must(receipt.ParseScoredRequest(request))})),
	}))
	u.write(t, "given.mts", append([]byte("export default "), given...))
	u.write(t, "verify.mts", e2e.Must(os.ReadFile("testdata/verify.mts")))
	u.write(t, "package.json", []byte("{}"))
	for _, argv := range [][]string{
		{"npm", "install", "--offline", "--no-audit", e2e.Must(filepath.Abs("../../dist/sliceproof-verify-" + release.Current + ".tgz"))},
		{compiler, "--strict", "--module", "nodenext", "verify.mts"},
		{"node", "verify.mjs"},
	} {
		cmd := exec.CommandContext(t.Context(), argv[0], argv[1:]...)
		cmd.Dir = u.Dir
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Fatalf("%v: %v\n%s", argv, err, out)
		}
	}
}

// cosigned returns an inclusion file with the cosignature of a new ML-DSA witness, and that witness's key.
func cosigned(inclusion []byte) (_ []byte, key string) {
	private, key, _ := cosignature.GenerateMLDSAKey("witness.test")
	in := e2e.Must(logproof.ParseInclusion(inclusion))
	_, err := note.Open(in.Checkpoint, note.VerifierList())
	in.Checkpoint = e2e.Must(note.Sign(err.(*note.UnverifiedNoteError).Note, e2e.Must(cosignature.NewMLDSASigner(private))))
	return in.Bytes(), key
}
