package prover

import (
	"os"
	"runtime"
	"strconv"
	"strings"

	"github.com/sliceproof/sliceproof/internal/scheduler/plan"
)

// describeMachine decides how much to take on. It is asked of Linux; elsewhere the
// prover supposes 16 GiB, and goes by the host's name alone.
func describeMachine() plan.Offer {
	cores, memory := runtime.GOMAXPROCS(0), int64(16<<30)
	if kib, err := strconv.ParseInt(field("/proc/meminfo", "MemTotal:"), 10, 64); err == nil {
		memory = kib << 10
	}
	if limit, err := strconv.ParseInt(field("/sys/fs/cgroup/memory.max", ""), 10, 64); err == nil {
		memory = min(memory, limit)
	}
	host, _ := os.Hostname()
	return plan.Offer{
		// A task uses every core, but not all of the time: it also waits for its input,
		// and has parts that only a few cores can share. On one core a second task
		// would only make both take twice as long.
		Slots: min(max(cores/4, 2), cores, 8),
		// The rest is for weights, keys, boundaries and the collector.
		Memory:     min(memory/2, int64(max(cores, 4))*5<<28),
		HostMemory: memory / 2,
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
