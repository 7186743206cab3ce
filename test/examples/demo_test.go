package examples

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/internal/tool/load"
	"github.com/sliceproof/sliceproof/test/e2e"
)

func TestDemo(t *testing.T) {
	t.Parallel()
	demo := exec.Command("../../examples/demo.sh")
	demo.Env = append(os.Environ(), "SLICEPROOF="+e2e.Binary())
	out, err := demo.CombinedOutput()
	// The forged score must get as far as the proof, and not merely spoil the file.
	if err != nil || !strings.Contains(string(out), "forged.receipt is rejected: the proof does not verify") {
		t.Fatalf("%v\n%s", err, out)
	}
}

func TestBench(t *testing.T) {
	t.Parallel()
	n := &e2e.Network{Dir: t.TempDir()}
	n.Run(t, 0, nil, "model generate m.onnx --layers 2 --width 8")
	var report load.Report
	n.Run(t, 0, &report, "bench --model m.onnx --stores 1 --provers 2 --prover-cores 2 --rate 5 --duration 3s --kill 50%@1s --deadline", e2e.Patience)
	for _, role := range report.Costs.Roles {
		if report.Verified == 0 || role.CoreSeconds <= 0 || role.BytesSent <= 0 || role.PeakMemory <= 0 {
			t.Errorf("%d results, and %+v", report.Verified, role)
		}
	}
}

func TestBenchPlaysAScene(t *testing.T) {
	t.Parallel()
	n := &e2e.Network{Dir: t.TempDir()}
	n.Run(t, 0, nil, "model generate m.onnx --layers 2 --width 8")
	var report load.Report
	n.Run(t, 0, &report, "bench --scene zone-silent --exchange 0 --model m.onnx --tenants 9 --provers 3 --prover-cores 2",
		"--scale 0.002 --duration 8s --job-lines 20 --freeze zone-b@2s+3s --faults= --deadline", e2e.Patience)
	if report.Groups["standard"].Offered == 0 || report.Groups["files"].Verified == 0 || report.Groups["bulk"].Verified == 0 || report.Costs.ArchiveBytes == 0 {
		t.Errorf("got %+v, and %v bytes of archive", report.Groups, report.Costs.ArchiveBytes)
	}
}
