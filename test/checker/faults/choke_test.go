//go:build linux

package faults

import (
	"errors"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/test/checker/lab"
)

func TestAChokeExcusesOneExitForLackOfRoom(t *testing.T) {
	now := time.Now()
	forRoom := &lab.Exit{At: now, Cause: "failed to commit tx: write db: no space left on device"}
	c := &choke{lastFull: now}
	if !c.excuses(forRoom) {
		t.Error("the documented exit is not excused")
	}
	for name, excused := range map[string]bool{
		"a second exit":       c.excuses(forRoom),
		"with no choke":       (*choke)(nil).excuses(forRoom),
		"after room returned": (&choke{lastFull: now.Add(-2 * dying)}).excuses(forRoom),
		"for another cause":   (&choke{lastFull: now}).excuses(&lab.Exit{At: now, Cause: "panic: nil map"}),
		"by a signal":         (&choke{lastFull: now}).excuses(&lab.Exit{At: now}),
		"a failed restart":    (&choke{lastFull: now}).excuses(errors.New("no space left on device")),
	} {
		if excused {
			t.Errorf("excused: %s", name)
		}
	}
}
