//go:build linux

package floods

import (
	"os/exec"
	"testing"

	"github.com/sliceproof/sliceproof/test/knownbug"
)

func TestATenantsFloodOfBothGatewaysRefusesNoLightTenant(t *testing.T) {
	playKnownBug(t, "P2", "test/promises/refusals.py")
}

func TestAFloodOfConnectionsAtBothPortsMakesNothingLate(t *testing.T) {
	playKnownBug(t, "P10", "test/promises/scenes.py", "strangers")
}

// playKnownBug runs a script of the second checker, which needs eight idle cores and the built program.
func playKnownBug(t *testing.T, bug, script string, args ...string) {
	if *floodTime == 0 {
		t.Skip("needs -flood; see make check-floods")
	}
	knownbug.Expect(t, bug)
	play := exec.Command(script, args...)
	play.Dir = "../.."
	if out, err := play.CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, out)
	}
}
