package upgrade

import (
	"testing"

	"github.com/sliceproof/sliceproof/internal/tool/audit"
	"github.com/sliceproof/sliceproof/test/e2e"
)

// Tenants and auditors don't upgrade when the operator does.
func TestTheLastReleaseSubmitsToThisOneAndAuditsItFromOutside(t *testing.T) {
	t.Parallel()
	n := e2e.StartNetworkOn(t, "--stores 1")
	model := publish(t, n, "fraud", 1)
	n.Run(t, 0, nil, "model activate fraud --target-latency 1s --dir cluster", model)
	n.Run(t, 0, nil, "model generate again.onnx --layers 2 --width 4 --inputs 4 --seed 1 --count 3 --requests claims.jsonl")

	outsider := &e2e.Network{Dir: n.Dir, Program: e2e.Release(t, "0.3.0")}
	submit := "submit claims.jsonl --name fraud --dir cluster --tenant insurer-01 --model " + model
	outsider.Run(t, 0, nil, submit, "--out lone")
	outsider.Run(t, 0, nil, submit, "--out lines --job night")
	var report audit.Report
	if outsider.Run(t, 0, &report, "audit", outsider.FromOutside(), "--model", model); report.Verified != 6 {
		t.Errorf("the audit says %+v", report)
	}
}
