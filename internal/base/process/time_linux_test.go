package process

import (
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"
)

func TestTimeLeavesOutAFreeze(t *testing.T) {
	const freeze = 3 * time.Second
	start := time.Now()
	took := Time(func() {
		script := fmt.Sprintf("kill -STOP %d; sleep %g; kill -CONT %[1]d", os.Getpid(), freeze.Seconds())
		if err := exec.Command("sh", "-c", script).Run(); err != nil {
			t.Error(err)
		}
	})
	if elapsed := time.Since(start); took <= 0 || took > elapsed-freeze/2 {
		t.Errorf("it counted %v of %v", took, elapsed)
	}
}
