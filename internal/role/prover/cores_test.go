package prover

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/sliceproof/sliceproof/internal/base/parallel"
	"github.com/sliceproof/sliceproof/internal/role/proverapi/duty"
)

func TestTasksThatYieldPauseBesideOneThatDoesNot(t *testing.T) {
	for _, end := range []string{"it leaves", "they are due", "they are cancelled"} {
		synctest.Test(t, func(t *testing.T) {
			c := newCores(2)
			c.setYielding([]uint64{1, 2, 3})
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			_, leave := c.enter(t.Context(), 4, 1)
			var passed atomic.Uint64 // the sum of their numbers
			for attempt := range uint64(3) {
				ctx, _ := c.enter(ctx, 1+attempt, 1)
				go func() {
					parallel.PauseOf(ctx)()
					passed.Add(1 + attempt)
				}()
			}
			if synctest.Wait(); passed.Load() != 1 {
				t.Error("only the oldest should go on")
			}
			map[string]func(){"it leaves": leave, "they are due": func() { c.setYielding(nil) }, "they are cancelled": cancel}[end]()
			if synctest.Wait(); passed.Load() != 1+2+3 {
				t.Error("all should go on once", end)
			}
		})
	}
}

func TestALargeLiveTaskHasEightCoresToItself(t *testing.T) {
	for cores, paused := range map[int]bool{8: true, 12: false} {
		c := newCores(duty.Width(duty.SlotsFor(cores)))
		c.setYielding([]uint64{1})
		c.enter(t.Context(), 1, 1)
		if c.enter(t.Context(), 2, duty.Takes(1<<30, false)); c.mayCompute(entrant{1, 1}) == paused {
			t.Errorf("on %d cores the other task should be paused: %v", cores, paused)
		}
	}
}

func TestItTakesTwoNarrowTasksToPauseAnother(t *testing.T) {
	c := newCores(1)
	c.setYielding([]uint64{1})
	c.enter(t.Context(), 1, 1)
	for attempt, computes := range []bool{true, false} {
		if c.enter(t.Context(), 2+uint64(attempt), duty.Takes(0, true)); c.mayCompute(entrant{1, 1}) != computes {
			t.Errorf("beside %d narrow tasks the other should compute: %v", 1+attempt, computes)
		}
	}
}
