package examples

import (
	"math"
	"os"
	"os/exec"
	"testing"

	"github.com/sliceproof/sliceproof/internal/tool/load"
	"github.com/sliceproof/sliceproof/test/e2e"
)

const smallInLine = "--in-line 1 --slices 2 --tenants 4 --provers 3 --prover-cores 2 --rate 10 --faults= --deadline"

// steps checks that an account has all the steps, and returns each one's median.
func steps(t *testing.T, account *load.Account) map[string]float64 {
	t.Helper()
	if account == nil || len(account.Steps) != 15 {
		t.Fatalf("the account is %+v", account)
	}
	medians := map[string]float64{}
	for _, step := range account.Steps {
		medians[step.Name] = step.Median
	}
	return medians
}

func TestBenchSaysWhereAnInLineCallWaitsOnAnotherProgramsNodes(t *testing.T) {
	t.Parallel()
	n := &e2e.Network{Dir: t.TempDir()}
	e2e.Check(t, os.WriteFile(n.Path("other"), e2e.Must(os.ReadFile(e2e.Binary())), 0o700))
	var report load.Report
	n.Run(t, 0, &report, "bench --scene in-line --dir cluster --program other --stores 1 --gateways 1", smallInLine, e2e.Patience,
		"--duration 3s --warm-up 1s --sudden 7 --model demo --beside live=5,files=20")
	if g := report.Groups; g["in-line"].Verified == 0 || g["sudden"].Offered != 7 || g["beside"].Offered == 0 || g["files"].Offered == 0 || report.WarmUp.Offered == 0 {
		t.Errorf("got %+v", report)
	}
	medians, slowest := steps(t, report.Waits["in-line"]), 0.0
	for _, step := range report.Waits["in-line"].Steps {
		slowest += step.Slowest
	}
	if min(medians["record"], medians["forward"], medians["slices"], medians["stack"], medians["seal"], medians["store"]) <= 0 ||
		math.Abs(slowest-report.Groups["in-line"].Worst) > 1e-3 && report.Waits["in-line"].Traced == report.Groups["in-line"].Verified {
		t.Errorf("the account %+v does not explain %+v", report.Waits["in-line"], report.Groups["in-line"].Tally)
	}
	n.Run(t, 2, nil, "bench --scene in-line --dir cluster") // whose nodes are the other program's
}

func TestBenchLosesARegionOfThreeThatAreFarApart(t *testing.T) {
	t.Parallel()
	if err := exec.Command("unshare", "--map-root-user", "--net", "test", "-w", "/dev/net/tun").Run(); err != nil {
		t.Skip("this system gives a user no network namespace, or no tunnel:", err)
	}
	n := &e2e.Network{Dir: t.TempDir()}
	var report load.Report
	n.Run(t, 0, &report, "bench --scene region-lost --round-trips 60ms,60ms,80ms", smallInLine, e2e.Patience, "--duration 8s --warm-up 0s --lose-region power@4s")
	// A request is not committed before it has been to another region and back.
	if record := steps(t, report.Waits["in-line"])["record"]; record < 0.06 || report.Costs.BytesBetweenRegions == 0 {
		t.Errorf("recording took %.3f s, and %v bytes crossed", record, report.Costs.BytesBetweenRegions)
	}
	if r := report.Recovery; r == nil || r.AtSeconds != 4 || r.After.Verified == 0 {
		t.Errorf("the recovery is %v", r)
	}
}
