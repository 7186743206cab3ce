package users

import (
	"bytes"
	"encoding/json"
	"os"
	"testing"

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/tool/audit"
	"github.com/sliceproof/sliceproof/test/e2e"
)

// transparencyLog goes the ways of docs/design/log.md.
func (u *users) transparencyLog(t *testing.T) {
	request, path := u.claim(t, 0)
	u.write(t, "claim.json", request)
	u.Run(t, 0, nil, "extract receipts/v1 claim-0 --out claim-0.receipt --inclusion claim-0.tlog-proof")
	verify := func(code int, into any, file string) {
		t.Helper()
		u.Run(t, code, into, "verify", file, "--model", u.v1, "--request claim.json --inclusion claim-0.tlog-proof --log-key", u.Layout.LogKey)
	}
	var proved struct {
		Rows   int
		Logged struct{ Segment int }
	}
	if verify(0, &proved, path); proved.Rows == 0 || proved.Logged.Segment == 0 {
		t.Errorf("verify says %+v", proved)
	}
	u.Run(t, 2, nil, "verify", path, "--model", u.v1, "--inclusion claim-0.tlog-proof")

	// Anyone with the model can make a receipt for that very request. It verifies, and is not in the log.
	u.Run(t, 0, nil, "prove v1.onnx --slices 3 --tenant insurer-01 --requests claim.json --out offline")
	u.Run(t, 0, nil, "verify offline/0.receipt --model", u.v1, "--request claim.json")
	verify(1, nil, "offline/0.receipt")

	// The archive extends what the insurers kept, and one that was cut short does not.
	u.AwaitProvers(t, 3) // and redundant stores
	head := u.passes(t, 20, 20, "--dir cluster --checkpoint claim-0.tlog-proof --checkpoint receipts/v2/checkpoint").Head
	cut := u.copyArchive(t, head.Number)
	seeds := map[store.Digest]bool{{}: true}
	for _, s := range cut.segments {
		if seeds[s.Seed] || s.Incarnation.Counter != 1 {
			t.Errorf("segment %d has no seed of its own, or is of the incarnation %d", s.Number, s.Incarnation.Counter)
		}
		seeds[s.Seed] = true
	}
	u.passes(t, 20, 20, cut.dir, "--checkpoint receipts/v2/checkpoint --log-key", u.Layout.LogKey)
	e2e.Check(t, os.Remove(cut.path(head.Number)))
	u.finds(t, "segments of a checkpoint", cut.dir, "--checkpoint receipts/v2/checkpoint --log-key", u.Layout.LogKey)

	// The copy was made before this request was accepted, so it has no outcome there.
	body := append([]byte(`{"model": "fraud", "id": "later",`), request[bytes.Index(request, []byte(`"inputs"`)):]...)
	token, url := u.Layout.Tenants["insurer-02"], u.Layout.Gateways[0]+"/v1/requests/later"
	var accepted []byte
	e2e.Eventually(t, func() (done bool) {
		code, answer := u.Call(token, "PUT", url, string(body))
		accepted = answer
		return code == 202
	})
	u.write(t, "accepted.jsonl", accepted)
	u.finds(t, `"later" of "insurer-02" was accepted`, cut.dir, "--acceptances accepted.jsonl --log-key", u.Layout.LogKey)
	e2e.Eventually(t, func() bool { code, _ := u.Call(token, "GET", url+"?wait=60", ""); return code == 200 })
	var report audit.Report
	if u.Run(t, 0, &report, u.audit("--dir cluster --acceptances accepted.jsonl")...); report.Acceptances != 1 {
		t.Errorf("the report is %s", e2e.Must(json.Marshal(report)))
	}
}
