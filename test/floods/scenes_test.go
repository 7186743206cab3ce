//go:build linux

package floods

import (
	"os/exec"
	"testing"

	"github.com/sliceproof/sliceproof/test/knownbug"
)

func TestATenantsFloodOfBothGatewaysRefusesNoLightTenant(t *testing.T) {
	play(t, "test/promises/refusals.py")
}

func TestAllOfATenantsFloodIsToldBusy(t *testing.T) {
	if *floodTime > 0 {
		knownbug.ByChance(t, "P2")
	}
	play(t, "test/promises/refusals.py", "--answers")
}

func TestAFloodOfConnectionsAtBothPortsMakesNothingLate(t *testing.T) {
	play(t, "test/promises/scenes.py", "strangers")
}

// play runs a script of the second checker, which needs eight idle cores and the built program.
func play(t *testing.T, script string, args ...string) {
	if *floodTime == 0 {
		t.Skip("needs -flood; see make check-floods")
	}
	cmd := exec.Command(script, args...)
	cmd.Dir = "../.."
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, out)
	}
}
