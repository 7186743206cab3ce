package overload

import (
	"os/exec"
	"testing"

	"github.com/sliceproof/sliceproof/test/e2e"
)

// Two versions of the large model are loaded in any rollout.
func TestAFloodOfTwoVersionsKeepsAProverWithinItsLimit(t *testing.T) {
	if *floodTime == 0 {
		t.Skip("needs -flood; see make check-floods")
	}
	if out, err := exec.Command("bash", "testdata/prover-limit.sh", e2e.Binary()).CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, out)
	}
}
