package prover

import (
	"os"
	"runtime"
	"strconv"
	"strings"

	"github.com/sliceproof/sliceproof/internal/scheduler/plan"
)

// divideMemory says how much of the machine is for tasks, and how much is left for
// weights, keys, boundaries and the collector. On a small machine half would rule out
// the larger batches, and the rest need less than that.
func divideMemory() (tasks, rest int64) {
	memory := int64(16 << 30)
	if kib, err := strconv.ParseInt(field("/proc/meminfo", "MemTotal:"), 10, 64); err == nil {
		memory = kib << 10
	}
	if limit, err := strconv.ParseInt(field("/sys/fs/cgroup/memory.max", ""), 10, 64); err == nil {
		memory = min(memory, limit)
	}
	tasks = max(memory/2, min(memory-3<<29, 5<<29))
	return tasks, memory - tasks
}

// HeapLimit is what the collector should keep a prover's heap under. The tasks' large
// buffers are outside it.
func HeapLimit() int64 {
	_, rest := divideMemory()
	return max(rest-5<<27, 7<<27)
}

// describeMachine decides how much to take on. It is asked of Linux; elsewhere the
// prover supposes 16 GiB, and goes by the host's name alone.
func describeMachine() plan.Offer {
	cores := runtime.GOMAXPROCS(0)
	forTasks, _ := divideMemory()
	host, _ := os.Hostname()
	return plan.Offer{
		// A task uses every core, but not all of the time: it also waits for its input,
		// and has parts that only a few cores can share. On one core a second task
		// would only make both take twice as long.
		Slots:      min(max(cores/4, 2), cores, 8),
		Memory:     min(forTasks, int64(max(cores, 4))*5<<28),
		HostMemory: forTasks,
		// Provers that are pinned to different cores share nothing that matters.
		Host:  host + " " + field("/proc/sys/kernel/random/boot_id", "") + " " + field("/proc/self/status", "Cpus_allowed_list:"),
		Share: min(1, float64(cores)/float64(runtime.NumCPU())),
	}
}

// field returns the word after a label in a file, or "".
func field(path, label string) string {
	text, _ := os.ReadFile(path)
	_, rest, _ := strings.Cut(string(text), label)
	for word := range strings.FieldsSeq(rest) {
		return word
	}
	return ""
}
