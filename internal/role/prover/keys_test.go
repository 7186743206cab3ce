package prover

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestKeysGetOnlyWhatAllElseLeaves(t *testing.T) {
	for _, limit := range []int64{2 * gib, 3 * gib, 4 * gib, 8 * gib} {
		for _, b := range []budget{newBudget(limit, 0, 2), newBudget(64*gib, limit, 2)} {
			for tasks := int64(0); tasks <= b.tasks; tasks += 64 * mib {
				for heap := int64(0); heap <= b.pair+boundaryShare(b.tasks); heap += 64 * mib {
					if room := b.keyRoom(tasks, heap); room < 0 || room > limit/4 || room > 0 && room+heap/8*9+tasks+keySlack > b.aim {
						t.Fatalf("%d MiB of keys beside %d of tasks and %d of heap: %+v", room/mib, tasks/mib, heap/mib, b)
					}
				}
			}
		}
	}
	// Both slices of the 60M model, their keys and its version.
	if room := newBudget(64*gib, 0, 4).keyRoom(3*gib, 645*mib); room < 1700*mib {
		t.Errorf("a prover of four cores has %d MiB for keys", room/mib)
	}
}

func TestRoomIsGivenUpAtOnceAndTakenBackSlowly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var m lowMark
		for i, step := range []struct {
			after       time.Duration
			value, want int64
		}{
			{0, 9, 9}, {markPeriod - time.Second, 2, 2}, {2 * time.Second, 9, 2}, {markPeriod - 2*time.Second, 8, 2},
			{2 * time.Second, 9, 8}, {0, 0, 0}, {2 * markPeriod, 9, 9},
		} {
			if time.Sleep(step.after); m.add(step.value) != step.want {
				t.Errorf("step %d: %+v", i, m)
			}
		}
	})
}
