package autoscale

import (
	"math"
	"testing"

	"github.com/sliceproof/sliceproof/internal/tool/load"
	"github.com/sliceproof/sliceproof/test/e2e"
)

type paidReport struct {
	load.Report
	Bought struct {
		Seconds []float64
		Idle    int
	}
}

const smallScene = "--in-line 1 --model m.onnx --slices 2 --stores 1 --gateways 1 --cores 4 --prover-cores 2 --faults= --warm-up 0s --job-lines 50"

func benchScene(t *testing.T, args ...any) (report paidReport) {
	t.Parallel()
	n := &e2e.Network{Dir: t.TempDir()}
	n.Run(t, 0, nil, "model generate m.onnx --layers 2 --width 16 --inputs 16")
	n.Run(t, 2, nil, "bench --scene backlog --reclaim 50%@1s+15s")
	n.Run(t, 2, nil, "bench --scene day --hours 12,12")
	n.Run(t, 0, &report, append([]any{"bench", smallScene, "--deadline", e2e.Patience}, args...)...)
	if report.Verified == 0 || report.Paid == nil {
		t.Fatalf("%v", &report.Report)
	}
	return report
}

func TestADayIsPaidFromEachProversOrderToItsExit(t *testing.T) {
	r := benchScene(t, "--scene day --duration 2s --reclaim 50%@3s+30s,100%@6s+15s") // of which the first is well after the quiet phase
	// Four cores allow a fortieth of the surge's 10,000 a second.
	if night, peak := r.Phases[0].Rate, r.Phases[6].Rate; math.Abs(night-100) > 1e-6 || math.Abs(peak-250) > 1e-6 {
		t.Errorf("the night has %v a second, and the peak %v", night, peak)
	}
	if bought := len(r.Bought.Seconds) + r.Bought.Idle; bought < 3 || len(r.Bought.Seconds) == 0 {
		t.Errorf("three provers were reclaimed, and these were bought: %+v", r.Bought)
	}
	// A prover that has been given notice is paid beside its replacement.
	if quiet, reclaimed := r.Phases[0].PaidCores.Provers, r.Phases[1].PaidCores.Provers+r.Phases[2].PaidCores.Provers; math.Abs(quiet-4) > 0.2 || reclaimed <= 2*quiet {
		t.Errorf("two provers of two cores were paid as %v", &r.Report)
	}
	// When all the provers are taken back, they stay until their replacements have settled.
	if overlapping := r.Phases[4].PaidCores.Provers; overlapping < 7 {
		t.Errorf("2 to 4 s after a reclaim, only %.1f cores were paid", overlapping)
	}
	if r.Paid.PerResultOfDay <= 0 || r.Paid.CoreSeconds.Others <= 0 {
		t.Errorf("%+v", r.Paid)
	}
}

func TestAFixedFleetIsPaidThroughout(t *testing.T) {
	r := benchScene(t, "--scene backlog --duration 4s")
	if cores := r.Paid.CoreSeconds.Provers / r.ElapsedSeconds; math.Abs(cores-4) > 0.1 || r.Groups["bulk"].Verified == 0 {
		t.Errorf("four cores were paid as %.2f: %v", cores, &r.Report)
	}
}
