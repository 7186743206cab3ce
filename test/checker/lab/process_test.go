//go:build linux

package lab

import (
	"os/exec"
	"testing"
)

// Or a store would see its disk fail in a power cut, and exit by itself.
func TestAPausedProcessHasStopped(t *testing.T) {
	cmd := exec.CommandContext(t.Context(), "sleep", "600")
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { cmd.Wait() })
	p := Process{current: &life{process: cmd.Process}}
	for range 500 {
		if p.Pause(); !anyThreadStopped(cmd.Process.Pid) {
			t.Fatal("it is still running")
		}
		p.Resume()
	}
}
