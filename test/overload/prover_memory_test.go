package overload

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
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

func TestAProversBudgetIsItsGOMEMLIMIT(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "cluster")
	if out, err := exec.Command(e2e.Binary(), "init", "--dir", dir, "--stores", "1", "--gateways", "1", "--provers", "1", "--tenants", "1", "--base-port", "0").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	prover := exec.Command(e2e.Binary(), "node", "--config", filepath.Join(dir, "prover-1", "node.json"))
	prover.Env = append(os.Environ(), "GOMEMLIMIT=1GiB")
	log, err := prover.StderrPipe()
	if err == nil {
		err = prover.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	defer prover.Wait()
	defer prover.Process.Kill()
	var line struct {
		MemoryMiB int `json:"memory_mib"`
	}
	for lines := json.NewDecoder(log); line.MemoryMiB == 0; {
		if err := lines.Decode(&line); err != nil {
			t.Fatal(err)
		}
	}
	if line.MemoryMiB > 1024 {
		t.Errorf("the prover aims at %d MiB", line.MemoryMiB)
	}
}
