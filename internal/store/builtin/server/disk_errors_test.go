//go:build linux

package server_test

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/sliceproof/sliceproof/test/knownbug"
)

// A limit of zero on the size of files makes every write of one store fail.
func TestAStoreOutlivesErrorsOfItsDisk(t *testing.T) {
	knownbug.Expect(t, "S39")
	d := layOut(t, 3).begin()
	pid := d.running[0].Process.Pid
	check(unix.Prlimit(pid, unix.RLIMIT_FSIZE, &unix.Rlimit{}, nil))
	d.decide("a", "proof")
	time.Sleep(3 * time.Second)
	if !runs(pid) {
		t.Error("the store has exited")
	}
}
