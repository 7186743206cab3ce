//go:build linux

package lab

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"
)

// A dying process may have left its mount namespace, and still have a file open.
func TestPowerReturnsToADiskThatIsStillInUse(t *testing.T) {
	folder, other := filepath.Join(t.TempDir(), "disk"), t.TempDir()
	d, err := NewDisk(folder)
	defer syscall.Unmount(folder, syscall.MNT_DETACH)
	if err != nil || !d.ForgetsUnsynced() {
		t.Skip("it needs root and a loop device")
	}
	bound := syscall.Mount(folder, other, "", syscall.MS_BIND, "")
	held, err := os.Open(other)
	if err := errors.Join(bound, err, syscall.Unmount(other, syscall.MNT_DETACH), d.CutPower()); err != nil {
		t.Fatal(err)
	}
	time.AfterFunc(300*time.Millisecond, func() { held.Close() })
	if err := errors.Join(d.RestorePower(), os.WriteFile(filepath.Join(folder, "file"), nil, 0o600)); err != nil {
		t.Error(err)
	}
}
