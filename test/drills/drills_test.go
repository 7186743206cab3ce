//go:build linux

// Package drills times what clients feel when one thing fails under a steady load, and checks that noise causes no election.
// Each drill is a run of sliceproof bench. They are timed and need idle cores, so only make check runs them.
package drills

import (
	"encoding/json"
	"flag"
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/internal/tool/load"
	"github.com/sliceproof/sliceproof/test/e2e"
)

var (
	stalls = flag.Bool("stalls", false, "time each fault")
	more   = flag.String("flags", "", "more flags for sliceproof bench, such as --round-trips=30ms,50ms,70ms")
)

func TestMain(m *testing.M) { e2e.Main(m) }

// smallInLine is the scene in-line, at a size that five cores serve with room to spare.
const smallInLine = "bench --json --scene=in-line --in-line=2 --provers=3 --prover-cores=2 --faults= "

// bench fails the test if a request is lost, wrong or failed, or if over one in a thousand is refused.
func bench(t *testing.T, flags string, args ...any) (report load.Report) {
	var stderr strings.Builder
	command := exec.CommandContext(t.Context(), e2e.Binary(), strings.Fields(smallInLine+fmt.Sprintf(flags, args...)+" "+*more)...)
	command.Stderr = &stderr
	out, err := command.Output()
	if err != nil {
		t.Fatalf("%v\n%s%s", err, out, &stderr)
	}
	e2e.Check(t, json.Unmarshal(out, &report))
	if all := report.Groups["in-line"]; all.Verified == 0 || 1000*all.Refused > all.Offered {
		t.Errorf("of %d requests, %d were verified and %d refused", all.Offered, all.Verified, all.Refused)
	}
	return report
}

func TestClientsHardlyNoticeOneFault(t *testing.T) {
	if !*stalls {
		t.Skip("it needs -stalls")
	}
	const workerLost, leaderLost = 3.0, 5.0 // the seconds within which 99.9% of calls must end
	for _, drill := range []struct {
		how, who string
		within   float64
	}{
		{"kill", "scheduler", leaderLost}, {"freeze", "scheduler", leaderLost},
		{"kill", "leader", leaderLost}, {"freeze", "leader", leaderLost},
		{"kill", "machine", leaderLost}, {"freeze", "machine", leaderLost},
		{"kill", "prover-1", workerLost}, {"freeze", "prover-1", workerLost},
		{"freeze", "sealer-1", workerLost}, {"freeze", "gateway-1", workerLost},
	} {
		t.Run(drill.how+"-"+drill.who, func(t *testing.T) {
			felt := bench(t, "--rate=100 --duration=20s --%s=%s@8s", drill.how, drill.who).Recovery
			if t.Log(felt); felt.After.P999 > drill.within {
				t.Errorf("99.9%% of calls must end within %.0f s", drill.within)
			}
		})
	}
}
