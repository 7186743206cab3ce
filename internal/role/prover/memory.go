package prover

import (
	"cmp"
	"context"
	"runtime"
	"runtime/debug"
	"sync"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"github.com/sliceproof/sliceproof/internal/base/parallel"
	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/zk/arena"
)

// A budget divides a prover's memory.
type budget struct {
	// aim is for the arenas and the Go runtime together. It leaves slack for the
	// program's text, for wrong predictions and, on a small machine, for the system.
	aim int64
	// tasks is for the predicted memory of this prover's tasks, and hostTasks for that of
	// all provers of the machine. The rest is for weights, keys, boundaries and garbage.
	tasks, hostTasks int64
	// versions is for the weights and tables of the versions that it keeps loaded.
	versions int64
	// keys is the most for whole keys, which get only what all else leaves.
	keys int64
	// pair is the most that two versions may take: all that one small task leaves of the limit at which it would be killed.
	pair int64
	// usable is what versions, tasks and boundaries may have together of the limit at which it would be killed.
	usable int64
}

// beside divides what several versions of so many bytes leave between tasks and boundaries. Both get their usual shares
// if those fit. The running tasks may have more, if their batches were cut before a version came, and then boundaries give way.
func (b budget) beside(versions, running int64) (tasks, boundaries int64) {
	room := b.usable - versions
	tasks = min(b.tasks, max(room/4*3, smallTask))
	return tasks, min(boundaryShare(b.tasks), max(room-max(tasks, running), 64<<20))
}

// smallTask is the memory that two versions must leave for a task.
const smallTask = 1 << 30

func boundaryShare(tasks int64) int64 { return min(tasks/3, 4<<30) }

func budgetOf(config *cluster.Config) budget {
	cores := parallel.Cores()
	b := newBudget(leastMemory(memlimit.FromSystem, memlimit.FromCgroup), int64(config.MemoryMiB)<<20, cores)
	// Other provers may have the other cores, and the scheduler does not count their keys.
	b.keys = min(b.keys, leastMemory(memlimit.FromSystem)/6*int64(cores)/int64(runtime.NumCPU()))
	return b
}

// newBudget gives a prover 2 GiB for each core and at least 8, unless it is configured.
func newBudget(machine, configured int64, cores int) budget {
	total := cmp.Or(configured, int64(max(cores, 4))<<31)
	// Tasks get half of the machine. On a small one that would rule out the larger batches, so there they get all
	// but 1.5 GiB, up to 2.5 GiB. A small budget leaves as much, which is what two large versions take.
	hostTasks := max(machine/2, min(machine-3<<29, 5<<29))
	b := budget{
		aim:   min(total-total/16, machine-max(machine/16, 5<<27)),
		tasks: min(total/8*5, max(total/2, total-3<<29), hostTasks), hostTasks: hostTasks, versions: min(total/4, machine/6),
	}
	b.keys = b.versions
	b.usable = min(machine, cmp.Or(configured, machine)) - 256<<20
	b.pair = max(b.versions, b.usable-min(b.tasks, smallTask))
	return b
}

// leastLimit is the lowest memory limit at which the collector would not thrash. The heap has few pointers, so
// collections are cheap, and the limit can be close to what is live.
func leastLimit(m process.Memory) int64 { return m.Live + max(m.Live/8, 128<<20) }

// ampleGarbage is the garbage beyond which collections would get no cheaper that anyone could tell. By itself the collector lets
// the heap double, which with hundreds of versions is gigabytes of garbage.
//
// The collector's percentage keeps to that, and its limit is looser. At its limit the runtime gives pages back to the system
// whenever a task allocates, and the next task has to touch them anew.
func ampleGarbage(m process.Memory) int64 { return max(m.Live/4, 512<<20) }

// BoundMemory keeps the whole process within a prover's budget, until stop is called.
//
// The collector can't see the arenas, so its limit is what they leave of the budget. The limit is never set below
// what is live. If memory is short, the arenas' idle pages are released first, and then new tasks wait at the
// gate. The budget is exceeded only if the models, the boundaries and one task don't fit in it.
func BoundMemory(config *cluster.Config) (stop func()) { return bound(budgetOf(config).aim) }

func bound(aim int64) (stop func()) {
	// The limit and the percentage are set in steps, since setting either stops the world.
	const step = 32 << 20
	var mu sync.Mutex
	original, originalPercent := debug.SetMemoryLimit(-1), debug.SetGCPercent(100)
	percent := originalPercent
	debug.SetGCPercent(percent)
	balance := func() {
		mu.Lock()
		defer mu.Unlock()
		m := process.ReadMemory()
		least := leastLimit(m)
		_, resident := arena.Trim(aim - least)
		if ample := min(originalPercent, int(20*ampleGarbage(m)/m.Live)*5); ample != percent {
			percent = ample
			debug.SetGCPercent(percent)
		}
		if limit := max(min(aim-resident, m.Live+3*ampleGarbage(m)), least) / step * step; limit != m.Limit {
			debug.SetMemoryLimit(limit)
			if m.Held > limit+step {
				debug.FreeOSMemory() // by itself the runtime would give way more slowly than an arena is filled
			}
		}
	}
	arena.BeforeGrowth(balance)
	ctx, cancel := context.WithCancel(context.Background())
	var balancing sync.WaitGroup
	balancing.Go(func() {
		for ok := true; ok; ok = process.Sleep(ctx, 100*time.Millisecond) {
			balance()
		}
	})
	return func() {
		arena.BeforeGrowth(nil)
		cancel()
		balancing.Wait()
		debug.SetMemoryLimit(original)
		debug.SetGCPercent(originalPercent)
	}
}
