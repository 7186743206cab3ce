package prover

import (
	"cmp"
	"context"
	"math"
	"runtime"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
	"testing"
	"testing/synctest"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/zk/arena"
)

const mib, gib = 1 << 20, 1 << 30

func TestBudget(t *testing.T) {
	for _, c := range []struct {
		machine, configured int64
		cores               int
		aim, tasks          int64
	}{
		{16 * gib, 0, 4, 7680 * mib, 5 * gib},
		{512 * gib, 0, 4, 7680 * mib, 5 * gib},
		{512 * gib, 0, 1, 7680 * mib, 5 * gib},
		{512 * gib, 0, 16, 30 * gib, 20 * gib},
		{8 * gib, 0, 4, 7552 * mib, 4 * gib},
		{4 * gib, 0, 1, 3456 * mib, 2560 * mib},
		{512 * gib, 4 * gib, 16, 3840 * mib, 2560 * mib},
		{512 * gib, 16 * gib, 4, 15 * gib, 10 * gib},
		{16 * gib, 64 * gib, 4, 15 * gib, 8 * gib},
	} {
		if b := newBudget(c.machine, c.configured, c.cores); b.aim != c.aim || b.tasks != c.tasks {
			t.Errorf("%+v: %+v", c, b)
		}
	}
}

// A version of the 60M model takes from 550 to 645 MiB, by its cuts.
func TestOnlyAProverWithRoomOffersToHoldTwoLargeVersions(t *testing.T) {
	if small := newBudget(2*gib, 0, 2); small.pair > 800*mib {
		t.Errorf("%+v", small)
	}
	for _, larger := range []budget{newBudget(3*gib, 0, 2), newBudget(4*gib, 0, 2), newBudget(64*gib, 3*gib, 2), newBudget(64*gib, 4*gib, 2)} {
		if larger.pair < 2*645*mib {
			t.Errorf("%+v", larger)
		}
	}
}

func TestTwoLargeVersionsLeaveRoomForNewBatches(t *testing.T) {
	for _, limit := range []int64{3 * gib, 4 * gib, 16 * gib} {
		for _, b := range []budget{newBudget(limit, 0, 2), newBudget(64*gib, limit, 2)} {
			n := &node{machine: describeMachine(b), memory: newGate(b), versions: []*version{{}, {}}}
			taken := func() int64 { return cmp.Or(n.offer().BatchMemory, n.offer().Memory) + int64(n.boundaries.held.limit) }
			n.setResident(n.versions[0], 645*mib)
			usual := taken()
			n.setResident(n.versions[1], 645*mib)
			if 2*645*mib+taken() > limit-256*mib || limit == 16*gib && taken() != usual {
				t.Errorf("with %d MiB, tasks and boundaries may take %d, and usually %d", limit/mib, taken()/mib, usual/mib)
			}
			if n.setResident(n.versions[1], 0); taken() != usual || usual != b.tasks+b.tasks/3 {
				t.Errorf("with %d MiB, one version leaves them %d", limit/mib, taken()/mib)
			}
		}
	}
}

// Batches that were cut before the second version began to load are still proved.
func TestTwoLargeVersionsAndTheLargestTasksFitInTheLimit(t *testing.T) {
	for _, limit := range []int64{3 * gib, 4 * gib} {
		for _, b := range []budget{newBudget(limit, 0, 2), newBudget(64*gib, limit, 2)} {
			n := &node{machine: describeMachine(b), memory: newGate(b), versions: []*version{{}, {}}}
			n.setResident(n.versions[0], 645*mib)
			n.setResident(n.versions[1], 645*mib)
			usual := n.boundaries.held.limit
			n.memory.take(b.tasks)
			if n.giveWay(); 2*645*mib+b.tasks+int64(n.boundaries.held.limit) > limit {
				t.Errorf("with %d MiB, a task of %d is beside %d of boundaries", limit/mib, b.tasks/mib, n.boundaries.held.limit/mib)
			}
			n.memory.leave(b.tasks)
			if n.giveWay(); n.boundaries.held.limit != usual {
				t.Error("the boundaries did not get their room back")
			}
		}
	}
}

func TestLeastMemory(t *testing.T) {
	unknown := func() (uint64, error) { return 0, memlimit.ErrNoLimit }
	for name, c := range map[string]struct {
		machine, group memlimit.Provider
		want           int64
	}{
		"a machine":                      {memlimit.Limit(64 * gib), unknown, 64 * gib},
		"a container":                    {memlimit.Limit(64 * gib), memlimit.Limit(gib), gib},
		"a limit above the machine's":    {memlimit.Limit(gib), memlimit.Limit(64 * gib), gib},
		"a system that tells of no size": {unknown, unknown, 16 * gib},
	} {
		if got := leastMemory(c.machine, c.group); got != c.want {
			t.Errorf("%s: %d bytes", name, got)
		}
	}
}

// No page here is touched, so the test takes none of the memory that it counts.
func TestGarbageGivesWayToAnArena(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	arena.Trim(0) // what earlier tests left
	// What the last collection saw counts as live. So none may see the garbage, as one would under a limit.
	runtime.GC()
	runtime.KeepAlive(make([]byte, 600*mib))
	defer bound(gib)()
	var a arena.Arena
	defer a.Release()
	arena.Make[byte](&a, 700*mib)
	heap := process.ReadMemory().Held
	if _, resident := arena.Trim(math.MaxInt64); heap+resident > gib {
		t.Errorf("%d MiB of heap and %d of arenas", heap/mib, resident/mib)
	}
}

func TestIdlePagesGiveWayToWhatIsLive(t *testing.T) {
	var a arena.Arena
	arena.Make[byte](&a, 700*mib)
	a.Release()
	live := make([]byte, 600*mib)
	runtime.GC()
	bound(gib)() // which balances once at least
	if _, resident := arena.Trim(math.MaxInt64); resident > gib-600*mib || resident < 200*mib {
		t.Errorf("the arenas kept %d MiB", resident/mib)
	}
	runtime.KeepAlive(live)
}

func TestTheCollectorIsNotAskedTheImpossible(t *testing.T) {
	live := make([]byte, 600*mib)
	runtime.GC()
	defer bound(gib)()
	var a arena.Arena
	defer a.Release()
	arena.Make[byte](&a, 900*mib)
	if limit := debug.SetMemoryLimit(-1); limit < 680*mib || limit > 800*mib {
		t.Errorf("a limit of %d MiB", limit/mib)
	}
	runtime.KeepAlive(live)
}

func TestGate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, heap := newGate(budget{aim: 15, tasks: 10}), int64(0)
		g.heap = func() int64 { return heap }
		enter := func(ctx context.Context, need int64) {
			go g.enter(ctx, need, false)
			synctest.Wait()
		}
		expect := func(taken int64, why string) {
			t.Helper()
			if synctest.Wait(); g.inUse() != taken {
				t.Fatalf("%d is taken, and not %d: %s", g.inUse(), taken, why)
			}
		}
		enter(t.Context(), 6)
		impatient, cancel := context.WithCancel(t.Context())
		enter(impatient, 5)
		enter(t.Context(), 1)
		expect(6, "a task may not pass one that waits")
		cancel()
		expect(7, "a cancelled task stands in nobody's way")
		heap = 12
		enter(t.Context(), 3)
		expect(7, "the heap leaves no room")
		g.leave(6)
		expect(1, "nor does it now")
		heap = 100
		g.leave(1)
		expect(3, "a task that is alone always fits")
	})
}

func TestUrgentTasksPassALargeOneThatWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newGate(budget{aim: 200, tasks: 160})
		g.heap = func() int64 { return 0 }
		leaves := make(chan func(), 7)
		enter := func(lane service.Lane, need int64, yields bool, inUse int64, why string) {
			t.Helper()
			go func() {
				if leave, err := g.enter(service.WithLane(t.Context(), lane), need, yields); err == nil {
					leaves <- leave
				}
			}()
			if synctest.Wait(); g.inUse() != inUse {
				t.Fatalf("%d is in use, and not %d: %s", g.inUse(), inUse, why)
			}
		}
		enter(service.Ordinary, 100, true, 100, "the first task fits")
		enter(service.Ordinary, 100, true, 100, "the second does not")
		enter(service.Ordinary, 50, false, 150, "a live task passes one that yields")
		enter(service.Ordinary, 20, false, 150, "no ordinary task has the in-line tasks' memory")
		enter(service.InLine, 20, false, 170, "an in-line task passes both, into the memory that is kept for it")
		enter(service.InLine, 10, false, 180, "the next borrows what is free")
		enter(service.InLine, 10, false, 180, "but no more")
		(<-leaves)()
		(<-leaves)()
		if synctest.Wait(); g.inUse() != 160 {
			t.Fatalf("%d is in use: the in-line tasks should not keep the large one out", g.inUse())
		}
		for range 5 {
			(<-leaves)()
		}
		if g.inUse() != 0 {
			t.Errorf("%d is left in use", g.inUse())
		}
	})
}

func TestALargeHeapIsCollectedLongBeforeItsLimit(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	arena.Trim(0)
	live := make([]byte, gib)
	runtime.GC()
	defer bound(100 * gib)()
	var a arena.Arena
	defer a.Release()
	arena.Make[byte](&a, 700*mib) // which balances
	goal := []runtimemetrics.Sample{{Name: "/gc/heap/goal:bytes"}}
	runtimemetrics.Read(goal)
	if goal, limit := int64(goal[0].Value.Uint64()), debug.SetMemoryLimit(-1); goal > gib+768*mib || limit < goal+512*mib {
		t.Errorf("it is collected at %d MiB, and limited to %d", goal/mib, limit/mib)
	}
	runtime.KeepAlive(live)
}
